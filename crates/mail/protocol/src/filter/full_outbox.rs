//! Mail can come faster than its redirects leave. A delivery then waits for room in the outbox, which
//! slows its sender down. It gets "try again" only if the relay is not taking them.

use std::collections::HashSet;
use std::time::Duration;

use candor_mail::{
    Address, Answer, MAX_OUTBOX_BYTES, MAX_OUTBOX_REDIRECTS, Operation, Query, QueuedRedirect,
};
use tokio::time::{sleep, timeout};

use crate::MailService;

/// Other deliveries may take each place that becomes free.
pub(super) const MAX_WAIT_FOR_ROOM: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(2);
/// If most entries are older, the relay is down or slow, and waiting would only hold up other accounts' mail.
const MAX_AGE_SECONDS: u64 = 30;

/// For a delivery with a redirect that was just put off. Returns true once something has left an outbox
/// that may have been the cause.
pub(super) async fn has_made_room(service: &impl MailService, account: &Address) -> bool {
    let list = async || {
        let query = Operation::Query(Query::Outbox { only: None });
        match service.ask(account, query).await {
            Ok(Answer::Redirects(waiting)) => Some(waiting),
            _ => None,
        }
    };
    let departure = async {
        let (waiting, now) = (list().await?, service.unix_seconds().await?);
        if !is_worth_waiting_for(&waiting, now) {
            return None;
        }
        let ids = HashSet::<_>::from_iter(waiting.into_iter().map(|it| it.redirect.id.0));
        loop {
            sleep(LOOK_EVERY).await;
            let later = list().await?.into_iter();
            if later.filter(|it| ids.contains(&it.redirect.id.0)).count() < ids.len() {
                return Some(());
            }
        }
    };
    matches!(timeout(DEPARTURE_TIMEOUT, departure).await, Ok(Some(())))
}

fn is_worth_waiting_for(waiting: &[QueuedRedirect], now: u64) -> bool {
    let bytes: u64 = waiting.iter().map(|it| it.bytes).sum();
    // Some may have left since the refusal.
    let was_full = waiting.len() >= MAX_OUTBOX_REDIRECTS / 4 || bytes >= MAX_OUTBOX_BYTES / 4;
    let is_young = |it: &&QueuedRedirect| {
        (it.redirect.since_unix_seconds).is_some_and(|it| now.saturating_sub(it) <= MAX_AGE_SECONDS)
    };
    was_full && 2 * waiting.iter().filter(is_young).count() >= waiting.len()
}
