//! What keeps UIDVALIDITYs rising when a forcing or a restore undoes their only record: journal/validity-marks.md.

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{Address, UidValidity};
use crate::account::accounts::MAX_SEED;
use crate::folder::validity::lift;

/// An upper bound on UIDVALIDITYs, less what their timelines have added to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ValidityMark(pub u32);

impl ValidityMark {
    /// So that a mark seldom has to be raised.
    const STEP: u64 = 1 << 20;

    /// No mark covers a higher value, since the cluster's later timelines need the rest.
    pub const HIGHEST_COVERED: UidValidity = UidValidity(MAX_SEED as u32);

    pub fn of_shown(shown: UidValidity, timeline: Epoch) -> Self {
        let unlifted = u64::from(shown.0.saturating_sub(lift(timeline)));
        Self(unlifted.next_multiple_of(Self::STEP).min(MAX_SEED) as u32)
    }

    /// For the value that a migration brings. One that no account counts on from needs no mark.
    pub fn of_source(validity: UidValidity) -> Self {
        match validity.0 <= Self::HIGHEST_COVERED.0 {
            true => Self::of_shown(validity, Epoch(0)),
            false => Self::default(),
        }
    }

    /// No earlier timeline has shown a higher value. Accounts of level 1 count from their timeline's epoch.
    pub fn floor_in(self, timeline: Epoch) -> UidValidity {
        let bounded = |value: u32| value.min(MAX_SEED as u32);
        UidValidity((bounded(self.0) + lift(timeline)).max(bounded(timeline.0.saturating_sub(1))))
    }
}

/// What some of a database's accounts tell of the time before it kept any marks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValiditySurvey {
    pub highest: ValidityMark,
    /// The highest value of an account that may have given up a login name, or zero.
    pub of_freed_names: u32,
    pub has_renames: bool,
    /// Ask again for the accounts after this one.
    pub next: Option<Address>,
}
