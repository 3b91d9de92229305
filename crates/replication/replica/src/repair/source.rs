//! Answering other copies' requests for pages.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use candor_disk::Buffer;
use candor_store::{EpochId, Interrupt, JobId, PageId, Position, ReadId, VerifiedPage};

use super::{BATCH_PAGES, Fetcher};
use crate::context::Context;
use crate::message::Pages;
use crate::{Message, NodeId};

const MAX_REQUESTS: usize = 128;
/// How long a request waits for this copy's replay to reach the wanted versions.
const REPLAY_TIMEOUT: Duration = Duration::from_millis(100);
const LINK_UP_TIMEOUT: Duration = Duration::from_secs(1);

type Rebuilt = Vec<(PageId, Buffer)>;

struct Request {
    from: NodeId,
    id: u64,
    pages: Vec<PageId>,
    through: Position,
    epochs: Vec<EpochId>,
    arrived: Duration,
    has_begun: bool,
    is_reading: bool,
}

#[derive(Default)]
pub(crate) struct Source {
    requests: BTreeMap<JobId, Request>,
    /// With the images that the disk had.
    rebuilding: BTreeMap<ReadId, (Request, Vec<Option<Bytes>>)>,
}

impl Source {
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn asked(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: u64,
        pages: Vec<PageId>,
        through: Position,
        epochs: Vec<EpochId>,
    ) {
        if pages.len() > BATCH_PAGES || self.requests.len() + self.rebuilding.len() >= MAX_REQUESTS
        {
            let busy = Pages {
                id,
                ..Pages::default()
            };
            return cx.send(from, Message::Pages(busy));
        }
        let request = Request {
            from,
            id,
            pages,
            through,
            epochs,
            arrived: cx.now,
            has_begun: false,
            is_reading: false,
        };
        self.requests.insert(cx.new_job(), request);
    }

    /// Returns false if the job is not one of these.
    pub fn ready(&mut self, job: JobId) -> bool {
        let request = self.requests.get_mut(&job);
        request.map(|request| request.is_reading = false).is_some()
    }

    /// Returns the images, unless they were for one of these requests.
    pub fn rebuilt(
        &mut self,
        cx: &mut Context,
        fetcher: &Fetcher,
        id: ReadId,
        rebuilt: Rebuilt,
    ) -> Option<Rebuilt> {
        let Some((request, mut images)) = self.rebuilding.remove(&id) else {
            return Some(rebuilt);
        };
        for (page, image) in rebuilt {
            if let Some(index) = request.pages.iter().position(|&asked| asked == page) {
                images[index] = Some(Bytes::from_owner(image));
            }
        }
        request.answer(cx, fetcher, images);
        None
    }

    pub fn advance(&mut self, cx: &mut Context, fetcher: &Fetcher) {
        let mut read = Vec::new();
        for (&job, request) in &mut self.requests {
            let is_behind = cx.store.applied().position < request.through;
            // A link comes up at each end in its own time, and an answer sent before that is lost.
            let is_unlinked = !cx.up.contains(&request.from);
            let waited = cx.since(request.arrived);
            if request.is_reading
                || (is_behind && waited < REPLAY_TIMEOUT)
                || (is_unlinked && waited < LINK_UP_TIMEOUT)
            {
                continue;
            }
            if !std::mem::replace(&mut request.has_begun, true) {
                cx.store.load_past_cache(&request.pages);
            }
            match cx.store.read_images(job, &request.pages) {
                Err(Interrupt::Wait) => request.is_reading = true,
                images => read.push((job, images.unwrap_or_default())),
            }
        }
        for (job, images) in read {
            let request = self.requests.remove(&job).expect("it was just read");
            let images: Vec<_> = images.into_iter().map(|image| image.map(share)).collect();
            // A page that this disk does not take is bad again before anybody asks a second time.
            let store = &cx.store;
            let is_only_in_log = |page: &&PageId| {
                store.damage(**page).is_some()
                    && store.rejected().contains(page.0)
                    && store.may_rebuild(**page)
            };
            let pages = request
                .pages
                .iter()
                .take(images.len())
                .filter(is_only_in_log);
            let pages: Vec<_> = pages.map(|&page| (page, None)).collect();
            if pages.is_empty() || !cx.pacer.settings().log_rebuilds {
                request.answer(cx, fetcher, images);
            } else {
                let id = ReadId(cx.next_id());
                cx.store.rebuild(id, pages, usize::MAX);
                self.rebuilding.insert(id, (request, images));
            }
        }
    }
}

impl Request {
    fn answer(self, cx: &mut Context, fetcher: &Fetcher, images: Vec<Option<Bytes>>) {
        let (mut undecided, is_behind) = (self.pages, cx.store.applied().position < self.through);
        undecided.retain(|&page| fetcher.may_yet_get(cx, page, is_behind));
        let answer = Pages {
            id: self.id,
            images,
            undecided,
            lag: cx.pacer.lag(cx.now),
            proven_end: cx.store.proven_end(&self.epochs),
        };
        cx.send(self.from, Message::Pages(answer));
    }
}

fn share(page: VerifiedPage) -> Bytes {
    struct Shared(VerifiedPage);
    impl AsRef<[u8]> for Shared {
        fn as_ref(&self) -> &[u8] {
            self.0.image()
        }
    }
    Bytes::from_owner(Shared(page))
}
