//! The accounts that the cases run in, and filling them.

use std::net::SocketAddr;

use anyhow::ensure;
use futures_util::{StreamExt, stream};

use super::mail;
use super::session::Session;

pub const FOLDERS: u32 = 2000;
pub const HUGE_BYTES: usize = 50_000_000;
const SMALL_MESSAGES: u32 = 200;
const MESSAGES_AN_APPEND: u32 = 500;
const APPENDS_MADE_AHEAD: usize = 6;

/// Its number is its user's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Account {
    Small,
    Large,
    /// With [`FOLDERS`] of them.
    Folders,
    /// With one message of [`HUGE_BYTES`].
    Huge,
    /// Takes the deliveries, so that no other grows.
    Recipient,
}

impl Account {
    pub const ALL: [Self; 5] = [
        Self::Small,
        Self::Large,
        Self::Folders,
        Self::Huge,
        Self::Recipient,
    ];

    pub fn messages(self, large: u32) -> u32 {
        match self {
            Self::Small => SMALL_MESSAGES,
            Self::Large => large,
            Self::Folders | Self::Huge => 1,
            Self::Recipient => 0,
        }
    }

    /// One that an earlier run has filled is left as it is.
    pub async fn fill(self, server: SocketAddr, seed: u64, large: u32) -> anyhow::Result<()> {
        let (mut session, messages) = (
            Session::open(server, self as usize).await?,
            self.messages(large),
        );
        session.run(&["STATUS INBOX (MESSAGES)"]).await?;
        let has = |count| {
            session
                .answer
                .ends_with(format!("(MESSAGES {count})\r\n").as_bytes())
        };
        if self == Self::Recipient || has(messages) {
            return Ok(());
        }
        ensure!(
            has(0),
            "{server}: the account {self:?} has other mail; start with an empty server"
        );
        for number in (0..FOLDERS).filter(|_| self == Self::Folders) {
            let name = folder_name(number);
            session.run(&[format!("CREATE {name}")]).await?;
            if number.is_multiple_of(20) {
                let append = format!("APPEND {name}{}", mail::appended(seed, number, 0));
                session.run(&[append, format!("SUBSCRIBE {name}")]).await?;
            }
        }
        let attached = if self == Self::Huge { HUGE_BYTES } else { 0 };
        let make = |first: u32| {
            let numbers = first..messages.min(first + MESSAGES_AN_APPEND);
            let all = numbers.map(move |it| mail::appended(seed, it, attached));
            tokio::task::spawn_blocking(|| format!("APPEND INBOX{}", String::from_iter(all)))
        };
        let firsts = stream::iter((0..messages).step_by(MESSAGES_AN_APPEND as usize));
        let mut appends = firsts.map(make).buffered(APPENDS_MADE_AHEAD);
        while let Some(append) = appends.next().await {
            session.run(&[append?]).await?;
        }
        Ok(())
    }
}

/// Each fortieth is the parent of those that follow it.
pub fn folder_name(number: u32) -> String {
    match (number / 40, number % 40) {
        (parent, 0) => format!("p{parent}"),
        (parent, child) => format!("p{parent}/c{child}"),
    }
}
