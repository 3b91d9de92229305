//! Gives the host the files of each disk: claimed, checked, and looked after.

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
    pub injectors: Injectors,
    /// Set once it has started.
    pub host: watch::Sender<Option<Host>>,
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
            return (
                self.look_after(number, self.in_data_folder.clone()),
                Box::new(identify),
            );
        }
        let disk = Arc::new(FileDisk::in_existing(path));
        let mounts = Arc::new(Mounts::of_disk(&self.config, path));
        let scrubbed = mounts.clone();
        self.once_started(|host| scrubbed.keep_scrubbing(host));
        let (disks, path, files) = (self.clone(), path.to_owned(), disk.clone());
        // Each folder is checked once, before this process has opened any of its files.
        let checked = Mutex::new(None);
        let identify = move |expected| {
            let mut checked = checked.lock();
            let id = mounts
                .identify_disk(expected)
                .map_err(|it| it.to_string())?;
            if *checked != Some(id) {
                disks.check(&path, &files).map_err(|it| it.to_string())?;
                *checked = Some(id);
            }
            Ok(id)
        };
        (self.look_after(number, disk), Box::new(identify))
    }

    fn look_after(&self, number: DiskNumber, disk: Arc<FileDisk>) -> Arc<dyn Disk> {
        let files = DeletedFiles {
            disk: disk.clone(),
            databases: DeletedFiles::databases_of(self.layout.clone()),
        };
        self.files.lock().push(files.clone());
        self.once_started(|host| files.keep_looking(host));
        match self.config.faulty_disks {
            true => self.add_injector(number, disk),
            false => disk,
        }
    }

    fn once_started<F>(&self, task: impl FnOnce(Host) -> F + Send + 'static)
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
        });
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
