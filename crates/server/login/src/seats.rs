//! Counts connections by something that they have in common, up to a limit.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;

type Taken<Key> = Arc<Mutex<HashMap<Key, u32>>>;

pub struct Seats<Key> {
    /// Zero is none, and then nothing is counted.
    limit: u32,
    taken: Taken<Key>,
}

/// Is given up when it is dropped.
pub struct Seat<Key: Hash + Eq>(Option<(Taken<Key>, Key)>);

impl<Key: Hash + Eq + Clone> Seats<Key> {
    pub fn new(limit: u32) -> Self {
        let taken = Taken::default();
        Self { limit, taken }
    }

    pub fn take(&self, key: &Key) -> Option<Seat<Key>> {
        if self.limit == 0 {
            return Some(Seat(None));
        }
        let mut taken = self.taken.lock();
        let count = taken.entry(key.clone()).or_default();
        (*count < self.limit).then(|| {
            *count += 1;
            Seat(Some((self.taken.clone(), key.clone())))
        })
    }
}

impl<Key: Hash + Eq> Drop for Seat<Key> {
    fn drop(&mut self) {
        let Some((taken, key)) = &self.0 else { return };
        let mut taken = taken.lock();
        match taken.get_mut(key).expect("a seat is counted") {
            1 => drop(taken.remove(key)),
            count => *count -= 1,
        }
    }
}
