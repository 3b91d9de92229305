//! The two ends by themselves, on a clock that skips every wait.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use candor_mail::{AccountKey, Refusal};
use candor_replica::NodeId;
use tokio::time::{sleep, timeout};

use crate::push::interests::SPARE_INTERESTS;
use crate::push::lookouts::{Bell, LONGEST_SILENCE, LONGEST_TURN, TURNS};
use crate::push::{Interest, Interests, Lookouts, Recipient};

const ANN: AccountKey = AccountKey(1);
const BOB: AccountKey = AccountKey(2);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

async fn has_rung(bell: &mut Bell) -> bool {
    timeout(Duration::from_secs(1), bell.rung()).await.is_ok()
}

#[test]
fn a_change_uses_up_the_interests_in_its_account_alone() {
    let mut interests = Interests::default();
    let (direct, relayed) = (
        Recipient::direct(ONE),
        Recipient {
            node: ONE,
            hop: TWO,
        },
    );
    for (account, recipient) in [(ANN, direct), (ANN, direct), (ANN, relayed), (BOB, direct)] {
        interests.add(account, recipient, Interest { accounts: 2 });
    }
    assert_eq!(Vec::from_iter(interests.take(ANN)), [direct, relayed]);
    assert_eq!((interests.take(ANN).count(), interests.count()), (0, 1));
}

#[test]
fn leftover_interests_are_bounded_and_cost_other_nodes_nothing() {
    let (mut interests, few) = (Interests::default(), Interest { accounts: 3 });
    interests.add(ANN, Recipient::direct(TWO), few);
    let mut told = Vec::new();
    for number in 0..10 * SPARE_INTERESTS as u64 {
        told.extend(interests.add(AccountKey(number), Recipient::direct(ONE), few));
        assert!(interests.count() <= 1 + 2 * few.accounts + SPARE_INTERESTS);
    }
    assert_eq!(told, [Recipient::direct(ONE); 9]);
    assert_eq!(
        Vec::from_iter(interests.take(ANN)),
        [Recipient::direct(TWO)]
    );
}

#[tokio::test(start_paused = true)]
async fn a_ring_during_a_read_is_kept_and_one_before_it_is_not() {
    let lookouts = Lookouts::new();
    let mut bell = lookouts.bell(ANN);
    lookouts.hint(ANN);
    bell.read(async { Ok(()) }).await.unwrap();
    assert!(!has_rung(&mut bell).await);
    let overtaken = async {
        lookouts.hint(ANN);
        Ok(())
    };
    bell.read(overtaken).await.unwrap();
    assert!(has_rung(&mut bell).await);
}

#[tokio::test(start_paused = true)]
async fn only_the_sessions_that_are_concerned_are_woken() {
    let lookouts = Lookouts::new();
    let [mut ann, mut other_ann, leaving_ann, mut bob] =
        [ANN, ANN, ANN, BOB].map(|it| lookouts.bell(it));
    drop(leaving_ann);
    assert_eq!(lookouts.interest(ONE).accounts, 2);
    lookouts.hint(ANN);
    lookouts.doubt_hop(TWO);
    assert!(has_rung(&mut ann).await && has_rung(&mut other_ann).await);
    assert!(!has_rung(&mut bob).await);
    lookouts.doubt_hop(ONE);
    assert!(has_rung(&mut bob).await);
    drop((ann, other_ann, bob));
    assert_eq!(lookouts.interest(ONE).accounts, 0);
}

#[tokio::test(start_paused = true)]
async fn a_session_that_hears_nothing_reads_again_in_the_end() {
    let mut bell = Lookouts::new().bell(ANN);
    for _ in 0..2 {
        let began = tokio::time::Instant::now();
        timeout(2 * LONGEST_SILENCE, bell.rung()).await.unwrap();
        assert!(began.elapsed() >= LONGEST_SILENCE);
        bell.read(async { Ok(()) }).await.unwrap();
    }
}

/// Sessions that each read once when they are woken, and never get an answer.
fn hanging_readers(lookouts: &Arc<Lookouts>, count: u64) -> Arc<AtomicUsize> {
    let begun = Arc::new(AtomicUsize::new(0));
    for number in 0..count {
        let (mut bell, begun) = (lookouts.bell(AccountKey(number)), begun.clone());
        tokio::spawn(async move {
            bell.rung().await;
            let call = async {
                begun.fetch_add(1, Relaxed);
                pending::<Result<(), Refusal>>().await
            };
            bell.read(call).await
        });
    }
    begun
}

#[tokio::test(start_paused = true)]
async fn after_a_doubt_sessions_read_in_turn_but_a_hint_or_a_stuck_read_does_not_wait() {
    let lookouts = Lookouts::new();
    let begun = hanging_readers(&lookouts, 1000);
    lookouts.doubt();
    sleep(LONGEST_TURN / 2).await;
    assert_eq!(begun.load(Relaxed), TURNS);

    let mut hinted = lookouts.bell(AccountKey(1000));
    lookouts.hint(AccountKey(1000));
    hinted.rung().await;
    let read = timeout(Duration::ZERO, hinted.read(async { Ok(()) }));
    assert_eq!(read.await, Ok(Ok(())));

    sleep(LONGEST_TURN).await;
    assert_eq!(begun.load(Relaxed), 2 * TURNS);
}
