//! `GET /metrics`: this node alone, since Prometheus asks every node.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderName;
use axum::http::header::CONTENT_TYPE;
use tokio::time::{Duration, Instant};

use crate::Shared;
use crate::metrics::make_text;

const REST_PER_WORK: u32 = 9;
const MAX_REST: Duration = Duration::from_secs(1);
const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The last text, when its making began, and when the next one's may.
#[derive(Default)]
pub(crate) struct LastScrape(tokio::sync::Mutex<Option<(String, Instant, Instant)>>);

/// It needs no token, so a flood of them must not take a thread from the mail. Those that wait
/// together share one text, and none gets a text from before it asked.
pub(crate) async fn scrape(
    State(admin): Shared,
    Extension(last): Extension<Arc<LastScrape>>,
) -> ([(HeaderName, &'static str); 1], String) {
    let (asked, mut last) = (Instant::now(), last.0.lock().await);
    match &*last {
        Some((text, began, _)) if *began > asked => {
            return ([(CONTENT_TYPE, FORMAT)], text.clone());
        }
        Some((.., rested)) => tokio::time::sleep_until(*rested).await,
        None => {}
    }
    let (began, text) = (Instant::now(), make_text(&admin).await);
    let rest = (REST_PER_WORK * began.elapsed()).min(MAX_REST);
    *last = Some((text.clone(), began, Instant::now() + rest));
    ([(CONTENT_TYPE, FORMAT)], text)
}
