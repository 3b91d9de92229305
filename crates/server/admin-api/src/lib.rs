//! The admin API, over HTTP or HTTPS. Any node answers for the whole cluster.

pub mod access;
pub mod active_script;
pub mod archive;
mod catching_up;
pub mod chores;
pub mod cold;
mod connection;
mod console;
pub mod coordinator;
pub mod default_folders;
mod disks;
pub mod domains;
pub mod doubt;
mod error;
pub mod events;
pub mod expiry;
pub mod faults;
pub mod fleet;
pub mod health;
pub mod holds;
pub mod import;
pub mod incidents;
pub mod lasting_orders;
pub mod members;
pub mod messages;
mod metrics;
pub mod moves;
pub mod names;
pub mod nodes;
pub mod old_copies;
mod operation_metrics;
mod operations;
pub mod overseer;
pub mod overview;
pub mod quarantine;
pub mod remnants;
pub mod removal;
mod repair;
mod routes;
mod scrapes;
pub mod scripts;
pub mod sessions;
mod shared_answer;
mod site_metrics;
mod sites;
pub mod status;
mod status_parts;
mod stopping;
pub mod switchover;
pub mod test_users;
pub mod tokens;
pub mod transfer;
pub mod upgrade;
pub mod usage;
pub mod user_list;
pub mod users;
mod validity_marks;
pub mod words;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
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
pub use shared_answer::max_status_age;

pub struct Admin {
    pub filter: candor_protocol::filter::Settings,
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
    pub events: events::Events,
    pub lost_names: names::lost::LostNames,
    pub spelling_pass: names::spellings::SpellingPass,
    pub master_users: Vec<candor_mail::Address>,
    pub has_cleartext_links: bool,
    pub last_recheck: tokens::LastRecheck,
}

type Shared = State<Arc<Admin>>;

impl Admin {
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
        match self.host().node().nodes().contains(&NodeId(id)) {
            true => Ok(NodeId(id)),
            false => Err(ApiError::NoSuchNode(NodeId(id))),
        }
    }

    async fn status(&self) -> ClusterStatus {
        self.conclude(&self.survey(Duration::MAX).await)
    }

    fn conclude(&self, survey: &Survey) -> ClusterStatus {
        let (host, layout) = (self.host(), self.host().layout());
        let nodes = host.node().nodes();
        let databases = layout
            .database_ids()
            .map(|id| survey.describe_service(host, id));
        let draining = self.coordinator.seen_orders().borrow().draining.clone();
        let mut suspects = host.node().suspects();
        let status = ClusterStatus {
            page_bytes: candor_store::PAGE_BYTES,
            answered_by: host.me(),
            coordinator_reachable: self.coordinator.is_reachable(),
            coordinator_problem: self.coordinator.write_problem(),
            coordinator_warnings: self.coordinator.warnings(),
            nodes: nodes
                .iter()
                .map(|&id| NodeStatus {
                    rack: self.overseer.rack_of(id),
                    site: self.overseer.site_of(id),
                    draining: draining.contains(&id),
                    old_copies: survey.old_copies(host, id),
                    silent_old_copies: survey.silent_old_copies(host, id),
                    set_aside: survey.set_aside_without_copy(host, id),
                    ..NodeStatus::of(survey, id, suspects.remove(&id))
                })
                .collect(),
            databases: databases.collect(),
            may_lack_databases: self.may_lack_databases(survey),
            archive: None,
            cold: None,
            sites: Vec::new(),
        };
        let is_gone = |site: &str| self.overseer.is_site_gone(site);
        let etcd = (self.overseer).etcd_members(self.coordinator.silent_members());
        let mut sites = status::judge_sites(&status, &etcd, is_gone);
        cold::add_risk(host, &mut sites);
        ClusterStatus { sites, ..status }
    }
}
