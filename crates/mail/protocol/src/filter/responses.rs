//! The vacation responses that a node has under way, so that no message need wait for a slow relay.

use std::collections::HashMap;
use std::sync::Arc;

use candor_mail::{Address, SendingId};
use parking_lot::Mutex;

/// Beyond this a message gets no response, and the sender's next one does.
const MAX_LATE: usize = 256;

type Key = (Address, [u8; 16]);

/// Those that their message has left behind. Clones share them.
#[derive(Clone, Debug, Default)]
pub(super) struct LateResponses(Arc<Mutex<HashMap<Key, usize>>>);

/// Counts as late until it is dropped.
pub(super) struct Late(LateResponses, Key);

impl LateResponses {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Not if the same one is under way: its note is still in doubt, so it would be repeated.
    pub fn may_begin(&self, account: &Address, id: SendingId) -> bool {
        let late = self.0.lock();
        late.len() < MAX_LATE && !late.contains_key(&(account.clone(), id.0))
    }

    pub fn add(&self, account: &Address, id: SendingId) -> Late {
        let key = (account.clone(), id.0);
        *self.0.lock().entry(key.clone()).or_default() += 1;
        Late(self.clone(), key)
    }
}

impl Drop for Late {
    fn drop(&mut self) {
        let mut late = self.0.0.lock();
        if let Some(count @ 2..) = late.remove(&self.1) {
            late.insert(self.1.clone(), count - 1);
        }
    }
}
