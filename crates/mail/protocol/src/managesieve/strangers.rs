//! The connections that have not logged in, so that a full port can make room for a new one.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Oldest first. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Strangers(Arc<Mutex<VecDeque<Weak<Stranger>>>>);

/// A connection counts until it drops this.
#[derive(Debug)]
pub(super) struct Stranger {
    pub dismissal: Arc<Notify>,
}

impl Strangers {
    pub(super) fn add(&self) -> Arc<Stranger> {
        let stranger = Arc::new(Stranger {
            dismissal: Arc::default(),
        });
        let mut all = self.0.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push_back(Arc::downgrade(&stranger));
        stranger
    }

    /// Closes the connection that has gone longest without logging in, if there is one.
    pub fn dismiss_oldest(&self) {
        let mut all = self.0.lock();
        if let Some(oldest) = std::iter::from_fn(|| all.pop_front()).find_map(|it| it.upgrade()) {
            oldest.dismissal.notify_one();
        }
    }
}
