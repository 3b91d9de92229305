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
    pub fn is_beyond_tolerance(self) -> bool {
        self.episodes > EPISODES_TOLERATED
    }

    fn is_held_against_disk(self) -> bool {
        self.is_beyond_tolerance() && self.since_last_episode < self.length.max(MIN_TIME_TO_FORGIVE)
    }
}

/// The spell as it was at some time.
#[derive(Clone, Copy, Default)]
struct DatedSpell(Option<LyingSpell>, Duration);

impl DatedSpell {
    fn at(self, now: Duration) -> Option<LyingSpell> {
        let mut spell = self.0?;
        spell.since_last_episode =
            (spell.since_last_episode).saturating_add(now.saturating_sub(self.1));
        (spell.since_last_episode < SPELL_ENDS_AFTER).then_some(spell)
    }
}

#[derive(Default)]
pub(super) struct Lies {
    found: DatedSpell,
    /// What a restart would recall. None where nobody saves spells.
    saved: Option<DatedSpell>,
}

impl Lies {
    pub fn spell(&self, now: Duration) -> Option<LyingSpell> {
        self.found.at(now)
    }

    /// A disk gets its name only once a restart would keep that.
    pub fn is_named(&self, now: Duration) -> bool {
        let is_held = |it: DatedSpell| it.at(now).is_some_and(LyingSpell::is_held_against_disk);
        is_held(self.found) && self.saved.is_none_or(is_held)
    }

    pub fn expect_saving(&mut self) {
        self.saved.get_or_insert_default();
    }

    pub fn note_saved(&mut self, spell: Option<LyingSpell>, as_of: Duration) {
        self.saved = Some(DatedSpell(spell, as_of));
    }

    /// Lies may have been found before the saved spell could be read. The longer spell stands.
    pub fn recall(&mut self, spell: LyingSpell, now: Duration) {
        if self
            .spell(now)
            .is_none_or(|it| it.episodes < spell.episodes)
        {
            self.found = DatedSpell(Some(spell), now);
            self.saved = Some(self.found);
        }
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
        self.found = DatedSpell(Some(spell), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn a_disk_is_named_only_once_a_restart_would_keep_the_name() {
        let (mut lies, now) = (Lies::default(), 2 * MINUTE);
        lies.note_saved(None, Duration::ZERO);
        (0..3).for_each(|minute| lies.note_lie(minute * MINUTE));
        assert!(!lies.is_named(now));
        let (saved, mut restarted) = (lies.spell(now), Lies::default());
        lies.note_saved(saved, now);
        restarted.recall(saved.unwrap(), Duration::ZERO);
        assert!(lies.is_named(now) && restarted.is_named(Duration::ZERO));
    }

    #[test]
    fn a_disk_that_lies_at_any_steady_pace_up_to_daily_stays_named() {
        for minutes_apart in [1, 6, 45, 23 * 60] {
            let mut lies = Lies::default();
            for minute in 0..10 * minutes_apart {
                let now = minute * MINUTE;
                assert_eq!(lies.is_named(now), minute > 2 * minutes_apart);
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
        assert!(lies.is_named(10 * MINUTE) && !lies.is_named(11 * MINUTE));
        let next_day = SPELL_ENDS_AFTER + MINUTE;
        lies.note_lie(next_day);
        assert!(!lies.is_named(next_day));
    }
}
