//! Sessions, shipping, commits and reads (`active/mod.rs`, `active/feed.rs` and `passive.rs`).

use crate::copy::{Ack, Passive, Read, Role};
use crate::log::Content;
use crate::moving::Stage;
use crate::network::{Append, Fate, Message, Parcel};
use crate::record::Node;
use crate::world::World;
use crate::{Mutation, Scenario};

impl World {
    pub fn is_in_session(&self, leader: Node, peer: Node) -> bool {
        let (Role::Passive(passive), Some(active)) = (&self[peer].role, self[leader].active())
        else {
            return false;
        };
        let feed = active.feeds[peer.index()];
        (passive.leader, passive.instance) == (leader, self[leader].identity.instance)
            && passive.epoch == active.record.epoch
            && feed.is_streaming
            && feed.follower == self[peer].identity
    }

    /// `Lead`, `Follow` and `Resume` in one step: between them the passive's log stands still.
    /// Returns false if the peer has promised otherwise.
    pub fn greet(&mut self, scenario: &Scenario, leader: Node, peer: Node) -> bool {
        let Some(record) = self[leader].leading() else {
            return false;
        };
        let (epoch, follower) = (record.epoch, self[peer].identity);
        if !self[peer].obey(record.leader(), epoch) {
            return false;
        }
        for parcel in &mut self.held {
            parcel.is_from_old_session |= match parcel.message {
                Message::Append(_) => parcel.to == peer,
                Message::Ack(_) => (parcel.from, parcel.to) == (peer, leader),
                _ => false,
            };
        }
        if let Some(active) = self[leader].active_mut() {
            let feed = &mut active.feeds[peer.index()];
            (feed.is_streaming, feed.follower, feed.ack) = (true, follower, Ack::default());
        }
        let (ours, theirs) = (self[leader].log(), self[peer].log());
        let at = scenario.common_end(ours, theirs);
        let is_deferred = |record| {
            scenario.has(Mutation::KeepDivergedTail) || scenario.defers(record, ours, theirs)
        };
        if at < theirs.end() && self[leader].leading().is_some_and(is_deferred) {
            self[peer].role = Role::Idle;
        } else if self[peer].cut(at) {
            self[peer].role = Role::Passive(Passive {
                leader,
                instance: self[leader].identity.instance,
                epoch,
                trusted_at: None,
            });
        } else {
            self.diverge(peer);
        }
        true
    }

    fn diverge(&mut self, me: Node) {
        let copy = &mut self[me];
        copy.cut(copy.committed);
        (copy.trusted, copy.role) = (false, Role::Idle);
    }

    /// Sends what comes next, or just the news if the passive has it all.
    pub fn ship(&mut self, scenario: &Scenario, me: Node, peer: Node, fate: Fate) {
        let copy = &self[me];
        let Some(active) = copy.active().filter(|_| self.is_in_session(me, peer)) else {
            return;
        };
        let end = if scenario.is_coarse {
            u8::MAX
        } else {
            self[peer].log().end() + 1
        };
        let append = Append {
            log: copy.log().until(end),
            commit: if scenario.is_coarse {
                0
            } else {
                copy.committed
            },
            published_end: active.record.is_published().then(|| copy.log().end()),
            probes: active.read.is_some(),
        };
        self.exchange(scenario, me, peer, Message::Append(append), fate);
    }

    pub fn take_append(&mut self, me: Node, leader: Node, append: Append) -> Option<Message> {
        let copy = &mut self[me];
        let mut passive = match copy.role {
            Role::Passive(passive) if passive.leader == leader => passive,
            _ => return None,
        };
        if !(copy.log().end()..append.log.end()).all(|at| copy.append(append.log.until(at + 1))) {
            self.diverge(me);
            return None;
        }
        copy.commit(append.commit);
        passive.trusted_at = passive.trusted_at.or(append.published_end);
        let durable = copy.log().end();
        let caught_up = passive.trusted_at.is_some_and(|end| durable >= end);
        if caught_up || (passive.trusted_at.is_none() && copy.log().epoch() == passive.epoch) {
            copy.unread = None;
        }
        if caught_up {
            passive.trusted_at = Some(0);
            copy.earn_trust();
        }
        copy.role = Role::Passive(passive);
        Some(Message::Ack(Ack {
            durable,
            caught_up,
            echoes: append.probes,
            has_saved: copy.saved >= Stage::Closing,
        }))
    }

    pub fn take_ack(&mut self, scenario: &Scenario, parcel: Parcel, ack: Ack) {
        let Some(active) = self[parcel.to].active_mut() else {
            return;
        };
        let feed = &mut active.feeds[parcel.from.index()];
        if feed.is_streaming && !parcel.is_from_old_session {
            feed.ack.durable = feed.ack.durable.max(ack.durable);
            feed.ack.caught_up |= ack.caught_up;
            feed.ack.has_saved |= ack.has_saved;
            feed.ack.echoes |= ack.echoes && active.read.is_some();
            self.settle(scenario, parcel.to);
        }
    }

    /// Commits what it may (I6), and answers a read that is proven.
    pub fn settle(&mut self, scenario: &Scenario, me: Node) {
        self.note_joint_marks(scenario, me);
        let counted = self.counted(scenario, me);
        let copy = &mut self[me];
        let Some(mut active) = copy.active().copied().filter(|it| !it.has_stopped) else {
            return;
        };
        let acks = || counted.iter().map(|node| active.feeds[node.index()].ack);
        copy.commit(acks().map(|ack| ack.durable).max().unwrap_or(0));
        if scenario.has(Mutation::AckBeforePassive) && active.record.is_published() {
            copy.commit(u8::MAX);
        }
        let is_proven = acks().any(|ack| ack.echoes) || scenario.has(Mutation::ReadWithoutProof);
        if !scenario.has(Mutation::AckBeforeSync) {
            active.synced = active.synced.max(copy.committed);
        }
        let answered = active.read.take_if(|_| is_proven);
        if answered.is_some() {
            active
                .feeds
                .iter_mut()
                .for_each(|feed| feed.ack.echoes = false);
        }
        copy.role = Role::Active(active);
        let told = copy.is_serving().then(|| copy.log().until(copy.committed));
        told.into_iter().for_each(|log| self.tell_clients(log));
        self.has_read_stale |= answered.is_some_and(|read| read.is_stale);
    }

    pub fn deliver(&mut self, scenario: &Scenario, me: Node, number: u8) {
        let epoch = self[me].promised.0;
        self[me].write(epoch, Content::Mail(number));
        self.settle(scenario, me);
    }

    /// Whether a read here and now would miss something that a client has been told.
    pub fn is_behind(&self, me: Node) -> bool {
        self[me].log().until(self[me].committed).mail() < self.owed.mail()
    }

    /// The word stands for as long as the active believes in the session, however late the call comes.
    pub fn witnessed_read(&mut self, scenario: &Scenario, me: Node, witness: Node) {
        if let Some(active) = self[me].active_mut() {
            active.feeds[witness.index()].ack.echoes = true;
        }
        self.read(scenario, me);
    }

    pub fn read(&mut self, scenario: &Scenario, me: Node) {
        let is_stale = self.is_behind(me);
        if let Some(active) = self[me].active_mut() {
            active.read = Some(Read { is_stale });
        }
        self.settle(scenario, me);
    }
}
