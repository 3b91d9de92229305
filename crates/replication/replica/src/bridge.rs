//! What a copy does before it takes a seed.
//!
//! A seed discards this copy's log, islands and all, and leaves it to the leader to have their
//! effect. The leader may have lost pages without knowing, so the ring's log goes only by the usual
//! rule: once its pages are read back, or it is in segments (I9).
//!
//! If the leader is known to lack pages, the copy first follows the seed's history as far as the
//! copies' logs go between them, which brings its own pages up to date. Then it saves the whole ring.

use std::collections::VecDeque;
use std::time::Duration;

use candor_store::{Lsn, MapImage, Position, Record};

use crate::context::{Context, Reader};
use crate::{Message, NodeId};

const ANSWER_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Bridge {
    pub seed: MapImage,
    leader_lacks_pages: bool,
    fetched: VecDeque<Record>,
    /// The copies that may have the next record. The first is the one to ask.
    sources: VecDeque<NodeId>,
    asked_at: Option<Duration>,
}

impl Bridge {
    /// The store's log must be a prefix of the seed's history.
    pub fn new(cx: &Context, seed: MapImage, leader_lacks_pages: bool) -> Self {
        Self {
            seed,
            leader_lacks_pages,
            fetched: VecDeque::new(),
            sources: all_copies(cx, cx.me),
            asked_at: None,
        }
    }

    pub fn fetched(&mut self, cx: &Context, source: NodeId, from: Position, records: Vec<Record>) {
        if from != cx.store.end().position || !self.fetched.is_empty() {
            return;
        }
        let mut end = cx.store.end();
        for record in records {
            if !record.follows(&end) || !self.seed.includes(record.lsn()) {
                break;
            }
            end = record.end();
            self.fetched.push_back(record);
        }
        if self.fetched.is_empty() {
            self.asked_at
                .take_if(|_| self.sources.front() == Some(&source));
            self.sources.retain(|&node| node != source);
        } else {
            (self.sources, self.asked_at) = (all_copies(cx, source), None);
        }
    }

    /// Returns true once the seed may be taken.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        if !self.leader_lacks_pages {
            cx.store.set_draining(true);
            return cx.store.is_drained();
        }
        let has_all_log = self.extend_log(cx) && cx.store.applied() == cx.store.end();
        cx.saves_ring = has_all_log && !cx.store.log_only_in_ring().is_empty();
        has_all_log && !cx.saves_ring
    }

    /// Returns true once the log goes as far as it can.
    fn extend_log(&mut self, cx: &mut Context) -> bool {
        if cx.append(&mut self.fetched).is_err() {
            return true;
        }
        let from = cx.store.end().position;
        cx.store.commit(from);
        if from >= self.seed.point().position {
            return true;
        }
        let is_awaiting = (self.asked_at).is_some_and(|at| cx.since(at) < ANSWER_PATIENCE);
        if is_awaiting || !self.fetched.is_empty() {
            return false;
        }
        let silent = self.asked_at.take().and_then(|_| self.sources.pop_front());
        // Records that may be on no other disk are given up only when every copy has said no.
        if self.would_discard_history(cx) {
            self.sources.extend(silent);
        } else {
            self.sources.retain(|node| cx.up.contains(node));
        }
        match self.sources.front() {
            None => return true,
            Some(&node) if node == cx.me => drop(cx.read_log(Reader::Itself, from)),
            Some(&node) => cx.send(node, Message::FetchLog { from }),
        }
        self.asked_at = Some(cx.now);
        false
    }

    fn would_discard_history(&self, cx: &Context) -> bool {
        cx.store.islands().iter().any(|island| {
            self.seed.includes(Lsn {
                epoch: island.epoch,
                position: island.start,
            })
        })
    }
}

fn all_copies(cx: &Context, first: NodeId) -> VecDeque<NodeId> {
    let others = (cx.peers().into_iter().chain([cx.me])).filter(|&node| node != first);
    [first].into_iter().chain(others).collect()
}
