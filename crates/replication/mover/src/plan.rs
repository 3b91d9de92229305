//! Which slots each database may ever have. That is fixed when the database is added.
//!
//! A slot is meant for the last database that lists it, and moves to no other. So a database that has
//! forgotten its handovers need ask only its *partners*: those that list one of its slots.

use candor_disk::DatabaseId;
use candor_mail::{SlotRange, SlotTable};

use crate::SlotMove;
use crate::evening::even_out;

/// By the database's number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotPlan(pub Vec<Vec<SlotRange>>);

/// What one repair reads and mends.
#[derive(Clone, Debug)]
pub struct Scope {
    pub slots: Vec<SlotRange>,
    /// All that can know anything of those slots, in order.
    pub databases: Vec<DatabaseId>,
    /// The only one that is settled, if the others may have more slots than these.
    pub only: Option<DatabaseId>,
}

impl Scope {
    pub fn whole(databases: u32) -> Self {
        Self {
            slots: vec![SlotRange::ALL],
            databases: (0..databases).map(DatabaseId).collect(),
            only: None,
        }
    }

    pub(crate) fn parts_of(&self, slots: SlotRange) -> impl Iterator<Item = SlotRange> {
        self.slots.iter().filter_map(move |it| it.overlap(slots))
    }

    pub(crate) fn settles(&self, database: DatabaseId) -> bool {
        self.only.is_none_or(|it| it == database)
    }
}

impl SlotPlan {
    pub fn scope_of(&self, database: DatabaseId) -> Scope {
        let slots = self.0[database.0 as usize].clone();
        let is_shared = |other: &SlotRange| slots.iter().any(|it| it.overlap(*other).is_some());
        let all = (0..).map(DatabaseId).zip(&self.0);
        let partners = all.filter(|(id, theirs)| *id == database || theirs.iter().any(is_shared));
        Scope {
            databases: partners.map(|it| it.0).collect(),
            only: Some(database),
            slots,
        }
    }

    /// Fills up the share of each database from `first_added` on. Returns whether any lacked slots.
    pub fn share_out(&mut self, first_added: DatabaseId, databases: u32) -> bool {
        self.0.resize(databases as usize, Vec::new());
        let mut meant = vec![Vec::new(); self.0.len()];
        for (slots, owner) in runs(&self.owners(), SlotRange::ALL) {
            meant[owner.0 as usize].push((slots, 0));
        }
        let mut moves = even_out(meant);
        let was_uneven = !moves.is_empty();
        moves.retain(|it| it.to >= first_added && it.to > it.from);
        for it in moves {
            self.0[it.to.0 as usize].push(it.slots);
        }
        was_uneven
    }

    /// Lists these slots too, for a database that knows of them.
    pub fn admit(&mut self, database: DatabaseId, slots: SlotRange) {
        let listed = &mut self.0[database.0 as usize];
        listed.push(slots);
        listed.sort_by_key(|it| it.first);
        listed.dedup_by(|next, kept| {
            let is_joined = next.first <= kept.last.saturating_add(1);
            if is_joined {
                kept.last = kept.last.max(next.last);
            }
            is_joined
        });
    }

    /// What has yet to move.
    pub fn moves(&self, tables: &[&SlotTable]) -> Vec<SlotMove> {
        let (owners, mut moves) = (self.owners(), Vec::new());
        for (from, table) in (0..).map(DatabaseId).zip(tables) {
            for (own, state) in table.within(SlotRange::ALL).filter(|it| it.1.is_own()) {
                let number = state.held.unwrap_or(0) + 1;
                // The plan may have grown since the tables were read.
                let leaving = runs(&owners, own)
                    .filter(|it| it.1 != from && (it.1.0 as usize) < tables.len());
                moves.extend(leaving.map(|(slots, to)| SlotMove {
                    slots,
                    from,
                    to,
                    number,
                }));
            }
        }
        moves
    }

    /// Whether the database has just the slots that are meant for it, so that no handover can follow.
    pub(crate) fn is_done_for(&self, database: DatabaseId, table: &SlotTable) -> bool {
        let owners = self.owners();
        table.inflow.is_none()
            && table.within(SlotRange::ALL).all(|(slots, state)| {
                runs(&owners, slots).all(|(_, owner)| (owner == database) == state.is_own())
            })
    }

    /// By slot.
    fn owners(&self) -> Vec<DatabaseId> {
        let mut owners = vec![DatabaseId(0); SlotRange::ALL.count() as usize];
        for (id, listed) in (0..).map(DatabaseId).zip(&self.0) {
            for slots in listed {
                owners[slots.first.into()..=slots.last.into()].fill(id);
            }
        }
        owners
    }
}

fn runs(owners: &[DatabaseId], within: SlotRange) -> impl Iterator<Item = (SlotRange, DatabaseId)> {
    let mut next = within.first;
    (owners[within.first.into()..=within.last.into()].chunk_by(PartialEq::eq)).map(move |run| {
        let (first, last) = (next, next + (run.len() - 1) as u16);
        next = last.wrapping_add(1);
        (SlotRange { first, last }, run[0])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(steps: &[u32]) -> SlotPlan {
        let first = |id: u32| (id * 65_536).div_ceil(steps[0]);
        let own = |id| {
            vec![SlotRange {
                first: first(id) as u16,
                last: (first(id + 1) - 1) as u16,
            }]
        };
        let mut plan = SlotPlan((0..steps[0]).map(own).collect());
        for step in steps.windows(2) {
            let before = plan.clone();
            plan.share_out(DatabaseId(step[0]), step[1]);
            assert!(plan.0.starts_with(&before.0));
        }
        plan
    }

    #[test]
    fn each_growth_leaves_all_even_and_adds_to_no_earlier_list() {
        for steps in [
            &[1, 2][..],
            &[1, 3, 4, 7],
            &[48, 60, 61],
            &[2400, 2401, 3000],
        ] {
            let plan = grown(steps);
            let mut counts = vec![0; plan.0.len()];
            plan.owners()
                .iter()
                .for_each(|it| counts[it.0 as usize] += 1);
            assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1);
        }
    }

    #[test]
    fn a_database_of_a_fleet_that_grew_by_a_quarter_has_six_partners_at_most() {
        let plan = grown(&[2400, 3000]);
        let partners = (0..3000).map(|id| plan.scope_of(DatabaseId(id)).databases.len() - 1);
        assert!(partners.into_iter().all(|it| (1..=6).contains(&it)));
    }
}
