//! The coordinator, and what a copy makes of its answers (`coordinator.rs` and `roles.rs`).

use crate::copy::{Candidate, Role};
use crate::network::{Fate, Message, Reply};
use crate::record::{Node, Record, Swap};
use crate::world::World;
use crate::{Mutation, Scenario};

impl World {
    /// Sends the copy's proposal, or else a read.
    pub fn ask(&mut self, scenario: &Scenario, me: Node, fate: Fate) {
        let is_refused = self.is_coordinator_full && self[me].proposal.is_some();
        let fate = if is_refused { Fate::AnswerLost } else { fate };
        self.exchange(scenario, me, me, Message::Ask(self[me].proposal), fate);
        // An active must learn how its swap ended. A claim can simply be made again.
        let insists = self[me].active().is_some() && !scenario.has(Mutation::ForgetUnansweredSwap);
        if matches!(fate, Fate::AnswerLost | Fate::RequestHeld) && !insists {
            self[me].proposal = None;
        }
    }

    /// Not between a trial write and the answer to the removal that follows it. A coordinator that
    /// fails in that round trip, in any way, leaves the leaving acker uncounted until it is back.
    /// The swap that fills it may take effect and fail: that is a lost answer, just before this.
    pub fn may_fill_coordinator(&self) -> bool {
        let removes = |swap: Swap| swap.new.ackers.count() < swap.expected.ackers.count();
        (self.copies.iter()).all(|copy| !copy.proposal.is_some_and(removes))
    }

    pub fn serve(&mut self, asked: Option<Swap>) -> Message {
        let is_due = |swap: &Swap| swap.expected == self.record && !self.is_coordinator_full;
        if let Some(swap) = asked.filter(is_due) {
            self.replace_record(swap.new);
        }
        Message::Reply(Reply {
            asked,
            record: self.record,
            noted_commit: self.noted_commit,
        })
    }

    pub fn replace_record(&mut self, new: Record) {
        let old = std::mem::replace(&mut self.record, new);
        match self.left.restores {
            0 => self.backups.clear(),
            _ => self.backups.push(old),
        }
    }

    pub fn take_reply(&mut self, scenario: &Scenario, me: Node, reply: Reply) {
        let (copy, record) = (&mut self[me], reply.record);
        copy.highest_version = copy.highest_version.max(record.version);
        let asked = reply.asked.map(|swap| swap.new);
        let ours = copy.proposal.take_if(|swap| Some(swap.new) == asked);
        let is_swapped = ours.is_some_and(|swap| swap.new == record);
        if is_swapped && copy.active().is_some() {
            self.swapped(scenario, me, record);
        } else if is_swapped && record.epoch > copy.promised.0 {
            copy.promise(record.epoch, record.leader());
            copy.change_role(Role::Candidate(Candidate {
                claim: record,
                noted_commit: reply.noted_commit,
                heard: Default::default(),
            }));
        } else {
            self.observe(scenario, me, record);
            self.mark_ackers(me);
        }
    }

    pub fn observe(&mut self, scenario: &Scenario, me: Node, current: Record) {
        let copy = &mut self[me];
        copy.highest_version = copy.highest_version.max(current.version);
        copy.obey(current.leader(), current.epoch);
        let Some(ours) = copy.leading().filter(|&ours| ours != current) else {
            return;
        };
        if scenario.has(Mutation::IgnoreRollback) {
            return;
        }
        let is_rival = current.epoch == ours.epoch && current.leader() != ours.leader();
        if !ours.is_published() || is_rival || current.version > ours.version {
            return copy.change_role(Role::Idle);
        }
        // A working active puts its own record back.
        if self.may_put_back(scenario, me, ours) {
            self[me].proposal.get_or_insert(Swap {
                expected: current,
                new: ours.successor(),
            });
        } else if let Some(active) = self[me].active_mut() {
            active.is_in_doubt = true;
        }
    }

    /// The product always asks for this proof. The other searches hold even without it.
    fn may_put_back(&self, scenario: &Scenario, me: Node, ours: Record) -> bool {
        let echoes = |node| self.is_in_session(me, node);
        // Not `counted`, since the search forgets acknowledgements that can commit no more.
        let counts = |node: Node| {
            let feed = self[me].active().map(|it| it.feeds[node.index()]);
            ours.names(node, self[node].identity)
                && feed.is_some_and(|it| it.mark.is_some() && !it.awaits_new_copies)
        };
        let copies = ours.stage.copies().without(me);
        let may_have_finished = self[me].active().is_some_and(|it| it.has_tried_to_finish)
            || copies.iter().any(|node| self[node].saved > ours.stage);
        !scenario.notices_restores
            || (!may_have_finished && copies.iter().all(echoes))
            || scenario.has(Mutation::PutBackWithoutProof)
            || ours.ackers.iter().any(|node| counts(node) && echoes(node))
            || ours.stage.peers().without(me).iter().all(echoes)
    }
}
