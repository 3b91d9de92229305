//! The lines that wait for one subscriber.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// What does not fit is dropped, and counted.
pub struct Queue {
    max_bytes: usize,
    state: Mutex<State>,
    changed: Condvar,
}

/// Whole lines.
#[derive(Default)]
pub struct Batch {
    pub text: Vec<u8>,
    pub events: u64,
}

#[derive(Default)]
struct State {
    waiting: Batch,
    /// Taken, and not settled.
    in_hand: u64,
    passed_on: u64,
    dropped: u64,
    is_draining: bool,
}

impl Queue {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            state: Mutex::default(),
            changed: Condvar::new(),
        }
    }

    pub fn push(&self, line: &[u8]) {
        let mut state = self.state.lock();
        let before = state.waiting.text.len();
        if before + line.len() > self.max_bytes {
            state.dropped += 1;
            return;
        }
        state.waiting.text.extend_from_slice(line);
        state.waiting.events += 1;
        drop(state);
        if before == 0 || (before..before + line.len()).contains(&self.ample_bytes()) {
            self.changed.notify_all();
        }
    }

    fn ample_bytes(&self) -> usize {
        self.max_bytes / 8
    }

    /// Waits up to `timeout` for a line, and then up to `gathering` for more. So the subscriber is
    /// woken once for many events. False if none came.
    pub fn wait(&self, timeout: Duration, gathering: Duration) -> bool {
        let mut state = self.state.lock();
        (self.changed).wait_while_for(&mut state, |it| it.waiting.events == 0, timeout);
        if state.waiting.events == 0 {
            return false;
        }
        let has_time =
            |it: &mut State| !it.is_draining && it.waiting.text.len() <= self.ample_bytes();
        self.changed.wait_while_for(&mut state, has_time, gathering);
        true
    }

    /// The caller must [`Self::settle`] its events.
    pub fn take(&self) -> Batch {
        let mut state = self.state.lock();
        state.in_hand += state.waiting.events;
        std::mem::take(&mut state.waiting)
    }

    pub fn settle(&self, events: u64, is_passed_on: bool) {
        let mut state = self.state.lock();
        state.in_hand -= events;
        match is_passed_on {
            true => state.passed_on += events,
            false => state.dropped += events,
        }
        self.changed.notify_all();
    }

    /// For a process that ends.
    pub fn drain(&self, deadline: Instant) {
        let mut state = self.state.lock();
        state.is_draining = true;
        self.changed.notify_all();
        let is_busy = |it: &mut State| it.waiting.events + it.in_hand > 0;
        self.changed.wait_while_until(&mut state, is_busy, deadline);
    }

    pub fn passed_on(&self) -> u64 {
        self.state.lock().passed_on
    }

    pub fn dropped(&self) -> u64 {
        self.state.lock().dropped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_event_is_passed_on_or_counted_as_dropped() {
        let queue = Queue::new(10);
        (0..5).for_each(|_| queue.push(b"abc\n"));
        let batch = queue.take();
        assert_eq!((&batch.text[..], batch.events), (&b"abc\nabc\n"[..], 2));
        queue.settle(1, true);
        queue.settle(1, false);
        assert_eq!((queue.passed_on(), queue.dropped()), (1, 4));
    }
}
