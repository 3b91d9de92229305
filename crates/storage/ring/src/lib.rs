//! Disk requests over io_uring, for those that have a [`Shortcut`].
//!
//! This crate holds two of the product's unsafe statements. The safe wrappers of io_uring cannot
//! flag a transfer `RWF_NOWAIT` or `RWF_DSYNC`, and `rustix` cannot set a thread's I/O priority.

mod bell;
mod flight;
mod priority;

use std::io;
use std::os::fd::AsRawFd;

use candor_disk::{DiskError, Outcome, Request, Shortcut};
use io_uring::types::Fd;
use io_uring::{IoUring, cqueue, opcode, squeue};
use rustix::event::PollFlags;
use rustix::io::Errno;

pub use bell::Bell;
use flight::Flight;
pub use priority::urgently;
use priority::{Priorities, URGENT};

/// The most requests that are in flight at once.
pub const CAPACITY: usize = 127;
/// Stands for the bell where other entries have the number of their slot.
const BELL: u64 = u64::MAX;

/// Belongs to the thread that made it: the kernel refuses any other.
pub struct Ring<T> {
    uring: IoUring,
    /// A flight stays in its slot, with its buffers untouched, until its entry has ended.
    slots: Vec<Option<(Flight, T)>>,
    free: Vec<usize>,
    bell: Bell,
    hears_bell: bool,
    omits_syncs: bool,
    priorities: Priorities,
}

pub enum Ending {
    Done(Result<Outcome, DiskError>),
    /// It needs a thread after all.
    Declined(Request),
}

impl<T> Ring<T> {
    /// Fails before Linux 6.1, and where io_uring is forbidden.
    pub fn new() -> io::Result<Self> {
        // With deferred work, completions do not interrupt the thread, and are reaped in batches.
        let uring = (IoUring::builder().setup_single_issuer())
            .setup_defer_taskrun()
            .build(CAPACITY as u32 + 1)?;
        let mut ring = Self {
            uring,
            slots: (0..CAPACITY).map(|_| None).collect(),
            free: (0..CAPACITY).collect(),
            bell: Bell::new()?,
            hears_bell: false,
            omits_syncs: false,
            priorities: Priorities::default(),
        };
        ring.priorities.may_be_urgent = ring.may_use_priority(URGENT)?;
        Ok(ring)
    }

    /// The kernel checks a write's priority before its file.
    fn may_use_priority(&mut self, priority: u16) -> io::Result<bool> {
        let nowhere = opcode::Write::new(Fd(-1), std::ptr::null(), 0);
        self.push(&nowhere.ioprio(priority).build());
        self.uring.submit_and_wait(1)?;
        let result = self.uring.completion().next().map(|it| it.result());
        Ok(result == Some(-Errno::BADF.raw_os_error()))
    }

    /// Whether most synced writes pass what else is queued for a busy disk. That takes `CAP_SYS_NICE`.
    pub fn commits_go_first(&self) -> bool {
        self.priorities.may_be_urgent
    }

    /// Breaks the ring on purpose, to show that the tests would notice: no write is synced.
    pub fn omit_syncs(&mut self) {
        self.omits_syncs = true;
    }

    /// Ends a turn from another thread. If none is under way, it ends the next.
    pub fn bell(&self) -> Bell {
        self.bell.clone()
    }

    /// The request starts with the next turn. A full ring hands it back.
    pub fn add(&mut self, shortcut: Shortcut, request: Request, tag: T) -> Option<(Request, T)> {
        let Some(slot) = self.free.pop() else {
            return Some((request, tag));
        };
        let priority = self.priorities.next(&request);
        let (flight, _) = self.slots[slot].insert((Flight::new(shortcut, request), tag));
        let entry = flight.entry(self.omits_syncs, priority);
        self.push(&entry.user_data(slot as u64));
        None
    }

    /// Starts what was added, and waits for the bell, a signal, or the end of a request.
    pub fn turn(&mut self) -> io::Result<Vec<(T, Ending)>> {
        if !std::mem::replace(&mut self.hears_bell, true) {
            let bell = Fd(self.bell.as_raw_fd());
            let listen = opcode::PollAdd::new(bell, PollFlags::IN.bits().into()).multi(true);
            self.push(&listen.build().user_data(BELL));
        }
        let entered = self.uring.submit_and_wait(1);
        let mut endings = Vec::new();
        for completion in self.uring.completion() {
            if completion.user_data() == BELL {
                self.hears_bell = cqueue::more(completion.flags());
                continue;
            }
            let slot = completion.user_data() as usize;
            let (flight, tag) = self.slots[slot].take().expect("an entry ends once");
            self.free.push(slot);
            endings.push((tag, flight.land(completion.result())));
        }
        match entered {
            Err(error) if endings.is_empty() && error.kind() != io::ErrorKind::Interrupted => {
                Err(error)
            }
            _ => Ok(endings),
        }
    }

    #[expect(unsafe_code)]
    fn push(&mut self, entry: &squeue::Entry) {
        // SAFETY: what the entry points to must stay valid until its completion. The bell's entry and the
        // empty write point to no memory. Any other points to heap memory that a flight in `slots` owns, as it
        // owns the descriptor. Nothing touches or frees that memory before the flight's completion
        // has been read, not even `drop`.
        let pushed = unsafe { self.uring.submission().push(entry) };
        pushed.expect("the queue has room for an entry a slot, and for the bell");
    }
}

impl<T> Drop for Ring<T> {
    fn drop(&mut self) {
        // Closing the ring does not wait for the device, which may still use these buffers.
        (self.slots.drain(..).flatten()).for_each(|(flight, _)| std::mem::forget(flight));
    }
}
