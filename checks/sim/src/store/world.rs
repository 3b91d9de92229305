//! The state of a run, and the loop that picks what happens next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::{Disk, FileKind, MemoryDisk, Operation, Request};
use candor_store::{CheckReport, Event, OpenMode, PageCache, Position};
use candor_store::{ReadId, Store};
use rand::{RngExt, SeedableRng};
use twox_hash::XxHash3_64;

use super::device::{Device, Executed, bytes_of, page_at, pages_of};
use super::evidence::Evidence;
use super::history::History;
use super::honest::Honest;
use super::jobs::Jobs;
use super::repair::Repairs;
use super::roles::Leader;
use super::swarm::{Action, Swarm};
use super::{Path, Random, Totals};
use crate::chance::{some_files, spread};

const TICK: Duration = Duration::from_millis(250);
/// More events than this from one call mean that the store is going round in circles.
const MAX_EVENTS: usize = 100_000;

pub(super) struct World {
    pub random: Random,
    pub swarm: Swarm,
    /// Counts steps.
    pub now: u64,
    clock: Duration,
    pub device: Device,
    pub cache: Arc<PageCache>,
    pub subject: Store,
    pub witness: Honest,
    pub leader: Leader,
    pub history: History,
    pub evidence: Evidence,
    pub jobs: Jobs,
    pub repairs: Repairs,
    pub last_checkpoint: u64,
    pub last_report: Option<CheckReport>,
    pub sync_has_failed: bool,
    pub is_auditing: bool,
    pub totals: Totals,
}

pub(super) fn run(seed: u64) -> Totals {
    let mut world = World::new(seed);
    world.restart(OpenMode::Create);
    for _ in 0..world.swarm.steps {
        let action = world.swarm.action(&mut world.random);
        world.act(action);
        if world.subject.failure().is_some() {
            world.restart_after_failure();
        }
    }
    world.final_audit();
    let ledger = world.device.disk.ledger();
    if world.swarm.is_faultless {
        assert_eq!(ledger.total().injected, 0);
        world.totals.hit(Path::RunWithoutFaults);
    }
    world.totals.runs = 1;
    world.totals.add_ledger(ledger);
    world.totals
}

impl World {
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let swarm = Swarm::new(&mut random);
        let create = || {
            Honest::open(swarm.config, MemoryDisk::new(), OpenMode::Create).expect("an empty disk")
        };
        let device = Device::new(random.random());
        let rates = swarm.rates.clone();
        device.disk.set_rates(rates).expect("valid rates");
        Self {
            // Stands in until the first start, which may itself meet faults and crashes.
            subject: create().store,
            witness: create(),
            cache: PageCache::new(swarm.cache_bytes),
            random,
            swarm,
            now: 0,
            clock: Duration::ZERO,
            device,
            leader: Leader::Vacant,
            history: History::new(),
            evidence: Evidence::default(),
            jobs: Jobs::default(),
            repairs: Repairs::default(),
            last_checkpoint: 0,
            last_report: None,
            sync_has_failed: false,
            is_auditing: false,
            totals: Totals::default(),
        }
    }

    pub fn act(&mut self, action: Action) {
        self.now += 1;
        match action {
            Action::StartRead => self.start_read(),
            Action::StartWrite => self.start_write(),
            Action::ResumeJob => self.resume_job(),
            Action::AbandonJob => self.abandon_job(),
            Action::Execute => self.device.execute_one(&mut self.random, self.now),
            Action::Deliver => self.deliver(),
            Action::Commit => self.commit(),
            Action::Follow => self.follow(),
            Action::Repair => self.repair(),
            Action::ToggleRepair => self.repairs.are_neglected = self.random.random_bool(0.4),
            Action::Tick if self.subject.wants_ticks() => {
                self.clock += TICK;
                self.subject.tick(self.clock);
            }
            Action::Tick => {}
            Action::Checkpoint => _ = self.subject.request_checkpoint(),
            Action::ReadLog => self.read_log(),
            Action::Scrub => self.subject.start_check(),
            Action::Elect => self.elect(),
            Action::Crash => self.crash(),
            Action::Audit => self.audit(),
            Action::Rot => self.rot(),
            Action::ToggleCacheFault if self.random.random_bool(0.4) => {
                let files = some_files(&mut self.random);
                self.device.disk.start_cache_fault(files);
            }
            Action::ToggleCacheFault => self.device.disk.lose_cache(),
            Action::ToggleFull => self.device.disk.full(self.random.random_bool(0.25)),
        }
        self.poll();
        if action == Action::Execute && self.is_time_for_aimed_crash() {
            self.crash();
        }
    }

    /// Takes the subject's events, and checks what must hold at all times.
    pub fn poll(&mut self) {
        self.evidence.note_writes(&mut self.device);
        let mut events = 0;
        while let Some(event) = self.subject.poll() {
            events += 1;
            assert!(events < MAX_EVENTS, "hang: endless events, like {event:?}");
            self.handle(event);
        }
        self.evidence.observe(&self.subject);
        let (applied, known_commit) = (self.subject.applied(), self.subject.known_commit());
        assert!(
            self.history.has(applied)
                && applied.position <= self.history.committed
                && (known_commit <= self.history.committed || self.doubts_empty_log()),
            "wrong log: {applied:?} is applied and {known_commit} taken for committed"
        );
        let resident = self.cache.resident_bytes();
        assert!(resident <= self.swarm.cache_bytes, "the cache is too large");
    }

    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Inspected(_) | Event::Rebuilt(..) | Event::LogMended => {
                unreachable!("not asked for")
            }
            Event::Io(id, request) => {
                self.note_request(&request);
                self.device.submit(id, request);
            }
            Event::Ready(job) => self.wake(job),
            Event::Fault(ref fault) => {
                self.evidence.page_reported(fault.page, false, &event);
                self.totals.hit(Path::PageFaultFound);
            }
            Event::Missing(page) => self.evidence.page_reported(page, true, &event),
            Event::Overwritten(_) => {}
            Event::Repaired(page) => self.repaired(page),
            Event::Finding(finding) => {
                let is_justified = self
                    .device
                    .explains_while_running(&finding, &self.swarm.config);
                assert!(is_justified, "false alarm: {finding}");
            }
            Event::LogRead(ReadId(from), Ok(records)) => {
                let truth = self.history.records(Position(from)..Position(u64::MAX));
                let found = records.iter().map(|record| record.bytes());
                let expected = truth.iter().take(records.len().max(1));
                let is_right = found.eq(expected.map(|record| record.bytes()));
                assert!(is_right, "wrong read: of the log at {from}");
                self.totals.hit(Path::LogReadChecked);
            }
            Event::LogRead(ReadId(from), Err(finding)) => assert!(
                Position(from) < self.subject.log_start()
                    || self
                        .device
                        .explains_while_running(&finding, &self.swarm.config),
                "false alarm: reading the log at {from}, {finding}"
            ),
            Event::Checkpointed(number) => {
                assert!(!self.sync_has_failed, "a checkpoint after a failed sync");
                self.last_checkpoint = number;
            }
            Event::Checked(report) => {
                for finding in &report.findings {
                    let is_justified = self
                        .device
                        .explains_while_running(finding, &self.swarm.config);
                    assert!(is_justified, "false alarm: in a check, {finding}");
                }
                for fault in &report.bad_pages {
                    let was_reported = self.evidence.outdated.contains(&fault.page);
                    assert!(was_reported, "false alarm: in a check, {fault}");
                }
                self.last_report = Some(report);
            }
            Event::Segment(_) => unreachable!("nobody asked for a segment"),
            Event::Failed(error) => assert!(self.sync_has_failed, "false alarm: {error}"),
        }
    }

    fn note_request(&mut self, request: &Request) {
        let (kind, bytes) = (request.file().kind, bytes_of(request));
        let words = [
            self.totals.trace,
            self.now,
            kind.index() as u64,
            bytes.start,
            bytes.end,
        ];
        self.totals.trace = XxHash3_64::oneshot(words.map(u64::to_le_bytes).as_flattened());
        if !matches!(request, Request::Write { .. }) {
            return;
        }
        assert!(!self.sync_has_failed, "a write after a failed sync");
        match kind {
            FileKind::Pages => {
                // Also while a seed waits, since the store first writes out what it has applied.
                let applied = self.subject.applied().position;
                self.evidence.ever_applied = self.evidence.ever_applied.max(applied);
                pages_of(request).for_each(|page| _ = self.evidence.torn.remove(&page))
            }
            // This checkpoint only makes room in the ring, and lists the backlog as pending.
            FileKind::Root if self.subject.is_recovering() => {
                let unwritten = self.subject.checkpoint().position..self.subject.applied().position;
                (self.evidence.outdated).extend(self.history.pages_changed(unwritten));
            }
            FileKind::MapA | FileKind::MapB if bytes.start == 0 => {
                self.totals.hit(Path::MapSnapshot)
            }
            FileKind::Log if bytes.end == self.swarm.config.log_bytes => {
                self.totals.hit(Path::RingLap)
            }
            _ => {}
        }
    }

    fn deliver(&mut self) {
        let Some((id, executed)) = self.device.take_result(&mut self.random, self.now) else {
            return;
        };
        let Executed {
            request,
            result,
            bad_blocks,
            reverted,
        } = executed;
        match result.as_ref().map_err(|error| error.operation) {
            Err(Operation::Sync) => self.sync_has_failed = true,
            Err(Operation::Write) => self.totals.hit(Path::WriteRefused),
            _ => {}
        }
        let reads_pages =
            request.file().kind == FileKind::Pages && matches!(request, Request::Read { .. });
        let misread: BTreeSet<_> = bad_blocks.iter().copied().map(page_at).collect();
        if reads_pages {
            self.evidence.just_misread = misread.iter().copied().chain(reverted).collect();
        }
        let succeeded = result.is_ok();
        self.subject.complete(id, result);
        self.poll();
        let has_failed = self.subject.failure().is_some();
        assert_eq!(
            has_failed, self.sync_has_failed,
            "a failed sync was ignored"
        );
        self.evidence.just_misread.clear();
        for page in pages_of(&request).filter(|_| reads_pages && succeeded && !has_failed) {
            let passed = misread.contains(&page) && !self.evidence.reported.contains(&page);
            if passed && self.evidence.undone.contains(&page) {
                self.evidence.right_by_luck.insert(page);
            }
            if self.evidence.torn.remove(&page) && !misread.contains(&page) {
                self.totals.hit(Path::TornPageRedone);
            }
        }
    }

    fn read_log(&mut self) {
        let (start, end) = (self.subject.log_start(), self.subject.applied().position);
        let from = self.history.some_boundary(&mut self.random, start, end);
        if from < end && !self.subject.is_seeding() {
            // Uncommitted records could be cut before the result is compared.
            let max_bytes = (end - from).min(spread(&mut self.random, 1, 1 << 20).into());
            self.subject.read_log(ReadId(from.0), from, max_bytes);
        }
    }

    fn rot(&mut self) {
        let kinds = &self.swarm.rates.filter.kinds;
        let kinds = if kinds.is_empty() {
            &FileKind::ALL[..]
        } else {
            kinds
        };
        let file = (self.swarm.config).file(kinds[self.random.random_range(0..kinds.len())]);
        let disk = &self.device.disk;
        if let Ok(length @ 1..) = disk.inner().length(file) {
            let rotted = disk.flip_bit_at(file, self.random.random_range(0..length));
            rotted.expect("memory does not fail");
        }
    }
}
