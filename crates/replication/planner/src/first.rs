//! Where the copies of a new cluster with racks lie.
//!
//! Each node works this out for itself, so **the result is part of the stored format**.
//!
//! Databases are dealt in rounds. A round makes as many *copysets* of three nodes as there are
//! nodes, and gives each the same number of databases. So a node gains six partners a round at most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use crate::actives::even_out;
use crate::{COPIES, RackId};

/// Gives a node 36 partners: `journal/placement.md`. What does not divide evenly takes one more round.
pub const ROUNDS: usize = 6;

/// For each database, its nodes as indices into `racks`, in order of preference for being active.
/// `None` if there are fewer than three racks.
pub fn first_placement(racks: &[RackId], databases: usize) -> Option<Vec<[usize; COPIES]>> {
    first_placement_in_rounds(racks, databases, ROUNDS)
}

pub fn first_placement_in_rounds(
    racks: &[RackId],
    databases: usize,
    rounds: usize,
) -> Option<Vec<[usize; COPIES]>> {
    let distinct = Vec::from_iter(BTreeSet::from_iter(racks));
    if distinct.len() < COPIES {
        return None;
    }
    let nodes = racks.len();
    let mut dealer = Dealer {
        rack_of: (racks
            .iter()
            .map(|rack| distinct.partition_point(|it| *it < rack)))
        .collect(),
        racks: distinct.len(),
        copies: vec![0; nodes],
        partners: vec![Vec::new(); nodes],
        placed: Vec::with_capacity(databases),
    };
    let each = databases / nodes;
    for round in 0..rounds.min(each) {
        dealer.deal(nodes, (each - round).div_ceil(rounds));
    }
    dealer.deal(databases % nodes, 1);
    assert_eq!(dealer.placed.len(), databases);
    Some(order_by_preference(dealer.placed, nodes))
}

struct Dealer {
    rack_of: Vec<usize>,
    racks: usize,
    copies: Vec<usize>,
    /// With repeats.
    partners: Vec<Vec<usize>>,
    placed: Vec<[usize; COPIES]>,
}

impl Dealer {
    /// Invariant: no rack has more places left than there are copysets left to make.
    fn deal(&mut self, copysets: usize, databases_each: usize) {
        let (mut places, mut rack_places) = self.share_places(copysets, databases_each);
        for left in (1..=copysets).rev() {
            let mut chosen: Vec<usize> = Vec::with_capacity(COPIES);
            let mut acquaintance = vec![0; places.len()];
            while chosen.len() < COPIES {
                let is_free = |&node: &usize| {
                    let shares_rack = |&other: &usize| self.rack_of[other] == self.rack_of[node];
                    places[node] > 0 && !chosen.iter().any(shares_rack)
                };
                let merit = |&node: &usize| {
                    let must_be_used = rack_places[self.rack_of[node]] == left;
                    let luck = scramble(self.placed.len(), node);
                    (
                        must_be_used,
                        Reverse(acquaintance[node]),
                        places[node],
                        luck,
                    )
                };
                let node = (0..places.len()).filter(is_free).max_by_key(merit);
                let node = node.expect("three racks have places left");
                places[node] -= 1;
                rack_places[self.rack_of[node]] -= 1;
                for &partner in &self.partners[node] {
                    acquaintance[partner] += 1;
                }
                chosen.push(node);
            }
            for &node in &chosen {
                self.partners[node].extend(chosen.iter().filter(|&&other| other != node));
            }
            let copyset = [chosen[0], chosen[1], chosen[2]];
            (self.placed).extend(std::iter::repeat_n(copyset, databases_each));
        }
    }

    /// In how many of a round's copysets each node and each rack is to be. The emptiest go first.
    fn share_places(&mut self, copysets: usize, databases_each: usize) -> (Vec<usize>, Vec<usize>) {
        let (mut places, mut rack_places) = (vec![0; self.copies.len()], vec![0; self.racks]);
        let entry = |node, copies| Reverse((copies, scramble(0, node), node));
        let nodes = self.copies.iter().enumerate();
        let mut emptiest: BinaryHeap<_> = nodes.map(|(node, &it)| entry(node, it)).collect();
        let mut left = copysets * COPIES;
        while left > 0 {
            let Reverse((_, _, node)) = emptiest.pop().expect("there are three racks");
            if rack_places[self.rack_of[node]] < copysets {
                rack_places[self.rack_of[node]] += 1;
                places[node] += 1;
                self.copies[node] += databases_each;
                left -= 1;
                emptiest.push(entry(node, self.copies[node]));
            }
        }
        (places, rack_places)
    }
}

/// The second copy takes over from the first, so a node's seconds differ as far as they can.
fn order_by_preference(mut placed: Vec<[usize; COPIES]>, nodes: usize) -> Vec<[usize; COPIES]> {
    let turns = placed.iter().enumerate();
    let mut actives: Vec<_> = turns.map(|(turn, it)| it[turn % COPIES]).collect();
    even_out(&placed, &mut actives, &vec![true; nodes]);
    let mut inherited = BTreeMap::<_, u32>::new();
    for (copies, active) in placed.iter_mut().zip(actives) {
        copies.sort_by_key(|&node| (node != active, inherited.get(&(active, node)).copied()));
        *inherited.entry((active, copies[1])).or_default() += 1;
    }
    placed
}

/// Breaks ties without favouring neighbours. It is the finaliser of SplitMix64.
pub(crate) fn scramble(one: usize, other: usize) -> u64 {
    let mut bits = ((one as u64) << 32 | other as u64).wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
