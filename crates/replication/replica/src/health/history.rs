//! One figure of one node, over the last few seconds.

use std::collections::VecDeque;
use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(10);
/// Trouble that strikes all nodes at once shows on each within this time.
const RECENT: Duration = Duration::from_millis(400);
/// The worst one in this many is left out.
const OUTLIERS_ONE_IN: usize = 20;
/// More than the window has ticks.
const MAX_FIGURES: usize = 256;

#[derive(Default)]
pub(super) struct RecentFigures(VecDeque<(Duration, u32)>);

impl RecentFigures {
    /// Call it at every tick.
    pub fn add(&mut self, now: Duration, figure: Option<u32>) {
        while self.0.pop_front_if(|(at, _)| now >= *at + WINDOW).is_some() {}
        if self.0.len() >= MAX_FIGURES {
            self.0.pop_front();
        }
        self.0.extend(figure.map(|figure| (now, figure)));
    }

    /// How bad the figure gets: a high quantile, or anything worse that has just happened.
    pub fn tail(&self, now: Duration) -> Option<u32> {
        let mut figures: Vec<_> = self.0.iter().map(|&(_, figure)| figure).collect();
        let rank = figures
            .len()
            .checked_sub(1 + figures.len() / OUTLIERS_ONE_IN)?;
        let quantile = *figures.select_nth_unstable(rank).1;
        let recent = self.0.iter().rev().take_while(|(at, _)| now < *at + RECENT);
        Some(recent.fold(quantile, |worst, &(_, figure)| worst.max(figure)))
    }
}
