//! Keeps the names that the source's POP3 server has given to messages, so that no client fetches one twice.
//!
//! POP3 tells no UIDs, and its order can be another. So a message whose name is not the usual one is found
//! by its header. If POP3 lists only some of those with one header, their bodies decide. Equal ones go by their place.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use candor_mail::{Answer, Change, INBOX, Query, Uid, UidValidity};
use candor_protocol::MailService;
use candor_protocol::pop3::uidls::{self, Kept, UNDECIDED, WITHHELD};

use crate::imap::{Credentials, Server, Stream};
use crate::lines::{Lines, refused};
use crate::pump::take_batch;
use crate::source::{MAX_LISTED_MESSAGES, find};
use crate::{Account, Error, Omission, Omitted, Result, Summary};

/// Few enough to fit in the socket's buffer while the server is still sending.
const COMMANDS_AT_ONCE: usize = 64;

/// For TOP, which unlike RETR marks nothing as seen.
const ALL_LINES: u32 = i32::MAX as u32;

/// It sends no RETR, DELE or QUIT, so it changes nothing there.
pub struct Pop3Source {
    lines: Lines,
    offered: HashSet<String>,
}

/// Servers differ in line ends, and in what they make of NUL and 8-bit bytes.
fn add_line(hasher: &mut blake3::Hasher, line: &[u8]) {
    hasher.update(&Vec::from_iter(
        line.iter().copied().filter(u8::is_ascii_graphic),
    ));
}

impl Pop3Source {
    pub async fn connect(server: &Server, credentials: &Credentials) -> Result<Self> {
        let mut source = Self::greet(server.open().await?).await?;
        if server.wants_starttls(
            source.offered.contains("STLS"),
            source.offered.contains("USER"),
        )? {
            source.run("STLS", "STLS").await?;
            source.lines = source.lines.start_tls(server).await?;
            source.read_capabilities().await?;
        }
        source.log_in(credentials).await
    }

    /// On a connection whose greeting is still to come.
    pub async fn over(stream: impl Stream + 'static, credentials: &Credentials) -> Result<Self> {
        Self::greet(Box::new(stream))
            .await?
            .log_in(credentials)
            .await
    }

    async fn greet(stream: Box<dyn Stream>) -> Result<Self> {
        let mut source = Self {
            lines: Lines::new(stream),
            offered: ["USER".into()].into(),
        };
        source.expect_ok("the connection").await?;
        source.read_capabilities().await.map(|()| source)
    }

    async fn read_capabilities(&mut self) -> Result<()> {
        match self.run("CAPA", "CAPA").await {
            Err(Error::SourceRefused { .. }) => return Ok(()),
            answered => answered?,
        }
        self.offered.clear();
        while let Some(line) = self.data_line().await? {
            let known = ["STLS", "USER", "PIPELINING"].into_iter();
            self.offered.extend(
                known
                    .filter(|it| line.eq_ignore_ascii_case(it.as_bytes()))
                    .map(String::from),
            );
        }
        Ok(())
    }

    async fn log_in(mut self, credentials: &Credentials) -> Result<Self> {
        let Credentials {
            user,
            master_user,
            password,
        } = credentials;
        if master_user.is_some()
            || [user, password]
                .iter()
                .any(|it| it.contains(char::is_control))
        {
            self.run("the login", &format!("AUTH PLAIN {}", credentials.plain()))
                .await?;
        } else {
            self.run("the login", &format!("USER {user}")).await?;
            self.run("the login", &format!("PASS {password}")).await?;
        }
        Ok(self)
    }

    async fn run(&mut self, name: &'static str, command: &str) -> Result<()> {
        self.lines.send(command).await?;
        self.expect_ok(name).await
    }

    async fn expect_ok(&mut self, command: &'static str) -> Result<()> {
        let line = self.lines.line().await?;
        line.starts_with(b"+OK")
            .then_some(())
            .ok_or_else(|| refused(command, &line))
    }

    async fn data_line(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(match &self.lines.line().await?[..] {
            b"." => None,
            [b'.', line @ ..] | line => Some(line.into()),
        })
    }

    /// A message's lines may be of any length.
    async fn digest_of_data(&mut self) -> Result<blake3::Hash> {
        let (mut hasher, mut begins_line) = (blake3::Hasher::new(), true);
        loop {
            let (part, ends_line) = self.lines.part_of_line().await?;
            match (begins_line, &part[..]) {
                (true, b".") => return Ok(hasher.finalize()),
                (true, [b'.', text @ ..]) | (_, text) => add_line(&mut hasher, text),
            }
            begins_line = ends_line;
        }
    }

    /// By message number.
    pub async fn names(&mut self) -> Result<BTreeMap<u32, String>> {
        self.run("UIDL", "UIDL").await?;
        let mut names = BTreeMap::new();
        while let Some(line) = self.data_line().await? {
            let entry = || {
                let (number, name) = str::from_utf8(line.trim_ascii()).ok()?.split_once(' ')?;
                let is_sound = uidls::is_name(name) && names.len() < MAX_LISTED_MESSAGES;
                Some((number.parse().ok().filter(|_| is_sound)?, name.into()))
            };
            let (number, name) = entry()
                .ok_or_else(|| Error::protocol("a UIDL is malformed, or there are too many"))?;
            names.insert(number, name);
        }
        Ok(names)
    }

    pub async fn header_digests(&mut self, numbers: &[u32]) -> Result<Vec<blake3::Hash>> {
        self.digests(numbers, 0).await
    }

    async fn digests(&mut self, numbers: &[u32], body_lines: u32) -> Result<Vec<blake3::Hash>> {
        let at_once = if self.offered.contains("PIPELINING") {
            COMMANDS_AT_ONCE
        } else {
            1
        };
        let mut digests = Vec::new();
        for numbers in numbers.chunks(at_once) {
            let commands =
                Vec::from_iter(numbers.iter().map(|it| format!("TOP {it} {body_lines}")));
            self.lines.send(&commands.join("\r\n")).await?;
            for _ in numbers {
                self.expect_ok("TOP").await?;
                digests.push(self.digest_of_data().await?);
            }
        }
        Ok(digests)
    }
}

/// A message of INBOX whose header POP3 lists.
struct Candidate {
    uid: Uid,
    /// Of all its text.
    digest: blake3::Hash,
    /// How many of its keywords could be a `pop3_deleted_flag`.
    suspect_keywords: usize,
}

/// Pairs the messages with one header with their numbers in POP3.
async fn pair(
    source: &mut Pop3Source,
    numbers: Vec<u32>,
    mut candidates: Vec<Candidate>,
) -> Result<Vec<(u32, Uid)>> {
    if candidates.len() <= numbers.len() {
        return Ok((numbers.into_iter().zip(candidates.iter().map(|it| it.uid))).collect());
    }
    let digests = source.digests(&numbers, ALL_LINES).await?;
    // Of two that are equal to the last byte, a client cannot tell which it is offered.
    candidates.sort_by_key(|it| it.suspect_keywords);
    let mut pairs = Vec::new();
    for (number, digest) in numbers.into_iter().zip(digests) {
        let place = candidates.iter().position(|it| it.digest == digest);
        pairs.extend(place.map(|it| (number, candidates.remove(it).uid)));
    }
    Ok(pairs)
}

fn digest<'l>(lines: impl Iterator<Item = &'l [u8]>) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    lines.for_each(|it| add_line(&mut hasher, it));
    hasher.finalize()
}

fn withheld_from_pop3(count: usize) -> Omission {
    Omitted::Unwanted.of(format!(
        "for POP3 alone, {count} messages that INBOX has and POP3 does not list at the source, \
         as with pop3_deleted_flag"
    ))
}

/// Whether some keyword is on all of the `unlisted` messages and on no other, as a `pop3_deleted_flag` is.
fn is_told_by_a_keyword(all: &[Summary], unlisted: &BTreeSet<Uid>) -> bool {
    let mut counts = HashMap::<_, [usize; 2]>::new();
    for message in all {
        let side = usize::from(unlisted.contains(&message.uid));
        for keyword in &message.flags.keywords {
            counts.entry(keyword.to_ascii_lowercase()).or_default()[side] += 1;
        }
    }
    counts.values().any(|it| *it == [0, unlisted.len()])
}

impl<S: MailService> Account<S> {
    /// After a pass. A name that is kept already stays, though the source may no longer have its message.
    pub async fn keep_uidls(&self, source: &mut Pop3Source) -> Result<Vec<Omission>> {
        let inbox = self.origins(&[INBOX.into()]).await?.pop();
        let inbox = inbox.ok_or(Error::BadAnswer("no INBOX"))?;
        let (transfer, inbox) = (inbox.transfer, inbox.folder);
        let (validity, all) = (inbox.uid_validity, self.inventory(inbox.id).await?);
        let before = self.kept_uidls(validity).await?;
        let is_settled =
            transfer.is_some_and(|it| it.is_cut_over) && !before.contains_key(&UNDECIDED);
        let mut kept = before.clone();
        kept.retain(|&uid, name| find(&all, uid).is_some() && (is_settled || **name != *WITHHELD));
        let mut inventory = all.clone();
        inventory.retain(|it| kept.get(&it.uid).is_none_or(|name| **name != *WITHHELD));

        let mut wanted = source.names().await?;
        let mut unclaimed =
            HashSet::<_>::from_iter(wanted.values().map(|it| it.clone().into_bytes()));
        inventory.retain(|it| {
            let usual = uidls::usual(validity, it.uid);
            !unclaimed.remove(kept.get(&it.uid).map_or(&usual[..], |it| it.as_bytes()))
        });
        // If several messages have one name, it goes to the first.
        wanted.retain(|_, name| unclaimed.remove(name.as_bytes()));
        let digests = source
            .header_digests(&Vec::from_iter(wanted.keys().copied()))
            .await?;
        let mut by_header = HashMap::<_, (Vec<u32>, Vec<Candidate>)>::new();
        for (digest, &number) in digests.into_iter().zip(wanted.keys()) {
            by_header.entry(digest).or_default().0.push(number);
        }
        let mut unnamed = BTreeSet::from_iter(inventory.iter().map(|it| it.uid));
        let listed = all.iter().filter(|it| !unnamed.contains(&it.uid));
        let harmless = HashSet::<_>::from_iter(listed.flat_map(|it| &it.flags.keywords));
        let mut rest = &inventory[..];
        while !by_header.is_empty()
            && let batch @ [_, ..] = take_batch(&mut rest)
        {
            let mut mails = self.read_from(inbox.id, false, batch).await?;
            mails.sort_by_key(|it| it.summary.uid);
            for mail in mails {
                let lines = || mail.content.split(|&it| it == b'\n');
                let header = digest(lines().take_while(|it| !matches!(*it, b"" | b"\r")));
                if let Some((_, candidates)) = by_header.get_mut(&header) {
                    let keywords = mail.summary.flags.keywords.iter();
                    candidates.push(Candidate {
                        uid: mail.summary.uid,
                        digest: digest(lines()),
                        suspect_keywords: keywords.filter(|it| !harmless.contains(it)).count(),
                    });
                }
            }
        }
        for (numbers, candidates) in by_header.into_values() {
            for (number, uid) in pair(source, numbers, candidates).await? {
                kept.extend(wanted.remove(&number).map(|name| (uid, name.into())));
                unnamed.remove(&uid);
            }
        }
        let missing = wanted.len();
        // After the cut-over, POP3 may lack a message because the source is being purged.
        if !is_settled && missing == 0 && is_told_by_a_keyword(&all, &unnamed) {
            let withheld = std::mem::take(&mut unnamed).into_iter();
            kept.extend(withheld.map(|uid| (uid, WITHHELD.into())));
        }
        if kept != before {
            // Names move only to earlier parts as messages go, so a pass that breaks off drops none.
            self.store_uidls(validity, &kept).await?;
        }
        let what = format!(
            "the UIDLs of {missing} messages that POP3 lists and INBOX lacks. If they are new, run this again"
        );
        let unnamed = unnamed.len();
        let unlisted = format!(
            "the UIDLs of {unnamed} messages that INBOX has and POP3 does not list. \
             POP3 clients will download them from here"
        );
        let withheld = kept.values().filter(|it| ***it == *WITHHELD).count();
        let omissions = [
            (missing, Omitted::Content.of(what)),
            (unnamed, Omitted::Identity.of(unlisted)),
            (withheld, withheld_from_pop3(withheld)),
        ];
        Ok((omissions.into_iter().filter(|it| it.0 > 0).map(|it| it.1)).collect())
    }

    pub(crate) async fn store_uidls(&self, validity: UidValidity, kept: &Kept) -> Result<()> {
        for (part, uidls) in uidls::encode(validity, kept).into_iter().enumerate() {
            self.change(Change::KeepUidls {
                part: part as u32,
                uidls,
            })
            .await?;
        }
        Ok(())
    }

    pub async fn kept_uidls(&self, validity: UidValidity) -> Result<Kept> {
        let mut kept = Kept::new();
        for part in 0.. {
            let more = match self.query(Query::Uidls { part }).await? {
                Answer::Uidls(part) if part.is_empty() => break,
                Answer::Uidls(part) => uidls::decode(validity, &part),
                _ => None,
            };
            kept.extend(more.ok_or(Error::BadAnswer("no UIDLs"))?);
        }
        Ok(kept)
    }
}
