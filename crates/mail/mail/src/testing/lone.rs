//! A store that is its own quorum, and runs one job at a time.

use candor_disk::{DatabaseId, MemoryDisk};
use candor_replica::NodeId;
use candor_store::{Config, Epoch, Identity, Interrupt, JobId, OpenMode, PageCache, Store};
use candor_store::{ReadPages, WritePages};
use candor_tree::Progress;

use crate::folder::recent::{Claims, Saving};
use crate::folder::reservation;
use crate::job::Stop;
use crate::job::meter::Meter;
use crate::request;
use crate::tails::worklist::Worklist;
use crate::{Call, CallId, Era, Operation, Refusal, Reply, Request, Stride};

const JOB: JobId = JobId(1);
/// The smallest log that takes a record of 2 MiB.
const LOG_BYTES: u64 = 32 << 20;
const MAX_ATTEMPTS: usize = 4096;

pub(crate) struct Lone {
    pub store: Store,
    pub disk: MemoryDisk,
    pub unix_seconds: u64,
    pub served_seconds: u64,
    pub skips: u64,
    /// How many more reservations the coordinator notes.
    pub notes_left: u64,
    pub cluster_level: Option<u64>,
    pub stride: Stride,
    calls: u64,
    /// What a holder would have, before encryption.
    #[cfg(test)]
    pub objects: std::collections::BTreeMap<crate::ObjectName, bytes::Bytes>,
}

impl Lone {
    pub fn new(cache_bytes: usize) -> Self {
        let config = Config {
            log_bytes: LOG_BYTES,
            ..Config::new(DatabaseId(1), Identity([1; 16]))
        };
        let disk = MemoryDisk::new();
        let opening = Store::open(config, PageCache::new(cache_bytes), OpenMode::Create);
        let mut lone = Self {
            store: opening.finish(&disk).expect("memory does not fail"),
            disk,
            unix_seconds: 1_700_000_000,
            served_seconds: 0,
            skips: 0,
            notes_left: u64::MAX,
            cluster_level: None,
            stride: Stride::USUAL,
            calls: 0,
            #[cfg(test)]
            objects: Default::default(),
        };
        lone.lead();
        lone
    }

    pub fn lead(&mut self) {
        self.lead_in(Epoch(self.store.end().last.epoch.0 + 1));
    }

    pub fn lead_in(&mut self, epoch: Epoch) {
        self.commit();
        self.store.follow();
        self.store.lead(epoch).expect("the epoch is new");
        self.served_seconds = 0;
        self.commit();
    }

    pub fn time(&self) -> crate::job::Time {
        crate::job::Time {
            unix_seconds: self.unix_seconds,
            epoch: self.store.end().last.epoch,
            timeline: self.store.timeline(),
            skips: self.skips,
            served_seconds: self.served_seconds,
            cluster_level: self.cluster_level,
            may_lack_holds: true,
            allowed_uid_ranges: u64::MAX,
        }
    }

    pub fn next_id(&mut self) -> CallId {
        self.calls += 1;
        CallId {
            origin: NodeId(0),
            run: 0,
            number: self.calls,
            settled_below: self.calls,
            is_retry: false,
            era: Era::default(),
            seen: Default::default(),
            hold: None,
        }
    }

    /// One job of the call. `None` if it has begun a long change.
    pub fn attempt(&mut self, call: &Call) -> Result<Option<Reply>, Stop> {
        let (now, stride) = (self.time(), self.stride);
        match &call.request.operation {
            Operation::Query(query) => self.read(|pages| {
                request::query(pages, &call.request, query, now.timeline, now.skips, false)
                    .map(Some)
            }),
            Operation::Change(change) => loop {
                match self.write(|pages| request::change(pages, call, change, now, stride, false)) {
                    Err(Stop::Unreserved(id)) => self.reserve(&call.request.account, id)?,
                    outcome => return outcome,
                }
            },
        }
    }

    fn reserve(&mut self, account: &crate::Address, id: crate::FolderId) -> Result<(), Stop> {
        let now = self.time();
        self.write(|pages| reservation::reserve(pages, account, id, now))?;
        self.notes_left = (self.notes_left.checked_sub(1)).ok_or(Refusal::Unavailable)?;
        self.write(|pages| reservation::confirm(pages, account, id))
    }

    pub fn call(&mut self, call: &Call) -> Result<Reply, Refusal> {
        let stride = self.stride;
        loop {
            let stop = match self.attempt(call) {
                Ok(Some(reply)) => return Ok(self.claim(&call.request, reply)),
                Ok(None) | Err(Stop::Unfinished) => {
                    match self.write(|pages| request::resume_for(pages, call, stride)) {
                        Ok(_) => continue,
                        Err(stop) => stop,
                    }
                }
                Err(stop) => stop,
            };
            match stop {
                Stop::Refused(refusal) => return Err(refusal),
                stop => panic!("{}: {stop}", call.request.account),
            }
        }
    }

    fn claim(&mut self, request: &Request, mut reply: Reply) -> Reply {
        let mut claims = Claims::default();
        claims.decide(JOB, request, &mut reply, false);
        claims.conclude(JOB, true);
        claims.save(|claim| {
            self.write(|pages| claim.save(pages)).expect("claiming");
            Saving::Done(self.store.end().position)
        });
        reply
    }

    pub fn tidy(&mut self) {
        let now = self.time();
        while self
            .write(|pages| request::Tidying::default().step(pages, now, &|_| false))
            .expect("tidying")
            == Progress::More
        {}
        while self.pack() {}
    }

    /// One step for the first account that is listed. False if none is.
    pub fn pack(&mut self) -> bool {
        let stride = self.stride;
        let step = |pages: &mut dyn WritePages| {
            for list in [Worklist::Soon, Worklist::Later] {
                if let Some(address) = list.next(pages, None)? {
                    _ = list.step(&mut Meter::with_stride(pages, stride), &address)?;
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.write(step).expect("packing")
    }

    pub fn read<T>(
        &mut self,
        mut job: impl FnMut(&mut dyn ReadPages) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        self.run(|store| store.read(JOB, &mut job))
    }

    pub fn write<T>(
        &mut self,
        mut job: impl FnMut(&mut dyn WritePages) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        self.run(|store| store.write(JOB, &mut job))
    }

    fn run<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Store) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        for _ in 0..MAX_ATTEMPTS {
            let result = attempt(&mut self.store);
            self.commit();
            if !matches!(result, Err(Stop::Interrupted(Interrupt::Wait))) {
                return result;
            }
        }
        panic!("the job makes no progress");
    }

    fn commit(&mut self) {
        self.store.commit(self.store.end().position);
        self.store.settle(&self.disk);
    }
}
