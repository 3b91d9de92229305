//! The settings of repair and scrubbing, under the names that the file and the admin API share.

use std::ops::RangeInclusive;
use std::time::Duration;

use candor_replica::RepairSettings;
use serde::{Deserialize, Serialize};

use super::MIB;

const SCRUB_MIB_PER_SECOND: RangeInclusive<u64> = 0..=100_000;
const SCRUB_EVERY_SECONDS: RangeInclusive<u64> = 0..=366 * 24 * 3600;
const KEPT_LOG_PERCENT: RangeInclusive<u64> = 1..=90;

/// What is absent stays as it was.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RepairTable {
    /// Repairs from a peer's page of the same version. Switch a source off only to test the others.
    pub exact_patches: Option<bool>,
    /// Repairs from a peer's newer page.
    pub newer_patches: Option<bool>,
    /// Repairs by rolling an older page forward along the log.
    pub log_rebuilds: Option<bool>,
    /// Holds background repair back whenever it would delay mail.
    pub paced: Option<bool>,
    /// How fast the scrubber reads each disk. 0 stops it.
    pub scrub_mib_per_second: Option<u64>,
    /// A pass over a copy starts no sooner than this after the last began.
    pub scrub_every_seconds: Option<u64>,
    /// The share of the disk for log that is kept while a copy is not sound. From 1 to 90.
    pub kept_log_percent: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
#[error("{name} must be a number from {} to {}", range.start(), range.end())]
pub struct OutOfRange {
    name: &'static str,
    range: RangeInclusive<u64>,
}

impl RepairTable {
    pub fn describing(settings: RepairSettings) -> Self {
        Self {
            exact_patches: Some(settings.exact_patches),
            newer_patches: Some(settings.newer_patches),
            log_rebuilds: Some(settings.log_rebuilds),
            paced: Some(settings.paced),
            scrub_mib_per_second: Some(settings.scrub_bytes_a_second / MIB),
            scrub_every_seconds: Some(settings.scrub_every.as_secs()),
            kept_log_percent: Some(settings.kept_log_percent.into()),
        }
    }

    pub fn applied_to(&self, mut settings: RepairSettings) -> Result<RepairSettings, OutOfRange> {
        let within = |name, value, range: RangeInclusive<u64>| match range.contains(&value) {
            true => Ok(value),
            false => Err(OutOfRange { name, range }),
        };
        settings.exact_patches = self.exact_patches.unwrap_or(settings.exact_patches);
        settings.newer_patches = self.newer_patches.unwrap_or(settings.newer_patches);
        settings.log_rebuilds = self.log_rebuilds.unwrap_or(settings.log_rebuilds);
        settings.paced = self.paced.unwrap_or(settings.paced);
        if let Some(mib) = self.scrub_mib_per_second {
            let mib = within("scrub_mib_per_second", mib, SCRUB_MIB_PER_SECOND)?;
            settings.scrub_bytes_a_second = mib * MIB;
        }
        if let Some(seconds) = self.scrub_every_seconds {
            let seconds = within("scrub_every_seconds", seconds, SCRUB_EVERY_SECONDS)?;
            settings.scrub_every = Duration::from_secs(seconds);
        }
        if let Some(percent) = self.kept_log_percent {
            settings.kept_log_percent =
                within("kept_log_percent", percent, KEPT_LOG_PERCENT)? as u8;
        }
        Ok(settings)
    }
}
