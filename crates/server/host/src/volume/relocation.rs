//! Decides which copies change disks: those of a retiring disk, those that have long been broken,
//! and a new disk's share. Nothing here waits for a copy's disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::CopyStatus;
use candor_store::PAGE_BYTES;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::Disks;
use super::choice::load;
use super::departure::Obstacle;
use super::manifest::{Duty, Manifest};
use super::mirror::MirrorError;
use super::presence::Presence;
use super::{DiskNumber, Volume, blocking};
use crate::CopyReport;

const FAULT_TIME_SAVES: u32 = 16;
const ROUND_PAUSE_MS: u64 = 250;
/// Long enough to ask two nodes that do not answer.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(2500);

/// Uneven, so that two nodes that gave way to each other do not meet again.
pub(super) fn round_pause() -> Duration {
    Duration::from_millis(ROUND_PAUSE_MS + crate::random() % ROUND_PAUSE_MS)
}

/// It counts only while the node runs, and outlasts both a restart and a short recovery.
struct FaultTime {
    lasted: Duration,
    looked_at: Instant,
    last_faulty_at: Instant,
}

struct Relocation {
    disks: Arc<Disks>,
    retire_after: Duration,
    faults: BTreeMap<DiskNumber, FaultTime>,
    broken_since: BTreeMap<(DatabaseId, DiskNumber), Instant>,
    /// Working copies go one at a time. Broken ones do not wait for that, since it can take hours.
    working_move: Option<(DatabaseId, JoinHandle<()>)>,
}

/// Retires each disk that has been at fault for `retire_after`, and moves the copies that must move.
pub(crate) async fn keep_relocating(disks: Arc<Disks>, retire_after: Duration) {
    let volumes = &disks.volumes;
    drop(volumes.is_several.subscribe().wait_for(|&it| it).await);
    let mut relocation = Relocation {
        disks: disks.clone(),
        retire_after,
        faults: BTreeMap::new(),
        broken_since: BTreeMap::new(),
        working_move: None,
    };
    loop {
        sleep(round_pause()).await;
        relocation.working_move.take_if(|it| it.1.is_finished());
        relocation.note_broken_copies();
        for volume in volumes.all() {
            relocation.retire_if_overdue(&volume).await;
            relocation.relocate_for(&volume).await;
        }
    }
}

impl Relocation {
    /// A copy that opens only to fail again stays broken.
    fn note_broken_copies(&mut self) {
        let disks = &self.disks;
        self.broken_since.retain(|&(id, disk), _| {
            disks.volumes.home(id).is_some_and(|it| it.disk == disk)
                && (disks.is_broken(id) || !disks.has_whole_copy(id))
        });
        for id in disks.volumes.databases() {
            if disks.is_broken(id) {
                (self.broken_since.entry((id, disks.disk_of(id)))).or_insert_with(Instant::now);
            }
        }
    }

    async fn retire_if_overdue(&mut self, volume: &Volume) {
        let (disks, disk) = (self.disks.clone(), volume.number);
        let (entry, now) = (disks.volumes.manifest.read().disks[&disk], Instant::now());
        let saved = Duration::from_secs(entry.faulty_seconds);
        let time = self.faults.entry(disk).or_insert(FaultTime {
            lasted: saved,
            looked_at: now,
            last_faulty_at: now,
        });
        let step = now - std::mem::replace(&mut time.looked_at, now);
        let is_faulty = entry.duty != Duty::Retire
            && *volume.presence.borrow() != Presence::Unseen
            && disks.fault_of(volume).is_some();
        if is_faulty {
            (time.lasted, time.last_faulty_at) = (time.lasted + step, now);
        } else if entry.duty == Duty::Retire || now - time.last_faulty_at > self.retire_after / 4 {
            time.lasted = Duration::ZERO;
        }
        if is_faulty && time.lasted >= self.retire_after {
            if let Err(why) = blocking(move || disks.retire_disk(disk)).await {
                // Those of its copies that fit still go, and the planner moves the rest to other nodes.
                tracing::warn!("disk {disk} is at fault, and cannot be retired: {why}");
            }
            time.lasted = Duration::ZERO;
        } else if time.lasted.abs_diff(saved) > self.retire_after / FAULT_TIME_SAVES {
            let seconds = time.lasted.as_secs();
            let note =
                move |it: &mut Manifest| it.disks.entry(disk).or_default().faulty_seconds = seconds;
            // After a failure the next round tries again.
            _ = blocking(move || disks.volumes.change(note)).await;
        }
    }

    async fn relocate_for(&mut self, volume: &Arc<Volume>) {
        let (disks, disk) = (self.disks.clone(), volume.number);
        let duty = disks.volumes.duty(disk);
        let mut wanted = Vec::from_iter(disks.volumes.manifest.read().copies_on(disk));
        wanted.retain(|&id| {
            let since = self.broken_since.get(&(id, disk));
            let is_overdue = since.is_some_and(|it| it.elapsed() >= self.retire_after);
            duty == Duty::Retire || (is_overdue && disks.is_broken(id))
        });
        if duty == Duty::Fill && disks.fault_of(volume).is_none() {
            let share = disks.copies_to_fill(volume);
            if share.is_empty() && self.on_its_way().is_none() {
                disks.end_filling(disk).await;
            }
            wanted.extend(share);
        }
        volume.obstacles.lock().retain(|id, _| wanted.contains(id));
        for database in wanted {
            self.relocate(database, volume).await;
        }
        let obstacles = Vec::from_iter(volume.obstacles.lock().keys().copied());
        let gets_on = (self.on_its_way()).is_some_and(|it| !obstacles.contains(&it));
        let mut since = volume.held_up_since.lock();
        *since = (!obstacles.is_empty() && !gets_on).then(|| since.unwrap_or_else(Instant::now));
    }

    /// What holds it up is noted for `volume`, for whose sake the copy moves.
    async fn relocate(&mut self, database: DatabaseId, volume: &Arc<Volume>) {
        let disks = self.disks.clone();
        let obstacle = if self.working_move.iter().any(|it| it.0 == database) {
            return;
        } else if !disks.works(database) {
            match disks.is_broken(database) {
                true => disks.move_without_files(database).await.err(),
                false => Some(Obstacle::Behind(disks.node.me())),
            }
        } else if let Some(other) = self.on_its_way()
            && (other != database || self.working_move.is_some())
        {
            Some(Obstacle::Queued(other))
        } else {
            let moving = tokio::spawn(move_working_copy(disks, database, volume.clone()));
            self.working_move = Some((database, moving));
            // One that is refused at once must not keep the others from being tried.
            if let Some((_, moving)) = &mut self.working_move
                && tokio::time::timeout(REFUSAL_TIMEOUT, moving).await.is_ok()
            {
                self.working_move = None;
            }
            return;
        };
        volume.note_obstacle(database, obstacle.as_ref());
    }

    /// A working copy that is changing disks, or has done so and is not whole yet.
    fn on_its_way(&self) -> Option<DatabaseId> {
        let (disks, moving) = (&self.disks, self.working_move.as_ref().map(|it| it.0));
        let old = disks.volumes.manifest.read().old_copies.clone();
        let is_arriving = |&id: &DatabaseId| !disks.has_whole_copy(id) && !disks.is_broken(id);
        moving.or_else(|| old.into_iter().map(|it| it.0).find(is_arriving))
    }
}

async fn move_working_copy(disks: Arc<Disks>, database: DatabaseId, reason: Arc<Volume>) {
    let from = disks.volumes.of(database);
    let moving = async {
        if (disks.is_broken(database) && !disks.only_lies(&from))
            || from.uncopyable.lock().contains(&database)
        {
            return disks.move_without_files(database).await;
        }
        disks.can_spare_copy(database, disks.node.me()).await?;
        let to = disks.choose_target(database, true).await?;
        reason.note_obstacle(database, None);
        match disks.move_with_files(database, to, &reason).await {
            Err(Obstacle::Copying(why @ MirrorError::Source(_))) => {
                tracing::error!("database {database}, on disk {}: {why}", from.number);
                from.uncopyable.lock().insert(database);
                disks.move_without_files(database).await
            }
            outcome => outcome,
        }
    };
    reason.note_obstacle(database, moving.await.err().as_ref());
}

impl Volume {
    pub(super) fn note_obstacle(&self, database: DatabaseId, obstacle: Option<&Obstacle>) {
        let mut obstacles = self.obstacles.lock();
        match obstacle {
            Some(why) => {
                let is_queued = matches!(why, Obstacle::Queued(_));
                obstacles.insert(database, (is_queued, format!("database {database}: {why}")))
            }
            None => obstacles.remove(&database),
        };
    }
}

impl Disks {
    pub(super) fn status_of(&self, database: DatabaseId) -> Option<Box<CopyStatus>> {
        match self.copies.get(&database)?.report() {
            CopyReport::Open(status) => Some(status),
            CopyReport::Closed(_) => None,
        }
    }

    pub(super) fn works(&self, database: DatabaseId) -> bool {
        self.status_of(database).is_some_and(|it| it.follows())
    }

    /// Also true if the copy has moved on to another node.
    pub(super) fn has_whole_copy(&self, database: DatabaseId) -> bool {
        !self.node.hosts(database).contains(&self.node.me())
            || (self.status_of(database)).is_some_and(|it| it.is_whole_on_disk())
    }

    pub(super) fn copy_bytes(&self, copy: Option<&CopyStatus>) -> u64 {
        let pages = copy.map_or(0, |it| u64::from(it.scrubbed.1));
        pages * PAGE_BYTES as u64 + self.node.layout().log_bytes
    }

    /// Whether its disk may keep the copy from ever catching up.
    pub(super) fn is_broken(&self, database: DatabaseId) -> bool {
        let volume = self.volumes.of(database);
        let is_unopened = volume.unopened.lock().contains(&database);
        let is_retiring = self.volumes.duty(volume.number) == Duty::Retire;
        let is_seen = *volume.presence.borrow() != Presence::Unseen;
        is_unopened
            || (is_retiring && volume.slow_to_open.lock().contains(&database))
            || (is_seen && self.fault_for_copies(&volume).is_some())
            || (self.status_of(database)).is_some_and(|it| it.disk_trouble.is_some())
    }

    /// Whether it is being retired, and has no fault but its lies. Its files can then be copied.
    pub(super) fn only_lies(&self, volume: &Volume) -> bool {
        self.volumes.duty(volume.number) == Duty::Retire
            && *volume.presence.borrow() == Presence::There
            && volume.pacer.disk_keeps_lying(self.node.now().monotonic)
    }

    async fn end_filling(self: &Arc<Self>, disk: DiskNumber) {
        let disks = self.clone();
        let ending = move || {
            disks.volumes.change(|it| {
                if it.disks[&disk].duty == Duty::Fill {
                    it.set_duty(disk, Duty::Serve);
                }
            })
        };
        // After a failure the next round tries again.
        _ = blocking(ending).await;
    }

    /// Those of the most crowded disk, if giving up one would make the two more even.
    fn copies_to_fill(&self, new: &Volume) -> Vec<DatabaseId> {
        let sound = self.sound_volumes();
        let manifest = self.volumes.manifest.read().clone();
        let load = |it: &Volume, more| {
            load(
                manifest.copies_on(it.number).count() + more,
                it.total_bytes(),
            )
        };
        let fullest = sound
            .iter()
            .max_by(|a, b| load(a, 0).total_cmp(&load(b, 0)));
        let giver = fullest.filter(|it| load(it, 0) > load(new, 1));
        let fits =
            |&id: &DatabaseId| self.copy_bytes(self.status_of(id).as_deref()) <= new.spare_bytes();
        giver.map_or_else(Vec::new, |it| {
            manifest.copies_on(it.number).filter(fits).collect()
        })
    }
}
