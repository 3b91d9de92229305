//! One try to hand a letter to the relay, and the account's notes of it.
//!
//! A note that has not ended says that the letter may have been sent. A second, short-lived note says
//! that its sender still lives. Without that, the letter is sent again and marked.

use std::time::Duration;

use candor_mail::{
    Address, Answer, Change, Operation, Query, Refusal, Sending, SendingId, SendingStep,
};
use tokio::time::{Instant, sleep};

use super::relay::{Failure, Letter, Offered, Relay};
use super::sending::id_of;
use super::upload::LATER_EXTENSIONS_LEVEL;
use crate::MailService;

/// A sending in doubt may be under way, for another address of the account. It gets this long to end.
const OTHER_SENDING_TIMEOUT: Duration = Duration::from_secs(10);
const OTHER_SENDING_POLL_INTERVAL: Duration = Duration::from_millis(500);
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_secs(3);
const SIGN_OF_LIFE_KEPT_SECONDS: u64 = 15;

#[derive(Clone)]
pub(super) struct Attempt<S> {
    service: S,
    relay: Relay,
    account: Address,
    id: SendingId,
    beginning: SendingStep,
    /// It may have been sent before.
    pub is_in_doubt: bool,
}

impl<S: MailService> Attempt<S> {
    /// `None` if it is not to be sent.
    pub async fn begin(
        service: &S,
        relay: &Relay,
        account: &Address,
        id: SendingId,
        step: SendingStep,
    ) -> Result<Option<Self>, Refusal> {
        let change = Operation::Change(Change::NoteSending { id, step });
        let answer = service.ask(account, change).await?;
        Ok(
            (answer != Answer::Sending(Sending::Needless)).then(|| Self {
                service: service.clone(),
                relay: relay.clone(),
                account: account.clone(),
                id,
                beginning: step,
                is_in_doubt: answer != Answer::Sending(Sending::New),
            }),
        )
    }

    /// Whether a sending in doubt turns out to have been made.
    pub async fn ends_elsewhere(&self) -> bool {
        let deadline = Instant::now() + OTHER_SENDING_TIMEOUT;
        while self.is_in_doubt && Instant::now() < deadline {
            sleep(OTHER_SENDING_POLL_INTERVAL).await;
            if self.has_ended().await {
                return true;
            }
        }
        false
    }

    async fn has_ended(&self) -> bool {
        self.note(self.beginning).await == Ok(Answer::Sending(Sending::Needless))
    }

    pub async fn is_under_way_elsewhere(&self) -> bool {
        if !self.is_in_doubt {
            return false;
        }
        let Some((id, unix_seconds)) = self.sign_of_life().await else {
            return false;
        };
        let query = Operation::Query(Query::Seen { id, unix_seconds });
        self.service.ask(&self.account, query).await == Ok(Answer::Seen(true))
    }

    /// Sends all but the final dot. The result must go to [`Self::end`].
    pub async fn offer(&self, letter: &Letter<'_>) -> Result<Offered, Failure> {
        if self.is_in_doubt {
            tracing::warn!(account = %self.account, "a script's mail may have been sent before; it goes again, marked");
        }
        self.showing_life(self.relay.offer(letter)).await
    }

    /// A note that is not saved leaves the sending in doubt, which is safe.
    pub async fn end(self, offered: Result<Offered, Failure>) -> Result<(), Failure> {
        let sent = self.showing_life(async { offered?.end().await }).await;
        if let Err(failure) = &sent {
            tracing::warn!(account = %self.account, relay = self.relay.address, %failure, "a script's mail was not sent");
        }
        match sent {
            Ok(()) => _ = self.note(SendingStep::Finish).await,
            Err(Failure::Unanswered(_)) => {}
            Err(_) if self.is_in_doubt => {}
            Err(_) => _ = self.note(SendingStep::Withdraw).await,
        }
        sent
    }

    async fn note(&self, step: SendingStep) -> Result<Answer, Refusal> {
        let change = Operation::Change(Change::NoteSending { id: self.id, step });
        self.service.ask(&self.account, change).await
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
                    _ = self.service.ask(&self.account, change).await;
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
        (self.service.level() >= LATER_EXTENSIONS_LEVEL).then_some(())?;
        let now = self.service.unix_seconds().await?;
        Some((id_of([b"under way", &self.id.0, b""]), now))
    }
}
