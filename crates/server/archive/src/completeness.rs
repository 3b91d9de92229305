//! How far the archive is complete.
//!
//! An idle database uploads nothing, and neither does one whose uploads have stopped. So every few
//! seconds each node saves *marks* for the databases that it uploads, all in one object.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_store::{Epoch, LogPoint, Position};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::error::damage;
use crate::format::note;
use crate::history::Shared;
use crate::own_folder::FirstFolder;
use crate::timeline::REQUESTS_IN_FLIGHT;
use crate::{Damaged, Flaw, History, Result, UnixMs};

/// Of each database.
const MAX_MARKED_TIMELINES: usize = 8;
/// A folder's marks are written in place, so a reader may meet half a write.
const TORN_READ_TRIES: usize = 3;
const TORN_READ_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompletenessMark {
    pub database: DatabaseId,
    pub timeline: Epoch,
    /// The archive has had the log up to here.
    pub end: LogPoint,
    /// All that was saved before this time lies before `end`.
    pub until: UnixMs,
}

/// Names one write of a node's marks. A copy of the archive that lacks it is an older one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub archive: u64,
    pub serial: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeMarks {
    pub saved: Saved,
    /// The label's, and where the node ran.
    #[serde(default)]
    pub claim: u64,
    #[serde(default)]
    pub place: String,
    marks: Vec<CompletenessMark>,
    /// Earlier releases ignore these.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    tails: TailEnds,
}

/// For each database, the timeline and the end of the furthest log in doubt that has been uploaded.
pub(crate) type TailEnds = BTreeMap<DatabaseId, (Epoch, Position)>;

fn furthest(all: impl Iterator<Item = TailEnds>) -> TailEnds {
    // Of equal keys the last stays.
    BTreeSet::from_iter(all.flatten()).into_iter().collect()
}

type ReadMarks = std::result::Result<NodeMarks, Damaged>;

impl Saved {
    /// What was saved under another id of the archive is from before this one.
    pub(crate) fn is_after(self, found: Self) -> bool {
        self.archive != found.archive || self.serial > found.serial
    }
}

/// Whether an archive with these two objects of a node is from before that write. One object cannot
/// show it: a request that was given up may be carried out after later ones, and puts that object back.
pub(crate) fn lacks_write(
    saved: Saved,
    in_marks: Option<Saved>,
    repeated: std::result::Result<Saved, Flaw>,
) -> bool {
    in_marks.is_none_or(|it| saved.is_after(it))
        && match repeated {
            Ok(repeated) => saved.is_after(repeated),
            // A copy from before this node's first marks has neither object.
            Err(flaw) => in_marks.is_some() || flaw == Flaw::Missing,
        }
}

pub(crate) fn marks_object(history: &str, node: u32) -> String {
    format!("{history}/marks/{node}")
}

/// Repeats the [`Saved`] of the node's marks.
pub(crate) fn serial_object(history: &str, node: u32) -> String {
    format!("{}/{node}", serials_folder(history))
}

pub(crate) fn serials_folder(history: &str) -> String {
    format!("{history}/serials")
}

impl Shared {
    pub fn own_node(&self) -> u32 {
        self.node.get().map_or(0, |it| it.0)
    }
}

impl CompletenessMark {
    /// Both are of one timeline, in which the log only grows.
    fn merge(self, other: Self) -> Self {
        let ends = [self.end, other.end];
        Self {
            end: ends[usize::from(other.end.position > self.end.position)],
            until: self.until.max(other.until),
            ..self
        }
    }
}

/// One mark for each database and timeline.
fn merged(marks: impl IntoIterator<Item = CompletenessMark>) -> Vec<CompletenessMark> {
    let mut all = BTreeMap::<_, CompletenessMark>::new();
    for mark in marks {
        let entry = all.entry((mark.database, mark.timeline));
        entry.and_modify(|it| *it = it.merge(mark)).or_insert(mark);
    }
    all.into_values().collect()
}

impl History {
    /// Call it before any request, with what the node has kept. It is to keep later values.
    /// `place` is its address and data folder.
    pub fn recall(
        &self,
        node: u32,
        place: String,
        kept: Option<Saved>,
    ) -> watch::Receiver<Option<Saved>> {
        _ = self.0.node.set((node, place));
        self.0.saved.send_replace(kept);
        self.0.saved.subscribe()
    }

    /// This node's last write of its marks.
    pub fn last_saved(&self) -> Option<Saved> {
        *self.0.saved.borrow()
    }

    fn marks_object(&self, node: u32) -> String {
        marks_object(&self.description().name(), node)
    }

    fn own_marks_object(&self) -> String {
        self.marks_object(self.0.own_node())
    }

    fn own_serial_object(&self) -> String {
        serial_object(&self.description().name(), self.0.own_node())
    }

    pub(crate) fn place(&self) -> &str {
        self.0.node.get().map_or("", |it| &it.1)
    }

    pub(crate) async fn own_marks(&self) -> Result<Option<NodeMarks>> {
        Ok(self.marks_in(self.own_marks_object()).await?.ok())
    }

    /// Whether the archive is from before that write.
    pub(crate) async fn predates(
        &self,
        saved: Option<Saved>,
        own: Option<&NodeMarks>,
    ) -> Result<bool> {
        let Some(saved) = saved.filter(|it| own.is_none_or(|found| it.is_after(found.saved)))
        else {
            return Ok(false);
        };
        let repeated = damage(self.note(&self.own_serial_object()).await)?;
        let in_marks = own.map(|it| it.saved);
        Ok(lacks_write(saved, in_marks, repeated.map_err(|it| it.flaw)))
    }

    pub(crate) async fn has_marks_of(&self, node: u32, saved: Saved) -> Result<bool> {
        let in_marks = self.marks_in(self.marks_object(node)).await?.ok();
        let object = serial_object(&self.description().name(), node);
        let repeated = damage(self.note(&object).await)?.map_err(|it| it.flaw);
        Ok(!lacks_write(saved, in_marks.map(|it| it.saved), repeated))
    }

    /// Adds to this node's marks, unless the archive no longer has the id for which they were made.
    pub async fn save_marks(&self, archive: u64, new: &[CompletenessMark]) -> Result<()> {
        let _turn = self.0.saving_marks.lock().await;
        let label = self.check_label().await?;
        if label.id != archive {
            return Err(crate::ArchiveError::NotUploading);
        }
        let old = (self.own_marks().await?).filter(|it| it.saved.archive == archive);
        let last = self.last_saved().filter(|it| it.archive == archive);
        let serials = old.iter().map(|it| it.saved).chain(last);
        let serial = serials.map(|it| it.serial).max().unwrap_or(0) + 1;
        let uploaded = self.0.tails.lock().get(&archive).cloned();
        let tails = furthest(old.iter().map(|it| it.tails.clone()).chain(uploaded));
        let all = merged(old.into_iter().flat_map(|it| it.marks).chain(new.to_vec()));
        let newest = all
            .chunk_by(|one, next| one.database == next.database)
            .flat_map(|it| &it[it.len().saturating_sub(MAX_MARKED_TIMELINES)..]);
        let (saved, marks) = (Saved { archive, serial }, newest.copied().collect());
        let object = self.own_marks_object();
        let (claim, place) = (label.claim, self.place().to_owned());
        let bytes = note::encode(
            &NodeMarks {
                saved,
                claim,
                place,
                marks,
                tails,
            },
            &self.seal(&object),
        );
        self.bucket().overwrite(&object, bytes).await?;
        let object = self.own_serial_object();
        let bytes = note::encode(&saved, &self.seal(&object));
        self.bucket().overwrite(&object, bytes).await?;
        self.0.saved.send_replace(Some(saved));
        *self.0.first_folder.lock() = FirstFolder::Needless;
        Ok(())
    }

    /// One for each timeline. `None` if what wrote the archive made neither labels nor marks.
    pub(crate) async fn marks(&self, of: DatabaseId) -> Result<Option<Vec<CompletenessMark>>> {
        let marks = self.marks_where(|it| it.database == of).await?;
        Ok(marks.map(merged))
    }

    /// As each node has saved them.
    pub(crate) async fn marks_where(
        &self,
        is_wanted: impl Fn(&CompletenessMark) -> bool,
    ) -> Result<Option<Vec<CompletenessMark>>> {
        let wanted = |all: Vec<NodeMarks>| {
            all.into_iter()
                .flat_map(|it| it.marks)
                .filter(is_wanted)
                .collect()
        };
        Ok(self.current_marks().await?.map(wanted))
    }

    /// The next marks name it, so that a restore notices if it goes missing.
    pub(crate) fn note_tail(&self, archive: u64, database: DatabaseId, end: (Epoch, Position)) {
        (self.0.tails.lock().entry(archive).or_default()).insert(database, end);
    }

    pub(crate) async fn marked_tails(&self) -> Result<TailEnds> {
        let all = self.current_marks().await?.into_iter().flatten();
        Ok(furthest(all.map(|it| it.tails)))
    }

    async fn current_marks(&self) -> Result<Option<Vec<NodeMarks>>> {
        let (label, found) = (self.label().await?, self.all_marks().await?);
        if label.is_none() && found.is_empty() {
            return Ok(None);
        }
        // If the labels are lost, the marks still tell what the archive should have.
        let is_current = |it: &NodeMarks| label.is_none_or(|label| it.saved.archive == label.id);
        Ok(Some(
            found.into_iter().flatten().filter(is_current).collect(),
        ))
    }

    pub(crate) async fn damaged_marks(&self) -> Result<Vec<Damaged>> {
        let all = self.all_marks().await?.into_iter();
        Ok(all.filter_map(|it| it.err()).collect())
    }

    async fn all_marks(&self) -> Result<Vec<ReadMarks>> {
        let folder = format!("{}/marks", self.description().name());
        let names = self.bucket().list(&folder).await?.objects.into_iter();
        let nodes = Vec::from_iter(names.filter_map(|(name, _)| name.parse().ok()));
        let reads = stream::iter(nodes).map(|node| self.marks_in(self.marks_object(node)));
        reads.buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    async fn marks_in(&self, object: String) -> Result<ReadMarks> {
        for _ in 1..TORN_READ_TRIES {
            match damage(self.note(&object).await)? {
                Err(it) if it.flaw != Flaw::Missing => tokio::time::sleep(TORN_READ_PAUSE).await,
                read => return Ok(read),
            }
        }
        damage(self.note(&object).await)
    }
}
