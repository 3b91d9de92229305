//! Finding a message by its Message-ID, with an index in any state, and withdrawing it.

use std::collections::BTreeSet;

use candor_store::ReadPages;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::*;
use crate::job::meter::Meter;
use crate::*;

const ANYONE: &str = "anyone@invalid";

pub fn key(number: u32) -> MessageKey {
    MessageKey::of_message_id(format!("{number}@example.org").as_bytes()).unwrap()
}

/// A long subject gives its structure pages of its own.
pub fn letter(number: u32, subject_bytes: usize) -> Change {
    let mut structure = candor_mime::Structure::default();
    structure.envelope.message_id = Some(format!(" <{number}@example.org> (a)").into());
    structure.envelope.subject = Some(text(0, subject_bytes));
    append(NewMessage {
        structure: structure.encode(),
        ..message(10)
    })
}

pub fn scan(key: MessageKey, from: Option<ScanPlace>) -> Query {
    Query::Scan(Box::new(Scan {
        slots: SlotRange::ALL,
        from: from.unwrap_or_default(),
        domain: None,
        sought: Sought::Message(key),
    }))
}

pub fn change(change: WithdrawalChange) -> Change {
    Change::Withdrawal(change.into())
}

impl Lone {
    fn ask_withdrawal(&mut self, who: &str, query: WithdrawalQuery) -> WithdrawalAnswer {
        match self.ask(who, Query::Withdrawal(query.into())) {
            Ok(Answer::Withdrawal(answer)) => *answer,
            other => panic!("{other:?}"),
        }
    }

    fn unindexed(&mut self) -> Vec<Address> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let WithdrawalAnswer::Unindexed { accounts, next } =
                self.ask_withdrawal(ANYONE, WithdrawalQuery::Unindexed { after })
            else {
                panic!("another answer");
            };
            all.extend(accounts);
            after = next;
            if after.is_none() {
                return all;
            }
        }
    }

    fn index(&mut self, most_steps: usize) {
        let mut left = self.unindexed();
        for _ in 0..most_steps {
            let index = change(WithdrawalChange::Index(left.clone()));
            let Answer::Indexed(finished) = self.must(ANYONE, index) else {
                panic!("another answer");
            };
            left.drain(..finished as usize);
            if left.is_empty() {
                break;
            }
        }
    }

    fn leads(&mut self, key: MessageKey) -> Vec<(Address, Lead)> {
        let (mut leads, mut after) = (Vec::new(), None);
        loop {
            let Ok(Answer::Scanned(scanned)) = self.ask(ANYONE, scan(key, after)) else {
                panic!("another answer");
            };
            for account in scanned.found {
                let Finding::Lead(lead) = account.finding else {
                    panic!("another finding");
                };
                leads.push((account.first_address, lead));
            }
            after = scanned.next;
            if after.is_none() {
                return leads;
            }
        }
    }

    fn search_on(&mut self, who: &str, search: Search) -> (Vec<FoundCopy>, Option<Search>, bool) {
        match self.ask_withdrawal(who, WithdrawalQuery::Copies(search)) {
            WithdrawalAnswer::Copies {
                found,
                next,
                has_missed,
            } => (found, next, has_missed),
            other => panic!("{other:?}"),
        }
    }

    fn find(&mut self, key: MessageKey) -> Vec<(String, FoundCopy)> {
        let mut all = Vec::new();
        for (address, lead) in self.leads(key) {
            let mut next = Some(Search::new(key, lead));
            while let Some(search) = next {
                let (found, has_missed);
                (found, next, has_missed) = self.search_on(address.as_str(), search);
                assert!(!has_missed);
                all.extend(found.into_iter().map(|it| (address.to_string(), it)));
            }
        }
        all
    }

    /// By reading every message's structure, as a session would.
    fn shown(&mut self, who: &str, key: MessageKey) -> BTreeSet<(String, String, Uid)> {
        let mut shown = BTreeSet::new();
        for ListedName { name, .. } in self.names(who) {
            let query = Query::Messages {
                folder: self.open(who, &name).folder.id,
                uids: set(EVERY),
                changed_since: ModSeq(0),
                with_structure: true,
                content_bytes: 0,
            };
            let messages = self.fetch(who, query).into_iter();
            let alike = messages.filter(|it| MessageKey::of_structure(&it.structure) == Some(key));
            shown.extend(alike.map(|it| (who.to_owned(), name.clone(), it.uid)));
        }
        shown
    }

    fn withdraw_all(&mut self, key: MessageKey) {
        for (who, copy) in self.find(key) {
            if let CopyPlace::Folder(folder, uid) = copy.place {
                let uids = vec![uid];
                let withdraw = change(WithdrawalChange::Withdraw { key, folder, uids });
                assert_eq!(self.must(&who, withdraw), Answer::Expunged([uid.0].into()));
            }
        }
    }

    fn reinstate_all(&mut self, key: MessageKey) -> usize {
        let mut count = 0;
        for (who, copy) in self.find(key) {
            if let CopyPlace::Hidden(id) = copy.place {
                let answer = self.must(&who, change(WithdrawalChange::Reinstate { key, id }));
                assert_eq!(answer != Answer::Done, id.is_withdrawn());
                count += usize::from(id.is_withdrawn());
            }
        }
        count
    }

    fn check(&mut self) {
        let checked = self.read(|pages| crate::invariants::check(pages, Leaks::Forbidden));
        checked.unwrap();
    }
}

#[test]
fn only_brackets_comments_and_blanks_make_no_difference_to_a_key() {
    let of = |text: &str| MessageKey::of_message_id(text.as_bytes());
    for same in [
        "<1@example.org>",
        "\r\n <1@\r\n example.org>",
        "x <1@example.org><2@b>",
    ] {
        assert_eq!(of(same), Some(key(1)), "{same}");
    }
    assert_ne!(of("<1@Example.org>"), Some(key(1)));
    assert_eq!(of("<no-domain>"), of("no-domain"));
    assert_eq!([of(""), of("<>"), of(" (a) ")], [None; 3]);
    assert_eq!(key(1).to_string().parse(), Ok(key(1)));
    assert_eq!(format!("+{:031}", 1).parse::<MessageKey>(), Err(BadOrder));
}

#[test]
fn a_search_agrees_with_reading_every_message_whatever_the_index_has() {
    for seed in 0..3 {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.must(BOB, Change::Retention(RetentionChange::PlaceHold));
        for _ in 0..100 {
            let who = [ANN, BOB][dice.random_range(0..2)];
            let Opened { folder, uids, .. } = lone.open(who, INBOX);
            let some = UidSet::from_iter(uids.iter().filter(|_| dice.random_ratio(1, 2)));
            let sought = key(dice.random_range(0..40));
            match dice.random_range(0..20) {
                0..6 => {
                    for _ in 0..[1, 1, 5, 70, 300][dice.random_range(0..5)] {
                        let subject_bytes = if dice.random_ratio(1, 30) { 20_000 } else { 9 };
                        lone.must(who, letter(dice.random_range(0..40), subject_bytes));
                    }
                }
                6..8 => {
                    _ = lone.change(who, create_folder("Work"));
                    _ = lone.change(who, copy(folder.id, some, "Work", dice.random()));
                }
                8 => lone.expunge(who, folder.id, some),
                9 => lone.expunge(who, folder.id, uids),
                10 => _ = lone.change(who, delete_folder("Work")),
                11 => _ = lone.change(who, rename("Work", "Old")),
                12..16 => lone.index(dice.random_range(1..5)),
                16 => {
                    lone.must(ANN, Change::DeleteAccount);
                    lone.must(ANN, create_accounts([ANN]));
                }
                17 => lone.restart(CACHE_BYTES),
                18 => {
                    lone.withdraw_all(sought);
                    assert!(lone.shown(who, sought).is_empty());
                }
                _ => {
                    let before = &lone.shown(ANN, sought) | &lone.shown(BOB, sought);
                    let count = lone.reinstate_all(sought);
                    let after = &lone.shown(ANN, sought) | &lone.shown(BOB, sought);
                    assert_eq!((&after - &before).len(), count, "seed {seed}");
                }
            }
            let found = lone.find(sought).into_iter();
            let found = BTreeSet::from_iter(found.filter_map(|(who, it)| match it.place {
                CopyPlace::Folder(_, uid) => Some((who, it.folder, uid)),
                _ => None,
            }));
            let shown = &lone.shown(ANN, sought) | &lone.shown(BOB, sought);
            assert_eq!(found, shown, "seed {seed}");
        }
        lone.tidy();
        lone.check();
    }
}

#[test]
fn with_a_current_index_a_search_opens_no_mailbox() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let names = Vec::from_iter((0..100).map(|it| format!("{it}@example.org")));
    lone.must(ANN, create_accounts(&names));
    for (name, number) in names.iter().cycle().zip(0..10_000) {
        lone.must(name, letter(number, 400));
    }
    lone.index(usize::MAX);
    assert_eq!(lone.unindexed(), []);
    let pages_read = |lone: &mut Lone| {
        let Query::Scan(scan) = scan(key(77), None) else {
            unreachable!("it is a scan");
        };
        let read = lone.read(|pages| {
            let meter = &mut Meter::new(pages);
            let scanned =
                crate::scan::answer(meter as &mut dyn ReadPages, &scan, &mut Default::default())?;
            Ok((scanned.found.len(), scanned.next, meter.touched_pages()))
        });
        read.unwrap()
    };
    let (found, next, pages) = pages_read(&mut lone);
    assert!((found, next) == (1, None) && pages < 16, "{pages}");

    lone.must(&names[3], letter(77, 400));
    let (found, _, more_pages) = pages_read(&mut lone);
    assert!(found == 2 && more_pages <= pages + 4, "{more_pages}");
    assert_eq!(lone.unindexed(), [address(&names[3])]);
}

#[test]
fn the_index_forgets_deleted_mail_and_accounts() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let count_keys = |lone: &mut Lone| {
        let keys = lone.read(|pages| {
            let tree = crate::withdrawal::index::tree(pages)?.unwrap();
            crate::schema::records::keys(pages, tree, candor_tree::KeyRange::all(), usize::MAX)
        });
        keys.unwrap().len()
    };
    for round in 0..20 {
        (0..128).for_each(|it| _ = lone.must(ANN, letter(round * 128 + it, 9)));
        lone.index(usize::MAX);
        lone.expunge(ANN, inbox, set(EVERY));
    }
    assert!((2..8).contains(&count_keys(&mut lone)));
    lone.must(ANN, Change::DeleteAccount);
    lone.index(usize::MAX);
    assert_eq!(count_keys(&mut lone), 0);
}

/// Returns a search that has stopped ahead of the only copy, and the folder of that.
fn search_half_way() -> (Lone, Search, FolderId) {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 5000);
    lone.must(ANN, create_folder("Early"));
    lone.must(ANN, create_folder("Late"));
    lone.must(ANN, copy(inbox, set(EVERY), "Early", true));
    lone.must(ANN, letter(1, 9));
    lone.must(ANN, copy(inbox, set(EVERY), "Late", true));
    let (_, lead) = lone.leads(key(1)).remove(0);
    let (found, next, _) = lone.search_on(ANN, Search::new(key(1), lead));
    assert_eq!(found, []);
    let late = lone.open(ANN, "Late").folder.id;
    (lone, next.unwrap(), late)
}

#[test]
fn a_copy_that_moves_past_a_search_is_noticed() {
    let (mut lone, search, late) = search_half_way();
    lone.must(ANN, copy(late, set(EVERY), INBOX, true));
    assert_eq!(lone.search_on(ANN, search), (vec![], None, true));
}

#[test]
fn so_is_one_that_is_made_behind_it() {
    let (mut lone, search, late) = search_half_way();
    lone.must(ANN, copy(late, set(EVERY), INBOX, false));
    let (found, next, has_missed) = lone.search_on(ANN, search);
    assert_eq!((found.len(), next, has_missed), (1, None, true));
}

#[test]
fn a_withdrawal_touches_only_its_own_message_and_only_its_order_puts_it_back() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    (1..=2).for_each(|it| _ = lone.must(ANN, letter(it, 9)));
    let (key, uids) = (key(1), vec![Uid(2), Uid(1), Uid(1), Uid(9)]);
    let withdraw = change(WithdrawalChange::Withdraw { key, folder, uids });
    assert_eq!(lone.must(ANN, withdraw), Answer::Expunged([1].into()));
    let CopyPlace::Hidden(id) = lone.find(key)[0].1.place else {
        panic!("it is not hidden");
    };
    let transfer = TransferId(1);
    for step in [Step::Unhide(vec![id]), Step::DestroyHidden(vec![id])] {
        lone.must(ANN, Change::Transfer { transfer, step });
    }
    let other = self::key(2);
    lone.must(ANN, change(WithdrawalChange::Reinstate { key: other, id }));
    assert_eq!(lone.open(ANN, INBOX).uids, [2].into());

    lone.must(ANN, Change::SetQuota { bytes: Some(1) });
    assert_eq!([(); 2].map(|()| lone.reinstate_all(key)), [1, 0]);
    assert_eq!(lone.open(ANN, INBOX).uids, [2, 3].into());
    lone.check();
}

#[test]
fn a_message_id_that_is_not_utf_8_is_found_as_its_event_shows_it() {
    let mut structure = candor_mime::Structure::default();
    structure.envelope.message_id = Some(b"<b\xe4d@example.org>"[..].into());
    let asked = MessageKey::of_message_id("<b\u{fffd}d@example.org>".as_bytes()).unwrap();
    assert_eq!(MessageKey::of_structure(&structure.encode()), Some(asked));
}
