//! Answers queries from pages that are not a running copy's, such as an archive's.
//!
//! If the pages hold half of a long change, that is finished in memory first, as an active would finish it.

mod orders;
mod redirects;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use candor_store::{Epoch, Interrupt, PAYLOAD_BYTES, PageId, Payload};
use candor_store::{ReadPages, VerifiedPage, WritePages};

use crate::account::mailbox::Mailbox;
use crate::job::{Stop, Stride};
use crate::request::{self, receipts};
use crate::schema::{Holding, Intent, ReceiptId, keys, records};
use crate::{Address, FolderId, Query, Refusal, Reply, Request};
pub use orders::OrderMarks;

/// 128 MiB, and several times what one job may touch.
const MAX_LOADED_PAGES: usize = 8192;
static BLANK: Payload = [0; PAYLOAD_BYTES];

pub struct Offline {
    timeline: Epoch,
    /// `None` was never written.
    loaded: BTreeMap<PageId, Option<VerifiedPage>>,
    /// The source has no good image of these.
    lost: BTreeSet<PageId>,
    /// What finishing long changes has written. It is index pages only, since they move no content.
    changed: Images,
}

type Answered<T> = Result<T, Unanswered>;
type Images = BTreeMap<PageId, Box<Payload>>;

#[derive(Debug)]
pub enum Unanswered {
    /// [`Offline::load`] these, and ask again.
    Needs(Vec<PageId>),
    Refused(Refusal),
    /// The answer depends on a page that was named to [`Offline::note_lost`].
    Lost(PageId),
    /// The pages make no sense.
    Broken(String),
}

/// A long change that is under way.
#[derive(PartialEq)]
pub struct LongChange {
    id: ReceiptId,
    /// Zero below level 4.
    pub began_unix_seconds: u64,
    /// The folders that it holds, each with the UIDs that it gives out. Empty if it holds the whole mailbox.
    pub folders: Vec<(FolderId, Range<u32>)>,
}

impl Unanswered {
    fn new(stop: Stop, wanted: Vec<PageId>) -> Self {
        match stop {
            Stop::Interrupted(Interrupt::Wait) => Self::Needs(wanted),
            Stop::Interrupted(Interrupt::Damaged(page)) => Self::Lost(page),
            Stop::Refused(refusal) => Self::Refused(refusal),
            stop => Self::Broken(stop.to_string()),
        }
    }
}

struct Attempt<'a> {
    pages: &'a Offline,
    wanted: &'a mut Vec<PageId>,
    written: Images,
}

impl Offline {
    pub fn new(timeline: Epoch) -> Self {
        Self {
            timeline,
            loaded: BTreeMap::new(),
            lost: BTreeSet::new(),
            changed: Images::new(),
        }
    }

    /// Queries then do without the page where they can, as those of a running database do.
    pub fn note_lost(&mut self, page: PageId) {
        self.lost.insert(page);
    }

    pub fn load(&mut self, pages: BTreeMap<PageId, Option<VerifiedPage>>) {
        if self.loaded.len() > MAX_LOADED_PAGES {
            self.loaded.clear();
        }
        self.loaded.extend(pages);
    }

    pub fn query(&mut self, request: &Request, query: &Query) -> Result<Reply, Unanswered> {
        match self.query_once(request, query) {
            // The lost page may be one of the receipts. They hold no mail, and a running database
            // makes them anew, so an empty tree can stand for them whichever page it was.
            Err(Unanswered::Lost(page)) => {
                let root = receipts::TREE.root();
                let before = self.changed.insert(root, Box::new(BLANK));
                let outcome = self.query_once(request, query);
                if matches!(outcome, Err(Unanswered::Lost(it)) if it == page) {
                    self.changed.remove(&root);
                    self.changed.extend(before.map(|it| (root, it)));
                }
                outcome
            }
            outcome => outcome,
        }
    }

    fn query_once(&mut self, request: &Request, query: &Query) -> Result<Reply, Unanswered> {
        let mut wanted = Vec::new();
        let outcome = match self.attempt_query(request, query, &mut wanted) {
            Err(Stop::Unfinished) => (self.finish_long_change(&request.account, &mut wanted))
                .and_then(|()| self.attempt_query(request, query, &mut wanted)),
            outcome => outcome,
        };
        outcome.map_err(|stop| Unanswered::new(stop, wanted))
    }

    /// Ask before any query of that account, which may finish it.
    pub fn long_change(&self, account: &Address) -> Result<Option<LongChange>, Unanswered> {
        let mut wanted = Vec::new();
        let found = find_long_change(&mut Attempt::new(self, &mut wanted), account);
        found.map_err(|stop| Unanswered::new(stop, wanted))
    }

    /// The folder and UIDs of a batch that goes on beside the long change. Ask before any query, too.
    pub fn second_change(
        &self,
        account: &Address,
    ) -> Result<Option<(FolderId, Range<u32>)>, Unanswered> {
        let mut wanted = Vec::new();
        let found = match Mailbox::open_beside(&mut Attempt::new(self, &mut wanted), account, None)
        {
            Err(Stop::Unfinished) => Ok(None),
            opened => opened.map(|it| it.holding?.second_target),
        };
        let held = found.map_err(|stop| Unanswered::new(stop, wanted))?;
        Ok(held.map(|it| {
            (
                it.id,
                it.uid_next.0.saturating_sub(it.arrivals as u32)..it.uid_next.0,
            )
        }))
    }

    fn attempt_query(
        &self,
        request: &Request,
        query: &Query,
        wanted: &mut Vec<PageId>,
    ) -> Result<Reply, Stop> {
        let mut attempt = Attempt::new(self, wanted);
        let reply = request::query(&mut attempt, request, query, self.timeline, 0, false)?;
        // A restore starts with the names, and wants all of the mailbox in one state.
        if matches!(query, Query::Names { .. }) {
            Mailbox::open(&mut attempt, &request.account)?;
        }
        Ok(reply)
    }

    /// Each step is kept, so a call that lacked a page goes on where it stopped.
    fn finish_long_change(
        &mut self,
        account: &Address,
        wanted: &mut Vec<PageId>,
    ) -> Result<(), Stop> {
        loop {
            wanted.clear();
            let mut attempt = Attempt::new(self, wanted);
            _ = request::resume(&mut attempt, account, Stride::USUAL)?;
            let mailbox = Mailbox::find(&mut attempt, account)?;
            let written = attempt.written;
            self.changed.extend(written);
            if mailbox.is_none_or(|it| !it.header.has_long_change) {
                return Ok(());
            }
        }
    }

    fn attempt<T>(&self, job: impl FnOnce(&mut Attempt) -> Result<T, Stop>) -> Answered<T> {
        let mut wanted = Vec::new();
        let outcome = job(&mut Attempt::new(self, &mut wanted));
        outcome.map_err(|stop| Unanswered::new(stop, wanted))
    }

    fn get(&self, page: PageId) -> Option<&Payload> {
        if let Some(changed) = self.changed.get(&page) {
            return Some(changed);
        }
        Some((self.loaded.get(&page)?.as_ref()).map_or(&BLANK, |it| it.payload()))
    }
}

fn find_long_change(pages: &mut Attempt, account: &Address) -> Result<Option<LongChange>, Stop> {
    let mailbox = Mailbox::find(pages, account)?;
    let Some(mailbox) = mailbox.filter(|it| it.header.has_long_change) else {
        return Ok(None);
    };
    let Intent { receipt: id, .. } = records::require(pages, mailbox.tree()?, keys::INTENT)?;
    let holding: Option<Holding> = records::get(pages, mailbox.tree()?, keys::HOLDING)?;
    let held = holding
        .into_iter()
        .flat_map(|it| [it.source, it.target])
        .flatten();
    let folders = held.map(|it| {
        (
            it.id,
            it.uid_next.0.saturating_sub(it.arrivals as u32)..it.uid_next.0,
        )
    });
    let folders = folders.collect();
    let advance: crate::schema::Advance = records::require(pages, mailbox.tree()?, keys::ADVANCE)?;
    Ok(Some(LongChange {
        id,
        began_unix_seconds: advance.saved_unix_seconds,
        folders,
    }))
}

impl<'a> Attempt<'a> {
    fn new(pages: &'a Offline, wanted: &'a mut Vec<PageId>) -> Self {
        let written = Images::new();
        Self {
            pages,
            wanted,
            written,
        }
    }
}

impl ReadPages for Attempt<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.prefetch(page);
        let written = self.written.get(&page).map(|it| &**it);
        let absence = match self.pages.lost.contains(&page) {
            true => Interrupt::Damaged(page),
            false => Interrupt::Wait,
        };
        written.or(self.pages.get(page)).ok_or(absence)
    }

    fn prefetch(&mut self, page: PageId) {
        let is_here = self.written.contains_key(&page) || self.pages.get(page).is_some();
        if !is_here && !self.pages.lost.contains(&page) && !self.wanted.contains(&page) {
            self.wanted.push(page);
        }
    }
}

impl WritePages for Attempt<'_> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        if !self.written.contains_key(&page) {
            let image = Box::new(*self.read(page)?);
            self.written.insert(page, image);
        }
        self.written
            .get_mut(&page)
            .map(|it| &mut **it)
            .ok_or(Interrupt::Wait)
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.written.insert(page, Box::new(BLANK));
        self.edit(page)
    }
}
