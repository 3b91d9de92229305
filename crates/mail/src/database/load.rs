//! Bounds the calls that a database holds, and each account's part of them.
//!
//! Calls that wait for their account's share stay here. So an account may hold only as much as is
//! still free: one gets half of the room, two a third each, and a neighbour always finds some.

use std::collections::BTreeMap;

use crate::{AccountKey, Request};

pub(super) const MAX_CALLS: usize = 8192;
const MAX_CHANGE_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Default, PartialEq)]
struct Held {
    calls: usize,
    change_bytes: usize,
}

#[derive(Default, PartialEq)]
pub(super) struct Load {
    total: Held,
    accounts: BTreeMap<AccountKey, Held>,
}

impl Load {
    pub fn has_room_for(&self, request: &Request) -> bool {
        let own = self.accounts.get(&request.account.key()).copied();
        let own = own.filter(|_| !request.operation.controls_access());
        let own = own.unwrap_or_default();
        self.total.calls + own.calls < MAX_CALLS
            && self.total.change_bytes + own.change_bytes < MAX_CHANGE_BYTES
    }

    pub fn add(&mut self, account: AccountKey, change_bytes: usize) {
        for held in [&mut self.total, self.accounts.entry(account).or_default()] {
            held.calls += 1;
            held.change_bytes += change_bytes;
        }
    }

    pub fn remove(&mut self, account: AccountKey, change_bytes: usize) {
        let own = self.accounts.get_mut(&account).expect("the call was added");
        for held in [&mut self.total, &mut *own] {
            held.calls -= 1;
            held.change_bytes -= change_bytes;
        }
        if own.calls == 0 {
            self.accounts.remove(&account);
        }
    }
}
