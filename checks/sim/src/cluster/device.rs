//! A node's disk, and the time that its requests take.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use candor_disk::{
    BLOCK_BYTES, Disk, Fault, FaultOptions, FaultRates, FaultyDisk, FileKind, MemoryDisk, Request,
    Rule, Slowness, Throttle,
};
use candor_replica::{DataFolderId, NodeId, NodeMemory, Placement, SavedCommit};
use candor_store::{IoId, Position};
use rand::RngExt;

use super::Path;
use super::moves::first_placement;
use super::process::Local;
use super::read_errors::Burst;
use super::sources::Log;
use super::stand_ins::Files;
use super::swarm::micros;
use super::world::{Cluster, Event, Run};
use crate::chance::Random;
use crate::store::format;

const AMPLE_CAPACITY_BYTES: u64 = 1 << 40;

pub(super) struct Device {
    pub disk: FaultyDisk<MemoryDisk>,
    pub folder: DataFolderId,
    /// What its copy has left on another disk of the node.
    pub old_files: Option<MemoryDisk>,
    /// What the disk held at some earlier time.
    pub backup: MemoryDisk,
    backed_up_log: Log,
    /// As the node has saved it, and as it was in that backup.
    pub placement: Placement,
    backed_up_placement: Placement,
    pub memory: NodeMemory,
    backed_up_memory: NodeMemory,
    pub do_memory_files_hang: bool,
    /// What it has saved as a third party.
    pub saved_commit: SavedCommit,
    backed_up_commit: SavedCommit,
    pub stand_in: Arc<Mutex<Files>>,
    backed_up_stand_in: Files,
    /// A fault has replaced it, or has made it lie, since its copy was last verified.
    pub may_be_emptied: bool,
    /// Added to every request.
    slowness: Duration,
    throttle: Throttle,
    /// The files that hang, and the requests that it sits on.
    hung_files: BTreeSet<FileKind>,
    have_own_files_hung: bool,
    is_filled: bool,
    hung: Vec<Event>,
    pub burst: Option<Burst>,
    refuses_segments: bool,
}

impl Device {
    pub fn new(random: &mut Random) -> Self {
        Self {
            disk: faulty(MemoryDisk::new(), random),
            folder: DataFolderId(0),
            old_files: None,
            backup: MemoryDisk::new(),
            backed_up_log: Log::default(),
            placement: first_placement(),
            backed_up_placement: first_placement(),
            memory: NodeMemory::default(),
            backed_up_memory: NodeMemory::default(),
            do_memory_files_hang: false,
            saved_commit: SavedCommit::default(),
            backed_up_commit: SavedCommit::default(),
            stand_in: Arc::default(),
            backed_up_stand_in: Files::default(),
            may_be_emptied: false,
            slowness: Duration::ZERO,
            throttle: Throttle::default(),
            hung_files: BTreeSet::new(),
            have_own_files_hung: false,
            is_filled: false,
            hung: Vec::new(),
            burst: None,
            refuses_segments: false,
        }
    }

    /// The same folder, as a snapshot of it would be.
    pub fn duplicate(&self, random: &mut Random) -> Self {
        Self {
            disk: faulty(self.disk.inner().clone(), random),
            folder: self.folder,
            placement: self.placement.clone(),
            memory: self.memory.clone(),
            saved_commit: self.saved_commit,
            stand_in: Arc::new(self.stand_in_files().clone().into()),
            ..Self::new(random)
        }
    }

    pub fn stand_in_files(&self) -> MutexGuard<'_, Files> {
        self.stand_in.lock().expect("no holder panics")
    }

    /// How long it takes to overwrite and sync one block of a node's own. `None` if the disk hangs.
    pub fn small_write_time(&self) -> Option<Duration> {
        let hangs = self.hung_files.len() == FileKind::ALL.len() || self.have_own_files_hung;
        (!hangs).then(|| Duration::from_micros(300) + self.slowness)
    }

    pub fn is_full(&self) -> bool {
        self.is_filled || self.disk.space().is_some_and(|it| it.free_bytes == 0)
    }

    pub fn set_rates(&self, rates: FaultRates) {
        self.disk.set_rates(rates).expect("the rates are valid");
    }
}

fn faulty(contents: MemoryDisk, random: &mut Random) -> FaultyDisk<MemoryDisk> {
    FaultyDisk::new(contents, FaultOptions::simulation(random.random()))
}

impl Cluster {
    pub(super) fn submit_io(&mut self, run: Run, id: Option<IoId>, request: Request) {
        self.sources.note_request(run.node, &request);
        let device = &mut self.nodes[run.node].device;
        let wait = device.slowness + device.throttle.wait(self.now, &mut self.random);
        let delay = micros(&mut self.random, 50, 2_000) + wait;
        self.after(delay, Event::Disk(run, id, request));
    }

    pub(super) fn execute(&mut self, run: Run, id: Option<IoId>, mut request: Request) {
        if self.run_of(run.node) != Some(run) {
            return;
        }
        let device = &mut self.nodes[run.node].device;
        let kind = match request.file().kind {
            FileKind::Twin => FileKind::Log,
            kind => kind,
        };
        if device.hung_files.contains(&kind) {
            return device.hung.push(Event::Disk(run, id, request));
        }
        if let Request::Read { file, .. } = &request {
            self.strike_read(run.node, file.kind);
        }
        let device = &mut self.nodes[run.node].device;
        if let Request::Write { file, data, .. } = &request
            && file.kind == FileKind::Pages
        {
            (data.iter()).for_each(|image| self.logs.check_page_write(run.node, image));
        }
        if let Request::Write { file, .. } = request
            && file.kind.is_segment()
            && device.refuses_segments
        {
            device.disk.script(Rule::new(Fault::NoSpace, file));
        }
        // The power can fail between a write and its sync.
        let then_sync = match &mut request {
            Request::Write { sync, .. } => std::mem::take(sync),
            _ => false,
        };
        let result = request.run(&device.disk);
        let stall = device.disk.take_stall();
        let copies = self.copies();
        match &result {
            Ok(outcome) => {
                self.sources.note_io(run.node, &request, outcome, copies);
                self.look_for_short_segment(run.node, &request);
            }
            Err(_) => self.note_failure_in(run.node, request.file().kind),
        }
        let delay = stall + micros(&mut self.random, 20, 500);
        let next = match then_sync && result.is_ok() {
            true => Event::Disk(
                run,
                id,
                Request::Sync {
                    file: request.file(),
                },
            ),
            false => Event::Local(run, Local::Io(id, result)),
        };
        self.after(delay, next);
    }

    pub fn slow_disk(&mut self, node: NodeId, slowness: Duration) {
        self.nodes[node].device.slowness = slowness;
    }

    pub fn throttle_disk(&mut self, node: NodeId, slowness: Slowness) {
        self.story(format_args!("disk of {node}: {slowness:?}"));
        let throttle = Throttle::new(slowness, self.now).expect("the slowness is valid");
        self.nodes[node].device.throttle = throttle;
    }

    pub(super) fn throttle_disk_at_random(&mut self, node: NodeId) {
        let mut slowness = Slowness::default();
        match self.random.random_range(0..3) {
            0 => slowness.ios_per_second = self.random.random_range(20..200),
            1 => slowness.random_delay_ms = self.random.random_range(10..800),
            _ => {
                slowness.stall_ms = self.random.random_range(50..2_000);
                slowness.stall_every_ms = slowness.stall_ms * self.random.random_range(2..8);
            }
        }
        self.throttle_disk(node, slowness);
    }

    pub fn hang_disk(&mut self, node: NodeId) {
        self.totals.hit(Path::HungDisk);
        self.nodes[node].device.hung_files.extend(FileKind::ALL);
    }

    /// The rest of the disk goes on working, as when one stripe of an array is stuck.
    pub fn hang_file(&mut self, node: NodeId, kind: FileKind) {
        self.totals.hit(Path::HungFile);
        self.nodes[node].device.hung_files.insert(kind);
    }

    /// Those outside the copy's folder.
    pub fn hang_own_files(&mut self, node: NodeId) {
        self.nodes[node].device.have_own_files_hung = true;
    }

    pub fn fill_own_files(&mut self, node: NodeId) {
        self.nodes[node].device.is_filled = true;
    }

    pub fn fill_disk(&mut self, node: NodeId) {
        self.totals.hit(Path::FullDisk);
        self.disk(node).full(true);
        self.nodes[node].device.is_filled = true;
    }

    /// Gives the disk a size. Unlike [`Self::fill_disk`], overwrites go on when it is full.
    pub fn leave_free(&mut self, node: NodeId, bytes: u64) {
        let disk = self.disk(node).inner();
        disk.set_capacity(Some(disk.used_bytes() + bytes));
    }

    /// The disk has no room for new files, but its old ones can be written.
    pub fn refuse_segments(&mut self, node: NodeId, refuses: bool) {
        self.nodes[node].device.refuses_segments = refuses;
    }

    /// Flips a bit, if the file is that long.
    pub(super) fn rot(&self, node: NodeId, kind: FileKind, offset: u64) {
        let (disk, file) = (self.disk(node), self.file(kind));
        if disk.inner().length(file).expect("memory does not fail") > offset {
            disk.flip_bit_at(file, offset)
                .expect("memory does not fail");
        }
    }

    /// Flips a bit of the record that starts there, in the log and, if it has the record, in the twin.
    pub fn spoil_record(&self, node: NodeId, record: Position) {
        const HEAD_BYTES: usize = 32;
        let disk = self.disk(node);
        let head = |file, offset: u64| {
            let skipped = offset as usize % BLOCK_BYTES;
            let blocks = format::read(disk.inner(), file, offset - skipped as u64, BLOCK_BYTES);
            Vec::from_iter(blocks.iter().copied().skip(skipped).take(HEAD_BYTES))
        };
        let (log, twin) = (self.file(FileKind::Log), self.file(FileKind::Twin));
        let in_log = record.0 % self.swarm.config.log_bytes;
        let twin_bytes = disk.inner().length(twin).expect("memory does not fail");
        let in_twin = (record.0.checked_rem(twin_bytes))
            .filter(|&in_twin| head(twin, in_twin) == head(log, in_log));
        for (file, offset) in [(log, Some(in_log)), (twin, in_twin)] {
            if let Some(offset) = offset {
                disk.flip_bit_at(file, offset)
                    .expect("memory does not fail");
            }
        }
    }

    /// The twin's fails too, since an active syncs its log for a commit only when that has failed.
    pub fn fail_next_sync_of_log(&self, node: NodeId) {
        for kind in [FileKind::Twin, FileKind::Log] {
            (self.disk(node)).script(Rule::new(Fault::SyncError, self.file(kind)));
        }
    }

    /// As another program would, while the node is down.
    pub fn destroy_log(&mut self, node: NodeId) {
        self.story(format_args!("log of {node} destroyed"));
        (self.disk(node).inner()).truncate(self.file(FileKind::Log), 0);
        self.liars.suspect(node);
    }

    /// The disk is no longer slow, hung or full.
    pub fn free_disk(&mut self, node: NodeId) {
        let device = &mut self.nodes[node].device;
        (device.slowness, device.throttle) = Default::default();
        device.disk.full(false);
        if device.disk.space().is_some() {
            device.disk.inner().set_capacity(Some(AMPLE_CAPACITY_BYTES));
        }
        device.hung_files.clear();
        (device.have_own_files_hung, device.is_filled) = (false, false);
        device.refuses_segments = false;
        for event in std::mem::take(&mut device.hung) {
            let delay = micros(&mut self.random, 50, 2_000);
            self.after(delay, event);
        }
    }

    pub fn back_up_disk(&mut self, node: NodeId) {
        let device = &mut self.nodes[node].device;
        device.backup = device.disk.inner().clone();
        device.backed_up_log = self.sources.log_of(node);
        device.backed_up_placement = device.placement.clone();
        device.backed_up_memory = device.memory.clone();
        device.backed_up_commit = device.saved_commit;
        let files = device.stand_in_files().clone();
        device.backed_up_stand_in = files;
    }

    /// Kills the node, and puts its disk back to the last backup.
    pub fn roll_back_disk(&mut self, node: NodeId) {
        self.totals.hit(Path::OldDisk);
        self.replace_disk(node, self.nodes[node].device.backup.clone());
        let device = &mut self.nodes[node].device;
        device.placement = device.backed_up_placement.clone();
        device.memory = device.backed_up_memory.clone();
        device.saved_commit = device.backed_up_commit;
        device.stand_in = Arc::new(device.backed_up_stand_in.clone().into());
        (self.sources).note_other_disk(node, device.backed_up_log.clone());
    }

    /// Kills the node, and puts only its copy's folder back. Its own files may be on another disk.
    pub fn roll_back_copy(&mut self, node: NodeId) {
        self.replace_disk(node, self.nodes[node].device.backup.clone());
        (self.sources).note_other_disk(node, self.nodes[node].device.backed_up_log.clone());
    }

    /// As [`Self::roll_back_disk`], but the present contents become the backup.
    pub fn exchange_disk_with_backup(&mut self, node: NodeId) {
        self.exchange_with_backup(node, Self::roll_back_disk);
    }

    pub fn exchange_copy_with_backup(&mut self, node: NodeId) {
        self.exchange_with_backup(node, Self::roll_back_copy);
    }

    fn exchange_with_backup(&mut self, node: NodeId, roll_back: fn(&mut Self, NodeId)) {
        self.kill(node);
        let present = self.nodes[node].device.disk.inner().clone();
        let log = self.sources.log_of(node);
        roll_back(self, node);
        let device = &mut self.nodes[node].device;
        (device.backup, device.backed_up_log) = (present, log);
    }

    /// Kills the node, and empties its disk.
    pub fn wipe_disk(&mut self, node: NodeId) {
        self.totals.hit(Path::EmptyDisk);
        self.replace_disk(node, MemoryDisk::new());
        self.nodes[node].device.placement = first_placement();
        self.nodes[node].device.memory = NodeMemory::default();
        self.nodes[node].device.saved_commit = SavedCommit::default();
        self.nodes[node].device.stand_in = Arc::default();
    }

    fn replace_disk(&mut self, node: NodeId, contents: MemoryDisk) {
        self.kill(node);
        self.story(format_args!("disk of {node} replaced"));
        self.lose_set_aside(node);
        self.nodes[node].device.may_be_emptied = true;
        self.swap_disk(node, contents);
    }

    pub(super) fn swap_disk(&mut self, node: NodeId, contents: MemoryDisk) {
        let disk = &mut self.nodes[node].device.disk;
        self.totals.add_ledger(disk.ledger());
        *disk = faulty(contents, &mut self.random);
        self.nodes[node].device.is_filled = false;
        self.sources.note_other_disk(node, Log::default());
    }
}
