//! When it is safe to activate.
//!
//! Every commit was on the old active and on one acker. Two of three is not enough to find it
//! again: one of that pair may have come back with an old disk, and the third copy never knew.

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Position, Run};
use serde::{Deserialize, Serialize};

use super::stand_ins::StandInLog;
use super::{Heard, chain, clean_stop, folders, lineage};
use crate::standing::{Standing, end_of};
use crate::{Assignment, NodeId, NotedCommit};

/// Why a database has no active copy, and who could change that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub reason: WaitReason,
    pub nodes: Vec<NodeId>,
}

impl Waiting {
    /// The copies are ready, and only other nodes' votes are missing.
    pub(crate) fn is_for_votes(&self) -> bool {
        matches!(
            self.reason,
            WaitReason::NoQuorum
                | WaitReason::MayBeLeftOut
                | WaitReason::NoThirdParty
                | WaitReason::StandInInOtherFolder
        )
    }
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
         Nothing was discarded, and it is read again every few seconds. If the errors stay: stop \
         that node, move this database's folder out of its data folder (or only its file `twin`, \
         if the node's log blames that), and start it"
    )]
    UnreadableLog,
    #[error(
        "its copies have saved different mail, and no two agree on the latest. Forcing keeps the \
         latest, and sets the others aside"
    )]
    Forked,
    #[error(
        "this cluster was restored, and none of these data folders has what the restore wrote. \
         Stop the nodes, and put each `node<N>/data` in the place of its `data_dir`"
    )]
    NotRestoredHere,
    #[error(
        "mail is saved only once two copies have it. Too few nodes can confirm that its active \
         was never replaced, so the active may not rebuild the others. Start one of these nodes, \
         or most of the cluster's nodes. If they are lost, see `candor coordinator vouch`"
    )]
    UnconfirmedActive,
    #[error(
        "it was forced on twice, with different copies, and nothing tells which came later. \
         Forcing keeps the mail of the nodes named here, and sets any other copy aside. If there \
         is another, whose mail you want instead, and no copy has moved since: stop the named \
         nodes, move this database's folder out of their data folders, and start them"
    )]
    TwoTimelines,
    #[error(
        "copies that a forcing left out went on after the coordinator had forgotten it, and may \
         have taken mail. Forcing again keeps the copies that were forced on. It sets the others \
         aside with that mail, which its report does not count"
    )]
    LeftOutWentOn,
    #[error(
        "most of the cluster's nodes must save a change of its active, in case the coordinator \
         goes back to a backup. One with a new disk does not count yet. Start some of these. \
         If they are lost, see `candor coordinator vouch`"
    )]
    NoQuorum,
    #[error(
        "the coordinator has gone back to a backup, and the database may have been forced on with \
         two of these nodes since. Start them. If they are lost, see `candor coordinator vouch`. \
         If they are up, they hold mail of another forcing, which may be the later one: that \
         command sets it aside, and `candor database put-back` returns it"
    )]
    MayBeLeftOut,
    #[error(
        "the coordinator has gone back to a backup. Other nodes remember that the database went \
         on without the copies that answer. Start these nodes"
    )]
    LaterCopies,
    #[error(
        "the copies with the newest mail have restarted together, and only these nodes can tell \
         whether their disks forgot some. Start them, or check that they can read their data \
         folders. If they are lost, see `candor coordinator vouch`"
    )]
    NoThirdParty,
    #[error(
        "mail is saved only once a third disk has it, or the coordinator has a note of it, and \
         neither answers. Start one of these nodes, or the coordinator"
    )]
    NoThirdDisk,
    #[error(
        "mail is saved only once two sites have it, and no disk in another site answers. If that \
         site will not be back soon, see `candor site gone`"
    )]
    NoSecondSite,
    #[error(
        "mail is saved only once a file outside the copies has it, or the coordinator has a note of \
         it, and neither answers. Check the `data_dir` of these nodes, or start the coordinator"
    )]
    NoFileApart,
    #[error(
        "the copies with the newest mail have restarted together, and only these nodes can tell \
         whether their disks forgot some. They run in other data folders than before; are the \
         disks mounted? If the old folders are lost, see `candor coordinator vouch`"
    )]
    StandInInOtherFolder,
    #[error(
        "only the new copy of a move has the newest mail, and it lacks the older log that the \
         others need. Forcing makes it one of the copies, and keeps all of its mail"
    )]
    OnlyOnNewCopy,
    #[error(
        "its only copy has restarted, and only these nodes can tell whether its disk forgot mail. \
         Start one of them, with its disk mounted. If they are lost, force it"
    )]
    NoStandInOfLoneCopy,
}

pub struct Permit {
    /// The log to adopt.
    pub chain: Vec<Run>,
    /// It rests on two restarted disks, which may have lied together, and a copy is still unheard.
    pub wants_third: bool,
    /// Both holders of a commit may have forgotten it, and nothing but a third party can tell.
    pub needs_third_parties: bool,
    /// It goes on without the log of some node that may have stood in, as on an operator's word.
    pub has_unheard_stand_in: bool,
    /// No UID that a client has seen can be given out again. Mostly, copies that kept running show that.
    pub is_vouched_for: bool,
}

/// Whether a fenced copy has seen something that the coordinator had forgotten when it took `claim`.
pub fn outdates(standing: &Standing, claim: &Assignment) -> bool {
    standing.version > claim.version
        || standing.log_end().0 >= claim.epoch
        || standing.placement.number > claim.placement_number
}

/// The rows of [`super::Evidence::judge`] that concern the copies alone.
pub fn judge_copies(
    assignment: &Assignment,
    noted_commit: NotedCommit,
    heard: &Heard,
) -> Result<Permit, Waiting> {
    judge(assignment, noted_commit, heard, &StandInLog::default())
}

pub(super) fn judge(
    assignment: &Assignment,
    noted_commit: NotedCommit,
    heard: &Heard,
    stand_ins: &StandInLog,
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
    if assignment.forked {
        return wait(WaitReason::LeftOutWentOn, silent);
    }
    if assignment.doubted && !silent.is_empty() {
        return wait(WaitReason::CoordinatorRestored, silent);
    }

    // An instance vouches only for its own acknowledgements. Another process of the same node may
    // have given later ones, unless the record names this one.
    let is_trusted = |node: &NodeId| {
        let is_named = |it| assignment.names(*node, it) || Sabotage::TrustRestartedDisk.is_on();
        (heard.get(node)).is_some_and(|its| its.trusted && is_named(its.instance))
    };
    // If it has not finished, a commit may be on the leaving copy and one other, whose disk may lie.
    if let Some(closing) = assignment.closing.filter(|_| assignment.doubted)
        && !heard.contains_key(&closing.leaving)
        && !(assignment.copies.iter()).all(|node| *node == closing.leaving || is_trusted(node))
    {
        return wait(WaitReason::CoordinatorRestored, vec![closing.leaving]);
    }
    // An active that serves alone is a pair with itself.
    let alone = assignment.serves_alone().then_some(&assignment.active);
    let pairs = (ackers.iter().chain(alone)).map(|&acker| [assignment.active, acker]);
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
    let is_end_known = can_resume(assignment, heard) || clean_stop::is_reached(assignment, heard);
    if !is_end_known && !needed.is_empty() {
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

    let chain = best_log(assignment, noted_commit, heard, stand_ins, &silent)?;
    // Publishing takes a second copy, and only an acker's word sets a diverged one aside.
    let agrees = |its: &&Standing| !has_forked(its, &chain, heard);
    if heard.values().filter(agrees).count() < 2 {
        return wait(WaitReason::Forked, silent);
    }
    let is_first = assignment.published_epoch == Epoch(0);
    Ok(Permit {
        chain,
        is_vouched_for: !assignment.doubted && (untrusted.is_empty() || is_first),
        wants_third: !untrusted.is_empty() && !silent.is_empty(),
        needs_third_parties: !untrusted.is_empty() && !is_end_known && !is_first,
        has_unheard_stand_in: false,
    })
}

/// The log to adopt, if it has every commit that anyone knows of.
pub(super) fn best_log(
    assignment: &Assignment,
    noted_commit: NotedCommit,
    heard: &Heard,
    stand_ins: &StandInLog,
    silent: &[NodeId],
) -> Result<Vec<Run>, Waiting> {
    let wait = |reason, nodes| Err(Waiting { reason, nodes });
    let chain = chain::best_with(heard, &stand_ins.runs, assignment.published_epoch);
    let recorded = assignment.known_commit(noted_commit);
    if let Some(holders) = unordered_timeline(&chain, assignment, recorded, heard) {
        return wait(WaitReason::TwoTimelines, holders);
    }
    let (epoch, end) = end_of(&chain);
    let known_commit = known_commit(&chain, assignment, noted_commit, heard, stand_ins);
    if epoch < assignment.published_epoch || end < known_commit {
        return wait(WaitReason::LostLog, silent.to_vec());
    }
    Ok(chain)
}

/// The copies on `chain`'s timeline, if another that they never knew may have begun after it.
///
/// Only a record that descends from the other, and was never restored, shows that it is the later.
fn unordered_timeline(
    chain: &[Run],
    record: &Assignment,
    noted: NotedCommit,
    heard: &Heard,
) -> Option<Vec<NodeId>> {
    let published = record.published_epoch;
    let noted = record.timeline.unwrap_or(noted.timeline);
    let is_on_chain = |run: &Run| lineage::is_on_chain(run, chain);
    let kept = heard
        .values()
        .filter(|its| its.runs.last().is_some_and(is_on_chain));
    let timeline = kept.map(|its| its.timeline).max()?;
    let holders = heard.iter().filter(|(_, its)| its.timeline == timeline);
    let holders = Vec::from_iter(holders.map(|(&node, _)| node));
    let mut rivals = heard
        .values()
        .filter(|its| its.is_rival_of(chain, timeline));
    // The other's copies have no voice if this timeline's have moved, but the record speaks for them.
    // A forcing that went on from an earlier epoch of the record's timeline knew of that.
    let is_noted = noted <= published && !published.starts_timeline(noted);
    let recorded = if is_noted { noted } else { published };
    let is_passed_by = |run: &Run| run.parent < recorded && published < run.epoch;
    let is_record_rival = published.starts_timeline(Epoch(0)) && chain.iter().any(is_passed_by);
    let is_unordered = match published < timeline {
        true => is_record_rival || rivals.next().is_some(),
        // A backup that names this timeline may be from before the other began.
        false => rivals.any(|its| record.doubted || record.never_knew(its.timeline)),
    };
    is_unordered.then_some(holders)
}

/// Whether its last commit is not on `chain`, though no forced activation has given it up.
pub(super) fn has_forked(its: &Standing, chain: &[Run], heard: &Heard) -> bool {
    let epoch_in = |runs: &[Run]| {
        let has_commit = |run: &&Run| run.start < its.committed && its.committed <= run.end;
        runs.iter().find(has_commit).map(|run| run.epoch)
    };
    let was_forced = |run: &Run| run.starts_timeline() && run.epoch > its.timeline;
    // Two forks may have opened one epoch at the same place. Then `chain` is the longer one's.
    let mut longest = heard
        .values()
        .filter(|it| it.log_end() == end_of(chain))
        .peekable();
    let has_other_ids = longest.peek().is_some()
        && longest.all(|kept| its.ids.iter().any(|id| id.contradicts(&kept.ids)));
    (has_other_ids
        || (epoch_in(chain).zip(epoch_in(&its.runs))).is_some_and(|(kept, own)| kept != own))
        && !chain.iter().any(was_forced)
}

/// A log that has opened a later epoch was adopted under [`judge`], and nothing has been committed
/// since. So an interrupted activation can be resumed.
pub(super) fn can_resume(assignment: &Assignment, heard: &Heard) -> bool {
    (heard.values()).any(|standing| standing.log_end().0 > assignment.published_epoch)
}

/// How far `chain` must go to hold every commit that anyone knows of. Those of an earlier timeline
/// are either part of it, or were given up. An activation and the preview of a forcing both go by this.
///
/// | trace | comes from |
/// |---|---|
/// | A note, a clean stop, or the commit when a disk was dropped | the coordinator |
/// | A position in a log, a root or a leader's word | the copies |
/// | What a node has confirmed, and the archive's end | the copy that asked for them: see `confirmations` |
/// | A position in a stand-in's records, or one that it has kept | the stand-ins |
pub(super) fn known_commit(
    chain: &[Run],
    record: &Assignment,
    noted: NotedCommit,
    heard: &Heard,
    stand_ins: &StandInLog,
) -> Position {
    // An interrupted activation leaves a timeline that `chain` may have passed by.
    let is_on_chain = |its: &&Standing| chain.iter().any(|run| run.epoch == its.log_end().0);
    let timelines = heard.values().filter(is_on_chain).map(|its| its.timeline);
    let timeline = timelines.max().unwrap_or_default();
    let counts = |of| of >= timeline || Sabotage::CommitsOutliveTimeline.is_on();
    let told = heard.values().map(|its| its.told_commit);
    let told = told.filter(|_| !Sabotage::ForgetToldCommit.is_on());
    let noted = told.fold(record.known_commit(noted), NotedCommit::max);
    let noted = match noted.timeline > timeline {
        // The chain lacks that whole timeline, however long it is.
        true => noted.position.max(end_of(chain).1 + 1),
        false if counts(noted.timeline) => noted.position,
        false => Position::START,
    };
    let standings = heard
        .values()
        .filter(|standing| counts(standing.known_commit_epoch()));
    (standings.map(|standing| standing.known_commit))
        .fold(noted.max(stand_ins.known_commit), Position::max)
}

#[cfg(test)]
mod tests;
