use candor_store::sabotage::Sabotage;
use candor_store::{Interrupt, JobId, PageId, VerifiedPage};

use super::Replica;

impl Replica {
    /// A restore leaves a log on every copy, so three empty ones are not a new database then.
    pub fn set_restored(&mut self, was_restored: bool) {
        self.cx.was_restored = was_restored;
    }

    /// If so, it gives `Action::FetchSetAside` for the pages that no running copy has.
    pub fn set_has_set_aside(&mut self, has_set_aside: bool) {
        self.cx.has_set_aside = has_set_aside && !Sabotage::SetAsideAtOnce.is_on();
    }

    /// See [`candor_store::Store::set_time`].
    pub fn set_time(&mut self, time: Option<u64>) {
        self.cx.store.set_time(time);
    }

    /// See [`candor_store::Store::set_wall_clock`].
    pub fn set_wall_clock(&mut self, unix_seconds: u64) {
        self.cx.store.set_wall_clock(unix_seconds);
    }

    /// See [`candor_store::Store::read_images`].
    pub fn read_images(
        &mut self,
        job: JobId,
        pages: &[PageId],
    ) -> Result<Vec<Option<VerifiedPage>>, Interrupt> {
        self.cx.store.read_images(job, pages)
    }
}
