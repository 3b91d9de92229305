//! Checks passwords: by what this node remembers, else by what their keepers do, else on the pool.
//!
//! All that is remembered is that a password fits a hash, which stays true for ever. The hash is
//! read anew at each login, so nothing has to be forgotten when a password changes.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_auth::keepers::{Advice, Fingerprint, Guess, Keepers, Subject};
use candor_mail::{Address, Refusal};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use quick_cache::sync::Cache;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use super::pool::{Pool, Rank};
use super::schemes::{Hash, new_hash};

const MAX_REMEMBERED: usize = 250_000;
/// A job can be overtaken for ever.
const POOL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Right,
    /// The stored hash is weak. This one is of the same password.
    RightButWeak(String),
    Wrong,
}

/// The pool had no room, time or memory for a check.
#[derive(Clone, Debug, PartialEq)]
pub struct Undecided {
    /// The right password would have been let in, so the client has learnt something all the same.
    pub was_guess: bool,
}

impl From<Undecided> for Refusal {
    fn from(_: Undecided) -> Self {
        Self::Unavailable
    }
}

#[derive(Clone)]
pub struct Passwords {
    pool: Arc<Pool>,
    checks: Arc<Checks>,
}

struct Checks {
    keepers: Arc<Keepers>,
    /// For a hash, the right password, if it was given on this node.
    right: Cache<Subject, Fingerprint>,
    running: Mutex<HashMap<Fingerprint, watch::Sender<Option<Verdict>>>>,
    hashes: Counter,
    answered_by_keepers: Counter,
}

/// Ends a check, even one that the pool drops undone.
struct Running(Arc<Checks>, Fingerprint);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.running.lock().remove(&self.1);
    }
}

impl Passwords {
    /// A node with more `copies` has the memory for more hashes at once.
    pub fn start(
        keepers: Arc<Keepers>,
        copies: impl Fn() -> usize + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self::new(Pool::start(copies)?, keepers))
    }

    #[cfg(test)]
    pub(super) fn on(pool: Arc<Pool>) -> Self {
        Self::new(pool, Keepers::new(&[0; 32], candor_auth::keepers::Alone))
    }

    fn new(pool: Arc<Pool>, keepers: Arc<Keepers>) -> Self {
        let checks = Arc::new(Checks {
            keepers,
            right: Cache::new(MAX_REMEMBERED),
            running: Mutex::default(),
            hashes: Counter::default(),
            answered_by_keepers: Counter::default(),
        });
        Self { pool, checks }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let checks = &self.checks;
        let help = "Password hashes that this node has worked out";
        registry.register("password_hashes", help, checks.hashes.clone());
        let help = "Right passwords that took no hash here, because a keeper knew them";
        registry.register(
            "password_keeper_hits",
            help,
            checks.answered_by_keepers.clone(),
        );
        let help = "Right passwords that this node remembers for the cluster";
        let kept = ConstGauge::new(checks.keepers.kept() as i64);
        registry.register("passwords_kept", help, kept);
    }

    pub(crate) fn keepers(&self) -> Arc<Keepers> {
        self.checks.keepers.clone()
    }

    pub async fn hash(&self, password: &[u8]) -> Result<String, Refusal> {
        let (sender, hashed) = oneshot::channel();
        let (checks, password) = (self.checks.clone(), password.to_vec());
        let work = move || drop(sender.send(checks.new_hash(&password)));
        self.pool.submit(Rank::FIRST, work);
        hashed.await.ok().flatten().ok_or(Refusal::Unavailable)
    }

    /// Tells the keepers of `hashes` that `password` fits. The caller must be sure of that.
    pub async fn vouch_for(&self, hashes: &[String], password: &[u8]) {
        let keepers = &self.checks.keepers;
        let right = Vec::from_iter(hashes.iter().map(|it| keepers.guess(it, password)));
        keepers.remember(right).await;
    }

    /// Whether this node or a keeper remembers that `password` fits. It takes no hash, and the same time
    /// for every password.
    pub async fn recall(&self, stored: &str, password: &[u8]) -> bool {
        let guess = self.checks.keepers.guess(stored, password);
        match self.checks.right.get(&guess.subject) {
            Some(right) => right == guess.fingerprint,
            None => self.checks.keepers.recall(guess).await,
        }
    }

    pub async fn verify(
        &self,
        stored: &str,
        password: &[u8],
        rank: Rank,
    ) -> Result<Verdict, Undecided> {
        let (checks, hash, given) = (self.checks.clone(), stored.to_owned(), password.to_vec());
        let work = move || checks.verify(&hash, &given);
        self.check(stored, password, rank, work).await
    }

    /// Takes as long as a wrong password does, so that timing does not tell who has an account.
    pub async fn pretend_to_verify(
        &self,
        unknown: &Address,
        password: &[u8],
        rank: Rank,
    ) -> Result<Verdict, Undecided> {
        let (checks, given) = (self.checks.clone(), password.to_vec());
        let work = move || checks.new_hash(&given).map(|_| Verdict::Wrong);
        // No stored hash looks like an address.
        self.check(unknown.as_str(), password, rank, work).await
    }

    pub fn fingerprint(&self, subject: &str, password: &[u8]) -> Fingerprint {
        self.checks.keepers.guess(subject, password).fingerprint
    }

    async fn check(
        &self,
        subject: &str,
        password: &[u8],
        rank: Rank,
        work: impl FnOnce() -> Option<Verdict> + Send + 'static,
    ) -> Result<Verdict, Undecided> {
        let (checks, keepers) = (&self.checks, &self.checks.keepers);
        let guess = keepers.guess(subject, password);
        if checks.remembers(guess) {
            return Ok(Verdict::Right);
        }
        let mut was_guess = false;
        // Whoever began an identical check here has asked the keepers, and holds the claim.
        let is_first = !checks.running.lock().contains_key(&guess.fingerprint);
        if is_first {
            let Advice::Hash { knows_another } = keepers.consult(guess).await else {
                checks.answered_by_keepers.inc();
                checks.right.insert(guess.subject, guess.fingerprint);
                return Ok(Verdict::Right);
            };
            was_guess = knows_another;
        }
        let verdict = match checks.remembers(guess) {
            true => Some(Verdict::Right),
            false => self.check_once(guess.fingerprint, rank, work).await,
        };
        let right = match &verdict {
            Some(Verdict::RightButWeak(better)) => Some(keepers.guess(better, password)),
            _ => checks.remembers(guess).then_some(guess),
        };
        if is_first || right.is_some() {
            keepers.settle(guess, right);
        }
        was_guess |= checks.right.contains_key(&guess.subject);
        verdict.ok_or(Undecided { was_guess })
    }

    /// Joins an identical check that is under way, if there is one. No verdict means "try again".
    async fn check_once(
        &self,
        fingerprint: Fingerprint,
        rank: Rank,
        work: impl FnOnce() -> Option<Verdict> + Send + 'static,
    ) -> Option<Verdict> {
        let mut begun = None;
        let mut outcome = (self.checks.running.lock().entry(fingerprint))
            .or_insert_with(|| begun.insert(watch::Sender::new(None)).clone())
            .subscribe();
        if let Some(sender) = begun {
            let running = Running(self.checks.clone(), fingerprint);
            self.pool.submit(rank, move || {
                let verdict = (!sender.is_closed()).then(work).flatten();
                drop(running);
                sender.send_replace(verdict);
            });
        }
        let known = timeout(POOL_TIMEOUT, outcome.wait_for(Option::is_some)).await;
        known.ok()?.ok()?.clone()
    }
}

impl Checks {
    /// Whatever the scheme, a wrong password costs at least one hash of our own kind.
    fn verify(&self, stored: &str, password: &[u8]) -> Option<Verdict> {
        let hash = Hash::parse(stored).ok();
        self.hashes.inc();
        let is_right = (hash.as_ref()).map_or(Some(false), |hash| hash.fits(password))?;
        if hash.as_ref().is_some_and(Hash::is_strong) {
            if !is_right {
                return Some(Verdict::Wrong);
            }
            self.remember(stored, password);
            return Some(Verdict::Right);
        }
        // A mistake in the part that is ignored would become the password.
        if is_right && hash.is_some_and(|hash| hash.may_ignore_part_of(password)) {
            self.remember(stored, password);
            return Some(Verdict::Right);
        }
        // The weak hash is not remembered, so each login tries again until it has been replaced.
        Some(match self.new_hash(password) {
            _ if !is_right => Verdict::Wrong,
            Some(better) => {
                self.remember(&better, password);
                Verdict::RightButWeak(better)
            }
            None => Verdict::Right,
        })
    }

    fn new_hash(&self, password: &[u8]) -> Option<String> {
        self.hashes.inc();
        std::hint::black_box(new_hash(password))
    }

    fn remember(&self, stored: &str, password: &[u8]) {
        let guess = self.keepers.guess(stored, password);
        self.right.insert(guess.subject, guess.fingerprint);
    }

    fn remembers(&self, guess: Guess) -> bool {
        self.right.get(&guess.subject) == Some(guess.fingerprint)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join, join_all};

    use super::Verdict::*;
    use super::*;

    /// Starts all the checks, then does the work that they queued. Returns how much that was.
    async fn outcomes(
        passwords: &Passwords,
        checks: &[(&str, &str, u32)],
    ) -> (Vec<Result<Verdict, Undecided>>, usize) {
        let checks = (checks.iter())
            .map(|(stored, given, rank)| passwords.verify(stored, given.as_bytes(), Rank(*rank)));
        let work = async { (0..).take_while(|_| passwords.pool.do_next()).count() };
        let outcomes = join(join_all(checks), work).await;
        // Claims are settled in the background.
        tokio::task::yield_now().await;
        outcomes
    }

    fn pool(queue_length: usize) -> Passwords {
        Passwords::on(Pool::without_threads(queue_length))
    }

    #[tokio::test]
    async fn identical_checks_share_their_work_and_only_successes_are_remembered() {
        let (pool, stored) = (pool(8), new_hash(b"right").unwrap());
        let (right, wrong) = ((&*stored, "right", 0), (&*stored, "wrong", 0));
        let expected = vec![Ok(Right), Ok(Wrong), Ok(Right), Ok(Wrong)];
        let checks = [right, wrong, right, wrong];
        assert_eq!(outcomes(&pool, &checks).await, (expected.clone(), 2));
        assert_eq!(outcomes(&pool, &checks).await, (expected, 1));
        assert_eq!(outcomes(&pool, &[(&stored, "", 0)]).await.0, [Ok(Wrong)]);
    }

    #[tokio::test]
    async fn a_remembered_password_fails_once_it_is_changed() {
        let (pool, old, new) = (
            pool(8),
            new_hash(b"old").unwrap(),
            new_hash(b"new").unwrap(),
        );
        assert_eq!(outcomes(&pool, &[(&old, "old", 0)]).await.0, [Ok(Right)]);
        assert_eq!(outcomes(&pool, &[(&new, "old", 0)]).await.0, [Ok(Wrong)]);
    }

    #[tokio::test]
    async fn a_full_queue_means_try_again_for_the_greatest_suspect() {
        let (pool, stored) = (pool(1), new_hash(b"right").unwrap());
        let checks = [
            (&*stored, "a", 5),
            (&*stored, "right", 1),
            (&*stored, "b", 1),
        ];
        let found = outcomes(&pool, &checks).await.0;
        assert!(matches!(found[..], [Err(_), Ok(Right), Err(_)]));
        assert_eq!(outcomes(&pool, &checks[..1]).await.0, [Ok(Wrong)]);
    }

    #[tokio::test]
    async fn a_full_queue_gives_no_free_guess_at_a_password_that_only_a_keeper_knows() {
        let pool = pool(0);
        pool.vouch_for(&["known".into()], b"right").await;
        let checks = [("known", "a", 0), ("other", "a", 0), ("known", "right", 0)];
        let busy = |was_guess| Err(Undecided { was_guess });
        let expected = [busy(true), busy(false), Ok(Right)];
        assert_eq!(outcomes(&pool, &checks).await.0, expected);
    }

    #[tokio::test]
    async fn hashes_that_differ_by_their_key_ids_are_each_worked_out() {
        let (pool, plain) = (pool(8), new_hash(b"right").unwrap());
        let [a, b] = [1, 2].map(|id| crate::with_key_id(&plain, [id; 8]));
        assert_eq!(crate::without_key_id(&a), plain);
        let checks = [(&*a, "right", 0), (&*b, "right", 0), (&*b, "wrong", 0)];
        let expected = vec![Ok(Right), Ok(Right), Ok(Wrong)];
        assert_eq!(outcomes(&pool, &checks).await, (expected, 3));
    }

    #[tokio::test]
    async fn a_check_that_cannot_be_made_means_try_again_and_not_a_wrong_password() {
        let passwords = pool(8);
        let check = passwords.check_once(passwords.fingerprint("", b""), Rank::FIRST, || None);
        let (outcome, _) = join(check, async { passwords.pool.do_next() }).await;
        assert_eq!(outcome, None);
    }

    #[tokio::test]
    async fn a_weak_hash_is_bettered_unless_it_ignores_part_of_the_password() {
        let pool = pool(8);
        let long = "p".repeat(72);
        let bcrypt = pwhash::bcrypt::hash(&long).unwrap();
        let checks = [
            ("aZGJuE6EXrjEE", "test", 0),
            (&bcrypt, &format!("{long}typo"), 0),
        ];
        let (found, _) = outcomes(&pool, &checks).await;
        let [Ok(RightButWeak(better)), Ok(Right)] = &found[..] else {
            panic!("{found:?}");
        };
        assert!(Hash::parse(better).unwrap().fits(b"test").unwrap());
        assert_eq!(
            outcomes(&pool, &[(better, "test", 0)]).await,
            (vec![Ok(Right)], 0)
        );
    }
}
