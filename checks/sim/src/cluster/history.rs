//! Judges one account by what its clients sent and were told, and by nothing else.
//!
//! There must be one order of the calls, with each between its start and its answer, in which a
//! perfect [`Mailbox`] gives the same answers. A change that was given up may come at any time
//! after its start, once, or never. But a destructive one may not come after a saved change that
//! began once it had been given up (I11). Lost or doubled mail, a reused UID or UIDVALIDITY, the return of
//! expunged mail, half a rename and a stale read each leave no such order.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_mail::{FolderId, SKIPPED_UIDS};
use candor_store::Epoch;
use rustc_hash::FxHashSet;

use super::mailbox::{Deed, Mailbox, Numbers, Told};
use super::place::Place;

const MAX_STEPS: usize = 2_000_000;
const SHORT_SEARCH_STEPS: usize = 50_000;

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub errand: u64,
    /// Of the login that it was made under.
    pub timeline: Epoch,
    pub place: Place,
    /// For a deed that needs one.
    pub selected: Option<FolderId>,
    pub deed: Deed,
    pub began: Duration,
    /// `None` for a change that was given up.
    pub ended: Option<(Duration, Told)>,
    /// When the client heard the answer, or "try again", or lost its node.
    pub left: Duration,
    /// If the answer had one.
    pub validity: Option<Numbers>,
}

impl Entry {
    /// Takes the skips out of its UIDs.
    pub fn close_gaps(&mut self) {
        self.deed.close_gaps();
        if let Some((_, told)) = &mut self.ended {
            told.close_gaps();
        }
    }

    /// The UIDs that its answer shows to be given out, each with its folder if that is known.
    fn uids(&self) -> Vec<(Option<u32>, u32)> {
        let named =
            (self.validity).and_then(|it| it.id.map(|id| id.0).or(it.validity.map(|it| it.0)));
        let selected = self.selected.map(|id| id.0);
        match self.ended.as_ref().map(|(_, told)| told) {
            Some(&Told::Appended(uid)) => vec![(named, uid)],
            Some(Told::Copied(pairs)) => (pairs.iter())
                .flat_map(|&(from, to)| [(selected, from), (named, to)])
                .collect(),
            Some(Told::Opened { uids, uid_next }) => (uids.iter().chain([&(uid_next - 1)]))
                .map(|&uid| (named, uid))
                .collect(),
            Some(Told::Listed(all)) => all.iter().map(|it| (selected, it.0)).collect(),
            _ => Vec::new(),
        }
    }

    fn is_saved_change(&self) -> bool {
        let is_saved =
            |told: &Told| matches!(told, Told::Done | Told::Appended(_) | Told::Copied(_));
        self.ended.as_ref().is_some_and(|(_, told)| is_saved(told))
    }
}

/// Taking the skips out must not make two UIDs one, or change their order.
pub(super) fn check_skips(account: usize, entries: &[Entry]) {
    let told = entries.iter().flat_map(Entry::uids);
    let told = BTreeSet::from_iter(told.filter_map(|(folder, uid)| Some((folder?, uid))));
    for (&(folder, low), &(other, high)) in told.iter().zip(told.iter().skip(1)) {
        assert!(
            folder != other || low % SKIPPED_UIDS < high % SKIPPED_UIDS,
            "impossible skip: folder {folder} of account {account} has UIDs {low} and {high}"
        );
    }
}

/// A way to have ordered the first calls.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Partial {
    mailbox: Mailbox,
    /// The calls before this one are placed, unless they are in `unplaced`.
    next: usize,
    unplaced: Vec<usize>,
    /// When the youngest of the saved changes that are placed began.
    youngest_saved: Duration,
}

/// Returns how many of the changes that were given up took effect, or ended with their timeline.
pub(super) fn check(account: usize, entries: &mut [Entry]) -> usize {
    entries.sort_by_key(|entry| entry.began);
    // After one wrong guess among many changes in doubt, a search tries every order of the rest.
    // So if a short one fails, the next ones let only a few of them take effect in a row.
    let short = [None, Some(1), Some(2), Some(3)].map(|limit| (limit, SHORT_SEARCH_STEPS));
    (short.into_iter().chain([(None, MAX_STEPS)]))
        .find_map(|(limit, steps)| search(account, entries, limit, steps))
        .unwrap_or_else(|| panic!("undecided history: account {account}"))
}

/// `None` if it has no verdict. Only a search without a limit can find that there is no order.
fn search(
    account: usize,
    entries: &[Entry],
    max_in_a_row: Option<usize>,
    max_steps: usize,
) -> Option<usize> {
    let start = Partial {
        mailbox: Mailbox::new(),
        next: 0,
        unplaced: Vec::new(),
        youngest_saved: Duration::ZERO,
    };
    let (mut stack, mut seen) = (vec![(start.clone(), 0)], FxHashSet::default());
    let mut furthest = (Duration::ZERO, start);
    while let Some((mut partial, in_a_row)) = stack.pop() {
        let Some(deadline) = partial.admit(entries) else {
            let given_up = entries.iter().filter(|entry| entry.ended.is_none());
            return Some(given_up.count() - partial.unplaced.len());
        };
        if !seen.insert(partial.clone()) {
            continue;
        }
        if seen.len() >= max_steps {
            return None;
        }
        let (given_up, answered) = partial.successors(entries);
        if max_in_a_row != Some(in_a_row) {
            stack.extend(given_up.into_iter().map(|it| (it, in_a_row + 1)));
        }
        stack.extend(answered.into_iter().map(|it| (it, 0)));
        if deadline > furthest.0 {
            furthest = (deadline, partial);
        }
    }
    if max_in_a_row.is_some() {
        return None;
    }
    let (
        deadline,
        Partial {
            mailbox, unplaced, ..
        },
    ) = furthest;
    let calls: Vec<_> = unplaced
        .iter()
        .map(|&at| format!("\n  {:?}", entries[at]))
        .collect();
    let ends_then = |entry: &&Entry| entry.ended.as_ref().is_some_and(|(at, _)| *at == deadline);
    let kind = match entries.iter().find(ends_then) {
        Some(entry) if entry.deed.is_change() => "change",
        _ => "read",
    };
    panic!(
        "impossible {kind}: account {account} at {deadline:?} was {mailbox:?}{}",
        calls.concat()
    );
}

impl Partial {
    /// Takes in the calls that began before the first unplaced one ended, and returns that time.
    fn admit(&mut self, entries: &[Entry]) -> Option<Duration> {
        loop {
            let ends = self
                .unplaced
                .iter()
                .filter_map(|&at| entries[at].ended.as_ref());
            let deadline = ends.map(|(ended, _)| *ended).min();
            match entries.get(self.next) {
                Some(entry) if deadline.is_none_or(|deadline| entry.began <= deadline) => {
                    self.unplaced.push(self.next);
                    self.next += 1;
                }
                _ => return deadline,
            }
        }
    }

    /// Those that place a change that was given up, and the others. The likeliest go last, to be tried first.
    fn successors(&self, entries: &[Entry]) -> (Vec<Self>, Vec<Self>) {
        let (mut answered, mut given_up) = (Vec::new(), Vec::new());
        for (index, &at) in self.unplaced.iter().enumerate().rev() {
            let (entry, mut next) = (&entries[at], self.clone());
            if entry.ended.is_none()
                && entry.deed.is_destructive()
                && entry.left < self.youngest_saved
            {
                continue;
            }
            if entry.is_saved_change() {
                next.youngest_saved = next.youngest_saved.max(entry.began);
            }
            next.unplaced.remove(index);
            // A change that was given up cannot take effect in a later timeline.
            let is_over = |it: &Entry| it.ended.is_none() && it.timeline < entry.timeline;
            next.unplaced.retain(|&other| !is_over(&entries[other]));
            let ends_others = next.unplaced.len() + 1 < self.unplaced.len();
            if let (None, Some(id)) = (&entry.ended, entry.selected) {
                next.mailbox.learn_id(entry.place, id);
            }
            let told = next.mailbox.apply(entry.place, entry.selected, &entry.deed);
            let is_valid = (entry.validity).is_none_or(|told| next.mailbox.confirm(told));
            match &entry.ended {
                Some((_, actual)) if *actual != told || !is_valid => {}
                // A read that fits now can gain nothing by waiting, unless it is the first to tell
                // a UIDVALIDITY: that may be a later folder's.
                Some(_)
                    if !entry.deed.is_change()
                        && !ends_others
                        && next.mailbox.validities_told() == self.mailbox.validities_told() =>
                {
                    return (Vec::new(), vec![next]);
                }
                Some(_) => answered.push(next),
                None if next.mailbox != self.mailbox => given_up.push(next),
                None => {}
            }
        }
        (given_up, answered)
    }
}

#[cfg(test)]
mod tests {
    use candor_mail::Flags;

    use super::super::mail::{Mail, Marks};
    use super::*;

    fn check_skips_of(uids: [u32; 2]) {
        let opened = |uid| Told::Opened {
            uids: vec![uid],
            uid_next: uid + 1,
        };
        let entry = |uid| Entry {
            errand: 0,
            timeline: Epoch(0),
            place: Place::Inbox,
            selected: None,
            deed: Deed::Open,
            began: Duration::ZERO,
            ended: Some((Duration::ZERO, opened(uid))),
            left: Duration::ZERO,
            validity: Some(Numbers {
                place: Place::Inbox,
                id: Some(FolderId(7)),
                validity: None,
            }),
        };
        check_skips(0, &uids.map(entry));
    }

    #[test]
    fn a_change_in_doubt_can_take_effect_though_the_opening_of_its_folder_was_given_up() {
        let entry = |second, selected, deed, told: Option<Told>| Entry {
            errand: second,
            timeline: Epoch(0),
            place: Place::Inbox,
            selected,
            deed,
            began: Duration::from_secs(second),
            ended: told.map(|it| (Duration::from_secs(second), it)),
            left: Duration::from_secs(second),
            validity: None,
        };
        let (number, bytes) = (1, 1);
        let (mail, marks) = (Mail { number, bytes }, Marks(Flags::DELETED));
        let (uids, uid_next) = (Vec::new(), 2);
        let mut entries = [
            entry(
                1,
                None,
                Deed::Append { mail, marks },
                Some(Told::Appended(1)),
            ),
            entry(2, Some(FolderId(7)), Deed::Expunge, None),
            entry(3, None, Deed::Open, Some(Told::Opened { uids, uid_next })),
        ];
        assert_eq!(check(0, &mut entries), 1);
    }

    #[test]
    fn one_change_that_took_effect_is_found_among_two_dozen_in_doubt() {
        let entry = |second: u64, place, deed, told: Option<Told>| Entry {
            errand: second,
            timeline: Epoch((second >= 30).into()),
            place,
            selected: None,
            deed,
            began: Duration::from_secs(second),
            ended: told.map(|it| (Duration::from_secs(second), it)),
            left: Duration::from_secs(second),
            validity: None,
        };
        let append = |number| {
            let (mail, marks) = (Mail { number, bytes: 1 }, Marks(Flags::DELETED));
            let place = if number == 2 {
                Place::Archive
            } else {
                Place::Inbox
            };
            entry(number, place, Deed::Append { mail, marks }, None)
        };
        let open = |second, place, uids: Vec<u32>| {
            let uid_next = uids.len() as u32 + 1;
            entry(
                second,
                place,
                Deed::Open,
                Some(Told::Opened { uids, uid_next }),
            )
        };
        let mut entries = vec![entry(0, Place::Archive, Deed::Create, Some(Told::Done))];
        entries.extend((1..=24).map(append));
        entries.extend([
            open(30, Place::Inbox, vec![]),
            open(31, Place::Archive, vec![1]),
        ]);
        check(0, &mut entries);
    }

    #[test]
    #[should_panic(expected = "impossible skip")]
    fn a_skip_does_not_hide_a_message_with_two_uids() {
        check_skips_of([1, SKIPPED_UIDS + 1]);
    }

    #[test]
    #[should_panic(expected = "impossible skip")]
    fn a_skip_does_not_hide_uids_that_go_back() {
        check_skips_of([SKIPPED_UIDS + 1, 2]);
    }
}
