//! Posts events in batches, in their order, and repeats a batch until it is taken.
//!
//! A batch that the server refuses is sent again in smaller ones, since its size or one of its events may be the reason.
//!
//! A 403 for one event has two meanings. If the server's secret is wrong, it refuses all events, and they must wait.
//! If a firewall objects to that one, the others must not. A request that the server should take tells which it is.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::{Buf, Bytes};
use candor_events::Queue;
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Client, StatusCode, redirect};
use ring::hmac;
use tokio::runtime::Handle;

use super::{GATHERING_TIME, IDLE_WAKE_INTERVAL, WebhookSettings};

/// Unless one event is longer. Web frameworks and firewalls commonly take 100 kB.
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// After a refusal, requests double in size again each time that so many have been taken.
const REQUESTS_BEFORE_GROWING: u32 = 16;
/// Web firewalls refuse a request that has none.
const USER_AGENT: &str = concat!("candor/", env!("CARGO_PKG_VERSION"));
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(250);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(8);

pub(super) struct Webhook {
    client: Client,
    url: String,
    key: Option<hmac::Key>,
    runtime: Handle,
    request_bytes: Cell<usize>,
    requests_taken: Cell<u32>,
    /// The last event that the server took. Empty before the first.
    last_taken: RefCell<Bytes>,
}

impl Webhook {
    pub fn new(settings: &WebhookSettings) -> anyhow::Result<Self> {
        let tls =
            candor_tls::verifying_client(settings.ca.as_deref().or(candor_tls::system_cas()))?;
        let client = Client::builder()
            .user_agent(USER_AGENT)
            .redirect(redirect::Policy::none())
            .no_proxy();
        Ok(Self {
            client: client
                .timeout(REQUEST_TIMEOUT)
                .tls_backend_preconfigured(tls)
                .build()?,
            url: settings.url.clone(),
            key: (settings.secret.as_ref())
                .map(|it| hmac::Key::new(hmac::HMAC_SHA256, it.as_bytes())),
            runtime: Handle::current(),
            request_bytes: MAX_REQUEST_BYTES.into(),
            requests_taken: 0.into(),
            last_taken: RefCell::default(),
        })
    }

    pub fn send_from(&self, queue: &Queue) {
        queue.wait(IDLE_WAKE_INTERVAL, GATHERING_TIME);
        let mut rest = Bytes::from(queue.take().text);
        while !rest.is_empty() {
            let body = rest.slice(..whole_lines(&rest, self.request_bytes.get()));
            let events = memchr::memchr_iter(b'\n', &body).count() as u64;
            let is_taken = self.send_until_answered(&body, events > 1);
            if is_taken {
                self.note_taken(&body);
            } else if events > 1 {
                self.request_bytes.set(body.len() / 2);
                self.requests_taken.set(0);
                continue;
            }
            queue.settle(events, is_taken);
            rest.advance(body.len());
        }
    }

    fn note_taken(&self, body: &[u8]) {
        let earlier_end = memchr::memrchr(b'\n', &body[..body.len() - 1]);
        let last = &body[earlier_end.map_or(0, |it| it + 1)..];
        self.last_taken.replace(Bytes::copy_from_slice(last));
        let taken = (self.requests_taken.get() + 1) % REQUESTS_BEFORE_GROWING;
        self.requests_taken.set(taken);
        if taken == 0 {
            (self.request_bytes).set(MAX_REQUEST_BYTES.min(2 * self.request_bytes.get()));
        }
    }

    /// False if the server objects to this very batch, which must not hold up the later ones.
    fn send_until_answered(&self, body: &Bytes, can_be_split: bool) -> bool {
        let mut pause = FIRST_RETRY_PAUSE;
        loop {
            let mut answer = self.post(body);
            let is_forbidden = |it: &anyhow::Result<_>| matches!(it, Ok(StatusCode::FORBIDDEN));
            // It is sent once more, since the secret may have been mended just before the other request.
            if is_forbidden(&answer) && !can_be_split && self.takes_other_requests() {
                answer = self.post(body);
                if is_forbidden(&answer) {
                    tracing::warn!("the webhook forbids one event and takes others; it is dropped");
                    return false;
                }
            }
            let problem = match answer {
                Ok(status) if status.is_success() => return true,
                Ok(
                    StatusCode::BAD_REQUEST
                    | StatusCode::PAYLOAD_TOO_LARGE
                    | StatusCode::UNPROCESSABLE_ENTITY,
                ) => return false,
                // Some firewalls answer so for a long body.
                Ok(StatusCode::FORBIDDEN) if can_be_split => return false,
                Ok(status) => status.to_string(),
                Err(error) => format!("{error:#}"),
            };
            if pause == FIRST_RETRY_PAUSE {
                tracing::warn!(
                    problem,
                    "the webhook takes no events; trying on. Mail is not affected"
                );
            }
            std::thread::sleep(pause);
            pause = MAX_RETRY_PAUSE.min(2 * pause);
        }
    }

    /// It repeats an event, which every receiver must bear.
    fn takes_other_requests(&self) -> bool {
        (self.post(&self.last_taken.borrow())).is_ok_and(|it| it.is_success())
    }

    fn post(&self, body: &Bytes) -> anyhow::Result<StatusCode> {
        let mut request = self
            .client
            .post(&self.url)
            // The library leaves it out for an empty body, and many servers insist on it.
            .header(CONTENT_LENGTH, body.len())
            .header(CONTENT_TYPE, "application/x-ndjson");
        if let Some(key) = &self.key {
            let signature = format!("sha256={}", hex::encode(hmac::sign(key, body)));
            request = request.header("x-candor-signature", signature);
        }
        let request = request.body(body.clone());
        // As a task, which ends quietly if the runtime does.
        let sent = self.runtime.spawn(async {
            let mut response = request.send().await?;
            // Reading it to its end keeps the connection.
            while let Ok(Some(_)) = response.chunk().await {}
            reqwest::Result::Ok(response.status())
        });
        // The URL may hold a secret.
        Ok(self
            .runtime
            .block_on(sent)?
            .map_err(reqwest::Error::without_url)?)
    }
}

/// The length of as many lines as fit in `most_bytes`, or else of the first.
fn whole_lines(text: &[u8], most_bytes: usize) -> usize {
    let fitting = memchr::memrchr(b'\n', &text[..most_bytes.min(text.len())]);
    let end = fitting.or_else(|| memchr::memchr(b'\n', text));
    end.map_or(text.len(), |it| it + 1)
}
