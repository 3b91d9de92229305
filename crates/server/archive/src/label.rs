//! Which archive this is, and whose.
//!
//! A history has a random *label*, made on an operator's word, and the coordinator has the same.
//! A node writes only where it finds that label. A bare mount point has none, and a copy of the
//! cluster has another coordinator.

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_store::{Epoch, LogPoint, Lsn};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::error::damage;
use crate::format::{Seal, note};
use crate::{ArchiveError, Damaged, History, Mismatch, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: u64,
    /// Each `candor archive claim` draws another, which shuts the last owner out.
    pub claim: u64,
}

/// What the coordinator said last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ownership {
    #[default]
    Unknown,
    NoArchive,
    /// The coordinator has been restored since the claim, so this may be a copy of the cluster.
    Lapsed(Label),
    Owner(Label),
}

/// An operator's word about what lies at the URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Takeover {
    /// The cluster's first archive.
    Begin,
    /// The same, though the cluster has had one.
    BeginAnew,
    /// Labels what a release without labels wrote, if the cluster knows of no label.
    Upgrade,
    /// The cluster's own archive, whoever has claimed it since.
    Claim,
    /// Whichever archive of this cluster is there, even an older copy.
    Resume,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stored {
    label: Label,
    /// As in the description. It shuts out a copy that has kept the coordinator's files.
    secret_fingerprint: Option<[u8; 16]>,
}

impl Ownership {
    pub fn label(self) -> Option<Label> {
        match self {
            Self::Lapsed(label) | Self::Owner(label) => Some(label),
            Self::Unknown | Self::NoArchive => None,
        }
    }
}

fn random() -> u64 {
    u64::from_le_bytes(crate::random())
}

impl History {
    pub fn set_ownership(&self, ownership: Ownership) {
        (self.0.ownership).send_if_modified(|it| std::mem::replace(it, ownership) != ownership);
    }

    pub fn ownership(&self) -> Ownership {
        *self.0.ownership.borrow()
    }

    pub fn watch_ownership(&self) -> watch::Receiver<Ownership> {
        self.0.ownership.subscribe()
    }

    /// Fails unless the URL leads to the cluster's archive as it last was, and the cluster owns it.
    pub async fn check_label(&self) -> Result<Label> {
        let (ownership, saved) = (self.ownership(), self.last_saved());
        let (found, own) = tokio::try_join!(self.stored_label(), self.own_marks())?;
        let is_behind = self.predates(saved, own.as_ref()).await?;
        let mismatch = match (ownership, found) {
            (Ownership::Unknown, _) => Mismatch::OwnerUnknown,
            (Ownership::NoArchive, Some(_)) => Mismatch::OtherOwner,
            (Ownership::NoArchive, None) => match self.described().await? {
                Some(_) => Mismatch::Unlabelled,
                None => self
                    .refuse_if_foreign()
                    .await
                    .map(|()| Mismatch::NotBegun)?,
            },
            (_, None) => Mismatch::Missing,
            (Ownership::Lapsed(ours) | Ownership::Owner(ours), Some(found)) => {
                if found.label.id != ours.id {
                    Mismatch::OtherArchive
                } else if is_behind && saved.is_some_and(|it| it.archive == ours.id) {
                    Mismatch::OlderCopy
                } else if !self.is_own_secret(found.secret_fingerprint) {
                    Mismatch::OtherSecret
                } else if ownership != Ownership::Owner(found.label) {
                    Mismatch::OtherOwner
                } else if self.has_twin(ours, own.as_ref()).await? {
                    Mismatch::Twin
                } else {
                    return Ok(ours);
                }
            }
        };
        Err(self.mismatch(mismatch))
    }

    /// Call it before any request, with the fingerprints of `other_peer_secrets`.
    pub fn accept_secrets(&self, fingerprints: Vec<[u8; 16]>) {
        _ = self.0.other_secrets.set(fingerprints);
    }

    fn other_secrets(&self) -> &[[u8; 16]] {
        self.0.other_secrets.get().map_or(&[], Vec::as_slice)
    }

    fn is_own_secret(&self, fingerprint: Option<[u8; 16]>) -> bool {
        fingerprint == self.description().owner
            || fingerprint.is_some_and(|it| self.other_secrets().contains(&it))
    }

    /// Puts this node's `peer_secret` in a label that has one of its others. Each node does so once
    /// after its start, so the label has the new secret when all nodes do.
    pub async fn follow_secret(&self) -> Result<()> {
        if self.other_secrets().is_empty() {
            return Ok(());
        }
        let label = self.check_label().await?;
        for object in self.label_objects() {
            let ours = self.to_store(label);
            let found = damage(self.note::<Stored>(&object).await)?;
            if found.is_ok_and(|it| it.label == label && it != ours) {
                self.put_label(&object, ours).await?;
            }
        }
        Ok(())
    }

    fn to_store(&self, label: Label) -> Stored {
        Stored {
            label,
            secret_fingerprint: self.description().owner,
        }
    }

    pub fn mismatch(&self, reason: Mismatch) -> ArchiveError {
        let url = self.bucket().url();
        ArchiveError::NotOurs { url, reason }
    }

    /// Whether a search there can prove that a page is lost. It fails if the pages may be those
    /// of a copy of the cluster, which have our versions and other contents.
    pub(crate) async fn is_whole_and_ours(&self) -> Result<bool> {
        use Mismatch::{Missing, NotBegun, OlderCopy};
        match self.check_label().await {
            Err(ArchiveError::NotOurs {
                reason: Missing | NotBegun | OlderCopy,
                ..
            }) => Ok(false),
            checked => checked.map(|_| true),
        }
    }

    /// Files under the mount point would pass for an archive that merely ends early.
    pub(crate) async fn refuse_other_files(&self) -> Result<()> {
        use Mismatch::{Missing, OlderCopy, OtherArchive};
        match self.check_label().await {
            Err(
                error @ ArchiveError::NotOurs {
                    reason: Missing | OlderCopy | OtherArchive,
                    ..
                },
            ) => Err(error),
            _ => Ok(()),
        }
    }

    /// The newest that the archive has. It fails unless the URL leads to an archive of this cluster.
    pub async fn newest_archived_timeline(&self, database: DatabaseId) -> Result<Epoch> {
        self.refuse_other_files().await?;
        if self.described().await?.is_none() {
            return Err(self.mismatch(Mismatch::NotBegun));
        }
        Ok(self
            .timelines(database)
            .await?
            .first()
            .copied()
            .unwrap_or(Epoch(0)))
    }

    /// Where the archived log of that database ends.
    pub async fn archived_end(&self, database: DatabaseId) -> Result<Lsn> {
        let Some(timeline) = self.newest_timeline(database).await? else {
            return Ok(Lsn::NEVER);
        };
        let end = match timeline.last_segment(|_| true).await? {
            Some(name) => timeline.trailer(name).await?.end,
            None => LogPoint::GENESIS,
        };
        Ok(Lsn {
            epoch: end.last.epoch.max(timeline.epoch),
            position: end.position,
        })
    }

    /// The label that `takeover` gives the archive, or `None` if there is nothing to do.
    /// `recorded` is what the coordinator has, perhaps from a takeover that `is_unfinished`.
    pub async fn plan(
        &self,
        takeover: Takeover,
        recorded: Ownership,
        is_unfinished: bool,
    ) -> Result<Option<Label>> {
        use Takeover::{Begin, BeginAnew, Claim, Resume, Upgrade};
        let found = self.stored_label().await?.map(|it| it.label);
        let described = self.described().await?;
        if described.is_none() {
            self.refuse_if_foreign().await?;
        }
        let (id, claim) = (random(), random());
        let refuse = |reason| Err(self.mismatch(reason));
        match (takeover, recorded.label(), found) {
            (Begin | BeginAnew | Upgrade, Some(ours), _)
                if is_unfinished
                    && recorded == Ownership::Owner(found.unwrap_or(ours))
                    && (takeover != Upgrade || described.is_some()) =>
            {
                Ok(Some(ours))
            }
            (Upgrade, Some(_), _) => Ok(None),
            (Begin | BeginAnew, _, Some(found)) if recorded == Ownership::Owner(found) => Ok(None),
            (Begin | BeginAnew | Claim, Some(ours), Some(found)) if ours.id != found.id => {
                refuse(Mismatch::OtherArchive)
            }
            (Begin | BeginAnew | Upgrade, _, Some(_)) => refuse(Mismatch::OtherOwner),
            (Claim, _, Some(found)) => Ok(Some(Label { claim, ..found })),
            (Begin | Claim, Some(_), None) => refuse(Mismatch::Missing),
            (Upgrade | Claim | Resume, _, None) if described.is_none() => refuse(match recorded {
                Ownership::NoArchive => Mismatch::NotBegun,
                _ => Mismatch::Missing,
            }),
            (Begin | BeginAnew | Upgrade, _, None)
                if (described.as_ref()).is_some_and(|it| self.is_of_another_secret(&it.0)) =>
            {
                refuse(Mismatch::OtherSecret)
            }
            // What the cluster knew of the archive no longer holds, so the id is a new one.
            (Resume, ..) | (_, _, None) => Ok(Some(Label { id, claim })),
        }
    }

    /// Call it once the coordinator has the label. Doing it twice is harmless.
    pub async fn write_label(&self, label: Label) -> Result<()> {
        // The operator has said that whatever is there now is the archive.
        let archive = self.through(self.bucket().with_scope(None));
        archive.describe().await?;
        let stored = self.to_store(label);
        for object in self.label_objects() {
            archive.put_label(&object, stored).await?;
        }
        Ok(())
    }

    /// Makes sure that the archive is this cluster's to write to, and writes its label and its
    /// description again where they are damaged. Returns those.
    pub(crate) async fn join(&self) -> Result<Vec<Damaged>> {
        let stored = self.to_store(self.check_label().await?);
        // Or an unmount would have them written under the mount point, which would then look like an archive.
        let archive = self.anchored_by(&self.label_objects());
        let mut damaged = archive.damaged_labels().await?;
        for it in &damaged {
            self.put_label(&it.object, stored).await?;
        }
        damaged.extend(archive.describe().await?);
        Ok(damaged)
    }

    /// None, if there is no label at all.
    pub(crate) async fn damaged_labels(&self) -> Result<Vec<Damaged>> {
        let mut damaged = Vec::new();
        for object in self.label_objects() {
            damaged.extend(damage(self.note::<Stored>(&object).await)?.err());
        }
        let is_missing = |it: &Damaged| it.flaw == crate::Flaw::Missing;
        if damaged.len() == self.label_objects().len() && damaged.iter().all(is_missing) {
            damaged.clear();
        }
        Ok(damaged)
    }

    pub async fn label(&self) -> Result<Option<Label>> {
        Ok(self.stored_label().await?.map(|it| it.label))
    }

    /// Leaves an object for the other nodes to look for. Remove it with [`Self::remove_probe`].
    pub async fn write_probe(&self) -> Result<u64> {
        let probe = random();
        (self.bucket().write(&probe_object(probe), Bytes::new())).await?;
        Ok(probe)
    }

    pub async fn finds_probe(&self, probe: u64) -> Result<bool> {
        Ok(damage(self.bucket().written_at(&probe_object(probe)).await)?.is_ok())
    }

    pub async fn remove_probe(&self, probe: u64) -> Result<()> {
        self.bucket().delete(&probe_object(probe)).await
    }

    fn label_objects(&self) -> [String; 2] {
        label_objects(&self.description().name())
    }

    async fn stored_label(&self) -> Result<Option<Stored>> {
        for object in self.label_objects() {
            if let Ok(stored) = damage(self.note(&object).await)? {
                return Ok(Some(stored));
            }
        }
        Ok(None)
    }

    async fn put_label(&self, object: &str, stored: Stored) -> Result<()> {
        let seal = self.seal(object);
        // Other nodes may write it at the same time.
        let is_sound = |found: &[u8]| note::decode::<Stored>(found, &seal).is_ok();
        (self
            .bucket()
            .put(object, note::encode(&stored, &seal), is_sound))
        .await
    }

    pub(crate) fn seal(&self, object: &str) -> Seal {
        Seal::new(&self.description().storage_secret, object)
    }

    pub(crate) async fn note<T: serde::de::DeserializeOwned>(&self, object: &str) -> Result<T> {
        let bytes = self.bucket().get(object).await?;
        Ok(note::decode(&bytes, &self.seal(object)).map_err(|flaw| flaw.of(object))?)
    }
}

pub(crate) fn label_objects(history: &str) -> [String; 2] {
    [1, 2].map(|copy| format!("{history}/label-{copy}"))
}

fn probe_object(probe: u64) -> String {
    format!("probe-{probe:016x}")
}
