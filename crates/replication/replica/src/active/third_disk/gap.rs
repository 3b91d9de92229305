//! Log that two disks have committed is sent to a third as soon as there is one.
//!
//! If the two forget some of it, a stand-in's later log could be joined to no copy's. The gap is filled
//! beside the new records, one batch at a time, so that new mail has its third disk at once.

use std::ops::Range;
use std::time::Duration;

use candor_store::{Position, ReadId, Record};

use super::failures::FAILS_AFTER;
use crate::NodeId;
use crate::active::Active;
use crate::context::{Context, Reader};
use crate::stand_in::Request;

/// This is also how the active learns that a full disk has room again.
const TRY_REFUSING_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Gap {
    /// It spans all the committed log of this epoch that no third disk has.
    missing: Range<Position>,
    batch: Option<Batch>,
    refused: Option<(NodeId, Duration)>,
}

struct Batch {
    node: NodeId,
    reading: Option<ReadId>,
    since: Duration,
}

impl Gap {
    pub fn is_empty(&self) -> bool {
        self.missing.is_empty()
    }

    /// All committed log before this has had a third disk.
    pub fn start(&self) -> Option<Position> {
        (!self.is_empty()).then_some(self.missing.start)
    }

    pub fn widen(&mut self, by: Range<Position>) {
        if !by.is_empty() {
            self.missing = self.start().unwrap_or(by.start)..by.end;
        }
    }

    pub fn close_up_to(&mut self, position: Position) {
        self.missing.start = self.missing.start.max(position);
    }

    /// For any answer of a third disk, be it to a batch or to new records.
    pub fn saved(&mut self, node: NodeId, range: Option<Range<Position>>, now: Duration) {
        match range {
            Some(range) if range.contains(&self.missing.start) => self.close_up_to(range.end),
            Some(_) => return,
            None => self.refused = Some((node, now)),
        }
        self.batch.take_if(|it| it.node == node);
    }

    pub fn forget_batch_of(&mut self, node: NodeId) {
        self.batch.take_if(|it| it.node == node);
    }
}

impl Active {
    pub(super) fn fill_gap(&mut self, cx: &mut Context) {
        let gap = &mut self.third.gap;
        // What has left the ring reaches the third copy by a seed.
        gap.close_up_to(cx.store.log_start());
        let is_over = |it: &mut Batch| cx.since(it.since) >= FAILS_AFTER;
        if let Some(Batch { node, reading, .. }) = gap.batch.take_if(is_over)
            && reading.is_none()
            && !gap.is_empty()
        {
            self.third.failures.note_silence(node);
        }
        let (Some(from), None) = (gap.start(), &gap.batch) else {
            return;
        };
        let refused_lately = (gap.refused).is_some_and(|it| cx.since(it.1) < TRY_REFUSING_EVERY);
        if let Some(node) = self.node_to_fill_gap(cx)
            && !(refused_lately && self.third.failures.is_refusing(node))
            && let Some(id) = cx.read_log(Reader::Gap, from)
        {
            let (reading, since) = (Some(id), cx.now);
            self.third.gap.batch = Some(Batch {
                node,
                reading,
                since,
            });
        }
    }

    /// A copy that follows fetches the log by itself. Nodes that refuse take turns.
    pub(super) fn node_to_fill_gap(&self, cx: &Context) -> Option<NodeId> {
        self.third.gap.start()?;
        let (third, in_ackers_place) = (&self.third, self.stand_in_for_acker(cx));
        let is_fit = |node: &NodeId| {
            let is_busy = third.feeds.get(node).is_some_and(|it| it.owes_answer());
            Some(*node) != in_ackers_place
                && !third.failures.is_silent(*node)
                && !(is_busy && cx.suspects(*node))
                && self.feeds.get(node).is_none_or(|it| it.ack.is_none())
        };
        let nodes = self.usable_stand_ins(cx).into_iter();
        let nodes = nodes.chain(self.unnamed_nodes(cx)).filter(is_fit);
        nodes.min_by_key(|&node| {
            let has_had_turn = third.gap.refused.is_some_and(|it| node <= it.0);
            (third.failures.is_refusing(node)).then_some((has_had_turn, node))
        })
    }

    pub fn gap_read(&mut self, cx: &mut Context, id: ReadId, records: Option<Vec<Record>>) {
        let (active, gap) = ((self.epoch(), cx.instance), &mut self.third.gap);
        let Some(batch) = gap.batch.as_mut().filter(|it| it.reading == Some(id)) else {
            return;
        };
        let Some(records) = records else {
            // This disk has lost that log, so it too reaches the third copy by a seed.
            return *gap = Gap::default();
        };
        (batch.reading, batch.since) = (None, cx.now);
        let records = records.iter().filter(|it| it.position() < gap.missing.end);
        let save = Request::Save {
            active,
            records: records.map(|it| it.bytes().clone()).collect(),
            may_give_way: false,
        };
        cx.ask_stand_in(batch.node, save);
    }
}
