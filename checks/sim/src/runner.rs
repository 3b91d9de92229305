//! Running seeds, one or many.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{panic, thread};

use parking_lot::Mutex;

/// A run takes seconds, and counts its own steps. This catches only a call that never returns.
const RUN_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "seed {seed} failed: {message}\n  \
     repeat it with: cargo run --release -p candor-sim --example {example} -- --seed {seed}"
)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
    example: &'static str,
}

pub struct Simulation<T> {
    /// The example program that runs it.
    pub(crate) example: &'static str,
    pub(crate) body: fn(u64) -> T,
}

impl<T: Send + 'static> Simulation<T> {
    pub fn run(&self, seed: u64) -> Result<T, Failure> {
        let body = self.body;
        panic::catch_unwind(|| body(seed)).map_err(|panic| {
            let formatted = panic.downcast_ref::<String>().map(String::as_str);
            let message = formatted.or(panic.downcast_ref::<&str>().copied());
            self.failure(seed, message.unwrap_or("a panic"))
        })
    }

    /// Starts the seeds in order, until they run out or `take` breaks. Every run that was started
    /// is passed to `take`, so the seeds that it sees have no gaps.
    pub fn run_many(
        &self,
        seeds: Range<u64>,
        threads: usize,
        mut take: impl FnMut(Result<T, Failure>) -> ControlFlow<()>,
    ) {
        let state = Arc::new(Mutex::new((seeds, BTreeSet::new())));
        let (sender, results) = mpsc::sync_channel(0);
        for _ in 0..threads.max(1) {
            let (simulation, state, sender) = (Self { ..*self }, state.clone(), sender.clone());
            let start = move || {
                let (seeds, running) = &mut *state.lock();
                seeds.next().inspect(|&seed| _ = running.insert(seed))
            };
            thread::spawn(move || {
                std::iter::from_fn(start)
                    .try_for_each(|seed| sender.send((seed, simulation.run(seed))).ok())
            });
        }
        drop(sender);
        while let Ok((seed, result)) = results.recv_timeout(RUN_TIMEOUT) {
            let flow = take(result);
            let (seeds, running) = &mut *state.lock();
            running.remove(&seed);
            if flow.is_break() {
                seeds.end = seeds.start;
            }
        }
        for &seed in &state.lock().1 {
            let _ = take(Err(self.failure(seed, "hang: a call never returned")));
        }
    }

    fn failure(&self, seed: u64, message: &str) -> Failure {
        Failure {
            seed,
            message: message.to_owned(),
            example: self.example,
        }
    }
}
