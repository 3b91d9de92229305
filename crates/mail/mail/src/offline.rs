//! Answers queries from pages that are not a running copy's, such as an archive's.

use std::collections::BTreeMap;

use candor_store::{Epoch, Interrupt, PAYLOAD_BYTES, PageId, Payload};
use candor_store::{ReadPages, VerifiedPage};

use crate::account::mailbox::Mailbox;
use crate::job::Stop;
use crate::request;
use crate::{Query, Refusal, Reply, Request};

/// 128 MiB, and several times what one job may touch.
const MAX_LOADED_PAGES: usize = 8192;
static BLANK: Payload = [0; PAYLOAD_BYTES];

pub struct Offline {
    timeline: Epoch,
    /// `None` was never written.
    loaded: BTreeMap<PageId, Option<VerifiedPage>>,
}

#[derive(Debug)]
pub enum Unanswered {
    /// [`Offline::load`] these, and ask again.
    Needs(Vec<PageId>),
    Refused(Refusal),
    /// A long change was under way, so the mailbox is neither as before it nor as after it.
    Unfinished,
    /// The pages make no sense.
    Broken(String),
}

struct Attempt<'a> {
    pages: &'a Offline,
    wanted: Vec<PageId>,
}

impl Offline {
    pub fn new(timeline: Epoch) -> Self {
        Self {
            timeline,
            loaded: BTreeMap::new(),
        }
    }

    pub fn load(&mut self, pages: BTreeMap<PageId, Option<VerifiedPage>>) {
        if self.loaded.len() > MAX_LOADED_PAGES {
            self.loaded.clear();
        }
        self.loaded.extend(pages);
    }

    pub fn query(&self, request: &Request, query: &Query) -> Result<Reply, Unanswered> {
        let mut attempt = Attempt {
            pages: self,
            wanted: Vec::new(),
        };
        let mut outcome = request::query(&mut attempt, request, query, self.timeline, 0, false);
        // A restore starts with the names, and wants all of the mailbox or none.
        if outcome.is_ok() && matches!(query, Query::Names { .. }) {
            outcome = Mailbox::open(&mut attempt, &request.account).and(outcome);
        }
        outcome.map_err(|stop| match stop {
            Stop::Unfinished => Unanswered::Unfinished,
            Stop::Interrupted(Interrupt::Wait) => Unanswered::Needs(attempt.wanted),
            Stop::Refused(refusal) => Unanswered::Refused(refusal),
            stop => Unanswered::Broken(stop.to_string()),
        })
    }

    fn get(&self, page: PageId) -> Option<&Payload> {
        Some((self.loaded.get(&page)?.as_ref()).map_or(&BLANK, |it| it.payload()))
    }
}

impl ReadPages for Attempt<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.prefetch(page);
        self.pages.get(page).ok_or(Interrupt::Wait)
    }

    fn prefetch(&mut self, page: PageId) {
        if self.pages.get(page).is_none() && !self.wanted.contains(&page) {
            self.wanted.push(page);
        }
    }
}
