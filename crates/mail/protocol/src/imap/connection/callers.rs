//! Whether a client still waits for the change that is about to be sent.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    Connection, PROBE_AFTER_SILENCE, PROBE_AFTER_WAIT, PROBE_TIMEOUT, SLOW_PROBE_TIME, within,
};
use crate::{Caller, Transport};

/// The client of a FETCH. It may be slow to read for long, so it is not probed for taking long.
pub struct Fetcher<'a, T>(pub &'a mut Connection<T>);

impl<T: Transport> Fetcher<'_, T> {
    /// Or the probe would land inside a message, or wait behind it. Returns whether one is due.
    pub async fn make_way_for_probe(&mut self) -> bool {
        let connection = &mut *self.0;
        let stream = &connection.stream;
        let is_due = stream.has_hung_up()
            || stream.silence() >= PROBE_AFTER_SILENCE
            || connection.reaches_untold_mail;
        if is_due {
            connection.is_broken |=
                connection.send().await.is_err() || connection.drain().await.is_err();
        }
        is_due
    }
}

impl<T: Transport> Caller for Fetcher<'_, T> {
    async fn still_waits(&mut self, awake: Duration) -> bool {
        !self.make_way_for_probe().await || (!self.0.is_broken && self.0.still_waits(awake).await)
    }
}

/// A script may send all its commands, close its sending half, and read on. On the wire that is the
/// same as leaving, until the server writes something.
impl<T: Transport> Caller for Connection<T> {
    async fn still_waits(&mut self, awake: Duration) -> bool {
        let silence = self.stream.silence();
        let waited = self.command_began.elapsed().max(silence);
        let is_in_doubt = self.stream.has_hung_up() || waited >= PROBE_AFTER_WAIT.min(awake);
        let needs_proof = self.reaches_untold_mail && self.stream.can_be_left_unseen();
        if !is_in_doubt && !needs_proof && silence < PROBE_AFTER_SILENCE {
            return true;
        }
        let asked = Instant::now();
        let probe = Box::pin(within(PROBE_TIMEOUT, self.probe(is_in_doubt)));
        if probe.await.is_ok() {
            // Or each further command of a long pipeline would need a probe.
            (self.input.heard_at, self.is_ahead_of_news) = (asked, false);
            // Or a slow line would be probed at each sending. Its silence still counts.
            self.command_began = Instant::now();
            self.reaches_untold_mail &= asked.elapsed() < SLOW_PROBE_TIME;
            return true;
        }
        // Part of the line may have gone, so nothing can follow it.
        self.is_broken = true;
        false
    }
}
