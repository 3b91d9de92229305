//! Orders that are saved before they are applied, when their commit is not known yet: journal/safeguards.md.

use candor_store::{Epoch, Position};
use serde::{Deserialize, Serialize};

use super::{Holder, Safeguard, SafeguardNote, Safeguards};

const MAX_OPEN: usize = 256;
/// Each must reach the coordinator, or its order stays open there.
const MAX_ENDED: usize = 1024;
/// There, they only outrank a copy of the open entry that comes late.
const MAX_ENDED_IN_COORDINATOR: usize = 32;

/// Where two entries of one order meet, the later variant wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderOutcome {
    /// It may have been applied, or may yet be.
    Open,
    Refused,
    /// An ordinary note has taken over.
    Noted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BegunOrder {
    /// Random.
    pub id: u64,
    /// Its commit is the database's last before the order.
    pub note: SafeguardNote,
    pub outcome: OrderOutcome,
}

impl BegunOrder {
    pub fn is_open(&self) -> bool {
        self.outcome == OrderOutcome::Open
    }

    /// The order has been lifted since, or the address has got a new account, for which it was not meant.
    fn is_ended_by(&self, later: &SafeguardNote) -> bool {
        let is_new_account = matches!(later.holder(), Some(Holder::Account(_)));
        later.commit > self.note.commit
            && later.account == self.note.account
            && (is_new_account || (later.is_lifted && later.replaces(&self.note)))
    }

    /// A deletion ends a rename too, or a forcing would repeat that for the address's next holder.
    fn supersedes(&self, earlier: &Self) -> bool {
        let ends_rename = self.note.safeguard == Safeguard::Deletion
            && self.note.account == earlier.note.account
            && matches!(earlier.note.safeguard, Safeguard::NewName(_));
        self.outcome == OrderOutcome::Noted
            && (self.note.replaces(&earlier.note) || ends_rename)
            && self.note.commit > earlier.note.commit
    }
}

impl Safeguards {
    /// Returns false if open orders had to be left out.
    pub(super) fn merge_begun(&mut self, other: &Self) -> bool {
        for new in &other.begun {
            match self.begun.iter_mut().find(|it| it.id == new.id) {
                Some(old) => old.outcome = old.outcome.max(new.outcome),
                None => self.begun.push(new.clone()),
            }
        }
        self.begun.sort_by_key(|it| (it.note.commit, it.id));
        let (mut open, mut ended): (Vec<_>, _) =
            self.begun.drain(..).partition(BegunOrder::is_open);
        open.retain(|old| !ended.iter().any(|it| it.supersedes(old)));
        open.retain(|old| !self.notes.iter().any(|it| old.is_ended_by(it)));
        let has_all = open.len() <= MAX_OPEN;
        for (orders, limit) in [(&mut open, MAX_OPEN), (&mut ended, MAX_ENDED)] {
            orders.drain(..orders.len().saturating_sub(limit));
            self.begun.append(orders);
        }
        has_all
    }

    /// Before the record is stored.
    pub(super) fn forget_older_ended_orders(&mut self) {
        let first = self.begun.partition_point(BegunOrder::is_open);
        let excess = (self.begun.len() - first).saturating_sub(MAX_ENDED_IN_COORDINATOR);
        self.begun.drain(first..first + excess);
    }

    /// Before a forcing. Nobody knows the commit of an open order, so it counts as undone. `last_epoch`
    /// is the last in which the database can have applied one.
    pub(super) fn give_up_open_orders(&mut self, last_epoch: Epoch) {
        let mut undone = Self::default();
        for order in self.begun.iter_mut().filter(|it| it.is_open()) {
            order.outcome = OrderOutcome::Noted;
            undone.notes.push(SafeguardNote {
                commit: (last_epoch.max(order.note.commit.0), Position(u64::MAX)),
                ..order.note.clone()
            });
        }
        self.merge(&undone);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begun(id: u64, position: u64, outcome: OrderOutcome) -> Safeguards {
        let note = SafeguardNote {
            commit: (Epoch(3), Position(position)),
            ..SafeguardNote::undone_by_restore("ann@example.org".into(), Safeguard::Suspension)
        };
        Safeguards {
            begun: vec![BegunOrder { id, note, outcome }],
            ..Safeguards::default()
        }
    }

    fn undone_after(entries: &[Safeguards]) -> usize {
        let mut all = Safeguards::default();
        entries.iter().for_each(|it| all.merge(it));
        all.give_up_open_orders(Epoch(4));
        all.notes.len()
    }

    #[test]
    fn only_an_order_that_never_ended_counts_as_undone_in_whatever_order_the_entries_come() {
        let open = begun(1, 100, OrderOutcome::Open);
        assert_eq!(undone_after(std::slice::from_ref(&open)), 1);
        for (other, undone) in [
            (begun(1, 100, OrderOutcome::Refused), 0),
            (begun(1, 100, OrderOutcome::Noted), 0),
            // A repeat that succeeded, one that was refused, and one that began at the same time.
            (begun(2, 200, OrderOutcome::Noted), 0),
            (begun(2, 200, OrderOutcome::Refused), 1),
            (begun(2, 100, OrderOutcome::Noted), 1),
        ] {
            assert_eq!(undone_after(&[open.clone(), other.clone()]), undone);
            assert_eq!(undone_after(&[other, open.clone()]), undone);
        }
    }

    #[test]
    fn a_rename_that_never_ended_does_not_outlast_its_account() {
        for (outcome, undone) in [(OrderOutcome::Noted, 0), (OrderOutcome::Refused, 1)] {
            let mut entries = [begun(1, 100, OrderOutcome::Open), begun(2, 200, outcome)];
            entries[0].begun[0].note.safeguard = Safeguard::NewName("anna@example.org".into());
            entries[1].begun[0].note.safeguard = Safeguard::Deletion;
            assert_eq!(undone_after(&entries), undone);
        }
    }

    #[test]
    fn an_order_that_never_ended_outlasts_neither_its_lifting_nor_its_account() {
        let later = |safeguard, is_lifted, position| Safeguards {
            notes: vec![SafeguardNote {
                commit: (Epoch(3), Position(position)),
                is_lifted,
                ..SafeguardNote::undone_by_restore("ann@example.org".into(), safeguard)
            }],
            ..Safeguards::default()
        };
        let added = Safeguard::LeadsTo(Holder::Account(7));
        for (other, stays_open) in [
            (later(Safeguard::Suspension, true, 200), false),
            (later(Safeguard::Suspension, true, 100), true),
            (later(Safeguard::LegalHold, true, 200), true),
            (later(added.clone(), false, 200), false),
            (later(added, false, 100), true),
        ] {
            let mut all = begun(1, 100, OrderOutcome::Open);
            all.merge(&other);
            assert_eq!(!all.begun.is_empty(), stays_open, "{other:?}");
        }
    }

    #[test]
    fn many_orders_that_end_at_once_all_end_in_the_coordinator() {
        let [mut stored, mut unsaved] = [(); 2].map(|()| Safeguards::default());
        for id in 0..200 {
            stored.merge(&begun(id, id, OrderOutcome::Open));
            unsaved.merge(&begun(id, id, OrderOutcome::Refused));
        }
        stored.merge(&unsaved);
        stored.forget_older_ended_orders();
        assert_eq!(stored.begun.len(), MAX_ENDED_IN_COORDINATOR);
        assert_eq!(undone_after(&[stored]), 0);
    }

    #[test]
    fn too_many_open_orders_make_the_list_incomplete() {
        let mut all = Safeguards::default();
        for id in 0..=MAX_OPEN as u64 {
            assert!(all.dropped.is_empty());
            all.merge(&begun(id, id, OrderOutcome::Open));
        }
        assert_eq!(all.dropped, Safeguards::unknown().dropped);
    }
}
