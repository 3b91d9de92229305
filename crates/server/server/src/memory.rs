//! Keeps what the allocator holds from taking a node past its cache and 64 MiB for each copy.
//!
//! Under load it keeps over 100 MiB of freed memory for some seconds, which saves page faults. A
//! node that is near its bound turns *frugal*, and gives such memory back at once. It also does
//! with fewer threads, since each keeps memory of its own.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use candor_host::Host;
use candor_process as process;
use candor_threads::Threads;
use mimalloc::{option_get, option_set, sys};

const BYTES_A_COPY: u64 = 64 << 20;
/// About how much more the allocator can come to hold between two looks.
const HEADROOM_BYTES: u64 = 32 << 20;
/// Fewer leave no room for huge pages, each of which stays whole for the sake of a few bytes.
/// A large cache is no room, since it fills.
const LEAST_COPIES_FOR_HUGE_PAGES: usize = 4;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Giving memory back takes the node away from its bound, but the load may still be there.
const FRUGAL_FOR: Duration = Duration::from_secs(10);
/// No delay; a thread soon takes up what others have freed; and it fills the fullest pages first.
const FRUGAL_OPTIONS: [(sys::mi_option_t, std::ffi::c_long); 3] = [
    (sys::mi_option_purge_delay, 0),
    (sys::mi_option_generic_collect, 100),
    (sys::mi_option_page_max_candidates, 32),
];

static IS_FRUGAL: AtomicBool = AtomicBool::new(false);

/// Call this before any thread starts.
pub fn set_up() {
    use_huge_pages(false);
    option_set(sys::mi_option_page_full_retain, 0);
}

/// A virtual disk takes each run of adjacent memory as a piece of its own. Without huge pages, one
/// did a third as much direct I/O.
fn use_huge_pages(yes: bool) {
    _ = rustix::thread::disable_transparent_huge_pages(!yes);
    let kib = if yes { 2048 } else { 64 };
    option_set(sys::mi_option_arena_purge_min_size, kib);
}

/// How much of a cache may be pages. The rest is for the gaps that the allocator leaves between them.
pub fn for_pages(cache_bytes: usize) -> usize {
    let gaps = (cache_bytes.saturating_sub(16 << 20) / 4).min((24 << 20) + cache_bytes / 8);
    cache_bytes - gaps
}

/// For a thread that is out of work. Nobody else can give its memory back.
pub fn tidy_up() {
    if IS_FRUGAL.load(Relaxed) {
        mimalloc::collect(false);
    }
}

pub fn keep_within_bound(host: Host, threads: Threads, cache_bytes: u64) -> io::Result<()> {
    let builder = thread::Builder::new().name("memory".into());
    builder
        .spawn(move || watch(&host, &threads, cache_bytes))
        .map(drop)
}

fn watch(host: &Host, threads: &Threads, cache_bytes: u64) {
    let usual = FRUGAL_OPTIONS.map(|(option, _)| (option, option_get(option)));
    let mut near_at = None;
    loop {
        thread::sleep(LOOK_EVERY);
        let bound = cache_bytes + BYTES_A_COPY * host.copies().copy_count().max(1) as u64;
        if process::own_bytes().is_some_and(|it| it + HEADROOM_BYTES > bound) {
            near_at = Some(Instant::now());
        }
        let is_frugal = near_at.is_some_and(|at| at.elapsed() < FRUGAL_FOR);
        use_huge_pages(!is_frugal && host.copies().copy_count() >= LEAST_COPIES_FOR_HUGE_PAGES);
        if IS_FRUGAL.swap(is_frugal, Relaxed) != is_frugal {
            for (option, value) in if is_frugal { FRUGAL_OPTIONS } else { usual } {
                option_set(option, value);
            }
            threads.set_frugal(is_frugal);
            mimalloc::collect(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_cache_leaves_room_for_what_a_node_with_one_copy_was_seen_to_need() {
        // Its pages, and all its memory, in MiB.
        for (pages, taken) in [(190, 289), (600, 733)] {
            let cache = (1..).find(|mib| for_pages(mib << 20) >= pages << 20);
            assert!(taken <= cache.unwrap() + (BYTES_A_COPY >> 20) as usize);
        }
        assert_eq!(for_pages(16 << 20), 16 << 20);
    }
}
