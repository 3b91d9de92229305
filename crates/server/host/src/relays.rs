//! Bounds the calls that this node passes on for others at one time.
//!
//! As at the active, an account may hold only as much as is still free.

use std::collections::BTreeMap;
use std::sync::Arc;

use candor_mail::{AccountKey, Request};
use parking_lot::Mutex;

const MAX_RELAYS: usize = 1024;
const MAX_RELAYED_BYTES: usize = 64 << 20;
/// Only the number of such calls is bounded, so that uploads can't crowd out reads.
const SMALL_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, Default)]
struct Held {
    calls: usize,
    bytes: usize,
}

#[derive(Default)]
struct Load {
    total: Held,
    accounts: BTreeMap<AccountKey, Held>,
}

#[derive(Clone, Default)]
pub(crate) struct Relays(Arc<Mutex<Load>>);

/// A call has its room until this is dropped.
pub(crate) struct Room {
    relays: Relays,
    account: AccountKey,
    bytes: usize,
}

impl Relays {
    pub fn admit(&self, request: &Request, bytes: usize) -> Option<Room> {
        let bytes = if bytes <= SMALL_BYTES { 0 } else { bytes };
        let (account, load) = (request.account.key(), &mut *self.0.lock());
        let own = load.accounts.get(&account).copied();
        let own = own.filter(|_| !request.operation.controls_access());
        let own = own.unwrap_or_default();
        if load.total.calls + own.calls >= MAX_RELAYS
            || bytes > 0 && load.total.bytes + own.bytes + bytes > MAX_RELAYED_BYTES
        {
            return None;
        }
        for held in [&mut load.total, load.accounts.entry(account).or_default()] {
            held.calls += 1;
            held.bytes += bytes;
        }
        let relays = self.clone();
        Some(Room {
            relays,
            account,
            bytes,
        })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let load = &mut *self.relays.0.lock();
        let own = load
            .accounts
            .get_mut(&self.account)
            .expect("it was admitted");
        for held in [&mut load.total, &mut *own] {
            held.calls -= 1;
            held.bytes -= self.bytes;
        }
        if own.calls == 0 {
            load.accounts.remove(&self.account);
        }
    }
}

#[cfg(test)]
mod tests {
    use candor_mail::{AccessEdit, Change, Operation, Query};

    use super::*;

    fn request(user: usize) -> Request {
        Request {
            account: format!("{user}@example.org").parse().unwrap(),
            incarnation: None,
            operation: Operation::Query(Query::Usage),
            watch: None,
        }
    }

    #[test]
    fn large_calls_are_bounded_by_their_bytes_and_leave_room_for_small_ones() {
        let (relays, mut users) = (Relays::default(), 0..);
        let mut fill =
            |bytes| Vec::from_iter((&mut users).map_while(|it| relays.admit(&request(it), bytes)));
        for _ in 0..2 {
            let pieces = fill(1 << 20);
            assert_eq!(pieces.len(), MAX_RELAYED_BYTES >> 20);
            assert_eq!(fill(SMALL_BYTES).len(), MAX_RELAYS - pieces.len());
        }
    }

    #[test]
    fn one_account_leaves_room_for_its_neighbour_and_its_operator() {
        let suspension = Request {
            operation: Operation::Change(Change::EditAccess(AccessEdit::Suspend)),
            ..request(0)
        };
        for bytes in [1, 1 << 20] {
            let relays = Relays::default();
            let _flood = Vec::from_iter(std::iter::from_fn(|| relays.admit(&request(0), bytes)));
            assert!(relays.admit(&request(1), bytes).is_some());
            assert!(relays.admit(&suspension, 1).is_some());
        }
    }
}
