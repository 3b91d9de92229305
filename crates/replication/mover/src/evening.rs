//! Which slots must move for every database to have as many as any other.

use candor_disk::DatabaseId;
use candor_mail::{SlotRange, SlotTable};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotMove {
    pub slots: SlotRange,
    pub from: DatabaseId,
    pub to: DatabaseId,
    /// What the handover gets.
    pub number: u64,
}

/// No slot moves needlessly, and no database both gives and takes. Addresses are hashed, so even
/// slots are even bytes too.
pub(crate) fn moves_to_even(tables: &[&SlotTable]) -> Vec<SlotMove> {
    let own = |table: &SlotTable| {
        let own = table.within(SlotRange::ALL).filter(|it| it.1.is_own());
        Vec::from_iter(own.map(|(slots, state)| (slots, state.held.unwrap_or(0))))
    };
    even_out(tables.iter().map(|it| own(it)).collect())
}

/// `owned` has each database's slots, with the numbers of their handovers.
pub(crate) fn even_out(owned: Vec<Vec<(SlotRange, u64)>>) -> Vec<SlotMove> {
    let counts = Vec::from_iter(
        owned
            .iter()
            .map(|it| it.iter().map(|run| run.0.count()).sum::<u32>()),
    );
    // Those that have most keep the remainder.
    let mut fullest = Vec::from_iter(0..counts.len());
    fullest.sort_by_key(|&it| std::cmp::Reverse(counts[it]));
    let (total, databases) = (counts.iter().sum::<u32>(), counts.len() as u32);
    let mut shares = vec![0; counts.len()];
    for (rank, database) in (0..).zip(fullest) {
        shares[database] = total / databases + u32::from(rank < total % databases);
    }

    let needs = (0..counts.len()).map(|it| (it, shares[it].saturating_sub(counts[it])));
    let (mut needs, mut moves) = (needs.filter(|it| it.1 > 0).peekable(), Vec::new());
    for (from, mut runs) in owned.into_iter().enumerate() {
        let mut surplus = counts[from].saturating_sub(shares[from]);
        while surplus > 0
            && let (Some((to, need)), Some((run, number))) = (needs.peek_mut(), runs.pop())
        {
            let count = surplus.min(*need).min(run.count());
            let first = run.last - (count - 1) as u16;
            moves.push(SlotMove {
                slots: SlotRange { first, ..run },
                from: DatabaseId(from as u32),
                to: DatabaseId(*to as u32),
                number: number + 1,
            });
            if first > run.first {
                let last = first - 1;
                runs.push((SlotRange { last, ..run }, number));
            }
            (surplus, *need) = (surplus - count, *need - count);
            needs.next_if(|it| it.1 == 0);
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use candor_mail::{SlotOrder, Tenure};

    use super::*;

    #[test]
    fn growing_moves_just_the_new_databases_shares_and_leaves_all_even() {
        for (before, after) in [(1, 2), (1, 7), (6, 6), (48, 60), (2400, 2401), (600, 2400)] {
            let first = |database: u32| (database * 65_536).div_ceil(before);
            let table = |id: u32| {
                let own = (id < before).then(|| SlotRange {
                    first: first(id) as u16,
                    last: (first(id + 1) - 1) as u16,
                });
                let (database, is_settled) = (DatabaseId(id), true);
                let create = SlotOrder::Create {
                    database,
                    own,
                    is_settled,
                };
                create.apply(None, Tenure::default()).unwrap()
            };
            let tables = Vec::from_iter((0..after).map(table));
            let mut owners = Vec::from_iter((0..65_536).map(|slot| slot * before / 65_536));
            for it in moves_to_even(&Vec::from_iter(&tables)) {
                assert!(it.to.0 >= before && it.number == 1);
                for slot in it.slots.first..=it.slots.last {
                    assert_eq!(
                        std::mem::replace(&mut owners[slot as usize], it.to.0),
                        it.from.0
                    );
                }
            }
            let mut counts = vec![0; after as usize];
            owners.iter().for_each(|&it| counts[it as usize] += 1);
            assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1);
        }
    }
}
