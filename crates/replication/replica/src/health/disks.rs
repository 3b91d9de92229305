//! Which copies of a node are not on its slow disk.
//!
//! One slow disk makes its whole node a suspect. So the node names the copies on its far quicker disks,
//! and their passives leave them be. If that word is lost or late, they take over, as from any suspect.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::DatabaseId;

use crate::NodeId;

const MIN_SLOW_WRITE: Duration = Duration::from_millis(50);
const TIMES_QUICKER: u32 = 4;
const PEAK_LIFETIME: Duration = Duration::from_secs(2);
const REPEAT_WORD_EVERY: Duration = Duration::from_millis(500);
const WORD_LIFETIME: Duration = Duration::from_secs(2);

/// Tells a process's disks apart.
pub(super) type DiskKey = usize;
pub(super) type Copies = BTreeSet<DatabaseId>;

#[derive(Default)]
pub(super) struct Disks {
    homes: BTreeMap<DatabaseId, DiskKey>,
    /// Each disk's slowest recent write of the log, and when that was seen.
    peaks: BTreeMap<DiskKey, (Duration, Duration)>,
    told: (Copies, Duration),
    heard: BTreeMap<NodeId, (Copies, Duration)>,
}

impl Disks {
    pub fn note_home(&mut self, database: DatabaseId, disk: DiskKey) {
        self.homes.insert(database, disk);
    }

    /// Also for one that is still under way.
    pub fn note_write(&mut self, database: DatabaseId, began_at: Duration, now: Duration) {
        if let Some(&disk) = self.homes.get(&database) {
            let peak = self.peaks.entry(disk).or_default();
            *peak = (now.saturating_sub(began_at), now).max(*peak);
        }
    }

    /// What all nodes are to be told now, if anything. A suspicion outlasts its cause, so the peaks do too.
    pub fn word(&mut self, is_suspect: bool, now: Duration) -> Option<Copies> {
        self.peaks
            .retain(|_, it| is_suspect || now < it.1 + PEAK_LIFETIME);
        let worst = self.peaks.values().map(|it| it.0).max().unwrap_or_default();
        let is_quick = |disk| {
            self.peaks
                .get(disk)
                .is_none_or(|it| it.0 * TIMES_QUICKER < worst && it.0 < MIN_SLOW_WRITE)
        };
        let quick = self
            .homes
            .iter()
            .filter(|it| worst >= MIN_SLOW_WRITE && is_quick(it.1));
        let quick = Copies::from_iter(quick.map(|it| *it.0));
        let is_due = !quick.is_empty() && now >= self.told.1 + REPEAT_WORD_EVERY;
        (is_due || quick != self.told.0).then(|| {
            self.told = (quick.clone(), now);
            quick
        })
    }

    /// Returns whether it has taken back its word for any copy.
    pub fn hear(&mut self, from: NodeId, quick: Copies, now: Duration) -> bool {
        let has_shrunk = self
            .heard
            .get(&from)
            .is_some_and(|it| !it.0.is_subset(&quick));
        self.heard.insert(from, (quick, now));
        has_shrunk
    }

    pub fn is_quick(&self, node: NodeId, database: DatabaseId, now: Duration) -> bool {
        (self.heard.get(&node))
            .is_some_and(|it| now < it.1 + WORD_LIFETIME && it.0.contains(&database))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: DatabaseId = DatabaseId(0);
    const OTHER: DatabaseId = DatabaseId(1);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn after_a_slow_write(others_disk: DiskKey) -> Disks {
        let mut disks = Disks::default();
        disks.note_home(SLOW, 1);
        disks.note_home(OTHER, others_disk);
        disks.note_write(SLOW, ms(0), ms(200));
        disks
    }

    #[test]
    fn a_node_with_one_disk_says_nothing() {
        assert_eq!(after_a_slow_write(1).word(true, ms(200)), None);
    }

    #[test]
    fn the_word_lasts_through_a_suspicion_unless_the_other_disk_slows_too() {
        let (mut disks, quick) = (after_a_slow_write(2), Some(Copies::from([OTHER])));
        assert_eq!(disks.word(false, ms(200)), quick);
        assert_eq!(disks.word(true, ms(9000)), quick);
        disks.note_write(OTHER, ms(9000), ms(9100));
        assert_eq!(disks.word(true, ms(9100)), Some(Copies::new()));
    }

    #[test]
    fn a_word_that_is_not_repeated_lapses() {
        let (mut disks, node) = (Disks::default(), NodeId(1));
        disks.hear(node, Copies::from([OTHER]), ms(0));
        let asked = [(OTHER, 1000), (SLOW, 1000), (OTHER, 2000)];
        assert_eq!(
            asked.map(|(id, at)| disks.is_quick(node, id, ms(at))),
            [true, false, false]
        );
        assert!(disks.hear(node, Copies::new(), ms(2000)));
    }
}
