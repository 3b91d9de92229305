//! Scripts that have been compiled lately. The key is the source, so none can be stale.

use std::sync::Arc;

use candor_sieve::{Error, Script};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// Of source. A compiled script takes several times as much.
const CACHE_BYTES: u64 = 4 << 20;
const USUAL_SCRIPT_BYTES: u64 = 1024;
const ENTRY_BYTES: u64 = 64;

/// Clones share the one cache.
#[derive(Clone, Debug)]
pub struct Compiled(Arc<Cache<Vec<u8>, Arc<Script>, BySource>>);

#[derive(Clone)]
struct BySource;

impl Weighter<Vec<u8>, Arc<Script>> for BySource {
    fn weight(&self, source: &Vec<u8>, _: &Arc<Script>) -> u64 {
        ENTRY_BYTES + source.len() as u64
    }
}

impl Default for Compiled {
    fn default() -> Self {
        let scripts = (CACHE_BYTES / USUAL_SCRIPT_BYTES) as usize;
        Self(Cache::with_weighter(scripts, CACHE_BYTES, BySource).into())
    }
}

impl Compiled {
    /// `has_relay` is the same in every call.
    pub(super) fn get(&self, source: &[u8], has_relay: bool) -> Result<Arc<Script>, Error> {
        if let Some(script) = self.0.get(source) {
            return Ok(script);
        }
        let script = Arc::new(Script::compile(source, has_relay)?);
        self.0.insert(source.into(), script.clone());
        Ok(script)
    }
}
