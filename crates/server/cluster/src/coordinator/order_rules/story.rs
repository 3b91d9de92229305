//! Which account each undone order was meant for. An address may have changed hands among those orders.

use std::collections::BTreeMap;

use candor_store::{Epoch, Position};

use crate::coordinator::{Holder, Safeguard, SafeguardNote, Safeguards};

/// What was undone at one address.
#[derive(Clone, Debug, Default)]
pub struct Story {
    /// All but the notes of holders.
    pub orders: Vec<SafeguardNote>,
    last_holder: Option<SafeguardNote>,
    /// An operator has given the address an account or an alias since.
    is_settled: bool,
}

/// The account that has the address for its first one now.
#[derive(Clone, Copy)]
pub struct PresentAccount {
    /// Its upper half is the timeline in which it was made.
    pub id: u64,
    /// It was added after the forcing or restore.
    pub is_new: bool,
}

impl Safeguards {
    /// Of undone orders, by address.
    pub fn stories(&self) -> BTreeMap<String, Story> {
        let mut stories = BTreeMap::<_, Story>::new();
        for note in self.all_notes() {
            let story = stories.entry(note.account.clone()).or_default();
            match (note.holder(), &story.last_holder) {
                (None, _) => story.orders.push(note.clone()),
                (_, Some(other)) if other.commit > note.commit => {}
                _ => story.last_holder = Some(note.clone()),
            }
        }
        for kept in &self.kept_holders {
            if let Some(story) = stories.get_mut(&kept.account)
                && kept.holder() != Some(&Holder::Nobody)
            {
                let mut undone = story.last_holder.iter().chain(story.deletion());
                story.is_settled |= undone.any(|it| kept.is_of_later_timeline(it));
            }
        }
        stories
    }
}

impl Story {
    fn deletion(&self) -> Option<&SafeguardNote> {
        let deletions = self.orders.iter();
        (deletions.filter(|it| it.safeguard == Safeguard::Deletion)).max_by_key(|it| it.commit)
    }

    /// Where the address led in the end, if that had changed.
    pub fn last_holder(&self) -> Option<&Holder> {
        let note = self.last_holder.as_ref()?;
        match self.deletion() {
            Some(deletion) if deletion.commit > note.commit => Some(&Holder::Nobody),
            _ => note.holder(),
        }
    }

    /// Whether an operator has said since where the address is to lead.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    fn is_older(&self, present: PresentAccount) -> bool {
        !present.is_new && !self.is_settled
    }

    /// Whether the address had passed from that account to somebody else.
    pub fn has_changed_hands(&self, present: PresentAccount) -> bool {
        self.is_older(present)
            && match self.last_holder() {
                Some(Holder::Nobody) | None => false,
                Some(holder) => !holder.is_account(present.id),
            }
    }

    /// Whether that very account had been deleted, for certain. An order that got no answer may not have been made.
    pub fn was_deleted(&self, present: PresentAccount) -> bool {
        let is_certain =
            |it: &SafeguardNote| it.is_undone_by_restore() || it.commit.1 != Position(u64::MAX);
        let is_likely = self.has_changed_hands(present)
            || (self.is_older(present) && self.deletion().is_some_and(is_certain));
        // The restored account may be the same person's through several restores, which no note tells.
        is_likely && !self.may_be_later(present) && !self.ends_in_revival()
    }

    /// Whether `user restore` had given the address its last account.
    pub fn ends_in_revival(&self) -> bool {
        matches!(self.last_holder(), Some(Holder::Revived(..)))
    }

    /// Whether the account seems to be from a later timeline than the notes, which a backup of the
    /// coordinator may have brought back. One that a growth has moved can seem so too.
    fn may_be_later(&self, present: PresentAccount) -> bool {
        let made_in = |id: u64| Epoch((id >> 32) as u32);
        let mut notes = self.last_holder.iter().chain(self.deletion());
        notes.any(|note| match (note.is_undone_by_restore(), note.holder()) {
            (false, _) => made_in(present.id).starts_timeline(note.commit.0),
            (true, Some(&Holder::Account(id))) => made_in(present.id).starts_timeline(made_in(id)),
            (true, _) => false,
        })
    }

    /// Whether the account that the note was for, or a later one, was deleted with that order or after it.
    pub fn has_later_deletion(&self, note: &SafeguardNote) -> bool {
        !self.is_for_next_holder(note) && self.deletion().is_some_and(|it| it.commit >= note.commit)
    }

    /// Whether the order came after the address had changed hands.
    pub fn is_for_next_holder(&self, note: &SafeguardNote) -> bool {
        let has_next_holder = self.last_holder().is_some_and(|it| *it != Holder::Nobody);
        // A restore sees only the end, at which the deleted account has no order but its deletion.
        let is_later = |deletion: &SafeguardNote| {
            note.commit > deletion.commit
                || (note.is_undone_by_restore() && note.safeguard != Safeguard::Deletion)
        };
        has_next_holder && self.deletion().is_some_and(is_later)
    }

    /// An operator has said that the present account is the last holder's too. So all the orders are for it.
    pub fn keep_present_holder(&mut self) {
        self.last_holder = None;
    }

    /// Whether the order is for the account that the address has now, or for the next if it has none.
    /// An account that is added anew may have got an old password from a file, so orders bind it too.
    pub fn binds(&self, note: &SafeguardNote, present: Option<PresentAccount>) -> bool {
        let is_passed_on =
            self.last_holder().is_some_and(|it| *it != Holder::Nobody) && self.deletion().is_some();
        match present {
            Some(it) if self.ends_in_revival() && self.has_changed_hands(it) => {
                (self.last_holder.as_ref()).is_some_and(|revival| note.commit < revival.commit)
            }
            _ if !is_passed_on => true,
            Some(it) if self.has_changed_hands(it) => !self.is_for_next_holder(note),
            _ => self.is_for_next_holder(note),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Safeguard::{Deletion, LeadsTo, LegalHold, NewPassword, Suspension};

    const ANN: &str = "ann@example.org";
    const FORCED: Epoch = Epoch(2_000_000_000);
    const FIRST: PresentAccount = PresentAccount {
        id: 1,
        is_new: false,
    };
    const ADDED_ANEW: PresentAccount = PresentAccount {
        id: 9,
        is_new: true,
    };

    fn note(noted: &mut Safeguards, address: &str, order: Safeguard, commit: (Epoch, u64)) {
        let notes = vec![SafeguardNote {
            commit: (commit.0, Position(commit.1)),
            ..SafeguardNote::undone_by_restore(address.into(), order)
        }];
        noted.merge(&Safeguards {
            notes,
            ..Safeguards::default()
        });
    }

    fn noted(orders: &[Safeguard]) -> Safeguards {
        let mut noted = Safeguards::default();
        for (order, position) in orders.iter().zip(1..) {
            note(&mut noted, ANN, order.clone(), (Epoch(1), position));
        }
        noted
    }

    fn story(noted: Safeguards) -> Story {
        noted.undone(|it| it.0 != FORCED).stories()[ANN].clone()
    }

    fn bound(story: &Story, present: Option<PresentAccount>) -> Vec<Safeguard> {
        let orders = story.orders.iter().filter(|it| story.binds(it, present));
        orders.map(|it| it.safeguard.clone()).collect()
    }

    #[test]
    fn each_holder_gets_its_own_orders() {
        let added = LeadsTo(Holder::Account(2));
        let story = story(noted(&[
            Suspension,
            Deletion,
            added,
            NewPassword,
            LegalHold,
        ]));
        assert!(story.has_changed_hands(FIRST) && story.was_deleted(FIRST));
        assert_eq!(bound(&story, Some(FIRST)), [Suspension, Deletion]);
        assert!(!story.was_deleted(ADDED_ANEW));
        for present in [None, Some(ADDED_ANEW)] {
            assert_eq!(bound(&story, present), [NewPassword, LegalHold]);
        }
    }

    #[test]
    fn a_repeated_deletion_does_not_hide_the_next_holder() {
        let mut noted = noted(&[Deletion, LeadsTo(Holder::Account(2))]);
        note(&mut noted, ANN, Deletion, (FORCED, 10));
        note(&mut noted, ANN, LeadsTo(Holder::Nobody), (FORCED, 10));
        let story = story(noted);
        assert_eq!(story.last_holder(), Some(&Holder::Account(2)));
        assert!(!story.is_settled());
    }

    #[test]
    fn no_deletion_is_called_certain_that_got_no_answer_or_came_before_the_account() {
        let mut unanswered = Safeguards::default();
        note(&mut unanswered, ANN, Deletion, (Epoch(1), u64::MAX));
        assert!(!story(unanswered).was_deleted(FIRST));
        let mut added_since = noted(&[Deletion]);
        assert!(story(added_since.clone()).was_deleted(FIRST));
        note(
            &mut added_since,
            ANN,
            LeadsTo(Holder::Account(1)),
            (FORCED, 10),
        );
        assert!(!story(added_since).was_deleted(FIRST));
    }

    #[test]
    fn nor_one_of_an_account_that_was_made_in_a_later_timeline_than_the_notes() {
        let later = PresentAccount {
            id: u64::from(FORCED.0) << 32 | 5,
            is_new: false,
        };
        for order in [Deletion, LeadsTo(Holder::Account(2))] {
            let story = story(noted(&[order]));
            assert!(story.was_deleted(FIRST) && !story.was_deleted(later));
        }
    }

    #[test]
    fn new_addresses_push_out_neither_orders_nor_undone_holders() {
        let mut noted = noted(&[LeadsTo(Holder::Account(2)), Suspension]);
        for number in 0..200 {
            let (address, added) = (format!("{number}@example.org"), Holder::Account(3));
            note(&mut noted, &address, LeadsTo(added), (FORCED, 10 + number));
        }
        let story = story(noted);
        assert_eq!(story.last_holder(), Some(&Holder::Account(2)));
        assert_eq!(bound(&story, None), [Suspension]);
    }
}
