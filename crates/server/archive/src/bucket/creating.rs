//! Writing an object only if there is none of its name.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::PathBuf;

use bytes::Bytes;
use object_store::PutMode;
use object_store::path::Path;

use super::{Bucket, REQUEST_TIMEOUT};
use crate::{ArchiveError, Result};

/// The library tells this status only in words.
const NOT_IMPLEMENTED: &str = "501 Not Implemented";

impl Bucket {
    /// Returns what the object holds, whoever has made it.
    pub(crate) async fn create_or_get(&self, name: &str, bytes: Bytes) -> Result<Bytes> {
        // A client that backs off would spend a minute on a server that does not know this request.
        let hasty = Self::open(&self.url)?;
        let is_new = match hasty.create(name, bytes.clone()).await {
            Err(ArchiveError::Unavailable { cause, .. }) if !cause.contains(NOT_IMPLEMENTED) => {
                self.create(name, bytes.clone()).await?
            }
            outcome => outcome?,
        };
        if !is_new {
            return self.get(name).await;
        }
        self.give_to_owner(name).await;
        Ok(bytes)
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let path = Path::from(name);
        let put = self
            .store
            .put_opts(&path, bytes.into(), PutMode::Create.into());
        let create = async {
            match put.await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        (self.request(create).await?)
            .ok_or_else(|| self.failure("there is no such bucket".to_owned()))
    }

    /// What root writes into a folder must not shut that folder's owner out. For any other user it changes nothing.
    async fn give_to_owner(&self, name: &str) {
        let (Some(folder), name) = (self.folder.clone(), PathBuf::from(name)) else {
            return;
        };
        let give = move || {
            let owner = folder.metadata()?;
            let mut levels = name.ancestors().filter(|it| !it.as_os_str().is_empty());
            levels.try_for_each(|it| lchown(folder.join(it), Some(owner.uid()), Some(owner.gid())))
        };
        _ = tokio::time::timeout(REQUEST_TIMEOUT, tokio::task::spawn_blocking(give)).await;
    }
}
