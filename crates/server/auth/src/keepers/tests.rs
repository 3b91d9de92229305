use parking_lot::Mutex;

use super::*;

const NODES: u32 = 12;
const SITES: u32 = 3;
const UNKNOWN: Advice = Advice::Hash {
    knows_another: false,
};

#[derive(Default)]
struct Network {
    nodes: BTreeMap<u32, Arc<Keepers>>,
    silent: Option<u32>,
    /// Each message, and then its reply.
    recording: Vec<Vec<u8>>,
    /// What an attacker gives in place of that node's replies.
    forged: BTreeMap<u32, Vec<u8>>,
}

#[derive(Clone, Default)]
struct Cluster(Arc<Mutex<Network>>);

impl Peers for (u32, Cluster) {
    fn me(&self) -> u32 {
        self.0
    }

    fn reachable(&self) -> Vec<u32> {
        self.1.0.lock().nodes.keys().copied().collect()
    }

    fn are_apart(&self, one: u32, other: u32) -> bool {
        one % SITES != other % SITES
    }

    fn ask(&self, node: u32, message: Vec<u8>) -> BoxFuture<'_, Option<Vec<u8>>> {
        Box::pin(async move {
            let is_silent = self.1.0.lock().silent == Some(node);
            sleep(Duration::from_millis(if is_silent { 60_000 } else { 1 })).await;
            let mut network = self.1.0.lock();
            let reply = network.nodes.get(&node)?.respond(&message)?;
            network.recording.extend([message, reply.clone()]);
            Some(network.forged.get(&node).cloned().unwrap_or(reply))
        })
    }
}

impl Cluster {
    fn new() -> Self {
        let cluster = Self::default();
        (0..NODES).for_each(|node| cluster.start(node, 7));
        cluster
    }

    fn start(&self, node: u32, secret: u8) {
        let keepers = Keepers::new(&[secret; 32], (node, self.clone()));
        self.0.lock().nodes.insert(node, keepers);
    }

    fn node(&self, node: u32) -> Arc<Keepers> {
        self.0.lock().nodes[&node].clone()
    }

    fn guess(&self, password: &str) -> Guess {
        self.node(0).guess("hash", password.as_bytes())
    }

    /// The two keepers of the right password, and a node that is neither.
    async fn remember(&self) -> [u32; 3] {
        self.node(0).remember([self.guess("right")]).await;
        let keepers = self.node(0).keepers_of(self.guess("right").subject);
        let other = (1..NODES).find(|node| !keepers.contains(node));
        [keepers[0], keepers[1], other.unwrap()]
    }

    /// Whether it took a hash.
    async fn log_in(&self, node: u32, password: &str) -> bool {
        let (node, guess) = (self.node(node), self.guess(password));
        let must_hash = node.consult(guess).await != Advice::Right;
        if must_hash {
            sleep(Duration::from_millis(40)).await;
            node.settle(guess, (password == "right").then_some(guess));
        }
        must_hash
    }
}

#[tokio::test(start_paused = true)]
async fn logins_on_all_nodes_at_once_share_one_hash_and_guessers_do_not_hold_them_up() {
    let (cluster, began) = (Cluster::new(), Instant::now());
    assert_eq!(cluster.node(3).consult(cluster.guess("x")).await, UNKNOWN);
    let hashed = join_all((0..NODES).map(|node| cluster.log_in(node, "right"))).await;
    assert_eq!(hashed.iter().filter(|&&it| it).count(), 1);
    assert!(began.elapsed() < Duration::from_millis(100));
    for node in 0..NODES {
        assert!(cluster.log_in(node, "wrong").await);
        let other_hash = cluster.node(node).guess(&node.to_string(), b"right");
        assert_eq!(cluster.node(node).consult(other_hash).await, UNKNOWN);
    }
    assert!(began.elapsed() < CLAIM_LIFETIME, "a claim was not released");
}

#[tokio::test(start_paused = true)]
async fn a_claimant_that_never_settles_costs_a_bounded_wait() {
    let (cluster, began) = (Cluster::new(), Instant::now());
    for node in 0..2 {
        let advice = cluster.node(node).consult(cluster.guess("right")).await;
        assert_eq!(advice, UNKNOWN);
    }
    assert!(began.elapsed() <= CLAIM_LIFETIME);
}

#[tokio::test(start_paused = true)]
async fn keepers_may_restart_die_or_fall_silent_one_at_a_time() {
    let cluster = Cluster::new();
    let [first, second, other] = cluster.remember().await;
    let costs_nothing = async || {
        let began = Instant::now();
        assert!(!cluster.log_in(other, "right").await);
        assert!(began.elapsed() < Duration::from_millis(10));
        sleep(Duration::from_secs(1)).await;
    };
    for keeper in [first, second] {
        cluster.0.lock().silent = Some(keeper);
        costs_nothing().await;
        cluster.0.lock().silent = None;
        cluster.start(keeper, 7);
        costs_nothing().await;
    }
    for keeper in [first, second] {
        cluster.0.lock().nodes.remove(&keeper);
        costs_nothing().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_that_is_lost_or_comes_back_empty_takes_no_password_along() {
    for comes_back in [false, true] {
        let cluster = Cluster::new();
        let node = cluster.node(0);
        let guesses = Vec::from_iter((0..100).map(|user| node.guess(&user.to_string(), b"right")));
        node.remember(guesses.clone()).await;
        for lost in (1..NODES).step_by(SITES as usize) {
            cluster.0.lock().nodes.remove(&lost);
            if comes_back {
                cluster.start(lost, 7);
            }
        }
        for guess in guesses {
            assert_eq!(node.consult(guess).await, Advice::Right);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_right_password_is_recalled_no_sooner_than_a_wrong_one() {
    let cluster = Cluster::new();
    let [first, second, other] = cluster.remember().await;
    let recall = async |password| {
        let began = Instant::now();
        let is_right = cluster.node(other).recall(cluster.guess(password)).await;
        (is_right, began.elapsed())
    };
    // This exchanges the keys of the seals.
    recall("first").await;
    for silent in [first, second] {
        cluster.0.lock().silent = Some(silent);
        let round_trip = Duration::from_millis(1);
        assert_eq!(recall("right").await, (true, round_trip));
        assert_eq!(recall("wrong").await, (false, round_trip));
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_shows_no_fingerprint_and_a_replayed_reply_lets_nobody_in() {
    let cluster = Cluster::new();
    let [first, second, other] = cluster.remember().await;
    cluster.0.lock().silent = Some(second);
    assert!(!cluster.log_in(other, "right").await);
    let recording = cluster.0.lock().recording.clone();
    let fingerprint = cluster.guess("right").fingerprint.0;
    assert!(!recording.concat().windows(16).any(|it| it == fingerprint));

    let knows_another = true;
    let wrong = cluster.node(other).consult(cluster.guess("wrong")).await;
    assert_eq!(wrong, Advice::Hash { knows_another });
    for old in recording {
        cluster.0.lock().forged.insert(first, old);
        assert!(cluster.log_in(other, "wrong").await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_without_the_secret_can_teach_nothing() {
    let cluster = Cluster::new();
    let [.., other] = cluster.remember().await;
    cluster.start(other, 8);
    cluster.node(other).remember([cluster.guess("wrong")]).await;
    assert!(cluster.log_in(0, "wrong").await);
    assert!(!cluster.log_in(0, "right").await);
}

#[tokio::test(start_paused = true)]
async fn each_node_keeps_an_even_share() {
    let cluster = Cluster::new();
    let node = cluster.node(0);
    let guesses = (0..24_000).map(|user| node.guess(&user.to_string(), b"right"));
    node.remember(guesses).await;
    assert!((0..NODES).all(|node| (3700..4300).contains(&cluster.node(node).kept())));
}
