//! What a node says of each of its disks.

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{RepairSettings, SpaceReport};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Disks;
use super::inventory::Finding;
use super::manifest::Duty;
use super::presence::Presence;
use super::{DiskNumber, FIRST_DISK, Volume};
use crate::{CopyReport, NodeReport};

/// Longer than an active takes to hand over.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// A disk that has failed to take a copy is offered none for this long.
const REFUSED_COPY_COUNTS_FOR: Duration = Duration::from_secs(60);
const KEEPS_LYING: &str = "it keeps lying";
const REFUSED_A_COPY: &str = "it failed to take a copy";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskReport {
    pub disk: DiskNumber,
    pub path: String,
    pub state: DiskState,
    pub databases: Vec<DatabaseId>,
    /// Those that have left, and whose files may still hold something that the database lacks.
    pub old_copies: Vec<DatabaseId>,
    /// The copy that is about to close, in order to leave.
    pub leaving: Option<DatabaseId>,
    pub space: Option<SpaceReport>,
    /// Set if it is missing, fails or keeps lying.
    pub fault: Option<String>,
    /// What holds up its filling, its retiring, or the leaving of its broken copies.
    pub waits_for: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskState {
    InUse,
    Filling,
    Retiring,
    Retired,
}

impl NodeReport {
    pub fn disk_of(&self, database: DatabaseId) -> Option<DiskNumber> {
        if self.disks.is_empty() {
            return self.copies.contains_key(&database).then_some(FIRST_DISK);
        }
        let holder = self
            .disks
            .iter()
            .find(|it| it.databases.contains(&database));
        holder.map(|it| it.disk)
    }
}

impl DiskReport {
    pub fn is_sound(&self) -> bool {
        matches!(self.state, DiskState::InUse | DiskState::Filling) && self.fault.is_none()
    }

    /// For a disk without copies: whether it is missing or hangs, so that its files cannot be listed.
    pub fn is_away(&self) -> bool {
        (self.fault.as_ref()).is_some_and(|it| it != KEEPS_LYING && !it.starts_with(REFUSED_A_COPY))
    }

    pub fn takes_copies(&self) -> bool {
        self.is_sound() && self.space.is_none_or(|it| it.spare_bytes > 0)
    }
}

impl Volume {
    pub(super) fn note_refused_copy(&self, how: &str) {
        tracing::error!("disk {} failed to take a copy: {how}", self.number);
        *self.refused_copy.lock() = Some((Instant::now(), how.to_owned()));
    }
}

impl Disks {
    pub fn disk_of(&self, database: DatabaseId) -> DiskNumber {
        self.volumes.of(database).number
    }

    /// On all its disks, since the node started.
    pub fn pages_written(&self) -> u64 {
        let volumes = self.volumes.attached.read();
        volumes.values().map(|it| it.queue.pages_written()).sum()
    }

    /// Those whose retiring or filling does not get on.
    pub fn stuck_disks(&self) -> Vec<DiskNumber> {
        let mut all = self.volumes.all();
        all.retain(|it| (it.held_up_since.lock()).is_some_and(|it| it.elapsed() >= STUCK_AFTER));
        all.iter().map(|it| it.number).collect()
    }

    pub fn repair_settings(&self) -> RepairSettings {
        self.volumes.first().pacer.settings()
    }

    /// They hold for each disk, and may be changed at any time.
    pub fn set_repair_settings(&self, settings: RepairSettings) {
        self.volumes.each_pacer(|it| it.set(settings));
    }

    /// Empty if the data folder is the only disk.
    pub(crate) fn disk_reports(&self) -> Vec<DiskReport> {
        let volumes = &self.volumes;
        let manifest = volumes.manifest.read().clone();
        let leaving = *volumes.leaving.lock();
        let describe = |&disk: &DiskNumber| {
            let volume = volumes.get(disk);
            let databases = Vec::from_iter(manifest.copies_on(disk));
            let old_copies = Vec::from_iter(volumes.needed_old_copies(&volume));
            // A disk that has failed may never let its files be read or deleted.
            let fault = self.fault_of(&volume);
            let is_settled = |(id, finding)| match finding {
                Finding::Spare => true,
                Finding::Failing => self.has_whole_copy(id),
                Finding::MayBeNeeded => fault.is_some() && self.has_whole_copy(id),
            };
            let has_entries = *volume.presence.borrow() == Presence::There
                && !volume.set_aside.entries().is_empty();
            let is_empty = databases.is_empty()
                && volumes.old_copies(&volume).into_iter().all(is_settled)
                && !has_entries;
            let state = match manifest.disks[&disk].duty {
                Duty::Serve => DiskState::InUse,
                Duty::Fill => DiskState::Filling,
                Duty::Retire if is_empty => DiskState::Retired,
                Duty::Retire => DiskState::Retiring,
            };
            let obstacle = volume
                .obstacles
                .lock()
                .values()
                .min()
                .map(|it| it.1.clone());
            let obstacle = obstacle.or_else(|| {
                (has_entries && state == DiskState::Retiring)
                    .then(|| "you to move the entries of its folder set-aside elsewhere".into())
            });
            DiskReport {
                disk,
                path: volume.path.display().to_string(),
                state,
                leaving: leaving.filter(|it| databases.contains(it)),
                databases,
                old_copies,
                space: volume.pacer.space().report(),
                fault,
                waits_for: obstacle.filter(|_| state != DiskState::Retired),
            }
        };
        let disks = manifest.disks.keys().filter(|_| !manifest.is_single());
        disks.map(describe).collect()
    }

    /// That of the disk with the most room for another copy.
    pub(crate) fn space_for_copies(&self, disks: &[DiskReport]) -> Option<SpaceReport> {
        let open = disks.iter().filter(|it| it.takes_copies());
        let best = open
            .filter_map(|it| it.space)
            .max_by_key(|it| it.spare_bytes);
        best.or_else(|| {
            let mut first = self.volumes.first().pacer.space().report()?;
            if !disks.is_empty() {
                first.spare_bytes = 0;
            }
            Some(first)
        })
    }

    pub(super) fn fault_of(&self, volume: &Volume) -> Option<String> {
        self.fault_for_copies(volume).or_else(|| {
            let (at, how) = volume.refused_copy.lock().clone()?;
            (at.elapsed() < REFUSED_COPY_COUNTS_FOR).then(|| format!("{REFUSED_A_COPY}: {how}"))
        })
    }

    /// What harms the copies that it has. One copy that fails among others is no proof against the disk.
    pub(super) fn fault_for_copies(&self, volume: &Volume) -> Option<String> {
        match volume.presence.borrow().clone() {
            Presence::Unseen => return Some("it has not answered yet".into()),
            Presence::Failing(problem) | Presence::Missing(problem) => return Some(problem),
            Presence::There => {}
        }
        if volume.pacer.disk_keeps_lying(self.node.now().monotonic) {
            return Some(KEEPS_LYING.into());
        }
        let held = Vec::from_iter(self.volumes.manifest.read().copies_on(volume.number));
        let mut trouble = None;
        for copy in held.iter().filter_map(|it| self.copies.get(it)) {
            trouble = Some(match copy.report() {
                CopyReport::Open(status) => status.disk_trouble?,
                CopyReport::Closed(why) => {
                    volume.unopened.lock().contains(&copy.id).then_some(why)?
                }
            });
        }
        trouble.map(|it| format!("none of its copies works: {it}"))
    }
}
