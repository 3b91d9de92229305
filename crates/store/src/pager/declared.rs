//! Pages that the log only *declares*: it has their version and checksum, but not their bytes.
//!
//! Such a page is like a pending one whose patch may be at hand. It is written only once its record
//! is committed (I3), and a copy that was not supplied with it gets it by repair (I8).

use std::collections::VecDeque;

use roaring::RoaringBitmap;

use super::Pager;
use super::redo::{OnDisk, Redo};
use crate::change::Change;
use crate::outbox::Outbox;
use crate::{Damage, Lsn, PageId, Position, VerifiedPage};

#[derive(Default)]
pub(crate) struct Declared {
    /// In the log's order. An earlier epoch's may be on no disk at all, so they are left out.
    unwritten: VecDeque<(Lsn, PageId)>,
    /// The last record that declared any.
    pub latest: Lsn,
    /// Since the last checkpoint. Reading these back would be in vain: the log cannot rebuild them.
    pub changed: RoaringBitmap,
}

impl Pager {
    pub(super) fn apply_declared(
        &mut self,
        change: &Change,
        image: Option<VerifiedPage>,
        recovered: bool,
        out: &mut Outbox,
    ) {
        let page = change.page;
        self.declared.unwritten.push_back((change.version, page));
        self.declared.latest = change.version;
        self.declared.changed.insert(page.0);
        let was_damaged = self.take_damaged(page).is_some();
        self.backlog.take(page);
        match image.filter(|image| image.checksum() == change.checksum) {
            Some(image) if was_damaged => self.heal(page, Some(image), out),
            Some(image) => {
                self.pending.remove(page.0);
                let mut redo = Redo::new(OnDisk::Bad, Some(image));
                redo.due = true;
                self.backlog.put(page, redo);
            }
            // This disk probably has it. Reading it will tell.
            None if recovered => drop(self.pending.insert(page.0)),
            None => {
                self.pending.insert(page.0);
                let found = self.map.epochs.lsn(change.previous);
                self.mark_damaged(self.fault(page, change.version, Damage::Stale { found }));
            }
        }
    }

    pub fn has_unwritten_declared(&self) -> bool {
        !self.declared.unwritten.is_empty()
    }

    /// If more declared pages have been written since the last call: how far all of them are.
    pub fn declared_written_further(&mut self) -> Option<Position> {
        let before = self.declared.unwritten.front()?.0;
        while let Some(&(version, page)) = self.declared.unwritten.front() {
            let is_wanted =
                version.epoch == self.applied.last.epoch && self.map.version(page) == version;
            if is_wanted && (self.pending.contains(page.0) || self.backlog.get(page).is_some()) {
                return (version > before).then_some(version.position);
            }
            self.declared.unwritten.pop_front();
        }
        Some(self.applied.position)
    }
}
