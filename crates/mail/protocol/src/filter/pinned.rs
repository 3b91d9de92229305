//! Keeps a script to the account that it was read from, though the address may have another by now.

use candor_mail::{Address, Incarnation, Refusal, Reply, Request};
use candor_mail::{Answer, Change, Delivered, Delivery, Operation};
use tokio::time::Instant;

use super::full_outbox::{MAX_WAIT_FOR_ROOM, has_made_room};
use crate::MailService;

/// Its calls for `account` are refused once that is no longer of this incarnation.
#[derive(Clone)]
pub(super) struct Pinned<S> {
    pub service: S,
    pub account: Address,
    pub incarnation: Option<Incarnation>,
}

impl<S: MailService> MailService for Pinned<S> {
    async fn call(&self, mut request: Request) -> Result<Reply, Refusal> {
        if request.account == self.account {
            request.incarnation = self.incarnation;
        }
        self.service.call(request).await
    }

    async fn unix_seconds(&self) -> Option<u64> {
        self.service.unix_seconds().await
    }

    fn level(&self) -> u64 {
        self.service.level()
    }
}

/// Carries out what the scripts want, unless the address has passed to another account since they ran.
pub(crate) async fn deliver(
    service: &impl MailService,
    (account, incarnation): (&Address, Option<Incarnation>),
    delivery: &Delivery,
) -> Result<Delivered, Refusal> {
    let service = Pinned {
        service: service.clone(),
        account: account.clone(),
        incarnation,
    };
    let has_redirects = delivery.wishes.iter().any(|it| !it.redirects.is_empty());
    let began = Instant::now();
    let outcome = loop {
        let change = Change::Deliver(delivery.clone().into());
        let outcome = service.ask(account, Operation::Change(change)).await;
        let may_be_full = has_redirects && matches!(outcome, Err(Refusal::Unavailable));
        if !may_be_full
            || began.elapsed() > MAX_WAIT_FOR_ROOM
            || !Box::pin(has_made_room(&service, account)).await
        {
            break outcome;
        }
    };
    match outcome {
        Ok(Answer::Delivered(it)) if it.choices.len() == delivery.wishes.len() => Ok(it),
        // An active says `Invalid` until it has heard that its cluster was raised to level 6.
        Ok(_) | Err(Refusal::Invalid(_)) => Err(Refusal::Unavailable),
        Err(refusal) => Err(refusal),
    }
}
