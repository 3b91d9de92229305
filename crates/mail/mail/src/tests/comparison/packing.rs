//! Mail comes and goes one message at a time, between the steps that pack its tails.

use super::*;

impl World<'_> {
    pub(super) fn step_and_pack(&mut self) {
        let (person, name) = (self.below(2), FOLDERS[self.below(2)]);
        let plain = &self.accounts[person].folders[name];
        let (folder, uids) = (plain.id, Vec::from_iter(plain.messages.keys().copied()));
        match self.below(20) {
            0..8 => {
                let (change, uploaded) = self.append(person, name);
                self.make_whole(person, change, &uploaded);
            }
            8..12 if !uids.is_empty() => {
                let uids = UidSet::from([uids[self.below(uids.len())]]);
                self.make_whole(person, add(folder, uids.clone(), Flags::DELETED), &[]);
                let uids = Some(uids);
                self.make_whole(person, Change::Expunge { folder, uids }, &[]);
            }
            12 if uids.len() < 100 => self.step(105),
            _ => {
                self.lone.stride = [Stride::SHORTEST, Stride::USUAL][self.below(2)];
                let has_packed = self.lone.pack();
                self.lone.stride = Stride::USUAL;
                if has_packed {
                    self.reached.packing_steps += 1;
                    self.check_invariants();
                }
            }
        }
    }

    /// Once any long change has ended.
    fn make_whole(&mut self, person: usize, change: Change, uploaded: &[u8]) {
        while self.lone.resume(PEOPLE[person]) == Progress::More {}
        self.make(person, change, uploaded);
    }
}

#[test]
fn the_pages_agree_with_the_model_while_tails_are_packed() {
    let mut reached = Reached::default();
    for seed in 0..4 {
        println!("seed {seed}");
        let mut world = World::new(seed, &mut reached);
        (0..150).for_each(|_| world.step_and_pack());
        world.age();
        while world.convert() == Progress::More {}
        (0..450).for_each(|_| world.step_and_pack());
        world.finish();
    }
    assert!(reached.packing_steps > 100, "{reached:?}");
}
