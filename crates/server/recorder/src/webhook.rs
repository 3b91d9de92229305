//! Posts events in batches, in their order, and repeats a batch until it is taken.

use std::time::Duration;

use bytes::Bytes;
use candor_events::Queue;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, StatusCode, redirect};
use ring::hmac;
use tokio::runtime::Handle;

use super::{GATHERING_TIME, IDLE_WAKE_INTERVAL, WebhookSettings};

/// A request ends with the line that passes this. Web servers commonly take 1 MiB.
const REQUEST_BYTES: usize = 512 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(250);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(8);

pub(super) struct Webhook {
    client: Client,
    url: String,
    key: Option<hmac::Key>,
    runtime: Handle,
}

impl Webhook {
    pub fn new(settings: &WebhookSettings) -> anyhow::Result<Self> {
        let tls =
            candor_tls::verifying_client(settings.ca.as_deref().or(candor_tls::system_cas()))?;
        let client = Client::builder()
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
        })
    }

    pub fn send_from(&self, queue: &Queue) {
        queue.wait(IDLE_WAKE_INTERVAL, GATHERING_TIME);
        let mut rest = Bytes::from(queue.take().text);
        while !rest.is_empty() {
            let beyond = rest
                .get(REQUEST_BYTES..)
                .and_then(|it| memchr::memchr(b'\n', it));
            let body = rest.split_to(beyond.map_or(rest.len(), |it| REQUEST_BYTES + it + 1));
            let events = memchr::memchr_iter(b'\n', &body).count() as u64;
            queue.settle(events, self.send_until_answered(&body));
        }
    }

    /// False if the server objects to this very batch, which must not hold up the later ones.
    fn send_until_answered(&self, body: &Bytes) -> bool {
        let mut pause = FIRST_RETRY_PAUSE;
        loop {
            let problem = match self.post(body) {
                Ok(status) if status.is_success() => return true,
                Ok(
                    StatusCode::BAD_REQUEST
                    | StatusCode::PAYLOAD_TOO_LARGE
                    | StatusCode::UNPROCESSABLE_ENTITY,
                ) => return false,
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

    fn post(&self, body: &Bytes) -> anyhow::Result<StatusCode> {
        let mut request = self
            .client
            .post(&self.url)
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
