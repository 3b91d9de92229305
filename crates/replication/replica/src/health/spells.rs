//! A *spell* is a run of waits for one node, with hardly a break between them.
//!
//! Its length is the time that was spent waiting, for whatever cause. Healthy machines have spells
//! too, and a crowded one has long ones. So a spell is judged against those of the recent past.

use std::collections::VecDeque;
use std::time::Duration;

pub(super) const SHORTEST_WAIT: Duration = Duration::from_millis(25);
/// Waits are seen only at ticks, so a break must be longer than a busy tick to end a spell.
const LONGEST_BREAK: Duration = Duration::from_millis(90);
pub(super) const REMEMBER_FOR: Duration = Duration::from_secs(30);
/// A spell under this length is a *hiccup*. Those are rare on quiet machines, so they are remembered longer.
pub(super) const LONGEST_HICCUP: Duration = Duration::from_millis(150);
const REMEMBER_HICCUPS_FOR: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub(super) struct Spell {
    pub began_at: Duration,
    last_seen_at: Duration,
    pub length: Duration,
    /// It was seen in a node that is taken for sick, so it says nothing of healthy ones.
    is_sickness: bool,
}

/// The latest last.
#[derive(Default)]
pub(super) struct Spells(VecDeque<Spell>);

impl Spells {
    /// Notes a wait that has lasted until now, finished or not. Returns its spell, if it counts.
    pub fn note(&mut self, now: Duration, wait: Duration) -> Option<Spell> {
        if wait < SHORTEST_WAIT {
            return None;
        }
        let is_old = |it: &mut Spell| now >= it.last_seen_at + REMEMBER_HICCUPS_FOR;
        while self.0.pop_front_if(is_old).is_some() {}
        let began_at = now.saturating_sub(wait);
        let goes_on = |it: &mut Spell| began_at <= it.last_seen_at + LONGEST_BREAK;
        let mut spell = self.0.pop_back_if(goes_on).unwrap_or(Spell {
            began_at,
            last_seen_at: began_at,
            length: Duration::ZERO,
            is_sickness: false,
        });
        spell.length += wait.min(now.saturating_sub(spell.last_seen_at));
        spell.last_seen_at = now;
        self.0.push_back(spell);
        Some(spell)
    }

    pub fn mark_latest_as_sickness(&mut self) {
        if let Some(latest) = self.0.back_mut() {
            latest.is_sickness = true;
        }
    }

    /// Of those that are remembered, without so many of the latest.
    pub fn longest(&self, now: Duration, skipped: usize) -> Duration {
        let usual = self
            .recent(now, skipped, REMEMBER_FOR)
            .filter(|it| !it.is_sickness);
        usual.map(|it| it.length).max().unwrap_or_default()
    }

    /// The same over a longer time. One that was taken for sickness counts too, if it soon ended.
    pub fn longest_hiccup(&self, now: Duration, skipped: usize) -> Duration {
        let spells = self.recent(now, skipped, REMEMBER_HICCUPS_FOR);
        let usual = spells.filter(|it| !it.is_sickness || it.length < LONGEST_HICCUP);
        usual.map(|it| it.length).max().unwrap_or_default()
    }

    fn recent(
        &self,
        now: Duration,
        skipped: usize,
        time: Duration,
    ) -> impl Iterator<Item = &Spell> {
        let spells = self.0.iter().rev().skip(skipped);
        spells.take_while(move |it| now < it.last_seen_at + time)
    }
}
