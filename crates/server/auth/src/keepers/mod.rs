//! Remembers for the whole cluster which passwords were right, so that each is hashed once.
//!
//! Each stored hash has two *keepers*: nodes that hold, in memory alone, a fingerprint of the
//! password that fits it. They follow from the hash, and not from where its database is active.
//! That a password fits a hash stays true for ever, so nothing is ever revoked. Every message may
//! be lost, at the price of one more hash.
//!
//! The throttle's debts have keepers too, as do the keys of TLS tickets. Their messages travel under the same seals.

mod keeper;
mod seal;
#[cfg(test)]
mod tests;
mod tickets;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::time::{Instant, sleep, timeout};

use keeper::{CLAIM_LIFETIME, Finding, Keeper, Message};
use seal::Seals;

const KEEPERS_PER_HASH: usize = 2;
const KEEPER_REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// Longer, since a keeper that is given up on lets more guesses through.
const DEBT_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// About one hash. It doubles, so that a long wait takes few messages.
const FIRST_CLAIM_POLL: Duration = Duration::from_millis(20);
const GUESSES_PER_MESSAGE: usize = 2000;

/// The nodes of the cluster, by id.
pub trait Peers: Send + Sync + 'static {
    fn me(&self) -> u32;
    /// With this one.
    fn reachable(&self) -> Vec<u32>;
    /// Whether both are known to have a site, and not the same.
    fn are_apart(&self, _: u32, _: u32) -> bool {
        false
    }
    /// Takes `message` to [`Keepers::respond`] on that node. It need not be kept secret or whole.
    fn ask(&self, node: u32, message: Vec<u8>) -> BoxFuture<'_, Option<Vec<u8>>>;
}

/// Stands for a stored hash. If two share one, they only displace each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subject(u64);

/// Stands for a stored hash and a password. It is quick to compute, so it must never reach a disk,
/// a log or an open link.
#[derive(Clone, Copy, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

/// A password that is tried against a stored hash.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Guess {
    pub subject: Subject,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Advice {
    Right,
    /// Hash it, and then call [`Keepers::settle`].
    Hash {
        /// The right password would have got [`Advice::Right`].
        knows_another: bool,
    },
}

/// Answers a message about debts or tickets. It is called on the link's task, and must not wait.
pub type Responder = Box<dyn Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync>;

#[derive(Serialize, Deserialize)]
enum Topic {
    Passwords(Message),
    Debts(Vec<u8>),
    TicketKeys(Vec<u8>),
}

pub struct Keepers {
    key: [u8; 32],
    peers: Box<dyn Peers>,
    seals: Seals,
    own: Keeper,
    debts: OnceLock<Responder>,
    ticket_keys: OnceLock<Responder>,
}

impl Keepers {
    /// All nodes have the same `secret`.
    pub fn new(secret: &[u8; 32], peers: impl Peers) -> Arc<Self> {
        Arc::new(Self {
            key: blake3::derive_key("candor password fingerprint 1", secret),
            peers: Box::new(peers),
            seals: Seals::new(secret),
            own: Keeper::new(),
            debts: OnceLock::new(),
            ticket_keys: OnceLock::new(),
        })
    }

    pub fn guess(&self, stored: &str, password: &[u8]) -> Guess {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&(stored.len() as u64).to_le_bytes());
        hasher.update(stored.as_bytes());
        let (mut subject, mut fingerprint) = ([0; 8], [0; 16]);
        hasher.finalize_xof().fill(&mut subject);
        // Without the colon, the subject would be part of the empty password's fingerprint.
        hasher.update(b":").update(password);
        hasher.finalize_xof().fill(&mut fingerprint);
        Guess {
            subject: Subject(u64::from_le_bytes(subject)),
            fingerprint: Fingerprint(fingerprint),
        }
    }

    /// Waits a while if another login is hashing the same guess, on any node.
    pub async fn consult(self: &Arc<Self>, guess: Guess) -> Advice {
        let (deadline, mut pause) = (Instant::now() + CLAIM_LIFETIME, FIRST_CLAIM_POLL);
        let mut knows_another = false;
        loop {
            let findings = self.ask_keepers(guess).await;
            if findings.iter().any(|it| it.is_right) {
                return Advice::Right;
            }
            knows_another |= findings.iter().any(|it| it.knows_another);
            if !findings.iter().any(|it| it.is_claimed) || Instant::now() + pause > deadline {
                return Advice::Hash { knows_another };
            }
            sleep(pause).await;
            pause *= 2;
        }
    }

    /// Whether the first keeper to know a password for that hash knows this one. It changes nothing, and
    /// takes the same time for every guess.
    pub async fn recall(&self, guess: Guess) -> bool {
        let claims = false;
        let ask = |keeper| self.ask(keeper, Message::Check { guess, claims });
        let keepers = self.keepers_of(guess.subject).into_iter();
        let mut asked: FuturesUnordered<_> = keepers.map(ask).collect();
        while let Some(finding) = asked.next().await {
            if let Some(finding) = finding.filter(|it| it.is_right || it.knows_another) {
                return finding.is_right;
            }
        }
        false
    }

    /// Ends the claim on `guess`, in the background. `right` is what its hashing has proved.
    pub fn settle(self: &Arc<Self>, guess: Guess, right: Option<Guess>) {
        let this = self.clone();
        tokio::spawn(async move {
            this.remember(right).await;
            // Remembering a guess ends its claim.
            if right.is_none_or(|right| right.fingerprint != guess.fingerprint) {
                let first = this.keepers_of(guess.subject)[0];
                this.ask(first, Message::Release(guess)).await;
            }
        });
    }

    /// Tells their keepers that these are right.
    pub async fn remember(&self, right: impl IntoIterator<Item = Guess>) {
        let mut by_keeper = BTreeMap::<_, Vec<_>>::new();
        for guess in right {
            for keeper in self.keepers_of(guess.subject) {
                by_keeper.entry(keeper).or_default().push(guess);
            }
        }
        let tell = async |(keeper, guesses): (u32, Vec<Guess>)| {
            for batch in guesses.chunks(GUESSES_PER_MESSAGE) {
                self.ask(keeper, Message::Remember(batch.to_vec())).await;
            }
        };
        join_all(by_keeper.into_iter().map(tell)).await;
    }

    /// To a message from another node. It never waits.
    pub fn respond(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        self.seals
            .respond(sealed, |topic| match postcard::from_bytes(topic).ok()? {
                Topic::Passwords(message) => postcard::to_stdvec(&self.own.handle(message)).ok(),
                Topic::Debts(message) => self.debts.get()?(&message),
                Topic::TicketKeys(list) => self.ticket_keys.get()?(&list),
            })
    }

    /// # Panics
    /// If called twice.
    pub fn serve_debts(&self, keeper: Responder) {
        assert!(self.debts.set(keeper).is_ok(), "a node has one throttle");
    }

    /// The same on every node, and unknown to clients.
    pub fn debt_key(&self, debtor: &str) -> u64 {
        self.guess(debtor, b"").subject.0
    }

    /// `None` if it is this node.
    pub fn remote_keeper_of_debts(&self, key: u64) -> Option<u32> {
        Some(self.keepers_of(Subject(key))[0]).filter(|&it| it != self.peers.me())
    }

    pub async fn ask_about_debts(&self, keeper: u32, message: Vec<u8>) -> Option<Vec<u8>> {
        self.exchange(keeper, Topic::Debts(message), DEBT_REPLY_TIMEOUT)
            .await
    }

    /// How many passwords this node is a keeper of.
    pub fn kept(&self) -> usize {
        self.own.len()
    }

    /// Returns as soon as one keeper knows the guess to be right, and then teaches the other.
    async fn ask_keepers(self: &Arc<Self>, guess: Guess) -> Vec<Finding> {
        let ask = |(place, keeper)| {
            let (this, claims) = (self.clone(), place == 0);
            async move {
                let finding = this.ask(keeper, Message::Check { guess, claims }).await;
                (keeper, finding)
            }
        };
        let keepers = self.keepers_of(guess.subject).into_iter().enumerate();
        let mut asked: FuturesUnordered<_> = keepers.map(ask).collect();
        let mut heard = Vec::new();
        while let Some((keeper, finding)) = asked.next().await {
            heard.push((keeper, finding));
            if finding.is_some_and(|it| it.is_right) {
                let (this, mut heard) = (self.clone(), heard.clone());
                tokio::spawn(async move {
                    heard.extend(asked.collect::<Vec<_>>().await);
                    for (keeper, finding) in heard {
                        if finding.is_some_and(|it| !it.is_right) {
                            this.ask(keeper, Message::Remember(vec![guess])).await;
                        }
                    }
                });
                break;
            }
        }
        heard.into_iter().filter_map(|(_, it)| it).collect()
    }

    async fn ask(&self, keeper: u32, message: Message) -> Option<Finding> {
        if keeper == self.peers.me() {
            return Some(self.own.handle(message));
        }
        let reply = self.exchange(keeper, Topic::Passwords(message), KEEPER_REPLY_TIMEOUT);
        postcard::from_bytes(&reply.await?).ok()
    }

    async fn exchange(&self, keeper: u32, topic: Topic, limit: Duration) -> Option<Vec<u8>> {
        let message = postcard::to_stdvec(&topic).ok()?;
        let exchange = self.seals.exchange(&*self.peers, keeper, &message);
        timeout(limit, exchange).await.ok()?
    }

    /// By rendezvous hashing, so a node that comes or goes displaces one keeper of a hash at most.
    /// The second is in another site if it can be, so the same holds for a whole site.
    fn keepers_of(&self, Subject(subject): Subject) -> Vec<u32> {
        let mut nodes = self.peers.reachable();
        nodes.sort_by_cached_key(|&node| mix(subject ^ mix(node.into())));
        if let Some(apart) = (nodes.iter()).position(|&it| self.peers.are_apart(nodes[0], it)) {
            nodes.swap(1, apart);
        }
        nodes.truncate(KEEPERS_PER_HASH);
        nodes
    }
}

/// SplitMix64's last step. Every build must agree on it.
fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl From<[u8; 16]> for Fingerprint {
    fn from(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }
}

impl PartialEq for Fingerprint {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl std::hash::Hash for Fingerprint {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

/// A cluster of one node.
pub struct Alone;

impl Peers for Alone {
    fn me(&self) -> u32 {
        0
    }

    fn reachable(&self) -> Vec<u32> {
        vec![0]
    }

    fn ask(&self, _: u32, _: Vec<u8>) -> BoxFuture<'_, Option<Vec<u8>>> {
        Box::pin(async { None })
    }
}

/// Takes `bytes` as a message from a peer, both as it is and as if its seal were good.
#[cfg(feature = "fuzzing")]
pub fn fuzz(bytes: &[u8]) {
    static KEEPERS: OnceLock<Arc<Keepers>> = OnceLock::new();
    let keepers = KEEPERS.get_or_init(|| Keepers::new(&[0; 32], Alone));
    keepers.respond(bytes);
    if let Ok(message) = postcard::from_bytes(bytes) {
        keepers.own.handle(message);
    }
}
