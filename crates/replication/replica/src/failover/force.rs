//! Activating a database that rightly waits, on an operator's order.
//!
//! It is an ordinary activation with a weaker rule, in an epoch that starts a new timeline (see
//! [`Epoch::starts_timeline`]). So the record that opens the epoch is all that has to be written.
//! Until that is done a crash leaves the database waiting, and the order can be given again.

use std::fmt;
use std::time::Duration;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Position, Run};
use serde::{Deserialize, Serialize};

use super::stand_ins::{Holdings, StandInLog};
use super::{Heard, Permit, WaitReason, Waiting, chain, rule};
use crate::context::Context;
use crate::roles::Role;
use crate::standing::Standing;
use crate::{Assignment, Move, NodeId, NotedCommit};

/// An order is good for a few attempts. After that the operator must look again.
const ORDER_LIFETIME: Duration = Duration::from_secs(15);
/// Each skipped epoch stands for this many skipped versions of the assignment, and placements.
pub(crate) const VERSIONS_PER_EPOCH: u64 = 1 << 10;
/// No placement reaches this number unless a timeline has raised it.
pub(super) const LEAST_RAISED: u64 = Epoch::TIMELINE_GAP as u64 * VERSIONS_PER_EPOCH;
/// Leaves room for over a hundred timelines.
const MAX_FLOOR: Epoch = Epoch(7 << 29);

/// What a forced activation would keep and give up, as one waiting copy sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub answering: Vec<NodeId>,
    pub missing: Vec<NodeId>,
    /// The last epoch that took mail, by the coordinator's record.
    pub published_epoch: Epoch,
    /// The end of the best unbroken log. Records beyond a hole may add to it.
    pub kept_epoch: Epoch,
    pub kept: Position,
    /// The highest commit position that anyone in reach knows of.
    pub known_commit: Position,
    pub noted: NotedCommit,
    /// Each copy with the best log lacks pages. Those that no copy has stay lost.
    pub lacks_pages: bool,
    /// The answering copies whose disks may hold log or pages from beyond `kept`.
    pub with_evidence: Vec<NodeId>,
    /// The new copy of a move has the best log, and takes the place of another.
    #[serde(default)]
    pub brings_in: Option<Move>,
    /// Where the log ends with what the stand-ins hold. An order does not count on it, since their files may fail.
    /// Older releases know no such field, so it is asked for apart.
    #[serde(skip)]
    pub kept_with_stand_ins: Position,
}

impl Loss {
    fn new(cx: &Context, heard: &Heard, stand_ins: &Holdings) -> Option<Self> {
        let (known, noted) = (cx.coordinator.known.as_ref()?, cx.coordinator.noted_commit);
        let brings_in = joining_with_best_log(cx, known, heard);
        let mut copies = cx.placement.copies.clone();
        copies.extend(brings_in.map(|it| it.joining));
        let mut heard = heard.clone();
        heard.retain(|node, _| copies.contains(node));
        let heard = &heard;
        let mut unbroken = heard.clone();
        unbroken.values_mut().for_each(|its| its.islands.clear());
        let best = chain::best(&unbroken, known.published_epoch);
        let (kept_epoch, kept) = rank(&best, known.published_epoch);
        let next = Assignment {
            epoch: Epoch(known.epoch.0.saturating_add(1)),
            ..known.clone()
        };
        let on_stand_ins = StandInLog::of(stand_ins, &next, heard);
        let with_stand_ins = chain::best_with(&unbroken, &on_stand_ins.runs, known.published_epoch);
        let known_commit = rule::known_commit(&best, known, noted, heard, &on_stand_ins);
        // A trusted copy holds all that it ever had.
        let with_evidence = heard.iter().filter(|(_, its)| {
            its.has_unread || !its.islands.is_empty() || (!its.trusted && known_commit > kept)
        });
        let missing = cx
            .placement
            .copies
            .iter()
            .filter(|it| !heard.contains_key(it));
        Some(Self {
            answering: heard.keys().copied().collect(),
            missing: missing.copied().collect(),
            published_epoch: known.published_epoch,
            kept_epoch,
            kept,
            known_commit,
            noted,
            lacks_pages: (heard.values())
                .filter(|its| rank(&its.runs, known.published_epoch) == (kept_epoch, kept))
                .all(|its| its.has_pending_pages),
            with_evidence: with_evidence.map(|(&node, _)| node).collect(),
            brings_in,
            kept_with_stand_ins: rank(&with_stand_ins, known.published_epoch).1,
        })
    }

    /// The order that accepts this loss, and no greater one.
    pub fn accept(&self, unix_seconds: u64) -> Force {
        Force {
            published_epoch: self.published_epoch,
            keeps: (self.kept_epoch, self.kept),
            brings_in: self.brings_in,
            unix_seconds,
            floor: Epoch(0),
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let missing: Vec<_> = self.missing.iter().map(|node| node.0).collect();
        write!(
            f,
            "The log is kept up to {} in epoch {}. It was committed up to {} at least, and the \
             last epoch to take mail was {}. Missing nodes: {missing:?}",
            self.kept,
            self.kept_epoch,
            self.known_commit,
            self.published_epoch.max(self.kept_epoch),
        )
    }
}

/// Two of the old copies must answer as ever, so that no others can go on. The new copy replaces the
/// one that does not, if any, since all that do must be fenced. Else it replaces the one with the
/// least log: beside empty disks, the leaving copy is all that remains should the new one die.
fn joining_with_best_log(cx: &Context, known: &Assignment, heard: &Heard) -> Option<Move> {
    let Move { leaving, joining } = cx.placement.closing.or(known.moving)?;
    let (copies, published) = (&cx.placement.copies, known.published_epoch);
    let rank_of = |node: &NodeId| Some(rank(&heard.get(node)?.runs, published));
    let old: Vec<_> = copies.iter().filter_map(rank_of).collect();
    let leaving = *(copies.iter()).min_by_key(|&it| (rank_of(it), *it != leaving))?;
    (old.len() >= 2 && rank_of(&joining) > old.into_iter().max())
        .then_some(Move { leaving, joining })
}

fn rank(log: &[Run], published: Epoch) -> (Epoch, Position) {
    chain::rank(log, published).unwrap_or((Epoch(0), Position::START))
}

/// An operator's order. It is void once any epoch has been published since the loss was shown.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Force {
    published_epoch: Epoch,
    keeps: (Epoch, Position),
    brings_in: Option<Move>,
    unix_seconds: u64,
    floor: Epoch,
}

impl Force {
    /// The new timeline is to follow this one too, which the copies may never have known.
    pub fn above(self, floor: Epoch) -> Self {
        // A stray name in the archive must neither prevent forcing nor use up the epochs.
        let floor = if floor < MAX_FLOOR { floor } else { Epoch(0) }.max(self.floor);
        Self { floor, ..self }
    }

    /// Stands in for [`rule::judge`].
    pub(super) fn judge(
        &self,
        claim: &Assignment,
        heard: &Heard,
        on_stand_ins: &[Run],
        is_left_alone: bool,
    ) -> Result<Permit, Waiting> {
        let chain = chain::best_with(heard, on_stand_ins, claim.published_epoch);
        let reason = match heard.len() {
            ..2 if !is_left_alone => WaitReason::NoSecondCopy,
            // No other copy can fence it.
            _ if claim.serves_alone() && !heard.contains_key(&claim.active) => {
                WaitReason::MayHoldNewestMail
            }
            _ if rank(&chain, claim.published_epoch) < self.keeps => WaitReason::LostLog,
            _ => {
                let wants_third = heard.len() < claim.copies.len() && !is_left_alone;
                return Ok(Permit {
                    chain,
                    wants_third,
                    needs_third_parties: false,
                    has_unheard_stand_in: false,
                    // UIDVALIDITY changes, so only a forgotten count of skips must be made up for.
                    is_vouched_for: !claim.doubted,
                });
            }
        };
        let silent = claim.copies.iter().filter(|it| !heard.contains_key(it));
        let nodes = silent.copied().collect();
        Err(Waiting { reason, nodes })
    }

    /// The record on which a claim under this order builds.
    pub(super) fn place(&self, known: &Assignment) -> Assignment {
        let mut record = known.clone();
        if let Some(swap) = self.brings_in {
            record.swap_in(swap);
        }
        record
    }

    pub(super) fn raise(&self, mut claim: Assignment, heard: &Heard) -> Option<Assignment> {
        claim.note_earlier_timelines(heard.values().map(|its| its.timeline).chain([self.floor]));
        claim.reopen_move();
        claim.forked = false;
        claim.epoch = claim.epoch.max(self.floor);
        claim_timeline(claim, self.unix_seconds)
    }
}

/// Raises a claim above every epoch, version and placement that a missing copy can have seen.
///
/// The coordinator may have forgotten those, an earlier forced activation among them. Epochs
/// rise more slowly than the clock, so the time is above them too, unless that copy is two
/// timelines ahead: see `rule::unordered_timeline`. The first epoch of a timeline is also its
/// lowest UIDVALIDITY, and those start from the time as well.
pub(crate) fn claim_timeline(mut claim: Assignment, unix_seconds: u64) -> Option<Assignment> {
    claim.note_earlier_timelines([]);
    let epoch = claim.epoch.next_timeline(unix_seconds)?;
    let least = u64::from(epoch.0) * VERSIONS_PER_EPOCH;
    Some(Assignment {
        epoch,
        version: claim.version.max(least),
        placement_number: match Sabotage::KeepPlacementNumber.is_on() {
            true => claim.placement_number,
            false => claim.placement_number.max(least),
        },
        ..claim
    })
}

impl Assignment {
    /// Does for a timeline of an earlier release what [`claim_timeline`] does now. Adding keeps the
    /// order of that timeline's own placements.
    pub(crate) fn outnumber_placements_before(&mut self, timeline: Epoch) {
        let least = u64::from(timeline.0) * VERSIONS_PER_EPOCH;
        // A claim that had to be repeated has raised it by an epoch just below the timeline's.
        let is_raised = self.placement_number >= LEAST_RAISED;
        if !is_raised && self.closing.is_none() && !Sabotage::KeepPlacementNumber.is_on() {
            self.placement_number += least;
        }
    }

    /// Whether this record, which is not in doubt, knows nothing of a forcing that left out enough
    /// of its copies to take mail.
    pub(super) fn may_have_gone_on_beside(&self, forced: &Standing) -> bool {
        let left_out = (self.copies.iter()).filter(|&&it| !forced.placement.has_voter(it));
        !self.doubted
            && self.published_epoch > Epoch(0)
            && forced.timeline.starts_timeline(self.epoch)
            && forced.placement.number > self.placement_number
            && left_out.count() >= 2
    }

    /// Every release has raised the version for a forcing, and none for a restore from the archive.
    pub(crate) fn was_forced_onto(&self, timeline: Epoch) -> bool {
        let skipped = u32::try_from(self.version / VERSIONS_PER_EPOCH).unwrap_or(u32::MAX);
        !timeline.starts_timeline(Epoch(skipped))
    }
}

pub(crate) struct PendingForce {
    order: Force,
    expires: Duration,
    /// The epoch that this copy last claimed under the order.
    claimed: Option<Epoch>,
}

impl Context {
    /// Returns false if the order is void.
    pub fn take_force(&mut self, order: Force) -> bool {
        self.force = Some(PendingForce {
            order,
            expires: self.now + ORDER_LIFETIME,
            claimed: None,
        });
        self.valid_force().is_some()
    }

    pub(super) fn valid_force(&self) -> Option<Force> {
        let (pending, known) = (self.force.as_ref()?, self.coordinator.known.as_ref()?);
        let is_current = known.published_epoch == pending.order.published_epoch;
        let order = pending.order.above(self.quorum.latest.claimed);
        (is_current && self.now < pending.expires).then_some(order)
    }

    pub(super) fn note_forced_claim(&mut self, epoch: Epoch) {
        if let Some(pending) = &mut self.force {
            pending.claimed = Some(epoch);
        }
    }

    pub(super) fn force_behind(&self, claim: &Assignment) -> Option<Force> {
        let pending = self.force.as_ref()?;
        (pending.claimed == Some(claim.epoch)).then_some(pending.order)
    }
}

impl Role {
    /// What it would cost to force the database on, if it waits.
    pub fn loss(&self, cx: &Context) -> Option<Loss> {
        let (waiting, heard) = match self {
            Self::Leaderless(canvass) => (canvass.waiting.clone()?, canvass.standings(cx)),
            Self::Candidate(candidate) => (candidate.waiting.clone()?, candidate.heard.clone()),
            Self::Active(active) => {
                // Any other wait of an active ends by itself once a second copy can be had.
                let in_doubt = |it: &Waiting| it.reason == WaitReason::CoordinatorRestored;
                (active.waiting(cx).filter(in_doubt)?, active.standings(cx))
            }
            Self::Passive(_) => return None,
        };
        let is_futile =
            [WaitReason::NoCoordinator, WaitReason::NoSecondSite].contains(&waiting.reason);
        let stand_ins = match self {
            Self::Leaderless(canvass) => &canvass.for_forcing.holdings,
            Self::Candidate(candidate) => &candidate.stand_ins.holdings,
            _ => &Holdings::new(),
        };
        Loss::new(cx, &heard, stand_ins).filter(|_| !is_futile)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_forcings_that_know_nothing_of_each_other_get_different_timelines() {
        let now = 1_800_000_000;
        let claim = Assignment {
            epoch: Epoch(now as u32 + Epoch::TIMELINE_GAP),
            ..Assignment::new([0, 1, 2].map(NodeId).into())
        };
        let [first, second] = [60, 120].map(|it| claim_timeline(claim.clone(), now + it).unwrap());
        assert!(first.epoch.starts_timeline(claim.epoch) && second.epoch > first.epoch);
    }

    #[test]
    fn the_placement_of_an_earlier_releases_forcing_is_raised_once() {
        let first = Assignment::new([0, 1, 2].map(NodeId).into());
        let forced = claim_timeline(first.clone(), 1_800_000_000).unwrap();
        for (timeline, expected) in [(Epoch(0), 0), (forced.epoch, forced.placement_number)] {
            let mut record = first.clone();
            (0..2).for_each(|_| record.outnumber_placements_before(timeline));
            assert_eq!(record.placement_number, expected);
        }
        let mut repeated = forced.clone();
        repeated.outnumber_placements_before(Epoch(forced.epoch.0 + 1));
        assert_eq!(repeated.placement_number, forced.placement_number);
    }

    #[test]
    fn a_forcing_outranks_the_last_timeline_of_the_archive() {
        let (now, first) = (1_800_000_000, Assignment::new([0, 1, 2].map(NodeId).into()));
        let once = claim_timeline(first.clone(), now).unwrap();
        let archived = claim_timeline(once, now + 60).unwrap().epoch;
        let order = Force {
            published_epoch: Epoch(0),
            keeps: (Epoch(0), Position::START),
            brings_in: None,
            unix_seconds: now + 120,
            floor: Epoch(0),
        };
        let forced = |floor| {
            order
                .above(floor)
                .raise(first.clone(), &Heard::new())
                .unwrap()
                .epoch
        };
        assert!(forced(archived).starts_timeline(archived));
        assert_eq!(forced(Epoch(u32::MAX)), forced(Epoch(0)));
    }

    #[test]
    fn a_timeline_descends_only_from_those_that_its_forcings_knew_whatever_their_numbers() {
        let (now, first) = (1_800_000_000, Assignment::new([0, 1, 2].map(NodeId).into()));
        let force = |record: &Assignment, seconds: u64| {
            let claim = claim_timeline(record.clone(), now + seconds).unwrap();
            Assignment {
                timeline: Some(claim.epoch),
                ..claim
            }
        };
        let once = force(&first, 0);
        let (twice, last) = (force(&once, 60), force(&first, 120));
        assert!(last.epoch < twice.epoch && twice.descends_from(once.epoch));
        assert!(twice.never_knew(last.epoch) && last.never_knew(twice.epoch));
    }
}
