//! Keeps the keys of TLS tickets the same on all nodes.
//!
//! A removed node has the keys of its time. So a node forgets all of its own when it hears of a removal,
//! and takes keys only from nodes that have heard of as many removals.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use candor_auth::keepers::Keepers;
use candor_host::Host;
use candor_tls::TicketKeys;
use tokio::time::{Instant, sleep};

/// It doubles, so that a node that has just started soon has the keys.
const FIRST_SWAP_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SWAP_INTERVAL: Duration = Duration::from_secs(60);
const REMOVALS_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct Shared {
    keys: TicketKeys,
    host: Host,
    /// How many came before all of the keys.
    removals: Mutex<u32>,
}

pub fn share(keys: TicketKeys, host: Host, keepers: Arc<Keepers>) {
    let removals = Mutex::new(0);
    let shared = Arc::new(Shared {
        keys,
        host,
        removals,
    });
    let served = shared.clone();
    keepers.serve_ticket_keys(Box::new(move |list| {
        served.merge(list);
        served.keys.rotate();
        Some(served.list())
    }));
    tokio::spawn(async move {
        let (mut interval, mut removals) = (FIRST_SWAP_INTERVAL, 0);
        let mut swapped_at = Instant::now();
        loop {
            sleep(interval.min(REMOVALS_POLL_INTERVAL)).await;
            let present = *shared.note_removals();
            if std::mem::replace(&mut removals, present) != present {
                interval = FIRST_SWAP_INTERVAL;
            }
            if swapped_at.elapsed() < interval {
                continue;
            }
            (interval, swapped_at) = ((2 * interval).min(MAX_SWAP_INTERVAL), Instant::now());
            let lists = keepers.swap_ticket_keys(shared.list()).await;
            lists.iter().for_each(|list| shared.merge(list));
        }
    });
}

impl Shared {
    /// The keys go with that count while it is held.
    fn note_removals(&self) -> MutexGuard<'_, u32> {
        let mut known = self.removals.lock().expect("no holder panics");
        let present = self.host.node().removals() as u32;
        if *known != present {
            *known = present;
            self.keys.forget_all();
        }
        known
    }

    /// The keys, and then the count of removals unless that is zero.
    fn list(&self) -> Vec<u8> {
        let removals = self.note_removals();
        [self.keys.list(), spell(*removals)].concat()
    }

    fn merge(&self, list: &[u8]) {
        let removals = self.note_removals();
        if TicketKeys::rest_of(list) == spell(*removals) {
            self.keys.merge(list);
        }
    }
}

fn spell(removals: u32) -> Vec<u8> {
    match removals {
        0 => Vec::new(),
        _ => removals.to_le_bytes().into(),
    }
}
