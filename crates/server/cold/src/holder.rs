//! Requests to one store. Each store has threads and connections of its own, so one that hangs
//! holds up neither the other nor the archive's uploads.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use candor_archive::{ArchiveError, Bucket, Flaw};
use candor_mail::ColdObject;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;

use crate::{Fault, HolderReport, Role, Settings, VARIABLE_PREFIX, object};

const THREADS: usize = 2;
const MAX_BLOCKING_THREADS: usize = 64;
/// A request keeps its turn until it ends, even if nobody waits for it any more.
const MAX_REQUESTS: usize = 256;
/// Of a whole object, in one request.
const PART_BLOCKS: usize = 128;
/// For so long a slow holder is asked last.
const SLOW_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Holder {
    pub role: Role,
    pub url: String,
    /// Opened at the first request.
    client: OnceLock<Result<(Bucket, Handle), String>>,
    turns: Arc<Semaphore>,
    slow_at: Mutex<Option<Instant>>,
    /// What the last look at it found.
    pub problem: Mutex<Option<String>>,
    bad_objects: AtomicU64,
    has_served_a_range: AtomicBool,
}

impl Holder {
    pub fn new(role: Role, url: String) -> Self {
        Self {
            role,
            url,
            client: OnceLock::new(),
            turns: Arc::new(Semaphore::new(MAX_REQUESTS)),
            slow_at: Mutex::default(),
            problem: Mutex::default(),
            bad_objects: AtomicU64::new(0),
            has_served_a_range: AtomicBool::new(false),
        }
    }

    pub fn name(&self) -> String {
        format!("the {} at {}", self.role, self.url)
    }

    fn open(&self) -> Result<(Bucket, Handle), String> {
        let bucket = match self.role {
            Role::Store => Bucket::open_apart(&self.url, VARIABLE_PREFIX),
            Role::Archive | Role::Former => Bucket::open(&self.url),
        };
        let bucket = bucket.map_err(|error| error.to_string())?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREADS)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("cold")
            .enable_all()
            .build()
            .map_err(|error| error.to_string())?;
        let handle = runtime.handle().clone();
        // It lives as long as the process.
        std::mem::forget(runtime);
        Ok((bucket, handle))
    }

    async fn request<T, F>(&self, request: impl FnOnce(Bucket) -> F) -> Result<T, Fault>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, ArchiveError>> + Send + 'static,
    {
        let client = self.client.get_or_init(|| self.open()).clone();
        let (bucket, runtime) = client.map_err(Fault::Unreachable)?;
        let turn = self.turns.clone().acquire_owned().await;
        let request = request(bucket);
        let outcome = runtime.spawn(async move { (request.await, drop(turn)).0 });
        match outcome.await {
            Ok(Ok(value)) => Ok(value),
            Ok(Err(ArchiveError::Damaged(it))) if it.flaw == Flaw::Missing => Err(Fault::Missing),
            Ok(Err(ArchiveError::Damaged(_))) => Err(Fault::Damaged),
            Ok(Err(ArchiveError::Unavailable { cause, .. })) => Err(Fault::Unreachable(cause)),
            Ok(Err(error)) => Err(Fault::Unreachable(error.to_string())),
            Err(error) => Err(Fault::Unreachable(error.to_string())),
        }
    }

    /// Without a length, to the end.
    pub async fn read(&self, name: String, at: u64, length: Option<u64>) -> Result<Bytes, Fault> {
        (self.request(async move |it| it.get_part(&name, at, length).await)).await
    }

    /// A check reads a small object whole, but clients read parts. So no mail may be cooled into a store
    /// that gets only those wrong. `name` is any small object there.
    pub async fn require_ranges(&self, name: &str) -> Result<(), String> {
        if self.has_served_a_range.load(Ordering::Relaxed) {
            return Ok(());
        }
        let Ok(whole) = self.read(name.to_owned(), 0, None).await else {
            // Whoever needs the object reports that.
            return Ok(());
        };
        let Some(second) = whole.get(1..2) else {
            return Ok(());
        };
        let why = match self.read(name.to_owned(), 1, Some(1)).await {
            Ok(part) if part == second => {
                self.has_served_a_range.store(true, Ordering::Relaxed);
                return Ok(());
            }
            Ok(_) => "its answer is wrong".to_owned(),
            Err(fault) => fault.to_string(),
        };
        Err(format!(
            "it needs GetObject with a range, which failed: {why}"
        ))
    }

    pub async fn write(&self, name: String, bytes: Bytes) -> Result<(), Fault> {
        (self.request(async move |it| it.write(&name, bytes).await)).await
    }

    /// Those directly below it.
    pub async fn folders(&self, prefix: String) -> Result<Vec<String>, Fault> {
        (self.request(async move |it| it.folders(&prefix).await)).await
    }

    /// Of all objects below it.
    pub async fn sizes(&self, prefix: String) -> Result<Vec<u64>, Fault> {
        let objects = self.request(async move |it| it.list_with_sizes(&prefix).await);
        Ok(objects.await?.into_iter().map(|(_, size)| size).collect())
    }

    /// Unchecked.
    pub async fn blocks(&self, object: &ColdObject, blocks: &Range<u64>) -> Result<Bytes, Fault> {
        let Range { start, end } = object::sealed_range(object, blocks);
        (self.read(object::path(object), start, Some(end - start))).await
    }

    /// Unchecked, and with whatever follows its last block.
    pub async fn whole(&self, object: &ColdObject) -> Result<Bytes, Fault> {
        let (all, mut whole) = (object::all_blocks(object), BytesMut::new());
        for first in all.clone().step_by(PART_BLOCKS) {
            let part = first..all.end.min(first + PART_BLOCKS as u64);
            let Range { start, end } = object::sealed_range(object, &part);
            let length = (part.end < all.end).then_some(end - start);
            let bytes = self.read(object::path(object), start, length).await?;
            if part == all {
                return Ok(bytes);
            }
            whole.extend_from_slice(&bytes);
        }
        Ok(whole.freeze())
    }

    pub fn note_slow(&self) {
        *self.slow_at.lock() = Some(Instant::now());
    }

    pub fn is_slow(&self) -> bool {
        (self.slow_at.lock()).is_some_and(|it| it.elapsed() < SLOW_FOR)
    }

    pub fn note_bad_object(&self) {
        self.bad_objects.fetch_add(1, Ordering::Relaxed);
    }

    pub fn report(&self, settings: &Settings) -> HolderReport {
        HolderReport {
            role: self.role,
            url: self.url.clone(),
            site: match self.role {
                Role::Store => settings.store_site.clone(),
                Role::Archive => settings.archive_site.clone(),
                Role::Former => None,
            },
            problem: self.problem.lock().clone(),
            bad_objects: self.bad_objects.load(Ordering::Relaxed),
        }
    }
}
