//! Answers queries from pages that are not a running copy's, such as an archive's.

use std::collections::BTreeMap;

use candor_store::{Epoch, Interrupt, PAYLOAD_BYTES, PageId, Payload};
use candor_store::{ReadPages, VerifiedPage, WritePages};

use crate::job::Stop;
use crate::request;
use crate::{Query, Refusal, Reply, Request, Stride};

/// 128 MiB, and several times what one job may touch.
const MAX_LOADED_PAGES: usize = 8192;
static BLANK: Payload = [0; PAYLOAD_BYTES];

pub struct Offline {
    timeline: Epoch,
    /// `None` was never written.
    loaded: BTreeMap<PageId, Option<VerifiedPage>>,
    /// What finishing long changes has made of pages. It is saved nowhere.
    changed: BTreeMap<PageId, Box<Payload>>,
}

#[derive(Debug)]
pub enum Unanswered {
    /// [`Offline::load`] these, and ask again.
    Needs(Vec<PageId>),
    Refused(Refusal),
    /// The pages make no sense.
    Broken(String),
}

struct Attempt<'a> {
    pages: &'a Offline,
    drafts: BTreeMap<PageId, Box<Payload>>,
    wanted: Vec<PageId>,
}

impl Offline {
    pub fn new(timeline: Epoch) -> Self {
        Self {
            timeline,
            loaded: BTreeMap::new(),
            changed: BTreeMap::new(),
        }
    }

    pub fn load(&mut self, pages: BTreeMap<PageId, Option<VerifiedPage>>) {
        if self.loaded.len() > MAX_LOADED_PAGES {
            self.loaded.clear();
        }
        self.loaded.extend(pages);
    }

    /// A long change that was under way is finished first, as an active would.
    pub fn query(&mut self, request: &Request, query: &Query) -> Result<Reply, Unanswered> {
        let mut is_unfinished = false;
        loop {
            let mut attempt = Attempt {
                pages: self,
                drafts: BTreeMap::new(),
                wanted: Vec::new(),
            };
            let outcome = match std::mem::take(&mut is_unfinished) {
                true => {
                    request::resume(&mut attempt, &request.account, Stride::USUAL).map(|_| None)
                }
                false => {
                    request::query(&mut attempt, request, query, self.timeline, 0, false).map(Some)
                }
            };
            let Attempt { drafts, wanted, .. } = attempt;
            match outcome {
                Ok(Some(reply)) => return Ok(reply),
                Ok(None) => self.changed.extend(drafts),
                Err(Stop::Unfinished) => is_unfinished = true,
                Err(Stop::Interrupted(Interrupt::Wait)) => return Err(Unanswered::Needs(wanted)),
                Err(Stop::Refused(refusal)) => return Err(Unanswered::Refused(refusal)),
                Err(stop) => return Err(Unanswered::Broken(stop.to_string())),
            }
        }
    }

    fn get(&self, page: PageId) -> Option<&Payload> {
        let loaded = || Some((self.loaded.get(&page)?.as_ref()).map_or(&BLANK, |it| it.payload()));
        self.changed.get(&page).map(|it| &**it).or_else(loaded)
    }
}

impl ReadPages for Attempt<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.prefetch(page);
        let draft = self.drafts.get(&page).map(|it| &**it);
        draft.or(self.pages.get(page)).ok_or(Interrupt::Wait)
    }

    fn prefetch(&mut self, page: PageId) {
        if self.pages.get(page).is_none() && !self.wanted.contains(&page) {
            self.wanted.push(page);
        }
    }
}

impl WritePages for Attempt<'_> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        let before = *self.read(page)?;
        Ok(self.drafts.entry(page).or_insert_with(|| Box::new(before)))
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        let draft = self.drafts.entry(page).insert_entry(Box::new(BLANK));
        Ok(draft.into_mut())
    }
}
