//! What an account takes along that the simulation of growth does not come across.

use std::collections::BTreeSet;

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_store::Epoch;
use candor_tree::{KeyRange, Tree};

use super::hidden::{hiding, listed};
use super::support::*;
use crate::folder::conversion;
use crate::handover::{export, table};
use crate::job::Stride;
use crate::job::meter::Meter;
use crate::schema::records;
use crate::testing::trio::Trio;
use crate::*;

const DAY_SECONDS: u64 = 24 * 3600;
pub(super) const ATTEMPT: AttemptId = AttemptId(7);

pub(super) fn order(order: SlotOrder) -> Change {
    Change::Handover(Epoch(0), HandoverStep::Order(order, Vec::new()))
}

fn import(import: Import) -> Change {
    Change::Handover(Epoch(0), HandoverStep::Import(ATTEMPT, import))
}

pub(super) fn create_table(own: Option<SlotRange>) -> Change {
    let (database, is_settled) = (DatabaseId(0), true);
    order(SlotOrder::Create {
        database,
        own,
        is_settled,
    })
}

fn receive() -> Change {
    order(SlotOrder::Receive {
        slots: SlotRange::ALL,
        from: DatabaseId(1),
        attempt: ATTEMPT,
        number: 1,
        replaces_accounts: true,
    })
}

impl Lone {
    pub(super) fn receiving() -> Self {
        let mut lone = Self::new(CACHE_BYTES);
        lone.must(BOB, create_table(None));
        lone.must(BOB, receive());
        lone
    }

    fn export(&mut self, wanted: Export) -> Exported {
        let now = self.time();
        let found = self.read(|pages| export::query(pages, &wanted, now));
        found.unwrap().finish(|page| self.store.version(page))
    }

    pub(super) fn copy_ann_to(&mut self, target: &mut Self) {
        let (ann, mut from) = (|| address(ANN), Bytes::new());
        let head = loop {
            let Exported::Outline { head, rows, next } = self.export(Export::Outline {
                address: ann(),
                from,
            }) else {
                panic!("no outline");
            };
            for (key, _) in rows {
                let keys = vec![key.clone()];
                let Exported::Rows(mut found) = self.export(Export::Rows {
                    address: ann(),
                    keys,
                }) else {
                    panic!("no rows");
                };
                let row = (key, found.remove(0).map(|it| it.0));
                target.must(BOB, import(Import::Rows(ann(), vec![row])));
            }
            match next {
                Some(next) => from = next,
                None => break head,
            }
        };
        let Exported::UsedIds(used) = self.export(Export::UsedIds) else {
            panic!("no ids");
        };
        target.must(BOB, import(Import::UsedIds(used)));
        target.must(
            BOB,
            import(Import::Adopt {
                address: ann(),
                head,
                again: None,
            }),
        );
        (target.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))).unwrap();
    }

    /// The kinds of key in the graveyard and among the receipts that name Ann.
    fn shared_kinds(&mut self) -> BTreeSet<(usize, u8)> {
        let mut kinds = BTreeSet::new();
        for tree in [1, 2] {
            let keys =
                self.read(|it| records::keys(it, Tree::fixed(tree), KeyRange::all(), usize::MAX));
            let names_her = |key: &Vec<u8>| key.windows(ANN.len()).any(|it| it == ANN.as_bytes());
            kinds.extend(
                keys.unwrap()
                    .into_iter()
                    .filter(names_her)
                    .map(|key| (tree, key[0])),
            );
        }
        kinds
    }
}

#[test]
fn every_kind_of_key_that_names_an_account_in_a_shared_tree_is_made_at_its_target() {
    let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    source.must(ANN, Change::DeleteAccount);
    source.must(ANN, create_accounts([ANN]));
    let inbox = source.open(ANN, INBOX).folder.id;
    let redirect = Redirect {
        id: SendingId([1; 16]),
        cause: [2; 16],
        sender: String::new(),
        to: BOB.into(),
        since_unix_seconds: Some(5),
    };
    let (filings, redirects) = (Vec::new(), vec![redirect]);
    let file = Change::File {
        filings,
        redirects,
        message: message(10),
    };
    let more = [
        file,
        upload(0),
        append_uploaded(1),
        create_folder("a"),
        rename("a", "b"),
    ];
    for change in hiding(inbox, message(10)).into_iter().chain(more) {
        source.must(ANN, change);
    }
    source.tidy();
    source.copy_ann_to(&mut target);
    assert!(source.shared_kinds().len() >= 3);
    assert_eq!(
        target.shared_kinds(),
        source.shared_kinds(),
        "see `handover::import::adopt`"
    );
    assert_eq!(
        target.content(ANN, inbox, 2, 0),
        source.content(ANN, inbox, 2, 0)
    );
}

#[test]
fn hidden_mail_keeps_the_time_that_it_had_left_whichever_database_has_served_longer() {
    for (source_days, target_days) in [(400, 0), (0, 400)] {
        let ((mut source, inbox), mut target) =
            (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
        source.served_seconds = source_days * DAY_SECONDS;
        target.served_seconds = target_days * DAY_SECONDS;
        for change in hiding(inbox, message(10)) {
            source.must(ANN, change);
        }
        source.served_seconds += (HIDDEN_DAYS - 2) * DAY_SECONDS;
        source.copy_ann_to(&mut target);
        let left = [0, 1, 2].map(|days| {
            target.served_seconds += days * DAY_SECONDS;
            target.tidy();
            target.order_destruction();
            let hidden = listed(target.ask(ANN, Query::Hidden { after: None }));
            hidden.first().map(|it| it.seconds_left / DAY_SECONDS)
        });
        assert_eq!(left, [Some(2), Some(1), None]);
    }
}

#[test]
fn an_account_deleted_at_the_source_is_revived_at_the_target_above_its_old_uid_validity() {
    let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    let before = source.validity(INBOX);
    let Ok(Answer::Account(mut locked, was)) = source.ask(ANN, Query::FirstIncarnation) else {
        panic!("no account");
    };
    source.must(ANN, Change::DeleteAccount);
    source.copy_ann_to(&mut target);
    locked.password_hash.clear();
    target.unix_seconds = 1000;
    let revival = target.must(ANN, Change::ReviveAccount { was, locked });
    assert_eq!(revival, Answer::Revival(Revival::Made));
    assert!(target.validity(INBOX).0 > before.0);
}

#[test]
fn a_release_wakes_idlers_repeats_receipts_and_outlives_the_loss_of_their_page() {
    let (mut trio, slots, attempt) = (Trio::new(), SlotRange::ALL, ATTEMPT);
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(BOB, create_table(Some(slots))).unwrap();
    let mut delivery = trio.new_call(ANN, Operation::Change(append(message(10))));
    let saved = trio.call(delivery.clone());
    trio.change(
        BOB,
        order(SlotOrder::Close {
            slots,
            attempt,
            seconds: 60,
        }),
    )
    .unwrap();
    assert_eq!(
        trio.change(ANN, append(message(10))),
        Err(Refusal::NotBegun)
    );
    assert!(trio.ask(ANN, Query::Usage).is_ok());

    let handover = Handover {
        number: 1,
        owner: DatabaseId(5),
        timeline: Epoch(0),
        skips: 0,
        attempt,
        writes: 0,
    };
    let release = HandoverStep::Order(SlotOrder::Release(handover), vec![address(ANN).key()]);
    trio.changed.clear();
    trio.change(BOB, Change::Handover(Epoch(0), release))
        .unwrap();
    assert!(trio.changed.contains(&address(ANN).key()));
    delivery.id.is_retry = true;
    assert!(saved.is_ok() && trio.call(delivery) == saved);
    let moved = Err(Refusal::Moved {
        slots,
        to: Some(handover.owner),
    });
    assert_eq!(trio.change(ANN, append(message(10))), moved);
    assert_eq!(trio.ask("unknown@example.org", Query::Recipient), moved);

    trio.has_grown.set();
    trio.lose(&[Tree::fixed(1).root()]);
    // All three copies have restarted, so they may have forgotten a handover.
    assert_eq!(trio.ask(ANN, Query::Usage), Err(Refusal::NotBegun));
    let settled = trio.change(BOB, order(SlotOrder::Settle));
    assert_eq!(settled, Err(Refusal::Unavailable));
    assert_eq!(trio.ask(ANN, Query::Usage), moved);
}

#[test]
fn an_account_leaves_its_summaries_behind() {
    let ((mut source, inbox), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    source.must(ANN, append(message(10)));
    source.must(
        ANN,
        crate::summaries::tests::save(inbox, 1..=1, text(1, 10)),
    );
    source.copy_ann_to(&mut target);
    let has_some = |mut lone: Lone| {
        lone.read(|pages| crate::summaries::tree_of(pages, &address(ANN)))
            .unwrap()
            .is_some()
    };
    assert_eq!([source, target].map(has_some), [true, false]);
}

#[test]
fn a_target_refuses_a_second_inflow_until_the_first_is_cancelled() {
    let mut target = Lone::receiving();
    assert_eq!(target.change(BOB, receive()), Err(Refusal::StaleHandover));
    target.must(BOB, order(SlotOrder::Cancel(ATTEMPT)));
    target.must(BOB, receive());
}

#[test]
fn an_account_that_arrives_unconverted_is_converted_however_late_its_slot_is_opened() {
    let (mut source, mut target) = (Lone::new(CACHE_BYTES), Lone::receiving());
    source.must(ANN, create_accounts([ANN]));
    source.must(ANN, append(message(10)));
    source.age();
    source.copy_ann_to(&mut target);
    let convert = |lone: &mut Lone| {
        for _ in 0..10 {
            _ = lone
                .write(|pages| {
                    let meter = &mut Meter::with_stride(pages, Stride::USUAL);
                    conversion::step(meter, &|_| false, &mut None)
                })
                .unwrap();
        }
        lone.folder_states(ANN).iter().all(|it| it.is_converted())
    };
    assert!(!convert(&mut target));

    let known = target.read(|pages| table::read(pages)).unwrap().unwrap();
    let (attempt, writes) = (ATTEMPT, known.inflow.unwrap().writes);
    let handover = Handover {
        number: 1,
        owner: DatabaseId(0),
        timeline: Epoch(0),
        skips: 0,
        attempt,
        writes,
    };
    target.must(
        BOB,
        order(SlotOrder::Open {
            handover,
            attempt,
            writes,
        }),
    );
    assert!(convert(&mut target));
}

#[test]
fn the_doubt_about_a_forced_databases_uidvalidities_goes_with_its_slots() {
    let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    source.must(ANN, Change::DeleteAccount);
    source.lead_in(timeline_after(Epoch(1)));
    source.copy_ann_to(&mut target);
    target.must(ANN, create_accounts([ANN]));
    target.transfer(INBOX, super::transfers::KEPT);
    assert_ne!(target.validity(INBOX), super::transfers::KEPT);
}

fn timeline_after(epoch: Epoch) -> Epoch {
    epoch.next_timeline(1_800_000_000).unwrap()
}

#[test]
fn a_third_restore_to_before_a_move_raises_the_uid_validity() {
    let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    let first = timeline_after(Epoch(9));
    source.lead_in(first);
    source.copy_ann_to(&mut target);
    target.lead_in(timeline_after(first));
    assert!(target.validity(INBOX).0 > source.validity(INBOX).0);
    source.lead_in(timeline_after(timeline_after(first)));
    let rose = source.validity(INBOX).0 > target.validity(INBOX).0;
    assert!(rose, "its UIDVALIDITY fell");
}

#[test]
fn tails_stay_packed_and_the_target_closes_their_gaps() {
    let (mut inbox, mut target) = (super::tails::Inbox::new(), Lone::receiving());
    inbox.deliver(96, 2100..14_000);
    inbox.expunge((1..=96).step_by(2));
    inbox.lone.copy_ann_to(&mut target);
    assert!(target.allocated() < 64);
    target.tidy();
    assert!(target.allocated() < 36);
    inbox.lone = target;
    inbox.assert_whole();
}

#[test]
fn a_target_that_is_forced_on_below_its_sources_timeline_repeats_no_uid_validity() {
    let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    let first = timeline_after(Epoch(9));
    source.lead_in(timeline_after(first));
    source.copy_ann_to(&mut target);
    let mut shown = source.validity(INBOX).0;
    for timeline in [first, timeline_after(first)] {
        target.lead_in(timeline);
        assert!(std::mem::replace(&mut shown, target.validity(INBOX).0) < shown);
    }
}

#[test]
fn an_address_that_is_added_again_at_its_target_stays_below_a_later_restore_of_its_source() {
    for (is_deleted_first, is_added_first) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
        let first = timeline_after(Epoch(9));
        source.lead_in(first);
        let mut shown = vec![source.validity(INBOX).0];
        if is_deleted_first {
            source.must(ANN, Change::DeleteAccount);
        }
        source.copy_ann_to(&mut target);
        _ = target.change(ANN, Change::DeleteAccount);
        if is_added_first {
            target.must(ANN, create_accounts([ANN]));
            shown.push(target.validity(INBOX).0);
        }
        target.lead_in(timeline_after(first));
        for _ in 0..2 {
            target.must(ANN, create_accounts([ANN]));
            target.must(ANN, create_folder("a"));
            shown.extend([INBOX, "a"].map(|it| target.validity(it).0));
            target.must(ANN, Change::DeleteAccount);
        }
        source.lead_in(timeline_after(timeline_after(first)));
        source.must(ANN, create_accounts([ANN]));
        shown.push(source.validity(INBOX).0);
        assert!(shown.is_sorted_by(|a, b| a < b), "{shown:?}");
    }
}

#[test]
fn an_account_that_leaves_a_database_leaves_its_lists_for_packing() {
    let (mut inbox, mut target) = (super::tails::Inbox::new(), Lone::receiving());
    inbox.deliver(16, 2100..14_000);
    inbox.expunge([3]);
    inbox.lone.copy_ann_to(&mut target);
    assert!(!target.shared_kinds().is_empty());
    let discard = Import::Discard {
        addresses: vec![address(ANN)],
        only_partial: false,
    };
    target.must(BOB, import(discard));
    assert_eq!(target.shared_kinds(), BTreeSet::new());
}
