//! How threads share a core that several want.

use std::ffi::c_long;

use rustix::process::{getpriority_process, setpriority_process};

/// The shortest that Linux takes.
const SHORT_SLICE_NANOSECONDS: u64 = 100_000;

/// Asks for short slices of time, for this thread and those that it starts. It gets no more time in all,
/// but when it wakes it need not wait for each busy thread on its core to use up a slice of milliseconds.
/// That needs no privilege. Linux before 6.12 ignores it, and a real-time thread stays as it is.
pub fn wake_promptly() {
    set_slice(SHORT_SLICE_NANOSECONDS);
}

/// Zero means the usual.
#[expect(unsafe_code)]
fn set_slice(nanoseconds: u64) {
    let Ok(niceness) = getpriority_process(None) else {
        return;
    };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: nanoseconds,
        sched_deadline: 0,
        sched_period: 0,
    };
    let (this_thread, no_flags): (c_long, c_long) = (0, 0);
    // SAFETY: the kernel uses only the `size` bytes of `attributes`, and only during the call.
    // It writes to them only if it finds that size wrong, which this, the first layout, never is.
    _ = unsafe {
        libc::syscall(
            libc::SYS_sched_setattr,
            this_thread,
            &raw const attributes,
            no_flags,
        )
    };
}

/// By how much a thread lowers its own priority, which needs no privilege. Each step gives up a fifth.
///
/// It cannot be raised again, and a new thread inherits it. So a thread that has lowered it must start
/// none that commits wait for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Niceness(pub(crate) i32);

impl Niceness {
    pub const NONE: Self = Self(0);
    /// On a core that both want, this gets two thirds of what links and copies get.
    pub const SHORT_WORK_FOR_CLIENTS: Self = Self(2);
    /// On a core that both want, this gets a third of what links and copies get.
    pub const LONG_WORK_FOR_CLIENTS: Self = Self(5);

    /// Counts from the priority of the process, which is that of its main thread.
    /// A thread that keeps that priority also [wakes promptly](wake_promptly), and any other has the usual slices.
    pub fn apply_to_this_thread(self) {
        if self == Self::NONE {
            wake_promptly();
        } else if let Ok(usual) = getpriority_process(Some(rustix::process::getpid())) {
            // On Linux this concerns the calling thread alone.
            _ = setpriority_process(None, usual + self.0);
            set_slice(0);
        }
    }
}
