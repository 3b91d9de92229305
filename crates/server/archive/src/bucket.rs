//! A folder or an S3 bucket, as named objects. Every request ends within a bound.

mod anchors;
mod creating;
mod leftovers;
mod listing;
mod open_folder;
mod reading;
mod s3;
mod s3_answers;
mod scope;
mod slow_links;
mod trial;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::{ArchiveError, Flaw, Result, UnixMs};
use anchors::is_missing;
pub(crate) use open_folder::{FolderId, OpenFolder};
use reading::Unreadable;
use scope::WriteMode;
pub(crate) use scope::{FolderCheck, Scope};
use slow_links::Link;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The uploader and repair have loops of their own around these.
const S3_RETRIES: usize = 2;
const NO_ANSWER: &str = "it does not answer";

/// Since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub requests: u64,
    pub failed_requests: u64,
    pub bytes_written: u64,
    pub bytes_read: u64,
}

#[derive(Default)]
struct Counters {
    requests: AtomicU64,
    failed_requests: AtomicU64,
    bytes_written: AtomicU64,
    bytes_read: AtomicU64,
}

#[derive(Clone)]
pub struct Bucket {
    url: Arc<str>,
    store: Arc<dyn ObjectStore>,
    large_uploads: Arc<dyn ObjectStore>,
    /// It soon gives up, even if `store` backs off.
    hasty: Arc<dyn ObjectStore>,
    backs_off: bool,
    link: Arc<Link>,
    unreadable: Arc<Unreadable>,
    folder: Option<Arc<PathBuf>>,
    counters: Arc<Counters>,
    /// See [`Self::anchored_by`].
    anchors: Arc<[String]>,
    scope: Option<Arc<Scope>>,
}

impl Bucket {
    /// Makes no request. S3's endpoint, region and credentials come from the `AWS_` variables.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_with_retries(url, S3_RETRIES, None)
    }

    /// For a store on another system than the archive's. If any variable begins with that prefix and
    /// then `AWS_`, only those count.
    pub fn open_apart(url: &str, variable_prefix: &str) -> Result<Self> {
        Self::open_with_retries(url, S3_RETRIES, Some(variable_prefix))
    }

    /// For long work that a failure would undo: it backs off for as long as a request may take.
    pub fn open_with_backoff(url: &str) -> Result<Self> {
        Ok(Self {
            hasty: Self::open(url)?.store,
            backs_off: true,
            ..Self::open_with_retries(url, usize::MAX, None)?
        })
    }

    fn open_with_retries(
        url: &str,
        max_retries: usize,
        variable_prefix: Option<&str>,
    ) -> Result<Self> {
        let bad = || ArchiveError::BadUrl(url.to_owned());
        let under = |prefix: &str| Path::parse(prefix).map_err(|_| bad());
        if let Some(folder) = Self::folder_of(url) {
            let files = LocalFileSystem::new().with_fsync(true);
            let store = PrefixStore::new(files, under(&folder.to_string_lossy())?);
            return Ok(Self::new(url, Arc::new(store), Some(folder)));
        }
        let rest = url.strip_prefix("s3://").ok_or_else(bad)?;
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if name.is_empty() || !name.bytes().all(is_name) {
            return Err(bad());
        }
        let s3 = s3::clients(name, max_retries, variable_prefix);
        let s3 = s3.map_err(|error| ArchiveError::Unavailable {
            url: url.to_owned(),
            cause: error.to_string(),
        })?;
        let prefix = under(prefix)?;
        let [store, large_uploads] = s3.map(|it| Arc::new(PrefixStore::new(it, prefix.clone())));
        Ok(Self {
            large_uploads,
            ..Self::new(url, store, None)
        })
    }

    pub fn folder_of(url: &str) -> Option<PathBuf> {
        let path = url.strip_prefix("file://")?;
        (path.starts_with('/') && path.len() > 1).then(|| path.into())
    }

    pub(crate) fn new(url: &str, store: Arc<dyn ObjectStore>, folder: Option<PathBuf>) -> Self {
        Self {
            url: url.into(),
            large_uploads: store.clone(),
            hasty: store.clone(),
            backs_off: false,
            link: Arc::default(),
            unreadable: Arc::default(),
            store,
            folder: folder.map(Arc::new),
            counters: Arc::default(),
            anchors: Arc::default(),
            scope: None,
        }
    }

    pub fn url(&self) -> String {
        self.url.to_string()
    }

    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    pub fn traffic(&self) -> Traffic {
        let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        Traffic {
            requests: read(&self.counters.requests),
            failed_requests: read(&self.counters.failed_requests),
            bytes_written: read(&self.counters.bytes_written),
            bytes_read: read(&self.counters.bytes_read),
        }
    }

    /// `None` if there is no such object.
    async fn request<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<Option<T>> {
        self.request_within(REQUEST_TIMEOUT, request).await
    }

    async fn request_within<T>(
        &self,
        limit: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<Option<T>> {
        self.counters.requests.fetch_add(1, Ordering::Relaxed);
        let attempt = async {
            // A folder that has gone is not made again, nor taken for an empty archive.
            if let Some(folder) = self.folder.clone() {
                let found = tokio::task::spawn_blocking(move || folder.metadata()).await;
                (found.map_err(|error| error.to_string())?).map_err(|error| error.to_string())?;
            }
            match request.await {
                Ok(value) => Ok(Some(value)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error.to_string()),
            }
        };
        let outcome = tokio::time::timeout(limit, attempt).await;
        let outcome = outcome.unwrap_or_else(|_| Err(NO_ANSWER.to_owned()));
        (outcome.inspect(|_| self.link.note_answer())).map_err(|cause| self.failure(cause))
    }

    fn failure(&self, cause: String) -> ArchiveError {
        (self.counters.failed_requests).fetch_add(1, Ordering::Relaxed);
        let url = self.url();
        ArchiveError::Unavailable { url, cause }
    }

    /// The caller reads it back.
    pub async fn write(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.write_as(name, bytes, WriteMode::Replace).await
    }

    async fn write_as(&self, name: &str, bytes: Bytes, mode: WriteMode) -> Result<()> {
        let length = bytes.len() as u64;
        let put = async |store: &dyn ObjectStore| match self.folder.clone() {
            Some(folder) => {
                let written = self.write_file(folder, name, bytes, mode).await;
                written.map_err(|error| object_store::Error::Generic {
                    store: "folder",
                    source: format!("writing {name}: {error}").into(),
                })
            }
            None => store.put(&name.into(), bytes.into()).await.map(drop),
        };
        let put = self.upload(length, put(self.store_for(length)));
        (put.await?).ok_or_else(|| self.failure("there is no such bucket".to_owned()))?;
        (self.counters.bytes_written).fetch_add(length, Ordering::Relaxed);
        Ok(())
    }

    /// [`Self::put`] for an object that changes every few seconds. In a folder it is written in
    /// place, so that no file comes and goes under a program that copies the folder.
    pub(crate) async fn overwrite(&self, name: &str, bytes: Bytes) -> Result<()> {
        if self.is_folder() {
            (self.write_as(name, bytes.clone(), WriteMode::InPlaceIfPossible)).await?;
            if crate::error::damage(self.get(name).await)?.is_ok_and(|it| it == bytes) {
                return Ok(());
            }
        }
        // Unlike `put`, it deletes nothing: what a late request has put there is better than none.
        self.write(name, bytes.clone()).await?;
        match self.get(name).await? == bytes {
            true => Ok(()),
            false => Err(Flaw::Altered.of(name).into()),
        }
    }

    /// Returns once the object has been read back right. Another uploader may have written the same
    /// name meanwhile, so bytes that differ are shown to `is_sound`.
    pub(crate) async fn put(
        &self,
        name: &str,
        bytes: Bytes,
        is_sound: impl FnOnce(&[u8]) -> bool,
    ) -> Result<()> {
        self.write(name, bytes.clone()).await?;
        let flaw = match crate::error::damage(self.get(name).await)? {
            Ok(found) if found == bytes || is_sound(&found) => return Ok(()),
            Ok(found) if found.len() < bytes.len() => Flaw::CutShort,
            Ok(_) => Flaw::Altered,
            Err(damaged) => damaged.flaw,
        };
        // A listing must not count it. One that seems missing may only have been looked for under the mount point.
        if flaw != Flaw::Missing {
            _ = self.delete(name).await;
        }
        Err(flaw.of(name).into())
    }

    /// If the object is missing, it does nothing.
    pub(crate) async fn rename(&self, from: &str, to: &str) -> Result<()> {
        let (source, target) = (from.into(), to.into());
        match self.request(self.store.rename(&source, &target)).await {
            // Not every S3 store can copy.
            Err(_) if !self.is_folder() => {}
            renamed => return renamed.map(drop),
        }
        let found = self.get(from).await;
        if is_missing(&found) {
            return Ok(());
        }
        self.put(to, found?, |_| false).await?;
        self.delete(from).await
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        let deleted = self.request(self.store.delete(&name.into())).await;
        deleted.map(drop)
    }

    /// Removes a folder that has become empty. S3 has none to remove.
    pub(crate) async fn tidy(&self, prefix: &str) {
        if let Some(path) = self.folder.as_ref().map(|folder| folder.join(prefix)) {
            let removing = tokio::task::spawn_blocking(move || std::fs::remove_dir(path));
            _ = tokio::time::timeout(REQUEST_TIMEOUT, removing).await;
        }
    }

    /// The same, for the folders in it too.
    pub(crate) async fn tidy_all(&self, prefix: &str) {
        for folder in self.list(prefix).await.unwrap_or_default().folders {
            Box::pin(self.tidy_all(&format!("{prefix}/{folder}"))).await;
        }
        self.tidy(prefix).await;
    }

    /// By the archive's own clock.
    pub(crate) async fn written_at(&self, name: &str) -> Result<UnixMs> {
        self.while_there(is_missing, || self.head(name)).await
    }

    async fn head(&self, name: &str) -> Result<UnixMs> {
        let found = self.request(self.store.head(&name.into())).await?;
        let written = found.ok_or_else(|| Flaw::Missing.of(name))?.last_modified;
        Ok(UnixMs(written.timestamp_millis().max(0) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_does_not_fail_because_the_file_shrinks_under_it() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = Bucket::open(&format!("file://{}", folder.path().display())).unwrap();
        let file = std::fs::File::create(folder.path().join("marks")).unwrap();
        let (is_reading, reader) = std::sync::mpsc::channel::<()>();
        let writer = std::thread::spawn(move || {
            while reader.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                file.set_len(100).unwrap();
                file.set_len(99).unwrap();
            }
        });
        for _ in 0..500 {
            assert!(bucket.get("marks").await.unwrap().len() <= 100);
        }
        drop(is_reading);
        writer.join().unwrap();
    }
}
