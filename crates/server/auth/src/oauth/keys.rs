//! The issuer's public keys (RFC 7517), and keeping them current.

use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use serde::Deserialize;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Warnings;

const MAX_KEY_SET_BYTES: usize = 1 << 20;
const MAX_KEYS: usize = 64;
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// So long may a key still be taken after the issuer has withdrawn it.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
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
}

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
    pub fn follow(source: Source) -> Self {
        let ((sender, known), are_wanted) = (watch::channel(Known::default()), Arc::default());
        tokio::spawn(keep_current(source, sender, Arc::clone(&are_wanted)));
        Self { known, are_wanted }
    }

    pub fn current(&self) -> Arc<Vec<Key>> {
        self.known.borrow().keys.clone()
    }

    /// As the issuer has them now. `None` if it does not say.
    pub async fn fresh(&self) -> Option<Arc<Vec<Key>>> {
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
        let keys = (fetched.unwrap_or(Err("no answer in time".into()))).and_then(|it| parse(&it));
        if let Err(error) = &keys
            && warnings.is_due()
        {
            tracing::warn!(
                error,
                "cannot get the OAuth issuer's keys; keeping those known"
            );
        }
        known.send_modify(|known| {
            known.fetched = Some((began, keys.is_ok()));
            if let Ok(keys) = keys {
                known.keys = Arc::new(keys);
            }
        });
        let _ = timeout(REFRESH_INTERVAL, are_wanted.notified()).await;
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
        let explain = |error: reqwest::Error| format!("{error:?}");
        let response = client.get(url).send().await.map_err(explain)?;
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
