//! Searches every disk for mail that was set aside, before the node is removed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Disks;
use super::presence::{LOOK_TIMEOUT, NO_ANSWER};
use super::{DiskNumber, Volume, Volumes, blocking};

#[derive(Debug, Serialize, Deserialize)]
pub struct DiskSearch {
    /// The paths of the entries, also of those that a disk had before it went away.
    pub set_aside: Vec<String>,
    /// With the reason. A disk that an operator has called gone for good is left out.
    pub unsearched: Vec<(DiskNumber, String)>,
}

impl Volumes {
    /// As it was last identified.
    pub fn last_data_folder(&self) -> Option<candor_replica::DataFolderId> {
        *self.data_folder_id.borrow()
    }

    /// The first disk that is mounted. It blocks.
    pub fn first_mounted(&self) -> Option<std::sync::Arc<Volume>> {
        let is_data_folder = |it: &Volume| it.path == self.data_folder;
        (self.all().into_iter()).find(|it| is_data_folder(it) || self.identify(it).is_ok())
    }

    /// It blocks.
    fn search(&self, volume: &Volume) -> Result<(), String> {
        let is_there = || volume.path == self.data_folder || self.identify(volume).is_ok();
        if volume.path != self.data_folder {
            self.identify(volume)?;
        }
        let listed = volume.set_aside.refresh_if(is_there);
        match listed.map_err(|it| it.to_string())? {
            true => Ok(()),
            false => Err("it went away meanwhile".into()),
        }
    }
}

impl Disks {
    /// Unlike a report, it reads the disks now.
    pub async fn search_disks(self: &Arc<Self>) -> DiskSearch {
        let volumes = &self.volumes;
        let searches = volumes.all().into_iter().map(async |volume| {
            let (disks, number) = (self.clone(), volume.number);
            let search = blocking(move || disks.volumes.search(&volume));
            let outcome = timeout(LOOK_TIMEOUT, search).await;
            let problem = outcome.unwrap_or(Err(NO_ANSWER.into())).err()?;
            let is_forgotten = volumes.manifest.read().disks[&number].is_forgotten;
            (!is_forgotten).then_some((number, problem))
        });
        let problems = futures_util::future::join_all(searches).await;
        let entries = volumes.set_aside_entries().into_iter();
        DiskSearch {
            set_aside: entries.map(|(_, path)| path).collect(),
            unsearched: problems.into_iter().flatten().collect(),
        }
    }
}
