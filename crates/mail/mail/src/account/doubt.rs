//! A forcing or a restore may undo any change to the accounts, and no list of those can be proved complete.
//! So a new timeline is *closed* until an operator has confirmed the accounts.
//!
//! | state | mail and logins for its accounts | mail for unknown addresses |
//! |---|---|---|
//! | Closed | Wait | Waits |
//! | Raised: a page of the directory was given up, or another database may know further addresses | Go on | Waits |
//! | Confirmed | Go on | Bounces |
//!
//! That word lies among the receipts. If they are lost, the doubt only returns.

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, ReadPages, Store, WritePages};

use crate::account::{accounts, graveyard, restraint, timeline};
use crate::job::{Result, Stop, Time};
use crate::request::receipts::{CONFIRMED, TREE};
use crate::schema::{Listing, level, records};
use crate::{Address, Answer, CommitPoint, FolderId, OPERATORS_WORD_LEVEL, Refusal, Reply, Word};

/// Stands for the timeline in the word of a raised doubt, whose number then is the last timeline that was opened.
const RAISED: Epoch = Epoch(u32::MAX);

/// If the accounts are confirmed: those that were made since have a higher INBOX than this.
fn confirmed(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<Option<FolderId>> {
    let word: Option<(Epoch, FolderId)> = records::get(pages, TREE, CONFIRMED)?;
    let word = word.or(Some((Epoch(0), FolderId(0))));
    Ok(word.filter(|it| it.0 == timeline).map(|it| it.1))
}

pub(crate) fn are_confirmed(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<bool> {
    Ok(confirmed(pages, timeline)?.is_some())
}

fn last_opened(pages: &mut dyn ReadPages) -> Result<Epoch> {
    Ok(match records::get(pages, TREE, CONFIRMED)? {
        Some((RAISED, FolderId(opened))) => Epoch(opened),
        Some((confirmed, _)) => confirmed,
        None => Epoch(0),
    })
}

/// A database that has never gone back reads nothing. A benchmark's thin copy only seems to have.
fn is_closed(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<bool> {
    Ok(timeline != Epoch(0) && !Sabotage::ThinCopies.is_on() && last_opened(pages)? != timeline)
}

pub(crate) fn require_open(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<()> {
    match is_closed(pages, timeline)? {
        true => Err(Refusal::AccountsInDoubt.into()),
        false => Ok(()),
    }
}

pub(crate) fn raise(pages: &mut dyn WritePages) -> Result<()> {
    let opened = FolderId(last_opened(pages)?.0);
    records::put(pages, TREE, CONFIRMED, &(RAISED, opened))
}

/// Lets mail and logins go on, while mail for unknown addresses still waits.
pub(crate) fn open(pages: &mut dyn WritePages, timeline: Epoch) -> Result<()> {
    if !is_closed(pages, timeline)? {
        return Ok(());
    }
    restraint::begin(pages, timeline)?;
    records::put(pages, TREE, CONFIRMED, &(RAISED, FolderId(timeline.0)))
}

pub(crate) fn confirm(pages: &mut dyn WritePages, now: Time) -> Result<()> {
    if are_confirmed(pages, now.timeline)? {
        return Ok(());
    }
    open(pages, now.timeline)?;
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

/// For the answer to a mail server's question about an address.
pub(crate) fn unless_in_doubt(
    pages: &mut dyn ReadPages,
    timeline: Epoch,
    recipient: Result<Answer>,
) -> Result<Answer> {
    require_open(pages, timeline)?;
    match recipient {
        Err(Stop::Refused(Refusal::NoSuchAccount)) if !are_confirmed(pages, timeline)? => {
            Err(Refusal::AccountsInDoubt.into())
        }
        other => other,
    }
}

pub(crate) fn take(
    pages: &mut dyn WritePages,
    address: &Address,
    word: Word,
    timeline: Epoch,
) -> Result<()> {
    if !level::allows(pages, OPERATORS_WORD_LEVEL)? {
        return Err(Stop::invalid("run `candor upgrade finish` first"));
    }
    match word {
        Word::Open => open(pages, timeline),
        Word::AllowAllScripts => {
            require_open(pages, timeline)?;
            restraint::end_for_all(pages)
        }
        Word::AllowScript => restraint::end(pages, address, timeline),
    }
}

pub(crate) fn missing_commits(store: &Store, commits: &[CommitPoint]) -> Reply {
    let is_missing = |it: &CommitPoint| store.end_of_epoch(it.epoch) < Some(it.position);
    let missing = commits.iter().copied().filter(is_missing).collect();
    Reply::new(Answer::MissingCommits(missing), None)
}
