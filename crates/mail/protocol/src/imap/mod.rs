//! IMAP4rev1 and IMAP4rev2 sessions.
//!
//! `syntax` is the grammar, `connection` the client's socket, and `session` the state machine that
//! hands each command to its file in `commands`. A session remembers of its selected folder only
//! what the client has been told (`view`). Every answer comes from the store, along with the
//! folder's news, and usually in one round trip.

mod capability;
mod commands;
mod compression_limit;
mod connection;
mod content;
mod decoded;
mod deflate;
mod descriptions;
mod enabled;
mod further_items;
mod grants;
mod header;
mod input;
mod names;
mod outcome;
mod outflow;
mod output;
pub(crate) mod per_account;
mod pipeline;
mod progress;
mod read_ahead;
mod recent;
mod recording;
mod rows;
mod search_budget;
mod selection;
mod session;
mod shedding;
mod summaries;
mod syntax;
mod untold;
mod user;
mod view;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::intake::Budget;
use crate::{Login, Push, Transport};
pub use compression_limit::CompressionLimit;
use connection::Connection;
pub use grants::Grants;
pub use outflow::Outflow;
pub use search_budget::SearchBudget;
use session::Session;
pub use shedding::Shedding;
pub use summaries::Builders;

/// How IMAP spells things, for those who speak it as a client.
pub mod spelling {
    pub use super::syntax::date::parse as parse_date;
    pub use super::syntax::flags::SYSTEM as SYSTEM_FLAGS;
    pub use super::syntax::{USES, is_atom_byte, utf7};
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub max_message_bytes: u64,
    /// No password is taken on a connection without TLS.
    pub requires_tls: bool,
    /// From the greeting until the client has logged in.
    pub login_timeout: Duration,
    /// From when a reply is ready until the whole of the next command has come, but for a message.
    pub idle_timeout: Duration,
    /// For any progress in sending a response, or in receiving a message.
    pub transfer_timeout: Duration,
    pub searches: SearchBudget,
    pub summaries: Builders,
    pub outflow: Outflow,
    pub compression: CompressionLimit,
    pub grants: Grants,
    pub shedding: Shedding,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_message_bytes: 64 << 20,
            requires_tls: false,
            login_timeout: Duration::from_secs(60),
            // RFC 9051 allows no less than 30 minutes.
            idle_timeout: Duration::from_secs(31 * 60),
            transfer_timeout: Duration::from_secs(120),
            searches: SearchBudget::default(),
            summaries: Builders::default(),
            outflow: Outflow::default(),
            compression: CompressionLimit::default(),
            grants: Grants::default(),
            shedding: Shedding::default(),
        }
    }
}

/// Runs one client's session to its end. Whatever goes wrong concerns that client alone.
pub async fn serve(
    stream: impl Transport,
    peer: SocketAddr,
    settings: Arc<Settings>,
    service: impl Push,
    login: impl Login,
    budget: Budget,
) {
    let _counted = settings.shedding.count_session();
    let connection = Connection::new(stream, settings);
    let mut session = Session::new(connection, peer, service, login, budget);
    session.run().await;
}
