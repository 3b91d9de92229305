//! Which faults are switched on, for which files, and how often.

use std::num::NonZeroU32;
use std::path::Path;

use glob::Pattern;
use rand::RngExt;
use serde::{Deserialize, Serialize};

pub type Dice = rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// A write is acknowledged, and never done.
    Drop,
    /// A write lands elsewhere in its file, or in a file that matches the rule's `onto`.
    Misdirect,
    /// Only some sectors of a write land.
    Tear,
    /// A write lands after later ones, up to the rule's `overtaken_by`, and so may undo them.
    Reorder,
    FlipWrite,
    FlipRead,
    /// A read gets, once, what was there before the last write.
    StaleRead,
    ReadError,
    WriteError,
    /// A sync fails, and what it should have saved may be gone although the next one succeeds.
    SyncError,
    /// A sync is acknowledged, but the writes stay in the volatile cache.
    IgnoreSync,
    /// No space for whatever needs new blocks.
    Full,
    /// No space for any write, as on a file system that copies on write.
    FullOnOverwrite,
    /// A request takes up to the rule's `delay_ms`.
    Slow,
    /// Reads, changes and syncs get no answer until the rule is taken away.
    Hang,
    HangSync,
    // The rest are done once, by a request of their own.
    #[serde(skip_deserializing)]
    Rot,
    #[serde(skip_deserializing)]
    CacheLoss,
    #[serde(skip_deserializing)]
    PowerLoss,
}

/// A shell pattern for paths below the mount point, in which `*` also matches `/`.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct Files(Pattern);

impl TryFrom<String> for Files {
    type Error = glob::PatternError;

    fn try_from(pattern: String) -> Result<Self, Self::Error> {
        Pattern::new(&pattern).map(Self)
    }
}

impl Files {
    pub fn include(&self, path: &Path) -> bool {
        self.0.matches_path(path)
    }
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    pub fault: Fault,
    files: Files,
    /// The share of the matching requests that are hit.
    rate: f64,
    /// How many more may be hit.
    limit: Option<u64>,
    pub onto: Option<Files>,
    #[serde(default)]
    pub delay_ms: u32,
    pub overtaken_by: Option<NonZeroU32>,
}

#[derive(Default)]
pub struct Rules(Vec<Rule>);

impl Rules {
    pub fn add(&mut self, rule: Rule) {
        self.0.push(rule);
    }

    /// Takes away the rules for one fault, or all.
    pub fn remove(&mut self, fault: Option<Fault>) {
        self.0
            .retain(|rule| fault.is_some_and(|fault| fault != rule.fault));
    }

    pub fn has(&self, fault: Fault) -> bool {
        self.0.iter().any(|rule| rule.fault == fault)
    }

    pub fn cover(&self, fault: Fault, path: &Path) -> bool {
        self.0.iter().any(|rule| rule.covers(fault, path))
    }

    /// Decides whether the fault hits this request.
    pub fn draw(&mut self, fault: Fault, path: &Path, dice: &mut Dice) -> Option<&Rule> {
        let rule = (self.0.iter_mut())
            .find(|rule| rule.covers(fault, path) && dice.random::<f64>() < rule.rate)?;
        rule.limit = rule.limit.map(|left| left - 1);
        Some(rule)
    }
}

impl Rule {
    fn covers(&self, fault: Fault, path: &Path) -> bool {
        self.fault == fault && self.limit != Some(0) && self.files.include(path)
    }
}
