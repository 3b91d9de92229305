//! How a candidate gets the records that its own log lacks, from copies and stand-ins.

use std::time::Duration;

use candor_store::{Epoch, Lsn, Position, Record, Run};

use super::{Candidate, Outcome};
use crate::context::{Context, Reader};
use crate::stand_in::{Answer, Request};
use crate::{Message, NodeId, WaitReason, Waiting};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    StandIn(NodeId),
    Copy(NodeId),
}

pub(super) struct Fetch {
    source: Source,
    from: Position,
    /// The chain that the records must lie on.
    chain: Vec<Run>,
    pub asked_at: Duration,
}

impl Candidate {
    pub fn hear_stand_in(&mut self, cx: &Context, node: NodeId, answer: Answer) {
        match answer {
            Answer::Holds { asker, holding } if asker == (self.claim.epoch, cx.instance) => {
                self.stand_ins.hear(node, holding);
            }
            Answer::Log { from, records } => {
                // It may hold log of a fork that used the same epoch.
                let mut end = cx.store.end();
                let follows = |it: &Record| it.follows(&std::mem::replace(&mut end, it.end()));
                let records = cx.parse(records).take_while(follows).collect();
                self.take_records(Source::StandIn(node), from, records);
            }
            _ => {}
        }
    }

    pub fn fetched(&mut self, copy: NodeId, from: Position, records: Vec<Record>) {
        self.take_records(Source::Copy(copy), from, records);
    }

    fn take_records(&mut self, source: Source, from: Position, records: Vec<Record>) {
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

    /// Islands, and the log on stand-ins, end at the records that nobody could produce.
    pub(super) fn cut_at_dead_ends(&mut self) {
        let on_copies = self.heard.values_mut().map(|it| &mut it.islands);
        let on_stand_ins = self.stand_ins.holdings.values_mut().map(|it| &mut it.runs);
        for islands in on_copies.chain(on_stand_ins) {
            for island in islands.iter_mut() {
                for &(epoch, position) in &self.dead_ends {
                    if covers(island, epoch, position) {
                        island.end = position;
                    }
                }
            }
            islands.retain(|island| island.start < island.end);
        }
    }

    pub(super) fn fetch(
        &mut self,
        cx: &mut Context,
        chain: Vec<Run>,
        epoch: Epoch,
        from: Position,
    ) -> Outcome {
        let holds = |runs: &[Run]| runs.iter().any(|run| covers(run, epoch, from));
        let copies = self.heard.iter();
        let copies = copies.filter(|(_, its)| holds(&its.runs) || holds(&its.islands));
        let stand_ins = (self.stand_ins.holdings.iter()).filter(|(_, its)| holds(&its.runs));
        let source = (copies.map(|(&node, _)| (node, Source::Copy(node))))
            .chain(stand_ins.map(|(&node, _)| (node, Source::StandIn(node))))
            .filter(|&(_, source)| !self.lacking.contains(&(source, from)))
            .max_by_key(|&(node, source)| (cx.up.contains(&node), !cx.suspects(node), source))
            .map(|(_, source)| source);
        let Some(source) = source else {
            // A copy whose unbroken log goes further has applied those records, and can lead.
            let holders = self.heard.iter().filter(|(_, its)| holds(&its.runs));
            let nodes = Vec::from_iter(holders.map(|(&node, _)| node));
            if nodes.iter().any(|it| self.claim.copies.contains(it)) {
                return Outcome::GaveUp("no copy can send it the log that it lacks");
            }
            // That of a closing move cannot.
            if !nodes.is_empty() {
                let reason = WaitReason::OnlyOnNewCopy;
                self.waiting = Some(Waiting { reason, nodes });
                self.stand_ins.ask_every_node(cx, &self.claim, true);
                self.keep_claim(cx);
                return Outcome::Working;
            }
            if self.dead_ends.contains(&(epoch, from)) {
                return Outcome::GaveUp("the copies' logs contradict each other");
            }
            self.dead_ends.push((epoch, from));
            return Outcome::Working;
        };
        match source {
            Source::Copy(node) if node == cx.me => drop(cx.read_log(Reader::Itself, from)),
            Source::Copy(node) => cx.send(node, Message::FetchLog { from }),
            Source::StandIn(node) => {
                let position = from;
                cx.ask_stand_in_by_any_way(node, Request::Fetch(Lsn { epoch, position }));
            }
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

pub(super) fn epoch_at(chain: &[Run], position: Position) -> Option<Epoch> {
    let run = chain
        .iter()
        .find(|run| (run.start..run.end).contains(&position));
    run.map(|run| run.epoch)
}
