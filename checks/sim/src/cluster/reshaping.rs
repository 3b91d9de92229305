//! Renaming and deleting folders, by chance or by script.

use candor_replica::NodeId;
use rand::RngExt;

use super::mailbox::{Deed, Told};
use super::place::Place;
use super::world::Cluster;

#[derive(Clone, Copy, Debug)]
pub enum Reshaping {
    RenameInbox,
    RenameParent,
    DeleteParent,
}

impl Reshaping {
    /// Each takes the mail from where the one before has left it.
    pub const IN_TURN: [Self; 3] = [Self::RenameInbox, Self::RenameParent, Self::DeleteParent];
}

impl Cluster {
    /// Does the harm while the change is under way, and then reads the whole account. Returns
    /// whether the change was acknowledged.
    pub fn reshape(
        &mut self,
        through: NodeId,
        account: usize,
        reshaping: Reshaping,
        harm: impl FnOnce(&mut Self),
    ) -> bool {
        let (place, deed) = match reshaping {
            Reshaping::RenameInbox => (Place::Inbox, Deed::Rename { to: Place::Archive }),
            Reshaping::RenameParent => {
                self.ask(through, account, Place::InArchive, Deed::Create);
                (Place::Archive, Deed::Rename { to: Place::Attic })
            }
            Reshaping::DeleteParent => (Place::Attic, Deed::Delete),
        };
        let told = self.ask_amid(through, account, place, deed, harm);
        self.ask(through, account, place, Deed::Names);
        for place in Place::ALL {
            self.read_folder(through, account, place);
        }
        told == Some(Told::Done)
    }

    /// For the harm of [`Self::reshape`].
    pub fn is_still_reshaping(&self) -> bool {
        self.workload.scripted.is_none()
    }

    pub(super) fn choose_other_than_inbox(&mut self) -> Place {
        match self.swarm.reshapes {
            true => Place::ALL[self.random.random_range(1..Place::ALL.len())],
            false => Place::Archive,
        }
    }

    pub(super) fn choose_reshaping(&mut self) -> (Place, Deed) {
        let place = self.choose_other_than_inbox();
        let side = self.random.random_range(0..2);
        let (from, to) = (Place::PARENTS[side], Place::PARENTS[1 - side]);
        match self.random.random_range(0..20) {
            0..2 => (place, Deed::Create),
            2..10 => (place, Deed::Delete),
            10..15 => (from, Deed::Rename { to }),
            15..17 => (Place::Inbox, Deed::Rename { to }),
            _ => (place, Deed::Names),
        }
    }
}
