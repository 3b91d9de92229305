//! Answering other copies' requests for pages.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use candor_store::{Interrupt, JobId, PageId, Position, VerifiedPage};

use super::BATCH_PAGES;
use crate::context::Context;
use crate::{Message, NodeId};

const MAX_REQUESTS: usize = 128;
/// How long a request waits for this copy's replay to reach the wanted versions.
const REPLAY_PATIENCE: Duration = Duration::from_millis(100);

struct Request {
    from: NodeId,
    id: u64,
    pages: Vec<PageId>,
    through: Position,
    arrived: Duration,
    is_reading: bool,
}

#[derive(Default)]
pub(crate) struct Source {
    requests: BTreeMap<JobId, Request>,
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
    ) {
        if pages.len() > BATCH_PAGES || self.requests.len() >= MAX_REQUESTS {
            let (images, lag) = (Vec::new(), cx.pacer.lag(cx.now));
            return cx.send(from, Message::Pages { id, images, lag });
        }
        let request = Request {
            from,
            id,
            pages,
            through,
            arrived: cx.now,
            is_reading: false,
        };
        self.requests.insert(cx.new_job(), request);
    }

    /// Returns false if the job is not one of these.
    pub fn ready(&mut self, job: JobId) -> bool {
        let request = self.requests.get_mut(&job);
        request.map(|request| request.is_reading = false).is_some()
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.requests.retain(|&job, request| {
            let is_behind = cx.store.applied().position < request.through;
            if request.is_reading || (is_behind && cx.since(request.arrived) < REPLAY_PATIENCE) {
                return true;
            }
            let images = match cx.store.read_images(job, &request.pages) {
                Err(Interrupt::Wait) => {
                    request.is_reading = true;
                    return true;
                }
                Err(_) => Vec::new(),
                Ok(images) => images.into_iter().map(|image| image.map(share)).collect(),
            };
            let (id, lag) = (request.id, cx.pacer.lag(cx.now));
            cx.send(request.from, Message::Pages { id, images, lag });
            false
        });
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
