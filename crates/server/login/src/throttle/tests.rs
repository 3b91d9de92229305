use std::net::IpAddr;

use candor_auth::keepers::Alone;
use candor_process::random_bytes;
use futures_util::future::join_all;

use super::books::PAIR;
use super::*;

const HASHING: Duration = Duration::from_millis(40);

fn alone(is_enforced: bool) -> Throttle {
    Throttle::new(is_enforced, Keepers::new(&[1; 32], Alone))
}

async fn begin(throttle: &Throttle, from: &str, user: &str) -> Result<Attempt, Denial> {
    let account = format!("{user}@example.test").parse().unwrap();
    let origin = from.parse::<IpAddr>().unwrap().into();
    let attempt = (throttle.begin(origin, &account, false, b"any", async { false })).await?;
    sleep(HASHING).await;
    Ok(attempt)
}

async fn logs_in(throttle: &Throttle, from: &str, user: &str) -> bool {
    begin(throttle, from, user)
        .await
        .map(Attempt::succeed)
        .is_ok()
}

/// How many of a hundred guesses, all made at once, are looked at.
async fn guesses(throttle: &Throttle, who: impl Fn(u32) -> (String, String)) -> u32 {
    let guess = async |(from, user): (String, String)| {
        let attempt = begin(throttle, &from, &user).await;
        u32::from(
            attempt
                .map(|it| it.fail(random_bytes::<16>().into()))
                .is_ok(),
        )
    };
    join_all((0..100).map(who).map(guess)).await.iter().sum()
}

async fn guesses_at_ann(throttle: &Throttle, from: &str) -> u32 {
    guesses(throttle, |_| (from.into(), "ann".into())).await
}

#[tokio::test(start_paused = true)]
async fn parallel_connections_win_no_guesses_and_time_gives_them_back() {
    let throttle = alone(true);
    assert_eq!(guesses_at_ann(&throttle, "192.0.2.1").await, PAIR.credit);
    assert!(!logs_in(&throttle, "::ffff:192.0.2.1", "ann").await);
    sleep(PAIR.repayment * 2).await;
    assert_eq!(guesses_at_ann(&throttle, "192.0.2.1").await, 2);
    assert!(throttle.ledger.own.lock().holds_nothing());
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_is_abandoned_counts() {
    let throttle = alone(true);
    for _ in 0..PAIR.credit {
        drop(begin(&throttle, "192.0.2.1", "ann").await.unwrap());
    }
    assert!(!logs_in(&throttle, "192.0.2.1", "ann").await);
}

#[tokio::test(start_paused = true)]
async fn a_whole_ipv6_network_is_one_origin_but_its_regulars_still_get_in() {
    let throttle = alone(true);
    assert!(logs_in(&throttle, "2001:db8::1", "ann").await);
    let spray = |number| (format!("2001:db8::{number}:1"), format!("user{number}"));
    assert_eq!(guesses(&throttle, spray).await, ORIGIN.credit);
    assert!(!logs_in(&throttle, "2001:db8::1", "bob").await);
    assert!(logs_in(&throttle, "2001:db8::1", "ann").await);
    assert!(logs_in(&throttle, "2001:db8:0:1::1", "bob").await);
}

#[tokio::test(start_paused = true)]
async fn an_attack_from_many_origins_is_slowed_and_does_not_lock_the_owner_out() {
    let throttle = alone(true);
    let mut allowed = Vec::new();
    for number in 1..=5 {
        allowed.push(guesses_at_ann(&throttle, &format!("192.0.2.{number}")).await);
    }
    assert_eq!(allowed, [10, 10, 2, 2, 2]);
    let owner = begin(&throttle, "198.51.100.1", "ann").await.unwrap();
    assert_eq!(owner.rank, Rank::FIRST);
}

#[tokio::test(start_paused = true)]
async fn neither_a_crowd_of_right_logins_nor_one_stale_password_is_throttled() {
    let throttle = alone(true);
    let users = Vec::from_iter((0..200).map(|number| format!("user{}", number % 50)));
    let crowd = users
        .iter()
        .map(|user| logs_in(&throttle, "192.0.2.1", user));
    assert_eq!(join_all(crowd).await, [true; 200]);
    for _ in 0..100 {
        let attempt = begin(&throttle, "192.0.2.1", "ann").await;
        attempt.unwrap().fail([7; 16].into());
    }
}

#[tokio::test(start_paused = true)]
async fn switched_off_it_refuses_nobody_but_still_ranks() {
    let throttle = alone(false);
    assert_eq!(guesses_at_ann(&throttle, "192.0.2.1").await, 100);
    assert!(begin(&throttle, "192.0.2.1", "bob").await.unwrap().rank > Rank::FIRST);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_goes_before_a_neighbour_who_guesses_at_a_familiar_account() {
    let throttle = alone(false);
    assert!(logs_in(&throttle, "192.0.2.1", "ann").await);
    guesses_at_ann(&throttle, "192.0.2.1").await;
    let guesser = begin(&throttle, "192.0.2.1", "ann").await.unwrap();
    assert!(begin(&throttle, "192.0.2.1", "bob").await.unwrap().rank < guesser.rank);
}

#[tokio::test(start_paused = true)]
async fn slow_logins_of_regulars_neither_delay_a_newcomer_nor_win_strangers_more_guesses() {
    let (throttle, mut undecided) = (alone(true), Vec::new());
    for regular in (0..ORIGIN.credit).map(|number| format!("regular{number}")) {
        assert!(logs_in(&throttle, "192.0.2.1", &regular).await);
        undecided.push(begin(&throttle, "192.0.2.1", &regular).await.unwrap());
    }
    let began = Instant::now();
    assert!(logs_in(&throttle, "192.0.2.1", "ann").await);
    assert_eq!(began.elapsed(), HASHING);
    let spray = |number| ("192.0.2.1".into(), format!("user{number}"));
    assert_eq!(guesses(&throttle, spray).await, ORIGIN.credit);
    undecided.into_iter().for_each(Attempt::succeed);
    assert!(throttle.ledger.own.lock().holds_nothing());
}

#[tokio::test(start_paused = true)]
async fn only_so_many_different_guesses_are_free_to_repeat() {
    let mut recent = RecentGuesses::new();
    let mut new_ones = |count: usize| {
        let is_new = |&it: &usize| recent.note(Key(1), [it as u8; 16].into());
        (0..count).filter(is_new).count()
    };
    let most = super::guesses::MAX_PER_PAIR;
    assert_eq!(
        [most, most, most + 1, 1].map(&mut new_ones),
        [most, 0, 1, 1]
    );
}
