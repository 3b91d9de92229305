//! What never changes about a cluster, and all that follows from it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use candor_disk::DatabaseId;
use candor_planner::COPIES;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use crate::{AddedDatabase, AddedDatabases, FirstRacks};

const SLOTS: u32 = 1 << 16;
const MIB: u64 = 1 << 20;
const MIN_LOG_BYTES: u64 = 32 * MIB;

/// What never changes about a cluster. Every node's config file has it. Only `added` is learned
/// while a node runs, and is no part of what is stored or compared.
///
/// The other methods expect a layout that has passed [`Layout::validate`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Random, but no secret: certificates show it.
    pub cluster_id: [u8; 16],
    /// From [`StorageSecret::fingerprint`], so that a node with another secret has another layout.
    pub secret_fingerprint: [u8; 16],
    /// The order matters: it decides where the copies start out.
    pub nodes: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "FirstRacks::is_empty")]
    pub racks: FirstRacks,
    /// How many it was made with. [`Self::database_count`] tells how many it has.
    pub databases: u32,
    #[serde(skip)]
    pub added: AddedDatabases,
    /// The size of each copy's log.
    pub log_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("a cluster needs at least {COPIES} nodes, one for each copy, but this has {0}")]
    TooFewNodes(usize),
    #[error("node {0} is listed twice")]
    RepeatedNode(NodeId),
    #[error("a cluster needs at least {COPIES} racks, one for each copy, but this has {0}")]
    TooFewRacks(usize),
    #[error("there are racks for {racks} nodes, but the cluster was made with {nodes}")]
    RackCount { racks: usize, nodes: usize },
    #[error("the number of databases must be from 1 to {SLOTS}, not {0}")]
    DatabaseCount(u32),
    #[error("the log size must be a whole number of MiB and at least 32 MiB, not {0} bytes")]
    LogSize(u64),
}

fn with_bound_mark(mut id: [u8; 16]) -> [u8; 16] {
    let mark = blake3::derive_key("candor bound cluster id 1", &id[..11]);
    id[11..].copy_from_slice(&mark[..5]);
    id
}

impl Layout {
    pub fn validate(&self) -> Result<(), LayoutError> {
        let mut seen = BTreeSet::new();
        if let Some(node) = self.nodes.iter().find(|node| !seen.insert(**node)) {
            return Err(LayoutError::RepeatedNode(*node));
        }
        if self.nodes.len() < COPIES {
            return Err(LayoutError::TooFewNodes(self.nodes.len()));
        }
        let (racks, nodes) = (self.racks.numbers().len(), self.nodes.len());
        match BTreeSet::from_iter(self.racks.numbers()).len() {
            0 => {}
            _ if racks != nodes => return Err(LayoutError::RackCount { racks, nodes }),
            distinct @ ..COPIES => return Err(LayoutError::TooFewRacks(distinct)),
            _ => {}
        }
        if !(1..=SLOTS).contains(&self.databases) {
            return Err(LayoutError::DatabaseCount(self.databases));
        }
        if self.log_bytes < MIN_LOG_BYTES || !self.log_bytes.is_multiple_of(MIB) {
            return Err(LayoutError::LogSize(self.log_bytes));
        }
        Ok(())
    }

    /// Equal only for equal layouts.
    pub fn fingerprint(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("candor layout fingerprint 1");
        hasher.update(&self.cluster_id);
        hasher.update(&self.secret_fingerprint);
        hasher.update(&self.databases.to_le_bytes());
        hasher.update(&self.log_bytes.to_le_bytes());
        for node in &self.nodes {
            hasher.update(&node.0.to_le_bytes());
        }
        for rack in self.racks.numbers() {
            hasher.update(b"rack").update(&rack.to_le_bytes());
        }
        hasher.finalize().into()
    }

    /// Ties the id of a restored cluster to this layout, under which its copies are placed. With
    /// another, nodes that were given no files would start some databases anew, and empty.
    pub fn bind_id(&mut self) {
        self.cluster_id = self.bound_id();
    }

    /// Whether the id is a restored cluster's.
    pub fn is_id_bound(&self) -> bool {
        self.cluster_id == with_bound_mark(self.cluster_id)
    }

    /// Whether the id is tied to some other layout.
    pub fn is_id_bound_to_another(&self) -> bool {
        self.is_id_bound() && self.cluster_id != self.bound_id()
    }

    /// Seven random bytes, four that follow from the layout, and five that follow from those.
    fn bound_id(&self) -> [u8; 16] {
        let (mut id, mut nameless) = (self.cluster_id, self.clone());
        nameless.cluster_id = [0; 16];
        id[7..11].copy_from_slice(&nameless.fingerprint()[..4]);
        with_bound_mark(id)
    }

    /// Until slots move, each first database has one range of them, and the ranges differ in length by one at most.
    pub fn database_of(&self, slot: u16) -> DatabaseId {
        Self::first_home(slot, self.databases)
    }

    /// The same, in any cluster that was made with that many.
    pub fn first_home(slot: u16, databases: u32) -> DatabaseId {
        DatabaseId((u64::from(slot) * u64::from(databases) / u64::from(SLOTS)) as u32)
    }

    /// The inverse of [`Self::database_of`]. `None` for a database that was added.
    pub fn first_slots(&self, database: DatabaseId) -> Option<RangeInclusive<u16>> {
        let start = |id: u32| (u64::from(id) * u64::from(SLOTS)).div_ceil(self.databases.into());
        (database.0 < self.databases)
            .then(|| start(database.0) as u16..=(start(database.0 + 1) - 1) as u16)
    }

    /// Whether a restore wrote the database's first copies.
    pub fn is_restored(&self, database: DatabaseId) -> bool {
        (self.find_added(database)).map_or_else(|| self.is_id_bound(), |it| it.is_restored)
    }

    fn find_added(&self, database: DatabaseId) -> Option<AddedDatabase> {
        self.added.get(database.0.checked_sub(self.databases)?)
    }

    /// The three nodes that hold the database until a copy moves, in order of preference for being
    /// active.
    pub fn copies(&self, database: DatabaseId) -> Vec<NodeId> {
        if let Some(added) = self.find_added(database) {
            return added.copies.to_vec();
        }
        if self.racks.is_empty() {
            return self.copies_without_racks(database);
        }
        let placement = self.racks.placement(self.databases);
        let indices = placement[database.0 as usize % placement.len()];
        indices.map(|index| self.nodes[index]).to_vec()
    }

    /// Databases are dealt in rounds, one to each node. The other two copies lie at distances that
    /// change with each round, so that a dead node's work falls on all the others alike.
    fn copies_without_racks(&self, database: DatabaseId) -> Vec<NodeId> {
        let (nodes, number) = (self.nodes.len(), database.0 as usize);
        let round = number / nodes;
        // A short last round is spaced out, or its copies would pile up on a few neighbours.
        let dealt = (self.databases as usize).saturating_sub(round * nodes);
        let first = number % nodes * nodes / dealt.clamp(1, nodes);
        let distance = |round: usize| 1 + round % (nodes - 1);
        let distances: [usize; COPIES] = [0, distance(round), distance(round + 1)];
        distances
            .map(|distance| self.nodes[(first + distance) % nodes])
            .to_vec()
    }

    pub fn database_count(&self) -> u32 {
        SLOTS.min(self.databases.saturating_add(self.added.count()))
    }

    pub fn database_ids(&self) -> impl Iterator<Item = DatabaseId> + use<> {
        (0..self.database_count()).map(DatabaseId)
    }
}
