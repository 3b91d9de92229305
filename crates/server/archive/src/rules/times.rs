//! Where a time lies in the log. Times come from clocks, so they need not rise along it.

use std::time::Duration;

use crate::UnixMs;
use crate::error::Obstacle;
use crate::format::SegmentName;

/// Times that differ by no more than this do not contradict each other.
const CLOCK_SKEW: Duration = Duration::from_millis(300);

pub(crate) fn is_clearly_after(one: UnixMs, other: UnixMs) -> bool {
    one.since(other) > CLOCK_SKEW
}

/// Whether the log's times go back in a way that leaves open which changes came before `at`.
/// `log` is in order. An uploader ends a segment at each such step, so that the names show it.
pub(crate) fn doubt_about(log: &[SegmentName], at: UnixMs) -> Option<Obstacle> {
    let (mut peak, mut doubt) = (UnixMs(0), None);
    let mut log = Vec::from_iter(log.iter().filter(|it| it.has_changes()));
    log.sort_by_key(|segment| segment.end);
    for &SegmentName { time, .. } in log {
        if time <= at && is_clearly_after(peak, time) {
            doubt.get_or_insert(Obstacle::Clock(peak, time));
        } else if time <= at && peak <= at {
            // The clock has caught up, and so all that came before this is earlier than `at`.
            doubt = None;
        }
        peak = peak.max(time);
    }
    doubt
}
