//! What the planner is told.

use std::time::Duration;

use candor_replica::{NodeId, SiteId};

/// Of each database.
pub const COPIES: usize = 3;

/// Nodes that may fail together share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RackId(pub u32);

#[derive(Clone, Debug, Default)]
pub struct Fleet {
    pub nodes: Vec<Node>,
    /// By number. One that names a node that is not in `nodes` is left alone.
    pub databases: Vec<Database>,
    /// An operator has asked for copies and actives to be evened out.
    pub is_rebalancing: bool,
    /// Only the actives are to be evened out, once no copy is moving.
    pub is_evening_actives: bool,
}

#[derive(Clone, Debug)]
pub struct Node {
    pub id: NodeId,
    pub rack: RackId,
    pub site: Option<SiteId>,
    /// An operator has said that its site will not be back. It is draining too.
    pub is_site_gone: bool,
    pub health: Health,
    /// An operator wants no copy here.
    pub is_draining: bool,
    /// What new copies may take of its disk, if that is known.
    pub room_bytes: Option<u64>,
}

/// With how long that has lasted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Well,
    /// It runs, but its disk keeps lying or does not work.
    BadDisk(Duration),
    Down(Duration),
    /// It runs, but of late could not start a copy, or kept crashing. It keeps its own, and gets no more.
    Stalled,
}

#[derive(Clone, Debug)]
pub struct Database {
    pub copies: [NodeId; COPIES],
    /// For each copy: its active finds it caught up and whole.
    pub is_healthy: [bool; COPIES],
    /// For each copy: it has been broken for longer than a rebuild waits, whatever its node's health.
    pub is_beyond_repair: [bool; COPIES],
    pub preferred: NodeId,
    /// Set also while it waits for a passive, since it can still fill a new copy.
    pub active: Option<NodeId>,
    /// From one node to another.
    pub moving: Option<(NodeId, NodeId)>,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// How long a node is down, or its disk bad, before its copies are rebuilt elsewhere.
    pub rebuild_after: Duration,
    /// How many copies a node may be sending at once, and how many receiving.
    pub moves_per_node: u32,
    pub moves_in_fleet: u32,
}

impl Policy {
    pub fn new(nodes: usize, rebuild_after: Duration) -> Self {
        Self {
            rebuild_after,
            moves_per_node: 2,
            moves_in_fleet: (nodes as u32 / 2).max(4),
        }
    }
}

impl Node {
    pub fn is_up(&self) -> bool {
        !matches!(self.health, Health::Down(_))
    }

    pub fn takes_copies(&self) -> bool {
        self.health == Health::Well && !self.is_draining
    }

    pub(crate) fn has_been_unwell_for(&self, wait: Duration) -> bool {
        matches!(self.health, Health::BadDisk(time) | Health::Down(time) if time >= wait)
    }
}

impl Database {
    pub(crate) fn healthy_copies(&self) -> usize {
        self.is_healthy.iter().filter(|&&it| it).count()
    }
}
