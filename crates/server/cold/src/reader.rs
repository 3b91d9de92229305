//! Fetches what a database's answer says that a session needs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Address, Answer, ColdAnswer, ColdObject, ObjectName, ObjectRange, Refusal};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use crate::object::{self, BLOCK_BYTES};
use crate::reading::{Move, READ_TIMEOUT, Reading, Unread};
use crate::{ColdMail, Role};

/// Accounts whose keys are alike share a limit.
const ACCOUNT_GROUPS: usize = 256;
const READS_OF_AN_ACCOUNT: usize = 8;
/// A long range is fetched in parts, so that each has its own hedge.
const PART_BLOCKS: u64 = 16;
const PARTS_AT_ONCE: usize = 8;
const CACHE_BYTES: u64 = 64 << 20;
const CACHED_FOR: Duration = Duration::from_secs(60);
const MAX_SUSPECTS: usize = 1024;

pub(crate) struct Reader {
    turns: Vec<Semaphore>,
    /// Checked blocks, from when a session has secured them until it reads them.
    secured: Cache<(ObjectName, u64), (Instant, Bytes), BlockWeight>,
    reads: AtomicU64,
    pub failed_reads: AtomicU64,
    /// The objects that a read has found bad in some holder. The keeper mends them.
    pub suspects: Mutex<BTreeMap<ObjectName, Suspect>>,
}

#[derive(Clone)]
pub(crate) struct Suspect {
    pub account: Address,
    pub object: ColdObject,
    pub since: Instant,
    pub is_lost: bool,
}

#[derive(Clone)]
struct BlockWeight;

impl<Key> Weighter<Key, (Instant, Bytes)> for BlockWeight {
    fn weight(&self, _: &Key, (_, block): &(Instant, Bytes)) -> u64 {
        block.len().max(1024) as u64
    }
}

impl Reader {
    pub fn new() -> Self {
        let blocks = (CACHE_BYTES / BLOCK_BYTES) as usize;
        Self {
            turns: Vec::from_iter((0..ACCOUNT_GROUPS).map(|_| Semaphore::new(READS_OF_AN_ACCOUNT))),
            secured: Cache::with_weighter(blocks, CACHE_BYTES, BlockWeight),
            reads: AtomicU64::new(0),
            failed_reads: AtomicU64::new(0),
            suspects: Mutex::default(),
        }
    }

    pub fn reads(&self) -> u64 {
        self.reads.load(Ordering::Relaxed)
    }

    async fn turn(&self, account: &Address) -> Result<SemaphorePermit<'_>, Refusal> {
        let turns = &self.turns[account.key().0 as usize % ACCOUNT_GROUPS];
        let turn = timeout(READ_TIMEOUT, turns.acquire()).await;
        turn.ok().and_then(Result::ok).ok_or(Refusal::Unavailable)
    }

    fn secured(&self, name: ObjectName, blocks: Range<u64>) -> Option<Vec<Bytes>> {
        let fresh = |it: (Instant, Bytes)| (it.0.elapsed() < CACHED_FOR).then_some(it.1);
        (blocks.map(|number| fresh(self.secured.get(&(name, number))?))).collect()
    }

    fn suspect(&self, account: &Address, object: ColdObject, is_lost: bool) {
        let mut suspects = self.suspects.lock();
        if suspects.len() < MAX_SUSPECTS {
            let suspect = suspects.entry(object.name).or_insert_with(|| Suspect {
                account: account.clone(),
                object,
                since: Instant::now(),
                is_lost,
            });
            suspect.is_lost |= is_lost;
        }
    }
}

impl ColdMail {
    /// Gives the answer that the database would have given if the account's mail were all in pages.
    pub async fn complete(&self, account: &Address, answer: Answer) -> Result<Answer, Refusal> {
        let Answer::Cold(cold) = answer else {
            return Ok(answer);
        };
        match *cold {
            ColdAnswer::Piece(piece) => {
                let bytes = self.read(account, &piece.needs).await?;
                Ok(Answer::Content(piece.fill(bytes)))
            }
            ColdAnswer::Needs(needs) => self.secure(account, &needs).await.map(|()| Answer::Done),
            ColdAnswer::Bodies { .. } | ColdAnswer::Movable { .. } | ColdAnswer::HasCooled(_) => {
                Ok(Answer::Cold(cold))
            }
        }
    }

    async fn read(&self, account: &Address, needs: &ObjectRange) -> Result<Bytes, Refusal> {
        let (ObjectRange { object, range }, reader) = (needs, &self.0.reader);
        let (blocks, began) = (object::blocks_of(range), Instant::now());
        let found = match reader.secured(object.name, blocks.clone()) {
            Some(found) => found,
            None => {
                let _turn = reader.turn(account).await?;
                self.fetch(account, *object, blocks.clone(), began).await?
            }
        };
        let first = blocks.start * BLOCK_BYTES;
        let wanted = (range.start - first) as usize..(range.end - first) as usize;
        Ok(Bytes::from(found.concat()).slice(wanted))
    }

    /// It always asks the holders: a block in the cache may be gone by the time that it is read.
    async fn secure(&self, account: &Address, needs: &ObjectRange) -> Result<(), Refusal> {
        let (object, reader, asked) = (needs.object, &self.0.reader, Instant::now());
        let (blocks, _turn) = (object::blocks_of(&needs.range), reader.turn(account).await?);
        let fetch_part = |first: u64| async move {
            let part = first..blocks.end.min(first + PART_BLOCKS);
            let began = if first == blocks.start {
                asked
            } else {
                Instant::now()
            };
            for (number, block) in (first..).zip(self.fetch(account, object, part, began).await?) {
                (reader.secured).insert((object.name, number), (Instant::now(), block));
            }
            Ok(())
        };
        let firsts = stream::iter((blocks.start..blocks.end).step_by(PART_BLOCKS as usize));
        (firsts
            .map(fetch_part)
            .buffer_unordered(PARTS_AT_ONCE)
            .try_collect())
        .await
    }

    /// Its time counts from `began`, so that the wait for a turn does not add to it.
    async fn fetch(
        &self,
        account: &Address,
        object: ColdObject,
        blocks: Range<u64>,
        began: Instant,
    ) -> Result<Vec<Bytes>, Refusal> {
        let (holders, reader) = (&self.0.holders, &self.0.reader);
        reader.reads.fetch_add(1, Ordering::Relaxed);
        let mut reading = Reading::new(object, blocks.clone(), holders.order());
        let (mut requests, blocks) = (FuturesUnordered::new(), &blocks);
        let outcome = loop {
            match reading.poll(began.elapsed()) {
                Move::Ask(place) => requests
                    .push(async move { (place, holders.all[place].blocks(&object, blocks).await) }),
                Move::Wait(until) => tokio::select! {
                    biased;
                    Some((place, answer)) = requests.next() => reading.answer(place, answer),
                    () = sleep_until(began + until) => {}
                },
                Move::Done(outcome) => break outcome,
            }
        };
        (reading.slow.iter()).for_each(|&it| holders.all[it].note_slow());
        // A former holder lacks all that has been cooled since.
        reading
            .bad
            .retain(|&it| holders.all[it].role != Role::Former);
        (reading.bad.iter()).for_each(|&it| holders.all[it].note_bad_object());
        let is_lost = outcome == Err(Unread::Lost);
        if is_lost || !reading.bad.is_empty() {
            reader.suspect(account, object, is_lost);
        }
        outcome.map_err(|why| {
            reader.failed_reads.fetch_add(1, Ordering::Relaxed);
            match why {
                Unread::Lost => Refusal::ObjectLost,
                Unread::Unreachable => Refusal::Unavailable,
            }
        })
    }
}
