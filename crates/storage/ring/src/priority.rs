//! Which requests pass the kernel's queue.
//!
//! While any urgent request is unfinished, `mq-deadline` starts no other for up to 10 s, whoever it is from.
//! So some commits wait their turn. A copy writes one at a time, so the urgent ones soon run out.

use std::ffi::c_long;

use candor_disk::Request;

/// The lowest level of the real-time class, which the kernel's scheduler serves before the others.
pub(crate) const URGENT: u16 = 1 << 13 | 7;
const ORDINARY: u16 = 0;
/// One commit in so many is ordinary.
const ROUND: u64 = 8;

#[derive(Default)]
pub(crate) struct Priorities {
    pub may_be_urgent: bool,
    commits: u64,
}

impl Priorities {
    pub fn next(&mut self, request: &Request) -> u16 {
        // A commit may also wait for a write of the log that is not synced, which shares its turn.
        let is_commit = matches!(request, Request::Write { file, .. } if file.kind.takes_commits());
        self.commits += u64::from(matches!(request, Request::Write { sync: true, .. }));
        match self.may_be_urgent && is_commit && !self.commits.is_multiple_of(ROUND) {
            true => URGENT,
            false => ORDINARY,
        }
    }
}

/// Gives the blocking I/O of `work` the priority of a commit, where that is allowed.
/// It is for rare and short writes that commits wait for.
pub fn urgently<T>(work: impl FnOnce() -> T) -> T {
    set_for_this_thread(URGENT);
    let result = work();
    set_for_this_thread(ORDINARY);
    result
}

#[expect(unsafe_code)]
fn set_for_this_thread(priority: u16) {
    let (by_thread_id, this_thread): (c_long, c_long) = (1, 0);
    let priority = c_long::from(priority);
    // SAFETY: the call takes three numbers, and touches no memory.
    _ = unsafe { libc::syscall(libc::SYS_ioprio_set, by_thread_id, this_thread, priority) };
}

#[cfg(test)]
mod tests {
    use candor_disk::{DatabaseId, FileId, FileKind};

    use super::*;

    fn write(kind: FileKind, sync: bool) -> Request {
        let database = DatabaseId(0);
        Request::Write {
            file: FileId { database, kind },
            offset: 0,
            data: Vec::new(),
            sync,
        }
    }

    #[test]
    fn a_thread_is_urgent_where_commits_are_and_only_for_its_work() {
        let is_urgent = || {
            let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
            let mut ionice = std::process::Command::new("ionice");
            let said = ionice.args(["-p", &thread]).output().unwrap().stdout;
            said.starts_with(b"realtime")
        };
        if let Ok(ring) = crate::Ring::<()>::new() {
            assert_eq!(urgently(is_urgent), ring.commits_go_first());
        }
        assert!(!is_urgent());
    }

    #[test]
    fn copies_that_commit_without_a_pause_soon_leave_the_disk_to_others() {
        let mut priorities = Priorities {
            may_be_urgent: true,
            commits: 0,
        };
        // A copy whose commit is urgent comes back at once with the next.
        let (mut copies, mut urgent) = (6, 0);
        while copies > 0 && urgent < 1000 {
            assert_eq!(priorities.next(&write(FileKind::Pages, false)), ORDINARY);
            match priorities.next(&write(FileKind::Log, true)) {
                URGENT => urgent += 1,
                _ => copies -= 1,
            }
        }
        assert_eq!(urgent, 6 * 7);
    }
}
