//! How long a node has been down. The returns of one that keeps crashing do not start that again.

use std::time::{Duration, Instant};

use candor_planner::Health;

/// Fewer outages in a row are an operator's restarts.
const MIN_CRASHES: u32 = 3;
/// So are fewer than this, if the node was up for two thirds of the time.
const MIN_BRIEF_CRASHES: u32 = 10;

/// Outages with less than half of `rebuild_after` between any two.
pub(super) struct Outages {
    count: u32,
    first_began: Instant,
    last_began: Instant,
    last_ended: Option<Instant>,
    /// Of all but the last.
    earlier_length: Duration,
}

impl Outages {
    pub fn note(
        before: Option<Self>,
        is_up: bool,
        now: Instant,
        rebuild_after: Duration,
    ) -> Option<Self> {
        let goes_on = |it: &Self| it.last_ended.is_none_or(|at| now - at < rebuild_after / 2);
        let before = before.filter(goes_on);
        match (before, is_up) {
            (before, true) => before.map(|it| Self {
                last_ended: it.last_ended.or(Some(now)),
                ..it
            }),
            (Some(it), false) if it.last_ended.is_none() => Some(it),
            (before, false) => Some(Self {
                count: before.as_ref().map_or(0, |it| it.count) + 1,
                earlier_length: before.as_ref().map_or(Duration::ZERO, |it| it.length(now)),
                first_began: before.map_or(now, |it| it.first_began),
                last_began: now,
                last_ended: None,
            }),
        }
    }

    /// To a node that is cut off all others are down, which says nothing against them.
    pub fn forget_earlier(&mut self) {
        (self.count, self.first_began) = (0, self.last_began);
        self.earlier_length = Duration::ZERO;
    }

    fn length(&self, now: Instant) -> Duration {
        self.earlier_length + (self.last_ended.unwrap_or(now) - self.last_began)
    }

    /// Between its crashes, a node that is being rebuilt must not pass for an empty, well one.
    pub fn health(&self, now: Instant, rebuild_after: Duration) -> Option<Health> {
        let span = self.last_ended.unwrap_or(now) - self.first_began;
        let keeps_crashing = match self.length(now) * 3 >= span {
            true => self.count >= MIN_CRASHES,
            false => self.count >= MIN_BRIEF_CRASHES,
        };
        match self.last_ended {
            None if keeps_crashing => Some(Health::Down(now - self.first_began)),
            None => Some(Health::Down(now - self.last_began)),
            Some(_) => (keeps_crashing && span >= rebuild_after).then_some(Health::Stalled),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    fn health_after(looks: &str) -> Option<Health> {
        health_after_each(5 * MINUTE, looks)
    }

    /// Each letter is a look: up, down, or cut off from all.
    fn health_after_each(step: Duration, looks: &str) -> Option<Health> {
        let (mut now, mut outages) = (Instant::now(), None);
        for look in looks.chars() {
            now += step;
            outages = Outages::note(outages, look == 'u', now, 30 * MINUTE);
            if look == 'c' {
                outages.iter_mut().for_each(Outages::forget_earlier);
            }
        }
        outages?.health(now, 30 * MINUTE)
    }

    #[test]
    fn only_crashes_that_follow_each_other_closely_add_up() {
        let down = |minutes| Some(Health::Down(minutes * MINUTE));
        assert_eq!(health_after("dddudd"), down(5));
        assert_eq!(health_after("dududu"), None);
        assert_eq!(health_after("dududud"), down(30));
        assert_eq!(health_after("dudududu"), Some(Health::Stalled));
        assert_eq!(health_after("dudududuuuu"), None);
        assert_eq!(health_after("dudududuuud"), down(0));
    }

    #[test]
    fn a_few_rolling_restarts_are_no_crashes() {
        let after =
            |restarts, end| health_after_each(MINUTE, &("duuuuuuuuu".repeat(restarts) + end));
        assert_eq!(after(4, ""), None);
        assert_eq!(after(4, "d"), Some(Health::Down(Duration::ZERO)));
        assert_eq!(after(9, "d"), Some(Health::Down(90 * MINUTE)));
    }

    #[test]
    fn a_node_whose_own_links_come_and_go_shuns_no_other() {
        assert_eq!(health_after("cucucucucu"), None);
        assert_eq!(health_after("ddcddcd"), Some(Health::Down(30 * MINUTE)));
    }
}
