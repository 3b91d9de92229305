//! LMTP (RFC 2033). A `250` after the final dot means saved, and a `4xx` means try again.

mod admission;
mod command;
pub(crate) mod connection;
mod data;
mod filing;
mod guessed_spellings;
mod guessing;
pub mod lookups;
mod recipient;
mod recording;
mod reply;
mod session;
mod shutdown;
mod spellings;
mod trace;
mod transaction;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::intake::Budget;
use crate::{MailService, Transport};
pub use guessing::Guessing;
pub use shutdown::Shutdown;

#[derive(Clone, Debug)]
pub struct Settings {
    /// For the greeting and the `Received` field.
    pub hostname: String,
    /// Without our trace fields.
    pub max_message_bytes: u64,
    pub max_recipients: usize,
    /// No mail is taken on a connection without TLS.
    pub requires_tls: bool,
    /// Any of these characters begins the detail of `user+detail@domain`.
    pub delimiters: String,
    /// Whether mail with a detail goes to the folder of that name, if there is one.
    pub detail_folders: bool,
    pub filter: crate::filter::Settings,
    /// For a whole command, or for the next bytes of a message.
    pub idle_timeout: Duration,
    /// For a whole message, so that a trickle can't hold memory for ever.
    pub message_timeout: Duration,
    /// For the client to take our replies.
    pub write_timeout: Duration,
    pub shutdown: Shutdown,
    pub guessing: Guessing,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            hostname: "localhost".into(),
            max_message_bytes: 64 << 20,
            max_recipients: 1000,
            requires_tls: false,
            delimiters: "+".into(),
            detail_folders: false,
            filter: Default::default(),
            idle_timeout: Duration::from_secs(5 * 60),
            message_timeout: Duration::from_secs(30 * 60),
            write_timeout: Duration::from_secs(60),
            shutdown: Shutdown::default(),
            guessing: Guessing::default(),
        }
    }
}

/// Serves one client until it leaves or is sent away.
pub async fn serve(
    stream: impl Transport,
    peer: SocketAddr,
    settings: Arc<Settings>,
    service: impl MailService,
    budget: Budget,
) {
    let session = session::Session::new(stream, peer, settings, service, budget);
    let ending = session.run().await;
    tracing::debug!(%peer, %ending, "an LMTP session ended");
}
