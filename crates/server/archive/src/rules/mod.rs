//! The archive's decisions. They own no socket, file, thread or clock.

mod chain;
mod marks;
mod progress;
mod retention;
mod stalls;
mod times;

pub(crate) use chain::Chain;
pub(crate) use marks::Marks;
pub(crate) use progress::{BACKLOG_BYTES, Progress};
pub(crate) use retention::anchors;
#[cfg(test)]
pub(crate) use stalls::Stall;
pub use stalls::Timings;
pub(crate) use stalls::{StallNotes, Stalls, delays};
pub(crate) use times::{doubt_about, is_clearly_after};

/// Which copy uploads: a passive that has every commit or nearly, or else the active. Nodes that
/// disagree on what `is_up` may both upload, but some node that is up always takes itself for the one.
pub fn uploader<N: Copy + Ord>(active: N, ackers: &[N], is_up: impl Fn(N) -> bool) -> Option<N> {
    // The next after the active, so that uploads are spread as the actives are.
    let ackers = ackers.iter().copied().filter(|&node| is_up(node));
    (ackers.min_by_key(|&node| (node < active, node))).or(is_up(active).then_some(active))
}
