//! Reads every page for the sake of dismissed copies, which ask whether they can be spared.
//! That no page is pending says only that no damage has been met yet.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::ReadId;
use roaring::RoaringBitmap;

use crate::NodeId;
use crate::context::Context;
use crate::repair::pass::{Pace, PageSetReader};

/// A pass may take hours, so a short silence of the asker does not end it.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct SparePass {
    /// Those that asked before the pass began: each one's ticket, and when it last asked.
    askers: BTreeMap<NodeId, (u64, Duration)>,
    pass: PageSetReader,
}

impl SparePass {
    pub fn is_idle(&self) -> bool {
        self.pass.is_done()
    }

    /// Returns whether every page has been read right since the ticket was first seen.
    pub fn asked(&mut self, cx: &Context, node: NodeId, ticket: u64) -> bool {
        let is_whole = cx.store.pending().is_empty() && cx.store.unconfirmed().is_empty();
        match self.askers.get_mut(&node) {
            Some((known, at)) if *known == ticket => {
                *at = cx.now;
                is_whole && self.pass.is_done()
            }
            _ if is_whole && cx.store.has_pages() => {
                self.askers.insert(node, (ticket, cx.now));
                let mut pages = RoaringBitmap::new();
                pages.insert_range(0..cx.store.page_count());
                self.pass.add(&pages);
                false
            }
            _ => false,
        }
    }

    /// A lost page may keep the askers waiting for weeks, after which the pass would say little.
    pub fn patrol(&mut self, cx: &Context, has_lost_page: bool) {
        (self.askers).retain(|_, (_, at)| cx.since(*at) < FORGET_AFTER && !has_lost_page);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.pass.advance(cx, Pace::Background);
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        self.pass.inspected(cx, id);
    }
}
