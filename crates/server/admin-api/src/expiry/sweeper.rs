//! Applies the rule of expiry to the databases that are active on this node, one account at a time.
//!
//! It keeps nothing: the next sweep, on whichever node, finds what this one has left.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use candor_cluster::{Coordinator, ExpiryOrder};
use candor_disk::DatabaseId;
use candor_events::{Client, Event, EventId, Kind, Outcome, Uids};
use candor_mail::{Address, Answer, Change, ExpirySweep, MAX_EXPIRED_AT_ONCE, Operation, Query};
use candor_mail::{Refusal, RetentionAnswer, RetentionChange, RetentionQuery, UidSet};
use candor_protocol::MailService;
use candor_service::HostService;
use tokio::time::{sleep, timeout};

use super::rule_of;
use crate::{Admin, Overseer};

const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// For databases that have become active here.
const MAX_LOOK_INTERVAL: Duration = Duration::from_secs(60);
/// A node that is cut off from the coordinator deletes nothing by an older rule than this.
const MAX_RULE_AGE: Duration = Duration::from_secs(10);
/// After each account it rests so many times as long as that took.
const REST_FACTOR: u32 = 3;
const MAX_REST: Duration = Duration::from_millis(100);

pub struct Sweeper {
    service: HostService,
    coordinator: Coordinator,
    overseer: Overseer,
    /// What the coordinator had, and when it was asked.
    recorded: Option<(Option<ExpiryOrder>, Instant)>,
}

/// Why a database's sweep has ended early.
#[derive(Debug, thiserror::Error)]
enum PutOff {
    #[error("no two nodes agree on the time")]
    NoTime,
    #[error("it has been turned off")]
    NoRule,
    #[error("another node has taken the database over")]
    NotActive,
    #[error(transparent)]
    Coordinator(#[from] candor_cluster::CoordinatorError),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// Which of the clocks that agree a sweep goes by. Either choice keeps mail for longer.
enum TimeBound {
    /// For finding what is due.
    Earliest,
    /// For noting what has arrived.
    Latest,
}

impl Sweeper {
    pub fn new(admin: &Admin) -> Self {
        Self {
            service: admin.service.clone(),
            coordinator: admin.coordinator.clone(),
            overseer: admin.overseer.clone(),
            recorded: None,
        }
    }

    /// While there is no rule, it sleeps.
    pub async fn run(mut self) {
        let mut orders = self.coordinator.seen_orders();
        let mut swept = BTreeMap::<DatabaseId, Instant>::new();
        loop {
            let order = orders.borrow().members.expiry;
            let mut pause = Duration::MAX;
            if let Some(seconds) = rule_of(order).precision_seconds() {
                let interval = Duration::from_secs(seconds).min(MAX_SWEEP_INTERVAL);
                swept.retain(|_, at| at.elapsed() < interval);
                for database in self.own_databases() {
                    if swept.contains_key(&database) {
                        continue;
                    }
                    let began = Instant::now();
                    match self.sweep_database(database).await {
                        Ok(()) => _ = swept.insert(database, began),
                        Err(why) => tracing::info!("database {database}: expiry waits: {why}"),
                    }
                }
                pause = interval.min(MAX_LOOK_INTERVAL);
            }
            _ = timeout(pause, orders.wait_for(|it| it.members.expiry != order)).await;
        }
    }

    fn own_databases(&self) -> Vec<DatabaseId> {
        (self
            .service
            .host
            .copies()
            .own_slot_reports()
            .into_iter()
            .map(|it| it.0))
        .collect()
    }

    async fn present_sweep(&mut self, bound: TimeBound) -> Result<ExpirySweep, PutOff> {
        if self
            .recorded
            .is_none_or(|(_, at)| at.elapsed() > MAX_RULE_AGE)
        {
            let asked = Instant::now();
            self.recorded = Some((self.coordinator.orders().await?.members.expiry, asked));
        }
        let order = (self.recorded.and_then(|it| it.0)).max(self.overseer.expiry_order());
        rule_of(order).precision_seconds().ok_or(PutOff::NoRule)?;
        let range = (self.service.host.node().unix_seconds_range()).ok_or(PutOff::NoTime)?;
        let (rule, unix_seconds) = match bound {
            TimeBound::Earliest => (super::rule_in_effect(order, *range.start()), *range.start()),
            TimeBound::Latest => (rule_of(order), *range.end()),
        };
        Ok(ExpirySweep { rule, unix_seconds })
    }

    async fn sweep_database(&mut self, database: DatabaseId) -> Result<(), PutOff> {
        let (host, mut after) = (self.service.host.clone(), None);
        host.node().await_level().await?;
        host.calls()
            .ask_database(database, change(RetentionChange::CountTimeServed))
            .await?;
        host.calls()
            .ask_database(database, Operation::Query(Query::AccountsConfirmed))
            .await?;
        loop {
            let sweep = self.present_sweep(TimeBound::Earliest).await?;
            let query = Query::Retention(RetentionQuery::ToSweep { sweep, after });
            let answer = host
                .calls()
                .ask_database(database, Operation::Query(query))
                .await?;
            let Answer::Retention(RetentionAnswer::ToSweep { accounts, next }) = answer else {
                return Err(Refusal::Unavailable.into());
            };
            for account in &accounts {
                if !self.own_databases().contains(&database) {
                    return Err(PutOff::NotActive);
                }
                let began = Instant::now();
                match self.sweep_account(account).await {
                    Ok(()) => {}
                    // One mailbox's trouble must not stop the others.
                    Err(PutOff::Refused(why)) => tracing::info!("{account}: expiry waits: {why}"),
                    Err(why) => return Err(why),
                }
                sleep((began.elapsed() * REST_FACTOR).min(MAX_REST)).await;
            }
            after = next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    async fn sweep_account(&mut self, account: &Address) -> Result<(), PutOff> {
        let query = Operation::Query(Query::Names {
            with_subscriptions: false,
            even_if_many: true,
        });
        let Answer::Names(names) = self.service.ask(account, query).await? else {
            return Err(Refusal::Unavailable.into());
        };
        for folder in candor_mail::expiring_folders(names) {
            while self.expire_some(account, &folder.name).await? == MAX_EXPIRED_AT_ONCE {}
        }
        let note = RetentionChange::NoteArrivals(self.present_sweep(TimeBound::Latest).await?);
        self.service.ask(account, change(note)).await?;
        Ok(())
    }

    /// Returns how many messages are known to have gone.
    async fn expire_some(&mut self, account: &Address, name: &str) -> Result<u64, PutOff> {
        let (folder, sweep) = (name.into(), self.present_sweep(TimeBound::Earliest).await?);
        let began = Instant::now();
        match self
            .service
            .ask(account, change(RetentionChange::Expire { folder, sweep }))
            .await
        {
            Ok(Answer::Expunged(uids)) if !uids.is_empty() => {
                record(account, began, name, Some(&uids));
                return Ok(uids.len());
            }
            Err(Refusal::InDoubt) => record(account, began, name, None),
            Err(why) => tracing::info!("{account}: expiry of {name:?} waits: {why}"),
            Ok(_) => {}
        }
        Ok(0)
    }
}

fn change(change: RetentionChange) -> Operation {
    Operation::Change(Change::Retention(change))
}

/// Without UIDs it is in doubt.
fn record(account: &Address, began: Instant, folder: &str, uids: Option<&UidSet>) {
    candor_events::record(Event {
        id: EventId::draw(),
        account: Some(account.as_str()),
        client: &Client {
            protocol: "expiry",
            since: Some(began),
            ..Client::default()
        },
        outcome: uids.map_or(Outcome::InDoubt, |_| Outcome::Ok),
        reason: None,
        kind: Kind::Expunge {
            folder,
            uids: uids.map(|it| Uids::new(it, it.len())),
        },
    });
}
