//! The descriptions of all the histories in an archive.

use crate::error::damage;
use crate::format::Refusal;
use crate::history::{HISTORIES, description_objects, is_id};
use crate::{ArchiveError, Bucket, Description, Key, Result, UnixMs};

/// What the `histories` folder holds.
#[derive(Default)]
pub(crate) struct Catalogue {
    /// With the time at which each began, oldest first.
    pub open: Vec<(UnixMs, Description)>,
    /// By name.
    pub refused: Vec<(String, ArchiveError)>,
}

impl Catalogue {
    pub async fn read(bucket: &Bucket, key: &Key) -> Result<Self> {
        let mut catalogue = Self::default();
        let names = bucket.list(HISTORIES).await?.objects.into_iter();
        let mut names = Vec::from_iter(names.map(|(name, _)| name).filter(|it| is_id(it)));
        // A history whose description has gone must not be passed over in silence.
        for folder in bucket.list("").await?.folders {
            if is_id(&folder) && !names.contains(&folder) && bucket.is_in_use(&folder).await? {
                names.push(folder);
            }
        }
        names.sort();
        for name in names {
            match Self::one(bucket, key, &name).await {
                Ok((description, began)) => catalogue.open.push((began, description)),
                Err(error @ ArchiveError::Unavailable { .. }) => return Err(error),
                Err(error) => catalogue.refused.push((name, error)),
            }
        }
        catalogue.open.sort_by_key(|(began, _)| *began);
        Ok(catalogue)
    }

    pub async fn one(bucket: &Bucket, key: &Key, name: &str) -> Result<(Description, UnixMs)> {
        let [first, second] = description_objects(name);
        match Self::copy(bucket, key, name, &first).await {
            Err(error @ ArchiveError::Damaged(_)) => {
                damage(Self::copy(bucket, key, name, &second).await)?.map_err(|_| error)
            }
            Err(error) => (Self::copy(bucket, key, name, &second).await).map_err(|_| error),
            described => described,
        }
    }

    pub async fn copy(
        bucket: &Bucket,
        key: &Key,
        name: &str,
        object: &str,
    ) -> Result<(Description, UnixMs)> {
        let (decoded, url) = (
            Description::decode(&bucket.get(object).await?, name, key),
            bucket.url(),
        );
        decoded.map_err(|refusal| match refusal {
            Refusal::Flawed(flaw) => flaw.of(object).into(),
            Refusal::Format(found) => ArchiveError::Format { url, found },
            Refusal::OtherKey { is_encrypted: true } if *key == Key::NONE => {
                ArchiveError::NeedsKey(url)
            }
            Refusal::OtherKey { .. } => ArchiveError::WrongKey(url),
        })
    }
}
