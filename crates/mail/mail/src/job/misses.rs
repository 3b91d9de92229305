//! Lets independent reads go on past a page that is not in memory. All the pages that they miss are
//! then loaded together, instead of one for each attempt of the job.

use std::collections::BTreeSet;

use candor_store::{Interrupt, Lsn, PageId, Payload, ReadPages};

use crate::job::{Result, Stop};

pub(crate) struct Misses<'p> {
    pages: &'p mut dyn ReadPages,
    missed: BTreeSet<PageId>,
}

impl<'p> Misses<'p> {
    pub fn new(pages: &'p mut dyn ReadPages) -> Self {
        let missed = BTreeSet::new();
        Self { pages, missed }
    }

    pub fn count(&self) -> usize {
        self.missed.len()
    }

    /// For a job that is interrupted already.
    pub fn prefetch_missed(self) {
        self.missed
            .into_iter()
            .for_each(|page| self.pages.prefetch(page));
    }

    /// Interrupts the job if any read was passed over.
    pub fn wait(self) -> Result<()> {
        if self.missed.is_empty() {
            return Ok(());
        }
        // The store forgets all but the latest wishes, and the job would never get its pages.
        for page in self.missed {
            _ = self.pages.read(page);
        }
        Err(Interrupt::Wait.into())
    }
}

/// For a read through [`Misses`].
pub(crate) fn unless_missed<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Stop::Interrupted(Interrupt::Wait)) => Ok(None),
        other => other.map(Some),
    }
}

impl ReadPages for Misses<'_> {
    fn read(&mut self, page: PageId) -> std::result::Result<&Payload, Interrupt> {
        (self.pages.read(page)).inspect_err(|interrupt| {
            if *interrupt == Interrupt::Wait {
                self.missed.insert(page);
            }
        })
    }

    fn prefetch(&mut self, page: PageId) {
        self.pages.prefetch(page);
    }

    fn version(&self, page: PageId) -> Option<Lsn> {
        self.pages.version(page)
    }
}
