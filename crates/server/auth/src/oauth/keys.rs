//! The issuer's public keys (RFC 7517), and keeping them current.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use reqwest::header::LOCATION;
use serde::Deserialize;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Warnings;

const MAX_KEY_SET_BYTES: usize = 1 << 20;
const MAX_KEYS: usize = 64;
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// So long may a key still be taken after the issuer has withdrawn it.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// While the keys cannot be had.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// However many tokens name unknown keys.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);

pub struct Key {
    pub id: Option<String>,
    /// The one algorithm that it is for, if the issuer says.
    pub algorithm: Option<String>,
    pub decoding: DecodingKey,
}

#[derive(Clone, Default)]
struct Known {
    /// From the last fetch that worked, so that logins outlast an outage of the issuer.
    keys: Arc<Vec<Key>>,
    /// When the last fetch began, and whether it worked.
    fetched: Option<(Instant, bool)>,
    /// Why it failed.
    failure: Option<String>,
}

#[derive(Clone)]
pub struct Keys {
    known: watch::Receiver<Known>,
    are_wanted: Arc<Notify>,
}

pub enum Source {
    Url(reqwest::Client, String),
    File(std::path::PathBuf),
}

/// Passes over keys that are of no use here, since a set may have kinds that we do not know.
pub fn parse(bytes: &[u8]) -> Result<Vec<Key>, String> {
    #[derive(Deserialize)]
    struct Set {
        keys: Vec<serde_json::Value>,
    }

    let key = |value: &serde_json::Value| {
        let jwk = Jwk::deserialize(value).ok()?;
        let decoding = DecodingKey::from_jwk(&jwk).ok()?;
        let signs = matches!(
            jwk.common.public_key_use,
            None | Some(PublicKeyUse::Signature)
        );
        (signs && decoding.family() != AlgorithmFamily::Hmac).then(|| Key {
            id: jwk.common.key_id,
            algorithm: value["alg"].as_str().map(String::from),
            decoding,
        })
    };
    let set: Set = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
    Ok(set.keys.iter().filter_map(key).take(MAX_KEYS).collect())
}

impl Keys {
    pub(super) fn follow(source: Source) -> Self {
        let ((sender, known), are_wanted) = (watch::channel(Known::default()), Arc::default());
        tokio::spawn(keep_current(source, sender, Arc::clone(&are_wanted)));
        Self { known, are_wanted }
    }

    pub(super) fn current(&self) -> Arc<Vec<Key>> {
        self.known.borrow().keys.clone()
    }

    /// What an operator must know after the last fetch, as a sentence.
    pub fn problem(&self) -> Option<String> {
        let known = self.known.borrow();
        known.fetched?;
        let effect = match known.keys.len() {
            0 => "No token is taken",
            _ => "Those from before stay in use",
        };
        match &known.failure {
            Some(why) => Some(format!(
                "The OAuth issuer's keys cannot be had: {why}. {effect}."
            )),
            None if known.keys.is_empty() => Some(format!(
                "The OAuth issuer has no key of a kind that Candor can use. {effect}."
            )),
            None => None,
        }
    }

    /// The same, after a new fetch.
    pub async fn check(&self) -> Option<String> {
        self.fresh().await;
        self.problem()
    }

    /// As the issuer has them now. `None` if it does not say.
    pub(super) async fn fresh(&self) -> Option<Arc<Vec<Key>>> {
        let (asked, mut known) = (Instant::now(), self.known.clone());
        self.are_wanted.notify_one();
        let is_later = |it: &Known| it.fetched.is_some_and(|(began, _)| began >= asked);
        let known = known.wait_for(is_later).await.ok()?;
        known.fetched?.1.then(|| known.keys.clone())
    }
}

async fn keep_current(source: Source, known: watch::Sender<Known>, are_wanted: Arc<Notify>) {
    let warnings = Warnings::default();
    while !known.is_closed() {
        let began = Instant::now();
        let fetched = timeout(FETCH_TIMEOUT, source.fetch()).await;
        let keys = (fetched.unwrap_or(Err("no answer in time".into())))
            .and_then(|it| parse(&it).map_err(|why| format!("that is no JWK set ({why})")));
        if let Err(error) = &keys
            && warnings.is_due()
        {
            tracing::warn!(
                error,
                "cannot get the OAuth issuer's keys; keeping those known"
            );
        }
        let pause = if keys.is_ok() {
            REFRESH_INTERVAL
        } else {
            RETRY_INTERVAL
        };
        known.send_modify(|known| {
            known.failure = keys.as_ref().err().cloned();
            known.fetched = Some((began, keys.is_ok()));
            if let Ok(keys) = keys {
                known.keys = Arc::new(keys);
            }
        });
        let _ = timeout(pause, are_wanted.notified()).await;
        sleep_until(began + MIN_FETCH_INTERVAL).await;
    }
}

impl Source {
    async fn fetch(&self) -> Result<Vec<u8>, String> {
        let (client, url) = match self {
            Self::Url(client, url) => (client, url),
            Self::File(path) => {
                let path = path.clone();
                let read = tokio::task::spawn_blocking(move || candor_text::read_settings(&path));
                let text = read.await.unwrap_or_else(|error| Err(error.into()));
                return text.map(Vec::from).map_err(|it| it.to_string());
            }
        };
        let explain = |error: reqwest::Error| {
            let causes = std::iter::successors(Some(&error as &dyn Error), |&it| it.source());
            Vec::from_iter(causes.map(ToString::to_string)).join(": ")
        };
        let response = client.get(url).send().await.map_err(explain)?;
        if response.status().is_redirection() {
            let target = response
                .headers()
                .get(LOCATION)
                .and_then(|it| it.to_str().ok());
            let target = target.unwrap_or("another address");
            return Err(format!(
                "keys_url redirects to {target}, and redirects are not followed, so give the final address"
            ));
        }
        let (mut response, mut bytes) = (response.error_for_status().map_err(explain)?, Vec::new());
        while let Some(chunk) = response.chunk().await.map_err(explain)? {
            bytes.extend(chunk);
            if bytes.len() > MAX_KEY_SET_BYTES {
                return Err("the key set is too large".into());
            }
        }
        Ok(bytes)
    }
}
