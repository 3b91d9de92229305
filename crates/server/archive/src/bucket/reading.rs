//! Reading an object, and telling one that the store cannot read from an archive that is away.
//!
//! A store whose disk has spoiled an object still lists it. A read then gets an error, or breaks off.
//! The object counts as unreadable if that goes on while the store serves another object of the same history.

use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{GetOptions, GetRange, GetResultPayload, ObjectStore, ObjectStoreExt};
use quick_cache::sync::Cache;
use tokio::time::{Instant, sleep};

use super::anchors::is_missing;
use super::{Bucket, NO_ANSWER};
use crate::{ArchiveError, Flaw, Result};

/// Several times the largest that is written: the manifest of a database of 2 TB.
const MAX_OBJECT_BYTES: u64 = 64 << 20;
/// How often a read must fail in a row, each time beside one that succeeds.
const FAILURES_OF_AN_UNREADABLE_OBJECT: u32 = 4;
const PAUSE_BETWEEN_READS: Duration = Duration::from_millis(500);
/// A restore may give mail up for an unreadable object, so it takes longer to decide.
const PATIENT_PAUSE_BETWEEN_READS: Duration = Duration::from_secs(5);
/// For this long, one more failure is enough. A pack is read in many parts.
const VERDICT_LIFETIME: Duration = Duration::from_secs(600);
const MAX_VERDICTS: usize = 4096;
/// These ask for a later try, and say nothing of the object. The library tells a status only in words.
const OVERLOAD_STATUSES: [&str; 2] = ["503 Service Unavailable", "429 Too Many Requests"];

/// The objects that were found to be unreadable.
pub(super) struct Unreadable {
    found_at: Cache<String, Instant>,
    reads: AtomicU64,
}

impl Default for Unreadable {
    fn default() -> Self {
        Self {
            found_at: Cache::new(MAX_VERDICTS),
            reads: AtomicU64::new(0),
        }
    }
}

/// A read that goes on where it was broken off, so that a link which drops long answers damages nothing.
struct Download<'a> {
    name: &'a str,
    at: u64,
    length: Option<u64>,
    received: Vec<u8>,
    /// Of the version that `received` is from.
    e_tag: Option<String>,
}

impl<'a> Download<'a> {
    fn new(name: &'a str, at: u64, length: Option<u64>) -> Self {
        Self {
            name,
            at,
            length,
            received: Vec::new(),
            e_tag: None,
        }
    }

    /// `None` stands for the whole object, which may be empty.
    fn rest(&self) -> Option<GetRange> {
        match (self.at + self.received.len() as u64, self.length) {
            (0, None) => None,
            (from, None) => Some(GetRange::Offset(from)),
            (from, Some(length)) => Some(GetRange::Bounded(from..self.at + length)),
        }
    }
}

impl Bucket {
    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        self.get_part(name, 0, None).await
    }

    /// Without a length, to the end. The object may turn out to have fewer bytes.
    pub async fn get_part(&self, name: &str, at: u64, length: Option<u64>) -> Result<Bytes> {
        self.while_there(is_missing, || self.read(Download::new(name, at, length)))
            .await
    }

    /// How many reads have ended with [`Flaw::Unreadable`].
    pub(crate) fn unreadable_reads(&self) -> u64 {
        self.unreadable.reads.load(Ordering::Relaxed)
    }

    async fn read(&self, mut download: Download<'_>) -> Result<Bytes> {
        let (name, mut failures, mut most_received) = (download.name, 0, 0);
        let was_unreadable =
            (self.unreadable.found_at.get(name)).is_some_and(|it| it.elapsed() < VERDICT_LIFETIME);
        loop {
            let cause = match self.fetch(&*self.hasty, &mut download).await {
                Err(ArchiveError::Unavailable { cause, .. }) if cause != NO_ANSWER => cause,
                outcome => return outcome,
            };
            if download.received.len() > most_received {
                (most_received, failures) = (download.received.len(), 0);
                continue;
            }
            if failures == 0 && self.ends_before(&download).await {
                return Err(Flaw::CutShort.of(name).into());
            }
            let is_overloaded = OVERLOAD_STATUSES.iter().any(|it| cause.contains(it));
            if is_overloaded || !self.serves_another_than(name).await {
                if self.backs_off {
                    return self.fetch(&*self.store, &mut download).await;
                }
                let (url, cause) = (self.url(), format!("reading {name}: {cause}"));
                return Err(ArchiveError::Unavailable { url, cause });
            }
            failures += 1;
            if failures == FAILURES_OF_AN_UNREADABLE_OBJECT {
                tracing::warn!("the archive serves other objects, but not {name}: {cause}");
                (self.unreadable.found_at).insert(name.to_owned(), Instant::now());
            } else if !was_unreadable {
                sleep(match self.backs_off {
                    true => PATIENT_PAUSE_BETWEEN_READS,
                    false => PAUSE_BETWEEN_READS,
                })
                .await;
                continue;
            }
            self.unreadable.reads.fetch_add(1, Ordering::Relaxed);
            return Err(Flaw::Unreadable.of(name).into());
        }
    }

    /// A range beyond the end fails like any other request.
    async fn ends_before(&self, download: &Download<'_>) -> bool {
        if download.at == 0 && download.length.is_none() {
            return false;
        }
        let found = self.request(self.hasty.head(&download.name.into())).await;
        matches!(found, Ok(Some(it)) if it.size < download.at + download.length.unwrap_or(1))
    }

    /// Only an object of the same history counts, since access may be granted by prefix.
    async fn serves_another_than(&self, name: &str) -> bool {
        let Some(scope) = self.scope.as_ref().filter(|it| it.covers(name)) else {
            return false;
        };
        for other in scope.landmarks.iter().filter(|it| *it != name) {
            let mut download = Download::new(other, 0, None);
            match self.fetch(&*self.hasty, &mut download).await {
                Ok(_) => return true,
                Err(ArchiveError::Unavailable { cause, .. }) if cause == NO_ANSWER => break,
                Err(_) => {}
            }
        }
        false
    }

    /// After a failure, `download` keeps what has arrived.
    async fn fetch(&self, store: &dyn ObjectStore, download: &mut Download<'_>) -> Result<Bytes> {
        let name = download.name;
        let options = GetOptions {
            range: download.rest(),
            ..GetOptions::default()
        };
        let found = self.request(store.get_opts(&name.into(), options)).await?;
        let found = found.ok_or_else(|| Flaw::Missing.of(name))?;
        if found.range.end.saturating_sub(download.at) > MAX_OBJECT_BYTES {
            return Err(Flaw::Altered.of(name).into());
        }
        if !download.received.is_empty() && download.e_tag != found.meta.e_tag {
            download.received.clear();
            return Err(self.failure("the object was replaced while it was read".to_owned()));
        }
        download.e_tag = found.meta.e_tag;
        let bytes = match found.payload {
            GetResultPayload::File(file, _) => {
                let read = tokio::task::spawn_blocking(move || read_up_to(file, found.range));
                self.await_bytes(async { read.await? }).await?
            }
            GetResultPayload::Stream(mut body) => {
                while let Some(piece) = self.await_bytes(body.try_next()).await? {
                    download.received.extend_from_slice(&piece);
                }
                // A cache may keep these bytes, and counts only their length.
                download.received.shrink_to_fit();
                std::mem::take(&mut download.received).into()
            }
        };
        self.unreadable.found_at.remove(name);
        (self.counters.bytes_read).fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }
}

/// A file that is written in place may have become shorter since it was opened.
fn read_up_to(mut file: std::fs::File, range: Range<u64>) -> std::io::Result<Bytes> {
    let length = range.end.saturating_sub(range.start);
    let mut bytes = Vec::with_capacity(length as usize);
    file.seek(SeekFrom::Start(range.start))?;
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}
