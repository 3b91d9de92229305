//! A user's inbox, and what it is known to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::{Context, ensure};
use candor_client::connect;
use candor_client::imap::Imap;
use futures_util::future::try_join_all;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{PASSWORD, user_address};

const WRITERS: u32 = 64;
const UIDS_A_COMMAND: usize = 5000;
/// How many UIDs a sparse folder has used for each message that it holds.
const SPARSE_SPREAD: usize = 10;
const FLAGS_SINCE: usize = 5;
const EXPUNGES_SINCE: usize = 3;
const ARRIVALS_SINCE: u32 = 2;
pub const SEEN: &str = "\\Seen";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Nothing was expunged, and all was read.
    Unbroken,
    /// Half of its mail was expunged at random, which leaves UIDs that cannot be compressed.
    /// Flags are mixed at random too.
    Fragmented,
    /// The same, with nine in ten expunged. To save time its messages are copies.
    Sparse,
}

#[derive(Clone)]
pub struct Message {
    /// It is in the subject.
    pub number: u32,
    pub flags: BTreeSet<&'static str>,
}

pub struct Folder {
    /// It has the folder selected, and QRESYNC enabled.
    pub imap: Imap,
    /// By UID.
    pub messages: BTreeMap<u32, Message>,
    pub uid_validity: u64,
    /// What a client last saw, a few changes ago.
    pub old_modseq: u64,
    pub changed_since: BTreeSet<u32>,
    pub expunged_since: BTreeSet<u32>,
}

impl Folder {
    pub async fn fill(
        server: SocketAddr,
        user: u32,
        kind: Kind,
        count: u32,
    ) -> anyhow::Result<Self> {
        let user = user_address(user as usize);
        let log_in = async || Imap::log_in(connect(server).await?, &user, PASSWORD).await;
        let kept = count + EXPUNGES_SINCE as u32 - ARRIVALS_SINCE;
        let total = if kind == Kind::Fragmented {
            2 * kept
        } else {
            kept
        };
        let write = async |first| {
            let (mut imap, mut written) = (log_in().await?, Vec::new());
            for number in (first..total).step_by(WRITERS as usize) {
                written.push(append(&mut imap, kind, number).await?);
            }
            anyhow::Ok(written)
        };
        let written = try_join_all((0..WRITERS).map(write)).await?;
        let mut folder = Self {
            imap: log_in().await?,
            messages: written.into_iter().flatten().collect(),
            uid_validity: 0,
            old_modseq: 0,
            changed_since: BTreeSet::new(),
            expunged_since: BTreeSet::new(),
        };
        let mut random = ChaCha8Rng::seed_from_u64(count.into());
        folder.imap.run("ENABLE QRESYNC").await?;
        folder.imap.run("SELECT INBOX").await?;
        if kind == Kind::Sparse {
            folder.spread_out(&mut random).await?;
        }
        let mut uids: Vec<_> = folder.messages.keys().copied().collect();
        uids.shuffle(&mut random);
        folder.expunge(&uids[kept as usize..]).await?;
        folder.change_a_little(kind, total, &mut random).await?;
        ensure!(
            folder.messages.len() == count as usize,
            "a UID was given twice"
        );
        Ok(folder)
    }

    /// Copies the messages again and again, and keeps as many as there were.
    async fn spread_out(&mut self, random: &mut ChaCha8Rng) -> anyhow::Result<()> {
        let originals: Vec<_> = self.messages.clone().into_iter().collect();
        let mut uid_next = originals.len() as u32 + 1;
        for _ in 0..SPARSE_SPREAD {
            self.imap
                .run(&format!("UID COPY 1:{} INBOX", originals.len()))
                .await?;
            let mut copies = Vec::new();
            for (_, message) in &originals {
                self.messages.insert(uid_next, message.clone());
                copies.push(uid_next);
                uid_next += 1;
            }
            copies.shuffle(random);
            self.expunge(&copies[copies.len().div_ceil(SPARSE_SPREAD)..])
                .await?;
        }
        let originals: Vec<_> = originals.iter().map(|it| it.0).collect();
        self.expunge(&originals).await
    }

    async fn change_a_little(
        &mut self,
        kind: Kind,
        first_new: u32,
        random: &mut ChaCha8Rng,
    ) -> anyhow::Result<()> {
        let selected = self.imap.run("SELECT INBOX").await?;
        self.uid_validity = number_after("[UIDVALIDITY ", &selected)?;
        self.old_modseq = number_after("[HIGHESTMODSEQ ", &selected)?;
        let uids = (self.messages.keys().copied()).sample(random, FLAGS_SINCE + EXPUNGES_SINCE);
        let (flagged, expunged) = uids.split_at(FLAGS_SINCE);
        self.add_flag(flagged, "\\Draft").await?;
        self.expunge(expunged).await?;
        self.changed_since.extend(flagged);
        self.expunged_since.extend(expunged);
        for number in first_new..first_new + ARRIVALS_SINCE {
            let (uid, message) = append(&mut self.imap, kind, number).await?;
            self.messages.insert(uid, message);
            self.changed_since.insert(uid);
        }
        self.imap.run("SELECT INBOX").await.map(drop)
    }

    async fn add_flag(&mut self, uids: &[u32], flag: &'static str) -> anyhow::Result<()> {
        let set: Vec<_> = uids.iter().map(u32::to_string).collect();
        let command = format!("UID STORE {} +FLAGS.SILENT ({flag})", set.join(","));
        self.imap.run(&command).await?;
        for uid in uids {
            (self.messages.entry(*uid)).and_modify(|it| _ = it.flags.insert(flag));
        }
        Ok(())
    }

    async fn expunge(&mut self, uids: &[u32]) -> anyhow::Result<()> {
        let mut uids = uids.to_vec();
        uids.sort_unstable();
        for some in uids.chunks(UIDS_A_COMMAND) {
            self.add_flag(some, "\\Deleted").await?;
            self.imap.run("EXPUNGE").await?;
            some.iter().for_each(|uid| _ = self.messages.remove(uid));
        }
        Ok(())
    }
}

/// Returns its UID too.
async fn append(imap: &mut Imap, kind: Kind, number: u32) -> anyhow::Result<(u32, Message)> {
    let mut random = ChaCha8Rng::seed_from_u64(number.into());
    let chances: &[_] = match kind {
        Kind::Unbroken => &[(SEEN, 1.0)],
        Kind::Fragmented | Kind::Sparse => &[
            (SEEN, 0.7),
            ("\\Answered", 0.2),
            ("\\Flagged", 0.05),
            ("$Work", 0.1),
        ],
    };
    let drawn = chances.iter().filter(|it| random.random_bool(it.1));
    let flags: Vec<_> = drawn.map(|it| it.0).collect();
    let text = format!(
        "From: Bench <bench@example.test>\r\nTo: <user@example.test>\r\n\
         Subject: Report {number}\r\nDate: Mon, 4 Jan 2027 12:00:00 +0000\r\n\
         Message-ID: <{number}@example.test>\r\n\r\nAll is well.\r\n"
    );
    let command = format!(
        "APPEND INBOX ({}) {{{}+}}\r\n{text}",
        flags.join(" "),
        text.len()
    );
    let answer = imap.run(&command).await?;
    let validity = number_after("[APPENDUID ", &answer)?;
    let uid = number_after(&format!("[APPENDUID {validity} "), &answer)?;
    let flags = flags.into_iter().collect();
    Ok((uid.try_into()?, Message { number, flags }))
}

pub fn number_after(label: &str, lines: &[String]) -> anyhow::Result<u64> {
    let rest = lines
        .iter()
        .find_map(|line| Some(line.split_once(label)?.1));
    let digits = rest.and_then(|rest| rest.split(|c: char| !c.is_ascii_digit()).next());
    Ok(digits
        .with_context(|| format!("no {label:?} in {lines:?}"))?
        .parse()?)
}
