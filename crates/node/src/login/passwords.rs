//! Argon2id, on a few threads of its own.
//!
//! One hash takes 19 MiB and tens of milliseconds. A flood of logins must cost neither unbounded
//! memory nor the threads that carry mail, and a mail app that logs in every minute must be cheap.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use argon2::Argon2;
use argon2::password_hash::phc::PasswordHash;
use argon2::password_hash::{PasswordHasher, PasswordVerifier};
use candor_mail::{Address, Refusal};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{oneshot, watch};

use crate::process::random_bytes;

const MAX_THREADS: usize = 4;
/// Several seconds of work. Beyond that, it is kinder to say "try again".
const QUEUE_PER_THREAD: usize = 256;
const REMEMBERED_SUCCESSES: usize = 250_000;

type Job = Box<dyn FnOnce() + Send>;
/// Of a stored hash and a password, under a key that only this process knows.
type Fingerprint = [u8; blake3::OUT_LEN];

#[derive(Clone)]
pub struct Passwords {
    jobs: SyncSender<Job>,
    key: [u8; blake3::KEY_LEN],
    checks: Arc<Checks>,
}

struct Checks {
    succeeded: Cache<Fingerprint, ()>,
    running: Mutex<HashMap<Fingerprint, watch::Receiver<Option<bool>>>>,
}

impl Passwords {
    pub fn start() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = (cores / 2).clamp(1, MAX_THREADS);
        let (jobs, queue) = sync_channel::<Job>(threads * QUEUE_PER_THREAD);
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..threads {
            let queue = queue.clone();
            let next = move || queue.lock().recv().ok();
            std::thread::Builder::new()
                .name("passwords".into())
                .spawn(move || std::iter::from_fn(next).for_each(|job| job()))?;
        }
        Ok(Self::with_queue(jobs))
    }

    fn with_queue(jobs: SyncSender<Job>) -> Self {
        Self {
            jobs,
            key: random_bytes(),
            checks: Arc::new(Checks {
                succeeded: Cache::new(REMEMBERED_SUCCESSES),
                running: Mutex::default(),
            }),
        }
    }

    pub async fn hash(&self, password: &[u8]) -> Result<String, Refusal> {
        let (sender, hashed) = oneshot::channel();
        let password = password.to_vec();
        self.submit(move || drop(sender.send(hash(&password))))?;
        hashed.await.ok().flatten().ok_or(Refusal::Unavailable)
    }

    pub async fn verify(&self, stored: &str, password: &[u8]) -> Result<bool, Refusal> {
        let fingerprint = self.fingerprint(stored, password);
        if self.checks.succeeded.get(&fingerprint).is_some() {
            return Ok(true);
        }
        let (stored, password) = (stored.to_owned(), password.to_vec());
        let work = move || {
            let stored = PasswordHash::new(&stored);
            stored.is_ok_and(|stored| {
                Argon2::default()
                    .verify_password(&password, &stored)
                    .is_ok()
            })
        };
        self.check_once(fingerprint, work).await
    }

    /// Takes as long as a wrong password does, so that timing does not tell who has an account.
    pub async fn pretend_to_verify(
        &self,
        unknown: &Address,
        password: &[u8],
    ) -> Result<(), Refusal> {
        // No stored hash looks like an address.
        let fingerprint = self.fingerprint(unknown.as_str(), password);
        let password = password.to_vec();
        let work = move || {
            std::hint::black_box(hash(&password));
            false
        };
        self.check_once(fingerprint, work).await.map(drop)
    }

    /// Joins an identical check that is under way, if there is one.
    async fn check_once(
        &self,
        fingerprint: Fingerprint,
        work: impl FnOnce() -> bool + Send + 'static,
    ) -> Result<bool, Refusal> {
        let mut outcome = {
            let mut running = self.checks.running.lock();
            if let Some(outcome) = running.get(&fingerprint) {
                outcome.clone()
            } else {
                let (sender, outcome) = watch::channel(None);
                let checks = self.checks.clone();
                self.submit(move || {
                    let is_right = work();
                    if is_right {
                        checks.succeeded.insert(fingerprint, ());
                    }
                    checks.running.lock().remove(&fingerprint);
                    sender.send_replace(Some(is_right));
                })?;
                running.insert(fingerprint, outcome.clone());
                outcome
            }
        };
        let known = outcome.wait_for(Option::is_some).await;
        (known.ok().and_then(|is_right| *is_right)).ok_or(Refusal::Unavailable)
    }

    fn submit(&self, job: impl FnOnce() + Send + 'static) -> Result<(), Refusal> {
        (self.jobs.try_send(Box::new(job))).map_err(|_| Refusal::Unavailable)
    }

    fn fingerprint(&self, stored: &str, password: &[u8]) -> Fingerprint {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&stored.len().to_le_bytes());
        hasher.update(stored.as_bytes()).update(password);
        hasher.finalize().into()
    }
}

fn hash(password: &[u8]) -> Option<String> {
    let hashed = Argon2::default().hash_password(password);
    hashed.ok().map(|hashed| hashed.to_string())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::Receiver;

    use futures_util::future::{join, join_all};

    use super::*;

    /// Starts all the checks, then does the work that they queued. Returns how much that was.
    async fn outcomes(
        (passwords, queue): &(Passwords, Receiver<Job>),
        checks: &[(&str, &str)],
    ) -> (Vec<Result<bool, Refusal>>, usize) {
        let checks =
            (checks.iter()).map(|(stored, given)| passwords.verify(stored, given.as_bytes()));
        let work = async { queue.try_iter().map(|job| job()).count() };
        join(join_all(checks), work).await
    }

    fn pool(queue_length: usize) -> (Passwords, Receiver<Job>) {
        let (jobs, queue) = sync_channel(queue_length);
        (Passwords::with_queue(jobs), queue)
    }

    #[tokio::test]
    async fn identical_checks_share_their_work_and_only_successes_are_remembered() {
        let (pool, stored) = (pool(8), hash(b"right").unwrap());
        let (right, wrong) = ((&*stored, "right"), (&*stored, "wrong"));
        let expected = vec![Ok(true), Ok(false), Ok(true), Ok(false)];
        let checks = [right, wrong, right, wrong];
        assert_eq!(outcomes(&pool, &checks).await, (expected.clone(), 2));
        assert_eq!(outcomes(&pool, &checks).await, (expected, 1));
    }

    #[tokio::test]
    async fn a_remembered_password_fails_once_it_is_changed() {
        let (pool, old, new) = (pool(8), hash(b"old").unwrap(), hash(b"new").unwrap());
        assert_eq!(outcomes(&pool, &[(&old, "old")]).await.0, [Ok(true)]);
        assert_eq!(outcomes(&pool, &[(&new, "old")]).await.0, [Ok(false)]);
    }

    #[tokio::test]
    async fn a_full_queue_means_try_again() {
        let (pool, stored) = (pool(1), hash(b"right").unwrap());
        let checks = [(&*stored, "wrong"), (&*stored, "right")];
        let (first, _) = outcomes(&pool, &checks).await;
        assert_eq!(first, [Ok(false), Err(Refusal::Unavailable)]);
        assert_eq!(outcomes(&pool, &checks[1..]).await.0, [Ok(true)]);
    }
}
