//! Which of two timelines came later: `journal/bugs/earlier-forcing-outranked-a-later-one.md`.
//!
//! Each is a gap above the last that its forcing knew, so a higher one need not be later. Only descent
//! shows that: the other is in its log, or its forcing knew of it. Otherwise an operator must choose.

use std::collections::BTreeSet;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Run};

use super::chain;
use crate::Assignment;
use crate::standing::Standing;

pub(super) fn is_on_chain(run: &Run, chain: &[Run]) -> bool {
    (chain.iter()).any(|it| [it.epoch, it.parent].contains(&run.epoch))
}

impl Standing {
    /// Whether it has mail on a lower timeline than `chain`'s, which that log never went through.
    pub(crate) fn is_rival_of(&self, chain: &[Run], timeline: Epoch) -> bool {
        let own = || self.runs.iter().filter(|run| run.epoch >= self.timeline);
        (Epoch(1)..timeline).contains(&self.timeline)
            && !own().any(|run| is_on_chain(run, chain))
            && !own().all(chain::is_only_opened)
    }
}

impl Assignment {
    /// For a claim that begins a timeline. The record's own is always among them.
    pub(super) fn note_earlier_timelines(&mut self, timelines: impl IntoIterator<Item = Epoch>) {
        // The release that this stands for kept no such list.
        if Sabotage::KeepPlacementNumber.is_on() {
            return;
        }
        let known = self.earlier_timelines.take().unwrap_or_default();
        let all = BTreeSet::from_iter(timelines.into_iter().chain(known).chain(self.timeline));
        self.earlier_timelines = Some(all.into_iter().filter(|&it| it > Epoch(0)).collect());
    }

    pub(crate) fn descends_from(&self, timeline: Epoch) -> bool {
        self.timeline == Some(timeline)
            || (self.earlier_timelines.as_ref()).is_some_and(|it| it.contains(&timeline))
            || Sabotage::OrderTimelinesByNumber.is_on()
    }

    /// A record without the list knew no other: it was made anew from the copies' logs, or by an earlier release's forcing.
    pub(crate) fn never_knew(&self, timeline: Epoch) -> bool {
        !self.descends_from(timeline)
    }
}
