//! Getting a backlog through a slow link: a few large objects at a time, each with the time that it needs.

use std::fmt::Display;
use std::time::Duration;

use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::{Bucket, NO_ANSWER, REQUEST_TIMEOUT};
use crate::Result;
use crate::rules::BACKLOG_BYTES;

/// Of [`BACKLOG_BYTES`] or more, for each node.
const MAX_BACKLOG_UPLOADS: usize = 4;
/// From this size on, an upload's time grows with its size.
const LARGE_UPLOAD_BYTES: u64 = 256 << 10;
const MIN_UPLOAD_BYTES_A_SECOND: u64 = 16 << 10;
/// A node saves its marks more often than this.
const ANSWER_LIFETIME: Duration = Duration::from_secs(5);

pub(super) struct Link {
    backlog_uploads: Semaphore,
    answered_at: Mutex<Option<Instant>>,
    /// The last large upload failed after a long wait. A link may lose only those.
    has_timed_out: Mutex<bool>,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            backlog_uploads: Semaphore::new(MAX_BACKLOG_UPLOADS),
            answered_at: Mutex::default(),
            has_timed_out: Mutex::default(),
        }
    }
}

impl Link {
    pub fn note_answer(&self) {
        *self.answered_at.lock() = Some(Instant::now());
    }
}

impl Bucket {
    /// Whether any request has succeeded of late, and large uploads are not known to hang.
    pub(crate) fn answers(&self) -> bool {
        (self.link.answered_at.lock()).is_some_and(|it| it.elapsed() < ANSWER_LIFETIME)
            && !*self.link.has_timed_out.lock()
    }

    pub(super) fn store_for(&self, upload_bytes: u64) -> &dyn ObjectStore {
        match upload_bytes < LARGE_UPLOAD_BYTES {
            true => &*self.store,
            false => &*self.large_uploads,
        }
    }

    pub(super) async fn upload(
        &self,
        length: u64,
        put: impl Future<Output = object_store::Result<()>>,
    ) -> Result<Option<()>> {
        if length < LARGE_UPLOAD_BYTES {
            return self.request(put).await;
        }
        let _turn = match length >= BACKLOG_BYTES {
            true => Some(self.link.backlog_uploads.acquire().await),
            false => None,
        };
        let limit = REQUEST_TIMEOUT + Duration::from_secs(length / MIN_UPLOAD_BYTES_A_SECOND);
        let began = Instant::now();
        let outcome = self.request_within(limit, put).await;
        *self.link.has_timed_out.lock() = outcome.is_err() && began.elapsed() >= ANSWER_LIFETIME;
        outcome
    }

    /// For one piece of an answer, so only silence ends a download.
    pub(super) async fn await_bytes<T, E: Display>(
        &self,
        piece: impl Future<Output = std::result::Result<T, E>>,
    ) -> Result<T> {
        match timeout(REQUEST_TIMEOUT, piece).await {
            Ok(piece) => piece.map_err(|error| self.failure(error.to_string())),
            Err(_) => Err(self.failure(NO_ANSWER.to_owned())),
        }
    }
}
