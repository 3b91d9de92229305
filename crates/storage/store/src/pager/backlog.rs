//! Every page's redo, with a count of the memory that it takes and the order to write it in.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::redo::Redo;
use crate::PageId;

#[derive(Default)]
pub(super) struct Backlog {
    pages: FxHashMap<PageId, Redo>,
    bytes: usize,
    /// Due pages that the writer has not looked at yet.
    queue: BTreeSet<PageId>,
    /// The queue is swept upwards and round, so that busy low pages cannot starve high ones.
    sweep: PageId,
}

impl Backlog {
    pub fn get(&self, page: PageId) -> Option<&Redo> {
        self.pages.get(&page)
    }

    /// In no particular order.
    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        self.pages.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Gives back the room of the pages that have been written, so that an idle copy keeps none.
    pub fn shrink(&mut self) {
        self.pages.shrink_to_fit();
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// To change a redo, take it and put it back. That keeps the count and the queue true.
    pub fn take(&mut self, page: PageId) -> Option<Redo> {
        let redo = self.pages.remove(&page)?;
        self.bytes -= redo.memory_bytes();
        if redo.due {
            self.queue.remove(&page);
        }
        Some(redo)
    }

    pub fn put(&mut self, page: PageId, redo: Redo) {
        if redo.is_empty() {
            return;
        }
        if redo.due {
            self.queue.insert(page);
        }
        self.bytes += redo.memory_bytes();
        let replaced = self.pages.insert(page, redo);
        assert!(replaced.is_none(), "a redo is taken before it is put");
    }

    pub fn make_all_due(&mut self) {
        for (&page, redo) in &mut self.pages {
            redo.due = true;
            self.queue.insert(page);
        }
    }

    /// Takes a page off the queue. It stays due, and is queued again if it is put back so.
    pub fn next_due(&mut self) -> Option<PageId> {
        let page = *(self.queue.range(self.sweep..).next()).or(self.queue.first())?;
        self.queue.remove(&page);
        self.sweep = PageId(page.0 + 1);
        Some(page)
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.bytes,
            self.pages.values().map(Redo::memory_bytes).sum()
        );
        assert!(self.pages.values().all(|redo| !redo.is_empty()));
        let is_due = |page| self.pages.get(page).is_some_and(|redo| redo.due);
        assert!(self.queue.iter().all(is_due));
    }

    pub fn is_queued(&self, page: PageId) -> bool {
        self.queue.contains(&page)
    }
}
