//! What a greedy account does. Its answers are checked too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::message::{Corpus, MessageId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::target::{Target, unless_refused};

const LISTERS: usize = 15;
const LISTED_MESSAGES: u32 = 100_000;
const SENDERS: usize = 500;
const STORERS: usize = 95;
const STORED_MESSAGES: u32 = 2000;
const KEYWORDS: usize = 256;
/// Together they are about as long as a message's keywords may be.
const KEYWORD_BYTES: usize = 120;
/// A folder is filled with copies of so many messages.
const ORIGINALS: u32 = 1000;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Greed {
    /// Nobody is greedy
    None,
    /// 15 sessions list the flags, sizes and envelopes of 100,000 messages
    Listing,
    /// 500 senders deliver to one account
    Senders,
    /// 95 sessions each store 256 long keywords of their own on 2,000 messages
    Keywords,
}

#[derive(Default)]
pub struct Tally {
    pub done: AtomicU64,
    pub refused: AtomicU64,
    is_over: AtomicBool,
}

impl Tally {
    async fn repeat(
        &self,
        mut attempt: impl AsyncFnMut() -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        while !self.is_over.load(Relaxed) {
            if attempt().await? {
                self.done.fetch_add(1, Relaxed);
            } else {
                self.refused.fetch_add(1, Relaxed);
                sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }
}

/// A greedy account at work.
pub struct Glutton {
    greed: Greed,
    target: Arc<Target>,
    address: String,
    earlier_messages: u32,
    tally: Arc<Tally>,
    clients: JoinSet<anyhow::Result<()>>,
}

impl Glutton {
    /// Fills the account's inbox, unless an earlier run has.
    pub async fn prepare(
        greed: Greed,
        target: &Arc<Target>,
        address: &str,
    ) -> anyhow::Result<Self> {
        let mut session = target.session(0, address).await?;
        match greed {
            Greed::Listing => fill(&mut session, LISTED_MESSAGES).await?,
            Greed::Keywords => fill(&mut session, STORED_MESSAGES).await?,
            Greed::None | Greed::Senders => {}
        }
        Ok(Self {
            greed,
            target: target.clone(),
            address: address.into(),
            earlier_messages: session.exists(),
            tally: Arc::default(),
            clients: JoinSet::new(),
        })
    }

    /// All connect first, on all nodes in turn, and then begin together.
    pub async fn begin(&mut self) -> anyhow::Result<()> {
        let (target, address) = (&self.target, &self.address);
        let (sessions, senders) = match self.greed {
            Greed::None => (0, 0),
            Greed::Listing => (LISTERS, 0),
            Greed::Senders => (0, SENDERS),
            Greed::Keywords => (STORERS, 0),
        };
        let (mut readers, mut writers) = (Vec::new(), Vec::new());
        for node in 0..sessions {
            readers.push(target.session(node, address).await?);
        }
        for node in 0..senders {
            writers.push(target.sender(node).await?);
        }
        for (number, mut session) in readers.into_iter().enumerate() {
            let (tally, greed) = (self.tally.clone(), self.greed);
            self.clients.spawn(async move {
                let attempt = async move || {
                    let done = match greed {
                        Greed::Listing => list(&mut session).await,
                        _ => store(&mut session, number).await,
                    };
                    Ok(unless_refused(done)?.is_some())
                };
                tally.repeat(attempt).await
            });
        }
        for (seed, mut sender) in (0..).zip(writers) {
            let (tally, address, mut id) = (self.tally.clone(), address.clone(), 0);
            self.clients.spawn(async move {
                let attempt = async move || {
                    id += 1;
                    let write = || Corpus { seed }.message(MessageId(id), &address);
                    sender.offer(&address, write).await
                };
                tally.repeat(attempt).await
            });
        }
        Ok(())
    }

    /// Waits for the commands under way, and checks what they have left.
    pub async fn end(mut self) -> anyhow::Result<Arc<Tally>> {
        self.tally.is_over.store(true, Relaxed);
        while let Some(result) = self.clients.join_next().await {
            result??;
        }
        let mut session = loop {
            // The mailbox is closed until its last long change has ended.
            if let Some(session) = unless_refused(self.target.session(0, &self.address).await)? {
                break session;
            }
        };
        let (done, refused) = (
            self.tally.done.load(Relaxed),
            self.tally.refused.load(Relaxed),
        );
        let added = u64::from(session.exists()).checked_sub(self.earlier_messages.into());
        let allowed = match self.greed {
            Greed::Senders => done..=done + refused,
            _ => 0..=0,
        };
        ensure!(
            added.is_some_and(|added| allowed.contains(&added)),
            "WRONG COUNT: the greedy account gained {added:?} messages, not {allowed:?}"
        );
        if self.greed == Greed::Keywords {
            check_keywords(&mut session, done > 0).await?;
        }
        Ok(self.tally)
    }
}

async fn fill(session: &mut Imap, messages: u32) -> anyhow::Result<()> {
    for number in session.exists()..ORIGINALS {
        let text = format!(
            "From: Bench <bench@example.test>\r\nTo: <user@example.test>\r\n\
             Subject: Report {number}.\r\nDate: Mon, 4 Jan 2027 12:00:00 +0000\r\n\
             Message-ID: <{number}@example.test>\r\n\r\nAll is well.\r\n"
        );
        let append = format!("APPEND INBOX {{{}+}}\r\n{text}", text.len());
        session.exchange(&append).await?;
    }
    while session.poll().await? < messages {
        (session.exchange(&format!("COPY 1:{ORIGINALS} INBOX"))).await?;
    }
    ensure!(session.exists() == messages, "the account has other mail");
    Ok(())
}

async fn list(session: &mut Imap) -> anyhow::Result<()> {
    let mut count = 0;
    let check = |line: &str| {
        let subject = format!("\"Report {}.\"", count % ORIGINALS);
        count += 1;
        let is_right = line.starts_with(&format!("* {count} FETCH")) && line.contains(&subject);
        ensure!(is_right, "WRONG ROW {count}: {line}");
        Ok(())
    };
    let command = "FETCH 1:* (UID FLAGS RFC822.SIZE ENVELOPE)";
    session.scan(command, check).await?;
    ensure!(count == LISTED_MESSAGES, "a listing is SHORT: {count} rows");
    Ok(())
}

fn keywords(storer: usize) -> impl Iterator<Item = String> {
    (0..KEYWORDS).map(move |it| format!("{:x<KEYWORD_BYTES$}", format!("k{storer}-{it}-")))
}

async fn store(session: &mut Imap, storer: usize) -> anyhow::Result<()> {
    let keywords = Vec::from_iter(keywords(storer)).join(" ");
    let command = format!("STORE 1:* FLAGS.SILENT ({keywords})");
    session.scan(&command, |_| Ok(())).await.map(drop)
}

/// Each STORE happened whole or not at all, so all the messages have one session's keywords.
async fn check_keywords(session: &mut Imap, must_have_some: bool) -> anyhow::Result<()> {
    let (mut sets, mut rows) = (BTreeSet::new(), 0);
    let note = |line: &str| {
        if let Some((_, flags)) = line.split_once("FETCH (FLAGS (") {
            let words = flags.split([' ', ')']).filter(|it| it.starts_with('k'));
            sets.insert(BTreeSet::from_iter(words.map(String::from)));
            rows += 1;
        }
        Ok(())
    };
    session.scan("FETCH 1:* FLAGS", note).await?;
    let set = sets.first().context("no flags")?;
    let is_whole = (0..STORERS).any(|storer| *set == keywords(storer).collect());
    ensure!(
        rows == STORED_MESSAGES
            && sets.len() == 1
            && (is_whole || set.is_empty() && !must_have_some),
        "WRONG FLAGS: {rows} messages have {} sets of keywords",
        sets.len()
    );
    Ok(())
}
