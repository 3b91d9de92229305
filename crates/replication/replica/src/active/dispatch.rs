//! When records and probes leave, and for which passive. Nothing here bears on what is safe.
//!
//! A log write costs much the same however little it holds. So the records that come while a group
//! is uncommitted wait for it, and leave as the next. A lone client never waits, nor does a probe.
//! Both passives get each group at once. One acker's echo is enough for a probe, so only the one that
//! is ahead gets those at once. The other is the *standby*. At format level 5 it gets its log in
//! larger batches too.

use std::time::Duration;

use candor_store::Position;

use crate::NodeId;
use crate::message::Ack;

/// An answer that takes this long is late. Then nothing waits for it, and the standby is asked too.
pub(super) const ACK_LATE_AFTER: Duration = Duration::from_millis(5);
/// This much log is worth a write of its own.
pub(super) const GROUP_BYTES: u64 = 256 << 10;

/// Something that has left, and whose answer is watched for.
#[derive(Default)]
struct Flight<T> {
    through: T,
    late_at: Duration,
}

impl<T: Copy + Ord> Flight<T> {
    fn is_late(&self, answered: T, now: Duration) -> bool {
        answered < self.through && now >= self.late_at
    }

    /// When the answer will be late, if it is still awaited.
    fn awaited_until(&self, answered: T, now: Duration) -> Option<Duration> {
        (answered < self.through && now < self.late_at).then_some(self.late_at)
    }

    fn leave(&mut self, through: T, now: Duration) {
        if through > self.through {
            (self.through, self.late_at) = (through, now + ACK_LATE_AFTER);
        }
    }

    /// Moves on to `latest`, unless that would hide that something earlier is late.
    fn watch(&mut self, latest: T, answered: T, now: Duration) {
        if self.awaited_until(answered, now).is_none() {
            self.leave(latest, now);
        }
    }
}

/// How far the active has got.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub end: Position,
    pub durable: Position,
    pub committed: Position,
    /// Synced on a passive that counts.
    pub on_acker: Position,
    /// The highest probe that such a passive has echoed.
    pub proven: u64,
}

impl Progress {
    /// How far the log is on this disk and an acker's.
    pub fn paired(self) -> Position {
        self.on_acker.min(self.durable)
    }
}

#[derive(Default)]
pub(super) struct Dispatch {
    records: Flight<Position>,
    /// The acker is timed from this copy's own sync. When all disks are slow, as they are under
    /// load, asking the standby as well would only make more work for them.
    synced: Flight<Position>,
    /// The oldest probe that is unanswered, more or less.
    probes: Flight<u64>,
    last_probe: u64,
    wants_probe: bool,
    /// The passive that is served at once. Without one that counts, nothing is held back.
    first: Option<NodeId>,
}

impl Dispatch {
    /// The log up to here is to be written and shipped.
    pub fn released(&self) -> Position {
        self.records.through
    }

    pub fn probe(&self) -> u64 {
        self.last_probe
    }

    /// Returns the number of a probe that has yet to leave.
    pub fn request_probe(&mut self) -> u64 {
        self.wants_probe = true;
        self.probe() + 1
    }

    /// The standby gets ahead only by answering sooner what both were sent, and then they swap.
    /// A suspect is quick only now and then, so it stays the standby.
    pub fn choose_first(
        &mut self,
        counted: impl Iterator<Item = (NodeId, Ack)>,
        is_suspect: impl Fn(NodeId) -> bool,
    ) {
        let rank = |&(node, ack): &(_, Ack)| {
            (
                !is_suspect(node),
                ack.durable,
                ack.probe,
                Some(node) == self.first,
            )
        };
        self.first = counted.max_by_key(rank).map(|(node, _)| node);
    }

    pub fn is_standby(&self, node: NodeId) -> bool {
        self.first.is_some_and(|first| first != node)
    }

    pub fn is_acker_late(&self, progress: Progress, now: Duration) -> bool {
        self.synced.is_late(progress.on_acker, now) || self.probes.is_late(progress.proven, now)
    }

    /// Lets go of whatever has nothing to wait for. If `is_urgent`, that is everything.
    /// Ask [`Self::is_acker_late`] first: this moves on from what is late.
    pub fn release(&mut self, progress: Progress, is_urgent: bool, now: Duration) {
        let is_urgent = is_urgent || self.first.is_none();
        if is_urgent
            || (self.records.awaited_until(progress.committed, now)).is_none()
            || progress.end - self.released() >= GROUP_BYTES
        {
            self.records.leave(progress.end, now);
        }
        self.last_probe += u64::from(std::mem::take(&mut self.wants_probe));
        self.probes.watch(self.last_probe, progress.proven, now);
        let synced = progress.durable.min(self.released());
        self.synced.watch(synced, progress.on_acker, now);
    }

    /// When the next awaited answer will be late.
    pub fn deadline(&self, progress: Progress, now: Duration) -> Option<Duration> {
        let records = self.records.awaited_until(progress.committed, now);
        let probes = self.probes.awaited_until(progress.proven, now);
        let synced = self.synced.awaited_until(progress.on_acker, now);
        [records, synced, probes].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Session;

    const NOW: Duration = Duration::from_secs(1);

    fn ack(durable: u64, probe: u64) -> Ack {
        Ack {
            session: Session(0),
            durable: Position(durable),
            probe,
            caught_up: true,
            disk_works: true,
            disk_wait: Default::default(),
            disk_lies: false,
            room: Ok(0),
            is_sound: true,
            is_filling: false,
            verified_for: None,
            is_verified_short: false,
            placement: 0,
        }
    }

    fn progress(end: u64, committed: u64, proven: u64) -> Progress {
        Progress {
            end: Position(end),
            durable: Position(end),
            committed: Position(committed),
            on_acker: Position(committed),
            proven,
        }
    }

    /// The log up to 100 and the first probe have just left.
    fn awaiting_answers() -> Dispatch {
        let mut dispatch = Dispatch::default();
        dispatch.choose_first([(NodeId(1), ack(0, 0))].into_iter(), |_| false);
        dispatch.request_probe();
        dispatch.release(progress(100, 0, 0), false, NOW);
        assert_eq!((dispatch.released(), dispatch.probe()), (Position(100), 1));
        dispatch
    }

    #[test]
    fn records_wait_for_the_group_before_them_and_probes_do_not() {
        let mut dispatch = awaiting_answers();
        for end in [200, 300] {
            let probe = dispatch.request_probe();
            dispatch.release(progress(end, 0, 0), false, NOW);
            assert_eq!(
                (dispatch.released(), dispatch.probe()),
                (Position(100), probe)
            );
        }
        dispatch.release(progress(300, 100, 1), false, NOW);
        assert_eq!(dispatch.released(), Position(300));
    }

    #[test]
    fn a_large_group_does_not_wait() {
        let (mut dispatch, end) = (awaiting_answers(), 100 + GROUP_BYTES);
        dispatch.release(progress(end, 0, 0), false, NOW);
        assert_eq!(dispatch.released(), Position(end));
    }

    #[test]
    fn nothing_waits_for_a_late_answer() {
        let (mut dispatch, progress) = (awaiting_answers(), progress(200, 0, 1));
        assert!(!dispatch.is_acker_late(progress, NOW));
        let deadline = dispatch.deadline(progress, NOW).unwrap();
        assert!(dispatch.is_acker_late(progress, deadline));
        dispatch.release(progress, false, deadline);
        assert_eq!(dispatch.released(), Position(200));
    }

    #[test]
    fn an_acker_is_not_late_for_being_as_slow_as_this_copys_own_disk() {
        let (mut dispatch, synced) = (awaiting_answers(), progress(200, 100, 1));
        let unsynced = Progress {
            durable: Position(100),
            ..synced
        };
        dispatch.release(unsynced, false, NOW);
        let later = NOW + 10 * ACK_LATE_AFTER;
        assert!(!dispatch.is_acker_late(unsynced, later));
        dispatch.release(synced, false, later);
        assert!(!dispatch.is_acker_late(synced, later));
        assert_eq!(
            dispatch.deadline(synced, later),
            Some(later + ACK_LATE_AFTER)
        );
        assert!(dispatch.is_acker_late(synced, later + ACK_LATE_AFTER));
    }

    #[test]
    fn later_probes_do_not_hide_that_one_is_late() {
        let (mut dispatch, progress) = (awaiting_answers(), progress(100, 100, 0));
        dispatch.request_probe();
        dispatch.release(progress, false, NOW + ACK_LATE_AFTER / 2);
        assert!(dispatch.is_acker_late(progress, NOW + ACK_LATE_AFTER));
    }

    #[test]
    fn the_standby_swaps_with_the_first_only_by_getting_ahead() {
        let mut dispatch = awaiting_answers();
        let mut first_after = |one, two| {
            dispatch.choose_first([(NodeId(1), one), (NodeId(2), two)].into_iter(), |_| false);
            dispatch.first.unwrap().0
        };
        assert_eq!(first_after(ack(100, 1), ack(100, 1)), 1);
        assert_eq!(first_after(ack(100, 1), ack(100, 2)), 2);
        assert_eq!(first_after(ack(100, 2), ack(100, 2)), 2);
        // A passive whose disk hangs still echoes probes.
        assert_eq!(first_after(ack(200, 2), ack(100, 3)), 1);
    }
}
