//! Whether the archive has the objects that its pages name. Only proof counts, and never silence.
//!
//! A proof is about slots. Pages are freed only after the archive has returned their object, so slots
//! that are filled once stay filled, in whichever database they go on.

use candor_archive::UnixMs;
use candor_mail::SlotRange;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

/// As the time of a proof: no mail of the slots was cold before it.
pub(crate) const ALWAYS: UnixMs = UnixMs(0);

/// What one database has found out about one archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fill {
    /// Its id.
    archive: Option<u64>,
    timeline: Epoch,
    /// The archive has the objects of all mail that those slots have had since that time.
    proofs: Vec<(SlotRange, UnixMs)>,
    /// It has failed to return an object, or a forcing may have brought back mail that it never got.
    is_in_doubt: bool,
    /// When the last doubt ended. Mail that was deleted before has not been mended.
    mended: UnixMs,
    pub has_cold_mail: bool,
}

impl Fill {
    /// Gives up what does not hold for that archive, or in that timeline.
    pub fn follow(&mut self, archive: u64, timeline: Epoch) {
        if self.archive != Some(archive) {
            *self = Self {
                archive: Some(archive),
                has_cold_mail: self.has_cold_mail,
                ..Self::default()
            };
        }
        let was_forced = std::mem::replace(&mut self.timeline, timeline) != timeline;
        let had_all = self.mended == ALWAYS && self.proofs.iter().all(|it| it.1 == ALWAYS);
        self.is_in_doubt |= was_forced && !had_all;
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    pub fn doubt(&mut self) {
        self.is_in_doubt = true;
    }

    /// For all of the database's slots.
    pub fn prove(&mut self, slots: &[SlotRange], since: UnixMs) {
        if std::mem::take(&mut self.is_in_doubt) {
            self.mended = self.mended.max(since);
        }
        for &range in slots {
            if !(self.proofs.iter()).any(|it| it.0.overlap(range) == Some(range)) {
                self.proofs.push((range, since));
            }
        }
    }
}

/// The earliest time that can be restored from that archive alone, if there is one.
pub(crate) fn filled_since(fills: &[Fill], archive: u64) -> Option<UnixMs> {
    let own = || fills.iter().filter(|it| it.archive == Some(archive));
    if own().any(|it| it.is_in_doubt) {
        return None;
    }
    let mut earliest = vec![None; SlotRange::ALL.count() as usize];
    for &(SlotRange { first, last }, since) in own().flat_map(|it| &it.proofs) {
        for slot in first..=last {
            let known: &mut Option<UnixMs> = &mut earliest[usize::from(slot)];
            *known = Some(known.map_or(since, |it| it.min(since)));
        }
    }
    let mut times = earliest.into_iter().chain(own().map(|it| Some(it.mended)));
    times.try_fold(ALWAYS, |latest, it| Some(latest.max(it?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOW: SlotRange = SlotRange { first: 0, last: 99 };
    const HIGH: SlotRange = SlotRange {
        first: 100,
        last: u16::MAX,
    };

    fn proven(slots: &[SlotRange], since: u64) -> Fill {
        let mut fill = Fill::default();
        fill.follow(7, Epoch(0));
        fill.prove(slots, UnixMs(since));
        fill
    }

    #[test]
    fn every_slot_needs_a_proof_for_this_archive() {
        let fills = [proven(&[LOW], 5), proven(&[], 1), proven(&[HIGH], 9)];
        assert_eq!(filled_since(&[], 7), None);
        assert_eq!(filled_since(&fills[..2], 7), None);
        assert_eq!(filled_since(&fills, 7), Some(UnixMs(9)));
        assert_eq!(filled_since(&fills, 8), None);
        let mut moved = fills.clone();
        moved.iter_mut().for_each(|it| it.follow(8, Epoch(0)));
        assert_eq!(filled_since(&moved, 8), None);
    }

    #[test]
    fn slots_stay_filled_when_they_are_handed_over() {
        let mut source = proven(&[SlotRange::ALL], 5);
        source.prove(&[LOW], UnixMs(20));
        let fills = [source, proven(&[HIGH], 30)];
        assert_eq!(filled_since(&fills, 7), Some(UnixMs(5)));
    }

    #[test]
    fn a_loss_voids_all_times_until_it_is_mended_and_the_earlier_ones_for_good() {
        let mut fills = [proven(&[SlotRange::ALL], 0), proven(&[HIGH], 3)];
        fills[1].doubt();
        assert_eq!(filled_since(&fills, 7), None);
        fills[1].prove(&[HIGH], UnixMs(40));
        assert_eq!(filled_since(&fills, 7), Some(UnixMs(40)));
    }

    #[test]
    fn a_forcing_matters_only_if_the_archive_has_missed_some_time() {
        for (since, afterwards) in [(0, Some(ALWAYS)), (5, None)] {
            let mut fill = proven(&[SlotRange::ALL], since);
            fill.follow(7, Epoch(4));
            assert_eq!(filled_since(&[fill], 7), afterwards);
        }
    }
}
