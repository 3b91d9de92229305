//! `[cold]`: where large, old bodies go, and when.

use std::time::Duration;

use candor_cold::Settings;
use serde::{Deserialize, Serialize};

use super::{Archive, MIB, check_archive_url, check_site_name};

const DAY_SECONDS: u64 = 24 * 3600;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cold {
    /// The cold store: `file:///folder` or `s3://bucket/prefix`, on another system than the archive.
    // Lets the same page files hold over four times the mail. Off, since it needs a second store,
    // and old mail then takes longer to open. Turn it on when flash is the larger bill
    // (journal/cold-mail.md).
    pub url: Option<String>,
    /// The site that the cold store is in.
    pub site: Option<String>,
    /// The site that the archive is in.
    pub archive_site: Option<String>,
    /// The age at which a large message is uploaded. By default 30 days.
    pub after_seconds: u64,
    /// From then until it is read back and its pages are freed. By default a day, which outlasts a store's cache.
    pub settle_seconds: u64,
    /// How often every object is read from both holders. By default 30.
    pub check_every_days: u16,
    /// This node's rate of cooling and checking. By default 100.
    pub mib_per_second: u32,
    /// The URLs of stores that are only read: a holder that is being replaced, or the archive that the cluster was restored from.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<String>,
}

#[derive(Default, clap::Args)]
pub struct ColdOptions {
    /// Keep large, old bodies in this store and in the archive: file:///folder or s3://bucket/prefix
    #[arg(long, value_name = "URL", value_parser = check_archive_url, requires = "archive")]
    cold: Option<String>,
    /// The age at which a message is uploaded [default: 30 days]
    #[arg(long, value_name = "SECONDS", requires = "cold")]
    cold_after: Option<u64>,
    /// The time from then until it is read back, and its pages are freed [default: a day]
    #[arg(long, value_name = "SECONDS", requires = "cold")]
    cold_settle: Option<u64>,
    /// The site that the cold store is in
    #[arg(long, value_name = "SITE", requires = "cold")]
    cold_site: Option<String>,
    /// The site that the archive is in
    #[arg(long, value_name = "SITE", requires = "cold")]
    archive_site: Option<String>,
}

impl ColdOptions {
    /// `former` is the archive that the cluster was restored from, if that has cold mail.
    pub fn table(
        &self,
        archive: Option<&Archive>,
        former: Option<String>,
    ) -> anyhow::Result<Option<Cold>> {
        if self.cold.is_none() && former.is_none() {
            return Ok(None);
        }
        let usual = Cold::default();
        let table = Cold {
            url: self.cold.clone(),
            site: self.cold_site.clone(),
            archive_site: self.archive_site.clone(),
            after_seconds: self.cold_after.unwrap_or(usual.after_seconds),
            settle_seconds: self.cold_settle.unwrap_or(usual.settle_seconds),
            former: former.into_iter().collect(),
            ..usual
        };
        table.check(archive).map(Some).map_err(anyhow::Error::msg)
    }
}

impl Default for Cold {
    fn default() -> Self {
        let usual = Settings::default();
        Self {
            url: None,
            site: None,
            archive_site: None,
            after_seconds: usual.after.as_secs(),
            settle_seconds: usual.settle.as_secs(),
            check_every_days: (usual.check_every.as_secs() / DAY_SECONDS) as u16,
            mib_per_second: (usual.bytes_a_second / MIB) as u32,
            former: Vec::new(),
        }
    }
}

impl Cold {
    pub(super) fn check(&self, archive: Option<&Archive>) -> Result<Self, String> {
        for url in self.url.iter().chain(&self.former) {
            check_archive_url(url)?;
        }
        for site in self.site.iter().chain(&self.archive_site) {
            check_site_name(site)?;
        }
        let within = |inner: &str, outer: &str| {
            format!("{inner}/").starts_with(&format!("{}/", outer.trim_end_matches('/')))
        };
        let problem = match (&self.url, archive) {
            (None, _) if self.former.is_empty() => "[cold] needs a url, or former holders",
            (Some(_), None) => {
                "a cold store needs an archive, which is the second holder of each object"
            }
            (Some(url), Some(it)) if within(url, &it.url) || within(&it.url, url) => {
                "the cold store and the archive must be two stores, and neither within the other"
            }
            _ if self.check_every_days == 0 || self.mib_per_second == 0 => {
                "check_every_days and mib_per_second must be at least 1"
            }
            // TOML's numbers have a sign.
            _ if i64::try_from(self.after_seconds.max(self.settle_seconds)).is_err() => {
                "that is too many seconds"
            }
            _ => return Ok(self.clone()),
        };
        Err(problem.to_owned())
    }

    pub fn settings(&self) -> Settings {
        Settings {
            store: self.url.clone(),
            store_site: self.site.clone(),
            archive_site: self.archive_site.clone(),
            former: self.former.clone(),
            after: Duration::from_secs(self.after_seconds),
            settle: Duration::from_secs(self.settle_seconds),
            check_every: Duration::from_secs(u64::from(self.check_every_days) * DAY_SECONDS),
            bytes_a_second: u64::from(self.mib_per_second) * MIB,
        }
    }

    pub(super) fn to_toml(&self) -> String {
        let lines = toml::to_string(self).expect("settings that were checked can be written");
        format!("\n[cold]\n# See docs/operating/cold-mail.md before you change a URL.\n{lines}")
    }
}
