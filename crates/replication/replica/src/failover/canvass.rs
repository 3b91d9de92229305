//! A copy without an active: it says so, and claims the next epoch if it is the one to.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::{Epoch, Run};

use super::other_site::OtherSite;
use super::stand_ins::Inquiry;
use super::{Evidence, Heard, WaitReason, Waiting};
use crate::context::Context;
use crate::stand_in::Answer;
use crate::standing::{Standing, common_end};
use crate::{Assignment, InstanceId, Message, NodeId, Placement};

const ANNOUNCE_EVERY: Duration = Duration::from_millis(200);
const FORGET_AFTER: Duration = Duration::from_secs(1);
const REFRESH_EVERY: Duration = Duration::from_secs(2);
/// How long a better placed copy, or one that has just claimed an epoch, is left to get on with it.
const BETTER_COPY_HEAD_START: Duration = Duration::from_millis(700);
/// By then an active would have put back a placement that the coordinator has forgotten.
const RECORD_PLACEMENT_AFTER: Duration = Duration::from_secs(3);
/// A copy that hears no other may merely be cut off, and its claim would depose a working active.
/// So the record must have been behind for this long.
const RECORD_PLACEMENT_ALONE_AFTER: Duration = Duration::from_secs(10);
/// A copy that would have to fetch more log than this leaves the activation to another.
const NEAR_BYTES: u64 = 16 << 20;

pub(crate) struct Canvass {
    others: BTreeMap<NodeId, (Standing, Duration)>,
    stand_ins: Inquiry,
    /// Only to show an operator what a forcing would keep.
    pub(super) for_forcing: Inquiry,
    other_site: OtherSite,
    announced_at: Option<Duration>,
    began: Duration,
    refreshed_at: Duration,
    /// The epoch that could be replaced, and since when.
    possible_since: Option<(Epoch, Duration)>,
    /// Since when the coordinator has kept answering with an older placement than this copy's.
    behind_since: Option<Duration>,
    pub waiting: Option<Waiting>,
}

impl Canvass {
    pub fn new(cx: &Context) -> Self {
        Self {
            others: BTreeMap::new(),
            stand_ins: Inquiry::default(),
            for_forcing: Inquiry::default(),
            other_site: OtherSite::default(),
            announced_at: None,
            began: cx.now,
            refreshed_at: cx.now,
            possible_since: None,
            behind_since: None,
            waiting: None,
        }
    }

    pub fn heard(&mut self, cx: &mut Context, node: NodeId, standing: Standing) {
        let last = self.others.get(&node).map(|(last, _)| last.version);
        let known = cx.coordinator.known.as_ref().map(|known| known.version);
        if Some(standing.version) > last.max(known) {
            cx.coordinator.refresh();
        }
        cx.recall_placement(&standing.placement);
        cx.quorum.voters.merge(&standing.voters);
        if last.is_none() {
            self.announce_again();
        }
        self.others.insert(node, (standing, cx.now));
    }

    pub fn hear_stand_in(&mut self, cx: &Context, node: NodeId, answer: Answer) {
        if let Answer::Holds { asker, holding } = answer
            && asker == (Epoch(0), cx.instance)
        {
            self.other_site.hear(node);
            self.for_forcing.holdings.insert(node, holding.clone());
            if self.stand_ins.has_asked(node) {
                self.stand_ins.holdings.insert(node, holding);
            }
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.stand_ins.forget(node);
        self.for_forcing.forget(node);
        self.other_site.forget(node);
        self.others.remove(&node);
    }

    pub fn announce_again(&mut self) {
        self.announced_at = None;
    }

    pub fn standings(&self, cx: &Context) -> Heard {
        let others = (self.others.iter()).map(|(&node, (standing, _))| (node, standing.clone()));
        others.chain([(cx.me, cx.standing())]).collect()
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let Some(known) = cx.coordinator.known.clone() else {
            self.waiting = Some(Waiting {
                reason: WaitReason::NoCoordinator,
                nodes: Vec::new(),
            });
            return;
        };
        if self
            .announced_at
            .is_none_or(|at| cx.since(at) >= ANNOUNCE_EVERY)
        {
            self.announced_at = Some(cx.now);
            cx.broadcast(&Message::Leaderless(cx.standing()));
        }
        if cx.since(self.refreshed_at) >= REFRESH_EVERY {
            self.refreshed_at = cx.now;
            cx.coordinator.refresh();
        }

        // A joining copy has no voice, but forcing must know what it holds.
        let is_heard = |node| cx.placement.has_voter(node) || known.is_joining(node);
        (self.others).retain(|&node, (_, at)| cx.since(*at) < FORGET_AFTER && is_heard(node));
        let (mut heard, force) = (self.standings(cx), cx.valid_force());
        let base = force.map_or_else(|| known.clone(), |it| it.place(&known));
        let is_brought_in = |node| base.copies.contains(&node) && !known.copies.contains(&node);
        if !cx.placement.copies.contains(&cx.me) && !is_brought_in(cx.me) {
            self.waiting = None;
            return;
        }
        heard.retain(|&node, _| cx.placement.has_voter(node) || is_brought_in(node));
        let claim = claim(cx.me, cx.instance, &base, heard.values());
        let Some(claim) =
            claim.and_then(|it| force.map_or(Some(it.clone()), |by| by.raise(it, &heard)))
        else {
            return;
        };
        // Forcing gives up a closing move, whose new copy then has no voice, unless it is brought in.
        heard.retain(|&node, _| claim.placement().has_voter(node));
        let is_left_alone = cx.is_left_alone(&claim);
        if is_left_alone {
            self.stand_ins.ask_guarantors(cx, &claim, false);
        }
        let evidence = Evidence {
            is_left_alone,
            claim: &claim,
            noted_commit: cx.coordinator.noted_commit,
            copies: &heard,
            stand_ins: &self.stand_ins.holdings,
            // Any vote will do here: it shows that the node would give one for the claim.
            votes: cx.tally(0),
            force,
            fenced: None,
        };
        let verdict = evidence.judge();
        self.waiting = verdict.as_ref().err().cloned();
        if (self.waiting.as_ref()).is_some_and(|it| it.reason == WaitReason::LostLog) {
            self.stand_ins.lacks_log = true;
            self.stand_ins.ask_every_node(cx, &claim, false);
        } else if self.waiting.is_some()
            && (heard.len() >= 2 || is_left_alone)
            && cx.since(self.began) >= FORGET_AFTER
        {
            self.for_forcing.ask_every_node(cx, &claim, false);
        }
        // A node that is waited for may start its copy only once the record names it.
        let is_behind = claim.placement_number > known.placement_number;
        self.behind_since = (is_behind && cx.coordinator.is_answering())
            .then(|| self.behind_since.unwrap_or(cx.now));
        let has_lasted = |since| cx.since(since) >= RECORD_PLACEMENT_ALONE_AFTER;
        if is_behind
            && verdict.is_err()
            && (heard.len() >= 2 || self.behind_since.is_some_and(has_lasted))
            && cx.since(self.began) >= RECORD_PLACEMENT_AFTER
            && cx.coordinator.proposal().is_none()
            && force.is_none()
        {
            return cx.coordinator.propose(claim);
        }
        let working = heard
            .values()
            .filter(|standing| standing.disk_works)
            .count();
        let mut permit = verdict.ok().filter(|_| working >= 2 || is_left_alone);
        if permit.is_some()
            && let Err(waiting) = self.other_site.ensure_answer(cx, &claim, &heard)
        {
            (permit, self.waiting) = (None, waiting);
        }
        let Some(rank) = permit.and_then(|it| rank(cx, &claim, &heard, &it.chain)) else {
            self.possible_since = None;
            return;
        };

        self.possible_since
            .take_if(|(epoch, _)| *epoch != known.epoch);
        let (_, since) = *self.possible_since.get_or_insert((known.epoch, cx.now));
        let is_under_way = cx.up.contains(&known.candidate)
            && (heard.get(&known.candidate)).is_none_or(|its| its.promised < known.epoch);
        let delay = BETTER_COPY_HEAD_START * (rank + u32::from(is_under_way));
        // Two claims in a row have failed, perhaps on the word of a copy that is about to speak.
        // After a forcing, that copy may hold a rival timeline.
        let is_unheard = |node| cx.up.contains(&node) && !heard.contains_key(&node);
        let awaits_third = (known.epoch.0.saturating_sub(known.published_epoch.0) >= 2
            || known.earlier_timelines.is_some()
            || known.published_epoch.starts_timeline(Epoch(0)))
            && cx.since(self.began) < ANNOUNCE_EVERY
            && claim.placement().voters().any(is_unheard);
        if cx.since(since) >= delay && !awaits_third && cx.coordinator.proposal().is_none() {
            if force.is_some() {
                cx.note_forced_claim(claim.epoch);
            }
            cx.coordinator.propose(claim);
        }
        if cx.since(since) > delay + FORGET_AFTER && !cx.coordinator.is_fresh(cx.now) {
            self.waiting = Some(Waiting {
                reason: WaitReason::NoCoordinator,
                nodes: Vec::new(),
            });
        }
    }

    /// Claims the next epoch for a switchover, while this copy goes on following.
    pub fn take_over(cx: &mut Context, is_preferred: bool) {
        let standing = cx.standing();
        if let Some(known) = &cx.coordinator.known
            && let Some(claim) = claim(cx.me, cx.instance, known, [&standing].into_iter())
            && cx.coordinator.proposal().is_none()
            && standing.willing
        {
            let preferred = is_preferred.then_some(cx.me).or(claim.preferred);
            cx.coordinator.propose(Assignment { preferred, ..claim });
        }
    }
}

/// The record with the next epoch claimed by `me`.
///
/// A copy that has seen more than `known` holds may mean that `known` is out of date. Then the swap
/// fails. If it succeeds, the coordinator went backwards, and the claim says so.
///
/// `None` if `me` is not one of the copies, by the latest placement that any has seen.
pub fn claim<'a>(
    me: NodeId,
    claimant: InstanceId,
    known: &Assignment,
    standings: impl Iterator<Item = &'a Standing>,
) -> Option<Assignment> {
    let (mut version, mut epoch) = (known.version, known.epoch);
    let (mut forked, mut was_forced_since) = (known.forked, false);
    let mut recalled: Option<&Placement> = None;
    for standing in standings {
        if standing.placement.number > recalled.map_or(known.placement_number, |it| it.number) {
            recalled = Some(&standing.placement);
        }
        forked |= known.may_have_gone_on_beside(standing);
        was_forced_since |= known.forked && standing.timeline.starts_timeline(known.epoch);
        version = version.max(standing.version);
        epoch = epoch.max(standing.promised);
    }
    let mut claim = Assignment {
        version: version.checked_add(1)?,
        epoch: Epoch(epoch.0.checked_add(1)?),
        candidate: me,
        claimant,
        forked: forked && !was_forced_since,
        doubted: known.doubted || version > known.version || epoch > known.epoch,
        ..known.clone()
    };
    if let Some(placement) = recalled {
        claim.recall(placement);
    }
    claim.copies.contains(&me).then_some(claim)
}

/// How many copies are better placed to activate than this one, if it can at all.
fn rank(cx: &Context, known: &Assignment, heard: &Heard, chain: &[Run]) -> Option<u32> {
    let best = heard.values().max_by_key(|standing| standing.log_end())?;
    let merit = |node: NodeId| {
        let standing = heard
            .get(&node)
            .filter(|its| its.disk_works && its.willing)
            .filter(|its| its.committed <= common_end(chain, &its.runs))
            .filter(|its| !its.is_given_up_by(chain, known.published_epoch))?;
        let end = standing.log_end().1;
        let best_end = best.log_end().1;
        let is_near = end >= best.log_start.min(best_end) && best_end - end <= NEAR_BYTES;
        let preference = known.copies.iter().position(|&copy| copy == node)?;
        Some((
            !standing.disk_lags,
            is_near,
            // It may be the bare mount point of a disk that is about to come back.
            (known.members.get(&node)).is_none_or(|member| member.folder == standing.folder),
            !standing.is_filling,
            !standing.disk_lies,
            !cx.suspects(node),
            !cx.is_far(node),
            !standing.has_pending_pages,
            node == known.preferred(),
            Reverse(preference),
        ))
    };
    let mine = merit(cx.me)?;
    Some(
        heard
            .keys()
            .filter(|&&node| merit(node) > Some(mine))
            .count() as u32,
    )
}
