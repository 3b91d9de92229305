//! Several nodes' throttles, joined by a network in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering};

use candor_auth::keepers::Peers;
use candor_process::random_bytes;
use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;

use super::books::{HOLD_LIFETIME, PAIR};
use super::*;

const NODES: u32 = 20;
const LATENCY: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Network {
    keepers: Mutex<BTreeMap<u32, Arc<Keepers>>>,
    /// They still count as reachable.
    hung: Mutex<BTreeSet<u32>>,
    messages: AtomicUsize,
}

struct Port(u32, Arc<Network>);

impl Peers for Port {
    fn me(&self) -> u32 {
        self.0
    }

    fn reachable(&self) -> Vec<u32> {
        (0..NODES).collect()
    }

    fn ask(&self, node: u32, message: Vec<u8>) -> BoxFuture<'_, Option<Vec<u8>>> {
        Box::pin(async move {
            self.1.messages.fetch_add(1, Ordering::Relaxed);
            sleep(LATENCY).await;
            if [node, self.0]
                .iter()
                .any(|it| self.1.hung.lock().contains(it))
            {
                std::future::pending::<()>().await;
            }
            self.1.keepers.lock()[&node].respond(&message)
        })
    }
}

fn cluster() -> (Arc<Network>, Vec<Throttle>) {
    let network = Arc::<Network>::default();
    let throttles = Vec::from_iter((0..NODES).map(|node| {
        let keepers = Keepers::new(&[1; 32], Port(node, network.clone()));
        network.keepers.lock().insert(node, keepers.clone());
        Throttle::new(true, keepers)
    }));
    (network, throttles)
}

async fn begin(throttle: &Throttle, user: &str) -> Result<Attempt, Denial> {
    let account = format!("{user}@example.test").parse().unwrap();
    let origin = IpAddr::from([192, 0, 2, 1]).into();
    let attempt = (throttle.begin(origin, &account, false, b"any", async { false })).await?;
    sleep(40 * LATENCY).await;
    Ok(attempt)
}

/// How many of a hundred guesses are looked at, made at once and spread over the nodes.
async fn guesses(nodes: &[Throttle], user: impl Fn(usize) -> String) -> u32 {
    let guess = async |number| {
        let attempt = begin(&nodes[number % nodes.len()], &user(number)).await;
        u32::from((attempt.map(|it| it.fail(random_bytes::<16>().into()))).is_ok())
    };
    join_all((0..100).map(guess)).await.iter().sum()
}

#[tokio::test(start_paused = true)]
async fn more_nodes_win_no_guesses() {
    assert_eq!(guesses(&cluster().1, |_| "ann".into()).await, PAIR.credit);
    let sprayed = guesses(&cluster().1, |number| format!("user{number}")).await;
    assert_eq!(sprayed, ORIGIN.credit);
}

#[tokio::test(start_paused = true)]
async fn a_regular_and_a_stale_password_are_known_on_every_node() {
    let (_, nodes) = cluster();
    begin(&nodes[0], "ann").await.unwrap().succeed();
    for node in nodes.iter().chain(&nodes) {
        begin(node, "bob").await.unwrap().fail([7; 16].into());
    }
    guesses(&nodes, |number| format!("user{number}")).await;
    for node in &nodes {
        begin(node, "ann").await.unwrap().succeed();
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_keepers_hang_lets_users_in_and_counts_for_itself() {
    let (network, nodes) = cluster();
    network.hung.lock().extend(1..NODES);
    begin(&nodes[0], "bob").await.unwrap().succeed();
    assert_eq!(guesses(&nodes[..1], |_| "ann".into()).await, PAIR.credit);
}

#[tokio::test(start_paused = true)]
async fn the_holds_of_a_node_that_died_lock_nobody_out() {
    let (_, nodes) = cluster();
    for _ in 0..PAIR.credit {
        std::mem::forget(begin(&nodes[0], "ann").await.unwrap());
    }
    let began = Instant::now();
    begin(&nodes[1], "ann").await.unwrap().succeed();
    assert!((HOLD_LIFETIME / 2..HOLD_LIFETIME * 2).contains(&began.elapsed()));
}

#[tokio::test(start_paused = true)]
async fn a_login_takes_four_messages_however_many_nodes_there_are() {
    let (network, nodes) = cluster();
    let mut counts = Vec::new();
    // The first also exchanges the keys of the seals.
    for _ in 0..2 {
        begin(&nodes[0], "ann").await.unwrap().succeed();
        sleep(10 * LATENCY).await;
        counts.push(network.messages.swap(0, Ordering::Relaxed));
    }
    assert!((1..=4).contains(&counts[1]), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_regulars_login_asks_one_keeper_and_its_failure_still_counts_against_its_origin() {
    let (network, nodes) = cluster();
    for node in nodes.iter().chain(&nodes) {
        begin(node, "ann").await.unwrap().succeed();
        sleep(10 * LATENCY).await;
    }
    for node in &nodes {
        network.messages.store(0, Ordering::Relaxed);
        begin(node, "ann").await.unwrap().succeed();
        sleep(10 * LATENCY).await;
        assert!(network.messages.load(Ordering::Relaxed) <= 2);
    }
    begin(&nodes[0], "ann").await.unwrap().fail([7; 16].into());
    sleep(10 * LATENCY).await;
    let sprayed = guesses(&nodes, |number| format!("user{number}")).await;
    assert_eq!(sprayed, ORIGIN.credit - 1);
}

/// A first login of that user, with the password that all users have.
async fn stranger(
    nodes: &[Throttle],
    user: usize,
    is_known_right: bool,
) -> Result<Attempt, Denial> {
    let throttle = &nodes[user % nodes.len()];
    let account = format!("user{user}@example.test").parse().unwrap();
    let origin = IpAddr::from([192, 0, 2, 1]).into();
    let attempt = throttle.begin(origin, &account, false, b"common", async { is_known_right });
    let attempt = throttle.admit_password(attempt.await?, b"common").await?;
    sleep(40 * LATENCY).await;
    Ok(attempt)
}

/// As the clients of a lost site are, whose accounts' keepers went with it.
#[tokio::test(start_paused = true)]
async fn a_crowd_of_strangers_with_a_right_password_does_not_queue_for_credit() {
    const USERS: usize = 3000;
    let ((network, nodes), began) = (cluster(), Instant::now());
    let log_in = async |user| stranger(&nodes, user, true).await.unwrap().succeed();
    join_all((0..USERS).map(log_in)).await;
    let (took, messages) = (began.elapsed(), network.messages.load(Ordering::Relaxed));
    // Three questions, and as many again for the keys of the seals.
    assert!(
        took < 50 * LATENCY && messages <= 6 * USERS,
        "{took:?}, {messages} messages"
    );
    sleep(10 * LATENCY).await;
    assert!(nodes.iter().all(|it| it.ledger.own.lock().holds_nothing()));
}

#[tokio::test(start_paused = true)]
async fn a_right_password_behind_too_many_guesses_is_refused_though_it_is_known() {
    for (guesses, outcome) in [
        (ORIGIN.credit - 1, Ok(())),
        (ORIGIN.credit, Err(Denial::Throttled)),
    ] {
        let (_, nodes) = cluster();
        let guess = async |user| {
            let attempt = stranger(&nodes, user as usize, false).await;
            attempt.unwrap().fail(random_bytes::<16>().into());
        };
        // It comes while all those are undecided.
        let right = async {
            sleep(10 * LATENCY).await;
            stranger(&nodes, 100, true).await.map(Attempt::succeed)
        };
        let (_, found) = tokio::join!(join_all((0..guesses).map(guess)), right);
        assert_eq!(found, outcome);
    }
}

/// Such a refusal is free, so a difference would let one password be tried at any number of accounts.
#[tokio::test(start_paused = true)]
async fn a_barred_password_is_refused_as_quickly_if_it_is_wrong_as_if_it_is_right() {
    let (_, nodes) = cluster();
    let begin = async |host: u32, user: u32, password: &[u8], is_known_right| {
        let account = format!("user{user}@example.test").parse().unwrap();
        let origin = IpAddr::from([192, 0, 2, host as u8]).into();
        let attempt = nodes[0].begin(origin, &account, false, password, async { is_known_right });
        nodes[0].admit_password(attempt.await?, password).await
    };
    for number in 1..=ORIGIN.credit {
        drop(begin(number, number, b"common", false).await.unwrap());
    }
    // This leaves the guesser one credit.
    for number in 1..ORIGIN.credit {
        drop(begin(0, number, &[number as u8], false).await.unwrap());
    }
    sleep(10 * LATENCY).await;
    let time_for_burst = async |is_known_right| {
        let (began, guess) = (Instant::now(), |_| begin(0, 0, b"common", is_known_right));
        for found in join_all((0..PAIR.credit).map(guess)).await {
            assert_eq!(found.err(), Some(Denial::Throttled));
        }
        let took = began.elapsed();
        sleep(10 * LATENCY).await;
        took
    };
    // This exchanges the keys of the seals.
    time_for_burst(true).await;
    assert_eq!(time_for_burst(false).await, time_for_burst(true).await);
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_for_credit_takes_few_messages() {
    let ((network, nodes), mut undecided) = (cluster(), Vec::new());
    for _ in 0..PAIR.credit {
        undecided.push(begin(&nodes[0], "ann").await.unwrap());
    }
    network.messages.store(0, Ordering::Relaxed);
    begin(&nodes[1], "ann").await.unwrap().succeed();
    assert!((10..40).contains(&network.messages.load(Ordering::Relaxed)));
}
