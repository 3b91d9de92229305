//! The page cache that a node's copies share.
//!
//! It holds only committed images, and any of them can be dropped at any time: changes that are
//! not on disk yet live in each copy's backlog, not here. So nothing is ever pinned or dirty, the
//! bound is hard, and a copy with a hung disk cannot starve the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use rustc_hash::FxBuildHasher;

use crate::{PAGE_BYTES, PageId, VerifiedPage};

const PAGES_PER_SHARD: usize = 256;
const MAX_SHARDS: usize = 64;

pub struct PageCache {
    pages: Cache<(u64, PageId), VerifiedPage, UnitWeighter, FxBuildHasher>,
    next_tenant: AtomicU64,
}

impl PageCache {
    pub fn new(bytes: usize) -> Arc<Self> {
        let pages = (bytes / PAGE_BYTES).max(1);
        let shards = 1 << (pages / PAGES_PER_SHARD).clamp(1, MAX_SHARDS).ilog2();
        // Shards round their share up, so give them a capacity that divides evenly.
        let capacity = pages - pages % shards;
        let options = OptionsBuilder::new()
            .shards(shards)
            .estimated_items_capacity(capacity)
            .weight_capacity(capacity as u64)
            .build()
            .expect("both capacities are set");
        let lifecycle = DefaultLifecycle::default();
        Arc::new(Self {
            pages: Cache::with_options(options, UnitWeighter, FxBuildHasher, lifecycle),
            next_tenant: AtomicU64::new(0),
        })
    }

    /// Drops as many pages as it must. It keeps room for one in each shard.
    pub fn resize(&self, bytes: usize) {
        let shards = self.pages.num_shards();
        let capacity = (bytes / PAGE_BYTES / shards).max(1) * shards;
        if capacity as u64 != self.pages.capacity() {
            self.pages.set_capacity(capacity as u64);
        }
    }

    pub fn resident_bytes(&self) -> usize {
        self.pages.len() * PAGE_BYTES
    }

    /// Drops every page, so that the next reads reach the disk.
    pub fn clear(&self) {
        self.pages.clear();
    }
}

/// One open copy's share of the cache.
pub(crate) struct Tenant {
    cache: Arc<PageCache>,
    id: u64,
}

impl Tenant {
    pub fn new(cache: Arc<PageCache>) -> Self {
        let id = cache.next_tenant.fetch_add(1, Ordering::Relaxed);
        Self { cache, id }
    }

    /// Some committed version of the page, not always the newest. This counts as a use, and a page
    /// that is not used soon after it is inserted goes before all those that were.
    pub fn get(&self, page: PageId) -> Option<VerifiedPage> {
        self.cache.pages.get(&(self.id, page))
    }

    /// Like [`Self::get`], but does not count as a use.
    pub fn peek(&self, page: PageId) -> Option<VerifiedPage> {
        self.cache.pages.peek(&(self.id, page))
    }

    /// Counts a use of the page.
    pub fn favour(&self, page: PageId) {
        self.get(page);
    }

    pub fn insert(&self, page: PageId, image: VerifiedPage) {
        self.cache.pages.insert((self.id, page), image);
    }
}
