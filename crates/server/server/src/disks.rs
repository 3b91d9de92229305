//! Gives the host the files of each disk: claimed, checked, and looked after.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use candor_admin_api::faults::{Injector, Injectors};
use candor_cluster::Layout;
use candor_config::Config;
use candor_disk::{Disk, FaultOptions, FaultyDisk, FileDisk};
use candor_host::{DiskNumber, Host, IdentifyDisk};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::deleted_files::DeletedFiles;
use crate::mounts::Mounts;
use crate::read_path;

const EARLIER_WRITES_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Disks {
    config: Config,
    layout: Layout,
    data_folder: Arc<Mounts>,
    in_data_folder: Arc<FileDisk>,
    files: Arc<Mutex<Vec<DeletedFiles>>>,
    attached: Mutex<BTreeMap<DiskNumber, Attached>>,
    pub injectors: Injectors,
    /// Set once it has started.
    pub host: watch::Sender<Option<Host>>,
}

/// What a disk other than the data folder hands on to the one that replaces it, or must give up.
struct Attached {
    mounts: Arc<Mounts>,
    disk: Arc<FileDisk>,
    tasks: [JoinHandle<()>; 2],
}

impl Disks {
    /// It blocks. Each disk's files are added to `files`.
    pub fn open(
        config: Config,
        layout: Layout,
        data_folder: Arc<Mounts>,
        files: Arc<Mutex<Vec<DeletedFiles>>>,
    ) -> anyhow::Result<Arc<Self>> {
        let path = config.data_dir.clone();
        let disk =
            FileDisk::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        let disks = Self {
            config,
            layout,
            data_folder,
            in_data_folder: Arc::new(disk),
            files,
            attached: Mutex::default(),
            injectors: Injectors::default(),
            host: watch::Sender::new(None),
        };
        disks.check(&path, &disks.in_data_folder)?;
        Ok(Arc::new(disks))
    }

    fn check(&self, path: &Path, disk: &FileDisk) -> anyhow::Result<()> {
        if !self.config.allow_unconfirmed_reads {
            read_path::require_confirmed(path, self.layout.database_ids())?;
        }
        Ok(disk.wait_for_earlier_writes(self.layout.database_ids(), EARLIER_WRITES_TIMEOUT)?)
    }

    /// It does not touch the disk, so that a dead one cannot keep the node from starting.
    pub fn attach(
        self: &Arc<Self>,
        number: DiskNumber,
        path: &Path,
    ) -> (Arc<dyn Disk>, IdentifyDisk) {
        if path == self.config.data_dir {
            let mounts = self.data_folder.clone();
            let identify = move |_| mounts.identify().map_err(|it| it.to_string());
            let (disk, _) = self.look_after(number, self.in_data_folder.clone());
            return (disk, Box::new(identify));
        }
        let mut attached = self.attached.lock();
        let mounts = match attached.remove(&number) {
            Some(old) => {
                old.disk.detach();
                old.tasks.iter().for_each(JoinHandle::abort);
                (self.files.lock()).retain(|it| !Arc::ptr_eq(&it.disk, &old.disk));
                old.mounts
            }
            None => Arc::new(Mounts::of_disk(&self.config, path)),
        };
        let disk = Arc::new(FileDisk::in_existing(path));
        let identify = self.identifier(mounts.clone(), path, disk.clone());
        let (outer, looking) = self.look_after(number, disk.clone());
        let scrubbed = mounts.clone();
        let tasks = [
            looking,
            self.once_started(|host| scrubbed.keep_scrubbing(host)),
        ];
        attached.insert(
            number,
            Attached {
                mounts,
                disk,
                tasks,
            },
        );
        (outer, identify)
    }

    fn identifier(
        self: &Arc<Self>,
        mounts: Arc<Mounts>,
        path: &Path,
        disk: Arc<FileDisk>,
    ) -> IdentifyDisk {
        let (disks, path) = (self.clone(), path.to_owned());
        // Each folder is checked once, before this process has opened any of its files. Each has
        // its own lock, so that one which hangs does not hold up its successor.
        let checked = Mutex::<BTreeMap<u64, Arc<Mutex<bool>>>>::default();
        Box::new(move |expected| {
            let id = (mounts.identify_disk(expected)).map_err(|it| it.to_string())?;
            let folder = checked.lock().entry(id.0).or_default().clone();
            let mut is_checked = folder.lock();
            if !*is_checked {
                disks.check(&path, &disk).map_err(|it| it.to_string())?;
                *is_checked = true;
            }
            Ok(id)
        })
    }

    fn look_after(
        &self,
        number: DiskNumber,
        disk: Arc<FileDisk>,
    ) -> (Arc<dyn Disk>, JoinHandle<()>) {
        let files = DeletedFiles {
            disk: disk.clone(),
            databases: DeletedFiles::databases_of(self.layout.clone()),
        };
        self.files.lock().push(files.clone());
        let looking = self.once_started(|host| files.keep_looking(host));
        match self.config.faulty_disks {
            true => (self.add_injector(number, disk), looking),
            false => (disk, looking),
        }
    }

    fn once_started<F>(&self, task: impl FnOnce(Host) -> F + Send + 'static) -> JoinHandle<()>
    where
        F: Future<Output = ()> + Send,
    {
        let mut started = self.host.subscribe();
        tokio::spawn(async move {
            let host = started
                .wait_for(Option::is_some)
                .await
                .ok()
                .and_then(|it| it.clone());
            if let Some(host) = host {
                task(host).await;
            }
        })
    }

    fn add_injector(&self, number: DiskNumber, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        let seed = u64::from_le_bytes(candor_process::random_bytes());
        tracing::warn!(
            seed,
            "the fault injector is in place; this is for tests only"
        );
        // A cache fault spills into nameless files, which vanish with the fault or the process.
        let options = FaultOptions::server(seed, std::env::temp_dir());
        let disk = Arc::new(FaultyDisk::new(disk, options));
        let injector = Injector::new(disk.clone(), Default::default());
        self.injectors.lock().insert(number, Arc::new(injector));
        disk
    }
}
