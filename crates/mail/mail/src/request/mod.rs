//! Answers each request, as a job over pages.

mod add_each;
mod apply;
mod query;
pub(crate) mod raising;
pub(crate) mod receipts;
pub(crate) mod replies;
mod store_each;
mod tidying;

use candor_store::{ReadPages, WritePages};
use candor_tree::Progress;

use crate::account::directory;
use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop, Stride, Time};
use crate::schema::Receipt;
use crate::{Address, Call, Change, Refusal, Reply, long_change, outbox, transfer};
use apply::apply;
pub(crate) use query::query;
use replies::{repeat, reply};
pub(crate) use tidying::Tidying;

/// Applies the change, or repeats its first answer. `None` means that a long change has only been
/// begun: call again, and get `Unfinished`, or in the end its answer. A quarantined mailbox only
/// repeats answers, lets its access be changed, and sends its redirects.
pub(crate) fn change(
    pages: &mut dyn WritePages,
    call: &Call,
    change: &Change,
    now: Time,
    stride: Stride,
    is_quarantined: bool,
) -> Result<Option<Reply>> {
    directory::check_timeline(pages, &call.request, now.timeline)?;
    let answer = match receipts::find(pages, call.id)? {
        Some(Receipt::Answered(effect)) => {
            return repeat(pages, &call.request, now.timeline, effect.into()).map(Some);
        }
        Some(Receipt::FolderTaken) => {
            let answer = transfer::taken_folder(pages, &call.request.account, change)?;
            return repeat(pages, &call.request, now.timeline, answer).map(Some);
        }
        Some(Receipt::Refused(reason)) => return Err(Refusal::from(reason).into()),
        Some(Receipt::Begun) => {
            Mailbox::open(pages, &call.request.account)?;
            // The account may have been deleted under the change, and made again.
            directory::check_incarnation(pages, &call.request, now.timeline)?;
            return Err(Stop::broken("a long change has ended with no answer"));
        }
        // New accounts have nothing to do with the address that brought them here.
        None if is_quarantined
            && !change.passes_quarantine()
            && change.new_accounts().is_none()
            && !outbox::sends_queued(pages, &call.request.account, change)? =>
        {
            return Err(Refusal::Unavailable.into());
        }
        None => {
            raising::follow(pages, now.cluster_level)?;
            let Some(answer) = apply(pages, call, change, now, stride, is_quarantined)? else {
                receipts::leave(pages, call.id, &Receipt::Begun)?;
                return Ok(None);
            };
            if !change.is_about_upload() {
                receipts::leave(pages, call.id, &Receipt::of_answer(answer.clone())?)?;
            }
            answer
        }
    };
    reply(pages, &call.request, None, now.timeline, answer).map(Some)
}

/// Whether [`change`] would apply the call now, rather than repeat an answer or wait for a long change.
pub(crate) fn would_apply(pages: &mut dyn ReadPages, call: &Call) -> Result<bool> {
    if receipts::find(pages, call.id)?.is_some() {
        return Ok(false);
    }
    if call.request.operation.controls_access() {
        return Ok(true);
    }
    match Mailbox::find(pages, &call.request.account)? {
        Some(mailbox) if mailbox.header.has_long_change => match &call.request.operation {
            crate::Operation::Change(it) => {
                Mailbox::open_for(pages, mailbox.address, None, it).map(|_| true)
            }
            crate::Operation::Query(_) => Err(Stop::Unfinished),
        },
        _ => Ok(true),
    }
}

/// Whether the mailbox's long change is this call's own.
pub(crate) fn has_begun(pages: &mut dyn ReadPages, call: &Call) -> Result<bool> {
    match receipts::find(pages, call.id) {
        Err(Stop::Refused(_)) => Ok(false),
        found => Ok(matches!(found?, Some(Receipt::Begun))),
    }
}

/// Leaves a receipt for a change that was refused, so that no other copy of the call succeeds.
pub(crate) fn refuse(pages: &mut dyn WritePages, call: &Call, refusal: &Refusal) -> Result<()> {
    match receipts::find(pages, call.id)? {
        Some(_) => Ok(()),
        None => receipts::leave(pages, call.id, &Receipt::of_refusal(refusal.clone())?),
    }
}

/// Like [`resume`], but a call whose own change goes on beside that one takes its own further.
pub(crate) fn resume_for(
    pages: &mut dyn WritePages,
    call: &Call,
    stride: Stride,
) -> Result<Progress> {
    let address = &call.request.account;
    if matches!(
        call.request.operation,
        crate::Operation::Change(Change::AppendBatch { .. })
    ) && let Some(mailbox) =
        Mailbox::find(pages, address)?.filter(|it| it.header.has_long_change)
        && let Some(progress) = long_change::second::resume(pages, mailbox, call.id, stride)?
    {
        return Ok(progress);
    }
    resume(pages, address, stride)
}

/// Takes the account's long change, if it has one, one bounded step further.
pub(crate) fn resume(
    pages: &mut dyn WritePages,
    address: &Address,
    stride: Stride,
) -> Result<Progress> {
    match Mailbox::find(pages, address)? {
        Some(mailbox) if mailbox.header.has_long_change => {
            raising::follow(pages, None)?;
            long_change::resume(pages, mailbox, stride)
        }
        _ => long_change::unfinished::remove(pages, address).map(|()| Progress::Done),
    }
}
