//! Keeps failed handshakes, which repeat several times a second, from flooding the log.

use std::fmt::Display;
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use super::handshake::HandshakeError;

const QUIET: Duration = Duration::from_secs(10);

/// Logs each kind of failure once in a while, so that a frequent kind can't hide another.
#[derive(Default)]
pub struct FailureLog {
    logged: Vec<(Discriminant<HandshakeError>, Instant)>,
}

impl FailureLog {
    pub fn report(&mut self, address: impl Display, error: &HandshakeError) {
        self.logged.retain(|(_, at)| at.elapsed() < QUIET);
        let kind = discriminant(error);
        if self.logged.iter().any(|(logged, _)| *logged == kind) {
            return;
        }
        self.logged.push((kind, Instant::now()));
        match error {
            // Ordinary while a node is down, and the loss of its link was a warning already.
            HandshakeError::Io(_) => tracing::info!("no link with {address}: {error}"),
            _ => tracing::warn!("no link with {address}: {error}"),
        }
    }
}
