//! The admin API, over HTTP or HTTPS. Any node answers for the whole cluster.

pub mod access;
pub mod archive;
pub mod chores;
mod connection;
pub mod coordinator;
mod disks;
pub mod doubt;
mod error;
pub mod faults;
pub mod fleet;
pub mod force;
pub mod growth;
pub mod health;
pub mod import;
pub mod incidents;
pub mod members;
mod metrics;
pub mod moves;
pub mod nodes;
pub mod old_copies;
pub mod overseer;
pub mod overview;
pub mod quarantine;
mod repair;
mod shared_answer;
pub mod status;
mod status_parts;
pub mod switchover;
pub mod test_users;
pub mod transfer;
pub mod upgrade;
pub mod user_restore;
pub mod users;
pub mod words;

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post, put};
use candor_cluster::Coordinator;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_login::Passwords;
use candor_protocol::lmtp::Shutdown;
use candor_replica::NodeId;
use candor_service::HostService;

use crate::overseer::Overseer;
use error::ApiError;
use status::{ClusterStatus, NodeStatus, Survey};

pub use connection::serve;
pub use metrics::{Certificates, Connections};

pub struct Admin {
    pub service: HostService,
    pub coordinator: Coordinator,
    pub overseer: Overseer,
    pub shutdown: Shutdown,
    pub passwords: Passwords,
    /// Only on a node that was started with faulty disks.
    pub injectors: faults::Injectors,
    /// By protocol.
    pub connections: Vec<(&'static str, Connections)>,
    pub certificates: Certificates,
    pub readings: old_copies::Readings,
}

type Shared = State<Arc<Admin>>;

impl Admin {
    pub fn into_router(self) -> Router {
        let admin = Arc::new(self);
        let ensure = put(test_users::ensure).layer(DefaultBodyLimit::max(test_users::MAX_BYTES));
        Router::new()
            .route("/v1/archive/begin", post(archive::begin))
            .route("/v1/archive/claim", post(archive::claim))
            .route("/v1/archive/resume", post(archive::resume))
            .route("/v1/archive/flush", post(archive::flush))
            .route("/v1/databases/{id}/archive/verify", post(archive::verify))
            .route("/v1/coordinator/not-restored", post(coordinator::vouch))
            .route("/v1/coordinator/vouch", post(coordinator::vouch))
            .route("/v1/accounts-in-doubt", get(doubt::list))
            .route("/v1/databases/{id}/confirm-accounts", post(doubt::confirm))
            .route(
                "/v1/databases/{id}/give-up-accounts",
                post(quarantine::give_up_accounts),
            )
            .route("/v1/databases/{id}/checkpoint", post(chores::checkpoint))
            .route(
                "/v1/databases/{id}/set-aside",
                get(user_restore::set_aside::list).post(user_restore::set_aside::run),
            )
            .route("/v1/databases/{id}/verify", post(chores::verify))
            .route("/v1/databases/{id}/switchover", post(switchover::run))
            .route("/v1/databases/{id}/preferred", put(switchover::prefer))
            .route("/v1/databases/{id}/force-activate", post(force::run))
            .route(
                "/v1/databases/{id}/move",
                post(moves::begin).delete(moves::cancel),
            )
            .route("/v1/faults", get(faults::show).post(faults::act))
            .route("/v1/incidents", get(incidents::list))
            .route("/v1/nodes/{id}/moved", post(nodes::moved))
            .route("/v1/nodes/{id}/disks/{disk}/{verb}", post(disks::order))
            .route("/v1/passwd-file", post(import::run))
            .route("/v1/quarantine", get(quarantine::show))
            .route("/v1/repair", get(repair::show).put(repair::change))
            .route("/v1/upgrade", get(upgrade::show))
            .route("/v1/upgrade/finish", post(upgrade::finish))
            .route("/v1/users", get(users::list).post(users::add))
            .route(
                "/v1/users/{address}",
                get(users::show).delete(users::delete),
            )
            .route("/v1/users/{address}/password", put(users::set_password))
            .route("/v1/users/{address}/quota", put(users::set_quota))
            .merge(access::routes())
            .route("/v1/users/{address}/special-use", put(transfer::set_uses))
            .route("/v1/users/{address}/transfer", post(transfer::call))
            .route("/v1/users/{address}/restore", post(user_restore::run))
            .route("/v1/test-users", ensure)
            .merge(fleet::routes())
            .merge(status_parts::routes())
            .route_layer(middleware::from_fn_with_state(admin.clone(), authorize))
            .route("/metrics", get(metrics::scrape))
            .route("/healthz", get(async || "ok\n"))
            .route("/readyz", get(health::readiness))
            .with_state(admin)
    }

    fn host(&self) -> &Host {
        &self.service.host
    }

    fn database(&self, id: u32) -> Result<DatabaseId, ApiError> {
        match id < self.host().layout().database_count() {
            true => Ok(DatabaseId(id)),
            false => Err(ApiError::NoSuchDatabase(id)),
        }
    }

    fn node(&self, id: u32) -> Result<NodeId, ApiError> {
        match self.host().nodes().contains(&NodeId(id)) {
            true => Ok(NodeId(id)),
            false => Err(ApiError::NoSuchNode(NodeId(id))),
        }
    }

    async fn status(&self) -> ClusterStatus {
        self.conclude(&Survey::take(self.host(), &self.host().nodes()).await)
    }

    fn conclude(&self, survey: &Survey) -> ClusterStatus {
        let (host, layout) = (self.host(), self.host().layout());
        let nodes = host.nodes();
        let databases = layout
            .database_ids()
            .map(|id| survey.describe_service(host, id));
        let draining = self.coordinator.seen_orders().borrow().draining.clone();
        let mut suspects = host.suspects();
        ClusterStatus {
            page_bytes: candor_store::PAGE_BYTES,
            answered_by: host.me(),
            coordinator_reachable: self.coordinator.is_reachable(),
            coordinator_problem: self.coordinator.write_problem(),
            coordinator_warnings: self.coordinator.warnings(),
            nodes: nodes
                .iter()
                .map(|&id| NodeStatus {
                    rack: self.overseer.rack_of(id),
                    draining: draining.contains(&id),
                    old_copies: survey.old_copies(host, id),
                    silent_old_copies: survey.silent_old_copies(host, id),
                    ..survey.node(id, suspects.remove(&id))
                })
                .collect(),
            databases: databases.collect(),
            archive: None,
        }
    }
}

/// Whose token a request came with.
#[derive(Clone)]
struct Holder(NodeId);

async fn authorize(
    State(admin): Shared,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let header = request.headers().get(AUTHORIZATION);
    match header.and_then(|header| header.to_str().ok()?.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => {
            let holder = admin.overseer.holder_of(token).await;
            let holder = Holder(holder.ok_or(ApiError::BadToken)?);
            request.extensions_mut().insert(holder);
            Ok(next.run(request).await)
        }
        _ => Err(ApiError::BadToken),
    }
}
