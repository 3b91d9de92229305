//! When a client may hear of a change (I6).

use candor_store::Position;

use super::Replica;
use crate::TwoDisks;
use crate::roles::Role;

impl Replica {
    /// The format level that every node is known to read.
    pub fn set_level(&mut self, level: u64) {
        self.cx.level = level;
    }

    /// False at format level 5. The node must then have a third party save a reply's position.
    pub fn secures_replies(&self) -> bool {
        match &self.role {
            Role::Active(active) => active.needs_three_disks(&self.cx),
            _ => self.cx.level >= crate::THREE_DISK_LEVEL,
        }
    }

    /// Whether a client may be told that the log up to `position`, which is committed, is saved.
    /// If not, this copy works towards that, and [`Self::secured`] shows when it is done.
    pub fn secure(&mut self, position: Position) -> bool {
        match &mut self.role {
            Role::Active(active) => {
                active.secure(&self.cx, position) && position <= self.cx.store.saved_twice()
            }
            _ => false,
        }
    }

    /// Whether the coordinator has a note of the commit at `position`, so that its loss would be noticed.
    /// If not, this copy asks for one, and [`Self::noted`] shows when it is there.
    pub fn have_noted(&mut self, position: Position) -> bool {
        if let Role::Active(active) = &mut self.role {
            active.want_note(position);
        }
        position <= self.noted()
    }

    /// The highest commit that this active has had the coordinator note.
    pub fn noted(&self) -> Position {
        match &self.role {
            Role::Active(active) => active.highest_noted(),
            _ => Position(0),
        }
    }

    /// Whether every way to have the coordinator note a commit has failed.
    pub fn do_notes_fail(&self) -> bool {
        matches!(&self.role, Role::Active(active) if active.do_notes_fail())
    }

    /// Whether replies wait, and every third disk and the coordinator have failed. A change that began
    /// now would be stored but not confirmed, and stored again at each try of its sender.
    pub fn lacks_third_party(&self) -> bool {
        matches!(&self.role, Role::Active(active) if active.lacks_third_party())
    }

    /// Set while this active commits on two disks, or would if a change came.
    pub fn two_disks(&self) -> Option<TwoDisks> {
        match &self.role {
            Role::Active(active) => active.two_disks(&self.cx),
            _ => None,
        }
    }

    /// Set while new mail is put off, since the disks that could be the third have no room.
    /// No mail beyond this position may be confirmed meanwhile. Other changes go on.
    pub fn limit_for_mail(&self) -> Option<Position> {
        match &self.role {
            Role::Active(active) => active.limit_for_mail(&self.cx),
            _ => None,
        }
    }

    /// Whether this active has no acker, or has waited long for a commit.
    pub fn is_stalled(&self) -> bool {
        matches!(&self.role, Role::Active(active) if active.is_stalled(&self.cx))
    }

    /// How far this active's log is on three disks, or has what the commit rule takes instead.
    /// It must also be in a second file here: see [`candor_store::Store::saved_twice`].
    pub fn secured(&self) -> Position {
        match &self.role {
            Role::Active(active) => active.secured(&self.cx).min(self.cx.store.saved_twice()),
            _ => Position(0),
        }
    }
}
