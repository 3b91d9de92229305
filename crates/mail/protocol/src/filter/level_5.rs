//! Delivers to an active that may be of release 0.4, which does not know `Change::Deliver`.
//!
//! It tries the same plans, one `Change::File` after another, and nothing is sent before one has
//! been saved. Once level 6 is the lowest that is served, delete this file, and with it
//! `Change::File`, `Outgoing::put_off` and `Query::Fits`.

use std::collections::HashSet;

use candor_mail::{
    Address, Answer, Change, DELIVERY_LEVEL, Delivered, Delivery, Incarnation, Letter,
    MAX_SEEN_NOTES, Operation, Query, Redirect, Refusal, SeenNote, Wish,
};
use tokio::time::Instant;

use super::Relay;
use super::attempt::Attempt;
use super::full_outbox::{MAX_WAIT_FOR_ROOM, has_made_room};
use super::pinned::Pinned;
use crate::MailService;

pub(crate) async fn deliver(
    service: &impl MailService,
    (account, incarnation): (&Address, Option<Incarnation>),
    relay: Option<&Relay>,
    delivery: &Delivery,
) -> Result<Delivered, Refusal> {
    let service = &Pinned {
        service: service.clone(),
        account: account.clone(),
        incarnation,
    };
    let began = Instant::now();
    while service.level() >= DELIVERY_LEVEL {
        let change = Change::Deliver(delivery.clone().into());
        match service.ask(account, Operation::Change(change)).await {
            Ok(Answer::Delivered(it)) if it.choices.len() == delivery.wishes.len() => {
                return Ok(it);
            }
            // The active has not heard of the level yet.
            Err(Refusal::Invalid(_)) => break,
            Err(Refusal::Unavailable)
                if delivery.wishes.iter().any(|it| !it.redirects.is_empty())
                    && began.elapsed() < MAX_WAIT_FOR_ROOM
                    && Box::pin(has_made_room(service, account)).await => {}
            other => return Err(other.err().unwrap_or(Refusal::Unavailable)),
        }
    }
    Box::pin(deliver_in_steps(service, relay, delivery)).await
}

async fn deliver_in_steps<S: MailService>(
    service: &Pinned<S>,
    relay: Option<&Relay>,
    delivery: &Delivery,
) -> Result<Delivered, Refusal> {
    let delivered = file(service, delivery).await?;
    let accepted = Vec::from_iter(delivery.accepted(&delivered.choices));
    let mut ids = HashSet::new();
    for letter in accepted.iter().flat_map(|it| &it.letters) {
        if let Some(relay) = relay.filter(|_| ids.insert(letter.once.id.0)) {
            tokio::spawn(send(service.clone(), relay.clone(), letter.clone()));
        }
    }
    if accepted.len() == delivery.wishes.len() {
        let note = |&SeenNote {
                        id,
                        unix_seconds,
                        kept_seconds,
                    }| {
            let change = Change::NoteSeen {
                id,
                unix_seconds,
                kept_seconds,
            };
            service.ask(&service.account, Operation::Change(change))
        };
        // One that fails only lets a duplicate pass, so the saved message does not wait long for it.
        let noting =
            futures_util::future::join_all(delivery.seen.iter().take(MAX_SEEN_NOTES).map(note));
        _ = tokio::time::timeout(std::time::Duration::from_secs(2), noting).await;
    }
    Ok(delivered)
}

/// A refusal has a receipt, so no copy of a refused call can save the message too.
async fn file<S: MailService>(
    service: &Pinned<S>,
    delivery: &Delivery,
) -> Result<Delivered, Refusal> {
    let try_plan = async |choices: Vec<_>| {
        let (filings, mut ids) = (delivery.copies(&choices), HashSet::new());
        let redirects = delivery.accepted(&choices).flat_map(|it| &it.redirects);
        // Without a time, it is due at once.
        let due_now = |it: &Redirect| Redirect {
            since_unix_seconds: None,
            ..it.clone()
        };
        let redirects = Vec::from_iter(redirects.filter(|it| ids.insert(it.id.0)).map(due_now));
        let mut uids = Vec::new();
        if !(filings.is_empty() && redirects.is_empty()) {
            let message = delivery.message.clone().ok_or(Refusal::Unavailable)?;
            let change = Operation::Change(Change::File {
                filings,
                redirects,
                message,
            });
            if let Answer::Filed(filed) = service.ask(&service.account, change).await? {
                uids = filed;
            }
        }
        Ok::<_, Refusal>(Delivered { choices, uids })
    };
    let mut has_folders = Vec::new();
    for wish in &delivery.wishes {
        has_folders.push(delivery.wishes.len() == 1 || has_all_folders(service, wish).await);
    }
    let mut reason = Refusal::OverQuota;
    for choices in delivery.plans(&has_folders) {
        match try_plan(choices).await {
            Err(refusal) if !refusal.is_temporary() && refusal != Refusal::NoSuchAccount => {
                reason = refusal
            }
            outcome => return outcome,
        }
    }
    try_plan(delivery.plan_without_copies(&reason)).await
}

async fn has_all_folders<S: MailService>(service: &Pinned<S>, wish: &Wish) -> bool {
    for filing in wish.filings.iter().filter(|it| it.creates.is_none()) {
        let query = Operation::Query(Query::HasFolder {
            name: filing.folder.clone(),
        });
        if service.ask(&service.account, query).await == Err(Refusal::NoSuchFolder) {
            return false;
        }
    }
    true
}

/// It gets one try. If a response fails, the sender's next message gets one instead.
async fn send<S: MailService>(service: Pinned<S>, relay: Relay, letter: Letter) {
    let attempt = Attempt {
        service: &service,
        account: &service.account,
        envelope: &Redirect {
            id: letter.once.id,
            ..letter.envelope
        },
        unix_seconds: letter.once.unix_seconds,
        kept_seconds: letter.once.kept_seconds,
        may_lack_note: false,
    };
    _ = attempt.send(&relay, &letter.text).await;
}
