//! Scripts that have been compiled lately. The key is the source, so none can be stale.

use std::sync::Arc;

use bytes::Bytes;
use candor_mail::{Address, Refusal};
use candor_sieve::{Error, Script};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Turns;

const CACHE_BYTES: u64 = 32 << 20;
/// For the scripts in the cache and in deliveries: once for the large, and once for the others.
const ROOM_BYTES: usize = 96 << 20;
const LARGE_SCRIPT_BYTES: usize = 1 << 20;
const USUAL_SCRIPT_BYTES: u64 = 8 << 10;
const ENTRY_BYTES: usize = 256;
/// A longer source is not compiled on the session's thread.
const INLINE_SOURCE_BYTES: usize = 4 << 10;

/// A script, which counts against the node's bound until its last clone is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub script: Arc<Script>,
    claim: Option<Arc<OwnedSemaphorePermit>>,
}

/// Clones share the one cache, and the one bound.
#[derive(Clone, Debug)]
pub struct Compiled {
    cache: Arc<Cache<Vec<u8>, Held, ByClaim>>,
    rooms: [Arc<Semaphore>; 2],
}

#[derive(Clone)]
struct ByClaim;

impl Weighter<Vec<u8>, Held> for ByClaim {
    fn weight(&self, _: &Vec<u8>, held: &Held) -> u64 {
        held.claim.as_ref().map_or(1, |it| it.num_permits() as u64)
    }
}

impl Held {
    /// The site's script is there once, whatever happens.
    pub fn uncounted(script: Arc<Script>) -> Self {
        let claim = None;
        Self { script, claim }
    }
}

impl Default for Compiled {
    fn default() -> Self {
        let options = OptionsBuilder::new()
            // No entry is kept that outweighs a shard.
            .shards(1)
            .estimated_items_capacity((CACHE_BYTES / USUAL_SCRIPT_BYTES) as usize)
            .weight_capacity(CACHE_BYTES)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self {
            cache: Cache::with_options(options, ByClaim, hasher, lifecycle).into(),
            rooms: [(); 2].map(|()| Semaphore::new(ROOM_BYTES).into()),
        }
    }
}

impl Compiled {
    /// `has_relay` is the same in every call. The outer error is the node's, and the inner the script's.
    pub(super) async fn get(
        &self,
        turns: &Turns,
        account: &Address,
        source: Bytes,
        has_relay: bool,
    ) -> Result<Result<Held, Error>, Refusal> {
        if let Some(held) = self.cache.get(&source[..]) {
            return Ok(Ok(held));
        }
        let (turn, this) = (turns.take(account).await?, self.clone());
        let is_short = source.len() <= INLINE_SOURCE_BYTES;
        let compile = move || this.compile(&source, has_relay);
        match is_short {
            true => turn.short(compile).await,
            false => turn.long(compile).await?.ok_or(Refusal::Unavailable)?,
        }
    }

    fn compile(&self, source: &[u8], has_relay: bool) -> Result<Result<Held, Error>, Refusal> {
        // The turn before may have compiled it.
        if let Some(held) = self.cache.get(source) {
            return Ok(Ok(held));
        }
        let script = match Script::compile(source, has_relay) {
            Ok(script) => script,
            Err(error) => return Ok(Err(error)),
        };
        let bytes = ENTRY_BYTES + source.len() + script.bytes;
        let room = self.rooms[usize::from(bytes > LARGE_SCRIPT_BYTES)].clone();
        let claim = room.try_acquire_many_owned(bytes as u32);
        let held = Held {
            claim: Some(claim.or(Err(Refusal::Busy))?.into()),
            script: script.into(),
        };
        self.cache.insert(source.into(), held.clone());
        Ok(Ok(held))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_long_script_is_held_once_and_many_fill_only_their_own_room() {
        let (compiled, turns) = (Compiled::default(), Turns::default());
        let account = "a@x.test".parse().unwrap();
        let get = |source: String| compiled.get(&turns, &account, source.into(), false);
        let long = |number: usize| get(format!("{}#{number}", "if true{}".repeat(14_000)));
        let mut held = Vec::new();
        while let Ok(script) = long(held.len() / 2).await {
            held.push(script.unwrap());
            assert!(held.len() < 100);
        }
        assert!(Arc::ptr_eq(&held[0].script, &held[1].script));
        assert!(get("keep;".into()).await.is_ok());
        drop(held);
        assert!(long(100).await.is_ok());
    }
}
