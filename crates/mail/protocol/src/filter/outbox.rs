//! Tries again the redirects that the relay did not take when their message was delivered.
//!
//! | the relay | the redirect |
//! |---|---|
//! | takes it | leaves the outbox |
//! | refuses it, or fails at a try after five days | leaves it, and INBOX gets a notice |
//! | fails sooner | waits for its next try, which was set before this one |

use bytes::Bytes;
use candor_mail::{
    Address, Answer, Change, DueRedirect, Flags, InternalDate, NewMessage, Operation, OutboxStep,
    Query, Redirect, Refusal,
};
use candor_mime::{Scanner, decode_header, fields, format_date};
use futures_util::stream::{self, StreamExt};
use tokio::sync::OwnedSemaphorePermit;

use super::relay::Failure;
use super::sending::{DAY_SECONDS, Occasion, REDIRECT_KEPT_SECONDS, redirect_once};
use super::{Memory, Settings};
use crate::{MailService, pace};

/// As long as mail servers usually go on trying.
const GIVE_UP_AFTER_DAYS: u64 = 5;
/// The relay's other connections are left to deliveries.
const MAX_TRIES_AT_ONCE: usize = 8;
/// Of each field that a notice quotes. A line then stays within the 998 bytes that mail allows.
const MAX_QUOTED_CHARACTERS: usize = 200;

/// After an error some are still due, or will be again.
pub async fn retry_redirects(
    service: &impl MailService,
    settings: &Settings,
    due: &[DueRedirect],
) -> Result<(), Refusal> {
    let tries = Vec::from_iter(due.iter().map(|due| retry(service, settings, due)));
    let results = stream::iter(tries).buffer_unordered(MAX_TRIES_AT_ONCE);
    results.collect::<Vec<_>>().await.into_iter().collect()
}

async fn retry(
    service: &impl MailService,
    settings: &Settings,
    due: &DueRedirect,
) -> Result<(), Refusal> {
    let (account, id) = (&due.account, due.id);
    let edit = |step| service.ask(account, Operation::Change(Change::EditOutbox { id, step }));
    let now = service.unix_seconds().await.ok_or(Refusal::Unavailable)?;
    edit(OutboxStep::Postpone {
        due: due.unix_seconds,
        unix_seconds: now,
    })
    .await?;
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
    let may_lack_note = queued.is_from_earlier_timeline || waited >= REDIRECT_KEPT_SECONDS;
    let (message, _claims) = read(service, &settings.memory, due).await?;
    let sent = match &settings.relay {
        Some(relay) => {
            redirect_once(
                service,
                &relay.patient(),
                account,
                &redirect,
                [&message, b""],
                now,
                Occasion::Retry { may_lack_note },
            )
            .await?
        }
        None => Err(std::io::Error::other("this server has no relay any more").into()),
    };
    let step = match sent {
        Ok(()) => OutboxStep::Remove,
        Err(failure)
            if matches!(failure, Failure::Refused(_))
                || waited >= GIVE_UP_AFTER_DAYS * DAY_SECONDS =>
        {
            tracing::warn!(%account, %failure, "a redirect is given up; INBOX gets a notice");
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
