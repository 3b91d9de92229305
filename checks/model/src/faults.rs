//! Restarts, lying disks and a restored coordinator.

use crate::copy::Replica;
use crate::disk::Disk;
use crate::log::Log;
use crate::network::Message;
use crate::record::{Identity, Node, Record};
use crate::world::World;
use crate::{Mutation, Scenario};

impl World {
    /// What an honest disk may hold after a power cut.
    pub fn honest_disks(&self, me: Node) -> impl Iterator<Item = Disk> + use<> {
        let (copy, disk) = (&self[me], self[me].real_disk());
        let synced = copy.active().map_or(disk.log.end(), |active| active.synced);
        let shorter = (synced..disk.log.end()).map(move |end| Disk::holding(disk.log.until(end)));
        shorter.chain([disk])
    }

    /// A lost tail, an empty disk, an image from before the last cut, or a hole.
    pub fn lying_disks(&self, me: Node) -> impl Iterator<Item = Disk> + use<> {
        let (log, old) = (self[me].log(), self[me].before_cut);
        let shorter = (0..log.end()).map(move |end| log.until(end));
        let older = (1..=old.end()).map(move |end| old.until(end));
        let older = older.filter(move |&older| !log.starts_with(older));
        let holes = (0..log.end().saturating_sub(1)).map(move |hole| Disk::with_hole(log, hole));
        shorter.chain(older).map(Disk::holding).chain(holes)
    }

    /// Includes the first read of the coordinator, since a copy does nothing until then.
    pub fn restart(&mut self, scenario: &Scenario, me: Node, disk: Disk) {
        let disk = match scenario.has(Mutation::CutAtHole) {
            true => Disk::holding(disk.log),
            false => disk.scanned(),
        };
        let committed = disk
            .log
            .newest_first()
            .map(|entry| entry.commit)
            .max()
            .unwrap_or(0);
        let beyond = disk
            .islands()
            .filter_map(Log::last)
            .map(|entry| entry.commit);
        self[me] = Replica {
            identity: Identity {
                instance: self.next_instance(scenario, me),
                ..self[me].identity
            },
            disk,
            committed,
            known_commit: beyond.fold(committed, u8::max),
            promised: (disk.log.epoch(), None),
            trusted: scenario.has(Mutation::TrustRestartedDisk),
            has_pages: self[me].has_pages,
            saved: self[me].saved,
            is_harmed: self[me].is_harmed,
            before_cut: self[me].before_cut,
            ..Replica::default()
        };
        // What was on its way to the old process dies with its connections.
        self.held
            .retain(|it| it.to != me || matches!(it.message, Message::Ask(_)));
        if !scenario.has(Mutation::EpochFromDisk) {
            self.observe(scenario, me, self.record);
        }
    }

    pub fn are_others_harmed(&self, me: Node) -> bool {
        (self.copies.iter().enumerate()).any(|(index, copy)| index != me.index() && copy.is_harmed)
    }

    pub fn lie(&mut self, scenario: &Scenario, me: Node, disk: Disk) {
        self[me].disk = disk;
        self[me].is_harmed = true;
        if self.are_others_harmed(me) {
            self.excuse(scenario);
        }
        self.restart(scenario, me, disk);
    }

    /// What is still owed when disks lie together: the log up to the coordinator's commit positions, and
    /// if the third copy answers, as far as the disks hold every entry between them.
    fn excuse(&mut self, scenario: &Scenario) {
        let is_held = |&position: &u8| {
            let log = self.owed.until(position + 1);
            (self.copies.iter()).any(|copy| copy.disk.read(log.epoch(), position) == Some(log))
        };
        let held = (0..self.owed.end()).take_while(is_held).count() as u8;
        let found = if scenario.third_answers { held } else { 0 };
        let known = self.noted_commit.max(self.record.commit_at_drop);
        self.owed = self.owed.until(found.max(known));
    }

    pub fn restore(&mut self, scenario: &Scenario, backup: Record) {
        let is_noticed = scenario.notices_restores && !scenario.has(Mutation::BelieveRestore);
        self.replace_record(Record {
            doubted: backup.doubted || is_noticed,
            ..backup
        });
        (self.noted_commit, self.is_coordinator_harmed) = (0, true);
        // Where restores are noticed, that must be enough without the watch.
        for active in self.copies.iter_mut().filter_map(Replica::active_mut) {
            active.has_lost_watch = scenario.moves_with_two_absent && !scenario.notices_restores;
        }
        if !scenario.swaps_outlive_restores {
            self.held
                .retain(|it| !matches!(it.message, Message::Ask(_)));
        }
    }
}
