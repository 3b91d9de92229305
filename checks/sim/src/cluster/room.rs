//! Whether a copy may give up precautions now (I9): its alarm for room stands, and has a cause.

use candor_disk::{Disk, FileKind, Request, SegmentName};
use candor_replica::NodeId;

use super::world::Cluster;

/// Precautions must leave this share of a disk for mail.
const MAIL_ROOM_PERCENT: u64 = 5;

/// What one process has met.
#[derive(Default)]
pub(super) struct Room {
    pub is_alarmed: bool,
    /// A segment has failed, and none has been completed since.
    pub has_failed_segment: bool,
    kept_bytes: u64,
}

impl Cluster {
    /// Called after each patrol, which is when an alarm ends.
    pub(super) fn review_alarm_for_room(&mut self, node: NodeId) {
        if self.process(node).room.is_alarmed {
            let stands = (self.status(node)).is_some_and(|it| it.kept_log.alarm.is_some());
            self.process(node).room.is_alarmed = stands;
        }
    }

    /// Called whenever the store may have changed.
    pub(super) fn is_out_of_room(&mut self, node: NodeId) -> bool {
        let process = self.process(node);
        let kept_bytes = (process.replica()).map_or(0, |it| it.store().segment_bytes().all);
        let (room, gauge) = (&mut process.room, process.pacer.space());
        let had_failed = room.has_failed_segment;
        room.has_failed_segment &=
            kept_bytes <= std::mem::replace(&mut room.kept_bytes, kept_bytes);
        if !room.is_alarmed || had_failed {
            return room.is_alarmed;
        }
        let Some((size, spare)) = gauge.disk().zip(gauge.spare_bytes()) else {
            return false;
        };
        let disk = self.disk(node).inner();
        let lengths = self.segment_files(node).map(|(file, ..)| disk.length(file));
        let kept: u64 = lengths.map(|it| it.expect("memory does not fail")).sum();
        // A disk that drops writes has shorter segments than the copy can know.
        let was_misled = self.liars.is_suspect(node) && self.sources.has_segment_cut_short(node);
        let kept = kept.max(u64::from(was_misled) * kept_bytes);
        let percent = size.total_bytes / 100;
        let budget = percent * u64::from(self.swarm.repair.kept_log_percent);
        // Old precautions go while there is still room for the next.
        let next = self.swarm.config.window_bytes().max(budget / 16);
        kept + next > budget || spare < percent * MAIL_ROOM_PERCENT + next
    }

    pub(super) fn list_segments_at_opening(&mut self, node: NodeId) {
        let found = self.disk(node).inner().segments(self.swarm.config.database);
        (self.sources).note_segments_at_opening(node, &found.expect("memory does not fail"));
    }

    /// Called with each request that the disk has confirmed.
    pub(super) fn look_for_short_segment(&mut self, node: NodeId, request: &Request) {
        if let Request::Write { offset, data, .. } = request
            && let FileKind::Segment(name) = request.file().kind
        {
            let end = offset + data.iter().map(|it| it.len() as u64).sum::<u64>();
            let length = self.disk(node).inner().length(request.file());
            if length.expect("memory does not fail") < end {
                self.sources.note_cut_short(node, name);
            }
        }
    }

    /// As another program would, while the node is down.
    pub fn lose_segment(&mut self, node: NodeId, name: SegmentName) {
        let file = self.file(FileKind::Segment(name));
        (self.disk(node).inner().remove(file)).expect("memory does not fail");
        self.sources.note_cut_short(node, name);
    }

    pub(super) fn note_failure_in(&mut self, node: NodeId, file: FileKind) {
        self.process(node).room.has_failed_segment |= file.is_segment();
    }
}
