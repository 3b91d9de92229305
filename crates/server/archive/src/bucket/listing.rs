//! What lies under a prefix. Other programs leave entries of their own, with any name. No listing shows
//! a name that Candor could not have written, so nothing reads, counts or deletes such an entry.

use std::fs::{self, ReadDir};
use std::io;
use std::path::{Path as FilePath, PathBuf};

use futures_util::TryStreamExt;
use object_store::path::Path;

use super::Bucket;
use crate::Result;

const NAMES_A_PAGE: usize = 1000;
/// More than the archive has.
const MAX_LEVELS: usize = 10;

/// What lies directly under a prefix, by the last part of each name.
#[derive(Default)]
pub(crate) struct Listing {
    /// They may be empty: see [`Bucket::is_in_use`].
    pub folders: Vec<String>,
    pub objects: Vec<(String, u64)>,
}

/// What a directory holds.
#[derive(Default)]
struct Entries {
    own: Listing,
    /// Those of the folders that are links.
    links: Vec<String>,
    has_foreign: bool,
}

/// For one level of a name.
pub(super) fn may_be_ours(name: &str) -> bool {
    let is_ours = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    !name.is_empty() && name.bytes().all(is_ours)
}

/// The object's name, if this is that of a file which was to become one.
pub(super) fn unfinished(file: &str) -> Option<&str> {
    let (name, number) = file.split_once('#')?;
    (may_be_ours(name) && number.parse::<u64>().is_ok()).then_some(name)
}

impl Bucket {
    /// Those directly under a prefix. They may be empty.
    pub async fn folders(&self, prefix: &str) -> Result<Vec<String>> {
        Ok(self.list(prefix).await?.folders)
    }

    pub(crate) async fn list(&self, prefix: &str) -> Result<Listing> {
        // A folder can also go away in the middle of a listing.
        let is_empty = |it: &Listing| it.folders.is_empty() && it.objects.is_empty();
        let may_lack =
            |it: &Result<Listing>| it.as_ref().is_ok_and(|it| self.is_folder() || is_empty(it));
        self.while_there(may_lack, || self.list_once(prefix)).await
    }

    pub(super) async fn list_once(&self, prefix: &str) -> Result<Listing> {
        if let Some(folder) = &self.folder {
            return Ok(self.read_directory(folder.join(prefix)).await?.own);
        }
        let path = Path::from(prefix);
        let found = self.request(self.store.list_with_delimiter(Some(&path)));
        let Some(found) = found.await? else {
            return Ok(Listing::default());
        };
        let last = |path: &Path| Some(path.filename().filter(|it| may_be_ours(it))?.to_owned());
        let objects = found.objects.iter();
        Ok(Listing {
            folders: found.common_prefixes.iter().filter_map(last).collect(),
            objects: (objects.filter_map(|it| Some((last(&it.location)?, it.size)))).collect(),
        })
    }

    /// Whether a folder that a listing has shown stands for objects. A bucket with versioning may list
    /// an empty one for good. On a file system we remove those that we empty, so one that stays has lost
    /// its files, unless another program's entries keep it.
    pub(crate) async fn is_in_use(&self, folder: &str) -> Result<bool> {
        let listing = match &self.folder {
            Some(top) => {
                let found = self.read_directory(top.join(folder)).await?;
                if !found.has_foreign && found.own.folders.is_empty() {
                    return Ok(true);
                }
                found.own
            }
            None => self.list(folder).await?,
        };
        if !listing.objects.is_empty() || folder.split('/').count() > MAX_LEVELS {
            return Ok(!listing.objects.is_empty());
        }
        // The last ones by name are the newest, and the likeliest to have objects.
        for inner in listing.folders.iter().rev() {
            if Box::pin(self.is_in_use(&format!("{folder}/{inner}"))).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The folders under a prefix that are in use. It takes a few requests for each.
    pub(crate) async fn folders_in_use(&self, prefix: &str) -> Result<Vec<String>> {
        let mut in_use = Vec::new();
        for folder in self.list(prefix).await?.folders {
            if self.is_in_use(&format!("{prefix}/{folder}")).await? {
                in_use.push(folder);
            }
        }
        Ok(in_use)
    }

    /// Like [`Self::list`], for a prefix that has no folders, and may have very many objects.
    pub async fn list_many(&self, prefix: &str) -> Result<Vec<String>> {
        let may_lack = |it: &Result<Vec<(String, u64)>>| {
            it.as_ref()
                .is_ok_and(|it| self.is_folder() || it.is_empty())
        };
        let objects = self.while_there(may_lack, || self.objects_in(prefix));
        Ok(objects.await?.into_iter().map(|it| it.0).collect())
    }

    /// The same with their sizes, and without a look for an anchor.
    pub(crate) async fn objects_in(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        if self.is_folder() {
            return Ok(self.list_once(prefix).await?.objects);
        }
        let last = |(name, bytes): (String, u64)| {
            let last = name.strip_prefix(prefix)?.strip_prefix('/')?;
            may_be_ours(last).then(|| (last.to_owned(), bytes))
        };
        let all = self.list_with_sizes(prefix).await?;
        Ok(all.into_iter().filter_map(last).collect())
    }

    /// The full names of all objects under a prefix, however deep.
    pub(crate) async fn list_all(&self, prefix: &str) -> Result<Vec<String>> {
        let objects = self.list_with_sizes(prefix).await?;
        Ok(objects.into_iter().map(|(name, _)| name).collect())
    }

    /// The same, with their sizes. It takes as long as it needs, while each page comes in time.
    pub async fn list_with_sizes(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        if let Some(top) = &self.folder {
            return self.list_files(top, prefix).await;
        }
        let mut pages = (self.store.list(Some(&prefix.into()))).try_chunks(NAMES_A_PAGE);
        let mut objects = Vec::new();
        loop {
            let next = async { pages.try_next().await.map_err(|error| error.1) };
            let page = self.request(next).await?.flatten().unwrap_or_default();
            let named = page.iter().map(|it| (it.location.to_string(), it.size));
            objects.extend(named.filter(|it| it.0.split('/').all(may_be_ours)));
            if page.len() < NAMES_A_PAGE {
                return Ok(objects);
            }
        }
    }

    /// It follows no link to a folder, or deleting what it lists could reach another history.
    async fn list_files(&self, top: &FilePath, prefix: &str) -> Result<Vec<(String, u64)>> {
        let (mut unread, mut objects) = (vec![prefix.to_owned()], Vec::new());
        while let Some(folder) = unread.pop() {
            let Entries { own, links, .. } = self.read_directory(top.join(&folder)).await?;
            let inner = own.folders.iter().filter(|it| !links.contains(it));
            unread.extend(inner.map(|it| format!("{folder}/{it}")));
            let named = own.objects.into_iter();
            objects.extend(named.map(|(name, bytes)| (format!("{folder}/{name}"), bytes)));
        }
        Ok(objects)
    }

    /// One that is missing is empty.
    async fn read_directory(&self, path: PathBuf) -> Result<Entries> {
        let (mut entries, mut reader) = (Entries::default(), None);
        loop {
            let path = path.clone();
            let read = move || {
                let rest = read_page(&path, reader, &mut entries);
                let rest = rest.map_err(|error| format!("listing {}: {error}", path.display()));
                rest.map(|rest| (entries, rest))
            };
            let page = async {
                let read = tokio::task::spawn_blocking(read).await;
                let read = read.unwrap_or_else(|error| Err(error.to_string()));
                read.map_err(|cause| object_store::Error::Generic {
                    store: "folder",
                    source: cause.into(),
                })
            };
            (entries, reader) = self.request(page).await?.unwrap_or_default();
            if reader.is_none() {
                entries.own.folders.sort_unstable();
                return Ok(entries);
            }
        }
    }
}

/// Returns the reader if there may be more.
fn read_page(
    path: &FilePath,
    reader: Option<ReadDir>,
    entries: &mut Entries,
) -> io::Result<Option<ReadDir>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let mut reader = match reader.map_or_else(|| fs::read_dir(path), Ok) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
        reader => reader?,
    };
    for _ in 0..NAMES_A_PAGE {
        let Some(entry) = reader.next().transpose()? else {
            return Ok(None);
        };
        let name = entry.file_name().to_string_lossy().into_owned();
        if !may_be_ours(&name) {
            entries.has_foreign |= unfinished(&name).is_none();
            continue;
        }
        let is_link = entry.file_type().is_ok_and(|it| it.is_symlink());
        match fs::metadata(entry.path()) {
            Ok(found) if found.is_dir() => {
                entries.links.extend(is_link.then(|| name.clone()));
                entries.own.folders.push(name);
            }
            Ok(found) => entries.own.objects.push((name, found.len())),
            Err(_) if is_link => entries.has_foreign = true,
            Err(error) if error.kind() == NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Some(reader))
}
