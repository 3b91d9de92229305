//! Where the files of a real file system lie in its image, which a loop device makes into a disk.
//!
//! Rules and the ledger then go by those files' names. So a fault can be aimed at their data, and
//! spare the file system's own structures, which go by the image's name.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extent {
    pub file: PathBuf,
    pub start: u64,
    pub end: u64,
}

#[derive(Default)]
pub struct Extents {
    image: PathBuf,
    by_end: BTreeMap<u64, Extent>,
}

impl Extents {
    pub fn new(image: PathBuf, extents: Vec<Extent>) -> Self {
        let by_end = extents.into_iter().map(|it| (it.end, it)).collect();
        Self { image, by_end }
    }

    /// None, unless `path` is the image.
    pub fn within(&self, path: &Path) -> impl Iterator<Item = &Extent> {
        let is_image = path == self.image;
        self.by_end.values().filter(move |_| is_image)
    }

    /// Cuts bytes of a file wherever their name changes. Any file but the image stays whole.
    pub fn split(&self, path: &Path, bytes: Range<u64>) -> Vec<(PathBuf, Range<u64>)> {
        let (mut parts, mut at) = (Vec::new(), bytes.start);
        let later = self.by_end.range(at + 1..).map(|(_, extent)| extent);
        for extent in later.take_while(|it| path == self.image && it.start < bytes.end) {
            if at < extent.start {
                parts.push((path.to_owned(), at..extent.start));
            }
            let part = at.max(extent.start)..extent.end.min(bytes.end);
            at = part.end;
            parts.push((extent.file.clone(), part));
        }
        if at < bytes.end || parts.is_empty() {
            parts.push((path.to_owned(), at..bytes.end));
        }
        parts
    }

    /// The name that all of these bytes go by.
    pub fn name(&self, path: &Path, bytes: Range<u64>) -> PathBuf {
        let parts = self.split(path, bytes);
        let (first, _) = &parts[0];
        let is_one_file = parts.iter().all(|(name, _)| name == first);
        if is_one_file { first } else { path }.to_owned()
    }
}
