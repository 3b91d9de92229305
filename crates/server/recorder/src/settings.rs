//! `[events]` in a node's config.

use std::path::{Path, PathBuf};

use candor_events::KINDS;
use reqwest::Url;
use serde::{Deserialize, Serialize};

const MAX_HISTORY_MIB: u64 = 16 << 10;
const MAX_HISTORY_DAYS: u64 = 3650;
const MAX_SAVE_INTERVAL_SECONDS: u64 = 86_400;
const MIN_SECRET_BYTES: usize = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Writes each event to the node's log, as a line of JSON. On by default.
    pub log: bool,
    /// The most that the history takes of the data folder, up to 16384, and never over 1% of its
    /// disk. 0 keeps none. By default 1024.
    pub history_mib: u64,
    /// No event stays in the history for longer. By default 30.
    pub history_days: u64,
    /// How often the days of users' logins are saved with their accounts. By default 300.
    pub save_logins_every_seconds: u64,
    /// Sends events to a web server.
    pub webhook: Option<WebhookSettings>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookSettings {
    /// An `https://` URL, or an `http://` one on this host.
    pub url: String,
    /// The key of each request's `X-Candor-Signature`. At least 16 characters.
    pub secret: Option<String>,
    /// The kinds of event to send. Without it, all.
    pub events: Option<Vec<String>>,
    /// The CA of the server's certificate. Without it, the system's.
    pub ca: Option<PathBuf>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            log: true,
            history_mib: 1024,
            history_days: 30,
            save_logins_every_seconds: 300,
            webhook: None,
        }
    }
}

impl Settings {
    /// Relative paths start at `folder`.
    pub fn checked(mut self, folder: &Path) -> Result<Self, String> {
        if self.history_mib > MAX_HISTORY_MIB {
            return Err(format!("history_mib is from 0 to {MAX_HISTORY_MIB}"));
        }
        if !(1..=MAX_HISTORY_DAYS).contains(&self.history_days) {
            return Err(format!("history_days is from 1 to {MAX_HISTORY_DAYS}"));
        }
        if !(1..=MAX_SAVE_INTERVAL_SECONDS).contains(&self.save_logins_every_seconds) {
            return Err(format!(
                "save_logins_every_seconds is from 1 to {MAX_SAVE_INTERVAL_SECONDS}"
            ));
        }
        if let Some(webhook) = &mut self.webhook {
            webhook
                .check()
                .map_err(|why| format!("[events.webhook]: {why}"))?;
            webhook.ca = webhook.ca.take().map(|it| folder.join(it));
        }
        Ok(self)
    }
}

impl WebhookSettings {
    fn check(&self) -> Result<(), String> {
        let url = Url::parse(&self.url).map_err(|why| format!("url: {why}"))?;
        let is_local = matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"));
        if url.scheme() != "https" && !(url.scheme() == "http" && is_local) {
            return Err("url must begin with https://, unless its host is localhost".into());
        }
        if self
            .secret
            .as_ref()
            .is_some_and(|it| it.len() < MIN_SECRET_BYTES)
        {
            return Err(format!(
                "secret needs {MIN_SECRET_BYTES} characters or more"
            ));
        }
        match self
            .events
            .iter()
            .flatten()
            .find(|it| !KINDS.contains(&it.as_str()))
        {
            Some(other) => Err(format!("{other:?} is none of {}", KINDS.join(", "))),
            None => Ok(()),
        }
    }
}
