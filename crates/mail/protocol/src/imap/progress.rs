//! How far a client has been told of its folder's changes, as it must hear at a command's end.
//!
//! Unless it is given a HIGHESTMODSEQ, a client resumes from the highest MODSEQ that it has seen.
//! That could take it past an expunge that has to wait, and it would keep the message for ever.

use candor_mail::ModSeq;

use super::enabled::Enabled;
use super::outcome::{Done, Outcome};
use super::output::Output;

pub struct Progress {
    /// The client has been told of every change up to this one.
    told_through: ModSeq,
    /// It has been given a HIGHESTMODSEQ since it enabled CONDSTORE.
    is_announced: bool,
    /// An expunge raises the folder's MODSEQ, and no FETCH response shows that.
    has_told_expunge: bool,
}

impl Progress {
    pub fn new(opened_at: ModSeq, enabled: Enabled) -> Self {
        Self {
            told_through: opened_at,
            is_announced: enabled.condstore,
            has_told_expunge: false,
        }
    }

    pub fn note_expunge_told(&mut self) {
        self.has_told_expunge = true;
    }

    /// `reached` is the folder's MODSEQ, if nothing up to it is left untold.
    pub fn tell(&mut self, reached: Option<ModSeq>, outcome: &mut Outcome, out: &mut Output) {
        self.told_through = reached.unwrap_or(self.told_through);
        if !out.enabled.condstore {
            return;
        }
        let was_announced = std::mem::replace(&mut self.is_announced, true);
        match (std::mem::take(&mut self.has_told_expunge), outcome) {
            (true, Ok(done @ Done::Plainly)) if was_announced => {
                *done = Done::With(format!("HIGHESTMODSEQ {}", self.told_through.0));
            }
            (false, _) if was_announced && reached.is_some() => {}
            _ => out.highest_modseq(self.told_through),
        }
    }
}
