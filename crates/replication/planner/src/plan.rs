//! What should move, where to, and what of that may begin now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{NodeId, SiteId};

use crate::tally::{Placed, Shortage, Tally};
use crate::{COPIES, Crowding, Database, Fleet, Health, Node, Policy, Spread, rebalance, sites};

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
    /// These are to be preferred, and to take over at once: see [`Spread::lone_copy`].
    pub lead: Vec<(DatabaseId, NodeId)>,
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
    /// It shares a rack or a site.
    Crowded,
    Rebalance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Obstacle {
    #[error("so many nodes are down that it may be the network; draining a node overrides that")]
    MassFailure,
    #[error("its whole site is down, and is waited for; `candor site gone` overrides that")]
    SiteDown,
    #[error("the database has no active copy")]
    NoActive,
    #[error("no node in a suitable rack or site is up and takes copies")]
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
            && self.lead.is_empty()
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
            (None, None) => planner.prefer_lone_copy(number),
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
    sites_awaited: BTreeSet<SiteId>,
    pub in_motion: u32,
    sending: BTreeMap<Option<NodeId>, u32>,
    receiving: BTreeMap<NodeId, u32>,
}

impl<'a> Planner<'a> {
    fn new(fleet: &'a Fleet, policy: &Policy) -> Self {
        let tally = Tally::new(fleet);
        let sites_awaited = sites::sites_awaited(&fleet.nodes);
        // A site that is down has a rule of its own, and must not hold up rebuilds in the others.
        let is_missed = |&node: &usize| {
            tally.node(node).health != Health::Well
                && !(tally.node(node).site).is_some_and(|it| sites_awaited.contains(&it))
                && !tally.node(node).is_draining
                && tally.copies[node] > 0
        };
        let missed = (0..fleet.nodes.len()).filter(is_missed).count();
        let mut planner = Self {
            is_mass_failure: missed > FEW_NODES.max(fleet.nodes.len() / 4),
            sites_awaited,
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

    fn prefer_lone_copy(&mut self, number: usize) {
        let database = &self.tally.fleet.databases[number];
        if let Some(placed) = self.tally.placed[number]
            && let Some(lone) = self
                .tally
                .lone_copy(&placed)
                .filter(|&it| it != placed.preferred)
            && database.active.is_some()
            && database.healthy_copies() == COPIES
        {
            (self.plan.lead).push((DatabaseId(number as u32), self.tally.node(lone).id));
        }
    }

    /// Its site is down. Copying all of that elsewhere, and later back, would take days.
    fn awaits_site_of(&self, node: &Node) -> bool {
        !node.is_draining && node.site.is_some_and(|it| self.sites_awaited.contains(&it))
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
                _ if self.tally.is_crowded(&placed, index, index) => Reason::Crowded,
                _ => return None,
            };
            let can_wait = self.awaits_site_of(node) || reason == Reason::Crowded;
            Some((can_wait, reason, is_healthy, index == preferred, index))
        };
        let (_, reason, _, _, index) = (0..copies.len()).filter_map(reason).min()?;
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
        let is_lost = |(reason, node)| {
            reason == Reason::NodeDown
                && node != from
                && (database.healthy_copies() <= 1 || !self.awaits_site_of(self.tally.node(node)))
        };
        // It began while the database had one healthy copy, and would have to be undone.
        let staying = database.copies.iter().filter(|&&it| it != source.id);
        let staying = staying.filter_map(|&it| Some(self.tally.node(self.tally.index_of(it)?)));
        let is_needless = self.awaits_site_of(source)
            && database.healthy_copies() > 1
            && self.tally.spread.crowding(target, staying).is_some();
        let blocks_rebuild = source.is_up() && need.is_some_and(is_lost);
        database.active.is_some()
            && (target.is_draining
                || target.has_been_unwell_for(timeout)
                || blocks_rebuild
                || is_needless)
    }

    fn replace(&mut self, number: usize, from: usize, reason: Reason) -> Result<(), Obstacle> {
        let (database, node) = (&self.tally.fleet.databases[number], self.tally.node(from));
        if database.active.is_none() {
            return Err(Obstacle::NoActive);
        }
        let is_last_copy = database.healthy_copies() <= 1;
        if self.awaits_site_of(node) && !is_last_copy {
            return Err(Obstacle::SiteDown);
        }
        let longer = self.policy.rebuild_after.saturating_mul(HOLD_BACK_FACTOR);
        let cannot_wait = is_last_copy || node.has_been_unwell_for(longer);
        if self.is_mass_failure && !cannot_wait && !node.is_draining {
            return Err(Obstacle::MassFailure);
        }
        // Two copies in one rack beat two copies in all. They part again when they can.
        // All three are never in one site: only an operator lets one site serve alone.
        let is_lost = reason == Reason::NodeDown && (!node.is_draining || node.is_site_gone);
        let tolerated = match self.tally.spread {
            _ if !is_lost => None,
            Spread::OverThreeSites if !is_last_copy => None,
            _ => Some(Crowding::SharedRack),
        };
        let to = (self.tally).target(number, from, tolerated, self.policy.moves_per_node);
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
