//! Requests and answers. Most exchanges take one step; a few of their halves may be held.
//!
//! That keeps the search small, and hides little: what a copy has been told it need not act on
//! until much later, which is a delay too.

use crate::Scenario;
use crate::copy::{Ack, Standing};
use crate::log::Log;
use crate::record::{Node, Record, Swap};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Answered,
    AnswerLost,
    RequestHeld,
    AnswerHeld,
}

impl Fate {
    pub fn possible(delays_left: u8) -> impl Iterator<Item = Self> {
        let all = [
            Self::Answered,
            Self::AnswerLost,
            Self::RequestHeld,
            Self::AnswerHeld,
        ];
        all.into_iter().take(if delays_left > 0 { 4 } else { 2 })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parcel {
    /// The same node, if the other party is the coordinator.
    pub from: Node,
    pub to: Node,
    pub message: Message,
    /// The two copies have begun another session since it was sent.
    pub is_from_old_session: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Fence {
        epoch: u8,
        claimant: u8,
    },
    Fenced {
        epoch: u8,
        standing: Standing,
    },
    Append(Append),
    Ack(Ack),
    /// A swap, or else a read.
    Ask(Option<Swap>),
    Reply(Reply),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Append {
    /// The leader's log, up to the last entry that is sent.
    pub log: Log,
    pub commit: u8,
    pub published_end: Option<u8>,
    pub probes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reply {
    pub asked: Option<Swap>,
    pub record: Record,
    pub noted_commit: u8,
}

impl World {
    pub fn exchange(
        &mut self,
        scenario: &Scenario,
        from: Node,
        to: Node,
        message: Message,
        fate: Fate,
    ) {
        let request = Parcel {
            from,
            to,
            message,
            is_from_old_session: false,
        };
        if fate == Fate::RequestHeld {
            return self.hold(request);
        }
        match (self.receive(scenario, request), fate) {
            (Some(answer), Fate::Answered) => drop(self.receive(scenario, answer)),
            (Some(answer), Fate::AnswerHeld) => self.hold(answer),
            _ => {}
        }
    }

    fn hold(&mut self, parcel: Parcel) {
        match parcel.from == parcel.to {
            true => self.left.coordinator_delays -= 1,
            false => self.left.delays -= 1,
        }
        self.held.push(parcel);
    }

    pub fn release(&mut self, scenario: &Scenario, index: usize) {
        let parcel = self.held.remove(index);
        let answer = self.receive(scenario, parcel);
        // A copy has one request out at a time, so it has given up on one that was held.
        if let Some(answer) = answer.filter(|_| !matches!(parcel.message, Message::Ask(_))) {
            self.receive(scenario, answer);
        }
    }

    fn receive(&mut self, scenario: &Scenario, parcel: Parcel) -> Option<Parcel> {
        let Parcel { from, to, .. } = parcel;
        let mut answer = None;
        match parcel.message {
            Message::Fence { epoch, claimant } => {
                answer = self.take_fence(to, (from, claimant), epoch);
            }
            Message::Fenced { epoch, standing } => self.take_standing(to, from, epoch, standing),
            Message::Append(_) if parcel.is_from_old_session => {}
            Message::Append(append) => answer = self.take_append(to, from, append),
            Message::Ack(ack) => self.take_ack(scenario, parcel, ack),
            Message::Ask(swap) => answer = Some(self.serve(swap)),
            Message::Reply(reply) => self.take_reply(scenario, to, reply),
        }
        answer.map(|message| Parcel {
            from: to,
            to: from,
            message,
            ..parcel
        })
    }

    pub fn awaits_coordinator(&self, node: Node) -> bool {
        (self.held.iter()).any(|it| it.to == node && matches!(it.message, Message::Reply(_)))
    }
}
