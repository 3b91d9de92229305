//! Each node's part as a stand-in, which is the product's own code on files in memory, and the notes
//! that actives ask for.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use candor_disk::BLOCK_BYTES;
use candor_replica::{FromStandIn, Input, InstanceId, NodeId, NotedCommit, StandIn, ToStandIn};
use candor_replica::{
    STAND_IN_FILES, STAND_IN_LOG_FILES, StandInFiles, TwoDisks, records_of_own_epoch,
};
use candor_store::sabotage::Sabotage;
use candor_store::{Identity, Lsn, OtherFile, Position, Record};

use super::Path;
use super::process::Local;
use super::swarm::Swarm;
use super::world::{Cluster, Event, Run};

const NOTE_TIME: Duration = Duration::from_millis(4);
const QUEUE_TIME: Duration = Duration::from_micros(50);
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
const TRY_HUNG_DISK_EVERY: Duration = Duration::from_millis(50);
/// Small, so that an active's own files fill up and give way.
const OWN_ROOM_BYTES: u64 = 2 << 20;
/// A full stand-in puts off new mail, so a scenario that wants one gives it less.
const ROOM_BYTES: u64 = 1 << 30;

pub(super) type Files = [Vec<u8>; STAND_IN_FILES];

/// They take no further bytes while the disk is full.
#[derive(Clone)]
struct FilesOnDisk {
    files: Arc<Mutex<Files>>,
    is_full: Arc<AtomicBool>,
    /// The records that the judge has yet to hear of.
    written: Arc<Mutex<Vec<Bytes>>>,
    set_aside: Arc<AtomicUsize>,
}

impl StandInFiles for FilesOnDisk {
    fn read(&mut self, file: usize, range: Range<u64>) -> io::Result<Bytes> {
        self.files.read(file, range)
    }

    fn write(&mut self, file: usize, offset: u64, records: &[Bytes]) -> io::Result<()> {
        let is_log = file < STAND_IN_LOG_FILES;
        if self.is_full.load(Ordering::Relaxed) && (is_log || self.read(file, 0..1)?.is_empty()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if is_log {
            (self.written.lock().expect("no holder panics")).extend_from_slice(records);
        }
        self.files.write(file, offset, records)
    }

    fn cut(&mut self, file: usize, length: u64) -> io::Result<()> {
        self.files.cut(file, length)
    }

    fn set_aside(&mut self, file: usize, _: &[candor_store::Run]) -> io::Result<()> {
        self.set_aside.fetch_add(1, Ordering::Relaxed);
        self.files.cut(file, 0)
    }
}

/// The stand-in of one process.
pub(super) struct Desk {
    stand_in: StandIn<FilesOnDisk>,
    files: FilesOnDisk,
    /// Requests take effect only when the disk has done the write, so a crash before that loses them.
    waiting: Vec<(NodeId, ToStandIn)>,
    is_writing: bool,
    room: Option<u64>,
    /// How far this process's copy had committed when it was last checked.
    checked_commit: Position,
    /// What has come of the notes that this process's copy asked for.
    highest_note: NotedCommit,
    has_had_failed_note: bool,
}

impl Desk {
    pub fn new(files: &Arc<Mutex<Files>>, swarm: &Swarm, now: Duration) -> Self {
        let files = FilesOnDisk {
            files: files.clone(),
            is_full: Arc::default(),
            written: Arc::default(),
            set_aside: Arc::default(),
        };
        let stand_in = StandIn::new(
            files.clone(),
            swarm.config.identity,
            InstanceId(now.as_nanos() as u64),
        );
        Self {
            stand_in,
            files,
            waiting: Vec::new(),
            is_writing: false,
            room: None,
            checked_commit: Position(0),
            highest_note: NotedCommit::default(),
            has_had_failed_note: false,
        }
    }

    pub fn own_files(&self, identity: Identity) -> Box<OtherFile> {
        let files = self.files.clone();
        Box::new(move |epoch, range| {
            records_of_own_epoch(&mut files.clone(), identity, epoch, range)
        })
    }
}

impl Cluster {
    /// Only the choice of stand-ins hears of it.
    pub fn drain(&mut self, node: NodeId) {
        self.nodes[node].is_draining = true;
        for other in self.other_machines(node) {
            if self.nodes[other].replica().is_some() {
                self.input(other, Input::Nodes(self.node_infos()));
            }
        }
    }

    /// Until its process ends.
    pub fn set_stand_in_room(&mut self, node: NodeId, bytes: u64) {
        self.process(node).desk.room = Some(bytes);
    }

    /// As the active sees it.
    pub fn two_disks(&self) -> Option<TwoDisks> {
        self.replica(self.active()?).two_disks()
    }

    /// What the records take up that the node has as a stand-in.
    pub fn stand_in_bytes(&self, node: NodeId) -> usize {
        let files = self.nodes[node].device.stand_in_files();
        files[..STAND_IN_LOG_FILES].iter().map(Vec::len).sum()
    }

    /// The last record that changes a page, among all that were ever committed.
    pub fn last_committed_change(&self) -> Option<Lsn> {
        let mut log = self.mail_state.committed_log().into_iter();
        log.rfind(|it| it.pages().next().is_some()).map(Record::lsn)
    }

    /// As if another program had deleted those files.
    pub fn empty_stand_in(&mut self, node: NodeId) {
        let machine = &mut self.nodes[node];
        machine.device.stand_in = Arc::default();
        if let Some(process) = &mut machine.process {
            process.desk = Desk::new(&machine.device.stand_in, &self.swarm, self.now);
        }
    }

    /// As if its disk had dropped the write of a block in the middle of what it holds so far.
    pub fn drop_write_of_stand_in(&mut self, node: NodeId) {
        let mut files = self.nodes[node].device.stand_in_files();
        let file = (files[..STAND_IN_LOG_FILES].iter_mut()).max_by_key(|it| it.len());
        let file = file.expect("there are two");
        let start = file.len() / 2 / BLOCK_BYTES * BLOCK_BYTES;
        file[start..start + BLOCK_BYTES].fill(0);
    }

    pub(super) fn ask_stand_in(&mut self, from: NodeId, to: NodeId, request: ToStandIn) {
        self.pass_in_order(from, to, Local::ToStandIn(from, request));
    }

    pub(super) fn take_as_stand_in(&mut self, node: NodeId, request: (NodeId, ToStandIn)) {
        let time = self.nodes[node].device.small_write_time();
        let desk = &mut self.process(node).desk;
        desk.waiting.push(request);
        if !std::mem::replace(&mut desk.is_writing, true) {
            self.tell(node, time.unwrap_or_default(), Local::StandInWrite);
        }
    }

    pub(super) fn work_as_stand_in(&mut self, node: NodeId) {
        if self.nodes[node].device.small_write_time().is_none() {
            return self.tell(node, TRY_HUNG_DISK_EVERY, Local::StandInWrite);
        }
        let is_full = self.nodes[node].device.is_full();
        let folder = self.nodes[node].device.folder;
        let usual_room = match self.active() == Some(node) {
            true => OWN_ROOM_BYTES,
            false => ROOM_BYTES,
        };
        let desk = &mut self.process(node).desk;
        desk.stand_in.set_room(desk.room.unwrap_or(usual_room));
        desk.files.is_full.store(is_full, Ordering::Relaxed);
        desk.stand_in.set_folder(folder);
        let handled = desk.stand_in.handle(std::mem::take(&mut desk.waiting));
        desk.is_writing = false;
        let written = std::mem::take(&mut *desk.files.written.lock().expect("no holder panics"));
        let set_aside = desk.files.set_aside.swap(0, Ordering::Relaxed);
        self.totals.add(Path::StandInSetAside, set_aside);
        for mut bytes in written {
            if let Ok(record) = Record::take(&mut bytes, self.swarm.config.identity) {
                self.logs.note_on_stand_in(node, record.end());
                self.totals.hit(Path::StandInSaved);
            }
        }
        for (asker, answer) in handled.answers {
            self.answer_as_stand_in(node, asker, answer);
        }
    }

    fn answer_as_stand_in(&mut self, node: NodeId, to: NodeId, answer: FromStandIn) {
        self.pass_in_order(node, to, Local::Input(Input::StandIn(node, answer)));
    }

    /// A queue within a node keeps its order, as a link does.
    fn pass_in_order(&mut self, from: NodeId, to: NodeId, local: Local) {
        match from == to {
            true => self.tell(to, QUEUE_TIME, local),
            false => self.transmit(from, to, local),
        }
    }

    pub(super) fn patrol_as_stand_in(&mut self, node: NodeId) {
        let device = &self.nodes[node].device;
        let (is_full, works) = (device.is_full(), device.small_write_time().is_some());
        let desk = &mut self.process(node).desk;
        if works && desk.stand_in.needs_upkeep() {
            desk.files.is_full.store(is_full, Ordering::Relaxed);
            desk.stand_in.handle(Vec::new());
        }
        let question = desk.stand_in.question_for_active();
        if let Some((question, active)) = question.zip(self.active())
            && self.stand_in_bytes(node) > 0
        {
            self.answer_as_stand_in(node, active, question);
        }
    }

    /// The commit rule (I6), judged by what the disks and the coordinator have really done.
    pub(super) fn check_replies(&mut self, node: NodeId) {
        self.check_commit(node);
        let confirmed = self.process(node).confirmed.take();
        let Some((position, replica)) = confirmed.zip(self.nodes[node].replica()) else {
            return;
        };
        self.logs.inspect(node, replica, self.now);
        let timeline = replica.store().committed_timeline();
        let disks = self.logs.disks_with(timeline, position);
        self.check_second_site(node, timeline, position);
        let has_three_nodes = self.machines().len() == 3;
        let desk = &self.process(node).desk;
        let note = (desk.highest_note.timeline, desk.highest_note.position);
        assert!(
            disks.is_none_or(|it| it >= 3)
                || note >= (timeline, position)
                || (has_three_nodes && desk.has_had_failed_note)
                || Sabotage::NoThirdParty.is_on()
                || Sabotage::AckBeforePassive.is_on(),
            "early reply: node {node} confirmed the log up to {position}, on {disks:?} disks and without a note"
        );
    }

    /// Two disks commit only while the operator is told so.
    fn check_commit(&mut self, node: NodeId) {
        let Some(replica) = self.nodes[node].replica() else {
            return;
        };
        let (store, is_declared) = (replica.store(), replica.two_disks().is_some());
        let (timeline, position) = (store.committed_timeline(), store.committed());
        let must_have_three = replica.serving().is_some() && replica.secures_replies();
        self.logs.inspect(node, replica, self.now);
        let before = std::mem::replace(&mut self.process(node).desk.checked_commit, position);
        let is_sabotaged = [
            Sabotage::AckBeforePassive,
            Sabotage::AckBeforeSync,
            Sabotage::StandInSavesNothing,
        ];
        let is_sabotaged = is_sabotaged.into_iter().any(Sabotage::is_on);
        if position > before && must_have_three && !is_declared && !is_sabotaged {
            let disks = self.logs.disks_with(timeline, position);
            assert!(
                disks.is_none_or(|it| it >= 3),
                "early commit: node {node} committed the log up to {position} on {disks:?} disks, and does not say so"
            );
        }
    }

    /// The note lands first, and its answer comes later.
    pub(super) fn write_note(&mut self, run: Run, writer: NodeId, commit: NotedCommit) {
        let is_asked = writer == run.node
            || (self.ping_transit(run.node, writer).is_some() && self.nodes[writer].is_awake());
        let is_saved = is_asked && (!self.tells_third_parties() || self.try_note(writer, commit));
        self.totals.add(Path::CommitNoted, is_saved.into());
        let process = self.process(run.node);
        process.desk.has_had_failed_note |= !is_saved;
        if is_saved {
            process.desk.highest_note = process.desk.highest_note.max(commit);
        }
        let time = if is_asked { NOTE_TIME } else { NOTE_TIMEOUT };
        let answer = Local::Input(Input::Noted(writer, commit, is_saved));
        self.after(time, Event::Local(run, answer));
    }
}
