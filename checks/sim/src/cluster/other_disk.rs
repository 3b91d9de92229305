//! A node's second disk. Only the times of its log writes exist, which is all that failover sees of it.

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Health, LogWrite, NodeId};

use super::process::Local;
use super::world::Cluster;

const ITS_DATABASE: DatabaseId = DatabaseId(u32::MAX);

#[derive(Default)]
pub(super) struct OtherDisk {
    gauges: Health,
    write_time: Option<Duration>,
    write: Option<LogWrite>,
}

impl Cluster {
    /// Another database writes its log there without a pause, until the process ends or `None` is given.
    pub fn slow_other_disk(&mut self, node: NodeId, write_time: Option<Duration>) {
        let process = self.process(node);
        process.pacer.gauge_apart();
        process.other_disk.write_time = write_time;
        if process.other_disk.write.is_none() {
            self.write_to_other_disk(node);
        }
    }

    pub(super) fn write_to_other_disk(&mut self, node: NodeId) {
        let now = self.nodes[node].clock.read(self.now).monotonic;
        let process = self.process(node);
        let (health, disk) = (process.pacer.health(), &mut process.other_disk);
        if let Some(write) = disk.write.take() {
            write.end(now);
        }
        if let Some(write_time) = disk.write_time {
            health.note_disk_of(ITS_DATABASE, &disk.gauges);
            disk.write = Some(health.begin_log_write(ITS_DATABASE, now));
            self.tell(node, write_time, Local::OtherDiskWrite);
        }
    }
}
