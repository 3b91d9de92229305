//! The time, as a change sees it.

use candor_store::Epoch;

const SECOND_BITS: u32 = 32;
const MAX_SECONDS: u64 = (1 << SECOND_BITS) - 1;

#[derive(Clone, Copy)]
pub(crate) struct Time {
    /// May be wrong by years, so it only seeds UIDVALIDITY.
    pub unix_seconds: u64,
    pub epoch: Epoch,
    pub timeline: Epoch,
    /// See `skips`.
    pub skips: u64,
    /// How long the active has served in this epoch, by its monotonic clock.
    pub served_seconds: u64,
    /// The format level that every node is known to read.
    pub cluster_level: Option<u64>,
    /// Whether the request's account may have had a legal hold that its database lacks.
    pub may_lack_holds: bool,
    /// How many new ones a folder may enter: see [`crate::folder::uid_ranges`].
    pub allowed_uid_ranges: u64,
}

impl Time {
    pub fn tenure(self) -> crate::Tenure {
        crate::Tenure {
            timeline: self.timeline,
            epoch: self.epoch,
            served_seconds: self.served_seconds,
            skips: self.skips,
        }
    }

    /// Never goes back, whichever copy is active.
    pub fn stamp(self) -> u64 {
        (u64::from(self.epoch.0) << SECOND_BITS) | self.served_seconds.min(MAX_SECONDS)
    }

    /// At least so many have passed. Another active's stamp counts from the start of this epoch.
    pub fn seconds_since(self, stamp: u64) -> u64 {
        match stamp >> SECOND_BITS == u64::from(self.epoch.0) {
            true => self.stamp().saturating_sub(stamp),
            false => self.served_seconds,
        }
    }

    /// Stamps below this are surely more than `seconds` old. An earlier active's clock says
    /// nothing here, so its stamps count from the start of this epoch.
    pub fn stamp_before(self, seconds: u64) -> u64 {
        let then = self.served_seconds.checked_sub(seconds);
        then.map_or(0, |served_seconds| {
            Self {
                served_seconds,
                ..self
            }
            .stamp()
        })
    }
}
