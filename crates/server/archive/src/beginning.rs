//! Telling the archive that a node had from another at the same URL, such as a bare mount point.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::bucket::FolderId;
use crate::error::damage;
use crate::history::HISTORIES;
use crate::{ArchiveError, History, Result, UnixMs};

/// The nodes of a new cluster all write its description, each with its own time.
const DESCRIBING_MS: u64 = 60_000;
/// In a folder they agree on one time, unless it has no hard links. Then it may move by this much.
const SETTLING_MS: u64 = 1000;
/// After a restart. Earlier builds' times were merely close.
const SETTLED_MS: u64 = 100;

/// When the history began, by the archive that this node found first.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Beginning {
    time: UnixMs,
    /// The description has been found missing since.
    has_vanished: bool,
    #[serde(default)]
    visit: Option<Visit>,
    /// Whether another node finds it. Once one has, that stays.
    #[serde(default)]
    is_seen: Option<bool>,
    /// This process was the first of the node's to find it.
    #[serde(skip)]
    is_new: bool,
}

/// The folder in which the archive was last found, and the name of an object that this node wrote
/// there at first sight. A later copy has that object. What the folder was copied from lacks it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Visit {
    folder: FolderId,
    name: u64,
}

impl Beginning {
    fn is_near(&self, time: UnixMs) -> bool {
        self.time.0.abs_diff(time.0) <= if self.is_new { SETTLING_MS } else { SETTLED_MS }
    }
}

/// Some other node has answered, and none that did has an archive.
pub(crate) fn finds_none(theirs: &[Option<UnixMs>]) -> bool {
    !theirs.is_empty() && theirs.iter().all(Option::is_none)
}

impl History {
    /// False for a bare mount point, even once an uploader has begun a new archive in it.
    pub(crate) async fn is_as_first_found(&self) -> Result<bool> {
        Ok((self.began().await?).is_some_and(|it| self.note_beginning(it)))
    }

    /// Returns whether it is that of the archive that was found first.
    pub(crate) fn note_beginning(&self, time: UnixMs) -> bool {
        let mut is_same = false;
        self.0.beginning.send_if_modified(|known| {
            is_same = known.is_none_or(|it| {
                time.0.saturating_sub(it.time.0) <= u64::from(!it.has_vanished) * DESCRIBING_MS
                    && (!self.bucket().is_folder() || it.is_near(time))
            });
            let found = Beginning {
                time,
                has_vanished: false,
                is_new: known.is_none_or(|it| it.is_new),
                ..known.unwrap_or_default()
            };
            is_same && known.replace(found) != Some(found)
        });
        is_same
    }

    fn last_visit(&self) -> Option<Visit> {
        self.known_in_folder()?.visit
    }

    pub(crate) fn known_folder(&self) -> Option<FolderId> {
        self.last_visit().map(|it| it.folder)
    }

    fn visit_object(&self, visit: Visit) -> String {
        format!("{}/visits/{:016x}", self.description().name(), visit.name)
    }

    /// Whether `found` holds files that a copy has replaced, as when a new volume was mounted over them.
    pub(crate) async fn is_superseded(&self, found: Option<FolderId>) -> Result<bool> {
        let Some(last) = (self.last_visit()).filter(|it| found.is_some_and(|id| id != it.folder))
        else {
            return Ok(false);
        };
        self.lacks(last).await
    }

    async fn lacks(&self, visit: Visit) -> Result<bool> {
        Ok(damage(self.bucket().written_at(&self.visit_object(visit)).await)?.is_err())
    }

    /// `found` is from before the known description was read: the mount may change at any moment.
    pub(crate) async fn note_visit(&self, found: Option<FolderId>) -> Result<()> {
        let (bucket, last) = (self.bucket(), self.last_visit());
        let Some(folder) = found else {
            return Ok(());
        };
        // One that was deleted is replaced, or the next copy would be refused.
        if let Some(last) = last.filter(|it| it.folder == folder)
            && !self.lacks(last).await?
        {
            return Ok(());
        }
        let name = u64::from_le_bytes(crate::random());
        let visit = Visit { folder, name };
        // A folder that is full or read-only can still be read. The next look tries again.
        let written = bucket.write(&self.visit_object(visit), Bytes::new()).await;
        if written.is_ok() && bucket.folder_id(HISTORIES).await? == found {
            self.0.beginning.send_if_modified(|known| {
                let known = known.as_mut().filter(|it| it.visit == last);
                known.map(|it| it.visit = Some(visit)).is_some()
            });
        }
        Ok(())
    }

    /// Takes the other nodes' [`Self::began_for_others`], from when the description, with `own`, was there.
    pub(crate) fn note_witnesses(&self, own: UnixMs, theirs: &[Option<UnixMs>]) {
        self.0.beginning.send_if_modified(|known| {
            let Some(known) = known.as_mut().filter(|_| self.bucket().is_folder()) else {
                return false;
            };
            let is_seen = match theirs.contains(&Some(own)) {
                true => Some(true),
                false => known.is_seen.or(finds_none(theirs).then_some(false)),
            };
            std::mem::replace(&mut known.is_seen, is_seen) != is_seen
        });
    }

    /// Another node has found no archive there, and none has found this one yet.
    pub(crate) fn is_unseen(&self) -> bool {
        (self.known_in_folder()).is_some_and(|it| it.is_seen == Some(false))
    }

    /// Whether the archive that began at `own` is that of the other nodes, by their [`Self::began_for_others`].
    pub(crate) fn is_shared(&self, own: UnixMs, theirs: &[Option<UnixMs>]) -> bool {
        let mut theirs = theirs
            .iter()
            .flatten()
            .filter(|it| **it != UnixMs::LATEST)
            .peekable();
        match self.bucket().is_folder() {
            // The older may be the one in the mount point, and one that is near may have been begun there at once.
            true => theirs.peek().is_none() || theirs.any(|it| *it == own),
            false => theirs.all(|it| own <= *it),
        }
    }

    /// It counts only if the beginning `was_known` before the description was looked for.
    pub(crate) fn note_vanishing(&self, was_known: bool) {
        self.0.beginning.send_if_modified(|known| {
            let known = known.as_mut().filter(|_| was_known);
            known.is_some_and(|it| !std::mem::replace(&mut it.has_vanished, true))
        });
    }

    /// Call it before any request, with what the node has kept. It is to keep each later value.
    pub fn recall(&self, kept: Option<Beginning>) -> watch::Receiver<Option<Beginning>> {
        self.0.beginning.send_replace(kept);
        self.0.beginning.subscribe()
    }

    /// Of a folder only: a bucket that is empty hides no other.
    fn known_in_folder(&self) -> Option<Beginning> {
        self.0
            .beginning
            .borrow()
            .filter(|_| self.bucket().is_folder())
    }

    /// Whether that is of an archive other than the known one. The older may be the one in the mount point.
    pub(crate) fn is_impostor(&self, began: UnixMs) -> bool {
        (self.known_in_folder()).is_some_and(|it| !it.is_near(began))
    }

    /// Whether the known archive has gone without a trace. Lost descriptions leave their folder.
    async fn is_unmounted(&self) -> Result<bool> {
        Ok(self.known_in_folder().is_some()
            && !(self.bucket().list("").await?.folders.iter()).any(|it| it == HISTORIES))
    }

    pub(crate) fn refuse_impostor(&self, began: UnixMs) -> Result<()> {
        match self.is_impostor(began) {
            true => Err(ArchiveError::NotAsKnown(self.bucket().url())),
            false => Ok(()),
        }
    }

    /// Files under the mount point would pass for an archive that merely ends early.
    pub(crate) async fn refuse_other_files(&self) -> Result<()> {
        if self
            .is_superseded(self.bucket().folder_id(HISTORIES).await?)
            .await?
        {
            return Err(ArchiveError::NotAsKnown(self.bucket().url()));
        }
        match self.began().await {
            Ok(Some(began)) => self.refuse_impostor(began),
            _ => Ok(()),
        }
    }

    /// The beginning to state where there is no description, if nothing here is older than `oldest`.
    pub(crate) async fn begin_anew(&self, oldest: UnixMs) -> Result<UnixMs> {
        if self.is_unmounted().await? {
            return Err(ArchiveError::NotAsKnown(self.bucket().url()));
        }
        // Near enough for all nodes to go on uploading, yet not the same: more may have been lost.
        Ok((self.known_in_folder()).map_or(self.own_time(oldest), |it| UnixMs(it.time.0 + 1)))
    }

    /// Call it before any request. Each of the cluster's `nodes` has another `rank`, from 0.
    pub fn set_rank(&self, rank: usize, nodes: usize) {
        _ = self.0.rank.set((rank as u64, nodes.max(rank + 1) as u64));
    }

    /// The last millisecond up to `time` that is this node's. Only the time tells two folders'
    /// archives apart, and nodes that start together often begin in the same millisecond.
    fn own_time(&self, time: UnixMs) -> UnixMs {
        match self.0.rank.get().filter(|_| self.bucket().is_folder()) {
            Some((rank, nodes)) => UnixMs(time.0 - time.0.saturating_sub(*rank) % nodes),
            None => time,
        }
    }

    /// [`Self::began`], for another node. If the known archive is not mounted here, a time that
    /// contradicts none, and yet keeps a node that has forgotten it from beginning another.
    pub async fn began_for_others(&self) -> Result<Option<UnixMs>> {
        match self.began().await? {
            None => Ok(self.is_unmounted().await?.then_some(UnixMs::LATEST)),
            Some(began) if self.is_impostor(began) => Ok(Some(UnixMs::LATEST)),
            began => Ok(began),
        }
    }
}
