//! Sends redirects and vacation responses, before the message is saved.
//!
//! The account notes each sending, so that another try leaves it out, or marks it if it is in doubt.
//! A redirect that the relay does not take now is saved with the message, in the `outbox`.

use std::time::Duration;

use candor_mail::{Address, Answer, Operation, Query, Redirect, Refusal, SendingId, SendingStep};
use candor_sieve::{Outcome, Response};
use tokio::time::timeout;

use super::attempt::Attempt;
use super::relay::{Failure, Letter, STAGE_TIMEOUT};
use super::{Content, Filtering, Relay};
use crate::{MailService, pace};

pub(super) const DAY_SECONDS: u64 = 24 * 60 * 60;
/// Longer than mail servers go on trying, and than the outbox does.
pub(super) const REDIRECT_KEPT_SECONDS: u64 = 7 * DAY_SECONDS;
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

/// What has become of the redirects that the relay did not take.
#[derive(Default)]
pub(super) struct Unsent {
    pub for_now: Vec<Redirect>,
    pub refused: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    Delivery,
    /// From the outbox. It is marked as a repeat if the account may lack the note of an earlier sending.
    Retry {
        may_lack_note: bool,
    },
}

fn short(hash: blake3::Hash) -> [u8; 16] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

pub(super) fn id_of(parts: [&[u8]; 3]) -> SendingId {
    SendingId(short(blake3::hash(&parts.join(&0))))
}

fn sends(outcome: &Outcome) -> bool {
    !outcome.redirects.is_empty() || outcome.response.is_some()
}

impl<S: MailService> Sender<'_, S> {
    /// `is_saved` says whether some folder is sure to be asked to take the message.
    pub async fn send(&self, outcome: &Outcome, is_saved: bool) -> Result<Unsent, Refusal> {
        let (filtering, kept) = (self.filtering, &self.content.kept[..]);
        let mut unsent = Unsent::default();
        if !sends(outcome) {
            return Ok(unsent);
        }
        if is_saved {
            self.require_room().await?;
        }
        let (account, now) = (&filtering.account, self.service.unix_seconds().await);
        if now.is_none() {
            tracing::warn!(%account, "a script's mail is not sent now, since no two nodes' clocks agree; set them");
        }
        // One address that fails does not hold back the others.
        let mut is_down = false;
        for to in &outcome.redirects {
            let cause = self.cause(kept).await;
            let redirect = Redirect {
                id: id_of([b"redirect", to.as_bytes(), &cause]),
                cause,
                sender: filtering.sender.clone(),
                to: to.clone(),
                since_unix_seconds: now,
            };
            let Some(now) = now.filter(|_| !is_down) else {
                unsent.for_now.push(redirect);
                continue;
            };
            let message = [&filtering.trace[..], kept];
            match redirect_once(
                self.service,
                self.relay,
                account,
                &redirect,
                message,
                now,
                Occasion::Delivery,
            )
            .await?
            {
                Ok(()) => {}
                Err(Failure::Refused(_)) => unsent.refused.push(redirect.to),
                Err(failure) => {
                    is_down = !matches!(failure, Failure::PutOff(_));
                    unsent.for_now.push(redirect);
                }
            }
        }
        if let (Some(response), Some(now)) = (&outcome.response, now) {
            self.respond(response, now).await?;
        }
        Ok(unsent)
    }

    /// Whether the script sends something for a message that may not fit the quota.
    pub async fn sends_without_room(&self, outcome: &Outcome) -> bool {
        sends(outcome) && self.require_room().await.is_err()
    }

    /// Nothing is sent for a message that is about to bounce. Its sender may have declared no size.
    async fn require_room(&self) -> Result<(), Refusal> {
        let Filtering { account, trace, .. } = self.filtering;
        let bytes = self.content.bytes + trace.len() as u64;
        // Unlike `Quota`, neither waits for a long change, which would hold up the other recipients.
        let query = match self.service.level() >= candor_mail::FITS_LEVEL {
            true => Query::Fits { bytes },
            false => Query::Recipient,
        };
        let fits = match self.service.ask(account, Operation::Query(query)).await? {
            Answer::Fits(fits) => fits,
            Answer::Recipient { quota, .. } | Answer::NamedRecipient { quota, .. } => {
                Some(quota.is_none_or(|it| it.used_bytes.saturating_add(bytes) <= it.limit_bytes))
            }
            _ => None,
        };
        match fits {
            Some(true) => Ok(()),
            Some(false) => Err(Refusal::OverQuota),
            None => Err(Refusal::Unavailable),
        }
    }

    /// The message does not wait for a response that the relay does not take, or is slow to.
    /// If it fails, the sender's next message gets one instead.
    async fn respond(&self, response: &Response, unix_seconds: u64) -> Result<(), Refusal> {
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
            candor_mime::format_date(unix_seconds as i64),
            self.relay.hostname,
        );
        let step = SendingStep::Begin {
            cause,
            unix_seconds,
            kept_seconds: response.seconds,
        };
        let Some(attempt) = Attempt::begin(self.service, self.relay, account, id, step).await?
        else {
            return Ok(());
        };
        let mark = if attempt.is_in_doubt {
            REPEAT_FIELD
        } else {
            ""
        };
        let (text, to) = (
            [mark, &fields, &response.message].concat(),
            response.to.clone(),
        );
        let mut sending = Box::pin(async move {
            if attempt.ends_elsewhere().await || attempt.is_under_way_elsewhere().await {
                return;
            }
            let letter = Letter {
                from: "",
                to: &to,
                parts: vec![text.as_bytes()],
            };
            let offered = attempt.offer(&letter).await;
            _ = attempt.end(offered).await;
        });
        if late.is_empty() && timeout(RESPONSE_WAIT, &mut sending).await.is_ok() {
            return Ok(());
        }
        let late = late.add(account, id);
        tokio::spawn(async move {
            sending.await;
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
}

/// `message` begins with its trace. The outer error is the database's, and the inner the relay's.
pub(super) async fn redirect_once(
    service: &impl MailService,
    relay: &Relay,
    account: &Address,
    redirect: &Redirect,
    [start, rest]: [&[u8]; 2],
    unix_seconds: u64,
    occasion: Occasion,
) -> Result<Result<(), Failure>, Refusal> {
    let Redirect { id, cause, .. } = *redirect;
    let step = SendingStep::Begin {
        cause,
        unix_seconds,
        kept_seconds: REDIRECT_KEPT_SECONDS,
    };
    let Some(attempt) = Attempt::begin(service, relay, account, id, step).await? else {
        return Ok(Ok(()));
    };
    if occasion == Occasion::Delivery && attempt.ends_elsewhere().await {
        return Ok(Ok(()));
    }
    if attempt.is_under_way_elsewhere().await {
        return Ok(Err(Failure::UnderWay));
    }
    let may_lack_note = matches!(occasion, Occasion::Retry { may_lack_note } if may_lack_note);
    let mark = match attempt.is_in_doubt || may_lack_note {
        true => REPEAT_FIELD,
        false => "",
    };
    // Only the last server of a message's way adds Return-Path, which is the trace's first line.
    let start = start
        .splitn(2, |&it| it == b'\n')
        .last()
        .unwrap_or_default();
    let letter = Letter {
        from: &redirect.sender,
        to: &redirect.to,
        parts: vec![mark.as_bytes(), start, rest],
    };
    let offered = attempt.offer(&letter).await;
    let mut ending = Box::pin(attempt.end(offered));
    if occasion != Occasion::Delivery {
        return Ok(ending.await);
    }
    let sent = timeout(STAGE_TIMEOUT, &mut ending).await;
    // It goes on alone. The outbox gets the redirect too, and will find out how this ended.
    Ok(sent.unwrap_or_else(|_| {
        tokio::spawn(ending);
        Err(Failure::UnderWay)
    }))
}
