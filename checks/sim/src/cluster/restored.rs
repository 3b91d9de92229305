//! The cluster is destroyed, and a new one is made from its archive, with a new coordinator.
//!
//! The copies are written as `candor-archive` writes them, but keep the database's identity.

use std::collections::BTreeMap;

use candor_disk::{Disk, FileKind, MemoryDisk};
use candor_store::{Epoch, LogPoint, MapDraft, OpenMode, PageCache, Store, VerifiedPage};

use super::coordinator::Coordinator;
use super::device::Device;
use super::identity::Identities;
use super::sources::Sources;
use super::world::{Cluster, NODES};

impl Cluster {
    /// The archive lacks the last `lost_records` commits. The nodes are left stopped.
    pub fn restore_from_archive(&mut self, lost_records: usize) {
        assert!(self.swarm.has_operator, "this cluster has no operator");
        self.story(format_args!("restored from the archive"));
        NODES.into_iter().for_each(|node| self.kill(node));
        let (disk, last) = self.restored_disk(lost_records);
        let cache = PageCache::new(self.swarm.cache_bytes);
        let store = Store::open(self.swarm.config, cache, OpenMode::Salvage).finish(&disk.clone());
        let first = store.expect("the copy is whole").end();
        self.logs.note_restored(last, first, self.now);
        self.mail_state.note_restored(last, first);
        for node in NODES {
            self.nodes[node].device = Device::new(&mut self.random);
            self.nodes[node].logged_version = 0;
            self.swap_disk(node, disk.clone());
        }
        (self.coordinator, self.identities) = (Coordinator::new(), Identities::default());
        (self.sources, self.was_restored) = (Sources::default(), true);
    }

    /// With the end of the log that it was made from.
    fn restored_disk(&self, lost_records: usize) -> (MemoryDisk, LogPoint) {
        let (config, log) = (self.swarm.config, self.mail_state.committed_log());
        let kept = &log[..log.len().saturating_sub(lost_records).max(1)];
        let (mut map, mut images) = (MapDraft::default(), BTreeMap::<_, VerifiedPage>::new());
        for record in kept {
            map.observe(record.lsn());
            for change in record.page_changes() {
                let image = change.redo(images.get(&change.page()), config.identity);
                images.insert(change.page(), image.expect("the whole log is there"));
                map.raise(change.page(), record.position());
            }
        }
        let (disk, last) = (MemoryDisk::new(), kept[kept.len() - 1].end());
        for (page, image) in images {
            let written = disk.write(
                config.file(FileKind::Pages),
                page.offset(),
                &[image.image().clone()],
            );
            written.expect("memory does not fail");
        }
        let epoch = Epoch(self.assignment().epoch.0 + Epoch::TIMELINE_GAP);
        let map = map.branch(last, epoch, config.identity, &[]);
        let installed = map
            .expect("it is that log's map")
            .install(config)
            .finish(&disk);
        installed.expect("memory does not fail");
        (disk, last)
    }
}
