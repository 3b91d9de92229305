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
    let attempt = throttle.begin(origin, &account).await?;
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
