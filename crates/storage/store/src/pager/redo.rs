//! The changes that one page's image on disk lacks.

use candor_disk::Buffer;

use crate::change::Change;
use crate::page::{self, Stamp};
use crate::{Lsn, PAGE_BYTES, VerifiedPage};

/// What the disk should hold of a page that has changes waiting.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OnDisk {
    Exactly(Lsn),
    /// After a restart: this version, a later one, or a mix of them that a power cut left.
    AtLeast(Lsn),
    /// Nothing of use. The redo needs no disk image.
    Bad,
}

pub(super) struct Redo {
    pub on_disk: OnDisk,
    /// An image to start from, when the disk's cannot be used.
    pub base: Option<VerifiedPage>,
    /// Only the first can be fresh.
    changes: Vec<Change>,
    change_bytes: usize,
    /// The page should be written as soon as it can be.
    pub due: bool,
}

impl Redo {
    pub fn new(on_disk: OnDisk, base: Option<VerifiedPage>) -> Self {
        Self {
            on_disk,
            base,
            changes: Vec::new(),
            change_bytes: 0,
            due: false,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.change_bytes + self.base.as_ref().map_or(0, |_| PAGE_BYTES)
    }

    pub fn is_empty(&self) -> bool {
        self.base.is_none() && self.changes.is_empty()
    }

    pub fn starts_fresh(&self) -> bool {
        self.changes.first().is_some_and(|first| first.fresh)
    }

    pub fn push(&mut self, change: Change) {
        if change.fresh {
            self.forget_through(change.version);
        }
        self.change_bytes += change.memory_bytes();
        self.changes.push(change.detached());
    }

    pub fn forget_through(&mut self, version: Lsn) {
        self.base.take_if(|base| base.version() <= version);
        self.changes.retain(|change| change.version > version);
        self.change_bytes = self.changes.iter().map(Change::memory_bytes).sum();
    }

    /// The wanted version, from memory alone: rolled forward from the newest of the `known`
    /// images that lies on the page's chain, or from a fresh start.
    pub fn rebuild(
        &self,
        known: [Option<&VerifiedPage>; 3],
        wanted: Stamp,
    ) -> Option<VerifiedPage> {
        let known = known.into_iter().chain([self.base.as_ref()]).flatten();
        let newest = known.max_by_key(|image| image.version());
        if let Some(image) = newest {
            let position = image.version().position;
            if image.version() == wanted.version {
                return Some(image.clone());
            }
            if let Ok(next) = (self.changes).binary_search_by_key(&position, |c| c.previous)
                && !self.changes[next].fresh
            {
                return replay(image.to_buffer(), &self.changes[next..], wanted);
            }
        }
        let fresh = self.starts_fresh().then(|| Buffer::zeroed(PAGE_BYTES))?;
        replay(fresh, &self.changes, wanted)
    }

    /// Applies every change to bytes of any origin. That gives the wanted version from any image
    /// on the chain, and from a torn mix of them; the logged checksum rejects everything else.
    pub fn replay_over(&self, mut image: Buffer, wanted: Stamp) -> Option<VerifiedPage> {
        if self.starts_fresh() {
            image.fill(0);
        }
        replay(image, &self.changes, wanted)
    }
}

fn replay(mut image: Buffer, changes: &[Change], wanted: Stamp) -> Option<VerifiedPage> {
    let last = changes.last()?;
    for change in changes {
        change.apply(page::payload_mut(&mut image));
    }
    wanted.write(&mut image, last.checksum);
    VerifiedPage::check(image, wanted).ok()
}
