//! What all of one account's sessions on a node have in common.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use candor_mail::Address;
use parking_lot::Mutex;

/// One value for each account, for as long as anybody holds it.
#[derive(Debug)]
pub struct PerAccount<T>(Mutex<HashMap<Address, Weak<T>>>);

impl<T> Default for PerAccount<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> PerAccount<T> {
    pub fn get_or_make(&self, account: &Address, make: impl FnOnce() -> T) -> Arc<T> {
        let mut values = self.0.lock();
        if let Some(value) = values.get(account).and_then(Weak::upgrade) {
            return value;
        }
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
            // As much room again, so that sweeps stay rare however few they free.
            let live = values.len();
            values.reserve(live);
        }
        let value = Arc::new(make());
        values.insert(account.clone(), Arc::downgrade(&value));
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_shared_while_it_is_held_and_the_others_do_not_pile_up() {
        let values = PerAccount::default();
        let get = |number: u32, new| {
            values.get_or_make(&format!("{number}@x.test").parse().unwrap(), || new)
        };
        let _held = get(0, "first");
        (1..10_000).for_each(|number| drop(get(number, "first")));
        assert_eq!([*get(0, "again"), *get(9999, "again")], ["first", "again"]);
        assert!(values.0.lock().len() < 10);
    }
}
