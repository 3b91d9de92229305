//! What the copies of a node hold in memory.

use candor_store::PageCache;

use crate::copies::Copies;

impl Copies {
    pub fn page_cache(&self) -> &PageCache {
        &self.cache
    }

    /// Takes each copy's lock in turn.
    pub fn flush_map_bytes(&self) -> usize {
        (self.values())
            .flat_map(|copy| copy.inspect(|it| it.replica().store().map_memory_bytes()))
            .sum()
    }
}
