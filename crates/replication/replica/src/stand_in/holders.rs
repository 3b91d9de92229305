//! The stand-ins that hold log, as sources for the active's repairs (I8).
//!
//! Each tells the active every second, whether or not the record still names it. Passives get their
//! pages from the active.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use candor_store::{Lsn, Position};

use super::Request;
use crate::NodeId;
use crate::context::Context;

/// One that is in reach and has said nothing for this long holds nothing any more.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// Each answer has a whole batch of records.
const MAX_HOLES_ASKED: usize = 4;

#[derive(Default)]
pub(crate) struct LogHolders {
    nodes: BTreeMap<NodeId, Holder>,
    /// When the last of them spoke: some page was pending that not every source had failed.
    pub is_repairing: bool,
}

struct Holder {
    /// There may be gaps in it.
    log: Range<Position>,
    heard_at: Duration,
    owes_answer: bool,
}

impl LogHolders {
    pub fn answered(&mut self, node: NodeId) {
        (self.nodes.entry(node)).and_modify(|it| it.owes_answer = false);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }
}

impl Context {
    /// Returns whether it is a new source.
    pub fn note_holder(&mut self, node: NodeId, log: Range<Position>) -> bool {
        let known = self.holders.nodes.get(&node);
        let known = known.filter(|it| self.since(it.heard_at) < FORGET_AFTER);
        let is_new = known.is_none();
        let holder = Holder {
            log,
            heard_at: self.now,
            owes_answer: known.is_some_and(|it| it.owes_answer),
        };
        self.holders.nodes.insert(node, holder);
        is_new
    }

    /// Those in reach that may have the record at `position`.
    pub fn holders_of(&self, position: Position) -> impl Iterator<Item = NodeId> {
        let holders = self.holders.nodes.iter().filter(move |&(&node, its)| {
            its.log.contains(&position)
                && self.reaches(node)
                && self.since(its.heard_at) < FORGET_AFTER
        });
        holders.map(|(&node, _)| node)
    }

    /// After a rebuild. A page that stays bad is rebuilt again, and meets the same hole.
    pub fn ask_holders(&mut self, holes: &BTreeSet<Position>) {
        let held = holes
            .iter()
            .rev()
            .filter(|&&at| self.holders_of(at).next().is_some());
        for position in Vec::from_iter(held.copied().take(MAX_HOLES_ASKED)) {
            let Some(epoch) = self.store.runs_from(position).first().map(|it| it.epoch) else {
                continue;
            };
            for node in Vec::from_iter(self.holders_of(position)) {
                (self.holders.nodes.entry(node)).and_modify(|it| it.owes_answer = true);
                self.ask_stand_in(node, Request::Lend(Lsn { epoch, position }));
            }
        }
    }

    /// Whether one of them may yet supply log for a page of that version. One that is down may, until it is removed.
    pub fn awaits_holder(&self, version: Position) -> bool {
        self.holders.nodes.iter().any(|(&node, its)| {
            its.log.start <= version
                && match self.reaches(node) {
                    true => its.owes_answer && self.since(its.heard_at) < FORGET_AFTER,
                    false => self.nodes.iter().any(|it| it.id == node),
                }
        })
    }
}
