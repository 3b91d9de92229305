//! What is a quorum of the nodes, and what an activation makes of their answers.

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use super::Seen;
use crate::failover::{Heard, Permit};
use crate::standing::end_of;
use crate::{Assignment, NodeId, WaitReason, Waiting};

/// With no more nodes than copies, nothing moves, and the copies' own rule needs a majority.
pub(super) const COPIES: usize = 3;

/// How the nodes have answered one record.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// How many have saved it.
    pub votes: usize,
    /// The voters that have not.
    pub silent: Vec<NodeId>,
    /// The coordinator has not gone back since a majority, or an acker, showed that it was current.
    pub has_watched: bool,
    /// Nor since two copies were in its epoch, in folders that the record names.
    pub has_watched_pair: bool,
    /// An operator answers for the silent nodes.
    pub is_excused: bool,
    /// The asker is an active that may have been replaced without a vote.
    pub is_waived: bool,
    /// All that they have told.
    pub latest: Seen,
}

impl Tally {
    pub fn has_majority(&self) -> bool {
        self.votes > self.silent.len()
    }

    /// A coordinator that has not gone back breaks a tie. After it has, a majority is needed, and
    /// that shares a node with any half.
    pub fn has_quorum(&self) -> bool {
        self.has_majority() || (self.votes == self.silent.len() && self.has_watched)
    }

    /// Whether the votes alone show that nobody has replaced the active of `epoch`.
    pub fn majority_confirms(&self, epoch: Epoch) -> bool {
        self.has_majority() && !self.is_waived && self.latest.claimed <= epoch
    }

    /// Whether nobody had replaced it when it wrote the record.
    pub fn confirms_active(&self, epoch: Epoch) -> bool {
        self.has_watched || self.majority_confirms(epoch)
    }

    /// The absent copies will not remember a step that it takes alone, so a quorum of the nodes must.
    pub fn allows_lone_move(&self, epoch: Epoch) -> bool {
        self.confirms_active(epoch) && (self.has_quorum() || Sabotage::NoNodeVouches.is_on())
    }

    pub(super) fn is_needed_among(voters: usize) -> bool {
        voters > COPIES && !Sabotage::NoNodeVouches.is_on()
    }

    pub fn is_needed(&self) -> bool {
        Self::is_needed_among(self.votes + self.silent.len())
    }
}

/// Whether one of these copies took part in whatever the coordinator may have forgotten. That took two
/// copies, so two of three will do, but only in folders that the record names: any other may be newer.
/// A copy that is empty, or only partly refilled, has forgotten it, whatever its folder.
fn would_remember_later_mail(claim: &Assignment, heard: &Heard) -> bool {
    let named = (heard.iter()).filter(|&(&node, its)| claim.names_folder(node, its.folder));
    named.filter(|(_, its)| !its.lacks_past()).count() >= 2
        || claim.copies.iter().all(|node| heard.contains_key(node))
        || claim.is_known_to_be_new()
}

/// Whether a late swap has finished a move on a restored record, beside an epoch that was published
/// while that move closed. Two of that epoch's copies answer, so one has each commit of it.
fn has_finished_move_beside(claim: &Assignment, latest: &Seen, heard: &Heard) -> bool {
    let staying = latest.copies.iter().filter_map(|node| heard.get(node));
    latest.placement_number.checked_add(1) == Some(claim.placement_number)
        && staying.filter(|its| !its.lacks_past()).count() >= 2
        && heard
            .values()
            .any(|its| its.log_end().0 == latest.published)
}

/// The rule for the copies, which `judge` applies to a record, and beyond it:
///
/// | the nodes                                        | the activation                          |
/// |--------------------------------------------------|-----------------------------------------|
/// | have one copy silent, and one empty or in a new folder | waits, unless the watch is unbroken |
/// | have seen a later record                         | is judged as after a restore            |
/// | have seen copies or a forcing unknown to these   | waits for those copies                  |
/// | give no quorum                                   | waits, unless the active knows, or has waived that |
/// | are silent, two or more, after a restore         | waits: they may have been forced on     |
pub fn judge_with_votes(
    claim: &Assignment,
    heard: &Heard,
    tally: &Tally,
    judge: impl Fn(&Assignment) -> Result<Permit, Waiting>,
) -> Result<Permit, Waiting> {
    let wait = |reason, nodes: &[NodeId]| {
        let nodes = nodes.iter().filter(|node| !heard.contains_key(node));
        let nodes = nodes.copied().collect();
        Err(Waiting { reason, nodes })
    };
    let without_votes = |mut permit: Permit, has_watched: bool| {
        if !(would_remember_later_mail(claim, heard) || has_watched) {
            if !tally.is_excused {
                return wait(WaitReason::NoQuorum, &claim.copies);
            }
            (permit.is_vouched_for, permit.wants_third) = (false, true);
        }
        Ok(permit)
    };
    if !tally.is_needed() {
        return without_votes(judge(claim)?, tally.has_watched);
    }
    let (latest, mut own) = (&tally.latest, Seen::of(claim));
    if latest.is_forcing_known_to(claim) {
        own.placement_number += latest.placement_number;
    }
    let claim = Assignment {
        doubted: claim.doubted || latest.is_later_than(&own),
        ..claim.clone()
    };
    let mut permit = judge(&claim)?;

    own.published = own.published.max(end_of(&permit.chain).0);
    let has_latest_copies =
        |copies: &Vec<NodeId>| latest.copies.iter().all(|it| copies.contains(it));
    let knows_copies = (claim.next_copies().iter().chain([&claim.copies])).any(has_latest_copies)
        || has_finished_move_beside(&claim, latest, heard);
    if latest.is_later_than(&own)
        && (!knows_copies || latest.published.starts_timeline(own.published))
    {
        return wait(WaitReason::LaterCopies, &latest.copies);
    }

    let has_kept_running = |node: &NodeId| {
        (heard.get(node)).is_some_and(|its| its.trusted && claim.names(*node, its.instance))
    };
    let is_handover = has_kept_running(&claim.active)
        && claim.ackers.iter().any(has_kept_running)
        && claim.candidate != claim.active
        // A lone copy may have gone on without telling either.
        && claim.guarantors.is_none();
    // A forcing needs no quorum, but it takes two copies. Only a move can have left two elsewhere.
    let may_be_left_out = claim.doubted && claim.placement_number > 0 && tally.silent.len() >= 2;
    let is_waived = claim.waives_votes && tally.has_watched;
    if may_be_left_out || !(tally.has_quorum() || is_handover || is_waived) {
        match (tally.is_excused, may_be_left_out) {
            (true, _) => permit.is_vouched_for = false,
            (false, true) => return wait(WaitReason::MayBeLeftOut, &tally.silent),
            (false, false) => return wait(WaitReason::NoQuorum, &tally.silent),
        }
    }
    // No other node need have heard of a failover under a waiver, and the record may be from before that.
    without_votes(permit, tally.has_watched_pair)
}

#[cfg(test)]
mod tests {
    use candor_store::{Position, Record, Run};

    use super::*;
    use crate::standing::Standing;

    #[test]
    fn a_move_that_a_late_swap_finished_does_not_wait_for_the_copy_that_has_left() {
        let run = |epoch, start, bytes| Run {
            epoch: Epoch(epoch),
            start,
            end: start + bytes,
            parent: Epoch(epoch - 1),
        };
        let standing = |runs| Standing {
            runs,
            ..Standing::default()
        };
        let first = run(1, Position::START, 1000);
        let opened = standing(vec![first, run(2, first.end, Record::EMPTY_BYTES)]);
        let deposed = standing(vec![run(1, Position::START, 2000)]);
        let mut heard = Heard::from_iter((0..).map(NodeId).zip([opened.clone(), opened, deposed]));
        let claim = Assignment {
            epoch: Epoch(3),
            published_epoch: Epoch(1),
            placement_number: 2,
            ..Assignment::new([0, 1, 2].map(NodeId).into())
        };
        let latest = Seen {
            claimed: Epoch(2),
            published: Epoch(2),
            placement_number: 1,
            copies: [4, 1, 2].map(NodeId).into(),
        };
        let tally = Tally {
            votes: 5,
            latest,
            ..Tally::default()
        };
        let reason = |heard: &Heard| {
            let judge = |it: &_| crate::failover::judge_copies(it, Default::default(), heard);
            Some(judge_with_votes(&claim, heard, &tally, judge).err()?.reason)
        };
        assert_eq!(reason(&heard), None);
        heard.insert(NodeId(1), Standing::default());
        assert_eq!(reason(&heard), Some(WaitReason::LaterCopies));
    }
}
