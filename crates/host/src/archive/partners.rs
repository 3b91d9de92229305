//! What the nodes that share databases with this one tell it: their time, so that one wrong clock
//! does not get into the log, and what they cannot upload, so that another copy does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use candor_archive::{UnixMs, agreed_time, uploader};
use candor_disk::DatabaseId;
use candor_replica::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::{Archive, Ask, STATUS_TIMEOUT, Told};
use crate::Host;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// A node that has just started should not go by its own clock for long.
const ASK_AT_FIRST_EVERY: Duration = Duration::from_millis(100);
/// A slower answer says too little about the time.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
const READING_LIFETIME: Duration = Duration::from_secs(8);
const MAX_CLOCKS: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A change is saved a little after its record is made, and a restore must not have it too early.
const COMMIT_ALLOWANCE_MS: u64 = 100;

#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    clock: UnixMs,
    /// Its copy is closed, or it has no record from the coordinator, so it does not even try.
    absent: BTreeSet<DatabaseId>,
    stuck: BTreeSet<DatabaseId>,
}

#[derive(Default)]
pub(super) struct Partners {
    standings: BTreeMap<NodeId, Standing>,
    /// What a few other clocks showed, and when.
    readings: Vec<(Instant, UnixMs)>,
    /// Some partner is stuck, and this node can read the archive.
    may_stand_in: bool,
}

impl Partners {
    fn agreed_time(&self) -> Option<UnixMs> {
        let others = self.readings.iter().filter_map(|(read_at, time)| {
            let age = read_at.elapsed();
            (age < READING_LIFETIME).then(|| UnixMs(time.0.saturating_add(age.as_millis() as u64)))
        });
        agreed_time(&Vec::from_iter([UnixMs::now()].into_iter().chain(others)))
    }
}

impl Archive {
    pub(super) fn latest_time(&self) -> Option<UnixMs> {
        let agreed = self.partners.read().agreed_time()?;
        Some(UnixMs(agreed.0.saturating_add(COMMIT_ALLOWANCE_MS)))
    }
}

impl Host {
    /// Only the archive reads them, so without one records have none.
    pub(crate) fn time_for_records(&self) -> Option<u64> {
        let agreed = self.0.archive.get()?.latest_time();
        Some(agreed.map_or_else(|| UnixMs::now().0 + COMMIT_ALLOWANCE_MS, |it| it.0))
    }

    /// One that is stuck goes on trying, so that it reports its problem and notices its end.
    pub(super) fn is_uploader(&self, database: DatabaseId) -> bool {
        let (Some(archive), Some(record)) = (self.0.archive.get(), self.assignment(database))
        else {
            return false;
        };
        let partners = archive.partners.read();
        let is_first = |passes_stuck: bool| {
            let is_out = |it: &Standing| {
                it.absent.contains(&database) || (passes_stuck && it.stuck.contains(&database))
            };
            let can = |node| self.is_up(node) && !partners.standings.get(&node).is_some_and(is_out);
            uploader(record.active, &record.ackers, can) == Some(self.me())
        };
        is_first(false) || (partners.may_stand_in && is_first(true))
    }

    pub(super) fn standing(&self, archive: &Archive) -> Standing {
        let is_open = |id| (self.0.copies.get(&id)).is_some_and(|it| it.inspect(|_| ()).is_ok());
        let is_absent = |&id: &DatabaseId| self.assignment(id).is_none() || !is_open(id);
        let archivers = archive.archivers.lock().clone().into_iter();
        Standing {
            absent: self.hosted().filter(is_absent).collect(),
            stuck: (archivers.filter_map(|(id, it)| it.is_stuck().then_some(id))).collect(),
            clock: UnixMs::now(),
        }
    }

    /// Those that are up, and have a copy of any of these.
    pub(super) fn partners(&self, of: impl IntoIterator<Item = DatabaseId>) -> BTreeSet<NodeId> {
        let nodes = of.into_iter().flat_map(|id| self.copies(id));
        nodes
            .filter(|&it| it != self.me() && self.is_up(it))
            .collect()
    }
}

pub(super) async fn follow_partners(host: Host) {
    let archive = host.0.archive.get().expect("it has just been set");
    let (started, mut could_before) = (Instant::now(), false);
    loop {
        let ask = async |node| {
            let asked_at = Instant::now();
            let told = host.ask_archiver(node, Ask::Standing, STATUS_TIMEOUT).await;
            (node, told, asked_at, asked_at.elapsed())
        };
        let answers = join_all(host.partners(host.hosted()).into_iter().map(ask)).await;
        let (mut standings, mut readings) = (BTreeMap::new(), Vec::new());
        for (node, told, asked_at, took) in answers {
            if let Some(Told::Standing(standing)) = told {
                if took < MAX_ROUND_TRIP && readings.len() < MAX_CLOCKS {
                    readings.push((asked_at + took / 2, standing.clock));
                }
                standings.insert(node, standing);
            }
        }
        let is_any_stuck = standings.values().any(|it| !it.stuck.is_empty());
        let is_early = readings.len() < 2 && started.elapsed() < ASK_EVERY;
        {
            let mut partners = archive.partners.write();
            (partners.standings, partners.readings) = (standings, readings);
        }
        let probe = || tokio::time::timeout(PROBE_TIMEOUT, archive.history.began());
        let could = is_any_stuck && matches!(probe().await, Ok(Ok(Some(_))));
        // Twice in a row, since an archive that has just come back finds every uploader stuck.
        archive.partners.write().may_stand_in = could && could_before;
        could_before = could;
        tokio::time::sleep(if is_early {
            ASK_AT_FIRST_EVERY
        } else {
            ASK_EVERY
        })
        .await;
    }
}
