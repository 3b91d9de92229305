//! One connection's session tickets.
//!
//! TLS 1.3 resumes with a new key exchange, so a ticket's key opens no recording. A ticket of TLS 1.2
//! would hold the very secret of its session. That stays on this server, and the ticket only names it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustls::server::{ProducesTickets, StoresServerSessions};
use rustls::{KeyLog, ServerConfig};

use crate::ticket_keys::{TICKET_LIFETIME, TicketKeys, random};

const SESSION_NAME_BYTES: usize = 32;
/// Several times ours. A stranger's is tried with each key.
const MAX_TICKET_BYTES: usize = 2048;

struct Tickets {
    keys: TicketKeys,
    local: Arc<dyn StoresServerSessions>,
    is_tls_1_3: AtomicBool,
}

pub(crate) fn for_one_connection(config: &ServerConfig, keys: &TicketKeys) -> Arc<ServerConfig> {
    let tickets = Arc::new(Tickets {
        keys: keys.clone(),
        local: config.session_storage.clone(),
        is_tls_1_3: AtomicBool::new(false),
    });
    let mut config = config.clone();
    config.ticketer = tickets.clone();
    config.key_log = tickets;
    Arc::new(config)
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        TICKET_LIFETIME.as_secs() as u32
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        if self.is_tls_1_3.load(Relaxed)
            && let Some(ticket) = self.keys.seal(session)
        {
            return Some(ticket);
        }
        let name = random::<SESSION_NAME_BYTES>()?.to_vec();
        (self.local.put(name.clone(), session.to_vec())).then_some(name)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        match ticket.len() {
            SESSION_NAME_BYTES => self.local.get(ticket),
            MAX_TICKET_BYTES.. => None,
            _ => self.keys.open(ticket),
        }
    }
}

/// rustls tells a ticketer no version, but offers secrets by names that show it. None is taken.
impl KeyLog for Tickets {
    fn log(&self, _: &str, _: &[u8], _: &[u8]) {}

    fn will_log(&self, label: &str) -> bool {
        (self.is_tls_1_3).fetch_or(label == "SERVER_HANDSHAKE_TRAFFIC_SECRET", Relaxed);
        false
    }
}

impl fmt::Debug for Tickets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tickets").finish_non_exhaustive()
    }
}
