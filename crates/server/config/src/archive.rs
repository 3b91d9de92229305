//! `[archive]`: where log and pages are archived, and for how long.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use candor_archive::{Bucket, Description, History, Key, Settings};
use serde::Deserialize;
use toml::Value;

use super::{Cluster, MIB};

const DAY_SECONDS: u64 = 24 * 3600;

#[derive(Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Archive {
    /// `file:///folder` or `s3://bucket/prefix`.
    pub url: String,
    /// Has the 64 hexadecimal digits that encrypt the archive.
    pub key_file: Option<PathBuf>,
    /// `candor dev` sets it when it is given no key.
    // Leaves no key to lose. Off, since whoever can read the archive then reads all mail. Turn it
    // on for trials. It saves no work, since a key that everybody knows is used instead
    // (journal/archive.md, "Encryption"); nothing was measured.
    pub unencrypted: bool,
    /// How far back a restore can go. By default 30.
    pub keep_days: u16,
    /// How often log is uploaded. By default 5.
    pub log_every_seconds: u16,
    /// How often changed pages are uploaded. By default 24.
    pub page_set_every_hours: u16,
    /// Or after so much log, if that comes first. By default 2048.
    pub page_set_after_mib: u32,
    /// The rate of a page set's upload, and of scrubbing. By default 64.
    pub mib_per_second: u32,
    /// How often all of the archive is read back. By default 30.
    pub scrub_every_days: u16,
}

#[derive(Default, clap::Args)]
pub struct ArchiveOptions {
    /// Archive all mail to file:///folder or s3://bucket/prefix
    #[arg(long, value_name = "URL", value_parser = check_archive_url)]
    pub archive: Option<String>,
    /// A file with 64 hexadecimal digits, which encrypt the archive
    #[arg(long, value_name = "FILE", env = "CANDOR_ARCHIVE_KEY_FILE")]
    pub archive_key: Option<PathBuf>,
}

impl ArchiveOptions {
    pub fn table(&self) -> anyhow::Result<Option<Archive>> {
        let Some(url) = self.archive.clone() else {
            return Ok(None);
        };
        read_archive_key(self.archive_key.as_deref())?;
        Ok(Some(Archive {
            url,
            key_file: self
                .archive_key
                .as_ref()
                .map(std::path::absolute)
                .transpose()?,
            unencrypted: self.archive_key.is_none(),
            ..Archive::default()
        }))
    }
}

impl Default for Archive {
    fn default() -> Self {
        let usual = Settings::default();
        Self {
            url: String::new(),
            key_file: None,
            unencrypted: false,
            keep_days: (usual.keep.as_secs() / DAY_SECONDS) as u16,
            log_every_seconds: usual.log_every.as_secs() as u16,
            page_set_every_hours: (usual.page_set_every.as_secs() / 3600) as u16,
            page_set_after_mib: (usual.page_set_after_bytes / MIB) as u32,
            mib_per_second: (usual.bytes_a_second / MIB) as u32,
            scrub_every_days: (usual.scrub_every.as_secs() / DAY_SECONDS) as u16,
        }
    }
}

/// Without a file, the key that everybody knows.
pub fn read_archive_key(file: Option<&Path>) -> anyhow::Result<Key> {
    let Some(file) = file else {
        return Ok(Key::NONE);
    };
    let text = candor_text::read_settings(file)
        .with_context(|| format!("cannot read the archive's key from {}", file.display()))?;
    let mut key = Key::NONE;
    let decoded = hex::decode_to_slice(text.trim(), &mut key.0).ok();
    decoded.filter(|()| key != Key::NONE).with_context(|| {
        format!(
            "{} holds no archive key: expected 64 random hexadecimal digits, as \
             `openssl rand -hex 32` prints them",
            file.display()
        )
    })?;
    Ok(key)
}

pub fn check_archive_url(url: &str) -> Result<String, String> {
    let opened = Bucket::open(url).map_err(|error| error.to_string());
    opened.map(|_| url.to_owned())
}

impl Archive {
    /// A relative path starts at `folder`.
    pub(super) fn check(&self, folder: &Path) -> Result<Self, String> {
        check_archive_url(&self.url)?;
        if self.key_file.is_some() == self.unencrypted {
            return Err("[archive] needs a key_file, and cannot have one if unencrypted".into());
        }
        let periods = [
            self.keep_days,
            self.log_every_seconds,
            self.page_set_every_hours,
            self.scrub_every_days,
        ];
        if periods.contains(&0) || self.page_set_after_mib == 0 || self.mib_per_second == 0 {
            return Err("each number in [archive] must be at least 1".into());
        }
        Ok(Self {
            key_file: self.key_file.as_ref().map(|file| folder.join(file)),
            ..self.clone()
        })
    }

    pub fn settings(&self) -> Settings {
        let times = |number: u16, seconds: u64| Duration::from_secs(u64::from(number) * seconds);
        Settings {
            log_every: times(self.log_every_seconds, 1),
            page_set_every: times(self.page_set_every_hours, 3600),
            page_set_after_bytes: u64::from(self.page_set_after_mib) * MIB,
            bytes_a_second: u64::from(self.mib_per_second) * MIB,
            keep: times(self.keep_days, DAY_SECONDS),
            scrub_every: times(self.scrub_every_days, DAY_SECONDS),
        }
    }

    /// Makes no request.
    pub fn history(&self, cluster: &Cluster) -> anyhow::Result<History> {
        let layout = cluster.layout();
        let fingerprint = |secret: &[u8; 32]| {
            let derived = blake3::derive_key("candor archive owner 1", secret);
            derived.first_chunk().copied()
        };
        let description = Description {
            owner: fingerprint(&cluster.keys.peer_secret),
            cluster_id: layout.cluster_id,
            storage_secret: cluster.keys.storage_secret,
            nodes: layout.nodes.len() as u32,
            databases: layout.databases,
            log_bytes: layout.log_bytes,
        };
        let key = read_archive_key(self.key_file.as_deref())?;
        let history = History::new(Bucket::open(&self.url)?, key, description);
        let others = cluster.link_keys.other_peer_secrets.iter();
        history.accept_secrets(others.filter_map(fingerprint).collect());
        Ok(history)
    }

    pub(super) fn to_toml(&self) -> String {
        let Self {
            keep_days,
            log_every_seconds,
            page_set_every_hours,
            page_set_after_mib,
            mib_per_second,
            scrub_every_days,
            ..
        } = self;
        let key = match &self.key_file {
            Some(file) => format!("key_file = {}", Value::from(&*file.to_string_lossy())),
            None => "unencrypted = true".to_owned(),
        };
        format!(
            "
[archive]
# S3's endpoint, region and credentials come from the AWS_ variables of the environment.
url = {url}
# Nothing can be restored without the key. Keep a copy far from the cluster.
{key}
keep_days = {keep_days}
log_every_seconds = {log_every_seconds}
# Changed pages are uploaded after this long, or after this much log.
page_set_every_hours = {page_set_every_hours}
page_set_after_mib = {page_set_after_mib}
# For each page set, and for reading the archive back.
mib_per_second = {mib_per_second}
scrub_every_days = {scrub_every_days}
",
            url = Value::from(self.url.as_str())
        )
    }
}
