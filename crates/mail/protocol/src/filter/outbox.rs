//! Sends the redirects and letters that deliveries have saved in the accounts' outboxes.
//!
//! | the relay | the redirect or letter |
//! |---|---|
//! | takes it | leaves the outbox |
//! | refuses it, or fails at a try after five days | leaves it, and for a redirect INBOX gets a notice |
//! | is not asked, since the account's outbox was stopped | the same |
//! | fails sooner | waits for its next try, which was set before this one |

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{
    Address, Answer, Change, DueRedirect, Flags, InternalDate, NewMessage, Operation, OutboxStep,
    Query, Redirect, Refusal,
};
use candor_mime::{Scanner, decode_header, fields, format_date};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::attempt::Attempt;
use super::relay::Failure;
use super::sending::{DAY_SECONDS, SENDING_KEPT_SECONDS};
use super::{Memory, Relay, Settings};
use crate::imap::per_account::PerAccount;
use crate::{MailService, pace};

/// As long as mail servers usually go on trying.
const GIVE_UP_AFTER_DAYS: u64 = 5;
const MAX_TRIES_AT_ONCE: usize = Relay::MAX_CONNECTIONS;
/// So that mail on which the relay hangs holds up no other account's.
const MAX_TRIES_OF_ACCOUNT: usize = 4;
/// Under way, or waiting for their turn.
const MAX_BEGUN: usize = 4096;
/// After an error of the database. The redirect is in a mailbox that takes no change just now.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// Of each field that a notice quotes. A line then stays within the 998 bytes that mail allows.
const MAX_QUOTED_CHARACTERS: usize = 200;

/// The tries that a node has begun.
pub struct Retries<S> {
    service: S,
    settings: Settings,
    begun: Mutex<HashSet<(Address, [u8; 16])>>,
    places: Arc<Semaphore>,
    turns: Semaphore,
    turns_of_accounts: PerAccount<Semaphore>,
}

impl<S: MailService> Retries<S> {
    pub fn new(service: S, settings: Settings) -> Arc<Self> {
        Arc::new(Self {
            service,
            settings,
            begun: Mutex::default(),
            places: Semaphore::new(MAX_BEGUN).into(),
            turns: Semaphore::new(MAX_TRIES_AT_ONCE),
            turns_of_accounts: PerAccount::default(),
        })
    }

    /// The try goes on alone. It is dropped unless it `is_wanted` when its turn comes, and the redirect
    /// then stays due. Returns false if the redirect's last try has not ended.
    pub async fn begin(
        self: &Arc<Self>,
        due: DueRedirect,
        is_wanted: impl Fn() -> bool + Send + Sync + 'static,
    ) -> bool {
        let key = (due.account.clone(), due.id.0);
        if !self.begun.lock().insert(key.clone()) {
            return false;
        }
        let (place, retries) = (self.places.clone().acquire_owned().await, self.clone());
        tokio::spawn(async move {
            if retries.in_turn(&due, is_wanted).await.is_err() {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
            retries.begun.lock().remove(&key);
            drop(place);
        });
        true
    }

    async fn in_turn(
        &self,
        due: &DueRedirect,
        is_wanted: impl Fn() -> bool,
    ) -> Result<(), Refusal> {
        let new = || Semaphore::new(MAX_TRIES_OF_ACCOUNT);
        let of_account = self.turns_of_accounts.get_or_make(&due.account, new);
        let _turns = (of_account.acquire().await, self.turns.acquire().await);
        if !is_wanted() {
            return Ok(());
        }
        Box::pin(retry(&self.service, &self.settings, due)).await
    }
}

async fn retry(
    service: &impl MailService,
    settings: &Settings,
    due: &DueRedirect,
) -> Result<(), Refusal> {
    let (account, id) = (&due.account, due.id);
    let edit = |step| service.ask(account, Operation::Change(Change::EditOutbox { id, step }));
    let now = service.unix_seconds().await.ok_or(Refusal::Unavailable)?;
    let claim = OutboxStep::Postpone {
        due: due.unix_seconds,
        unix_seconds: now,
    };
    match edit(claim).await {
        // Another try has claimed it, perhaps on the database's former node.
        Err(Refusal::NoSuchMessage) => return Ok(()),
        claimed => claimed?,
    };
    let query = Operation::Query(Query::Outbox { only: Some(id) });
    let queued = match service.ask(account, query).await {
        Ok(Answer::Redirects(mut found)) => found.pop(),
        Err(refusal) if refusal.is_temporary() => return Err(refusal),
        _ => None,
    };
    let Some(queued) = queued else {
        return Ok(());
    };
    let redirect = queued.redirect;
    let waited = now.saturating_sub(redirect.since_unix_seconds.unwrap_or(now));
    let may_lack_note = queued.is_from_earlier_timeline || waited >= SENDING_KEPT_SECONDS;
    let (message, _claims) = read(service, &settings.memory, due).await?;
    let sent = match &settings.relay {
        Some(relay) => {
            let attempt = Attempt {
                service,
                account,
                envelope: &redirect,
                unix_seconds: now,
                kept_seconds: SENDING_KEPT_SECONDS,
                may_lack_note,
            };
            attempt.send(relay, &message).await?
        }
        None => Err(std::io::Error::other("this server has no relay any more").into()),
    };
    let step = match sent {
        Ok(()) => OutboxStep::Remove,
        Err(Failure::UnderWay) => return Ok(()),
        Err(failure)
            if matches!(failure, Failure::Refused(_) | Failure::Stopped)
                || waited >= GIVE_UP_AFTER_DAYS * DAY_SECONDS =>
        {
            tracing::warn!(%account, %failure, "a script's mail is given up");
            let notice = notice(account, &redirect, &failure, &message, now);
            OutboxStep::Return { notice }
        }
        Err(_) => return Ok(()),
    };
    edit(step).await.map(drop)
}

async fn read(
    service: &impl MailService,
    memory: &Memory,
    due: &DueRedirect,
) -> Result<(Vec<u8>, Vec<OwnedSemaphorePermit>), Refusal> {
    let (mut message, mut claims) = (Vec::new(), Vec::new());
    loop {
        let (id, offset) = (due.id, message.len() as u64);
        let query = Operation::Query(Query::OutboxContent { id, offset });
        let Answer::Content(packed) = service.ask(&due.account, query).await? else {
            return Err(Refusal::Unavailable);
        };
        if packed.bytes.is_empty() {
            return Ok((message, claims));
        }
        let piece = packed.unpack_from(offset).or(Err(Refusal::Unavailable))?;
        pace::spend(piece.len()).await;
        claims.extend(memory.claim(piece.len())?);
        message.extend(piece);
    }
}

fn notice(
    account: &Address,
    redirect: &Redirect,
    failure: &Failure,
    message: &[u8],
    now: u64,
) -> NewMessage {
    let quote = |text: &str| {
        let start = text.chars().take(MAX_QUOTED_CHARACTERS);
        String::from_iter(start.map(|it| if it.is_control() { ' ' } else { it }))
    };
    let domain = account.as_str().rsplit('@').next().unwrap_or_default();
    let id = u128::from_be_bytes(redirect.id.0);
    let mut text = format!(
        "From: Mail filter <MAILER-DAEMON@{domain}>\r\nTo: <{account}>\r\nDate: {}\r\n\
         Subject: A message could not be redirected\r\nMessage-ID: <{id:032x}.{now}@{domain}>\r\n\
         Auto-Submitted: auto-generated\r\nMIME-Version: 1.0\r\n\
         Content-Type: text/plain; charset=utf-8\r\nContent-Transfer-Encoding: 8bit\r\n\r\n\
         Your filter was to redirect a message to {}.\r\n\
         It is not tried again. At the last try, {}.\r\n\
         The message is where your filter filed it, or else in your inbox.\r\n\r\n",
        format_date(now as i64),
        redirect.to,
        quote(&failure.to_string()),
    );
    for name in ["From", "Date", "Subject"] {
        if let Some(field) = fields(message).find(|it| it.is(name)) {
            text += &format!("  {name}: {}\r\n", quote(&decode_header(&field.value())));
        }
    }
    let mut scanner = Scanner::new();
    scanner.feed(text.as_bytes());
    NewMessage {
        prefix: Bytes::new(),
        uploaded: None,
        last_piece: text.into(),
        blocks: Vec::new(),
        structure: scanner.finish().encode(),
        flags: Flags::default(),
        date: InternalDate {
            unix_seconds: now as i64,
            zone_minutes: 0,
        },
    }
}
