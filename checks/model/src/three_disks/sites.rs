//! The second site that a commit needs, restated from `active::third_disk::second_site` in `replica`.

use super::{ACKER, ACTIVE, Mutation, NODES, Step, ThreeDisks, World, bits_below};

impl ThreeDisks {
    pub(super) fn has_sites(&self) -> bool {
        self.sites.iter().any(|&it| it != self.sites[ACTIVE])
    }

    /// How far the log is on the active and an acker, and in another site if there is one.
    pub(super) fn paired(&self, world: &World, step: Step) -> u8 {
        let is_waived = match step {
            Step::CommitWithoutThirdDisk => self.has(Mutation::NoteStandsForSecondSite),
            _ => self.has(Mutation::OneSiteWillDo),
        };
        let holds = |node| match node {
            ACKER => world.logs[ACKER],
            _ => self.third_disk_holds(world, node),
        };
        let elsewhere = (0..NODES).filter(|&it| self.sites[it] != self.sites[ACTIVE]);
        let in_second_site = elsewhere.map(holds).max().filter(|_| !is_waived);
        world.logs[ACTIVE].min(in_second_site.unwrap_or(u8::MAX))
    }

    pub(super) fn outlasts_any_site(&self, world: &World) -> bool {
        let is_outlasted = |&lost: &u8| {
            let left = (0..NODES).filter(|&it| self.sites[it] != lost);
            let kept = left.fold(0, |bits, it| {
                bits | bits_below(world.logs[it]) | world.held[it]
            });
            kept.trailing_ones() >= world.secured.into()
        };
        !self.has_sites() || world.forgetful > 0 || self.sites.iter().all(is_outlasted)
    }
}
