//! A user who opens the same few messages again and again, and compares every byte.

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::message::{Corpus, MessageId};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::cluster::user_address;
use crate::mixes::connections::Doors;

const MESSAGES: u64 = 8;
const PREPARED_AT_ONCE: usize = 16;

pub struct Reader {
    session: Imap,
    /// As they were stored. Making them anew for each check would cost more than the server's work.
    messages: Vec<Vec<u8>>,
    opened: usize,
}

impl Reader {
    /// Fills the empty inboxes of the first `count` users through the first door.
    pub async fn gather(doors: &Doors, corpus: Corpus, count: usize) -> anyhow::Result<Vec<Self>> {
        let readers = stream::iter(0..count).map(|user| Self::prepare(doors, corpus, user));
        readers.buffered(PREPARED_AT_ONCE).try_collect().await
    }

    pub async fn prepare(doors: &Doors, corpus: Corpus, user: usize) -> anyhow::Result<Self> {
        let (address, mut sender) = (user_address(user), doors.sender(0).await?);
        let ids = (0..MESSAGES).map(|it| MessageId(user as u64 * MESSAGES + it));
        for id in ids.clone() {
            sender
                .deliver(&address, &corpus.message(id, &address))
                .await?;
        }
        let (mut session, mut messages) = (doors.session(0, &address).await?, Vec::new());
        for (number, id) in (1..).zip(ids) {
            let stored = session
                .fetch(number)
                .await?
                .context("a message is MISSING")?;
            let is_right = corpus.recognise(&stored, &address) == Some(id);
            ensure!(is_right, "{address}: message {number} has WRONG BYTES");
            messages.push(stored);
        }
        Ok(Self {
            session,
            messages,
            opened: 0,
        })
    }

    pub async fn open_next(&mut self) -> anyhow::Result<()> {
        self.opened += 1;
        let place = self.opened % self.messages.len();
        let stored = self.session.fetch(place as u32 + 1).await?;
        ensure!(
            stored.as_ref() == Some(&self.messages[place]),
            "a message has WRONG BYTES"
        );
        Ok(())
    }
}
