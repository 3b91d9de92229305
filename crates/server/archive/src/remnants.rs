//! A *remnant* is mail in the archive that no pruning reaches: another history of the same mail, or the
//! objects that `resume` has set aside. It may be a last copy, so only an operator's order ends it.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::error::damage;
use crate::history::description_objects;
use crate::timeline::REQUESTS_IN_FLIGHT;
use crate::{ArchiveError, History, Result, UnixMs};

const SET_ASIDE: &str = "set-aside";
/// A running node writes its marks every 3 s.
const WATCH_MARKS_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub struct Remnant {
    /// A history's id, or `set-aside/` and a number.
    pub name: String,
    /// Of a history, by the archive's clock.
    pub last_written: Option<UnixMs>,
}

struct Place {
    name: String,
    folder: String,
    is_history: bool,
}

impl History {
    pub async fn remnants(&self) -> Result<Vec<Remnant>> {
        let mut all = Vec::new();
        for place in self.places_of_remnants().await? {
            all.push(Remnant {
                last_written: self.times_of_marks(&place).await?.into_iter().max(),
                name: place.name,
            });
        }
        Ok(all)
    }

    /// Brings [`Self::known_remnants`] up to date.
    pub async fn count_remnants(&self) -> Result<()> {
        self.places_of_remnants().await.map(drop)
    }

    /// Makes no request.
    pub fn known_remnants(&self) -> usize {
        *self.0.remnants.lock()
    }

    /// If it is broken off, the remnant is still listed, and a second call finishes it.
    pub async fn discard_remnant(&self, name: &str) -> Result<()> {
        self.check_label().await?;
        let mut places = self.places_of_remnants().await?.into_iter();
        let place = (places.find(|it| it.name == name)).ok_or(ArchiveError::NoSuchRemnant)?;
        let (bucket, mut descriptions) = (self.bucket(), Vec::new());
        if place.is_history {
            self.refuse_if_in_use(&place).await?;
            descriptions.extend(description_objects(name));
        }
        bucket
            .remove_leftovers(&place.folder, UnixMs::now())
            .await?;
        // The databases go first: while its marks remain, no restore takes the rest of a history for all of it.
        let folders = bucket.list(&place.folder).await?.folders;
        for database in folders {
            if database.starts_with("db") {
                let folder = format!("{}/{database}", place.folder);
                self.delete_all(bucket.list_all(&folder).await?).await?;
            }
        }
        let mut rest = bucket.list_all(&place.folder).await?;
        rest.retain(|it| !descriptions.contains(it));
        self.delete_all(rest).await?;
        // The object in `histories/` goes last, since a restore refuses a folder that has no description.
        let (inside, outside) = (descriptions.into_iter()).partition(|it| it.starts_with(name));
        self.delete_all(inside).await?;
        bucket.tidy_all(&place.folder).await;
        if !(bucket.folders_in_use(&place.folder).await?.is_empty()
            && bucket.list(&place.folder).await?.objects.is_empty())
        {
            return Err(ArchiveError::Stalled(
                "some of it is still there. Run this again".into(),
            ));
        }
        self.delete_all(outside).await
    }

    async fn delete_all(&self, objects: Vec<String>) -> Result<()> {
        let deletions =
            stream::iter(objects).map(|it| async move { self.bucket().delete(&it).await });
        let () = (deletions.buffer_unordered(REQUESTS_IN_FLIGHT).try_collect()).await?;
        // Under a bare mount point, every deletion succeeds.
        self.check_label().await.map(drop)
    }

    async fn refuse_if_in_use(&self, place: &Place) -> Result<()> {
        let before = self.times_of_marks(place).await?;
        for _ in 0..WATCH_MARKS_FOR.as_secs() {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if self.times_of_marks(place).await? != before {
                return Err(ArchiveError::HistoryInUse);
            }
        }
        Ok(())
    }

    async fn times_of_marks(&self, place: &Place) -> Result<Vec<UnixMs>> {
        let (bucket, mut times) = (self.bucket(), Vec::new());
        for object in bucket.list_all(&format!("{}/marks", place.folder)).await? {
            times.extend(damage(bucket.written_at(&object).await)?.ok());
        }
        times.sort();
        Ok(times)
    }

    async fn places_of_remnants(&self) -> Result<Vec<Place>> {
        let (own, archive) = (self.description().name(), self.anchored());
        let related = archive.related_ones().await?;
        let others = related
            .iter()
            .map(|it| it.description().name())
            .filter(|it| *it != own);
        let mut places = Vec::from_iter(others.map(|name| Place {
            folder: name.clone(),
            name,
            is_history: true,
        }));
        let aside = (archive
            .bucket()
            .folders_in_use(&format!("{own}/{SET_ASIDE}")))
        .await?;
        places.extend(aside.iter().map(|it| Place {
            name: format!("{SET_ASIDE}/{it}"),
            folder: format!("{own}/{SET_ASIDE}/{it}"),
            is_history: false,
        }));
        *self.0.remnants.lock() = places.len();
        Ok(places)
    }
}
