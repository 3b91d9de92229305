//! Rebuilding pages from an older image and the retained log.
//!
//! Each change names the one before it, so a page's history is walked backwards, and only as far as
//! needed: to a fresh start, or to an image that is at hand. The result is just a patch, and must
//! pass the same check as one from a peer (I8).

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_disk::{Buffer, FileKind};

use crate::change::Change;
use crate::envelope::Checksum;
use crate::log::BackwardReader;
use crate::page::{self, Fingerprint, Stamp};
use crate::routine::Io;
use crate::sabotage::Sabotage;
use crate::{
    Config, Lsn, PAGE_BYTES, PAYLOAD_BYTES, PageId, Payload, Position, Record, VerifiedPage,
};

/// The bytes that a page's latest changes wrote. However many those are, it takes the same memory.
pub(crate) struct Patchwork {
    wanted: Stamp,
    checksum: Option<Checksum>,
    bytes: Box<Payload>,
    is_known: Vec<bool>,
    /// Images to start from: those of other copies, one that was saved, and what the page file holds.
    bases: Vec<Buffer>,
    has_read_disk: bool,
    /// The newest of the bases that is whole and older than the wanted version.
    newest_base: Position,
    changes_left: usize,
}

impl Patchwork {
    pub fn new(wanted: Stamp, older: impl IntoIterator<Item = Bytes>, max_changes: usize) -> Self {
        let mut patchwork = Self {
            wanted,
            checksum: None,
            bytes: Box::new([0; PAYLOAD_BYTES]),
            is_known: vec![false; PAYLOAD_BYTES],
            bases: Vec::new(),
            has_read_disk: false,
            newest_base: Lsn::NEVER.position,
            changes_left: max_changes,
        };
        for image in older.into_iter().filter(|image| image.len() == PAGE_BYTES) {
            patchwork.add_base(Buffer::padded(&image));
        }
        patchwork
    }

    pub fn add_base(&mut self, image: Buffer) {
        let version = page::identify(&image, self.wanted.identity, self.wanted.page);
        if let Ok(version) = version
            && version <= self.wanted.version
        {
            self.newest_base = self.newest_base.max(version.position);
        }
        if version.is_ok() || !Sabotage::NoRottenBase.is_on() {
            self.bases.push(image);
        }
    }

    fn add_earlier(&mut self, change: &Change) {
        self.checksum.get_or_insert(change.checksum);
        for (offset, bytes) in change.spans() {
            let range = offset..offset + bytes.len();
            let targets = self.bytes[range.clone()].iter_mut();
            for ((target, is_known), &byte) in targets.zip(&mut self.is_known[range]).zip(bytes) {
                *target = if *is_known { *target } else { byte };
                *is_known = true;
            }
        }
    }

    fn over(&self, mut base: Buffer) -> Option<Buffer> {
        let ours = self.bytes.iter().zip(&self.is_known);
        for (target, (&byte, &is_known)) in page::payload_mut(&mut base).iter_mut().zip(ours) {
            *target = if is_known { byte } else { *target };
        }
        self.wanted.write(&mut base, self.checksum?);
        let is_whole = page::identify(&base, self.wanted.identity, self.wanted.page).is_ok();
        let is_foreign = self
            .wanted
            .fingerprint
            .refuses(Fingerprint::of(self.checksum?));
        (is_whole && !is_foreign).then_some(base)
    }

    /// Even a torn base may do: the changes may cover all that is wrong with it.
    fn over_bases(&self) -> Option<Buffer> {
        self.bases.iter().find_map(|base| self.over(base.clone()))
    }

    async fn read_disk(&mut self, io: &Io, config: &Config) {
        let (file, offset) = (config.file(FileKind::Pages), self.wanted.page.offset());
        if !std::mem::replace(&mut self.has_read_disk, true)
            && let Ok((image, _)) = io.read(file, offset, PAGE_BYTES).await
        {
            self.add_base(image);
        }
    }
}

/// Single changes out of records that this copy lacks, by the position of their record.
pub(crate) type LentChanges = BTreeMap<(Position, PageId), Change>;

/// The newest record goes first, so pages that were written together share one read of it.
/// It also returns the positions of the records for want of which a page failed.
pub(crate) async fn rebuild(
    io: &Io,
    config: &Config,
    mut history: BackwardReader,
    lent: LentChanges,
    pages: Vec<Patchwork>,
) -> (Vec<(PageId, Buffer)>, Vec<Position>) {
    let mut waiting = BTreeMap::<Position, Vec<Patchwork>>::new();
    let (mut rebuilt, mut holes) = (Vec::new(), Vec::new());
    for page in pages {
        let position = page.wanted.version.position;
        let is_wanted = |base: &&Buffer| VerifiedPage::check((*base).clone(), page.wanted).is_ok();
        match page.bases.iter().find(is_wanted) {
            Some(image) => rebuilt.push((page.wanted.page, image.clone())),
            None => waiting.entry(position).or_default().push(page),
        }
    }
    while let Some((position, pages)) = waiting.pop_last() {
        let record = history.record(io, config, position).await;
        let changes = record.iter().flat_map(Record::changes);
        let changes: BTreeMap<_, _> = changes.map(|change| (change.page, change)).collect();
        for mut page in pages {
            let id = page.wanted.page;
            let change = changes.get(&id).or_else(|| lent.get(&(position, id)));
            let image = match change.filter(|change| change.previous < position) {
                Some(change) if change.fresh || change.previous == Lsn::NEVER.position => {
                    page.add_earlier(change);
                    page.over(Buffer::zeroed(PAGE_BYTES))
                }
                Some(change) => {
                    page.add_earlier(change);
                    page.read_disk(io, config).await;
                    page.changes_left = page.changes_left.saturating_sub(1);
                    let is_last = page.changes_left == 0;
                    let may_fit = is_last || change.previous <= page.newest_base;
                    let image = may_fit.then(|| page.over_bases()).flatten();
                    // The newest base may be from another history, and an older one still fit.
                    if image.is_none() && !is_last {
                        waiting.entry(change.previous).or_default().push(page);
                        continue;
                    }
                    image
                }
                None => page.over_bases(),
            };
            let is_hole = record.is_none() && change.is_none();
            if image.is_none() && is_hole && holes.last() != Some(&position) {
                holes.push(position);
            }
            rebuilt.extend(image.map(|image| (id, image)));
        }
    }
    (rebuilt, holes)
}
