//! Puts a [`Scan`] to all databases. It goes by slots, so it meets each account once, even in a growth.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Answer, Operation, Query, Refusal, SlotRange};
use candor_mail::{Scan, ScanPlace, Scanned, ScannedAccount, Sought};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

const DATABASES_AT_ONCE: usize = 256;
/// Between a release and its opening, each of the two databases names the other.
const OWNER_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_PER_DETOUR: Duration = Duration::from_millis(2);

pub struct ClusterScan<'a> {
    host: &'a Host,
    domain: Option<&'a str>,
    sought: Sought,
    /// The slots that each database serves, or `None` if it is silent. They are asked for only in a
    /// cluster that has grown, once a database has failed to answer.
    served_slots: OnceCell<Vec<(DatabaseId, Option<SlotRange>)>>,
}

/// Some slots whose accounts from some place on are still to be met.
#[derive(Clone)]
struct Stretch {
    slots: SlotRange,
    from: ScanPlace,
    /// It ends once it has found so many more.
    wanted: usize,
    /// The database to ask first.
    database: DatabaseId,
    is_detour: bool,
}

impl<'a> ClusterScan<'a> {
    pub fn new(host: &'a Host, domain: Option<&'a str>, sought: Sought) -> Self {
        Self {
            host,
            domain,
            sought,
            served_slots: OnceCell::new(),
        }
    }

    /// Gives `visit` each answer. Returns the databases that did not answer.
    pub async fn run<Visit: Future<Output = ()>>(
        &self,
        visit: impl Fn(Scanned) -> Visit,
    ) -> Vec<DatabaseId> {
        let walk = |database| self.walk(database, ScanPlace::default(), usize::MAX, &visit);
        let walks = Vec::from_iter(self.host.layout().database_ids().map(walk));
        let walks = stream::iter(walks).buffer_unordered(DATABASES_AT_ONCE);
        let mut unreached = BTreeSet::from_iter(walks.concat().await);
        let served = self.served_slots.get().into_iter().flatten();
        unreached.extend(served.filter(|it| it.1.is_none()).map(|it| it.0));
        Vec::from_iter(unreached)
    }

    /// Like [`Self::run`], for the accounts that one database has now.
    pub async fn run_in<Visit: Future<Output = ()>>(
        &self,
        database: DatabaseId,
        visit: impl Fn(Scanned) -> Visit,
    ) -> Vec<DatabaseId> {
        let query = Operation::Query(Query::Slots);
        let Ok(Answer::Slots(report)) = self.host.calls().ask_database(database, query).await
        else {
            return vec![database];
        };
        let slots = match &report.table {
            Some(table) => {
                let own = table.within(SlotRange::ALL).filter(|it| it.1.is_own());
                Vec::from_iter(own.map(|it| it.0))
            }
            None => Vec::from_iter(self.first_slots(database)),
        };
        let stretches = slots.into_iter().map(|slots| Stretch {
            slots,
            from: ScanPlace::default(),
            wanted: usize::MAX,
            database,
            is_detour: false,
        });
        self.follow(stretches.collect(), &visit).await
    }

    /// The first accounts in the slots that the database had at first, wherever they are now.
    /// Also returns the databases that did not answer.
    pub async fn first_of(
        &self,
        database: DatabaseId,
        from: ScanPlace,
        wanted: usize,
    ) -> (Vec<ScannedAccount>, Vec<DatabaseId>) {
        let found = Mutex::new(Vec::new());
        let add = |scanned: Scanned| {
            found.lock().extend(scanned.found);
            async {}
        };
        let unreached = self.walk(database, from, wanted, &add).await;
        let mut found = found.into_inner();
        found.sort_by(|a, b| a.first_address.cmp(&b.first_address));
        found.truncate(wanted);
        (found, unreached)
    }

    async fn walk<Visit: Future<Output = ()>>(
        &self,
        database: DatabaseId,
        from: ScanPlace,
        wanted: usize,
        visit: &impl Fn(Scanned) -> Visit,
    ) -> Vec<DatabaseId> {
        let stretch = self.first_slots(database).map(|slots| Stretch {
            slots,
            from,
            wanted,
            database,
            is_detour: false,
        });
        self.follow(Vec::from_iter(stretch), visit).await
    }

    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange> {
        let (first, last) = self.host.layout().first_slots(database)?.into_inner();
        Some(SlotRange { first, last })
    }

    async fn follow<Visit: Future<Output = ()>>(
        &self,
        mut left: Vec<Stretch>,
        visit: &impl Fn(Scanned) -> Visit,
    ) -> Vec<DatabaseId> {
        let mut unreached = Vec::new();
        while let Some(stretch) = left.pop() {
            let query = Query::Scan(Box::new(Scan {
                slots: stretch.slots,
                from: stretch.from.clone(),
                domain: self.domain.map(str::to_owned),
                sought: self.sought.clone(),
            }));
            let (database, answer) =
                ask_owner_of(self.host, stretch.slots.first, stretch.database, &query).await;
            let Ok(Answer::Scanned(scanned)) = answer else {
                unreached.push(database);
                left.extend(self.detours(&stretch, database).await);
                continue;
            };
            let (SlotRange { first, last }, answered) = (stretch.slots, scanned.last_slot);
            let wanted = stretch.wanted.saturating_sub(scanned.found.len());
            left.extend(
                (scanned.next.clone().filter(|_| wanted > 0)).map(|from| Stretch {
                    slots: SlotRange {
                        first,
                        last: answered,
                    },
                    from,
                    wanted,
                    database,
                    ..stretch
                }),
            );
            left.extend((answered < last).then(|| Stretch {
                slots: SlotRange {
                    first: answered + 1,
                    last,
                },
                ..stretch
            }));
            visit(*scanned).await;
        }
        unreached
    }

    /// The parts of the stretch that have moved away, which the silent database cannot tell of.
    async fn detours(&self, stretch: &Stretch, silent: DatabaseId) -> Vec<Stretch> {
        if stretch.is_detour {
            return Vec::new();
        }
        let served = self.served_slots.get_or_init(|| self.ask_for_slots());
        let elsewhere = served.await.iter().filter(|it| it.0 != silent);
        Vec::from_iter(elsewhere.filter_map(|&(database, slots)| {
            Some(Stretch {
                slots: slots?.overlap(stretch.slots)?,
                database,
                is_detour: true,
                ..stretch.clone()
            })
        }))
    }

    async fn ask_for_slots(&self) -> Vec<(DatabaseId, Option<SlotRange>)> {
        let layout = self.host.layout();
        if (layout.database_ids()).all(|it| layout.first_slots(it).is_some()) {
            return Vec::new();
        }
        let asking = Vec::from_iter(layout.database_ids().map(|database| async move {
            let query = Operation::Query(Query::Slots);
            let Ok(Answer::Slots(report)) = self.host.calls().ask_database(database, query).await
            else {
                return vec![(database, None)];
            };
            let runs = report.table.iter().flat_map(|it| it.within(SlotRange::ALL));
            Vec::from_iter(
                runs.filter(|it| it.1.is_own())
                    .map(|it| (database, Some(it.0))),
            )
        }));
        let answers = stream::iter(asking).buffer_unordered(DATABASES_AT_ONCE);
        answers.concat().await
    }
}

/// Follows the slot from `database` on. Also gives the database that it asked last.
pub async fn ask_owner_of(
    host: &Host,
    slot: u16,
    mut database: DatabaseId,
    query: &Query,
) -> (DatabaseId, Result<Answer, Refusal>) {
    let (first_owner, started) = (host.layout().database_of(slot), Instant::now());
    while started.elapsed() < OWNER_TIMEOUT {
        let query = Operation::Query(query.clone());
        match host.calls().ask_database(database, query).await {
            Err(Refusal::Moved { to, .. }) => {
                let known = to.filter(|it| it.0 < host.layout().database_count());
                database = known.unwrap_or(first_owner);
            }
            answer => return (database, answer),
        }
        sleep(PAUSE_PER_DETOUR).await;
    }
    (database, Err(Refusal::Unavailable))
}
