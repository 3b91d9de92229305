//! Transactions on etcd, through whichever member answers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use candor_tls::Connector;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tonic::Status;
use tonic::transport::Endpoint;

use super::messages::{
    COMPARE_CREATE_REVISION, COMPARE_VALUE, Compare, PutRequest, RangeRequest, RequestOp,
    TxnRequest, TxnResponse,
};
use super::rpc::{Connection, explain};
use super::{Watch, compaction};
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{Progress, Swap, Transaction, Values};
use crate::destination::Destination;

/// However many members hang, all have been asked by then.
const ASK_ALL_WITHIN: Duration = Duration::from_millis(750);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Client {
    members: Vec<Member>,
    /// The member that answered last.
    preferred: AtomicUsize,
}

struct Member {
    endpoint: Endpoint,
    address: Destination,
    tls: Option<Connector>,
    connection: Mutex<Option<Connection>>,
}

impl Member {
    fn new(url: String, tls: Option<Connector>) -> Result<Self, CoordinatorError> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let endpoint = Endpoint::from_shared(url.clone()).ok().filter(|endpoint| {
            let uri = endpoint.uri();
            uri.scheme_str() == Some(scheme) && uri.port().is_some()
        });
        let endpoint = endpoint.ok_or_else(|| CoordinatorError::BadAddress {
            address: url,
            reason: format!("an etcd URL looks like {scheme}://host:2379"),
        })?;
        let (host, port) =
            (endpoint.uri().host().zip(endpoint.uri().port_u16())).expect("it has a port");
        Ok(Self {
            address: Destination::new(format!("{host}:{port}")),
            endpoint: endpoint.connect_timeout(CONNECT_TIMEOUT),
            tls,
            connection: Mutex::new(None),
        })
    }

    fn connection(&self) -> Connection {
        let mut connection = self.connection.lock();
        connection.get_or_insert_with(|| self.connect()).clone()
    }

    fn connect(&self) -> Connection {
        Connection::new(&self.endpoint, self.address.clone(), self.tls.clone())
    }
}

impl Client {
    pub fn new(urls: Vec<String>, tls: Option<Connector>) -> Result<Self, CoordinatorError> {
        if urls.is_empty() {
            return Err(CoordinatorError::BadAddress {
                address: String::new(),
                reason: "it lists no etcd URL".into(),
            });
        }
        let member = |url| Member::new(url, tls.clone());
        let members: Result<_, _> = urls.into_iter().map(member).collect();
        Ok(Self {
            members: members?,
            preferred: AtomicUsize::new(0),
        })
    }

    pub async fn transact(&self, transaction: &Transaction) -> Result<Values, CoordinatorError> {
        let response = self.first_answer(|member| {
            let (mut connection, request) = (member.connection(), txn_request(transaction));
            async move { connection.txn(request).await }
        });
        Ok(values(response.await?))
    }

    /// The same, and then asks the member that answered how far it has come.
    pub async fn transact_with_progress(
        &self,
        transaction: &Transaction,
    ) -> Result<(Values, Option<Progress>), CoordinatorError> {
        self.first_answer(|member| {
            let (mut connection, request) = (member.connection(), txn_request(transaction));
            async move {
                let response = connection.txn(request).await?;
                let status = connection.status().await?;
                // Behind a proxy it may be another member, and one that lags is no restore.
                if status.header.revision < response.header.revision {
                    return Err(Status::aborted("its status is older than its last answer"));
                }
                let progress = Progress {
                    revision: response.header.revision.unsigned_abs(),
                    raft_index: status.raft_index,
                };
                Ok((values(response), Some(progress)))
            }
        })
        .await
    }

    pub async fn list_and_watch(&self, prefix: &str) -> Result<Watch, CoordinatorError> {
        self.first_answer(|member| Watch::open(member.connect(), prefix.into()))
            .await
    }

    /// See [`compaction::compact`].
    pub async fn compact(
        &self,
        prefix: &'static str,
        kept_revisions: i64,
    ) -> Result<bool, CoordinatorError> {
        self.first_answer(|member| compaction::compact(member.connection(), prefix, kept_revisions))
            .await
    }

    pub fn forget_connections(&self) {
        for member in &self.members {
            *member.connection.lock() = None;
        }
    }

    /// Asks one member after another, moving on when one fails or is slow. A slow one stays in
    /// the race, since it may be etcd as a whole that is slow.
    async fn first_answer<T, Attempt>(
        &self,
        attempt: impl Fn(&Member) -> Attempt,
    ) -> Result<T, CoordinatorError>
    where
        T: Send + 'static,
        Attempt: Future<Output = Result<T, Status>> + Send + 'static,
    {
        let (count, preferred) = (self.members.len(), self.preferred.load(Ordering::Relaxed));
        let mut untried = (preferred..count).chain(0..preferred).peekable();
        let mut attempts = JoinSet::new();
        let mut failures = Vec::new();
        loop {
            if let Some(index) = untried.next() {
                let attempt = attempt(&self.members[index]);
                attempts.spawn(async move { (index, attempt.await) });
            }
            let finished = tokio::select! {
                finished = attempts.join_next() => finished,
                () = sleep(ASK_ALL_WITHIN / count as u32), if untried.peek().is_some() => continue,
            };
            let Some(finished) = finished else {
                return Err(CoordinatorError::Unavailable(failures.join("; ")));
            };
            match finished.map_err(CoordinatorError::unavailable)? {
                (index, Ok(answer)) => {
                    self.preferred.store(index, Ordering::Relaxed);
                    return Ok(answer);
                }
                (index, Err(status)) => {
                    let url = self.members[index].endpoint.uri();
                    failures.push(format!("etcd at {url}: {}", explain(&status)));
                }
            }
        }
    }
}

fn values(response: TxnResponse) -> Values {
    let ranges = response.responses.into_iter().filter_map(|it| it.range);
    (ranges.map(|mut range| range.kvs.pop().map(|found| found.value))).collect()
}

fn txn_request(transaction: &Transaction) -> TxnRequest {
    let gets = transaction.gets.iter().map(|key| RequestOp {
        range: Some(RangeRequest {
            key: key.clone().into(),
            ..RangeRequest::default()
        }),
        put: None,
    });
    let Some(Swap { key, expected, new }) = transaction.swap.clone() else {
        return TxnRequest {
            success: gets.collect(),
            ..TxnRequest::default()
        };
    };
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
    let put = RequestOp {
        range: None,
        put: Some(PutRequest {
            key: key.into(),
            value: new,
        }),
    };
    TxnRequest {
        compare: vec![compare],
        success: [put].into_iter().chain(gets.clone()).collect(),
        failure: gets.collect(),
    }
}
