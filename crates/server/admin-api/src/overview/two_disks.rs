//! The databases that have no third disk for their mail.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_replica::NodeId;
use prometheus_client::registry::Registry;

use super::Severity::{Attention, Critical};
use super::{Problem, ProblemKind};
use crate::Admin;
use crate::events::troubles::NodeTroubles;
use crate::metrics::gauges;
use crate::status::ClusterStatus;
use crate::words::{count, name_nodes};

pub(super) fn add_problems(
    status: &ClusterStatus,
    troubles: &BTreeMap<NodeId, NodeTroubles>,
    problems: &mut Vec<Problem>,
) {
    let (mut flowing, mut put_off, mut full) = (Vec::new(), Vec::new(), BTreeSet::new());
    for database in &status.databases {
        let own = database.active.and_then(|it| troubles.get(&it));
        match own.and_then(|it| it.on_two_disks.get(&database.id)) {
            Some(state) if state.without_room.is_empty() => flowing.push(database.id),
            Some(state) => {
                put_off.push(database.id);
                full.extend(&state.without_room);
            }
            None => {}
        }
    }
    if !flowing.is_empty() {
        let text = format!(
            "New mail of {} is saved on only two disks that count: every further one is down, hangs, \
             is full or suspected, or has returned while etcd is down. If both forget it, it can be lost.",
            name_databases(&flowing)
        );
        problems.push(Problem::new(Attention, ProblemKind::TwoDisks, text).of(flowing));
    }
    if !put_off.is_empty() {
        let text = format!(
            "New mail of {} is put off: a copy is out, and {} cannot save the log in its place. Bring \
             that copy back, or see there why. Most often the disk or `kept_log_percent` is too small.",
            name_databases(&put_off),
            name_nodes(&Vec::from_iter(full))
        );
        problems.push(Problem::new(Critical, ProblemKind::TwoDisks, text).of(put_off));
    }
}

pub(crate) fn add_metrics(registry: &mut Registry, admin: &Admin) {
    let states = admin.host().copies().databases_on_two_disks();
    let put_off = states.values().filter(|it| !it.without_room.is_empty());
    gauges(
        registry,
        "databases_on_two_disks",
        "Databases that are active here, and whose third disks have all failed",
    )(&vec![], states.len() as f64);
    gauges(
        registry,
        "databases_putting_off_mail",
        "Those of them that put off new mail, since a stand-in has no room",
    )(&vec![], put_off.count() as f64);
}

fn name_databases(databases: &[DatabaseId]) -> String {
    match databases {
        [only] => format!("database {only}"),
        all => count(all.len() as u64, "database"),
    }
}
