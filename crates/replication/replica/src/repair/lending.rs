//! Two copies whose kept log has different holes lend each other records, so that both can rebuild.
//!
//! Nothing is repeated here: a page that stays bad is rebuilt again, and meets the same hole.

use std::collections::{BTreeMap, BTreeSet};

use candor_store::{Finding, Position, ReadId, Record};

use crate::context::Context;
use crate::{Message, NodeId};

const MAX_READS: usize = 16;

#[derive(Default)]
pub(crate) struct Lending {
    reads: BTreeMap<ReadId, NodeId>,
}

impl Lending {
    /// After a rebuild. Any one peer's page is better, so that must have been tried.
    pub fn ask_for_holes(cx: &mut Context, holes: &BTreeSet<Position>) {
        let mut peers = cx.peers();
        peers.retain(|peer| cx.up.contains(peer));
        for peer in peers {
            for &at in holes.iter().rev().take(MAX_READS) {
                let epochs = super::epochs_at(cx, [at]);
                cx.send(peer, Message::FetchKeptRecord { at, epochs });
            }
        }
    }

    pub fn asked(&mut self, cx: &mut Context, from: NodeId, at: Position) {
        if self.reads.len() < MAX_READS && cx.store.has_pages() {
            let id = ReadId(cx.next_id());
            self.reads.insert(id, from);
            cx.store.read_kept_record(id, at);
        }
    }

    pub fn is_reading(&self, id: ReadId) -> bool {
        self.reads.contains_key(&id)
    }

    pub fn read(&mut self, cx: &mut Context, id: ReadId, read: Result<Vec<Record>, Finding>) {
        let record = read.ok().and_then(|mut records| records.pop());
        if let Some((peer, record)) = self.reads.remove(&id).zip(record) {
            cx.send(peer, Message::KeptRecord(record.bytes().clone()));
        }
    }

    pub fn answered(cx: &mut Context, record: Record) {
        if !cx.store.pending().is_empty() {
            cx.store.borrow_record(record);
        }
    }
}
