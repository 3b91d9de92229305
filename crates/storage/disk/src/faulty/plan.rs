//! How a caller says which faults it wants.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Fault;
use crate::block::Span;
use crate::{DatabaseId, FileId, FileKind, Operation};

const DEFAULT_STALL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum PlanError {
    #[error("no fault is called {0:?}; the faults are {names}", names = Fault::ALL.map(Fault::name).join(", "))]
    UnknownFault(String),
    #[error("the probability of {0} is {1}, but must lie between 0 and 1")]
    BadProbability(Fault, f64),
    #[error("a write meets one fault at most, but their probabilities add up to {0}")]
    TooLikely(f64),
    #[error("the cache fault has no probability: start it, and later lose the cache")]
    CacheFaultHasNoRate,
    #[error("a delay or a stall lasts {0} ms at most")]
    TooSlow(u64),
    #[error("a stall must be shorter than the time from one stall to the next")]
    EndlessStall,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StallMode {
    Sleep,
    /// Return at once, and add the time to what `take_stall` reports.
    Accumulate,
}

#[derive(Clone, Debug)]
pub struct FaultOptions {
    pub seed: u64,
    /// Keep what each unsynced write replaced, so that a power cut or a failed sync can undo it.
    /// This costs a read for each write and memory until the next sync, and a sync holds up writes.
    pub track_unsynced: bool,
    pub stalls: StallMode,
    /// Where a cache fault keeps the writes that it swallows, in nameless files. `None` is memory.
    pub spill_folder: Option<PathBuf>,
}

impl FaultOptions {
    pub fn simulation(seed: u64) -> Self {
        Self {
            seed,
            track_unsynced: true,
            stalls: StallMode::Accumulate,
            spill_folder: None,
        }
    }

    pub fn server(seed: u64, spill_folder: impl Into<PathBuf>) -> Self {
        Self {
            seed,
            track_unsynced: false,
            stalls: StallMode::Sleep,
            spill_folder: Some(spill_folder.into()),
        }
    }
}

/// Selects files. An empty list restricts nothing, so the default selects all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Filter {
    pub kinds: Vec<FileKind>,
    pub databases: Vec<DatabaseId>,
}

impl Filter {
    pub fn kinds(kinds: impl IntoIterator<Item = FileKind>) -> Self {
        Self {
            kinds: kinds.into_iter().collect(),
            databases: Vec::new(),
        }
    }

    pub fn matches(&self, file: FileId) -> bool {
        let is_alike = |kind: &FileKind| kind.index() == file.kind.index();
        (self.kinds.is_empty() || self.kinds.iter().any(is_alike))
            && (self.databases.is_empty() || self.databases.contains(&file.database))
    }
}

/// Random faults. The default is none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultRates {
    /// The chance of each fault, for each call that it can strike.
    pub probabilities: BTreeMap<Fault, f64>,
    pub filter: Filter,
    /// The other files in which a misdirected write may land. `None` means those of `filter`.
    pub victims: Option<Filter>,
    /// A stall lasts between half of this and all of it.
    pub longest_stall: Duration,
}

impl Default for FaultRates {
    fn default() -> Self {
        Self {
            probabilities: BTreeMap::new(),
            filter: Filter::default(),
            victims: None,
            longest_stall: DEFAULT_STALL,
        }
    }
}

impl FaultRates {
    pub fn with(mut self, fault: Fault, probability: f64) -> Self {
        self.probabilities.insert(fault, probability);
        self
    }

    pub fn only(self, filter: Filter) -> Self {
        Self { filter, ..self }
    }

    pub(super) fn validate(&self) -> Result<(), PlanError> {
        let mut for_writes = 0.0;
        for (&fault, &probability) in &self.probabilities {
            if !(0.0..=1.0).contains(&probability) {
                return Err(PlanError::BadProbability(fault, probability));
            }
            if fault == Fault::LostCache && probability > 0.0 {
                return Err(PlanError::CacheFaultHasNoRate);
            }
            if fault.operation() == Some(Operation::Write) {
                for_writes += probability;
            }
        }
        // The margin forgives rounding in shares that are meant to make exactly 1.
        if for_writes > 1.0 + 1e-9 {
            return Err(PlanError::TooLikely(for_writes));
        }
        Ok(())
    }
}

/// A scripted fault, for the next calls that touch a file. It strikes the whole of each call.
#[derive(Clone, Debug)]
pub struct Rule {
    pub(super) fault: Fault,
    pub(super) times: u64,
    pub(super) target: Option<(FileId, u64)>,
    pub(super) stall: Duration,
    file: FileId,
    operation: Operation,
    bytes: Option<Range<u64>>,
}

impl Rule {
    /// Strikes once. A write that this reorders is held back until `settle`.
    ///
    /// # Panics
    /// On [`Fault::LostCache`], which does not strike single calls.
    pub fn new(fault: Fault, file: FileId) -> Self {
        assert_ne!(fault, Fault::LostCache, "use start_cache_fault");
        let operation = fault.operation().unwrap_or(Operation::Write);
        Self {
            fault,
            times: 1,
            target: None,
            stall: DEFAULT_STALL,
            file,
            operation,
            bytes: None,
        }
    }

    /// Sends a write to `file` to that block-aligned offset of `victim` instead.
    pub fn misdirect(file: FileId, victim: FileId, offset: u64) -> Self {
        Self {
            target: Some((victim, offset)),
            ..Self::new(Fault::Misdirect, file)
        }
    }

    pub fn stall(file: FileId, operation: Operation, stall: Duration) -> Self {
        Self {
            operation,
            stall,
            ..Self::new(Fault::Stall, file)
        }
    }

    pub fn times(self, times: u64) -> Self {
        Self { times, ..self }
    }

    /// Only calls that touch one of these bytes. A sync touches them all.
    pub fn touching(self, bytes: Range<u64>) -> Self {
        Self {
            bytes: Some(bytes),
            ..self
        }
    }

    pub(super) fn matches(&self, operation: Operation, span: Span) -> bool {
        let touches =
            |bytes: &Range<u64>| bytes.start < span.end_offset() && span.offset() < bytes.end;
        self.file == span.file
            && self.operation == operation
            && (operation == Operation::Sync || self.bytes.as_ref().is_none_or(touches))
    }
}
