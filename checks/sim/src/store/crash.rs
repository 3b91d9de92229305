//! Crashes, and starting again.

use candor_disk::{BLOCK_BYTES, CutWrite, Disk, FileKind, SECTOR_BYTES};
use candor_store::{Event, OpenMode, PAGE_BYTES, PageCache, Position, Step, Store, StoreError};
use rand::RngExt;

use super::device::page_at;
use super::roles::Leader;
use super::swarm::Action;
use super::world::World;
use super::{Path, format};
use crate::chance::spread;

const MAX_STARTS: usize = 10_000;
const MAX_STEPS_TO_STOP: usize = 100_000;

impl World {
    pub fn is_time_for_aimed_crash(&mut self) -> bool {
        !self.is_auditing
            && !self.sync_has_failed
            && self.device.is_saving_checkpoint()
            && self.random.random_bool(self.swarm.aimed_crashes)
    }

    pub fn crash(&mut self) {
        if self.device.is_saving_checkpoint() {
            self.totals.hit(Path::CrashInCheckpoint);
        }
        self.stop_process();
        // The exam is slow, and has most to say about a disk that has told no lie.
        if !self.device.explains(FileKind::Pages) || self.random.random() {
            self.examine_lone_copy();
        }
        self.lead_on_without_subject();
        self.restart(OpenMode::Existing);
    }

    fn stop_process(&mut self) {
        self.device.forget_requests();
        self.device.disk.full(false);
        if self.random.random_bool(0.6) {
            let writes = self.device.disk.power_cut().expect("memory does not fail");
            self.note_torn_pages(&writes);
            self.totals.hit(Path::PowerCut);
        } else {
            self.device.disk.lose_cache();
            self.totals.hit(Path::Kill);
        }
        self.device.note_damaged_files();
    }

    fn note_torn_pages(&mut self, writes: &[CutWrite]) {
        for write in writes.iter().filter(|w| w.file.kind == FileKind::Pages) {
            let end = write.offset + (write.survived.len() * SECTOR_BYTES) as u64;
            for offset in (write.offset..end).step_by(PAGE_BYTES) {
                self.evidence.undone.insert(page_at(offset));
                let disk = self.device.disk.inner();
                match format::is_torn(&format::read(disk, write.file, offset, PAGE_BYTES)) {
                    true => self.evidence.torn.insert(page_at(offset)),
                    false => self.evidence.torn.remove(&page_at(offset)),
                };
            }
        }
    }

    fn lead_on_without_subject(&mut self) {
        if matches!(self.leader, Leader::Peer(_)) {
            for _ in 1..spread(&mut self.random, 1, 400) {
                self.start_write();
                self.commit();
            }
        }
    }

    /// After a failed sync the store wakes its jobs to refuse them, and acknowledges nothing more,
    /// however its other requests end.
    pub fn restart_after_failure(&mut self) {
        let marks = |store: &Store| {
            (
                store.end(),
                store.durable(),
                store.applied(),
                store.checkpoint(),
            )
        };
        let before = marks(&self.subject);
        for step in 0.. {
            if self.device.is_idle() && self.jobs.is_empty() {
                break;
            }
            assert!(step < MAX_STEPS_TO_STOP, "hang: {:?}", self.jobs);
            use Action::{Commit, Deliver, Execute, ResumeJob, Tick};
            for action in [Execute, Deliver, ResumeJob, Commit, Tick] {
                self.act(action);
            }
        }
        self.act(Action::StartRead);
        self.act(Action::StartWrite);
        assert_eq!(marks(&self.subject), before, "progress after a failed sync");
        self.totals.hit(Path::StoppedByFailedSync);
        self.crash();
    }

    pub fn restart(&mut self, mode: OpenMode) {
        self.cache = PageCache::new(self.swarm.cache_bytes);
        self.subject = self.open(mode);
        self.device.begin_run();
        self.jobs.clear();
        (self.evidence.undone).extend(std::mem::take(&mut self.device.undone_pages).keys());
        self.evidence.reported.clear();
        self.repairs.held_back.clear();
        (self.last_checkpoint, self.sync_has_failed) = (0, false);

        let end = self.subject.end().position;
        self.history.model_at(self.subject.end());
        self.evidence.check_survival(end, &self.device);
        self.note_lost_tail(self.common_point().position);
        self.stand_in_for_peers();
        let mut map_is_damaged = false;
        // Findings come first, before the store does anything.
        while let Some(event) = self.subject.poll() {
            let Event::Finding(finding) = event else {
                self.handle(event);
                break;
            };
            self.evidence.found_at_start(&finding, end, &self.device);
            map_is_damaged |= matches!(finding.file.kind, FileKind::MapA | FileKind::MapB);
        }
        if map_is_damaged && self.subject.checkpoint().position > Position::START {
            self.totals.hit(Path::OlderMapUsed);
        }
        match self.leader {
            Leader::Peer(_) => self.drop_divergent_tail(),
            Leader::Subject | Leader::Vacant => self.elect(),
        }
        self.poll();
    }

    /// The witness has every commit, so the subject need not keep what it could not read.
    fn stand_in_for_peers(&mut self) {
        let (config, block_bytes) = (self.swarm.config, BLOCK_BYTES as u64);
        let block = self.subject.checkpoint().position.0 / block_bytes;
        let damage = self
            .device
            .disk
            .ledger()
            .damaged(config.file(FileKind::Log));
        let is_damaged =
            (damage.iter()).any(|it| it.offset == block * block_bytes % config.log_bytes);
        self.subject.resume_checkpoints();
        if is_damaged || self.subject.needs_last_block() {
            self.evidence.log_built_on.insert(block);
        }
        self.subject.give_up_last_block();
    }

    fn note_lost_tail(&mut self, end: Position) {
        let lost = end..self.evidence.ever_applied;
        if !lost.is_empty() {
            let is_explained = self.device.explains(FileKind::Log);
            assert!(is_explained, "lost data: the applied log {lost:?}");
            (self.evidence.beyond_lost_tail).extend(self.history.pages_changed(lost));
            (self.evidence.undone).extend(&self.evidence.beyond_lost_tail);
            self.totals.hit(Path::LogTailLost);
        }
    }

    fn open(&mut self, mut mode: OpenMode) -> Store {
        for _ in 0..MAX_STARTS {
            let damaged_kind = match self.try_to_open(mode) {
                Some(Ok(store)) => {
                    self.totals
                        .add(Path::Salvaged, usize::from(mode == OpenMode::Salvage));
                    let pages = self.swarm.config.file(FileKind::Pages);
                    let length = self.device.disk.length(pages).expect("lengths do not fail");
                    self.evidence.salvaged_with_pages |= mode == OpenMode::Salvage && length > 0;
                    return store;
                }
                None | Some(Err(StoreError::Disk(_))) => continue,
                Some(Err(error)) if mode == OpenMode::Salvage => panic!("no salvage: {error}"),
                Some(Err(StoreError::Absent(_))) => FileKind::Root,
                Some(Err(StoreError::Damaged(finding))) => finding.file.kind,
                Some(Err(error)) => panic!("false alarm: {error}"),
            };
            let is_justified = self.device.explains(damaged_kind);
            assert!(is_justified, "false alarm: {damaged_kind:?} is beyond use");
            mode = OpenMode::Salvage;
        }
        panic!("hang: the store never opens");
    }

    /// `None` if a crash came first.
    fn try_to_open(&mut self, mode: OpenMode) -> Option<Result<Store, StoreError>> {
        let mut step = Store::open(self.swarm.config, self.cache.clone(), mode);
        let crashes_after = (self.random.random_bool(self.swarm.aimed_crashes * 10.0))
            .then(|| self.random.random_range(0..25));
        for requests in 0.. {
            match step {
                Step::Done(result) => return Some(result),
                Step::Io(..) if Some(requests) == crashes_after => break,
                Step::Io(request, routine) => {
                    step = routine.resume(self.device.execute_for_recovery(request));
                }
            }
        }
        self.totals.hit(Path::CrashInRecovery);
        // A power cut may take a misdirected first root off the ledger, and leave its file long.
        self.device.note_damaged_files();
        self.stop_process();
        None
    }
}
