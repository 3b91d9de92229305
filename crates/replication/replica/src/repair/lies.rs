//! When a disk counts as one that keeps lying.
//!
//! Lies that are found close together are one *episode*, and episodes less than a day apart are one
//! *spell*. From its third episode on, a spell is held against the disk until that has been honest
//! for as long as the spell has lasted. So one burst is soon forgiven, and a slow, steady liar never.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const EPISODE_LENGTH: Duration = Duration::from_secs(5);
const EPISODES_TOLERATED: u32 = 2;
const MIN_TIME_TO_FORGIVE: Duration = Duration::from_secs(600);
const SPELL_ENDS_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Its times count only while the node runs, so no wall clock is needed to carry it over a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LyingSpell {
    pub episodes: u32,
    /// From the first episode to the last.
    length: Duration,
    since_last_episode: Duration,
}

impl LyingSpell {
    pub(super) fn is_held_against_disk(self) -> bool {
        self.episodes > EPISODES_TOLERATED
            && self.since_last_episode < self.length.max(MIN_TIME_TO_FORGIVE)
    }
}

/// The spell as it was at some time.
#[derive(Default)]
pub(super) struct Lies(Option<(LyingSpell, Duration)>);

impl Lies {
    pub fn spell(&self, now: Duration) -> Option<LyingSpell> {
        let (mut spell, as_of) = self.0?;
        spell.since_last_episode =
            (spell.since_last_episode).saturating_add(now.saturating_sub(as_of));
        (spell.since_last_episode < SPELL_ENDS_AFTER).then_some(spell)
    }

    pub fn recall(&mut self, spell: LyingSpell, now: Duration) {
        self.0 = Some((spell, now));
    }

    pub fn note_lie(&mut self, now: Duration) {
        let last = self.spell(now);
        if last.is_some_and(|it| it.since_last_episode < EPISODE_LENGTH) {
            return;
        }
        let last = last.unwrap_or_default();
        let spell = LyingSpell {
            episodes: last.episodes.saturating_add(1),
            length: last.length.saturating_add(last.since_last_episode),
            since_last_episode: Duration::ZERO,
        };
        self.recall(spell, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    fn is_named(lies: &Lies, now: Duration) -> bool {
        lies.spell(now)
            .is_some_and(LyingSpell::is_held_against_disk)
    }

    #[test]
    fn a_disk_that_lies_at_any_steady_pace_up_to_daily_stays_named() {
        for minutes_apart in [1, 6, 45, 23 * 60] {
            let mut lies = Lies::default();
            for minute in 0..10 * minutes_apart {
                let now = minute * MINUTE;
                assert_eq!(is_named(&lies, now), minute > 2 * minutes_apart);
                if minute % minutes_apart == 0 {
                    lies.note_lie(now);
                }
            }
        }
    }

    #[test]
    fn one_burst_is_forgiven_after_ten_minutes_and_forgotten_after_a_day() {
        let mut lies = Lies::default();
        (0..15).for_each(|second| lies.note_lie(Duration::from_secs(second)));
        assert!(is_named(&lies, 10 * MINUTE) && !is_named(&lies, 11 * MINUTE));
        let next_day = SPELL_ENDS_AFTER + MINUTE;
        lies.note_lie(next_day);
        assert!(!is_named(&lies, next_day));
    }
}
