//! Reading pages from the disk. Every page read passes through `examine`, whoever wants it (I1).

use candor_disk::{Buffer, DiskError, FileKind, Outcome, Request};

use super::Pager;
use super::redo::OnDisk;
use crate::outbox::{Event, Outbox, Then};
use crate::page::Rejected;
use crate::{Damage, PAGE_BYTES, PageFault, PageId, ReadId, VerifiedPage};

pub(super) const MAX_IO_PAGES: u32 = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Job,
    /// The page's backlog is to be written, and needs the image to apply to.
    Flush,
    Check,
    /// For another copy. A job takes the page, and the cache does not.
    Supply,
    Inspect(ReadId),
}

pub(crate) struct Loaded {
    pub page: PageId,
    /// The current version, unless the page is damaged.
    pub image: Option<VerifiedPage>,
    pub fault: Option<PageFault>,
}

impl Pager {
    /// The disk holds nothing to check just now: the page is being read, or about to be replaced,
    /// or its repair is not durable yet.
    pub fn is_busy(&self, page: PageId) -> bool {
        self.loading.contains(&page)
            || self.writing.contains_key(&page)
            || self.states.awaits_sync(page)
            || self.has_unwritten_patch(page)
    }

    pub fn has_unwritten_patch(&self, page: PageId) -> bool {
        (self.backlog.get(page)).is_some_and(|redo| redo.on_disk == OnDisk::Bad)
    }

    /// Starts reading the `pages`, which are in rising order. Those being written are left out,
    /// as `current` has them. Returns the number of requests.
    pub fn load(&mut self, pages: &[PageId], purpose: Purpose, out: &mut Outbox) -> usize {
        let idle = |page: &&PageId| !self.writing.contains_key(page) && self.loading.insert(**page);
        let pages: Vec<PageId> = pages.iter().filter(idle).copied().collect();
        let runs = pages.chunk_by(|a, b| a.0 + 1 == b.0);
        let mut requests = 0;
        for run in runs.flat_map(|run| run.chunks(MAX_IO_PAGES as usize)) {
            self.read(run[0], run.len() as u32, purpose, out);
            requests += 1;
        }
        requests
    }

    pub fn load_past_cache(&mut self, pages: &[PageId], out: &mut Outbox) {
        let mut pages = pages.to_vec();
        pages.retain(|&page| self.damage(page).is_none() && self.assemble(page).is_none());
        pages.sort_unstable();
        self.load(&pages, Purpose::Supply, out);
    }

    fn read(&self, first: PageId, count: u32, purpose: Purpose, out: &mut Outbox) {
        let request = Request::Read {
            file: self.config.file(FileKind::Pages),
            offset: first.offset(),
            pieces: count as usize,
            piece_bytes: PAGE_BYTES,
        };
        let then = Then::PagesRead {
            first,
            count,
            purpose,
        };
        out.submit(request, then);
    }

    pub fn loaded(
        &mut self,
        first: PageId,
        count: u32,
        purpose: Purpose,
        result: Result<Outcome, DiskError>,
        out: &mut Outbox,
    ) -> Vec<Loaded> {
        let (pieces, present, error) = match result {
            Ok(Outcome::Read { pieces, present }) => (pieces, present, None),
            Ok(other) => unreachable!("a read ended in {other:?}"),
            // One bad sector fails the whole request, so narrow it down before blaming a page.
            Err(_) if count > 1 => {
                let half = count / 2;
                self.read(first, half, purpose, out);
                self.read(PageId(first.0 + half), count - half, purpose, out);
                self.flushes_in_flight += usize::from(purpose == Purpose::Flush);
                return Vec::new();
            }
            Err(error) => (Vec::new(), 0, Some(Damage::Unreadable(error.cause))),
        };
        let mut pieces = pieces.into_iter();
        let mut loaded = Vec::with_capacity(count as usize);
        for index in 0..count {
            let page = PageId(first.0 + index);
            let cut_short = present < (index as usize + 1) * PAGE_BYTES;
            let read = pieces
                .next()
                .ok_or_else(|| error.clone().unwrap_or(Damage::Truncated));
            self.loading.remove(&page);
            let result = self.examine(page, read, cut_short, out);
            if self.states.settle_reached(page) {
                out.push(Event::Repaired(page));
            }
            if let (Some(image), Purpose::Job | Purpose::Flush) = (&result.image, purpose) {
                self.cache.insert(page, image.clone());
            }
            loaded.push(result);
        }
        if purpose == Purpose::Flush {
            self.flush_loaded(&loaded, out);
        }
        loaded
    }

    fn examine(
        &mut self,
        page: PageId,
        read: Result<Buffer, Damage>,
        cut_short: bool,
        out: &mut Outbox,
    ) -> Loaded {
        let wanted = self.wanted(page);
        let redo = self.backlog.get(page);
        let (expected, recovering) = match redo.map(|redo| redo.on_disk) {
            None => (wanted.version, false),
            Some(OnDisk::Exactly(version)) => (version, false),
            Some(OnDisk::AtLeast(version)) => (version, true),
            // The page was replaced while the read was under way.
            Some(OnDisk::Bad) => return self.without_disk(page),
        };
        let checked = read.map(|bytes| VerifiedPage::check(bytes, self.stamp(page, expected)));
        let (bytes, mut damage) = match checked {
            Ok(Ok(image)) if expected == wanted.version => {
                return self.sound(image, page, true, out);
            }
            Ok(Ok(image)) => {
                let known = [Some(&image), None, None];
                match redo.and_then(|redo| redo.rebuild(known, wanted)) {
                    Some(image) => return self.sound(image, page, false, out),
                    None => (None, Damage::Corrupt),
                }
            }
            Ok(Err(Rejected { damage, image })) => (Some(image), damage),
            Err(damage) => (None, damage),
        };
        self.keep_outdated(page, &damage, bytes.as_ref());
        #[cfg(feature = "sabotage")]
        self.keep_unchecked(page, bytes.as_ref());

        // An image from beyond the log is evidence of a lost tail, and must not be redone over.
        let is_evidence = matches!(damage, Damage::Ahead { found } if found > wanted.version);
        let redone = (bytes.filter(|_| !is_evidence))
            .and_then(|bytes| self.redo_of(page)?.replay_over(bytes, wanted));
        let crash_explains = recovering && matches!(damage, Damage::Ahead { .. } | Damage::Corrupt);
        if let (Some(image), true) = (&redone, crash_explains) {
            let is_current = damage
                == Damage::Ahead {
                    found: wanted.version,
                };
            return self.sound(image.clone(), page, is_current, out);
        }

        if cut_short && matches!(damage, Damage::Blank | Damage::Corrupt) {
            damage = Damage::Truncated;
        }
        let fault = self.fault(page, expected, damage);
        match self.states.note_bad_read(page) {
            Some(true) => out.push(Event::Fault(fault.clone())),
            Some(false) => out.push(Event::Missing(page)),
            None => {}
        }
        let in_memory = || self.assemble(page).filter(|_| !is_evidence);
        let image = redone.or_else(|| Some(in_memory()?.0));
        match &image {
            Some(image) => self.heal(page, Some(image.clone()), out),
            None => self.mark_damaged(fault.clone()),
        }
        Loaded {
            page,
            image,
            fault: Some(fault),
        }
    }

    /// The disk held what it should. `image` is the current version, and may be what it held.
    fn sound(
        &mut self,
        image: VerifiedPage,
        page: PageId,
        on_disk: bool,
        out: &mut Outbox,
    ) -> Loaded {
        if self.states.is_damaged(page) {
            self.heal(page, None, out);
        }
        self.map.learn(page, &image);
        self.states.confirm(page);
        match self.backlog.take(page) {
            Some(_) if on_disk => drop(self.owed.remove(&page)),
            Some(redo) => self.backlog.put(page, redo),
            None => {}
        }
        Loaded {
            page,
            image: Some(image),
            fault: None,
        }
    }

    fn without_disk(&mut self, page: PageId) -> Loaded {
        if let Some(redo) = self.backlog.take(page) {
            self.backlog.put(page, redo);
        }
        Loaded {
            page,
            image: self.assemble(page).map(|(image, _)| image),
            fault: None,
        }
    }
}
