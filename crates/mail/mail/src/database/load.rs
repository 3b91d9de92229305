//! Bounds the calls and the replies that a database holds, and each account's part of them.
//!
//! Calls that wait for their account's share stay here. So an account may hold only as much as is
//! still free: one gets half of the room, two a third each, and a neighbour always finds some.

use std::collections::BTreeMap;

use crate::{AccountKey, Request};

pub(super) const MAX_CALLS: usize = 8192;
const MAX_CHANGE_BYTES: usize = 256 << 20;
/// Queries wait while this much has been read and awaits its proof.
const MAX_REPLY_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Default, PartialEq)]
struct Held {
    calls: usize,
    change_bytes: usize,
    reply_bytes: usize,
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

    pub fn is_full_of_replies(&self) -> bool {
        self.total.reply_bytes >= MAX_REPLY_BYTES
    }

    pub fn has_room_for_reply(&self, account: AccountKey) -> bool {
        let own = self.accounts.get(&account).map_or(0, |it| it.reply_bytes);
        self.total.reply_bytes + own < MAX_REPLY_BYTES
    }

    pub fn add_reply(&mut self, account: AccountKey, reply_bytes: usize) {
        self.total.reply_bytes += reply_bytes;
        let own = self.accounts.get_mut(&account).expect("the call was added");
        own.reply_bytes += reply_bytes;
    }

    pub fn add(&mut self, account: AccountKey, change_bytes: usize) {
        for held in [&mut self.total, self.accounts.entry(account).or_default()] {
            held.calls += 1;
            held.change_bytes += change_bytes;
        }
    }

    pub fn remove(&mut self, account: AccountKey, change_bytes: usize, reply_bytes: usize) {
        let own = self.accounts.get_mut(&account).expect("the call was added");
        for held in [&mut self.total, &mut *own] {
            held.calls -= 1;
            held.change_bytes -= change_bytes;
            held.reply_bytes -= reply_bytes;
        }
        if own.calls == 0 {
            self.accounts.remove(&account);
        }
    }
}
