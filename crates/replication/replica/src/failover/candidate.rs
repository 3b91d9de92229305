//! A copy that has claimed an epoch: it fences the others, and gathers the best log.

mod fetching;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use candor_store::{Epoch, LogError, Position, Record};

use super::confirmations::Confirmations;
use super::stand_ins::Inquiry;
use super::{Evidence, Fenced, Heard, Permit, WaitReason, Waiting, rule};
use crate::context::Context;
use crate::invariant::invariant;
use crate::standing::{Standing, common_end, end_of};
use crate::{Assignment, Confirmed, Message, NodeId, Seen};
use fetching::{Fetch, Source, epoch_at};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long the third copy gets to answer, when the rule rests on two restarted disks.
const GRACE: Duration = Duration::from_secs(2);
/// How long a well copy gets to answer, when only sick ones have.
const WELL_COPY_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Candidate {
    pub claim: Assignment,
    pub heard: Heard,
    pub(super) stand_ins: Inquiry,
    pub began: Duration,
    progressed: Duration,
    fenced_at: Option<Duration>,
    fetching: Option<Fetch>,
    fetched: VecDeque<Record>,
    /// Sources that said they cannot produce the record at a position.
    lacking: BTreeSet<(Source, Position)>,
    /// Records that no copy could produce. Islands end there, whatever they claim.
    dead_ends: Vec<(Epoch, Position)>,
    confirmations: Confirmations,
    pub waiting: Option<Waiting>,
}

pub(crate) enum Outcome {
    Working,
    /// The store now leads, and its log ends with the record that opens the epoch.
    Opened(Permit),
    GaveUp(&'static str),
}

impl Candidate {
    pub fn new(cx: &Context, claim: Assignment) -> Self {
        Self {
            claim,
            heard: Heard::new(),
            stand_ins: Inquiry::default(),
            began: cx.now,
            progressed: cx.now,
            fenced_at: None,
            fetching: None,
            fetched: VecDeque::new(),
            lacking: BTreeSet::new(),
            dead_ends: Vec::new(),
            confirmations: Confirmations::default(),
            waiting: None,
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        invariant!(
            cx,
            self.claim.candidate == cx.me && self.claim.serving().is_none(),
            "a candidate holds its own, unpublished claim"
        );
        invariant!(
            cx,
            (self.heard.values()).all(|its| its.promised == self.claim.epoch),
            "every copy that a candidate has heard has promised its epoch"
        );
        invariant!(
            cx,
            cx.coordinator.proposal().is_none(),
            "a candidate proposes nothing"
        );
    }

    pub fn fenced(&mut self, node: NodeId, standing: Standing) {
        self.heard.entry(node).or_insert(standing);
    }

    pub fn confirmed(&mut self, claimed: Epoch, answers: Confirmed, now: Duration) {
        if claimed == self.claim.epoch {
            self.confirmations.take(answers, now);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Outcome {
        self.fence(cx);
        let end = cx.store.end();
        if cx.append(&mut self.fetched).is_err() {
            return Outcome::GaveUp("the log that it fetched does not continue its own");
        }
        if cx.store.end() != end {
            self.progressed = cx.now;
        }
        let others = (self.heard.iter()).filter(|&(&node, its)| node != cx.me && its.disk_works);
        if cx.since(self.progressed) > cx.activation_timeout(others.map(|(_, it)| it.disk_wait)) {
            return Outcome::GaveUp("the other copies did not answer");
        }
        // Silence is never taken to mean that a record is gone: only the source can say that.
        self.fetching
            .take_if(|fetch| cx.since(fetch.asked_at) > 4 * ASK_AGAIN_AFTER);
        if self.fetching.is_some() || !self.fetched.is_empty() {
            return Outcome::Working;
        }
        let knows_more = |its: &Standing| rule::outdates(its, &self.claim);
        if self.heard.values().any(knows_more) {
            return Outcome::GaveUp("another copy has seen a newer record than the coordinator's");
        }
        if cx.force_behind(&self.claim).is_some() {
            let tally = cx.tally(self.claim.version);
            if tally.latest.claimed > self.claim.epoch {
                return Outcome::GaveUp("a node has seen a later timeline");
            }
            // The order stands in for the nodes that are gone, but not for those that are up.
            let is_awaited = |node: &NodeId| *node == cx.me || cx.up.contains(node);
            let awaits_vote = tally.is_needed() && tally.silent.iter().any(is_awaited);
            if awaits_vote && cx.since(self.began) < GRACE {
                return Outcome::Working;
            }
        }
        self.adopt(cx)
    }

    fn fence(&mut self, cx: &mut Context) {
        if self
            .fenced_at
            .is_none_or(|at| cx.since(at) >= ASK_AGAIN_AFTER)
        {
            self.fenced_at = Some(cx.now);
            let (epoch, claimant) = (self.claim.epoch, cx.instance);
            for peer in self.claim.placement().voters() {
                if peer != cx.me && !self.heard.contains_key(&peer) {
                    cx.send(peer, Message::Fence { epoch, claimant });
                }
            }
        }
    }

    /// A copy whose log is better than the adopted one follows only once the epoch is published.
    /// So if a well copy's log were left out, publishing would wait for a sick one's disk.
    fn awaits_well_copy(&self, cx: &Context) -> bool {
        let peers = cx.peers().into_iter();
        let peers = peers.filter(|&node| cx.up.contains(&node) && !cx.suspects(node));
        let answers: Vec<_> = peers.map(|node| self.heard.get(&node)).collect();
        cx.since(self.began) < WELL_COPY_TIMEOUT
            && answers.iter().any(Option::is_none)
            && !answers
                .iter()
                .flatten()
                .any(|its| its.disk_works && !its.disk_lags)
    }

    /// Whether silent nodes may have gone on by an operator's word, which the coordinator has forgotten
    /// since. No quorum has heard of that, so only the archive can tell.
    fn may_be_left_behind(&self, cx: &Context) -> bool {
        let tally = cx.tally_for_claim(&self.claim);
        tally.is_needed()
            && tally.silent.len() >= 2
            && !tally.has_watched_pair
            && !(self.claim.copies.iter()).all(|node| self.heard.contains_key(node))
    }

    /// Judges what has been heard, and asks the nodes whose answers could change the verdict.
    fn judge(&mut self, cx: &mut Context) -> Result<Permit, Waiting> {
        let mut silent_third_parties = self.confirmations.missing_third_parties(cx, &self.claim);
        // The copies' nodes save log from the level on, which may be before the record shows that.
        if self.claim.stand_ins.is_none() && cx.needs_three_disks(&self.claim) {
            let nodes = self.claim.ackers.iter().chain([&self.claim.active]);
            silent_third_parties
                .extend(nodes.filter(|it| !self.stand_ins.holdings.contains_key(it)));
        }
        let is_left_alone = cx.is_left_alone(&self.claim);
        if is_left_alone {
            self.stand_ins.ask_guarantors(cx, &self.claim, true);
        }
        let evidence = Evidence {
            is_left_alone,
            claim: &self.claim,
            noted_commit: cx.coordinator.noted_commit,
            copies: &self.heard,
            stand_ins: &self.stand_ins.holdings,
            votes: cx.tally_for_claim(&self.claim),
            force: cx.force_behind(&self.claim),
            fenced: Some(Fenced {
                was_restored: cx.was_restored,
                removed_nodes: &cx.quorum.voters.removed,
                silent_third_parties,
            }),
        };
        let is_record_unsure = self.claim.doubted
            || evidence.force.is_some()
            || evidence.votes.is_excused
            || evidence.votes.latest.is_later_than(&Seen::of(&self.claim));
        let verdict = evidence.judge();
        self.stand_ins.lacks_log = verdict.is_err();
        match verdict.as_ref().err().map(|it| (it.reason, &it.nodes)) {
            Some((
                WaitReason::NoThirdParty
                | WaitReason::StandInInOtherFolder
                | WaitReason::NoStandInOfLoneCopy,
                nodes,
            )) => {
                (self.stand_ins).ask(cx, nodes.iter().copied(), &self.claim, true);
                self.ask_nodes_of_copies(cx);
                self.keep_claim(cx);
            }
            Some((WaitReason::LostLog, nodes)) => {
                (self.stand_ins).ask(cx, nodes.iter().copied(), &self.claim, true);
                self.stand_ins.remember_commit(cx, &self.claim, &self.heard);
                self.stand_ins.ask_every_node(cx, &self.claim, true);
            }
            None if is_record_unsure => self.stand_ins.ask_every_node(cx, &self.claim, true),
            None if verdict.as_ref().is_ok_and(|it| it.needs_third_parties) => {
                self.ask_nodes_of_copies(cx);
            }
            _ => {}
        }
        verdict
    }

    /// A new claim would only meet the same wait, unless a fenced copy has gone meanwhile.
    fn keep_claim(&mut self, cx: &Context) {
        if self.heard.keys().all(|&it| cx.reaches(it)) {
            self.progressed = cx.now;
        }
    }

    /// One whose copy is out may have saved log while no coordinator could name it.
    fn ask_nodes_of_copies(&mut self, cx: &mut Context) {
        let nodes = Vec::from_iter(self.claim.hosts().filter(|&it| cx.reaches(it)));
        self.stand_ins.ask(cx, nodes, &self.claim, true);
    }

    /// Takes the next step towards holding the best log.
    fn adopt(&mut self, cx: &mut Context) -> Outcome {
        self.heard.insert(cx.me, cx.standing());
        (self.heard.values()).for_each(|its| cx.quorum.voters.merge(&its.voters));
        self.cut_at_dead_ends();
        let verdict = self.judge(cx);
        let is_early = cx.since(self.began) < GRACE;
        self.waiting =
            (verdict.as_ref().err().cloned()).filter(|it| !(is_early && it.is_for_votes()));
        let permit = match verdict {
            _ if self.awaits_well_copy(cx) => return Outcome::Working,
            Ok(permit) if !permit.wants_third || cx.since(self.began) >= GRACE => permit,
            _ => return Outcome::Working,
        };

        cx.store.resume_checkpoints();
        let next = common_end(&permit.chain, &self.heard[&cx.me].runs);
        let is_described = permit.chain.first().is_none_or(|first| first.start <= next);
        if !is_described || cx.cut(next).is_err() {
            return Outcome::GaveUp("its log is too far behind the best");
        }
        let Some(epoch) = epoch_at(&permit.chain, next) else {
            if cx.store.end().position != end_of(&permit.chain).1 {
                return Outcome::GaveUp("the copies' logs contradict each other");
            }
            let is_forced = cx.force_behind(&self.claim).is_some();
            let is_certain = permit.is_vouched_for && !self.may_be_left_behind(cx);
            if !(is_certain || is_forced || self.confirmations.are_in_log(cx, self.claim.epoch)) {
                // The node bounds that wait.
                if self.confirmations.is_awaited {
                    self.progressed = cx.now;
                }
                return Outcome::Working;
            }
            if self.stand_ins.awaits_node_in_reach(cx) {
                self.progressed = cx.now;
                return Outcome::Working;
            }
            return match cx.store.lead(self.claim.epoch) {
                Ok(()) => Outcome::Opened(permit),
                Err(LogError::NoRoom) => Outcome::Working,
                Err(_) => Outcome::GaveUp("its store cannot lead"),
            };
        };
        self.fetch(cx, permit.chain, epoch, next)
    }
}

#[cfg(test)]
mod tests {
    use candor_store::Run;

    use super::*;

    #[test]
    fn a_peer_whose_log_runs_backwards_ends_the_activation_and_not_the_node() {
        let mut cx = Context::of_new_copy();
        cx.store.lead(Epoch(1)).unwrap();
        cx.store.follow();
        let claim = Assignment {
            epoch: Epoch(3),
            published_epoch: Epoch(2),
            ..Assignment::new([0, 1, 2].map(NodeId).into())
        };
        let mut standing = cx.standing();
        standing.runs.push(Run {
            epoch: Epoch(2),
            start: cx.store.end().position,
            end: Position::START + 8,
            parent: Epoch(1),
        });
        let mut candidate = Candidate::new(&cx, claim);
        candidate.fenced(NodeId(1), standing.clone());
        candidate.fenced(NodeId(2), standing);
        let outcome = candidate.advance(&mut cx);
        assert!(matches!(outcome, Outcome::GaveUp(why) if why.contains("contradict")));
    }
}
