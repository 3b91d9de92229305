//! What the copies of a node hold in memory.

use candor_store::PageCache;

use crate::Host;

impl Host {
    pub fn page_cache(&self) -> &PageCache {
        &self.0.cache
    }

    /// Takes each copy's lock in turn.
    pub fn flush_map_bytes(&self) -> usize {
        (self.0.copies.values())
            .flat_map(|copy| copy.inspect(|it| it.replica().store().map_memory_bytes()))
            .sum()
    }
}
