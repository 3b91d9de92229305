//! Reading whole pages for the archive, as a job that its caller runs again until it is done.

use candor_store::{Interrupt, JobId, PageId, VerifiedPage};

use super::Database;

impl Database {
    /// See `Store::set_time`.
    pub fn set_time(&mut self, time: Option<u64>) {
        self.replica.set_time(time);
    }

    pub fn begin_export(&mut self) -> JobId {
        self.replica.new_job()
    }

    /// See `Store::read_images`.
    pub fn export(
        &mut self,
        job: JobId,
        pages: &[PageId],
    ) -> Result<Vec<Option<VerifiedPage>>, Interrupt> {
        self.replica.read_images(job, pages)
    }

    pub fn end_export(&mut self, job: JobId) {
        self.replica.abandon(job);
    }
}
