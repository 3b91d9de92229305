//! A node's disks. Each is a [`Volume`], with its own queue, pacing, blame and space.

mod choice;
mod copying;
mod departure;
mod disposal;
mod inventory;
mod manifest;
mod mirror;
mod orders;
mod presence;
mod relocation;
mod report;
mod searching;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use candor_disk::{DatabaseId, Disk, ReadPath};
use candor_replica::{DataFolderId, Pacer};
use candor_store::Position;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::copies::Copies;
use crate::disk::DiskQueue;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::placements::CopyFolders;
use crate::restoring::Restoring;
use crate::set_aside::SetAside;
use crate::steering::Steering;
use departure::DepartureOrder;
use inventory::Finding;
use manifest::{DiskEntry, Duty, Home, Manifest};
pub use orders::{DiskOrder, DiskRefusal};
pub(crate) use presence::OpenedIn;
use presence::Presence;
pub(crate) use relocation::keep_relocating;
pub use report::{DiskReport, DiskState};
pub use searching::DiskSearch;

/// A disk's number within its node.
pub type DiskNumber = u32;
pub const FIRST_DISK: DiskNumber = 1;
pub const MAX_DISKS: DiskNumber = 64;

/// Says which folder lies at a disk's path now, or why it must not be used. Given an id, it refuses
/// any other folder. Given none, it claims what is there. It may block.
pub type IdentifyDisk =
    Box<dyn Fn(Option<DataFolderId>) -> Result<DataFolderId, String> + Send + Sync>;

/// Makes the means to reach a disk at a path, without touching it. Those that it made for that
/// number before open no more files.
pub type AttachDisk = Box<dyn Fn(DiskNumber, &Path) -> (Arc<dyn Disk>, IdentifyDisk) + Send + Sync>;

/// Watches this node's disks, and decides which of them has each copy.
pub struct Disks {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
    pub(crate) steering: Arc<Steering>,
    pub(crate) volumes: Arc<Volumes>,
    pub(crate) restoring: Option<Arc<Restoring>>,
}

pub(crate) struct Volume {
    pub number: DiskNumber,
    pub path: PathBuf,
    pub queue: Arc<DiskQueue>,
    pub pacer: Pacer,
    pub folders: CopyFolders,
    pub set_aside: SetAside,
    pub space_is_due: Notify,
    /// Its record of lies has been read, or found absent.
    pub has_recalled_lies: AtomicBool,
    identify: IdentifyDisk,
    /// Its folders `db<N>` as of the last look, be they homes or old copies.
    copy_folders: Mutex<BTreeMap<DatabaseId, Finding>>,
    /// See [`inventory::FolderClaim`].
    claimed: Mutex<BTreeSet<DatabaseId>>,
    /// The copies whose last opening failed.
    unopened: Mutex<BTreeSet<DatabaseId>>,
    /// Those whose files could not be read for a move, and which therefore go without them.
    uncopyable: Mutex<BTreeSet<DatabaseId>>,
    /// The copies whose files have come from a faulty disk, and have yet to open here.
    pub brought_damage: Mutex<BTreeSet<DatabaseId>>,
    /// Those whose opening has gone on for long.
    slow_to_open: Mutex<BTreeSet<DatabaseId>>,
    /// As of the last look.
    presence: watch::Sender<Presence>,
    is_replaced: watch::Sender<bool>,
    /// When it last failed to take a copy's files, and how.
    refused_copy: Mutex<Option<(Instant, String)>>,
    /// For each copy that is to leave it or come to it: whether it only awaits its turn, and the reason.
    obstacles: Mutex<BTreeMap<DatabaseId, (bool, String)>>,
    /// Since when it has had an obstacle, with no copy on its way.
    held_up_since: Mutex<Option<Instant>>,
}

pub(crate) struct Volumes {
    data_folder: PathBuf,
    /// That of the folder that was last found there.
    data_folder_id: watch::Sender<Option<DataFolderId>>,
    has_other_disks: Notify,
    attach: AttachDisk,
    tidy_up: fn(),
    /// Has every disk of the manifest, and those that an operator has tried to add.
    attached: RwLock<BTreeMap<DiskNumber, Arc<Volume>>>,
    manifest: RwLock<Manifest>,
    /// Held while the manifest is changed and saved, so that its readers wait for no disk.
    changing: Mutex<()>,
    /// Turns true when the data folder is no longer the only disk.
    is_several: watch::Sender<bool>,
    /// Held while an order is checked and saved. Its holder touches no disk but the data folder.
    ordering: Mutex<()>,
    turn_to_leave: tokio::sync::Mutex<()>,
    /// The copy that has that turn.
    leaving: Mutex<Option<DatabaseId>>,
    departure: watch::Sender<Option<DepartureOrder>>,
}

impl Volumes {
    /// It blocks, and must be called within the runtime.
    pub fn open(data_folder: &Path, attach: AttachDisk, tidy_up: fn()) -> io::Result<Self> {
        let manifest = Manifest::load(data_folder)?;
        let volumes = Self {
            data_folder: data_folder.to_owned(),
            attach,
            tidy_up,
            attached: RwLock::default(),
            manifest: RwLock::new(manifest.clone()),
            changing: Mutex::default(),
            data_folder_id: watch::Sender::new(None),
            has_other_disks: Notify::new(),
            is_several: watch::Sender::new(!manifest.is_single()),
            turn_to_leave: Default::default(),
            ordering: Mutex::default(),
            leaving: Mutex::default(),
            departure: watch::Sender::new(None),
        };
        for (number, entry) in manifest.disks.clone() {
            volumes
                .attach(number, entry)?
                .assume(manifest.seen_on(number));
        }
        Ok(volumes)
    }

    fn attach(&self, number: DiskNumber, entry: DiskEntry) -> io::Result<Arc<Volume>> {
        if let Some(volume) = self.attached.read().get(&number) {
            return Ok(volume.clone());
        }
        self.attach_anew(number, entry)
    }

    /// The disk that had that number is given up, with all that still waits for it.
    fn attach_anew(&self, number: DiskNumber, entry: DiskEntry) -> io::Result<Arc<Volume>> {
        let path = entry.path(&self.data_folder, number);
        let (disk, identify) = (self.attach)(number, &path);
        let queue = DiskQueue::start(disk, self.tidy_up)?;
        let mut attached = self.attached.write();
        let sibling = attached.values().next();
        let volume = Arc::new(Volume {
            number,
            queue,
            pacer: sibling.map_or_else(Pacer::default, |it| it.pacer.for_another_disk()),
            folders: CopyFolders::new(&path),
            set_aside: SetAside::new(&path),
            space_is_due: Notify::new(),
            identify,
            unopened: Mutex::default(),
            uncopyable: Mutex::default(),
            brought_damage: Mutex::default(),
            slow_to_open: Mutex::default(),
            has_recalled_lies: AtomicBool::new(false),
            copy_folders: Mutex::default(),
            claimed: Mutex::default(),
            presence: watch::Sender::new(Presence::Unseen),
            is_replaced: watch::Sender::new(false),
            refused_copy: Mutex::default(),
            obstacles: Mutex::default(),
            held_up_since: Mutex::default(),
            path,
        });
        if let Some(old) = attached.insert(number, volume.clone()) {
            old.is_replaced.send_replace(true);
        }
        Ok(volume)
    }

    pub fn all(&self) -> Vec<Arc<Volume>> {
        let numbers = Vec::from_iter(self.manifest.read().disks.keys().copied());
        numbers.into_iter().map(|it| self.get(it)).collect()
    }

    fn get(&self, number: DiskNumber) -> Arc<Volume> {
        self.attached.read()[&number].clone()
    }

    pub fn first(&self) -> Arc<Volume> {
        self.get(FIRST_DISK)
    }

    /// The disk that holds the copy, or the first if there is no copy.
    pub fn of(&self, database: DatabaseId) -> Arc<Volume> {
        self.get(self.home(database).map_or(FIRST_DISK, |it| it.disk))
    }

    fn home(&self, database: DatabaseId) -> Option<Home> {
        self.manifest.read().homes.get(&database).copied()
    }

    fn duty(&self, disk: DiskNumber) -> Duty {
        self.manifest.read().disks[&disk].duty
    }

    pub fn is_single(&self) -> bool {
        self.manifest.read().is_single()
    }

    /// For what holds on every disk, even one that is being added.
    pub fn each_pacer(&self, tell: impl Fn(&Pacer)) {
        self.attached.read().values().for_each(|it| tell(&it.pacer));
    }

    /// Every disk is told, since the copy may go to another.
    pub fn keep_log_for_archive(&self, database: DatabaseId, from: Option<Position>) {
        self.each_pacer(|it| it.keep_log_for_archive(database, from));
    }

    /// Empty on a node with one disk.
    pub fn databases(&self) -> Vec<DatabaseId> {
        self.manifest.read().homes.keys().copied().collect()
    }

    /// That of a disk which deserves a warning, if any does.
    pub fn read_path(&self) -> ReadPath {
        let mut paths = self.all().into_iter().map(|it| it.queue.disk.read_path());
        (paths.find(|it| it.warning().is_some()))
            .unwrap_or_else(|| self.first().queue.disk.read_path())
    }

    /// It blocks. A copy on a disk that is away still counts.
    pub fn has_copy(&self, database: DatabaseId) -> io::Result<bool> {
        if !self.is_single() {
            return Ok(self.home(database).is_some());
        }
        let folders = &self.first().folders;
        _ = folders.finish_removal(database);
        folders.has_copy(database)
    }

    /// It blocks. Nobody sees the change before it is saved.
    fn change<T>(&self, edit: impl FnOnce(&mut Manifest) -> T) -> io::Result<T> {
        let _changing = self.changing.lock();
        let mut next = self.manifest.read().clone();
        let outcome = edit(&mut next);
        if next != *self.manifest.read() {
            next.generation += 1;
            next.save(&self.data_folder)?;
            *self.manifest.write() = next;
            self.is_several.send_replace(!self.is_single());
        }
        Ok(outcome)
    }

    /// It blocks. A disk is claimed the first time, and must be that same folder from then on.
    fn identify(&self, volume: &Volume) -> Result<DataFolderId, String> {
        let mut entry = self.manifest.read().disks[&volume.number];
        let has_owner = || {
            matches!(
                volume.path.join(presence::OWNER_FILE).try_exists(),
                Ok(true)
            )
        };
        (entry.folder).take_if(|it| *it == manifest::UNKNOWN_FOLDER && has_owner());
        let id = (volume.identify)(entry.folder)?;
        if *volume.is_replaced.borrow() {
            return Err("its disk has been replaced".into());
        }
        if entry.folder.is_none() && !entry.is_data_folder {
            let saving =
                self.change(|it| it.disks.entry(volume.number).or_default().folder = Some(id));
            saving.map_err(|it| DiskRefusal::from(it).to_string())?;
        }
        Ok(id)
    }
}

impl Volume {
    pub fn note_opening(&self, database: DatabaseId, has_opened: bool) {
        match has_opened {
            true => self.unopened.lock().remove(&database),
            false => self.unopened.lock().insert(database),
        };
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.queue.disk.clone()
    }

    /// It blocks. For a closed copy whose files are about to go.
    fn release(&self, database: DatabaseId) {
        self.pacer.withdraw(database);
        self.queue.disk.release(database);
    }

    fn spare_bytes(&self) -> u64 {
        (self.pacer.space().report()).map_or(u64::MAX, |it| it.spare_bytes)
    }

    fn total_bytes(&self) -> u64 {
        self.pacer.space().report().map_or(0, |it| it.total_bytes)
    }
}

/// On a thread, since a disk may hang.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        // The process is shutting down.
        Err(_) => std::future::pending().await,
    }
}
