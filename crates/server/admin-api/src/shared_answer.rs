//! One answer for all who ask at about the same time, where making it asks every node.

use std::time::{Duration, Instant};

use axum::body::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::Serialize;

use crate::routes::Encoded;

/// Up to this many nodes, a survey is cheap enough to take one for each caller.
const MAX_NODES_UNSHARED: usize = 16;
/// However many poll a node, it then asks for at most 200 reports a second for each kind of answer.
const MAX_AGE_PER_NODE: Duration = Duration::from_millis(5);

/// How long before a request the making of its answer may have begun.
pub fn max_status_age(nodes: usize) -> Duration {
    match nodes {
        ..=MAX_NODES_UNSHARED => Duration::ZERO,
        _ => MAX_AGE_PER_NODE * nodes as u32,
    }
}

type Body = Shared<BoxFuture<'static, Bytes>>;

/// The latest answer, which may still be in the making, and when that began.
#[derive(Default)]
pub(crate) struct SharedAnswer(Mutex<Option<(Instant, Body)>>);

impl SharedAnswer {
    /// `make` is dropped unused if a recent enough answer exists.
    pub async fn json<T: Serialize>(
        &self,
        nodes: usize,
        make: impl Future<Output = T> + Send + 'static,
    ) -> Encoded<T> {
        Encoded::from_json(self.body(max_status_age(nodes), make).await)
    }

    fn body<T: Serialize>(
        &self,
        max_age: Duration,
        make: impl Future<Output = T> + Send + 'static,
    ) -> Body {
        let mut latest = self.0.lock();
        latest.take_if(|(begun, _)| begun.elapsed() >= max_age);
        let encoded = make.map(|it| serde_json::to_vec(&it).expect("it is plain data").into());
        let (_, body) = latest.get_or_insert_with(|| (Instant::now(), encoded.boxed().shared()));
        body.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn callers_share_an_answer_until_it_is_too_old() {
        let shared = SharedAnswer::default();
        let first = shared.body(Duration::MAX, async { 1 });
        assert_eq!(shared.body(Duration::MAX, async { 2 }).await, "1");
        assert_eq!(shared.body(Duration::ZERO, async { 3 }).await, "3");
        assert_eq!(first.await, "1");
    }
}
