//! Tries to rebuild a page from all that the three disks hold, without the store's help.
//! A run may end with a lost page only if this fails too.

use candor_disk::{BLOCK_BYTES, Disk, FileId, FileKind};
use candor_replica::NodeId;
use candor_store::{PAGE_BYTES, PageId, Position, reseal};

use super::world::{Cluster, NODES};
use crate::store::format::{self, PageChange};

impl Cluster {
    /// # Panics
    /// If an image on some disk, and the records that the disks have between them, give the page.
    pub(super) fn assert_no_log_can_rebuild(&self, page: PageId) {
        let version = self.replica(NODES[0]).store().version(page);
        // Newest first.
        let mut changes: Vec<PageChange> = Vec::new();
        let mut position = version.position;
        while let Some(change) =
            (NODES.iter()).find_map(|&node| self.change_on_disk(node, position, page))
        {
            position = change.previous;
            changes.push(change);
            if changes[changes.len() - 1].is_fresh {
                break;
            }
        }
        for node in NODES {
            let mut bases = vec![vec![0; PAGE_BYTES], self.page_on_disk(node, page).to_vec()];
            bases.extend(self.saved_images(node));
            for mut image in bases {
                let was_right = format::whole_page(&image) == Some((page, version));
                changes
                    .iter()
                    .rev()
                    .for_each(|change| change.apply(&mut image));
                format::write_page_header(&mut image, page, version);
                reseal(&mut image, self.swarm.config.identity);
                let is_right =
                    (changes.first()).is_some_and(|last| image.starts_with(&last.checksum));
                assert!(
                    !is_right && !was_right,
                    "needless loss: page {page} at {version} follows from what node {node} holds and {} records",
                    changes.len(),
                );
            }
        }
    }

    pub(super) fn segment_files(&self, node: NodeId) -> impl Iterator<Item = (FileId, u64, u64)> {
        let names = self.disk(node).inner().segments(self.swarm.config.database);
        let names = names.expect("memory does not fail").into_iter();
        names.map(|name| (self.file(FileKind::Segment(name)), name.start, name.end))
    }

    fn saved_images(&self, node: NodeId) -> Vec<Vec<u8>> {
        let disk = self.disk(node).inner();
        let files = self
            .segment_files(node)
            .filter(|(_, start, end)| start == end);
        let contents = files.map(|(file, ..)| {
            let length = disk.length(file).expect("memory does not fail");
            format::read(disk, file, 0, length as usize)
        });
        let images = |bytes: candor_disk::Buffer| {
            Vec::from_iter(bytes.chunks_exact(PAGE_BYTES).map(<[u8]>::to_vec))
        };
        contents.flat_map(images).collect()
    }

    /// What the committed record at `position` does to the page, if this disk has that record whole.
    fn change_on_disk(&self, node: NodeId, position: Position, page: PageId) -> Option<PageChange> {
        let (config, disk, block) = (
            &self.swarm.config,
            self.disk(node).inner(),
            BLOCK_BYTES as u64,
        );
        let (first, skipped) = (position.0 / block * block, (position.0 % block) as usize);
        let read = |file, offset_of: &dyn Fn(u64) -> u64| {
            let mut bytes = Vec::new();
            let is_enough = |bytes: &[u8]| {
                let record = bytes.get(skipped..).filter(|it| it.len() >= BLOCK_BYTES);
                record.is_some_and(|it| {
                    it.len() >= format::length(it).min(config.max_record_bytes() as usize)
                })
            };
            while !is_enough(&bytes) {
                let offset = offset_of(first + bytes.len() as u64);
                bytes.extend_from_slice(&format::read(disk, file, offset, BLOCK_BYTES));
            }
            let (lsn, change) = format::change_in_record(&bytes[skipped..], page)?;
            (lsn.position == position && self.logs.is_committed(lsn)).then_some(change)
        };
        let in_segment = || {
            let mut files = self
                .segment_files(node)
                .filter(|&(_, start, end)| (start..end).contains(&position.0));
            files.find_map(|(file, start, _)| read(file, &|at| at - start / block * block))
        };
        read(self.file(FileKind::Log), &|at| at % config.log_bytes).or_else(in_segment)
    }
}
