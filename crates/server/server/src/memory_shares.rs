//! Divides a node's bound on memory among its flush maps, its page cache and incoming mail.

use std::time::Duration;
use std::{io, thread};

use candor_host::Host;
use candor_protocol::intake::Budget;

use crate::memory::for_pages;

/// The first copy's 64 MiB also hold all that a node needs only once. Each further copy leaves so much
/// for flush maps, and so much for incoming mail.
const MAP_BYTES_A_FURTHER_COPY: usize = (candor_config::MAP_MIB_A_FURTHER_COPY as usize) << 20;
const WINDOW_BYTES_A_FURTHER_COPY: usize = 12 << 20;
const LEAST_WINDOW_BYTES: usize = 2 << 20;
const CACHE_PARTS: usize = candor_config::CACHE_PARTS as usize;
const DIVIDE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq)]
struct Shares {
    page_bytes: usize,
    window_bytes: usize,
    /// What the maps take beyond the bound.
    excess_bytes: usize,
}

impl Shares {
    fn of(cache_bytes: usize, copies: usize, map_bytes: usize) -> Self {
        let further_copies = copies.saturating_sub(1);
        // In whole MiB, so that the cache is seldom resized.
        let owed = map_bytes.saturating_sub(further_copies * MAP_BYTES_A_FURTHER_COPY) >> 20 << 20;
        let given = owed.min(cache_bytes - cache_bytes / CACHE_PARTS);
        let unused_cache_bytes = if copies == 0 { cache_bytes } else { 0 };
        Self {
            page_bytes: for_pages(cache_bytes - given),
            window_bytes: LEAST_WINDOW_BYTES
                + further_copies * WINDOW_BYTES_A_FURTHER_COPY
                + unused_cache_bytes / 2,
            excess_bytes: owed - given,
        }
    }
}

pub fn keep_dividing(host: Host, budget: Budget, cache_bytes: usize) -> io::Result<()> {
    let mut had_excess = false;
    let mut divide = move || {
        let shares = Shares::of(
            cache_bytes,
            host.copies().copy_count(),
            host.copies().flush_map_bytes(),
        );
        host.copies().page_cache().resize(shares.page_bytes);
        budget.set_window(shares.window_bytes);
        if !std::mem::replace(&mut had_excess, shares.excess_bytes > 0) && had_excess {
            tracing::warn!(
                excess_mib = shares.excess_bytes >> 20,
                "the flush maps do not fit in this node's bound on memory; raise cache_mib"
            );
        }
    };
    let builder = thread::Builder::new().name("memory-shares".into());
    let dividing = builder.spawn(move || {
        loop {
            divide();
            thread::sleep(DIVIDE_EVERY);
        }
    });
    dividing.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At 11 bytes a page, which is the worst case.
    const MAP_BYTES_OF_200_GB: usize = 128 << 20;

    #[test]
    fn the_map_of_200_gb_comes_out_of_the_cache() {
        let shares = Shares::of(1 << 30, 1, MAP_BYTES_OF_200_GB);
        assert_eq!(shares, Shares::of((1 << 30) - MAP_BYTES_OF_200_GB, 1, 0));
    }

    #[test]
    fn the_cache_that_init_chooses_has_room_for_full_maps() {
        for copies in [1, 6, 16, 48, 200] {
            let cache_bytes = (candor_config::cache_mib_for(copies as u64) as usize) << 20;
            let shares = Shares::of(cache_bytes, copies, copies * MAP_BYTES_OF_200_GB);
            assert!(shares.excess_bytes == 0 && shares.page_bytes >= 200 << 20);
        }
    }

    #[test]
    fn a_cache_that_is_too_small_for_the_maps_keeps_a_quarter() {
        let shares = Shares::of(16 << 20, 1, MAP_BYTES_OF_200_GB);
        assert_eq!(
            (shares.page_bytes, shares.excess_bytes),
            (4 << 20, 116 << 20)
        );
    }
}
