//! What should move, where to, and what of that may begin now.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::NodeId;

use crate::tally::{Placed, Shortage, Tally};
use crate::{Database, Fleet, Health, Policy, rebalance};

/// Long enough for a restart of the node that a copy is moving to.
pub const ABSENT_TARGET_TIMEOUT: Duration = Duration::from_secs(120);
/// Much has failed if more nodes are unwell than this, and than a quarter of all.
const FEW_NODES: usize = 2;
/// Then it is probably the network, and rebuilds wait this many times as long.
const HOLD_BACK_FACTOR: u32 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub begin: Vec<PlannedMove>,
    /// Wanted too, once fewer copies are in motion.
    pub queued: Vec<PlannedMove>,
    pub cancel: Vec<DatabaseId>,
    pub prefer: Vec<(DatabaseId, NodeId)>,
    /// Copies that should leave these nodes, and cannot yet.
    pub blocked: Vec<(DatabaseId, NodeId, Obstacle)>,
    /// Evening out was asked for, and has nothing left to do.
    pub is_balanced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedMove {
    pub database: DatabaseId,
    pub from: NodeId,
    pub to: NodeId,
    pub reason: Reason,
}

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    NodeDown,
    BadDisk,
    Drain,
    SharedRack,
    Rebalance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Obstacle {
    #[error("so many nodes are down that it may be the network; draining a node overrides that")]
    MassFailure,
    #[error("the database has no active copy")]
    NoActive,
    #[error("no node in a suitable rack is up and takes copies")]
    NoTarget,
    #[error("no suitable node has room")]
    NoRoom,
}

impl Plan {
    /// Whether there is nothing to do now.
    pub fn is_idle(&self) -> bool {
        self.begin.is_empty()
            && self.queued.is_empty()
            && self.cancel.is_empty()
            && self.prefer.is_empty()
            && !self.is_balanced
    }
}

pub fn plan(fleet: &Fleet, policy: &Policy) -> Plan {
    let mut planner = Planner::new(fleet, policy);
    let mut needs = Vec::new();
    for (number, database) in fleet.databases.iter().enumerate() {
        let need = planner.need(database);
        match (database.moving, need) {
            (Some(moving), _) if planner.is_futile(database, moving, need) => {
                planner.plan.cancel.push(DatabaseId(number as u32));
            }
            (None, Some((reason, from))) if planner.tally.placed[number].is_some() => {
                needs.push((database.healthy_copies(), reason, number, from));
            }
            _ => {}
        }
    }
    needs.sort_unstable();
    for (_, reason, number, from) in needs {
        if let Err(obstacle) = planner.replace(number, from, reason) {
            let blocked = (DatabaseId(number as u32), fleet.nodes[from].id, obstacle);
            planner.plan.blocked.push(blocked);
        }
    }
    if (fleet.is_rebalancing || fleet.is_evening_actives) && planner.plan.is_idle() {
        rebalance::plan(&mut planner);
    }
    planner.plan
}

pub(crate) struct Planner<'a> {
    pub tally: Tally<'a>,
    pub plan: Plan,
    pub policy: Policy,
    is_mass_failure: bool,
    pub in_motion: u32,
    sending: BTreeMap<Option<NodeId>, u32>,
    receiving: BTreeMap<NodeId, u32>,
}

impl<'a> Planner<'a> {
    fn new(fleet: &'a Fleet, policy: &Policy) -> Self {
        let tally = Tally::new(fleet);
        let is_missed = |&node: &usize| {
            tally.node(node).health != Health::Well
                && !tally.node(node).is_draining
                && tally.copies[node] > 0
        };
        let missed = (0..fleet.nodes.len()).filter(is_missed).count();
        let mut planner = Self {
            is_mass_failure: missed > FEW_NODES.max(fleet.nodes.len() / 4),
            tally,
            plan: Plan::default(),
            policy: *policy,
            in_motion: 0,
            sending: BTreeMap::new(),
            receiving: BTreeMap::new(),
        };
        for database in &fleet.databases {
            // A move that nobody can carry out must not keep others waiting.
            if let (Some(_), Some((_, to))) = (database.active, database.moving) {
                planner.count_motion(database, to);
            }
        }
        planner
    }

    fn count_motion(&mut self, database: &Database, to: NodeId) {
        self.in_motion += 1;
        *self.sending.entry(database.active).or_default() += 1;
        *self.receiving.entry(to).or_default() += 1;
    }

    /// The copy that should leave first, and why.
    fn need(&self, database: &Database) -> Option<(Reason, usize)> {
        let [a, b, c] = database.copies.map(|it| self.tally.index_of(it));
        let copies = [a?, b?, c?];
        let preferred = self.tally.index_of(database.preferred).unwrap_or(copies[0]);
        let placed = Placed { copies, preferred };
        let reason = |rank: usize| {
            let (index, is_healthy) = (copies[rank], database.is_healthy[rank]);
            let node = self.tally.node(index);
            let is_overdue = node.has_been_unwell_for(self.policy.rebuild_after);
            let reason = match node.health {
                // If the active still hears from it, only the planner is cut off.
                Health::Down(_) if !is_healthy && (is_overdue || node.is_draining) => {
                    Reason::NodeDown
                }
                Health::BadDisk(_) if is_overdue => Reason::BadDisk,
                _ if database.is_beyond_repair[rank] => Reason::BadDisk,
                _ if node.is_draining => Reason::Drain,
                _ if self.tally.shares_rack(&placed, index, index) => Reason::SharedRack,
                _ => return None,
            };
            Some((reason, is_healthy, index == preferred, index))
        };
        let (reason, _, _, index) = (0..copies.len()).filter_map(reason).min()?;
        Some((reason, index))
    }

    /// A database makes one move at a time, so one that cannot finish or can wait has to give way.
    fn is_futile(
        &self,
        database: &Database,
        (from, to): (NodeId, NodeId),
        need: Option<(Reason, usize)>,
    ) -> bool {
        let (Some(from), Some(to)) = (self.tally.index_of(from), self.tally.index_of(to)) else {
            return false;
        };
        let (source, target) = (self.tally.node(from), self.tally.node(to));
        let timeout = match target.health {
            Health::Down(_) => ABSENT_TARGET_TIMEOUT.min(self.policy.rebuild_after),
            _ => self.policy.rebuild_after,
        };
        let is_lost = |(reason, node)| reason == Reason::NodeDown && node != from;
        let blocks_rebuild = source.is_up() && need.is_some_and(is_lost);
        database.active.is_some()
            && (target.is_draining || target.has_been_unwell_for(timeout) || blocks_rebuild)
    }

    fn replace(&mut self, number: usize, from: usize, reason: Reason) -> Result<(), Obstacle> {
        let (database, node) = (&self.tally.fleet.databases[number], self.tally.node(from));
        if database.active.is_none() {
            return Err(Obstacle::NoActive);
        }
        let longer = self.policy.rebuild_after.saturating_mul(HOLD_BACK_FACTOR);
        let cannot_wait = database.healthy_copies() <= 1 || node.has_been_unwell_for(longer);
        if self.is_mass_failure && !cannot_wait && !node.is_draining {
            return Err(Obstacle::MassFailure);
        }
        let target = |may_share_rack| {
            (self.tally).target(number, from, may_share_rack, self.policy.moves_per_node)
        };
        let to = match target(false) {
            // Two copies in one rack beat two copies in all. They part again when they can.
            Err(_) if reason == Reason::NodeDown && !node.is_draining => target(true),
            found => found,
        };
        let to = to.map_err(|shortage| match shortage {
            Shortage::Nodes => Obstacle::NoTarget,
            Shortage::Room => Obstacle::NoRoom,
        })?;
        self.add(number, from, to, reason);
        Ok(())
    }

    pub fn is_fleet_busy(&self) -> bool {
        self.in_motion >= self.policy.moves_in_fleet
    }

    pub fn may_send(&self, database: &Database) -> bool {
        self.sending.get(&database.active).copied().unwrap_or(0) < self.policy.moves_per_node
    }

    pub fn may_receive(&self, node: NodeId) -> bool {
        self.receiving.get(&node).copied().unwrap_or(0) < self.policy.moves_per_node
    }

    /// For two moves, each of a database to a node, that must begin together or not at all.
    pub fn may_begin_both(&self, moves: [(usize, usize); 2]) -> bool {
        let senders = moves.map(|(number, _)| self.tally.fleet.databases[number].active);
        let each_sends = 1 + u32::from(senders[0] == senders[1]);
        let may_send = |it| {
            self.sending.get(it).copied().unwrap_or(0) + each_sends <= self.policy.moves_per_node
        };
        self.in_motion + 2 <= self.policy.moves_in_fleet
            && senders.iter().all(may_send)
            && (moves.iter()).all(|&(_, to)| self.may_receive(self.tally.node(to).id))
    }

    pub fn add(&mut self, number: usize, from: usize, to: usize, reason: Reason) {
        self.tally.shift(number, from, to);
        let database = &self.tally.fleet.databases[number];
        let planned = PlannedMove {
            database: DatabaseId(number as u32),
            from: self.tally.node(from).id,
            to: self.tally.node(to).id,
            reason,
        };
        if self.is_fleet_busy() || !self.may_send(database) || !self.may_receive(planned.to) {
            return self.plan.queued.push(planned);
        }
        self.count_motion(database, planned.to);
        self.plan.begin.push(planned);
    }
}
