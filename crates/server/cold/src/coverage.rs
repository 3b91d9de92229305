//! Whether the archive alone could restore the cold mail. A flush and a restore read the same notes for that.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_archive::{ArchiveError, History, UnixMs};
use candor_disk::DatabaseId;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::fill::{Fill, filled_since};
use crate::note::{self, Note};
use crate::standing::{Standing, has_cooled};
use crate::{ColdMail, Databases, FOLDER, Halt};

const REQUESTS_AT_ONCE: usize = 32;
/// `--at` may leave out the last few tenths of a second, and so bring back mail that a check found deleted.
const PROOF_DELAY_MS: u64 = 1000;

/// What an archive says of a history's cold mail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Coverage {
    /// It has neither an object, nor a note of any.
    NoSign,
    /// It has the objects of all mail that has existed since then.
    Since(UnixMs),
    Unproven,
}

impl Coverage {
    pub async fn read(history: &History) -> Result<Self, ArchiveError> {
        let fills = read_fills(history).await?;
        let mut has_sign = (fills.values()).any(|it| it.as_ref().is_none_or(|it| it.has_cold_mail));
        if !has_sign {
            has_sign = (history.bucket().folders("").await?.iter()).any(|it| it == FOLDER);
        }
        if !has_sign {
            return Ok(Self::NoSign);
        }
        let fills: Option<Vec<_>> = fills.into_values().collect();
        let proofs = fills.zip(history.label().await?);
        let since = proofs.and_then(|(fills, label)| filled_since(&fills, label.id));
        Ok(since.map_or(Self::Unproven, Self::Since))
    }
}

/// A note that cannot be read gives `None`. It leaves a doubt, and must not stop a restore.
async fn read_fills(history: &History) -> Result<BTreeMap<DatabaseId, Option<Fill>>, ArchiveError> {
    let (bucket, folder) = (
        history.bucket(),
        &note::folder(history.description().cluster_id),
    );
    let names = bucket.list_many(folder).await?.into_iter();
    let databases = names.filter_map(|it| it.strip_prefix("db")?.parse().ok().map(DatabaseId));
    let read = |database: DatabaseId| async move {
        let name = format!("{folder}/db{database}");
        let bytes = bucket.get_part(&name, 0, None).await.unwrap_or_default();
        let note = serde_json::from_slice::<Note>(&bytes).ok();
        (database, note.map(|it| it.fill))
    };
    let reads = stream::iter(Vec::from_iter(databases)).map(read);
    Ok(reads.buffer_unordered(REQUESTS_AT_ONCE).collect().await)
}

/// The time from which a proof that is made now holds.
pub(crate) fn proof_time(databases: &impl Databases) -> Result<UnixMs, Halt> {
    Ok(UnixMs(now(databases)?.0 + PROOF_DELAY_MS))
}

fn now(databases: &impl Databases) -> Result<UnixMs, Halt> {
    let (earliest, latest) = databases.unix_seconds().ok_or(Halt::NoTime)?.into_inner();
    Ok(UnixMs(
        UnixMs::now()
            .0
            .max(earliest * 1000)
            .min(latest * 1000 + 999),
    ))
}

impl ColdMail {
    /// Whether a restore to this moment would find every object in the archive. `all` are the cluster's databases.
    pub async fn is_archive_filled(
        &self,
        databases: &impl Databases,
        all: &[DatabaseId],
    ) -> Result<bool, Halt> {
        if !self.is_in_use() {
            let asks = Vec::from_iter(all.iter().map(|&it| has_cooled(databases, it)));
            let answers = stream::iter(asks).buffer_unordered(REQUESTS_AT_ONCE);
            match answers.try_any(std::future::ready).await? {
                true => self.note_cold_mail(),
                false => return Ok(true),
            }
        }
        let holders = &self.0.holders;
        holders.confirm_archive().await.map_err(Halt::Holder)?;
        let (Some((history, runtime)), Some(archive)) =
            (holders.archive.clone(), holders.identity().archive)
        else {
            return Ok(false);
        };
        let fills = runtime
            .spawn(async move { read_fills(&history).await })
            .await;
        let fills = fills.map_err(|error| Halt::Holder(error.to_string()))?;
        let fills = fills.map_err(|error| Halt::Holder(error.to_string()))?;
        // A note learns of a forcing only after a moment.
        let follow = |(database, fill): (DatabaseId, Option<Fill>)| async move {
            let Some(mut fill) = fill else {
                return Ok(None);
            };
            fill.follow(archive, Standing::ask(databases, database).await?.timeline);
            Ok::<_, Halt>(Some(fill))
        };
        let fills = stream::iter(Vec::from_iter(fills.into_iter().map(follow)));
        let fills: Vec<_> = fills
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_collect()
            .await?;
        let fills: Option<Vec<_>> = fills.into_iter().collect();
        let Some(since) = fills.and_then(|it| filled_since(&it, archive)) else {
            return Ok(false);
        };
        // The caller may restore to the time of this answer. Clocks that are further off must not block it.
        let ahead_ms = now(databases).map_or(0, |it| since.0.saturating_sub(it.0));
        tokio::time::sleep(Duration::from_millis(ahead_ms.min(2 * PROOF_DELAY_MS))).await;
        Ok(true)
    }
}
