//! A node that runs twice, and a node that starts in another data folder (I11).
//!
//! No admission check is modelled: the protocol must be safe without it. The others meet one twin at
//! a time, and may be switched to the other between any two steps, for free and without noticing.

use crate::Scenario;
use crate::copy::{Replica, Role};
use crate::disk::Disk;
use crate::network::Fate;
use crate::record::{Node, Swap};
use crate::steps::Step;
use crate::world::World;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Spare {
    /// It runs on, with all that it remembers.
    Twin(Box<Replica>),
    /// A folder that is not mounted, with its number.
    Folder(Disk, u8),
}

impl World {
    pub fn identity_steps(&self, me: Node, steps: &mut Vec<Step>) {
        match &self.spares[me.index()] {
            None => {
                if self.left.twins > 0 {
                    steps.extend([false, true].map(|is_clone| Step::StartTwin(me, is_clone)));
                }
                if self.left.new_folders > 0 {
                    steps.push(Step::Unmount(me));
                }
            }
            Some(Spare::Twin(_)) => {
                steps.push(Step::SwitchTwins(me));
                if self.left.claims > 0 {
                    steps.push(Step::ClaimTogether(me));
                }
            }
            Some(Spare::Folder(..)) if self.left.remounts > 0 => steps.push(Step::Remount(me)),
            Some(Spare::Folder(..)) => {}
        }
    }

    pub fn next_instance(&self, scenario: &Scenario, me: Node) -> u8 {
        let twin = match &self.spares[me.index()] {
            Some(Spare::Twin(twin)) => twin.identity.instance,
            _ => 0,
        };
        self[me].identity.instance.max(twin) + u8::from(scenario.tells_instances_apart)
    }

    pub fn has_twins(&self) -> bool {
        (self.spares.iter()).any(|spare| matches!(spare, Some(Spare::Twin(_))))
    }

    pub fn twins_share_an_epoch(&self) -> bool {
        let epoch = |copy: &Replica| copy.leading().map(|record| record.epoch);
        (self.spares.iter().zip(&self.copies)).any(|(spare, copy)| {
            matches!(spare, Some(Spare::Twin(twin)) if epoch(twin).is_some() && epoch(twin) == epoch(copy))
        })
    }

    /// In a copy of the first one's folder, or in an empty one.
    pub fn start_twin(&mut self, scenario: &Scenario, me: Node, is_clone: bool) {
        let first = self[me].clone();
        let disk = if is_clone {
            first.disk
        } else {
            Disk::default()
        };
        self.spares[me.index()] = Some(Spare::Twin(Box::new(first)));
        self[me].identity.folder += u8::from(!is_clone);
        self.restart(scenario, me, disk);
    }

    pub fn switch_twins(&mut self, me: Node) {
        if let Some(Spare::Twin(twin)) = &mut self.spares[me.index()] {
            std::mem::swap(&mut **twin, &mut self.copies[me.index()]);
        }
    }

    /// Both twins read the same record, and then both try to claim the next epoch.
    pub fn claim_together(&mut self, scenario: &Scenario, me: Node) {
        let expected = self.record;
        for _ in 0..2 {
            self[me].change_role(Role::Idle);
            self.observe(scenario, me, expected);
            let own = [(me, self[me].standing())];
            let new = scenario.claim(me, self[me].identity, expected, &own);
            self[me].proposal = new.map(|new| Swap { expected, new });
            self.ask(scenario, me, Fate::Answered);
            self.switch_twins(me);
        }
    }

    /// Restarts the node in its other folder, which is empty the first time. The one that it leaves
    /// is intact, so nothing is excused.
    pub fn change_folder(&mut self, scenario: &Scenario, me: Node) {
        let left = Spare::Folder(self[me].real_disk(), self[me].identity.folder);
        let (disk, folder) = match self.spares[me.index()].replace(left) {
            Some(Spare::Folder(disk, folder)) => (disk, folder),
            _ => (Disk::default(), self[me].identity.folder + 1),
        };
        self[me].identity.folder = folder;
        self.restart(scenario, me, disk);
    }

    /// The operator mounts the folders that the record names.
    pub fn put_right(&mut self, scenario: &Scenario) {
        for me in (0..self.spares.len() as u8).map(Node) {
            let wanted = self.record.members[me.index()].identity.folder;
            if matches!(self.spares[me.index()], Some(Spare::Folder(_, it)) if it == wanted) {
                self.change_folder(scenario, me);
            }
        }
    }
}
