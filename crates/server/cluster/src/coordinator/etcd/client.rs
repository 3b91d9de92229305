//! Transactions on etcd, through whichever member answers.

use std::sync::Arc;

use bytes::Bytes;
use candor_tls::Connector;
use tonic::Status;

use super::elections::Elections;
use super::endpoints::{Endpoints, Sharing};
use super::messages::{
    COMPARE_CREATE_REVISION, COMPARE_VALUE, Compare, PutRequest, RangeRequest, RequestOp,
    TxnRequest, TxnResponse,
};
use super::rpc::Connection;
use super::vote::ClusterId;
use super::{Compaction, Watch, compaction};
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{
    AskStatus, Batch, ConnectionCount, Progress, Swap, Values, complete,
};

pub struct Client {
    endpoints: Arc<Endpoints>,
    elections: Elections,
}

impl Client {
    pub fn new(
        urls: Vec<String>,
        tls: Option<Connector>,
        made: ConnectionCount,
        start_ends: tokio::time::Instant,
    ) -> Result<Self, CoordinatorError> {
        let endpoints = Arc::new(Endpoints::new(urls, tls, made, start_ends)?);
        Ok(Self {
            endpoints,
            elections: Elections::new(start_ends),
        })
    }

    pub async fn transact(
        &self,
        batch: &Batch,
    ) -> Result<(Values, Option<Progress>), CoordinatorError> {
        let call = |connection| transact_on(connection, batch);
        // A write that a member has passed to a dead leader is never answered.
        let again = async {
            self.elections.await_new_leader(&self.endpoints).await;
            self.endpoints.first_answer(Sharing::Shared, call).await
        };
        let (values, progress) = tokio::select! {
            biased;
            outcome = self.endpoints.first_answer(Sharing::Shared, call) => outcome?,
            Ok(answer) = again => answer,
        };
        progress.inspect(|it| self.elections.note_term(it.raft_term));
        Ok((complete(values, &batch.gets)?, progress))
    }

    pub async fn list_and_watch(&self, prefix: &str) -> Result<Watch, CoordinatorError> {
        let open = |connection| Watch::open(connection, self.endpoints.clone(), prefix.into());
        self.endpoints.first_answer(Sharing::Exclusive, open).await
    }

    /// See [`compaction::compact`].
    pub async fn compact(
        &self,
        prefix: &'static str,
        kept_revisions: i64,
    ) -> Result<Compaction, CoordinatorError> {
        let compact = |connection| compaction::compact(connection, prefix, kept_revisions);
        self.endpoints.first_answer(Sharing::Shared, compact).await
    }

    /// Asks every server for its cluster, and describes those that are ignored.
    pub async fn find_strays(&self) -> Vec<String> {
        self.endpoints.survey().await;
        self.endpoints.strays()
    }

    pub fn silent_members(&self) -> Vec<String> {
        self.endpoints.silent_members()
    }

    pub fn last_cluster(&self) -> Option<u64> {
        self.endpoints.last_chosen.lock().map(|it| it.0)
    }

    pub fn recall_cluster(&self, id: Option<u64>) {
        *self.endpoints.last_chosen.lock() = id.map(ClusterId);
    }

    pub fn forget_silent_connections(&self) {
        self.endpoints.forget_silent_connections();
    }
}

async fn transact_on(
    mut connection: Connection,
    batch: &Batch,
) -> Result<(Values, Option<Progress>), Status> {
    let (request, mut beside) = (txn_request(batch), connection.clone());
    let (response, status) = match batch.status {
        AskStatus::Never => return Ok((values(connection.txn(request).await?), None)),
        AskStatus::Beside => tokio::try_join!(connection.txn(request), beside.status())?,
        AskStatus::After => (connection.txn(request).await?, connection.status().await?),
    };
    let revision = response.header.revision.unsigned_abs();
    let reached = (status.as_ref()).map_or(revision, |it| it.header.revision.unsigned_abs());
    // Behind a proxy it may be another member, and one that lags is no restore.
    if batch.status == AskStatus::After && reached < revision {
        return Err(Status::aborted("its status is older than its last answer"));
    }
    let progress = Progress {
        revision,
        raft_index: status.map(|it| it.raft_index),
        revision_at_index: reached.min(revision),
        raft_term: response.header.raft_term,
    };
    Ok((values(response), Some(progress)))
}

fn values(response: TxnResponse) -> Values {
    let ranges = response.responses.into_iter().filter_map(|it| it.range);
    (ranges.map(|mut range| range.kvs.pop().map(|found| found.value))).collect()
}

fn txn_request(batch: &Batch) -> TxnRequest {
    let swaps = batch.swaps.iter().map(|swap| RequestOp {
        txn: Some(swap_request(swap.clone())),
        ..RequestOp::default()
    });
    let gets = batch.gets.iter().map(|key| RequestOp {
        range: Some(RangeRequest {
            key: key.clone().into(),
            ..RangeRequest::default()
        }),
        ..RequestOp::default()
    });
    // etcd's quota overlooks nested puts. This one is never made, but has a full etcd refuse the batch.
    let declared = batch
        .swaps
        .first()
        .map(|it| put(it.key.clone(), Bytes::new()));
    TxnRequest {
        success: swaps.chain(gets).collect(),
        failure: Vec::from_iter(declared),
        ..TxnRequest::default()
    }
}

fn swap_request(Swap { key, expected, new }: Swap) -> TxnRequest {
    // An absent key has no value to compare, but it counts as created at revision zero.
    let (target, create_revision) = match expected {
        Some(_) => (COMPARE_VALUE, None),
        None => (COMPARE_CREATE_REVISION, Some(0)),
    };
    let compare = Compare {
        target,
        key: key.clone().into(),
        create_revision,
        value: expected,
    };
    TxnRequest {
        compare: vec![compare],
        success: vec![put(key, new)],
        ..TxnRequest::default()
    }
}

fn put(key: String, value: Bytes) -> RequestOp {
    let key = key.into();
    RequestOp {
        put: Some(PutRequest { key, value }),
        ..RequestOp::default()
    }
}
