//! Takes a change through the steps of [`crate::folder::reservation`].

use super::Database;
use super::job::Stage;
use super::steps::{Attempt, Outcome};
use crate::folder::reservation;

impl Database {
    /// Only for a job in one of the two stages of a reservation.
    pub(super) fn reserve(&mut self, attempt: &mut Attempt) -> Outcome {
        let job = &self.jobs[&attempt.id];
        let account = &job.call.request.account;
        match job.stage {
            Stage::Reserve(id) => Some(self.replica.write(attempt.id, |pages| {
                reservation::reserve(pages, account, id, attempt.time)?;
                Ok(Stage::ConfirmReservation(id))
            })),
            _ if !self.replica.have_noted(job.log_end) => {
                self.awaiting_note.insert((job.log_end, attempt.id));
                None
            }
            Stage::ConfirmReservation(id) => Some(self.replica.write(attempt.id, |pages| {
                reservation::confirm(pages, account, id).map(|()| Stage::Run)
            })),
            _ => unreachable!("the job is reserving"),
        }
    }

    pub(super) fn release_noted(&mut self) {
        self.new_accounts.forget_if_noted(self.replica.noted());
        self.uid_ranges.forget_noted(self.replica.noted());
        while let Some(&(end, id)) = self.awaiting_note.first()
            && end <= self.replica.noted()
        {
            self.awaiting_note.pop_first();
            self.ready.push_back(id);
        }
    }
}
