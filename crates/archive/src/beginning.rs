//! Telling the archive that a node had from another at the same URL, such as a bare mount point.

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::history::HISTORIES;
use crate::{ArchiveError, History, Result, UnixMs};

/// The nodes of a new cluster all write its description, each with its own time.
const DESCRIBING_MS: u64 = 60_000;
/// In a folder they agree on one time, unless it has no hard links. Then it may move by this much.
const SETTLING_MS: u64 = 1000;
/// After a restart. Earlier builds' times were merely close.
const SETTLED_MS: u64 = 100;

/// When the history began, by the archive that this node found first.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Beginning {
    time: UnixMs,
    /// The description has been found missing since.
    has_vanished: bool,
    /// In a folder, the latest ctime that the description has had. A copy's is later than its original's.
    #[serde(default)]
    changed: UnixMs,
    /// This process was the first of the node's to find it.
    #[serde(skip)]
    is_new: bool,
}

impl Beginning {
    fn is_near(&self, time: UnixMs) -> bool {
        self.time.0.abs_diff(time.0) <= if self.is_new { SETTLING_MS } else { SETTLED_MS }
    }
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
                changed: known.map(|it| it.changed).unwrap_or_default(),
                is_new: known.is_none_or(|it| it.is_new),
            };
            is_same && known.replace(found) != Some(found)
        });
        is_same
    }

    pub(crate) async fn description_changed(&self) -> Result<Option<UnixMs>> {
        let name = format!("{HISTORIES}/{}", self.description().name());
        self.bucket().changed_at(&name).await
    }

    /// Whether that is of files which a later copy has replaced, as when a new volume was mounted over them.
    pub(crate) fn is_superseded(&self, changed: Option<UnixMs>) -> bool {
        let known = self.known_in_folder().zip(changed);
        known.is_some_and(|(known, changed)| changed.0 + SETTLING_MS < known.changed.0)
    }

    /// `before` is from before the known description was read: the mount may change at any moment.
    pub(crate) async fn note_change(&self, before: Option<UnixMs>) -> Result<()> {
        if before > self.known_in_folder().map(|it| it.changed)
            && let Some(changed) = before.min(self.description_changed().await?)
        {
            self.0.beginning.send_modify(|known| {
                known
                    .iter_mut()
                    .for_each(|it| it.changed = it.changed.max(changed));
            });
        }
        Ok(())
    }

    /// Whether the archive that began at `own` is that of the other nodes, by their [`Self::began_for_others`].
    pub(crate) fn is_shared(&self, own: UnixMs, theirs: &[Option<UnixMs>]) -> bool {
        let mut theirs = theirs
            .iter()
            .flatten()
            .filter(|it| **it != UnixMs::LATEST)
            .peekable();
        match self.bucket().is_folder() {
            // The older may be the one in the mount point.
            true => theirs.peek().is_none() || theirs.any(|it| it.0.abs_diff(own.0) <= SETTLING_MS),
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

    /// The beginning to state where there is no description, if nothing here is older than `oldest`.
    pub(crate) async fn begin_anew(&self, oldest: UnixMs) -> Result<UnixMs> {
        if self.is_unmounted().await? {
            return Err(ArchiveError::NotAsKnown(self.bucket().url()));
        }
        // Near enough for all nodes to go on uploading, yet not the same: more may have been lost.
        Ok((self.known_in_folder()).map_or(oldest, |it| UnixMs(it.time.0 + 1)))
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
