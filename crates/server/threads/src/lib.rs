//! The threads of a node: three pools, each of one thread and of helpers for when that is behind.
//!
//! Waking a thread costs more than most tasks do, so a pool uses as few as keep up. Clients' work has a
//! pool of its own at a lower priority, so that a crowded or starved node stays a good replica.
//! journal/a-node-on-many-cores.md compares this with other designs, and journal/working-in-rounds.md
//! says what a pool's pauses save.

mod load;
mod pool;
mod priority;
mod queue;
#[cfg(test)]
mod tests;
mod turns;

use std::io;
use std::num::NonZero;

pub use async_task::Task;
pub use pool::{Entered, Pool, Settings, after_ready_tasks};
pub use priority::{Niceness, wake_promptly};

/// Each thread keeps memory of its own, and a pool's one queue would not feed more.
const MAX_HELPERS: usize = 15;

#[derive(Clone)]
pub struct Threads {
    /// Links, heartbeats, commits, jobs and repair.
    pub copies: Pool,
    /// IMAP, LMTP and the other protocols of mail.
    pub sessions: Pool,
    /// The admin API and the planner, whose work is rare, and may be long.
    pub admin: Pool,
}

impl Threads {
    /// For the cores that this process may use, by its affinity and its cgroup. Each thread calls
    /// `tidy_up` when it runs out of work.
    pub fn start(tidy_up: fn()) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let settings = |name, helpers: usize| Settings {
            name,
            max_helpers: helpers.clamp(1, MAX_HELPERS),
            first_thread: Niceness::NONE,
            helpers: Niceness::NONE,
            tidy_up,
        };
        Ok(Self {
            copies: Pool::start(settings("copies", cores / 2))?,
            sessions: Pool::start(Settings {
                first_thread: Niceness::SHORT_WORK_FOR_CLIENTS,
                helpers: Niceness::LONG_WORK_FOR_CLIENTS,
                ..settings("sessions", cores - 1)
            })?,
            admin: Pool::start(settings("admin", 1))?,
        })
    }

    fn all(&self) -> [&Pool; 3] {
        [&self.copies, &self.sessions, &self.admin]
    }

    /// For a node that is short of memory: each pool then has one helper at most.
    pub fn set_frugal(&self, is_frugal: bool) {
        (self.all().iter()).for_each(|it| it.set_frugal(is_frugal));
    }

    /// For a process that is about to end. See [`Pool::halt`].
    pub fn halt(&self) {
        self.all().into_iter().for_each(Pool::halt);
    }
}
