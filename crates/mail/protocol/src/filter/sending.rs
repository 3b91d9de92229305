//! Sends redirects and vacation responses, before the message is saved.
//!
//! The mail server that brought the message is the queue: until it hears 250 it will bring it again.
//! The account notes each sending, so that the next try leaves it out, or marks it if it is in doubt.

use std::time::Duration;

use candor_mail::{Address, Answer, Change, Operation, Refusal, Sending, SendingId, SendingStep};
use candor_sieve::{Outcome, Response};

use super::relay::{Failure, Letter};
use super::{Content, Filtering, Relay};
use crate::{MailService, pace};

const DAY_SECONDS: u64 = 24 * 60 * 60;
/// Longer than mail servers go on trying.
const REDIRECT_KEPT_SECONDS: u64 = 7 * DAY_SECONDS;
/// Longer than greylisting lasts, and far shorter than mail servers go on trying.
const PUT_OFF_PATIENCE_SECONDS: u64 = 4 * 60 * 60;
/// A response that takes the relay longer goes on alone, as do all others meanwhile.
const RESPONSE_WAIT: Duration = Duration::from_secs(2);
const REPEAT_FIELD: &str = "X-Sieve-Possible-Repeat: yes\r\n";
const HASHED_AT_ONCE_BYTES: usize = 64 << 10;

pub(super) struct Sender<'a, S> {
    pub service: &'a S,
    pub relay: &'a Relay,
    pub filtering: &'a Filtering,
    pub content: &'a Content,
}

pub(super) enum Unsent {
    ForNow(Refusal),
    ForGood,
}

impl From<Refusal> for Unsent {
    fn from(refusal: Refusal) -> Self {
        Self::ForNow(refusal)
    }
}

fn unix_seconds() -> u64 {
    jiff::Timestamp::now().as_second().max(0) as u64
}

fn short(hash: blake3::Hash) -> [u8; 16] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn id_of(parts: [&[u8]; 3]) -> SendingId {
    SendingId(short(blake3::hash(&parts.join(&0))))
}

impl<S: MailService> Sender<'_, S> {
    pub async fn send(&self, outcome: &Outcome) -> Result<(), Unsent> {
        let (filtering, kept) = (self.filtering, &self.content.kept[..]);
        // One address that fails does not hold back the others.
        let (mut must_wait, mut is_refused) = (false, false);
        for to in &outcome.redirects {
            let cause = self.cause(kept).await;
            // Only the last server of a message's way adds Return-Path, which is the trace's first line.
            let trace = filtering
                .trace
                .splitn(2, |&it| it == b'\n')
                .last()
                .unwrap_or_default();
            let letter = Letter {
                from: &filtering.sender,
                to,
                parts: vec![trace, kept],
            };
            let id = id_of([b"redirect", to.as_bytes(), &cause]);
            let sent = self.send_once(id, cause, REDIRECT_KEPT_SECONDS, letter);
            match sent.await? {
                Ok(()) => {}
                Err(Failure::Refused(_)) => is_refused = true,
                Err(Failure::PutOff(_)) if self.is_overdue(id).await? => is_refused = true,
                Err(Failure::PutOff(_)) => must_wait = true,
                Err(Failure::Down(_) | Failure::Unanswered(_)) => {
                    return Err(Refusal::Unavailable.into());
                }
            }
        }
        match &outcome.response {
            _ if must_wait => Err(Refusal::Unavailable.into()),
            _ if is_refused => Err(Unsent::ForGood),
            Some(response) => Ok(self.respond(response).await?),
            None => Ok(()),
        }
    }

    /// Notes that the relay has put a redirect off, and says whether it has done so for too long.
    async fn is_overdue(&self, redirect: SendingId) -> Result<bool, Refusal> {
        let step = SendingStep::PutOff {
            unix_seconds: unix_seconds(),
            kept_seconds: REDIRECT_KEPT_SECONDS,
            patience_seconds: PUT_OFF_PATIENCE_SECONDS,
        };
        let answer = self.note(id_of([b"put off", &redirect.0, b""]), step);
        let is_overdue = answer.await? == Answer::Sending(Sending::Overdue);
        if is_overdue {
            let account = &self.filtering.account;
            tracing::warn!(%account, "a redirect has been put off for hours; the message is kept");
        }
        Ok(is_overdue)
    }

    async fn note(&self, id: SendingId, step: SendingStep) -> Result<Answer, Refusal> {
        let change = Operation::Change(Change::NoteSending { id, step });
        self.service.ask(&self.filtering.account, change).await
    }

    /// The message does not wait for a response that the relay does not take, or is slow to.
    /// If it fails, the sender's next message gets one instead.
    async fn respond(&self, response: &Response) -> Result<(), Refusal> {
        let to = response.to.to_lowercase();
        let id = id_of([b"vacation", to.as_bytes(), response.handle.as_bytes()]);
        let (account, late) = (&self.filtering.account, &self.relay.late_responses);
        if !late.may_begin(account, id) {
            return Ok(());
        }
        // The header alone, since the body is there only if some recipient's script needs it.
        let cause = self
            .cause(&self.content.kept[..self.content.header_bytes.unwrap_or(0)])
            .await;
        // A repeat has the same Message-ID.
        let name = blake3::hash(&[account.as_str().as_bytes(), &id.0, &cause].concat()).to_hex();
        let fields = format!(
            "Date: {}\r\nMessage-ID: <{name:.32}@{}>\r\n",
            candor_mime::format_date(jiff::Timestamp::now().as_second()),
            self.relay.hostname,
        );
        let Some(is_in_doubt) = self.begin(id, cause, response.days * DAY_SECONDS).await? else {
            return Ok(());
        };
        let mark = if is_in_doubt { REPEAT_FIELD } else { "" };
        let text = [mark, &fields, &response.message].concat();
        let (relay, to) = (self.relay.clone(), response.to.clone());
        let mut sending = Box::pin(async move {
            let (from, parts) = ("", vec![text.as_bytes()]);
            relay
                .send(&Letter {
                    from,
                    to: &to,
                    parts,
                })
                .await
        });
        if late.is_empty()
            && let Ok(sent) = tokio::time::timeout(RESPONSE_WAIT, &mut sending).await
        {
            conclude(self.service, self.relay, account, id, is_in_doubt, &sent).await;
            return Ok(());
        }
        let (service, relay, account) = (self.service.clone(), self.relay.clone(), account.clone());
        let late = late.add(&account, id);
        tokio::spawn(async move {
            conclude(&service, &relay, &account, id, is_in_doubt, &sending.await).await;
            drop(late);
        });
        Ok(())
    }

    async fn cause(&self, bytes: &[u8]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(self.filtering.sender.as_bytes()).update(&[0]);
        for slice in bytes.chunks(HASHED_AT_ONCE_BYTES) {
            pace::spend(slice.len()).await;
            hasher.update(slice);
        }
        short(hasher.finalize())
    }

    /// The outer error is the database's, and the inner the relay's.
    async fn send_once(
        &self,
        id: SendingId,
        cause: [u8; 16],
        kept_seconds: u64,
        mut letter: Letter<'_>,
    ) -> Result<Result<(), Failure>, Refusal> {
        let Some(is_in_doubt) = self.begin(id, cause, kept_seconds).await? else {
            return Ok(Ok(()));
        };
        if is_in_doubt {
            letter.parts.insert(0, REPEAT_FIELD.as_bytes());
        }
        let (account, sent) = (&self.filtering.account, self.relay.send(&letter).await);
        conclude(self.service, self.relay, account, id, is_in_doubt, &sent).await;
        Ok(sent)
    }

    /// Says whether it may have been sent before. `None` if it is not to be sent.
    async fn begin(
        &self,
        id: SendingId,
        cause: [u8; 16],
        kept_seconds: u64,
    ) -> Result<Option<bool>, Refusal> {
        let begin = SendingStep::Begin {
            cause,
            unix_seconds: unix_seconds(),
            kept_seconds,
        };
        let is_in_doubt = match self.note(id, begin).await? {
            Answer::Sending(Sending::Needless) => return Ok(None),
            answer => answer != Answer::Sending(Sending::New),
        };
        if is_in_doubt {
            let account = &self.filtering.account;
            tracing::warn!(%account, "a script's mail may have been sent before; it goes again, marked");
        }
        Ok(Some(is_in_doubt))
    }
}

/// A note that is not saved leaves the sending in doubt, which is safe.
async fn conclude(
    service: &impl MailService,
    relay: &Relay,
    account: &Address,
    id: SendingId,
    was_in_doubt: bool,
    sent: &Result<(), Failure>,
) {
    if let Err(failure) = sent {
        tracing::warn!(%account, relay = relay.address, %failure, "a script's mail was not sent");
    }
    let step = match sent {
        Ok(()) => SendingStep::Finish,
        Err(Failure::Unanswered(_)) => return,
        Err(_) if was_in_doubt => return,
        Err(_) => SendingStep::Withdraw,
    };
    let change = Operation::Change(Change::NoteSending { id, step });
    _ = service.ask(account, change).await;
}
