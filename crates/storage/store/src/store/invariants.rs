//! The whole-state check. The simulator runs it as it goes; the server never does.

use super::Store;

impl Store {
    /// # Panics
    /// If the store's parts contradict each other.
    pub fn check_invariants(&self) {
        if self.failure.is_some() {
            return;
        }
        let (applied, end) = (self.applied().position, self.end().position);
        let order = [applied, self.durable(), end];
        assert!(order.is_sorted(), "applied <= durable <= end: {order:?}");
        assert!(self.committed <= end);
        assert_eq!(
            applied,
            self.committed.min(self.durable()).max(applied),
            "what is committed and durable is applied"
        );
        assert!(self.committed <= self.known_commit);
        assert!(self.recovered_end <= end);
        assert!(
            self.log.tail_start() <= applied,
            "unapplied log is in memory"
        );
        if !self.is_seeding() {
            assert!(self.checkpoint().position <= applied);
            // A start that falls back on an earlier map may find a whole lap, up to the ring's last block.
            let found_bytes = end - self.checkpoint().position.block_start();
            let is_as_found = end == self.recovered_end && found_bytes <= self.config.log_bytes;
            assert!(
                self.ring_reaches(end) || is_as_found,
                "root before log reuse"
            );
        }
        self.pager.check_invariants();
        self.read_back.check_invariants(applied);
        self.segments.check_invariants();
    }
}
