//! Gives `candor_cold` this node's databases and clock.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use candor_cold::{ColdMail, Databases, Findings, Halt, NodeReport, Order, Settings};
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Operation, Query, Refusal, Reply, Request, SlotRange};

use crate::archive::Archiving;
use crate::copies::Copies;
use crate::node_state::NodeState;
use crate::router::{AlwaysWaiting, Calls};

const UNREACHABLE: &str = "a holder of cold mail does not answer, so it is not known what is lost. \
    See `candor cold status`, and run this again";

/// Cools the mail of the databases that are active here, and fetches cold mail for this node's callers.
#[derive(Clone)]
pub struct Cold {
    pub(crate) node: Arc<NodeState>,
    pub(crate) copies: Arc<Copies>,
    pub(crate) archiving: Arc<Archiving>,
    pub(crate) calls: Arc<Calls>,
    pub(crate) mail: Arc<OnceLock<ColdMail>>,
}

impl Cold {
    /// Call it once, after any archive has been started. A node without a cold store needs it too,
    /// since its archive may have objects.
    pub fn start(&self, settings: Settings) {
        let archive = (self.archiving.archive()).map(|it| (it.0.clone(), it.1.clone()));
        let cluster = self.node.layout().cluster_id;
        let has_archive = archive.is_some();
        let mail = (self.mail).get_or_init(|| ColdMail::new(cluster, settings, archive));
        if mail.is_configured() || has_archive {
            tokio::spawn(mail.clone().keep(self.clone()));
        }
    }

    /// `None` unless there may be cold mail.
    pub fn mail(&self) -> Option<&ColdMail> {
        self.mail.get().filter(|it| it.is_in_use())
    }

    /// Whether or not there is cold mail. `None` until [`Self::start`].
    pub fn started(&self) -> Option<&ColdMail> {
        self.mail.get()
    }

    /// Every answer of a database passes through this, also of one that is read offline.
    pub async fn complete(&self, account: &Address, answer: Answer) -> Result<Answer, Refusal> {
        match answer {
            Answer::Cold(_) => {
                let mail = self.mail.get().ok_or(Refusal::Unavailable)?;
                mail.complete(account, answer).await
            }
            other => Ok(other),
        }
    }

    /// In a quarantined account, a salvage takes "try again" to mean that a page is lost.
    pub(crate) async fn complete_for(
        &self,
        request: &Request,
        answer: Answer,
    ) -> Result<Answer, Refusal> {
        let is_salvage = matches!(request.operation, Operation::Query(Query::Salvage(_)));
        match self.complete(&request.account, answer).await {
            Err(Refusal::Unavailable) if is_salvage => {
                Err(Refusal::Invalid(UNREACHABLE.to_owned()))
            }
            completed => completed,
        }
    }

    pub fn report(&self) -> Option<NodeReport> {
        Some(self.mail()?.report(self))
    }

    /// `None` if this node knows of no cold mail.
    pub async fn carry_out(
        &self,
        database: DatabaseId,
        order: Order,
    ) -> Option<Result<Findings, Halt>> {
        Some(self.mail()?.carry_out(self, database, order).await)
    }
}

impl Databases for Cold {
    fn own(&self) -> Vec<DatabaseId> {
        let is_serving = |it: &candor_mail::Database| it.replica().serving().is_some();
        let own = (self.copies.iter()).filter(|(_, copy)| copy.inspect(is_serving) == Ok(true));
        own.map(|(&id, _)| id).collect()
    }

    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange> {
        let (first, last) = self.node.layout().first_slots(database)?.into_inner();
        Some(SlotRange { first, last })
    }

    fn level(&self) -> u64 {
        self.node.level()
    }

    fn unix_seconds(&self) -> Option<RangeInclusive<u64>> {
        self.node.unix_seconds_range()
    }

    async fn ask(
        &self,
        database: DatabaseId,
        account: &Address,
        operation: Operation,
    ) -> Result<Reply, Refusal> {
        let request = Request {
            account: account.clone(),
            incarnation: None,
            operation,
            watch: None,
        };
        (self
            .calls
            .drive_call(database, &request, false, &mut AlwaysWaiting))
        .await
    }
}
