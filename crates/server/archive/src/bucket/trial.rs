//! Not every S3 store has every call, and credentials may not allow each. This finds out before mail depends on it.

use bytes::Bytes;

use super::Bucket;
use crate::error::damage;
use crate::{ArchiveError, Result};

const CONTENT: &[u8] = b"Candor is trying this store, and deletes this object at once.\n";
const RANGE: std::ops::Range<usize> = 7..9;

impl Bucket {
    /// Fails unless it can be listed. It writes nothing.
    pub async fn check(&self) -> Result<()> {
        if self.is_folder() {
            return self.list_once("").await.map(drop);
        }
        let found = self.request(self.store.list_with_delimiter(None)).await?;
        (found.map(drop)).ok_or_else(|| self.failure("there is no such bucket".to_owned()))
    }

    /// Also fails unless an S3 store has each call that uploads cannot do without. It writes nothing to
    /// a folder, which may be a bare mount point.
    pub async fn check_for_uploads(&self) -> Result<()> {
        self.check().await?;
        if self.is_folder() {
            return Ok(());
        }
        let name = format!("probe-{}", hex::encode(crate::random::<8>()));
        let written = self.write(&name, Bytes::from_static(CONTENT)).await;
        self.expect("PutObject", written.map(|()| true))?;
        let read = self.try_reads(&name).await;
        let deleted = async {
            self.delete(&name).await?;
            Ok(damage(self.head(&name).await)?.is_err())
        };
        let deleted = self.expect("DeleteObject", deleted.await);
        read.and(deleted)
    }

    async fn try_reads(&self, name: &str) -> Result<()> {
        self.expect("GetObject", self.get(name).await.map(|it| it == CONTENT))?;
        self.expect("HeadObject", self.head(name).await.map(|_| true))?;
        let part = self.get_part(name, RANGE.start as u64, Some(RANGE.len() as u64));
        let is_right = part.await.map(|it| it == CONTENT[RANGE]);
        self.expect("GetObject with a range", is_right)?;
        let listed = self.list_once("").await;
        let is_listed = listed.map(|it| it.objects.iter().any(|it| it.0 == name));
        self.expect("ListObjectsV2", is_listed)
    }

    fn expect(&self, call: &str, is_right: Result<bool>) -> Result<()> {
        let why = match is_right {
            Ok(true) => return Ok(()),
            Ok(false) => "its answer is wrong".to_owned(),
            Err(ArchiveError::Unavailable { cause, .. }) => cause,
            Err(error) => error.to_string(),
        };
        let (url, cause) = (self.url(), format!("it needs {call}, which failed: {why}"));
        Err(ArchiveError::Unavailable { url, cause })
    }
}
