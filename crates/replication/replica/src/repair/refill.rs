//! Fetches from the peers the records that a damaged segment has lost, while they still keep them.
//! A gap that none can fill is passed over, and the scrubber's next pass finds it again.

use std::ops::Range;
use std::time::Duration;

use candor_store::{Position, Record};

use super::retention::has_room;
use super::{PEER_ANSWER_TIMEOUT, epochs_at};
use crate::Message;
use crate::context::Context;

const MAX_BYTES_A_SEGMENT: u64 = 2 << 20;

#[derive(Default)]
pub(crate) struct Refill {
    /// What is left of the gap.
    wanted: Range<Position>,
    /// They end where that begins.
    records: Vec<Record>,
    asked_at: Option<Duration>,
}

impl Refill {
    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty() && self.records.is_empty()
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if (self
            .asked_at
            .take_if(|at| cx.since(*at) > PEER_ANSWER_TIMEOUT))
        .is_some()
        {
            self.wanted.end = self.wanted.start;
        }
        let bytes = (self.records.first()).map_or(0, |it| self.wanted.start - it.position());
        if bytes >= MAX_BYTES_A_SEGMENT || (bytes > 0 && self.wanted.is_empty()) {
            if !cx.store.can_use_segments() {
                return;
            }
            let records = std::mem::take(&mut self.records);
            if has_room(cx, bytes) {
                cx.store.refill_segment(records);
            }
        }
        if self.is_idle() {
            self.wanted = cx.store.take_segment_gap().unwrap_or_default();
        }
        if !self.wanted.is_empty() && self.asked_at.is_none() {
            self.asked_at = Some(cx.now);
            for peer in cx.peers() {
                let (at, epochs) = (self.wanted.start, epochs_at(cx, [self.wanted.start]));
                cx.send(peer, Message::FetchKeptRecord { at, epochs });
            }
        }
    }

    pub fn offer(&mut self, record: &Record) {
        if !self.wanted.is_empty() && record.position() == self.wanted.start {
            (self.wanted.start, self.asked_at) = (record.end().position, None);
            self.records.push(record.clone());
        }
    }
}
