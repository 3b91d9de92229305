use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use candor_mail::*;
use candor_protocol::intake::{Budget, Intake, Saved, Target};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::service::{Service, message, settle, user};

fn prefix(number: usize) -> String {
    format!("Delivered-To: {}\r\n", user(number))
}

fn intake(
    service: &Service,
    budget: &Budget,
    users: impl Iterator<Item = usize>,
) -> Intake<Service> {
    let target = |number| Target {
        may_be_redirected: false,
        shares_with: None,
        incarnation: None,
        account: user(number),
        folder: INBOX.into(),
        prefix: prefix(number).into(),
        flags: Flags::default(),
        date: InternalDate {
            unix_seconds: 0,
            zone_minutes: 0,
        },
        watch: None,
    };
    Intake::new(service.clone(), budget.clone(), users.map(target).collect())
}

async fn save(mut intake: Intake<Service>, message: &[u8]) -> Vec<Result<Saved, Refusal>> {
    for slice in message.chunks(50_001) {
        intake.write(slice).await;
        tokio::task::yield_now().await;
    }
    intake.finish().await
}

fn holds(service: &Service, number: usize, message: &[u8]) -> bool {
    service.inbox(number) == [[prefix(number).as_bytes(), message].concat()]
}

fn smallest_budget() -> Budget {
    Budget::new(0, Duration::from_secs(30))
}

#[tokio::test(start_paused = true)]
async fn only_a_message_longer_than_a_piece_is_uploaded() {
    for (bytes, changes) in [
        (100, &["append"][..]),
        (PIECE_BYTES, &["append"]),
        (PIECE_BYTES + 1, &["upload", "append"]),
        (3 * PIECE_BYTES, &["upload", "upload", "append"]),
    ] {
        let (service, message) = (Service::with_users(2), message(bytes));
        let results = save(intake(&service, &Budget::default(), 0..2), &message).await;
        settle().await;
        for (number, result) in results.into_iter().enumerate() {
            assert_eq!(result.unwrap().uid, Uid(1));
            assert_eq!(service.changes(number), changes);
            assert!(holds(&service, number, &message));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn targets_share_each_piece_and_only_some_are_served_at_once() {
    let service = Service::with_users(20);
    let message = message(PIECE_BYTES + 1);
    let mut intake = intake(&service, &Budget::default(), 0..20);
    intake.write(&message).await;
    settle().await;
    let record = service.record.lock().unwrap();
    assert_eq!((record.changes.len(), record.most_at_once), (20, 8));
    let place = |(_, change): &(_, Change)| match change {
        Change::Upload { piece, .. } => piece.as_ptr(),
        _ => panic!("not an upload"),
    };
    assert!(
        record
            .changes
            .iter()
            .all(|it| place(it) == place(&record.changes[0]))
    );
}

#[tokio::test(start_paused = true)]
async fn a_target_that_fails_is_abandoned_and_the_others_go_on() {
    let service = Service::with_users(3).failing(|request| match &request.operation {
        Operation::Change(Change::Upload { offset: 1.., .. }) if request.account == user(0) => {
            Some(Refusal::Unavailable)
        }
        Operation::Change(Change::Append { .. }) if request.account == user(2) => {
            Some(Refusal::OverQuota)
        }
        _ => None,
    });
    let message = message(3 * PIECE_BYTES + 7);
    let results = save(intake(&service, &Budget::default(), 0..3), &message).await;
    settle().await;
    let errors: Vec<_> = results.into_iter().map(Result::err).collect();
    assert_eq!(
        errors,
        [Some(Refusal::Unavailable), None, Some(Refusal::OverQuota)]
    );
    assert_eq!(service.changes(0), ["upload", "upload", "abandon"]);
    assert_eq!(service.changes(2)[3..], ["append", "abandon"]);
    assert!(service.inbox(0).is_empty() && holds(&service, 1, &message));
}

/// The piece at that place is refused so many times.
fn refusing_a_piece(place: usize, times: usize) -> Service {
    let sendings = AtomicUsize::new(0);
    Service::with_users(1).failing(move |request| match request.operation {
        Operation::Change(Change::Upload { offset, .. }) => {
            let is_meant = offset == (place * PIECE_BYTES) as u64;
            (is_meant && sendings.fetch_add(1, Relaxed) < times).then_some(Refusal::Unavailable)
        }
        _ => None,
    })
}

#[tokio::test(start_paused = true)]
async fn two_pieces_are_under_way_and_one_that_came_too_soon_is_sent_again() {
    let message = message(8 * PIECE_BYTES + 7);
    for place in 2..8 {
        let service = refusing_a_piece(place, 1);
        let results = save(intake(&service, &Budget::default(), 0..1), &message).await;
        assert!(
            results[0].is_ok() && holds(&service, 0, &message),
            "{place}"
        );
        assert_eq!(service.record.lock().unwrap().most_at_once, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_piece_that_stays_refused_ends_the_upload_with_the_one_behind_it() {
    for place in 0..8 {
        let (service, budget) = (refusing_a_piece(place, usize::MAX), Budget::default());
        let (free, message) = (budget.free_bytes(), message(8 * PIECE_BYTES + 7));
        let results = save(intake(&service, &budget, 0..1), &message).await;
        settle().await;
        assert_eq!(results, [Err(Refusal::Unavailable)]);
        let changes = service.changes(0);
        assert!(
            changes.contains(&"abandon") && changes.len() <= place + 5,
            "{changes:?}"
        );
        assert!(service.inbox(0).is_empty());
        assert_eq!(budget.free_bytes(), free);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_intake_saves_nothing_and_frees_everything() {
    let (service, budget) = (Service::with_users(1), Budget::default());
    let free = budget.free_bytes();
    let mut intake = intake(&service, &budget, 0..1);
    intake.write(&message(10 * PIECE_BYTES)).await;
    assert_eq!(free - budget.free_bytes(), 3 * PIECE_BYTES);
    drop(intake);
    settle().await;
    assert_eq!(service.changes(0)[8..], ["upload", "abandon"]);
    assert!(service.inbox(0).is_empty());
    assert_eq!(budget.free_bytes(), free);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_sender_soon_holds_nothing() {
    for (bytes, uploads) in [(100, 0), (20_000, 1), (PIECE_BYTES + 100, 1)] {
        let (service, budget) = (Service::with_users(1), Budget::default());
        let free = budget.free_bytes();
        let mut intake = intake(&service, &budget, 0..1);
        intake.write(&message(bytes)).await;
        intake.wait_for(sleep(Duration::from_secs(2))).await;
        assert_eq!(budget.free_bytes(), free);
        assert_eq!(service.changes(0).len(), uploads);
        assert!(intake.finish().await[0].is_ok() && holds(&service, 0, &message(bytes)));
    }
}

#[tokio::test(start_paused = true)]
async fn one_account_takes_only_its_share_and_another_does_not_wait() {
    let service = Service::with_users(2);
    let budget = Budget::new(64 * PIECE_BYTES, Duration::from_secs(30));
    let mut crowd = JoinSet::new();
    for _ in 0..100 {
        let mut intake = intake(&service, &budget, 0..1);
        crowd.spawn(async move {
            intake.write(&message(PIECE_BYTES)).await;
            std::future::pending::<()>().await;
        });
    }
    settle().await;
    assert_eq!(budget.free_bytes(), 60 * PIECE_BYTES);
    let results = save(intake(&service, &budget, 1..2), &message(3 * PIECE_BYTES)).await;
    assert!(results[0].is_ok());
}

#[tokio::test(start_paused = true)]
async fn an_accounts_own_mail_holds_up_none_that_is_for_others_too() {
    let service = Service::with_users(2);
    let budget = Budget::new(64 * PIECE_BYTES, Duration::from_secs(30));
    let mut holders = [(); 4].map(|()| intake(&service, &budget, 0..1));
    for holder in &mut holders {
        holder.write(&message(PIECE_BYTES)).await;
    }
    let results = save(intake(&service, &budget, 0..2), &message(200_000)).await;
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn many_part_filled_messages_all_get_through_a_small_budget() {
    let (service, budget) = (Service::with_users(30), smallest_budget());
    let mut senders = JoinSet::new();
    for number in 0..30 {
        let intake = intake(&service, &budget, number..number + 1);
        senders.spawn(async move { save(intake, &message(PIECE_BYTES * 3 / 2)).await });
    }
    assert!(senders.join_all().await.concat().iter().all(Result::is_ok));
    let message = message(PIECE_BYTES * 3 / 2);
    assert!((0..30).all(|number| holds(&service, number, &message)));
    assert_eq!(budget.free_bytes(), 2 * PIECE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn waiting_too_long_for_memory_ends_in_try_again() {
    let (service, budget) = (Service::with_users(1), smallest_budget());
    let mut holders = [0, 1].map(|_| intake(&service, &budget, 0..1));
    for holder in &mut holders {
        holder.write(&message(PIECE_BYTES)).await;
    }
    let start = tokio::time::Instant::now();
    let results = save(intake(&service, &budget, 0..1), &message(200_000)).await;
    assert_eq!(results, [Err(Refusal::Unavailable)]);
    assert_eq!(start.elapsed().as_secs(), 30);
    assert!(service.changes(0).is_empty());
}
