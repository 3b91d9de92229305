//! Mail without a cluster, for testing what is built on it.

#[cfg(test)]
pub(crate) mod aging;
pub(crate) mod lone;
#[cfg(test)]
pub(crate) mod trio;

use std::sync::{Arc, Mutex};

use crate::{Call, Operation, Refusal, Reply, Request};
use lone::Lone;

const CACHE_BYTES: usize = 64 << 20;

/// One real store in memory, which commits each change by itself. Clones share it.
#[derive(Clone)]
pub struct LocalMail(Arc<Mutex<Lone>>);

impl LocalMail {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Lone::new(CACHE_BYTES))))
    }

    /// As after an activation that no copy could vouch for.
    pub fn skip(&self) {
        self.0.lock().expect("an earlier call panicked").skips += 1;
    }

    /// # Panics
    /// If the mailbox turns out to be broken, which is a bug.
    pub fn call(&self, request: Request) -> Result<Reply, Refusal> {
        let mut lone = self.0.lock().expect("an earlier call panicked");
        let id = lone.next_id();
        let call = Call { id, request };
        let result = lone.call(&call);
        if let Operation::Change(_) = call.request.operation {
            lone.tidy();
        }
        result
    }
}

impl Default for LocalMail {
    fn default() -> Self {
        Self::new()
    }
}
