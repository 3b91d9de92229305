//! The files that a copy leaves behind when it changes disks. They supply pages until the node has
//! verified its copy. Then it deletes them, or sets them aside if they have what the database has given up.

use candor_disk::MemoryDisk;
use candor_replica::{Clearance, Contents, NodeId, ReadFiles, Verdict};
use candor_store::{OpenMode, PageCache, Store};

use super::process::Verification;
use super::world::Cluster;

impl Cluster {
    /// Stops the node, and duplicates its copy's files. It goes on with the duplicates.
    pub fn change_disk(&mut self, node: NodeId) {
        self.kill(node);
        self.story(format_args!("{node} changes disks"));
        self.nodes[node].device.old_files = Some(self.disk(node).inner().clone());
    }

    pub fn has_old_files(&self, node: NodeId) -> bool {
        self.nodes[node].device.old_files.is_some()
    }

    fn read_old_files(&self, node: NodeId, disk: &MemoryDisk) -> ReadFiles {
        let (config, disk) = (self.swarm.config, disk.clone());
        let contents =
            match Store::open(config, PageCache::new(0), OpenMode::Existing).finish(&disk) {
                _ if Contents::is_nothing_on(&disk, config.database) => Contents::Nothing,
                Ok(store) => Contents::of(&store),
                Err(_) => Contents::Unknown,
            };
        let (database, folder) = (config.database, self.nodes[node].device.folder);
        ReadFiles {
            database,
            folder,
            contents,
        }
    }

    /// The node's regular look.
    pub(super) fn look_at_old_files(&mut self, node: NodeId) {
        let Some(disk) = &self.nodes[node].device.old_files else {
            return;
        };
        let (record, own) = (self.assignment().clone(), self.status(node));
        let active =
            (self.status_told_to(node, record.active)).filter(|_| self.reaches_coordinator(node));
        let Some(clearance) =
            active.and_then(|it| Clearance::for_old_files(node, own.as_ref(), record, &it))
        else {
            return;
        };
        let files = self.read_old_files(node, disk);
        if clearance.wants_verification(node, &files.contents) {
            match &self.process(node).verification {
                Verification::Running => return,
                Verification::Done(Some(report)) if report.unrepairable == 0 => {}
                _ => return self.start_verification(node),
            }
        }
        if let Some(verdict) = self.ask_for_verdict(node, &clearance, &files) {
            self.story(format_args!("{node} has done with its old files"));
            let disk = (self.nodes[node].device.old_files.take()).expect("they were just read");
            if let Verdict::SetAside = verdict {
                self.keep_aside(node, disk);
            }
        }
    }
}
