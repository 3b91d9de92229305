//! Checks passwords on the pool, and remembers the right ones, so that a mail app that logs in
//! every minute is cheap.
//!
//! All that is remembered is that a password fits a hash, which stays true for ever. The hash is
//! read anew at each login, so nothing has to be forgotten when a password changes.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_mail::{Address, Refusal};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use super::pool::{Pool, Rank};
use super::schemes::{Hash, new_hash};
use crate::process::random_bytes;

const REMEMBERED: usize = 250_000;
/// A job can be overtaken for ever.
const PATIENCE: Duration = Duration::from_secs(20);

/// Under a key that only this process knows.
pub type Fingerprint = blake3::Hash;

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Right,
    /// The stored hash is weak. This one is of the same password.
    RightButWeak(String),
    Wrong,
}

#[derive(Clone)]
pub struct Passwords {
    pool: Arc<Pool>,
    checks: Arc<Checks>,
}

struct Checks {
    key: [u8; blake3::KEY_LEN],
    /// For a hash, its right password.
    right: Cache<Fingerprint, Fingerprint>,
    running: Mutex<HashMap<Fingerprint, watch::Sender<Option<Verdict>>>>,
}

/// Ends a check, even one that the pool drops undone.
struct Running(Arc<Checks>, Fingerprint);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.running.lock().remove(&self.1);
    }
}

impl Passwords {
    pub fn start() -> io::Result<Self> {
        Pool::start().map(Self::on)
    }

    pub(super) fn on(pool: Arc<Pool>) -> Self {
        let checks = Arc::new(Checks {
            key: random_bytes(),
            right: Cache::new(REMEMBERED),
            running: Mutex::default(),
        });
        Self { pool, checks }
    }

    pub async fn hash(&self, password: &[u8]) -> Result<String, Refusal> {
        let (sender, hashed) = oneshot::channel();
        let password = password.to_vec();
        (self.pool).submit(Rank::FIRST, move || drop(sender.send(new_hash(&password))));
        hashed.await.ok().flatten().ok_or(Refusal::Unavailable)
    }

    pub async fn verify(
        &self,
        stored: &str,
        password: &[u8],
        rank: Rank,
    ) -> Result<Verdict, Refusal> {
        let fingerprint = self.fingerprint(stored, password);
        if self.checks.right_password(stored) == Some(fingerprint) {
            return Ok(Verdict::Right);
        }
        let (checks, stored, password) =
            (self.checks.clone(), stored.to_owned(), password.to_vec());
        let work = move || checks.verify(&stored, &password);
        self.check_once(fingerprint, rank, work).await
    }

    /// Takes as long as a wrong password does, so that timing does not tell who has an account.
    pub async fn pretend_to_verify(
        &self,
        unknown: &Address,
        password: &[u8],
        rank: Rank,
    ) -> Result<Verdict, Refusal> {
        // No stored hash looks like an address.
        let fingerprint = self.fingerprint(unknown.as_str(), password);
        let password = password.to_vec();
        let work = move || std::hint::black_box(new_hash(&password)).map(|_| Verdict::Wrong);
        self.check_once(fingerprint, rank, work).await
    }

    /// Whether the right password would be let in without the pool.
    pub fn remembers(&self, stored: &str) -> bool {
        self.checks.right_password(stored).is_some()
    }

    pub fn fingerprint(&self, subject: &str, password: &[u8]) -> Fingerprint {
        self.checks.fingerprint(subject, password)
    }

    /// Joins an identical check that is under way, if there is one. No verdict means "try again".
    async fn check_once(
        &self,
        fingerprint: Fingerprint,
        rank: Rank,
        work: impl FnOnce() -> Option<Verdict> + Send + 'static,
    ) -> Result<Verdict, Refusal> {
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
        let known = timeout(PATIENCE, outcome.wait_for(Option::is_some)).await;
        (known.ok().and_then(|known| known.ok()?.clone())).ok_or(Refusal::Unavailable)
    }
}

impl Checks {
    /// Whatever the scheme, a wrong password costs at least one hash of our own kind.
    fn verify(&self, stored: &str, password: &[u8]) -> Option<Verdict> {
        let hash = Hash::parse(stored).ok();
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
            return Some(Verdict::Right);
        }
        // The weak hash is not remembered, so each login tries again until it has been replaced.
        Some(match std::hint::black_box(new_hash(password)) {
            _ if !is_right => Verdict::Wrong,
            Some(better) => {
                self.remember(&better, password);
                Verdict::RightButWeak(better)
            }
            None => Verdict::Right,
        })
    }

    fn remember(&self, stored: &str, password: &[u8]) {
        let fingerprint = self.fingerprint(stored, password);
        self.right
            .insert(self.fingerprint(stored, b""), fingerprint);
    }

    fn right_password(&self, stored: &str) -> Option<Fingerprint> {
        self.right.get(&self.fingerprint(stored, b""))
    }

    fn fingerprint(&self, subject: &str, password: &[u8]) -> Fingerprint {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&subject.len().to_le_bytes());
        hasher.update(subject.as_bytes()).update(password);
        hasher.finalize()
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
    ) -> (Vec<Result<Verdict, Refusal>>, usize) {
        let checks = (checks.iter())
            .map(|(stored, given, rank)| passwords.verify(stored, given.as_bytes(), Rank(*rank)));
        let work = async { (0..).take_while(|_| passwords.pool.do_next()).count() };
        join(join_all(checks), work).await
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
        let busy = || Err(Refusal::Unavailable);
        assert_eq!(
            outcomes(&pool, &checks).await.0,
            [busy(), Ok(Right), busy()]
        );
        assert_eq!(outcomes(&pool, &checks[..1]).await.0, [Ok(Wrong)]);
    }

    #[tokio::test]
    async fn a_check_that_cannot_be_made_means_try_again_and_not_a_wrong_password() {
        let passwords = pool(8);
        let check = passwords.check_once(passwords.fingerprint("", b""), Rank::FIRST, || None);
        let (outcome, _) = join(check, async { passwords.pool.do_next() }).await;
        assert_eq!(outcome, Err(Refusal::Unavailable));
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
