//! One try to hand a message to the relay, and the account's notes of it.
//!
//! A note that has not ended says that the message may have been sent. A second, short-lived note says
//! that its sender still lives. Without that, the message is sent again and marked.

use std::time::Duration;

use candor_mail::{
    Address, Answer, Change, Operation, Query, Redirect, Refusal, Sending, SendingId, SendingStep,
};
use tokio::time::sleep;

use super::relay::{Failure, Mail, Relay};
use super::sending::id_of;
use crate::MailService;

const REPEAT_FIELD: &str = "X-Sieve-Possible-Repeat: yes\r\n";
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_secs(3);
const SIGN_OF_LIFE_KEPT_SECONDS: u64 = 15;

/// What is sent, and how long the account remembers it.
pub(super) struct Attempt<'a, S> {
    pub service: &'a S,
    pub account: &'a Address,
    /// Its id names the note.
    pub envelope: &'a Redirect,
    pub unix_seconds: u64,
    pub kept_seconds: u64,
    /// The account may lack the note of an earlier sending, so this one is marked as a repeat.
    pub may_lack_note: bool,
}

impl<S: MailService> Attempt<'_, S> {
    /// Succeeds at once if the notes show that it has been sent. The outer error is the database's,
    /// and the inner the relay's.
    pub async fn send(
        &self,
        relay: &Relay,
        message: &[u8],
    ) -> Result<Result<(), Failure>, Refusal> {
        let beginning = SendingStep::Begin {
            cause: self.envelope.cause,
            unix_seconds: self.unix_seconds,
            kept_seconds: self.kept_seconds,
        };
        let is_in_doubt = match self.note(beginning).await {
            Ok(Answer::Sending(Sending::Needless)) => return Ok(Ok(())),
            Err(Refusal::Suspended) => return Ok(Err(Failure::Stopped)),
            answer => answer? != Answer::Sending(Sending::New),
        };
        let account = self.account;
        if is_in_doubt {
            if self.is_under_way_elsewhere().await {
                return Ok(Err(Failure::UnderWay));
            }
            tracing::warn!(%account, "a script's mail may have been sent before; it goes again, marked");
        }
        let mark = match is_in_doubt || self.may_lack_note {
            true => REPEAT_FIELD,
            false => "",
        };
        // Only the last server of a message's way adds Return-Path, which is the first line.
        let rest = message.splitn(2, |&it| it == b'\n').last();
        let mail = Mail {
            from: &self.envelope.sender,
            to: &self.envelope.to,
            parts: vec![mark.as_bytes(), rest.unwrap_or_default()],
        };
        let sent = self.showing_life(relay.send(&mail)).await;
        if let Err(failure) = &sent {
            tracing::warn!(%account, relay = relay.address, %failure, "a script's mail was not sent");
        }
        // A note that is not saved leaves the sending in doubt, which is safe.
        match sent {
            Ok(()) => _ = self.note(SendingStep::Finish).await,
            Err(Failure::Unanswered(_)) => {}
            Err(_) if is_in_doubt => {}
            Err(_) => _ = self.note(SendingStep::Withdraw).await,
        }
        Ok(sent)
    }

    async fn is_under_way_elsewhere(&self) -> bool {
        let Some((id, unix_seconds)) = self.sign_of_life().await else {
            return false;
        };
        let query = Operation::Query(Query::Seen { id, unix_seconds });
        self.service.ask(self.account, query).await == Ok(Answer::Seen(true))
    }

    async fn note(&self, step: SendingStep) -> Result<Answer, Refusal> {
        let change = Operation::Change(Change::NoteSending {
            id: self.envelope.id,
            step,
        });
        self.service.ask(self.account, change).await
    }

    async fn showing_life<T>(&self, work: impl Future<Output = T>) -> T {
        let signs = async {
            loop {
                sleep(SIGN_OF_LIFE_INTERVAL).await;
                if let Some((id, unix_seconds)) = self.sign_of_life().await {
                    let change = Operation::Change(Change::NoteSeen {
                        id,
                        unix_seconds,
                        kept_seconds: SIGN_OF_LIFE_KEPT_SECONDS,
                    });
                    _ = self.service.ask(self.account, change).await;
                }
            }
        };
        tokio::select! {
            result = work => result,
            never = signs => never,
        }
    }

    /// Its id, and the time.
    async fn sign_of_life(&self) -> Option<(SendingId, u64)> {
        let now = self.service.unix_seconds().await?;
        Some((id_of([b"under way", &self.envelope.id.0, b""]), now))
    }
}
