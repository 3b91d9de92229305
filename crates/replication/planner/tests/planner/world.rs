//! A fleet in which plans are carried out, and each is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_planner::*;
use candor_replica::NodeId;

pub const REBUILD_AFTER: Duration = Duration::from_secs(600);
pub const DEAD: Health = Health::Down(REBUILD_AFTER);

pub fn racks(sizes: &[usize]) -> Vec<RackId> {
    let rack = |(rack, &size)| std::iter::repeat_n(RackId(rack), size);
    (0..).zip(sizes).flat_map(rack).collect()
}

/// A node's id is its index.
pub struct World {
    pub fleet: Fleet,
    pub policy: Policy,
}

impl World {
    pub fn new(sizes: &[usize], databases: usize) -> Self {
        Self::in_rounds(sizes, databases, ROUNDS)
    }

    pub fn in_rounds(sizes: &[usize], databases: usize, rounds: usize) -> Self {
        let racks = racks(sizes);
        let mut world = Self {
            fleet: Fleet::default(),
            policy: Policy::new(racks.len(), REBUILD_AFTER),
        };
        for copies in first_placement_in_rounds(&racks, databases, rounds).unwrap() {
            let copies = copies.map(|node| NodeId(node as u32));
            world.fleet.databases.push(Database {
                copies,
                is_healthy: [true; 3],
                is_beyond_repair: [false; 3],
                preferred: copies[0],
                active: Some(copies[0]),
                moving: None,
                bytes: 200,
            });
        }
        racks.into_iter().for_each(|rack| world.add_node(rack));
        world
    }

    pub fn add_node(&mut self, rack: RackId) {
        self.fleet.nodes.push(Node {
            id: NodeId(self.fleet.nodes.len() as u32),
            rack,
            site: None,
            is_site_gone: false,
            health: Health::Well,
            is_draining: false,
            room_bytes: None,
        });
    }

    pub fn node(&self, node: NodeId) -> &Node {
        &self.fleet.nodes[node.0 as usize]
    }

    pub fn set_health(&mut self, nodes: impl IntoIterator<Item = usize>, health: Health) {
        (nodes.into_iter()).for_each(|node| self.fleet.nodes[node].health = health);
        self.fail_over();
    }

    fn fail_over(&mut self) {
        let is_up = |node: &NodeId| self.fleet.nodes[node.0 as usize].is_up();
        for it in &mut self.fleet.databases {
            it.is_healthy = it.copies.each_ref().map(is_up);
            it.active = [it.preferred].into_iter().chain(it.copies).find(is_up);
        }
    }

    /// Plans, checks the plan, and gives its orders.
    pub fn order(&mut self) -> Plan {
        let plan = plan(&self.fleet, &self.policy);
        for it in plan.begin.iter().chain(&plan.queued) {
            let database = &self.fleet.databases[it.database.0 as usize];
            assert!(database.moving.is_none() && database.active.is_some());
            assert!(database.copies.contains(&it.from) && !database.copies.contains(&it.to));
            assert!(self.node(it.to).takes_copies());
            let staying = database.copies.iter().filter(|&&node| node != it.from);
            let taken = Vec::from_iter(staying.map(|&node| self.node(node).rack));
            let is_free = |node: &Node| node.takes_copies() && !taken.contains(&node.rack);
            if !is_free(self.node(it.to)) {
                assert_eq!(it.reason, Reason::NodeDown);
                assert!(!self.fleet.nodes.iter().any(is_free));
            }
        }
        for it in &plan.begin {
            self.fleet.databases[it.database.0 as usize].moving = Some((it.from, it.to));
        }
        let moving = || (self.fleet.databases.iter()).filter_map(|it| it.active.zip(it.moving));
        for it in &plan.begin {
            let source = self.fleet.databases[it.database.0 as usize].active;
            let sent = moving().filter(|&(active, _)| Some(active) == source);
            let received = moving().filter(|&(_, (_, to))| to == it.to);
            assert!(sent.count().max(received.count()) <= self.policy.moves_per_node as usize);
        }
        assert!(plan.begin.is_empty() || moving().count() <= self.policy.moves_in_fleet as usize);
        for id in &plan.cancel {
            self.fleet.databases[id.0 as usize].moving = None;
        }
        for &(id, node) in plan.prefer.iter().chain(&plan.lead) {
            assert!(self.fleet.databases[id.0 as usize].copies.contains(&node));
            self.fleet.databases[id.0 as usize].preferred = node;
        }
        self.fleet.is_rebalancing &= !plan.is_balanced;
        self.fleet.is_evening_actives &= !plan.is_balanced;
        self.fleet.is_evening_actives |= !plan.begin.is_empty();
        plan
    }

    /// Finishes the moves that can, and returns how many.
    pub fn finish(&mut self) -> usize {
        let mut finished = 0;
        for it in &mut self.fleet.databases {
            let can_finish = |&mut (_, to): &mut (_, NodeId)| {
                it.active.is_some() && self.fleet.nodes[to.0 as usize].is_up()
            };
            if let Some((from, to)) = it.moving.take_if(can_finish) {
                let replace = |node| if node == from { to } else { node };
                (it.copies, it.preferred) = (it.copies.map(replace), replace(it.preferred));
                finished += 1;
            }
        }
        self.fail_over();
        finished
    }

    /// Goes on until nothing is left to do, and returns how many copies moved.
    pub fn settle(&mut self) -> usize {
        let mut moved = 0;
        for _ in 0..10 + 6 * self.fleet.databases.len() {
            let (plan, finished) = (self.order(), self.finish());
            if plan.is_idle() && finished == 0 {
                return moved;
            }
            moved += finished;
        }
        panic!("the planner never rests");
    }

    pub fn count(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<usize> {
        let mut counts = vec![0; self.fleet.nodes.len()];
        (nodes.into_iter()).for_each(|node| counts[node.0 as usize] += 1);
        counts
    }

    pub fn copies(&self) -> Vec<usize> {
        self.count(self.fleet.databases.iter().flat_map(|it| it.copies))
    }

    pub fn actives(&self) -> Vec<usize> {
        self.count(self.fleet.databases.iter().filter_map(|it| it.active))
    }

    /// Between the nodes that take copies.
    pub fn spread(&self, counts: Vec<usize>) -> usize {
        let open = (counts.into_iter().zip(&self.fleet.nodes)).filter(|it| it.1.takes_copies());
        let counts = Vec::from_iter(open.map(|(count, _)| count));
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    pub fn most_partners(&self) -> usize {
        let mut partners = BTreeMap::<_, BTreeSet<_>>::new();
        for it in &self.fleet.databases {
            for node in it.copies {
                partners.entry(node).or_default().extend(it.copies);
            }
        }
        partners.values().map(|it| it.len() - 1).max().unwrap()
    }

    pub fn copysets(&self) -> usize {
        let copyset = |it: &Database| BTreeSet::from(it.copies);
        BTreeSet::from_iter(self.fleet.databases.iter().map(copyset)).len()
    }

    pub fn keeps_racks_apart(&self) -> bool {
        let racks = |it: &Database| BTreeSet::from(it.copies.map(|node| self.node(node).rack));
        self.fleet.databases.iter().all(|it| racks(it).len() == 3)
    }

    /// A server dies, is rebuilt, and is then put back empty. Returns the copies that went back.
    pub fn replace_server(&mut self, node: usize) -> usize {
        self.set_health([node], DEAD);
        self.settle();
        self.set_health([node], Health::Well);
        self.fleet.is_rebalancing = true;
        self.settle()
    }
}
