//! All that an activation has learnt, and the one function that judges it (I7).

use std::collections::BTreeSet;

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use super::stand_ins::{Holdings, StandInLog};
use super::{Force, Heard, Permit, WaitReason, Waiting, lone_copy, rule};
use crate::vouch::{Tally, judge_with_votes};
use crate::{Assignment, NodeId, NotedCommit};

pub struct Evidence<'a> {
    /// The coordinator's record, with the epoch that is claimed or about to be.
    pub claim: &'a Assignment,
    /// The highest commit position in the coordinator's notes.
    pub noted_commit: NotedCommit,
    pub copies: &'a Heard,
    pub stand_ins: &'a Holdings,
    pub votes: Tally,
    /// The site of both other copies was declared gone, so the claimant may go on by itself.
    pub is_left_alone: bool,
    /// An operator's order to go on without what is missing.
    pub force: Option<Force>,
    /// `None` before the claim. Answers bind nobody then, and only show whether a claim is worth making.
    pub fenced: Option<Fenced<'a>>,
}

/// What counts only once the epoch has been claimed.
pub struct Fenced<'a> {
    /// The cluster came from an archive, so this database never begins anew.
    pub was_restored: bool,
    /// They never answer again.
    pub removed_nodes: &'a BTreeSet<NodeId>,
    /// While the record names no stand-ins: the nodes that may have saved a commit, and have not told it.
    pub silent_third_parties: Vec<NodeId>,
}

impl Evidence<'_> {
    /// The log to adopt, or why the database must wait. The first row that holds decides.
    ///
    /// | evidence                                                             | verdict               |
    /// |----------------------------------------------------------------------|-----------------------|
    /// | An operator has forced it                                            | the best log, if two copies answer and it has what the operator was shown |
    /// | Three empty copies, in a cluster that was restored                   | `NotRestoredHere`     |
    /// | Copies that a forcing left out went on                               | `LeftOutWentOn`       |
    /// | The record has gone back, and a copy is silent                       | `CoordinatorRestored` |
    /// | A pair has no trusted member, and is in other folders                | `NewFolders`          |
    /// | ... or cannot read its log                                           | `UnreadableLog`       |
    /// | ... or one of it is silent, and the log's end is not on record       | `MayHoldNewestMail`   |
    /// | Only one copy answers                                                | `NoSecondCopy`, unless it is left alone: see [`lone_copy::judge`] |
    /// | Two timelines, in no known order                                     | `TwoTimelines`        |
    /// | Copies and stand-ins together lack a commit that anyone knows of     | `LostLog`             |
    /// | No two copies agree on the best log                                  | `Forked`              |
    /// | The nodes remember copies or a forcing that these do not             | `LaterCopies`         |
    /// | Two nodes are silent after a restore, and may have been forced on    | `MayBeLeftOut`        |
    /// | Too few nodes have saved the claim                                   | `NoQuorum`            |
    /// | An active that served alone has restarted, and all its stand-ins are silent | `NoStandInOfLoneCopy` |
    /// | A pair has no trusted member, and a node that may have stood in is silent | `NoThirdParty`   |
    /// | ... or answers from another data folder                              | `StandInInOtherFolder`, unless all three copies were in sync |
    /// | Otherwise                                                            | the best log          |
    ///
    /// A *pair* is the last active and one of its ackers. An operator's word (`candor coordinator vouch`)
    /// lifts `MayBeLeftOut`, `NoQuorum` and the last two waits. [`rule::judge`] and [`judge_with_votes`] have the rows in between.
    pub fn judge(&self) -> Result<Permit, Waiting> {
        let (claim, copies) = (self.claim, self.copies);
        let stand_in_log = StandInLog::of(self.stand_ins, claim, copies);
        let wait = |reason, nodes| Err(Waiting { reason, nodes });
        if let Some(force) = self.force {
            return force.judge(claim, copies, &stand_in_log.runs, self.is_left_alone);
        }
        if self.fenced.as_ref().is_some_and(|it| it.was_restored) && self.has_three_empty_copies() {
            return wait(
                WaitReason::NotRestoredHere,
                copies.keys().copied().collect(),
            );
        }
        let judge_copies = |claim: &Assignment| match self.is_left_alone {
            true => lone_copy::judge(
                claim,
                self.noted_commit,
                copies,
                (self.stand_ins, &stand_in_log),
            ),
            false => rule::judge(claim, self.noted_commit, copies, &stand_in_log),
        };
        let mut silent = self.silent_third_parties();
        match judge_with_votes(claim, copies, &self.votes, judge_copies) {
            Err(Waiting { reason, nodes }) if reason == WaitReason::LostLog => {
                silent.retain(|node| !nodes.contains(node) && !copies.contains_key(node));
                wait(reason, [nodes, silent].concat())
            }
            Ok(permit) if permit.needs_third_parties && self.rests_on_one_disk(&silent) => {
                wait(WaitReason::NoStandInOfLoneCopy, silent)
            }
            Ok(permit)
                if permit.needs_third_parties
                    && self.fenced.is_some()
                    && !silent.is_empty()
                    && !self.is_one_lost_disk(&silent)
                    && !self.votes.is_excused =>
            {
                match silent.iter().all(|it| self.is_in_other_folder(*it)) {
                    true => wait(WaitReason::StandInInOtherFolder, silent),
                    false => wait(WaitReason::NoThirdParty, silent),
                }
            }
            Ok(permit) => Ok(Permit {
                has_unheard_stand_in: permit.needs_third_parties
                    && !(silent.is_empty()
                        && claim
                            .copies
                            .iter()
                            .all(|it| self.stand_ins.contains_key(it))),
                wants_third: permit.wants_third && !self.is_left_alone,
                ..permit
            }),
            verdict => verdict,
        }
    }

    /// Before its first activation, which hears every copy.
    fn has_three_empty_copies(&self) -> bool {
        self.claim.published_epoch == Epoch(0)
            && (self.claim.copies.iter()).all(|node| self.copies.contains_key(node))
            && self.copies.values().all(|its| its.log_end().0 == Epoch(0))
    }

    /// An operator's word lifts a wait that only two forgetful disks would make needful, and no other.
    fn rests_on_one_disk(&self, silent: &[NodeId]) -> bool {
        let named = self.claim.stand_ins.as_deref().unwrap_or_default();
        self.fenced.is_some()
            && self.claim.serves_alone()
            && !named.is_empty()
            && named.iter().all(|it| silent.contains(it))
    }

    /// All nodes may lose power, and one its disk. So one stand-in in another folder is survived like any lying
    /// disk, if all three copies were in sync and are in place. Without the third, it had each commit.
    fn is_one_lost_disk(&self, silent: &[NodeId]) -> bool {
        let claim = self.claim;
        let is_in_place = |node: &NodeId| {
            (self.copies.get(node))
                .is_some_and(|its| claim.names_folder(*node, its.folder) && !its.lacks_past())
        };
        matches!(silent, [node] if self.is_in_other_folder(*node))
            && claim.ackers.len() >= 2
            && claim.copies.iter().all(is_in_place)
    }

    /// Its answer then says nothing of what it has saved.
    fn is_in_other_folder(&self, node: NodeId) -> bool {
        let folder = self.stand_ins.get(&node).and_then(|it| it.folder);
        self.claim.is_other_folder(node, folder)
    }

    fn silent_third_parties(&self) -> Vec<NodeId> {
        let mut nodes = BTreeSet::from_iter(self.claim.nodes_that_may_stand_in());
        // The last active's node has its own files.
        nodes.extend(self.claim.stand_ins.as_ref().map(|_| self.claim.active));
        nodes.retain(|&it| !self.stand_ins.contains_key(&it) || self.is_in_other_folder(it));
        nodes.retain(|_| !Sabotage::SkipSilentStandIn.is_on());
        if let Some(fenced) = &self.fenced {
            nodes.retain(|node| !fenced.removed_nodes.contains(node));
            nodes.extend(&fenced.silent_third_parties);
        }
        nodes.into_iter().collect()
    }
}
