//! Makes the jobs ready whose wait is over.

use super::{Database, Output};

impl Database {
    pub(super) fn release(&mut self) {
        let applied = self.replica.store().applied().position;
        self.claims.forget_up_to(applied);
        while let Some((_, id)) = self
            .awaiting_commit
            .pop_front_if(|(end, _)| *end <= applied)
        {
            self.ready.push_back(id);
        }
        self.release_secured();
        self.release_noted();
        while let Some((_, account)) = self.changing.pop_front_if(|(end, _)| *end <= applied) {
            self.outputs.push_back(Output::Changed(account));
        }
        while let Some(first) = self.awaiting_proof.first_entry()
            && self.replica.is_proven(*first.key())
        {
            self.ready.extend(first.remove());
        }
        let mut waiting = self.awaiting_memory.iter();
        if !self.load.is_full_of_replies()
            && let Some((&id, _)) = waiting.find(|(_, it)| self.load.has_room_for_reply(**it))
        {
            self.awaiting_memory.remove(&id);
            self.ready.push_back(id);
        }
    }
}
