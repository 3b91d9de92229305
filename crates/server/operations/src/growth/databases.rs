//! The cluster, as a mover knows it.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_cluster::{Coordinator, CoordinatorError, Orders};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Answer, AttemptId, Refusal, Request, SlotRange};
use candor_mover::{Databases, SlotPlan};
use candor_replica::CoordinatorRequest;
use candor_store::Epoch;
use tokio::time::{sleep, timeout};

use crate::survey::Survey;
use crate::uploads::{flush_one, saved_through};

const COPIES_TIMEOUT: Duration = Duration::from_secs(15);
const COPIES_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct HostDatabases(pub Host, pub Coordinator);

impl Databases for HostDatabases {
    fn count(&self) -> u32 {
        self.0.layout().database_count()
    }

    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange> {
        super::plans::first_slots(self.0.layout(), database)
    }

    fn slot_plan(&self) -> Option<SlotPlan> {
        super::plans::of(self.0.layout())
    }

    async fn call(&self, database: DatabaseId, request: Request) -> Result<Answer, Refusal> {
        self.0.calls().ask_only(database, request).await
    }

    async fn secure(&self, database: DatabaseId) -> Result<(), String> {
        let host = &self.0;
        let saved = match host.archiving().archive() {
            Some(_) => flush_one(host, database).await,
            None => saved_through(host, database).await,
        };
        let (saved, mut whole) = (saved.map_err(|it| it.to_string())?, BTreeSet::new());
        let all_have_it = async {
            loop {
                let survey = Survey::of_database(host, database).await;
                let abreast = survey.open_copies(database).filter(|(_, it)| {
                    it.epoch >= saved.epoch && it.applied >= saved.position && it.pages_pending == 0
                });
                whole.extend(abreast.map(|(node, _)| node));
                if host
                    .node()
                    .copies(database)
                    .iter()
                    .all(|it| whole.contains(it))
                {
                    break;
                }
                sleep(COPIES_POLL_INTERVAL).await;
            }
        };
        let waited = timeout(COPIES_TIMEOUT, all_have_it).await;
        waited.map_err(|_| "one of its copies is down or behind".to_owned())
    }

    async fn note_commit(&self, database: DatabaseId) -> Result<(), String> {
        let saved = (saved_through(&self.0, database).await).map_err(|it| it.to_string())?;
        let is_noted = async {
            // The copies' nodes note their commits every few seconds.
            while self
                .1
                .ask(database, CoordinatorRequest::Read)
                .await?
                .noted_commit
                .position
                < saved.position
            {
                sleep(COPIES_POLL_INTERVAL).await;
            }
            Ok::<_, CoordinatorError>(())
        };
        match timeout(COPIES_TIMEOUT, is_noted).await {
            Ok(noted) => noted.map_err(|it| it.to_string()),
            Err(_) => Err(format!("it lacks the last commit of database {database}")),
        }
    }

    async fn raise_forcings_above(&self, timeline: Epoch) -> Result<(), String> {
        let raise = |orders: &mut Orders| {
            let highest = &mut orders.members.highest_source_timeline;
            *highest = Some(timeline).max(*highest);
            Ok::<_, CoordinatorError>(())
        };
        let raised = self.1.change_orders(raise).await;
        raised.map(drop).map_err(|it| it.to_string())
    }

    async fn sleep(&self, time: Duration) {
        sleep(time).await;
    }

    fn new_attempt(&self) -> AttemptId {
        AttemptId(getrandom::u64().expect("the system has random numbers"))
    }
}
