//! A forced activation or a restore may undo accounts. Their mail must not bounce, so in a new
//! timeline no recipient is called unknown until an operator has confirmed the accounts.
//!
//! Giving up a page of the directory raises the same doubt.
//!
//! That word lies among the receipts. If they are lost, the doubt only returns.

use candor_store::{Epoch, ReadPages, Store, WritePages};

use crate::account::{accounts, graveyard, timeline};
use crate::job::{Result, Stop, Time};
use crate::request::receipts::{CONFIRMED, TREE};
use crate::schema::{Listing, records};
use crate::{Answer, CommitPoint, FolderId, Refusal, Reply};

/// If the accounts are confirmed: those that were made since have a higher INBOX than this.
fn confirmed(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<Option<FolderId>> {
    let word: Option<(Epoch, FolderId)> = records::get(pages, TREE, CONFIRMED)?;
    let word = word.or(Some((Epoch(0), FolderId(0))));
    Ok(word.filter(|it| it.0 == timeline).map(|it| it.1))
}

pub(crate) fn are_confirmed(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<bool> {
    Ok(confirmed(pages, timeline)?.is_some())
}

pub(crate) fn raise(pages: &mut dyn WritePages) -> Result<()> {
    records::put(pages, TREE, CONFIRMED, &(Epoch(u32::MAX), FolderId(0)))
}

/// Whether the doubt comes from a lost page, which may have had any account's record.
pub(crate) fn is_raised(pages: &mut dyn ReadPages) -> Result<bool> {
    Ok(confirmed(pages, Epoch(u32::MAX))?.is_some())
}

pub(crate) fn confirm(pages: &mut dyn WritePages, now: Time) -> Result<()> {
    if are_confirmed(pages, now.timeline)? {
        return Ok(());
    }
    timeline::forget_orders(pages)?;
    let last = accounts::next_inbox(pages, now)?;
    graveyard::bury(pages, None, last, now.timeline)?;
    records::put(pages, TREE, CONFIRMED, &(now.timeline, last))
}

/// Whether apps may know this account from a timeline that was given up: it is older than this one,
/// or was made before the accounts were confirmed, as one that was undone would be.
pub(crate) fn may_lack_history(
    pages: &mut dyn ReadPages,
    listing: &Listing,
    timeline: Epoch,
) -> Result<bool> {
    if let Some(at_source) = listing.arrival.may_lack_history {
        return Ok(at_source || listing.arrival.arrived_in != timeline);
    }
    let is_early = |last: FolderId| listing.inbox.0 <= last.0;
    Ok(listing.timeline != timeline || confirmed(pages, timeline)?.is_none_or(is_early))
}

pub(crate) fn unless_in_doubt(
    pages: &mut dyn ReadPages,
    timeline: Epoch,
    recipient: Result<Answer>,
) -> Result<Answer> {
    match recipient {
        Err(Stop::Refused(Refusal::NoSuchAccount)) if !are_confirmed(pages, timeline)? => {
            Err(Refusal::AccountsInDoubt.into())
        }
        other => other,
    }
}

pub(crate) fn missing_commits(store: &Store, commits: &[CommitPoint]) -> Reply {
    let is_missing = |it: &CommitPoint| store.end_of_epoch(it.epoch) < Some(it.position);
    let missing = commits.iter().copied().filter(is_missing).collect();
    Reply::new(Answer::MissingCommits(missing), None)
}
