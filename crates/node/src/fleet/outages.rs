//! How long a node has been down. The returns of one that keeps crashing do not start that again.

use std::time::{Duration, Instant};

use candor_planner::Health;

/// Fewer outages in a row are an operator's restarts.
const MIN_CRASHES: u32 = 3;

/// Outages with less than half of `rebuild_after` between any two.
pub(super) struct Outages {
    count: u32,
    first_began: Instant,
    last_began: Instant,
    last_ended: Option<Instant>,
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
                first_began: before.map_or(now, |it| it.first_began),
                last_began: now,
                last_ended: None,
            }),
        }
    }

    /// Between its crashes, a node that is being rebuilt must not pass for an empty, well one.
    pub fn health(&self, now: Instant, rebuild_after: Duration) -> Option<Health> {
        let keeps_crashing = self.count >= MIN_CRASHES;
        match self.last_ended {
            None if keeps_crashing => Some(Health::Down(now - self.first_began)),
            None => Some(Health::Down(now - self.last_began)),
            Some(at) => (keeps_crashing && at - self.first_began >= rebuild_after)
                .then_some(Health::Stalled),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// Each letter is a look, five minutes after the last: up or down.
    fn health_after(looks: &str) -> Option<Health> {
        let (mut now, mut outages) = (Instant::now(), None);
        for look in looks.chars() {
            now += 5 * MINUTE;
            outages = Outages::note(outages, look == 'u', now, 30 * MINUTE);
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
}
