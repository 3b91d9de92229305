//! Turns what a script wants sent into entries for the account's outbox.
//!
//! Their ids follow from the message, so if that comes again, nothing is sent twice.

use candor_mail::{Letter, Redirect, SeenNote, SendingId, Wish};
use candor_sieve::Outcome;

use super::{Content, Filtering, Relay};
use crate::{MailService, pace};

pub(super) const DAY_SECONDS: u64 = 24 * 60 * 60;
/// Longer than mail servers go on trying, and than the outbox does.
pub(super) const SENDING_KEPT_SECONDS: u64 = 7 * DAY_SECONDS;
const HASHED_AT_ONCE_BYTES: usize = 64 << 10;

fn short(hash: blake3::Hash) -> [u8; 16] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

pub(super) fn id_of(parts: [&[u8]; 3]) -> SendingId {
    SendingId(short(blake3::hash(&parts.join(&0))))
}

impl Filtering {
    pub(super) async fn add_sendings(
        &self,
        service: &impl MailService,
        relay: &Relay,
        content: &Content,
        outcome: &Outcome,
        wish: &mut Wish,
    ) {
        let has_letters = outcome.response.is_some() || !outcome.notifications.is_empty();
        if outcome.redirects.is_empty() && !has_letters {
            return;
        }
        let now = service.unix_seconds().await;
        if !outcome.redirects.is_empty() {
            let cause = self.cause(&content.kept).await;
            wish.redirects
                .extend(outcome.redirects.iter().map(|to| Redirect {
                    id: id_of([b"redirect", to.as_bytes(), &cause]),
                    cause,
                    sender: self.sender.clone(),
                    to: to.clone(),
                    since_unix_seconds: now,
                }));
        }
        match now {
            Some(now) if has_letters => {
                // The header alone, since the body is there only if some recipient's script needs it.
                let header = &content.kept[..content.header_bytes.unwrap_or(0)];
                let cause = self.cause(header).await;
                wish.letters
                    .extend(self.letters(relay, outcome, cause, now));
            }
            Some(_) => {}
            None => {
                let account = &self.account;
                tracing::warn!(%account, "a script's mail is not sent now, since no two nodes' clocks agree; set them");
            }
        }
    }

    fn letters(&self, relay: &Relay, outcome: &Outcome, cause: [u8; 16], now: u64) -> Vec<Letter> {
        let letter = |id: SendingId, kept_seconds, [sender, to, message]: [&str; 3]| {
            // A repeat has the same Message-ID.
            let named = [self.account.as_str().as_bytes(), &id.0, &cause].concat();
            let text = format!(
                "Return-Path: <{sender}>\r\nDate: {}\r\nMessage-ID: <{:.32}@{}>\r\n{message}",
                candor_mime::format_date(now as i64),
                blake3::hash(&named).to_hex(),
                relay.hostname,
            );
            Letter {
                once: SeenNote {
                    id,
                    unix_seconds: now,
                    kept_seconds,
                },
                envelope: Redirect {
                    id: id_of([b"letter", &id.0, &now.to_be_bytes()]),
                    cause,
                    sender: sender.into(),
                    to: to.into(),
                    since_unix_seconds: Some(now),
                },
                text: text.into(),
            }
        };
        let response = outcome.response.iter().map(|it| {
            let to = it.to.to_lowercase();
            let id = id_of([b"vacation", to.as_bytes(), it.handle.as_bytes()]);
            letter(id, it.seconds, ["", &it.to, &it.message])
        });
        let notifications = outcome.notifications.iter().map(|it| {
            let id = id_of([b"notify", it.to.to_lowercase().as_bytes(), &cause]);
            letter(id, SENDING_KEPT_SECONDS, [&it.sender, &it.to, &it.message])
        });
        response.chain(notifications).collect()
    }

    async fn cause(&self, bytes: &[u8]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(self.sender.as_bytes()).update(&[0]);
        for slice in bytes.chunks(HASHED_AT_ONCE_BYTES) {
            pace::spend(slice.len()).await;
            hasher.update(slice);
        }
        short(hasher.finalize())
    }
}

/// The envelopes that the site's script has asked for itself, and not in an account's script that it includes.
pub(super) fn of_site(wish: &Wish, outcome: &Outcome) -> Vec<SendingId> {
    let outer = &outcome.outside_personal;
    let redirects = (wish.redirects.iter()).filter(|it| outer.redirected_to.contains(&it.to));
    // A response comes before the notifications.
    let responses = usize::from(outcome.response.is_some()).min(wish.letters.len());
    let (response, notifications) = wish.letters.split_at(responses);
    let response = response.iter().filter(|_| outer.has_response);
    let notifications = notifications
        .iter()
        .filter(|it| outer.notifies(&it.envelope.to));
    let letters = response.chain(notifications).map(|it| &it.envelope);
    redirects.chain(letters).map(|it| it.id).collect()
}
