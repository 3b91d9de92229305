//! What a judge knows of one of its partners.

use std::collections::VecDeque;
use std::time::Duration;

use super::gauges::millis;
use super::history::RecentFigures;
use super::losses::Losses;
use super::spells::Spells;
use super::{BUSY_TICK, Evidence, Symptom};

/// Strikes are counted as time: each is one busy tick. This much brings the vote.
pub(super) const STRUCK_TIME_FOR_VOTE: Duration = Duration::from_millis(700);

pub(super) type PerSymptom<T> = [T; Symptom::ALL.len()];

#[derive(Default)]
pub(super) struct Partner {
    /// Their numbers, and when they left.
    pub unanswered: VecDeque<(u64, Duration)>,
    /// The worst since the last tick.
    pub figures: PerSymptom<Option<u32>>,
    pub is_busy: bool,
    /// So much of a ping's time is no wait, since its site is that far away.
    pub time_for_distance: Duration,
    /// On the way to it.
    pub losses: Losses,
    pub histories: PerSymptom<RecentFigures>,
    pub strikes: PerSymptom<Strikes>,
    pub spells: Spells,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Strikes {
    pub time: Duration,
    pub last: Option<(Duration, Evidence)>,
}

impl Partner {
    fn unanswered_ms(&self, now: Duration) -> Option<u32> {
        (self.unanswered.front())
            .map(|&(_, at)| millis(now.saturating_sub(at + self.time_for_distance)))
    }

    /// One ping may have been lost, so each speaks only for a busy tick.
    pub fn silence_ms(&self, now: Duration) -> Option<u32> {
        let most = millis(BUSY_TICK * self.unanswered.len() as u32);
        Some(self.unanswered_ms(now)?.min(most))
    }

    /// A ping that is still unanswered counts with its age.
    pub fn end_tick(&mut self, now: Duration, faded: Duration) -> PerSymptom<Option<u32>> {
        let mut figures = std::mem::take(&mut self.figures);
        let age = self.unanswered_ms(now);
        figures[Symptom::Link as usize] = figures[Symptom::Link as usize].max(age);
        for (history, figure) in self.histories.iter_mut().zip(figures) {
            history.add(now, figure);
        }
        for strikes in &mut self.strikes {
            strikes.time = strikes.time.saturating_sub(faded);
        }
        figures
    }

    /// When it last showed a symptom that is more than chance, and the one that explains the rest.
    pub fn diagnosis(&self) -> Option<(Duration, Evidence)> {
        let serious = (self.strikes.iter()).filter(|it| it.time >= STRUCK_TIME_FOR_VOTE / 3);
        let serious = serious.filter_map(|strikes| strikes.last);
        let seen_at = serious.clone().map(|(at, _)| at).max()?;
        Some((seen_at, serious.map(|(_, evidence)| evidence).next()?))
    }
}
