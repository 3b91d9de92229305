//! Shows that a new connection carries packets of full size, both ways, before a link rests on it.
//!
//! A path that loses only large packets passes a handshake, and then stalls. Its link would come up
//! and die once a second for ever, and each time the peer would seem to be back.
//!
//! That would be most of a fleet's traffic at its start. So it is done only where a link has died, and
//! the same process has been in reach ever since: `journal/a-starts-traffic.md`.

use std::io;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};

use super::handshake::{Caller, RunId};
use super::wire::Duplex;

/// Several jumbo frames.
static BALLAST: [u8; 32 << 10] = [0; _];
/// Builds of this format level take [`NO_BALLAST`] in its place.
const NO_BALLAST_LEVEL: u8 = 7;
const NO_BALLAST: [u8; 1] = [1];

/// What a dialler knows against the path to one peer.
#[derive(Default)]
pub struct PathRecord(Mutex<Doubt>);

#[derive(Default)]
struct Doubt {
    /// The process whose link has died.
    run: Option<RunId>,
    /// In the present attempt to dial.
    has_connected: bool,
}

impl PathRecord {
    pub fn link_ended(&self, run: RunId) {
        *self.0.lock() = Doubt {
            run: Some(run),
            has_connected: false,
        };
    }

    pub fn connected(&self) {
        self.0.lock().has_connected = true;
    }

    /// If not even small packets passed, that explains the link's end.
    pub fn attempt_failed(&self) {
        let doubt = &mut *self.0.lock();
        if !std::mem::take(&mut doubt.has_connected) {
            doubt.run = None;
        }
    }

    fn ballast_for(&self, peer: &Caller) -> &'static [u8] {
        match peer.level < NO_BALLAST_LEVEL || self.0.lock().run == Some(peer.run) {
            true => &BALLAST,
            false => &NO_BALLAST,
        }
    }
}

pub async fn dial(stream: &mut dyn Duplex, path: &PathRecord, peer: &Caller) -> io::Result<()> {
    let ballast = path.ballast_for(peer);
    stream.write_all(ballast).await?;
    stream.flush().await?;
    skip(stream, ballast.len()).await?;
    stream.write_u8(0).await?;
    stream.flush().await
}

pub async fn accept(stream: &mut dyn Duplex) -> io::Result<()> {
    let ballast: &[u8] = match [stream.read_u8().await?] {
        NO_BALLAST => &NO_BALLAST,
        _ => &BALLAST,
    };
    skip(stream, ballast.len() - 1).await?;
    stream.write_all(ballast).await?;
    stream.flush().await?;
    skip(stream, 1).await
}

async fn skip(stream: &mut dyn Duplex, bytes: usize) -> io::Result<()> {
    let skipped = copy(&mut stream.take(bytes as u64), &mut sink()).await?;
    match skipped == bytes as u64 {
        true => Ok(()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

#[cfg(test)]
mod tests {
    use candor_replica::NodeId;

    use super::super::handshake::Purpose;
    use super::*;

    #[test]
    fn ballast_goes_to_an_old_build_and_to_a_process_whose_link_died_while_it_was_in_reach() {
        let (channel, attempt) = (0, 0);
        let start = |level| Caller {
            node: NodeId(2),
            run: RunId::fresh(),
            level,
            purpose: Purpose { channel, attempt },
        };
        let (path, peer) = (PathRecord::default(), start(NO_BALLAST_LEVEL));
        let is_full = |peer| path.ballast_for(&peer).len() == BALLAST.len();
        assert!(is_full(start(NO_BALLAST_LEVEL - 1)) && !is_full(peer));
        path.link_ended(peer.run);
        assert!(is_full(peer) && !is_full(start(NO_BALLAST_LEVEL)));
        path.connected();
        path.attempt_failed();
        assert!(is_full(peer));
        path.attempt_failed();
        assert!(!is_full(peer));
    }
}
