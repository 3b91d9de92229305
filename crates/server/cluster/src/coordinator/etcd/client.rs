//! Transactions on etcd, through whichever member answers.

use std::sync::Arc;

use bytes::Bytes;
use candor_tls::Connector;
use tonic::Status;

use super::endpoints::{Endpoints, Sharing};
use super::messages::{
    COMPARE_CREATE_REVISION, COMPARE_VALUE, Compare, PutRequest, RangeRequest, RequestOp,
    TxnRequest, TxnResponse,
};
use super::vote::ClusterId;
use super::{Compaction, Watch, compaction};
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{Batch, ConnectionCount, Progress, Swap, Values, complete};

pub struct Client {
    endpoints: Arc<Endpoints>,
}

impl Client {
    pub fn new(
        urls: Vec<String>,
        tls: Option<Connector>,
        made: ConnectionCount,
        start_ends: tokio::time::Instant,
    ) -> Result<Self, CoordinatorError> {
        let endpoints = Arc::new(Endpoints::new(urls, tls, made, start_ends)?);
        Ok(Self { endpoints })
    }

    /// For the progress, it then asks the member that answered how far it has come.
    pub async fn transact(
        &self,
        batch: &Batch,
    ) -> Result<(Values, Option<Progress>), CoordinatorError> {
        let (values, progress) = self
            .endpoints
            .first_answer(Sharing::Shared, |mut connection| {
                let request = txn_request(batch);
                async move {
                    let response = connection.txn(request).await?;
                    if !batch.wants_progress {
                        return Ok((values(response), None));
                    }
                    let status = connection.status().await?;
                    // Behind a proxy it may be another member, and one that lags is no restore.
                    if status
                        .as_ref()
                        .is_some_and(|it| it.header.revision < response.header.revision)
                    {
                        return Err(Status::aborted("its status is older than its last answer"));
                    }
                    let progress = Progress {
                        revision: response.header.revision.unsigned_abs(),
                        raft_index: status.map(|it| it.raft_index),
                        raft_term: response.header.raft_term,
                    };
                    Ok((values(response), Some(progress)))
                }
            })
            .await?;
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
