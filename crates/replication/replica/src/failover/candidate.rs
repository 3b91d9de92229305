//! A copy that has claimed an epoch: it fences the others, and gathers the best log.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use candor_store::{Epoch, LogError, Position, Record, Run};

use super::confirmations::Confirmations;
use super::{Heard, Permit, WaitReason, Waiting, rule};
use crate::context::{Context, Reader};
use crate::invariant::invariant;
use crate::standing::{Standing, common_end, end_of};
use crate::vouch::judge_with_votes;
use crate::{Assignment, Confirmed, Message, NodeId};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long the third copy gets to answer, when the rule rests on two restarted disks.
const GRACE: Duration = Duration::from_secs(2);
/// How long a well copy gets to answer, when only sick ones have.
const WELL_COPY_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Candidate {
    pub claim: Assignment,
    pub heard: Heard,
    began: Duration,
    progressed: Duration,
    fenced_at: Option<Duration>,
    fetching: Option<Fetch>,
    fetched: VecDeque<Record>,
    /// Copies that said they cannot produce the record at a position.
    lacking: BTreeSet<(NodeId, Position)>,
    /// Records that no copy could produce. Islands end there, whatever they claim.
    dead_ends: Vec<(Epoch, Position)>,
    confirmations: Confirmations,
    pub waiting: Option<Waiting>,
}

struct Fetch {
    source: NodeId,
    from: Position,
    /// The chain that the records must lie on.
    chain: Vec<Run>,
    asked_at: Duration,
}

pub(crate) enum Outcome {
    Working,
    /// The store now leads, and its log ends with the record that opens the epoch.
    Opened {
        is_vouched_for: bool,
    },
    GaveUp(&'static str),
}

impl Candidate {
    pub fn new(cx: &Context, claim: Assignment) -> Self {
        Self {
            claim,
            heard: Heard::new(),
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

    pub fn fetched(&mut self, source: NodeId, from: Position, records: Vec<Record>) {
        let Some(fetch) = self
            .fetching
            .take_if(|it| (it.source, it.from) == (source, from))
        else {
            return;
        };
        let mut next = from;
        for record in records {
            if record.position() != next || epoch_at(&fetch.chain, next) != Some(record.lsn().epoch)
            {
                break;
            }
            next = record.end().position;
            self.fetched.push_back(record);
        }
        if next == from {
            self.lacking.insert((source, from));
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

    /// Before its first activation, which hears every copy.
    fn has_heard_three_empty(&self) -> bool {
        self.claim.published_epoch == Epoch(0)
            && (self.claim.copies.iter()).all(|node| self.heard.contains_key(node))
            && self.heard.values().all(|its| its.log_end().0 == Epoch(0))
    }

    /// Whether silent nodes may have gone on by an operator's word, which the coordinator has forgotten
    /// since. No quorum has heard of that, so only the archive can tell.
    pub fn may_be_left_behind(&self, cx: &Context) -> bool {
        let tally = cx.tally_for_claim(&self.claim);
        tally.is_needed()
            && tally.silent.len() >= 2
            && !tally.has_watched_pair
            && !(self.claim.copies.iter()).all(|node| self.heard.contains_key(node))
    }

    fn awaits_third_parties(&mut self, cx: &mut Context) -> bool {
        let nodes = self.confirmations.missing_third_parties(cx, &self.claim);
        if nodes.is_empty() || cx.operators_word().is_some() {
            return false;
        }
        // A new claim would only meet the same wait, unless a fenced copy has gone meanwhile.
        if (self.heard.keys()).all(|it| *it == cx.me || cx.up.contains(it)) {
            self.progressed = cx.now;
        }
        let reason = WaitReason::NoThirdParty;
        self.waiting = Some(Waiting { reason, nodes });
        true
    }

    /// Takes the next step towards holding the best log.
    fn adopt(&mut self, cx: &mut Context) -> Outcome {
        self.heard.insert(cx.me, cx.standing());
        (self.heard.values()).for_each(|its| cx.quorum.voters.merge(&its.voters));
        for island in self
            .heard
            .values_mut()
            .flat_map(|standing| &mut standing.islands)
        {
            for &(epoch, position) in &self.dead_ends {
                if covers(island, epoch, position) {
                    island.end = position;
                }
            }
        }
        for standing in self.heard.values_mut() {
            standing.islands.retain(|island| island.start < island.end);
        }
        let verdict = match cx.force_behind(&self.claim) {
            Some(force) => force.judge(&self.claim, &self.heard),
            None if cx.was_restored && self.has_heard_three_empty() => Err(Waiting {
                reason: WaitReason::NotRestoredHere,
                nodes: self.heard.keys().copied().collect(),
            }),
            None => {
                let (noted, tally) = (cx.coordinator.noted_commit, cx.tally_for_claim(&self.claim));
                judge_with_votes(&self.claim, noted, &self.heard, &tally)
            }
        };
        let is_early = cx.since(self.began) < GRACE;
        self.waiting =
            (verdict.as_ref().err().cloned()).filter(|it| !(is_early && it.is_for_votes()));
        let Permit {
            chain,
            is_vouched_for,
            needs_third_parties,
            ..
        } = match verdict {
            _ if self.awaits_well_copy(cx) => return Outcome::Working,
            Ok(permit) if !permit.wants_third || cx.since(self.began) >= GRACE => permit,
            _ => return Outcome::Working,
        };

        cx.store.resume_checkpoints();
        let next = common_end(&chain, &self.heard[&cx.me].runs);
        let is_described = chain.first().is_none_or(|first| first.start <= next);
        if !is_described || cx.cut(next).is_err() {
            return Outcome::GaveUp("its log is too far behind the best");
        }
        let Some(epoch) = epoch_at(&chain, next) else {
            if cx.store.end().position != end_of(&chain).1 {
                return Outcome::GaveUp("the copies' logs contradict each other");
            }
            let is_forced = cx.force_behind(&self.claim).is_some();
            let is_certain = is_vouched_for && !self.may_be_left_behind(cx);
            if !(is_certain || is_forced || self.confirmations.are_in_log(cx, self.claim.epoch)) {
                // The node bounds that wait.
                if self.confirmations.is_awaited {
                    self.progressed = cx.now;
                }
                return Outcome::Working;
            }
            if needs_third_parties && self.awaits_third_parties(cx) {
                return Outcome::Working;
            }
            return match cx.store.lead(self.claim.epoch) {
                Ok(()) => Outcome::Opened { is_vouched_for },
                Err(LogError::NoRoom) => Outcome::Working,
                Err(_) => Outcome::GaveUp("its store cannot lead"),
            };
        };
        self.fetch(cx, chain, epoch, next)
    }

    fn fetch(
        &mut self,
        cx: &mut Context,
        chain: Vec<Run>,
        epoch: Epoch,
        from: Position,
    ) -> Outcome {
        let holds = |runs: &[Run]| runs.iter().any(|run| covers(run, epoch, from));
        let sources = self.heard.iter().filter(|&(&node, its)| {
            !self.lacking.contains(&(node, from)) && (holds(&its.runs) || holds(&its.islands))
        });
        let source = sources
            .map(|(&node, _)| node)
            .max_by_key(|node| (cx.up.contains(node), !cx.suspects(*node)));
        let Some(source) = source else {
            // A copy whose unbroken log goes further has applied those records, and can lead.
            if self.heard.values().any(|its| holds(&its.runs)) {
                return Outcome::GaveUp("no copy can send it the log that it lacks");
            }
            if self.dead_ends.contains(&(epoch, from)) {
                return Outcome::GaveUp("the copies' logs contradict each other");
            }
            self.dead_ends.push((epoch, from));
            return Outcome::Working;
        };
        if source == cx.me {
            cx.read_log(Reader::Itself, from);
        } else {
            cx.send(source, Message::FetchLog { from });
        }
        self.fetching = Some(Fetch {
            source,
            from,
            chain,
            asked_at: cx.now,
        });
        Outcome::Working
    }
}

fn covers(run: &Run, epoch: Epoch, position: Position) -> bool {
    run.epoch == epoch && (run.start..run.end).contains(&position)
}

fn epoch_at(chain: &[Run], position: Position) -> Option<Epoch> {
    let run = chain
        .iter()
        .find(|run| (run.start..run.end).contains(&position));
    run.map(|run| run.epoch)
}

#[cfg(test)]
mod tests {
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
