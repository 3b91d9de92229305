//! When it is safe to activate.
//!
//! Every commit was on the old active and on one acker. Two of three is not enough to find it
//! again: one of that pair may have come back with an old disk, and the third copy never knew.

use candor_store::sabotage::Sabotage;
use candor_store::{Position, Run};
use serde::{Deserialize, Serialize};

use super::{Heard, chain, folders};
use crate::standing::{Standing, end_of};
use crate::{Assignment, NodeId, NotedCommit};

/// Why a database has no active copy, and who could change that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub reason: WaitReason,
    pub nodes: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WaitReason {
    #[error("mail is saved only once two copies have it")]
    NoSecondCopy,
    #[error("the newest mail may be on that copy alone")]
    MayHoldNewestMail,
    #[error("the copies that answer have lost committed log")]
    LostLog,
    #[error("the coordinator was restored from a backup, so every copy must answer")]
    CoordinatorRestored,
    #[error("the coordinator does not answer, or takes no writes")]
    NoCoordinator,
    #[error(
        "two data folders are not the ones that hold the newest mail; are the disks mounted? \
         Nothing was discarded"
    )]
    NewFolders,
    #[error(
        "the newest mail may be in a log that gives read errors; check that disk. \
         Nothing was discarded, and it is read again every few seconds"
    )]
    UnreadableLog,
}

pub struct Permit {
    /// The log to adopt.
    pub chain: Vec<Run>,
    /// It rests on two restarted disks, which may have lied together, and a copy is still unheard.
    pub wants_third: bool,
}

/// Whether a fenced copy has seen something that the coordinator had forgotten when it took `claim`.
pub fn outdates(standing: &Standing, claim: &Assignment) -> bool {
    standing.version > claim.version
        || standing.log_end().0 >= claim.epoch
        || standing.placement.number > claim.placement_number
}

pub fn judge(
    assignment: &Assignment,
    noted_commit: NotedCommit,
    heard: &Heard,
) -> Result<Permit, Waiting> {
    let unheard = |nodes: &[NodeId]| -> Vec<NodeId> {
        (nodes.iter().copied())
            .filter(|node| !heard.contains_key(node))
            .collect()
    };
    // A doubted move may have finished, and the leaving copy be gone for good.
    let next_copies = assignment.next_copies();
    let (copies, ackers) = match &next_copies {
        Some(next_copies) if assignment.doubted => (next_copies, &[][..]),
        _ => (&assignment.copies, &assignment.ackers[..]),
    };
    let silent = unheard(copies);
    let wait = |reason, nodes| Err(Waiting { reason, nodes });
    if assignment.doubted && !silent.is_empty() {
        return wait(WaitReason::CoordinatorRestored, silent);
    }

    // An instance vouches only for its own acknowledgements. Another process of the same node may
    // have given later ones, unless the record names this one.
    let is_trusted = |node: &NodeId| {
        let is_named = |it| assignment.names(*node, it) || Sabotage::TrustRestartedDisk.is_on();
        (heard.get(node)).is_some_and(|its| its.trusted && is_named(its.instance))
    };
    let pairs = ackers.iter().map(|&acker| [assignment.active, acker]);
    let untrusted: Vec<_> = pairs.filter(|pair| !pair.iter().any(is_trusted)).collect();
    let missing = folders::missing(assignment, heard, &untrusted);
    if !missing.is_empty() && !Sabotage::IgnoreNewFolders.is_on() {
        return wait(WaitReason::NewFolders, missing);
    }
    let unread = folders::unread(assignment, heard, &untrusted);
    if !unread.is_empty() {
        return wait(WaitReason::UnreadableLog, unread);
    }
    let mut needed = unheard(untrusted.as_flattened());
    needed.sort();
    needed.dedup();
    if !can_resume(assignment, heard) && !needed.is_empty() {
        return wait(WaitReason::MayHoldNewestMail, needed);
    }
    if heard.len() < 2 {
        return wait(WaitReason::NoSecondCopy, silent);
    }
    if let Some(next_copies) = &next_copies {
        let sides = [unheard(&assignment.copies), unheard(next_copies)];
        if let Some(silent) = sides.into_iter().find(|silent| silent.len() >= 2) {
            return wait(WaitReason::NoSecondCopy, silent);
        }
    }

    let chain = chain::best(heard, assignment.published_epoch);
    let (epoch, end) = end_of(&chain);
    let noted_commit = assignment.known_commit(noted_commit);
    if epoch < assignment.published_epoch || end < known_commit(&chain, noted_commit, heard) {
        return wait(WaitReason::LostLog, silent);
    }
    Ok(Permit {
        chain,
        wants_third: !untrusted.is_empty() && !silent.is_empty(),
    })
}

/// A log that has opened a later epoch was adopted under [`judge`], and nothing has been committed
/// since. So an interrupted activation can be resumed.
pub(super) fn can_resume(assignment: &Assignment, heard: &Heard) -> bool {
    (heard.values()).any(|standing| standing.log_end().0 > assignment.published_epoch)
}

/// How far `chain` must go to hold every commit that anyone knows of. Those of an earlier timeline
/// are either part of it, or were given up.
pub(super) fn known_commit(chain: &[Run], noted: NotedCommit, heard: &Heard) -> Position {
    // An interrupted activation leaves a timeline that `chain` may have passed by.
    let is_on_chain = |its: &&Standing| chain.iter().any(|run| run.epoch == its.log_end().0);
    let timelines = heard.values().filter(is_on_chain).map(|its| its.timeline);
    let timeline = timelines.max().unwrap_or_default();
    let counts = |of| of >= timeline || Sabotage::CommitsOutliveTimeline.is_on();
    let told = heard.values().map(|its| its.told_commit);
    let told = told.filter(|_| !Sabotage::ForgetToldCommit.is_on());
    let noted = told.fold(noted, NotedCommit::max);
    let noted = match noted.timeline > timeline {
        // The chain lacks that whole timeline, however long it is.
        true => noted.position.max(end_of(chain).1 + 1),
        false if counts(noted.timeline) => noted.position,
        false => Position::START,
    };
    let standings = heard
        .values()
        .filter(|standing| counts(standing.known_commit_epoch()));
    (standings.map(|standing| standing.known_commit)).fold(noted, Position::max)
}
