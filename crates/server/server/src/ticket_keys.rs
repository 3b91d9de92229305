//! Keeps the keys of TLS tickets the same on all nodes.

use std::sync::Arc;
use std::time::Duration;

use candor_auth::keepers::Keepers;
use candor_host::Host;
use candor_tls::TicketKeys;

const SHARED_TICKETS_LEVEL: u64 = 4;
/// It doubles, so that a node that has just started soon has the keys.
const FIRST_SWAP_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SWAP_INTERVAL: Duration = Duration::from_secs(60);

pub fn share(keys: TicketKeys, host: Host, keepers: Arc<Keepers>) {
    let served = keys.clone();
    keepers.serve_ticket_keys(Box::new(move |list| {
        served.merge(list);
        served.rotate();
        Some(served.list())
    }));
    tokio::spawn(async move {
        let mut interval = FIRST_SWAP_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            interval = (2 * interval).min(MAX_SWAP_INTERVAL);
            if host.level() < SHARED_TICKETS_LEVEL {
                continue;
            }
            let lists = keepers.swap_ticket_keys(keys.list()).await;
            lists.iter().for_each(|list| keys.merge(list));
        }
    });
}
