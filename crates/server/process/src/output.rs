//! Writes lines to a stream whose reader may stall, without holding the caller up.
//!
//! A node logs while it holds locks that mail needs. So lines go into a bounded queue, and a thread
//! of its own writes them. What does not fit is dropped, counted, and reported in its place.
//! While the stream keeps up, the caller waits a moment for its line. The line then comes before
//! the reply that it explains, and a kill does not lose it.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Several thousand lines.
const QUEUE_BYTES: usize = 1 << 20;
/// All callers together wait this long in a second at most.
const WAIT_PER_SECOND: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct LineQueue(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    line_added: Condvar,
    line_written: Condvar,
}

#[derive(Default)]
struct State {
    /// Each with the number of lines that were dropped just before it.
    lines: VecDeque<(u64, Vec<u8>)>,
    bytes: usize,
    dropped_after_last: u64,
    dropped_in_all: u64,
    is_writing: bool,
    /// When the present second began, and how long callers have waited in it.
    waited: Option<(Instant, Duration)>,
}

impl State {
    fn is_busy(&mut self) -> bool {
        self.is_writing || !self.lines.is_empty()
    }
}

impl LineQueue {
    pub fn start(stream: impl Write + Send + 'static) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let queue = Self(shared.clone());
        let thread = std::thread::Builder::new().name("output".into());
        thread.spawn(move || shared.keep_writing(stream))?;
        Ok(queue)
    }

    /// `line` has its own line end.
    pub fn push(&self, line: &[u8]) {
        self.push_within(line, QUEUE_BYTES);
    }

    /// For the reason why the process ends, which has room of its own.
    pub fn push_urgent(&self, line: &[u8]) {
        self.push_within(line, 2 * QUEUE_BYTES);
    }

    fn push_within(&self, line: &[u8], max_bytes: usize) {
        let mut state = self.0.state.lock();
        let keeps_up = !state.is_busy();
        if state.bytes + line.len() > max_bytes {
            state.dropped_after_last += 1;
            state.dropped_in_all += 1;
        } else {
            let dropped = std::mem::take(&mut state.dropped_after_last);
            state.bytes += line.len();
            state.lines.push_back((dropped, line.to_vec()));
        }
        self.0.line_added.notify_one();
        if keeps_up {
            let now = Instant::now();
            let current = state
                .waited
                .filter(|&(began, _)| (now - began).as_secs() == 0);
            let (began, waited) = current.unwrap_or((now, Duration::ZERO));
            let left = WAIT_PER_SECOND.saturating_sub(waited);
            (self.0.line_written).wait_while_for(&mut state, State::is_busy, left);
            state.waited = Some((began, waited + now.elapsed()));
        }
    }

    /// Waits until every line is written, or the deadline has come.
    pub fn drain(&self, deadline: Instant) {
        (self.0.line_written).wait_while_until(&mut self.0.state.lock(), State::is_busy, deadline);
    }

    pub fn dropped(&self) -> u64 {
        self.0.state.lock().dropped_in_all
    }
}

impl Shared {
    fn keep_writing(&self, mut stream: impl Write) {
        let mut write = |bytes: &[u8]| stream.write_all(bytes).and_then(|()| stream.flush());
        let mut unreported = 0;
        loop {
            let (dropped, line) = self.next_line();
            unreported += dropped;
            if unreported > 0 && write(describe_gap(unreported).as_bytes()).is_ok() {
                unreported = 0;
            }
            // A closed pipe or a full disk loses the line too.
            let is_lost = write(&line).is_err() && !line.is_empty();
            unreported += u64::from(is_lost);
            let mut state = self.state.lock();
            state.dropped_in_all += u64::from(is_lost);
            state.is_writing = false;
            self.line_written.notify_all();
        }
    }

    /// The line is empty if only a gap is left to report.
    fn next_line(&self) -> (u64, Vec<u8>) {
        let mut state = self.state.lock();
        let is_idle = |state: &mut State| state.lines.is_empty() && state.dropped_after_last == 0;
        self.line_added.wait_while(&mut state, is_idle);
        let next = state.lines.pop_front();
        let next =
            next.unwrap_or_else(|| (std::mem::take(&mut state.dropped_after_last), Vec::new()));
        state.bytes -= next.1.len();
        state.is_writing = true;
        next
    }
}

fn describe_gap(lines: u64) -> String {
    format!(
        "candor: {lines} lines were dropped here, because this stream did not take them in time. \
         Mail was not affected. Check the program or disk that receives this output.\n"
    )
}

/// Each call must bring whole lines, as those of `tracing_subscriber` do.
impl Write for LineQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_stalled_reader_holds_nobody_up_and_then_learns_of_every_gap() {
        const LINES: u64 = 50_000;
        let (reader, writer) = io::pipe().unwrap();
        let queue = LineQueue::start(writer).unwrap();
        for number in 0..LINES {
            queue.push(format!("{number:0100}\n").as_bytes());
        }
        queue.push_urgent(format!("{LINES:0100}\n").as_bytes());
        queue.drain(Instant::now() + Duration::from_millis(50));
        assert!(queue.dropped() > LINES / 2);

        let (mut lines, mut next, mut reported) = (BufReader::new(reader).lines(), 0, 0);
        while next <= LINES {
            let line = lines.next().unwrap().unwrap();
            match line.strip_prefix("candor: ") {
                Some(gap) => {
                    let gap: u64 = gap.split(' ').next().unwrap().parse().unwrap();
                    (next, reported) = (next + gap, reported + gap);
                    assert!(next <= LINES, "the urgent line was dropped");
                }
                None => {
                    assert_eq!(line.parse(), Ok(next));
                    next += 1;
                }
            }
        }
        assert_eq!(reported, queue.dropped());
    }

    #[test]
    fn lines_that_a_closed_stream_refuses_are_counted() {
        let (_, writer) = io::pipe().unwrap();
        let queue = LineQueue::start(writer).unwrap();
        (0..3).for_each(|_| queue.push(b"line\n"));
        queue.drain(Instant::now() + Duration::from_secs(30));
        assert_eq!(queue.dropped(), 3);
    }
}
