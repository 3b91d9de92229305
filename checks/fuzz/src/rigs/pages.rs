//! Pages in memory, with no checks and no store behind them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use candor_store::{
    Interrupt, MAX_JOB_PAGES, PAYLOAD_BYTES, PageId, Payload, ReadPages, WritePages,
};

#[derive(Clone, Default)]
pub struct Pages {
    pub payloads: BTreeMap<PageId, Arc<Payload>>,
    /// By the present job.
    pub touched: BTreeSet<PageId>,
}

impl Pages {
    pub fn nth(&self, number: u8) -> PageId {
        *self
            .payloads
            .keys()
            .nth(usize::from(number) % self.payloads.len())
            .unwrap()
    }

    fn touch(&mut self, page: PageId) -> Result<&mut Arc<Payload>, Interrupt> {
        self.touched.insert(page);
        if self.touched.len() > MAX_JOB_PAGES {
            return Err(Interrupt::TooLarge);
        }
        Ok((self.payloads.entry(page)).or_insert_with(|| Arc::new([0; PAYLOAD_BYTES])))
    }
}

impl ReadPages for Pages {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        Ok(self.touch(page)?)
    }

    fn prefetch(&mut self, _: PageId) {}
}

impl WritePages for Pages {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.touch(page).map(Arc::make_mut)
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        let payload = self.edit(page)?;
        payload.fill(0);
        Ok(payload)
    }
}
