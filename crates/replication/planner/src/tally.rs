//! The fleet as it will be once the moves under way, and those planned so far, have finished.
//! Nodes are indices into [`Fleet::nodes`] here.

use std::collections::BTreeMap;

use candor_replica::NodeId;

use crate::first::scramble;
use crate::{COPIES, Crowding, Fleet, Node, Spread};

/// A node's *partners* share a database with it. Only a copy that must move, and has no other
/// target, takes a node beyond this.
pub const MAX_PARTNERS: u32 = 64;

pub(crate) struct Tally<'a> {
    pub fleet: &'a Fleet,
    pub spread: Spread,
    index: BTreeMap<NodeId, usize>,
    /// By database. `None` if it names an unknown node.
    pub placed: Vec<Option<Placed>>,
    pub copies: Vec<u32>,
    pub bytes: Vec<u64>,
    pub actives: Vec<u32>,
    /// Copies that are on their way to each node, or planned to be.
    arriving: Vec<u32>,
    pub room_bytes: Vec<u64>,
    partners: Vec<u32>,
    /// How many databases each pair of nodes shares, as a square.
    shared: Vec<u32>,
    copysets: BTreeMap<[usize; COPIES], u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct Placed {
    pub copies: [usize; COPIES],
    pub preferred: usize,
}

/// Why no node can take a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shortage {
    Nodes,
    Room,
}

impl Placed {
    pub fn others(&self, node: usize) -> impl Iterator<Item = usize> + use<> {
        self.copies.into_iter().filter(move |&it| it != node)
    }

    fn moved(self, from: usize, to: usize) -> Self {
        let replace = |node| if node == from { to } else { node };
        Self {
            copies: self.copies.map(replace),
            preferred: replace(self.preferred),
        }
    }

    fn copyset(mut self) -> [usize; COPIES] {
        self.copies.sort_unstable();
        self.copies
    }
}

impl<'a> Tally<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let nodes = fleet.nodes.len();
        let room = |node: &Node| node.room_bytes.unwrap_or(u64::MAX);
        let mut tally = Self {
            fleet,
            spread: Spread::of(&fleet.nodes),
            index: fleet.nodes.iter().map(|it| it.id).zip(0..).collect(),
            placed: vec![None; fleet.databases.len()],
            copies: vec![0; nodes],
            bytes: vec![0; nodes],
            actives: vec![0; nodes],
            arriving: vec![0; nodes],
            room_bytes: fleet.nodes.iter().map(room).collect(),
            partners: vec![0; nodes],
            shared: vec![0; nodes * nodes],
            copysets: BTreeMap::new(),
        };
        for (number, database) in fleet.databases.iter().enumerate() {
            let [Some(a), Some(b), Some(c)] = database.copies.map(|it| tally.index_of(it)) else {
                continue;
            };
            if a == b || b == c || a == c {
                continue;
            }
            let copies = [a, b, c];
            let preferred = (tally.index_of(database.preferred)).filter(|it| copies.contains(it));
            let preferred = preferred.unwrap_or(a);
            tally.placed[number] = Some(Placed { copies, preferred });
            copies
                .iter()
                .for_each(|&it| tally.bytes[it] += database.bytes);
            tally.count(Placed { copies, preferred }, 1);
            if let Some((from, to)) = database.moving
                && let (Some(from), Some(to)) = (tally.index_of(from), tally.index_of(to))
                && copies.contains(&from)
                && !copies.contains(&to)
            {
                tally.shift(number, from, to);
            }
        }
        tally
    }

    pub fn index_of(&self, node: NodeId) -> Option<usize> {
        self.index.get(&node).copied()
    }

    pub fn node(&self, node: usize) -> &'a Node {
        &self.fleet.nodes[node]
    }

    pub fn shift(&mut self, database: usize, from: usize, to: usize) {
        let before = self.placed[database].expect("only placed databases move");
        assert!(before.copies.contains(&from) && !before.copies.contains(&to));
        self.count(before, -1);
        self.count(before.moved(from, to), 1);
        self.placed[database] = Some(before.moved(from, to));
        self.arriving[to] += 1;
        let bytes = self.fleet.databases[database].bytes;
        self.bytes[from] -= bytes;
        self.bytes[to] += bytes;
        self.room_bytes[to] = self.room_bytes[to].saturating_sub(bytes);
    }

    pub fn count(&mut self, placed: Placed, change: i32) {
        let add = |count: &mut u32| *count = count.strict_add_signed(change);
        add(&mut self.actives[placed.preferred]);
        add(self.copysets.entry(placed.copyset()).or_default());
        for node in placed.copies {
            add(&mut self.copies[node]);
            for other in placed.others(node) {
                let shared = &mut self.shared[node * self.copies.len() + other];
                let were_partners = *shared > 0;
                add(shared);
                if were_partners != (*shared > 0) {
                    add(&mut self.partners[node]);
                }
            }
        }
    }

    pub fn shared(&self, one: usize, other: usize) -> u32 {
        self.shared[one * self.copies.len() + other]
    }

    /// How a copy on `node` would crowd the others, besides that on `leaving`.
    pub fn crowding(&self, placed: &Placed, leaving: usize, node: usize) -> Option<Crowding> {
        let others = placed.others(leaving).map(|it| self.node(it));
        self.spread.crowding(self.node(node), others)
    }

    /// See [`Spread::lone_copy`].
    pub fn lone_copy(&self, placed: &Placed) -> Option<usize> {
        let rank = self
            .spread
            .lone_copy(&placed.copies.map(|it| self.node(it)))?;
        Some(placed.copies[rank])
    }

    pub fn is_crowded(&self, placed: &Placed, leaving: usize, node: usize) -> bool {
        self.crowding(placed, leaving, node).is_some()
    }

    pub fn has_most_partners(&self, node: usize) -> bool {
        self.partners[node] >= MAX_PARTNERS
    }

    pub fn has_room(&self, database: usize, node: usize) -> bool {
        self.room_bytes[node] > self.fleet.databases[database].bytes
    }

    /// By how many partners the move would take nodes beyond the bound.
    pub fn excess_partners(&self, placed: &Placed, from: usize, to: usize) -> u32 {
        let (mut excess, mut gained) = (0, 0);
        for other in placed.others(from).filter(|&it| self.shared(it, to) == 0) {
            gained += 1;
            let loses_one = self.shared(other, from) == 1;
            excess += u32::from(!loses_one && self.partners[other] >= MAX_PARTNERS);
        }
        excess + gained.min((self.partners[to] + gained).saturating_sub(MAX_PARTNERS))
    }

    /// How the move would change the number of copysets.
    pub fn added_copysets(&self, placed: &Placed, from: usize, to: usize) -> i32 {
        let databases = |it: Placed| self.copysets.get(&it.copyset()).copied().unwrap_or(0);
        i32::from(databases(placed.moved(from, to)) == 0) - i32::from(databases(*placed) == 1)
    }

    /// The best node for the copy that is to leave `from`. A node receives `turn` copies at a time.
    /// No crowding is worse than `tolerated`.
    pub fn target(
        &self,
        database: usize,
        from: usize,
        tolerated: Option<Crowding>,
        turn: u32,
    ) -> Result<usize, Shortage> {
        let placed = &self.placed[database].expect("only placed databases move");
        let is_allowed = |&node: &usize| {
            self.node(node).takes_copies()
                && !placed.copies.contains(&node)
                && self.crowding(placed, from, node) <= tolerated
        };
        let cost = |&node: &usize| {
            let strangers = placed.others(from).filter(|&it| self.shared(it, node) == 0);
            (
                self.crowding(placed, from, node),
                self.excess_partners(placed, from, node),
                // Otherwise one empty node would get a whole rebuild, and take a day over it.
                self.arriving[node] / turn,
                self.copies[node],
                (placed.preferred == from).then_some(self.actives[node]),
                strangers.count(),
                scramble(database, node),
            )
        };
        let mut allowed = (0..self.copies.len()).filter(is_allowed).peekable();
        allowed.peek().ok_or(Shortage::Nodes)?;
        let roomy = allowed.filter(|&node| self.has_room(database, node));
        roomy.min_by_key(cost).ok_or(Shortage::Room)
    }
}
