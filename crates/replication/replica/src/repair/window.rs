//! How many pages may be asked of one supplier at once.
//!
//! The window shrinks when answers slow down or replication lags, at either end. So a backlog waits
//! here, where a reader can pass it, and not in a queue that the log must go through as well.

use std::time::Duration;

use super::BATCH_PAGES;
use super::pacer::{Supplier, Urgency};
use super::pass::READ_PAGES;

const MIN_WINDOW_PAGES: usize = 8;
/// A busy disk is always late, so its windows stay at their least, and a seed would crawl.
const MIN_UNPROTECTED_WINDOW_PAGES: usize = 128;
const MAX_WINDOW_PAGES: f64 = 128.0;
/// Readers may overfill a window by this much. The short queue that they make at the supplier then
/// shrinks the windows of other nodes, whose background work would otherwise take an equal share.
pub(super) const READERS_EXTRA_PAGES: usize = 24;
/// An answer that takes this much longer than the quickest has stood in a queue.
const QUEUEING: Duration = Duration::from_millis(8);
pub(super) const QUICKEST_LASTS: Duration = Duration::from_secs(30);
pub(super) const TOLERATED_LAG: Duration = Duration::from_millis(60);
/// Even when nothing suffers visibly, background work takes no more of one supplier than this.
const BACKGROUND_PAGES_A_SECOND: f64 = 8192.0;
/// Work that was turned away keeps less urgent work out until it has had a tick to come back.
pub(super) const RIGHT_OF_WAY: Duration = Duration::from_millis(60);
const CONGESTION_LASTS: Duration = Duration::from_secs(1);

pub(super) struct Window {
    least: f64,
    size: f64,
    in_flight: usize,
    /// The part of that which is background work. What it has beyond the window takes no reader's room.
    in_background: usize,
    shrunk_at: Duration,
    congested_until: Duration,
    quickest: Option<(Duration, Duration)>,
    /// Background work has used up its rate until this time.
    spent_until: Duration,
    turned_away: Option<(Urgency, Duration)>,
}

impl Window {
    /// A short read costs a disk as much as a long one. Only a link gains by short requests.
    pub fn of(supplier: Supplier) -> Self {
        let least = match supplier {
            Supplier::Disk | Supplier::Log => READ_PAGES,
            _ => MIN_WINDOW_PAGES,
        } as f64;
        Self {
            least,
            size: least,
            in_flight: 0,
            in_background: 0,
            shrunk_at: Duration::ZERO,
            congested_until: Duration::ZERO,
            quickest: None,
            spent_until: Duration::ZERO,
            turned_away: None,
        }
    }

    /// Answers have lately queued although the window was at its least.
    pub fn is_congested(&self, now: Duration) -> bool {
        now < self.congested_until
    }

    pub fn admit(&mut self, urgency: Urgency, wanted: usize, now: Duration) -> Option<usize> {
        let size = match urgency {
            Urgency::Unprotected => MIN_UNPROTECTED_WINDOW_PAGES.max(self.size as usize),
            // Its budget keeps it from filling a link, and a long run takes no more I/Os than a short one.
            Urgency::Background => BATCH_PAGES.max(self.size as usize),
            _ => self.size as usize,
        };
        let limit = match urgency <= Urgency::Reader {
            true => size + READERS_EXTRA_PAGES,
            false => size,
        };
        let others = match urgency {
            Urgency::Background => self.in_flight,
            _ => self.in_flight - self.in_background.saturating_sub(self.size as usize),
        };
        let free = limit.saturating_sub(others);
        if matches!(urgency, Urgency::FirstReader | Urgency::FirstLogReuse) {
            return Some(wanted.min(free.max(MIN_WINDOW_PAGES)));
        }
        self.turned_away
            .take_if(|(_, at)| now >= *at + RIGHT_OF_WAY);
        if self.turned_away.is_some_and(|(other, _)| other < urgency) {
            return None;
        }
        if urgency == Urgency::Background && now + crate::TICK < self.spent_until {
            return None;
        }
        // Small leftovers of the window would only make for many small requests.
        let enough = match urgency {
            Urgency::Background => size / 2,
            _ => size / 4,
        };
        if free < wanted.min(enough) {
            self.turned_away = Some((urgency, now));
            return None;
        }
        let pages = wanted.min(free);
        if urgency == Urgency::Background {
            let takes = Duration::from_secs_f64(pages as f64 / BACKGROUND_PAGES_A_SECOND);
            self.spent_until = self.spent_until.max(now) + takes;
        }
        Some(pages)
    }

    pub fn begin(&mut self, pages: usize, is_background: bool) {
        self.in_flight += pages;
        self.in_background += if is_background { pages } else { 0 };
    }

    pub fn end(&mut self, pages: usize, is_background: bool) {
        self.in_flight -= pages;
        self.in_background -= if is_background { pages } else { 0 };
    }

    pub fn adapt(&mut self, asked_at: Duration, now: Duration, lag: Duration) {
        let took = now.saturating_sub(asked_at);
        self.quickest
            .take_if(|(quickest, at)| took <= *quickest || now > *at + QUICKEST_LASTS);
        let (quickest, _) = *self.quickest.get_or_insert((took, now));
        if took <= quickest + QUEUEING && lag <= TOLERATED_LAG {
            self.size = (self.size + 1.0).min(MAX_WINDOW_PAGES);
        } else if asked_at >= self.shrunk_at {
            // Once for each round trip: older requests say nothing of the present window.
            (self.shrunk_at, self.size) = (now, self.size * 0.7);
            if self.size <= self.least {
                (self.size, self.congested_until) = (self.least, now + CONGESTION_LASTS);
            }
        }
    }
}
