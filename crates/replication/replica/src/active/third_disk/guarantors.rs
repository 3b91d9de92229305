//! The active's side of the [`Guarantors`]: whom the record names, and what their answers allow.
//!
//! | the active | its guarantors |
//! |---|---|
//! | has one copy in the only other site | that copy, and the stand-ins in that site |
//! | was published without an acker, and none has all its commits yet | its stand-ins |
//! | otherwise | none |
//!
//! While a swap is under way, both the record's and the proposal's are needed. Each swap has the commit position.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use crate::active::Active;
use crate::context::Context;
use crate::message::Ack;
use crate::stand_in::Request;
use crate::{Assignment, Guarantors, InstanceId, NodeId, NotedCommit};

const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Guarantees {
    echoes: BTreeMap<NodeId, Echo>,
    /// The named processes, since whose naming this active is known not to have been replaced.
    confirmed: BTreeMap<NodeId, InstanceId>,
    /// Half of the nodes have saved that it serves alone, or an operator has answered for them.
    is_remembered: bool,
}

/// What one stand-in has last answered.
#[derive(Default)]
struct Echo {
    has_answered: bool,
    /// `None` also if it has been fenced.
    instance: Option<InstanceId>,
    probe: Option<u64>,
    asked: Option<(u64, Duration)>,
}

impl Active {
    /// Whether a stand-in takes the acker's place in a commit now.
    pub(in crate::active) fn commits_alone(&self, cx: &Context) -> bool {
        self.assignment.serves_alone()
            && (cx.coordinator.proposal()).is_none_or(Assignment::serves_alone)
            && self.is_alone(cx)
    }

    /// The stand-in that does so. Another must be the third disk.
    pub(super) fn stand_in_for_acker(&self, cx: &Context) -> Option<NodeId> {
        let nodes = self
            .commits_alone(cx)
            .then(|| self.counted_stand_ins(cx, &self.assignment))?;
        nodes.max_by_key(|node| self.third.feeds.get(node).map(|it| it.holds()))
    }

    /// Whether it serves alone, and some guarantor takes its log.
    pub(in crate::active) fn goes_on_alone(&self, cx: &Context) -> bool {
        let works = |node| {
            (self.third.feeds.get(&node)).is_none_or(|it| !it.is_refusing && !it.is_silent(cx.now))
        };
        self.commits_alone(cx) && self.counted_stand_ins(cx, &self.assignment).any(works)
    }

    /// Only a new epoch tells the nodes that the other copies are out of date.
    pub fn must_activate_alone(&self, cx: &Context) -> bool {
        cx.is_left_alone(&self.assignment)
            && self.is_alone(cx)
            && !self.assignment.serves_alone()
            && !self.is_in_doubt(cx)
            && cx.coordinator.proposal().is_none()
            && cx.stopping.is_none()
    }

    /// How far the guarantors have the log, and the highest probe that they have echoed.
    pub(in crate::active) fn guaranteed(&self, cx: &Context) -> (Position, u64) {
        let (mut saved, mut proven) = (Position(u64::MAX), u64::MAX);
        for (record, guarantors) in self.records_with_guarantors(cx) {
            let is_guarantor = |it: &(NodeId, Ack)| Some(it.0) == guarantors.copy;
            let ack = self.ackers.counted(&self.feeds, cx).find(is_guarantor);
            let mut best = ack.map_or((Position(0), 0), |(_, it)| (it.durable, it.probe));
            for node in self.counted_stand_ins(cx, record) {
                let holds = self.third.feeds.get(&node).map(|it| it.holds());
                let probe = self.third.guarantees.echoes[&node].probe;
                best.0 = best.0.max(holds.unwrap_or_default());
                best.1 = best.1.max(probe.unwrap_or_default());
            }
            (saved, proven) = (saved.min(best.0), proven.min(best.1));
        }
        match Sabotage::AnyAckerProvesRead.is_on() {
            true => (saved, u64::MAX),
            false => (saved, proven),
        }
    }

    /// Whether that acker's word proves a read by itself.
    pub(in crate::active) fn is_enough_for_proof(&self, cx: &Context, acker: NodeId) -> bool {
        (self.records_with_guarantors(cx)).all(|(_, it)| it.copy == Some(acker))
            || Sabotage::AnyAckerProvesRead.is_on()
    }

    /// Whether no acker that counts is a guarantor, so that each commit needs a stand-in.
    pub(super) fn needs_guarantor_stand_in(&self, cx: &Context) -> bool {
        let counts = |copy| (self.ackers.counted(&self.feeds, cx)).any(|it| Some(it.0) == copy);
        !self.records_with_guarantors(cx).all(|it| counts(it.1.copy))
    }

    fn records_with_guarantors<'a>(
        &'a self,
        cx: &'a Context,
    ) -> impl Iterator<Item = (&'a Assignment, &'a Guarantors)> {
        let records = [Some(&self.assignment), cx.coordinator.proposal()].into_iter();
        records.filter_map(|record| Some((record?, record?.guarantors.as_deref()?)))
    }

    fn counted_stand_ins(&self, cx: &Context, record: &Assignment) -> impl Iterator<Item = NodeId> {
        let (guarantees, usable) = (&self.third.guarantees, self.usable_stand_ins(cx));
        let is_proposal = record.version > self.assignment.version;
        let counts = move |&(node, instance): &(NodeId, InstanceId)| {
            let answering = guarantees.echoes.get(&node).and_then(|it| it.instance);
            usable.contains(&node)
                && answering == Some(instance)
                && (is_proposal || guarantees.confirmed.get(&node) == Some(&instance))
        };
        record.guarantor_stand_ins().filter(counts).map(|it| it.0)
    }

    /// A swap names a process that has forgotten any fence, and the coordinator may have gone back.
    pub(in crate::active) fn confirm_guarantors(&mut self, cx: &mut Context) {
        if !self.is_published() {
            let is_forced = self
                .epoch()
                .starts_timeline(self.assignment.published_epoch);
            self.third.guarantees.is_remembered = is_forced || cx.operators_word().is_some();
            return;
        }
        let confirmed = &self.third.guarantees.confirmed;
        let is_new = |(node, instance)| confirmed.get(&node) != Some(&instance);
        if !self.assignment.guarantor_stand_ins().any(is_new) {
            return;
        }
        let (version, is_alone) = (self.assignment.version, self.assignment.serves_alone());
        let tally = self.tally(cx, version);
        let guarantees = &mut self.third.guarantees;
        guarantees.is_remembered |= tally.has_quorum();
        // The log must show a later record than the other copies know, as it does for an acker.
        if tally.confirms_active(self.assignment.epoch)
            && (!is_alone || (guarantees.is_remembered && cx.store.mark(version, cx.nonce).is_ok()))
        {
            guarantees.confirmed = self.assignment.guarantor_stand_ins().collect();
        }
    }

    /// The record with other guarantors, if that is due.
    pub(in crate::active) fn next_guarantors(&self, cx: &Context) -> Option<Assignment> {
        let wanted = self.wanted_guarantors(cx).map(Box::new);
        (self.is_published() && wanted != self.assignment.guarantors).then(|| Assignment {
            guarantors: wanted,
            commit_at_drop: Some(NotedCommit::of(&cx.store, 0)),
            ..self.assignment.successor()
        })
    }

    fn wanted_guarantors(&self, cx: &Context) -> Option<Guarantors> {
        let copy = self.wanted_guarantor_copy(cx)?;
        let named = BTreeMap::from_iter(self.assignment.guarantor_stand_ins());
        let with_instance = |node: NodeId| {
            let answering = (self.third.guarantees.echoes.get(&node)).and_then(|it| it.instance);
            Some((node, answering.or(named.get(&node).copied())?))
        };
        let stand_ins = self.stand_ins_beside(cx, copy).filter_map(with_instance);
        Some(Guarantors {
            copy,
            stand_ins: stand_ins.collect(),
        })
    }

    /// `None` if there are to be no guarantors at all.
    fn wanted_guarantor_copy(&self, cx: &Context) -> Option<Option<NodeId>> {
        if self.assignment.serves_alone() && self.acker_with_all_commits(cx).is_none() {
            return Some(None);
        }
        if !(cx.sites.has_one_other_site(cx.me) && self.needs_second_site(cx)) {
            return None;
        }
        let copies = self.assignment.copies.iter().copied();
        let mut elsewhere = copies.filter(|&it| cx.is_second_site(it));
        (elsewhere.next().filter(|_| elsewhere.next().is_none())).map(Some)
    }

    fn stand_ins_beside(&self, cx: &Context, copy: Option<NodeId>) -> impl Iterator<Item = NodeId> {
        let named = self.assignment.stand_ins.iter().flatten().copied();
        named.filter(move |&it| copy.is_none() || cx.is_second_site(it))
    }

    /// Those that are guarantors or are to be, and have yet to echo the last probe.
    fn stand_ins_owing_echo(&self, cx: &Context) -> Vec<NodeId> {
        let Some(copy) = self
            .wanted_guarantor_copy(cx)
            .filter(|_| self.is_published())
        else {
            return Vec::new();
        };
        let owes = |node: &NodeId| {
            let echoed = self.third.guarantees.echoes.get(node);
            cx.up.contains(node) && echoed.and_then(|it| it.probe) < Some(self.dispatch.probe())
        };
        self.stand_ins_beside(cx, copy).filter(owes).collect()
    }

    pub(super) fn are_guarantors_settled(&self, cx: &Context) -> bool {
        self.stand_ins_owing_echo(cx).is_empty()
    }

    pub(super) fn probe_guarantors(&mut self, cx: &mut Context) {
        let (active, probe) = ((self.epoch(), cx.instance), self.dispatch.probe());
        for node in self.stand_ins_owing_echo(cx) {
            let echo = self.third.guarantees.echoes.entry(node).or_default();
            let is_due = |(asked, at)| asked < probe || cx.since(at) >= PROBE_AGAIN_AFTER;
            if echo.asked.is_none_or(is_due) {
                echo.asked = Some((probe, cx.now));
                cx.ask_stand_in(node, Request::Probe { active, probe });
            }
        }
    }

    /// What one process has saved or echoed says nothing of another.
    pub(super) fn hear_guarantor(
        &mut self,
        node: NodeId,
        instance: Option<InstanceId>,
        probe: Option<u64>,
    ) {
        let echo = self.third.guarantees.echoes.entry(node).or_default();
        let has_answered = std::mem::replace(&mut echo.has_answered, true);
        if std::mem::replace(&mut echo.instance, instance) != instance && has_answered {
            echo.probe = None;
            self.third.feeds.remove(&node);
        }
        echo.probe = echo.probe.max(probe);
    }

    /// Its link has changed, so its process may have too.
    pub(in crate::active) fn probe_again(&mut self, node: NodeId) {
        if let Some(echo) = self.third.guarantees.echoes.get_mut(&node) {
            (echo.probe, echo.asked) = (None, None);
        }
    }
}
