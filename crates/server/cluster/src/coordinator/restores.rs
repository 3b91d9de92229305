//! Noticing that the coordinator was restored from a backup: `journal/a-restored-coordinator.md`.
//!
//! One key names the coordinator's *generation*. Whoever notices a restore starts a new one, and every
//! record of another generation is doubted from then on. A restore shows in one of these ways:
//!
//! - `snapshot restore` begins the raft log anew, so its index is below the one stored in that key,
//!   plus one for each revision since. Thus the writes of etcd's other users hide nothing.
//! - Files that were copied back show an older revision to a node that has seen a later one. So does a
//!   snapshot whose raft log other users' leases have lengthened. Nodes save that revision: [`LastSeen`].
//! - A node's own stamp is lower than it was, whatever other users have done: see `stamps`.
//! - A generation is back that the node has seen end.
//! - An operator says so.

use std::time::Duration;

use bytes::Bytes;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::backend::{AskStatus, Backend, Progress, Swap, Transaction, Values};
use super::client::CALL_TIMEOUT;
use super::health::Access;
use super::queue::Priority;
use super::records::Record;
use super::stamps::Stamp;
use super::{Coordinator, CoordinatorError};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const RECENT_FOR: Duration = Duration::from_secs(1);
/// A young raft log is filled up to this, or a restored one could pass it before any node has looked.
const MIN_RAFT_INDEX: u64 = 128;

/// The nonces of the last generations that a node has seen end, newest first.
type EndedGenerations = [Option<u64>; 16];

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Generation {
    /// Zero until the first restore, and random afterwards.
    id: u64,
    /// Random, so that a wipe does not pass for the same first generation at an older revision.
    nonce: u64,
    /// The raft log was at least this long when the key was written.
    raft_index: u64,
    /// No lower than the revision at that index. Absent until a node has looked twice.
    revision: Option<u64>,
}

impl Generation {
    fn new(id: u64, raft_index: u64) -> Self {
        Self {
            id,
            nonce: random(),
            raft_index,
            revision: None,
        }
    }
}

impl Record for Generation {
    const NAME: &str = "generation";
}

/// What this node last saw.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    id: u64,
    nonce: Option<u64>,
    revision: u64,
    stamp: Stamp,
    ended: EndedGenerations,
    asked_at: Instant,
    round_trip: Duration,
    connections: u64,
    /// `None` if it was an earlier process that saw this.
    raft_term: Option<u64>,
}

/// A time during which the coordinator has neither forgotten anything nor been down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnbrokenRun {
    /// Changes with each wipe or restore. Zero for the built-in coordinator.
    pub nonce: u64,
    pub raft_term: u64,
}

/// What a node keeps of etcd across its own restarts.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LastSeen {
    /// Absent if the config has only one server.
    etcd_cluster: Option<u64>,
    generation: u64,
    nonce: Option<u64>,
    revision: u64,
    stamp: Option<(NodeId, Stamp)>,
    #[serde(default)]
    ended: EndedGenerations,
}

/// The key, as one transaction found it.
struct Found {
    bytes: Option<Bytes>,
    generation: Option<Generation>,
    progress: Option<Progress>,
    /// `None` until this handle knows its node.
    stamp: Option<Stamp>,
}

impl Found {
    fn id(&self) -> u64 {
        self.generation.map_or(0, |it| it.id)
    }

    fn nonce(&self) -> Option<u64> {
        self.generation.map(|it| it.nonce)
    }

    fn raft_index(&self) -> Option<u64> {
        self.progress?.raft_index
    }

    fn has_short_log(&self) -> bool {
        let Some(now) = self.progress else {
            return false;
        };
        // Each revision takes an entry of the raft log.
        let least = self.generation.map_or(now.revision_at_index, |stored| {
            let since = (stored.revision).map_or(0, |it| now.revision_at_index.saturating_sub(it));
            stored.raft_index.saturating_add(since)
        });
        now.raft_index.is_some_and(|it| it < least)
    }

    /// `before` must be from before the transaction was sent.
    fn is_behind(&self, before: Sighting) -> bool {
        let (Some(now), Some(stored)) = (self.progress, self.generation) else {
            return false;
        };
        match before.nonce == Some(stored.nonce) {
            true => {
                now.revision < before.revision || self.stamp.is_some_and(|it| it < before.stamp)
            }
            false => before.ended.contains(&Some(stored.nonce)),
        }
    }
}

impl Coordinator {
    /// For a restore that no node can see. Nothing is lost by saying it needlessly, but a database
    /// without a working active then waits for all of its copies.
    pub async fn declare_restore(&self) -> Result<(), CoordinatorError> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut found = self.look(deadline).await?;
        let old = found.id();
        while found.id() == old {
            self.begin_generation(found, deadline).await?;
            found = self.look(deadline).await?;
        }
        Ok(())
    }

    pub fn is_built_in(&self) -> bool {
        matches!(self.backend(), Backend::BuiltIn(_))
    }

    /// `None` with the built-in coordinator.
    pub fn last_seen(&self) -> Option<LastSeen> {
        let (Backend::Etcd(client), sighting) = (self.backend(), *self.sighting().lock()) else {
            return None;
        };
        Some(LastSeen {
            etcd_cluster: client.last_cluster(),
            generation: sighting.map_or(0, |it| it.id),
            nonce: sighting.and_then(|it| it.nonce),
            revision: sighting.map_or(0, |it| it.revision),
            stamp: (self.stamping_node().get().copied()).zip(sighting.map(|it| it.stamp)),
            ended: sighting.map(|it| it.ended).unwrap_or_default(),
        })
    }

    /// Call it before the first request, with what the node's last process saw.
    pub fn recall(&self, seen: LastSeen) {
        if let Backend::Etcd(client) = self.backend() {
            client.recall_cluster(seen.etcd_cluster);
            if let Some((node, _)) = seen.stamp {
                self.stamping_node().get_or_init(|| node);
            }
            self.sighting().lock().get_or_insert(Sighting {
                id: seen.generation,
                nonce: seen.nonce,
                revision: seen.revision,
                stamp: seen.stamp.map(|it| it.1).unwrap_or_default(),
                ended: seen.ended,
                asked_at: Instant::now(),
                round_trip: Duration::ZERO,
                connections: 0,
                raft_term: None,
            });
        }
    }

    /// A watch shows records as they are stored. See [`candor_replica::Assignment::as_of`].
    pub async fn generation(&self) -> Result<u64, CoordinatorError> {
        Ok(self.look(Instant::now() + CALL_TIMEOUT).await?.id())
    }

    pub async fn present_run(&self) -> Result<UnbrokenRun, CoordinatorError> {
        self.look(Instant::now() + CALL_TIMEOUT).await?;
        if self.last_seen_run().is_none() {
            self.record_raft_index(&mut None).await?;
        }
        (self.last_seen_run())
            .ok_or_else(|| CoordinatorError::unavailable("it has just been wiped"))
    }

    /// By this process.
    pub fn last_seen_run(&self) -> Option<UnbrokenRun> {
        let Sighting {
            nonce, raft_term, ..
        } = (*self.sighting().lock())?;
        let nonce = match self.backend() {
            Backend::Etcd(_) => nonce?,
            _ => 0,
        };
        raft_term.map(|raft_term| UnbrokenRun { nonce, raft_term })
    }

    /// Whether this node has ever found it wiped or restored, also before a restart.
    pub fn has_forgotten(&self) -> bool {
        self.sighting()
            .lock()
            .is_some_and(|it| it.ended[0].is_some())
    }

    pub(super) fn was_just_in(&self, generation: u64) -> bool {
        let sighting = *self.sighting().lock();
        let connections = *self.connections_made().borrow();
        sighting.is_some_and(|it| {
            let is_unbroken = it.connections == connections && self.is_reachable();
            // It must last until the next look is answered, however far away etcd is.
            let lifetime = if is_unbroken {
                self.idle_interval(RECENT_FOR) + 2 * it.round_trip
            } else {
                RECENT_FOR
            };
            it.id == generation && it.asked_at.elapsed() < lifetime
        })
    }

    /// Also returns the generation in which the values were found.
    pub(super) async fn transact_checked(
        &self,
        transaction: &Transaction,
        priority: Priority,
        deadline: Instant,
    ) -> Result<(Values, u64), CoordinatorError> {
        let (values, found) = self.check(transaction.clone(), priority, deadline).await?;
        Ok((values, found.id()))
    }

    /// Never ends. Without it, no raft index is stored.
    pub async fn keep_looking_for_restores(&self) {
        let (mut revision, mut connections) = (None, self.connections_made());
        loop {
            let outcome = self.record_raft_index(&mut revision).await;
            sleep(LOOK_EVERY).await;
            match outcome {
                // A restore ends every connection.
                Ok(()) => {
                    _ = timeout(
                        self.idle_interval(LOOK_EVERY) - LOOK_EVERY,
                        connections.changed(),
                    )
                    .await
                }
                Err(error) => tracing::debug!(%error, "cannot check the coordinator for a restore"),
            }
        }
    }

    /// Keeps the stored index within an eighth of the real one, as of the last change. Trial writes
    /// lengthen the raft log too, but an idle cluster must store nothing.
    async fn record_raft_index(&self, revision: &mut Option<u64>) -> Result<(), CoordinatorError> {
        let mut is_due = false;
        loop {
            let deadline = Instant::now() + CALL_TIMEOUT;
            let found = self.look(deadline).await?;
            let (Some(progress), stored) = (found.progress, found.generation) else {
                return Ok(());
            };
            self.upkeep_warnings().lock().is_status_refused = progress.raft_index.is_none();
            let Some(raft_index) = progress.raft_index else {
                return match stored {
                    Some(_) => Ok(()),
                    None => {
                        self.replace_generation(found, Generation::new(0, 0), deadline)
                            .await
                    }
                };
            };
            is_due |= *revision != Some(progress.revision) || raft_index < MIN_RAFT_INDEX;
            let lags = |it: Generation| raft_index > it.raft_index + it.raft_index / 8 + 8;
            if stored.is_none_or(|it| it.revision.is_none() || is_due && lags(it)) {
                // The first look took its revision before its index, and others may write between.
                let later = self.look(deadline).await?.progress;
                let new = Generation {
                    id: found.id(),
                    nonce: stored.map_or_else(random, |it| it.nonce),
                    raft_index,
                    revision: later.map(|it| it.revision),
                };
                self.replace_generation(found, new, deadline).await?;
            }
            if raft_index >= MIN_RAFT_INDEX {
                *revision = Some(progress.revision);
                return Ok(());
            }
            self.write_nothing().await?;
        }
    }

    async fn look(&self, deadline: Instant) -> Result<Found, CoordinatorError> {
        let (swap, gets) = (None, Vec::new());
        Ok(self
            .check(Transaction { swap, gets }, Priority::Ordinary, deadline)
            .await?
            .1)
    }

    /// Reads the key along with the transaction. If that shows a restore, it starts a new generation
    /// and reads again.
    async fn check(
        &self,
        mut transaction: Transaction,
        priority: Priority,
        deadline: Instant,
    ) -> Result<(Values, Found), CoordinatorError> {
        let key = self.keys().generation();
        let stamp_key = self.stamping_node().get().map(|&it| self.stamp_key(it));
        transaction.gets.extend(stamp_key.clone());
        transaction.gets.push(key.clone());
        let mut status = AskStatus::Beside;
        loop {
            let (before, asked_at) = (*self.sighting().lock(), Instant::now());
            let call = self.queue().transact(&transaction, priority, status);
            let access = Access::of(&transaction);
            let (mut values, progress) = self.call(access, deadline, call).await?;
            let bytes = values.pop().flatten();
            let generation = bytes.as_ref().map(|it| Generation::decode(&key, it));
            let stamp = stamp_key.as_ref().map(|key| match values.pop().flatten() {
                Some(stored) => Stamp::decode(key, &stored),
                None => Ok(Stamp::default()),
            });
            let found = Found {
                generation: generation.transpose()?,
                bytes,
                progress,
                stamp: stamp.transpose()?,
            };
            let is_behind = before.is_some_and(|it| found.is_behind(it));
            if !is_behind && !found.has_short_log() {
                self.note_sighting(&found, before, asked_at);
                return Ok((values, found));
            }
            // An early status hides no restore, since a raft log only grows. But it may predate the key.
            // Any other sign is believed at once: by a second look, others' writes may have hidden it.
            match is_behind || status == AskStatus::After {
                true => self.begin_generation(found, deadline).await?,
                false => status = AskStatus::After,
            }
            transaction.swap = None;
        }
    }

    fn note_sighting(&self, found: &Found, before: Option<Sighting>, asked_at: Instant) {
        let mut sighting = self.sighting().lock();
        let last_nonce = sighting.and_then(|it| it.nonce);
        // If another answer has brought another generation meanwhile, this one may be the older.
        let is_overtaken = ![before.and_then(|it| it.nonce), found.nonce()].contains(&last_nonce);
        if is_overtaken || sighting.is_some_and(|last| last.asked_at > asked_at) {
            return;
        }
        let mut ended = sighting.map(|it| it.ended).unwrap_or_default();
        let has_ended = last_nonce.is_some() && last_nonce != found.nonce();
        if has_ended {
            ended.rotate_right(1);
            ended[0] = last_nonce;
        }
        let last = sighting.replace(Sighting {
            id: found.id(),
            nonce: found.nonce(),
            stamp: found.stamp.unwrap_or_default(),
            ended,
            revision: found.progress.map_or(0, |it| it.revision),
            asked_at,
            round_trip: asked_at.elapsed(),
            connections: *self.connections_made().borrow(),
            raft_term: Some(found.progress.map_or(0, |it| it.raft_term)),
        });
        if last.is_some_and(|last| last.id != found.id()) {
            tracing::warn!(
                "the coordinator was restored. A database without a working active now waits for all \
                 of its copies"
            );
            self.note_fresh_start();
        }
    }

    async fn begin_generation(
        &self,
        found: Found,
        deadline: Instant,
    ) -> Result<(), CoordinatorError> {
        let new = Generation::new(random().max(1), found.raft_index().unwrap_or(0));
        self.replace_generation(found, new, deadline).await
    }

    /// Another node may have been quicker.
    async fn replace_generation(
        &self,
        found: Found,
        new: Generation,
        deadline: Instant,
    ) -> Result<(), CoordinatorError> {
        let swap = Some(Swap {
            key: self.keys().generation(),
            expected: found.bytes,
            new: new.encode(),
        });
        let gets = Vec::new();
        (self.transact(&Transaction { swap, gets }, deadline).await).map(drop)
    }
}

fn random() -> u64 {
    getrandom::u64().expect("the operating system supplies random bytes")
}
