//! What finding a page reads again and again. Callers who want the same thing share one request.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_store::Epoch;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use crate::format::{Index, Manifest, SegmentName, SetName};
use crate::timeline::Timeline;
use crate::{Damaged, History, Result};

const LISTING_LIFETIME: Duration = Duration::from_secs(1);
const MAX_LISTINGS: usize = 256;
const MAX_MANIFESTS: usize = 32;
const MAX_INDEXES: usize = 128;
/// 64 MiB.
const MAX_LOG_BLOCKS: usize = 256;
const MAX_USELESS_SETS: usize = 1 << 15;
const MAX_REPORTED_OBJECTS: usize = 1024;

/// A listing's key has the period in which it was made, so it expires without being removed.
type Listings<K, T> = Cache<(K, u64), Arc<Vec<T>>>;

pub(crate) struct Caches {
    started: Instant,
    periods_skipped: AtomicU64,
    /// The periods in which the history was found to be ours, with [`History::is_whole_and_ours`].
    owned: Cache<u64, bool>,
    timelines: Listings<DatabaseId, Epoch>,
    sets: Listings<String, SetName>,
    shards: Listings<String, SegmentName>,
    manifests: Cache<String, Arc<Manifest>>,
    indexes: Cache<(String, u32), Arc<Index>>,
    log_blocks: Cache<(String, u64), Bytes>,
    /// Digests of a set and what it was asked for in vain.
    pub(super) useless_sets: Cache<blake3::Hash, ()>,
    reported: Mutex<BTreeSet<String>>,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            started: Instant::now(),
            periods_skipped: AtomicU64::new(0),
            owned: Cache::new(MAX_LISTINGS),
            timelines: Cache::new(MAX_LISTINGS),
            sets: Cache::new(MAX_LISTINGS),
            shards: Cache::new(MAX_LISTINGS),
            manifests: Cache::new(MAX_MANIFESTS),
            indexes: Cache::new(MAX_INDEXES),
            log_blocks: Cache::new(MAX_LOG_BLOCKS),
            useless_sets: Cache::new(MAX_USELESS_SETS),
            reported: Mutex::default(),
        }
    }
}

impl Caches {
    fn period(&self) -> u64 {
        let passed = (self.started.elapsed().as_millis() / LISTING_LIFETIME.as_millis()) as u64;
        passed + self.periods_skipped.load(Ordering::SeqCst)
    }

    /// Those that are under way too.
    pub(super) fn expire_listings(&self) {
        self.periods_skipped.fetch_add(1, Ordering::SeqCst);
    }
}

impl History {
    pub(super) async fn check_recent_owner(&self) -> Result<bool> {
        let (caches, check) = (&self.0.caches, self.is_whole_and_ours());
        caches
            .owned
            .get_or_insert_async(&caches.period(), check)
            .await
    }

    pub(super) async fn recent_timelines(&self, database: DatabaseId) -> Result<Arc<Vec<Epoch>>> {
        let caches = &self.0.caches;
        let list = async { self.listed_timelines(database).await.map(Arc::new) };
        (caches
            .timelines
            .get_or_insert_async(&(database, caches.period()), list))
        .await
    }

    /// Names the object in the log, once.
    pub(crate) fn report(&self, damaged: &Damaged) {
        let mut reported = self.0.caches.reported.lock();
        if reported.len() == MAX_REPORTED_OBJECTS {
            reported.pop_first();
        }
        if reported.insert(damaged.object.clone()) {
            tracing::warn!("{damaged}. It is not used");
        }
    }
}

impl Timeline {
    fn caches(&self) -> &Caches {
        &self.history.0.caches
    }

    pub(super) async fn recent_sets(&self) -> Result<Arc<Vec<SetName>>> {
        let key = (self.prefix.clone(), self.caches().period());
        let list = async { self.sets().await.map(Arc::new) };
        self.caches().sets.get_or_insert_async(&key, list).await
    }

    pub(super) async fn recent_shard(&self, shard: u64) -> Result<Arc<Vec<SegmentName>>> {
        let key = (self.shard_prefix(shard), self.caches().period());
        let list = async { self.shard(shard).await.map(Arc::new) };
        self.caches().shards.get_or_insert_async(&key, list).await
    }

    pub(super) async fn cached_manifest(&self, name: SetName) -> Result<Arc<Manifest>> {
        let read = async { self.manifest(name).await.map(Arc::new) };
        (self
            .caches()
            .manifests
            .get_or_insert_async(&self.set_object(name), read))
        .await
    }

    pub(super) async fn cached_index(&self, manifest: &Manifest, range: u32) -> Result<Arc<Index>> {
        let Some(&at) = manifest.indexes.get(&range) else {
            return Ok(Arc::default());
        };
        let key = (self.pack_at(manifest, at)?, at.offset);
        let read = async { self.index(manifest, range).await.map(Arc::new) };
        self.caches().indexes.get_or_insert_async(&key, read).await
    }

    pub(super) async fn cached_log_block(&self, name: SegmentName, number: u64) -> Result<Bytes> {
        let (key, (offset, bytes)) = ((self.segment_object(name), number), name.block(number));
        let read = async { self.block(&key.0, offset, bytes).await.map(Bytes::from) };
        (self.caches().log_blocks.get_or_insert_async(&key, read)).await
    }
}
