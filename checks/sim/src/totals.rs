//! What runs did, so that a test can tell that they did something.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use candor_disk::{Fault, FaultCount, Ledger};

macro_rules! paths {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Something that the simulation exists to bring about.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Path { $($(#[$doc])* $name,)* }

        impl $crate::Paths for Path {
            const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}
pub(crate) use paths;

/// The list of things that one simulation exists to bring about.
pub trait Paths: Copy + fmt::Debug + Ord + 'static {
    const ALL: &[Self];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Totals<Path> {
    pub runs: u64,
    /// Depends on every request and its order. Two runs that share it went the same way.
    pub trace: u64,
    faults: BTreeMap<Fault, FaultCount>,
    paths: BTreeMap<Path, u64>,
}

impl<Path> Default for Totals<Path> {
    fn default() -> Self {
        Self {
            runs: 0,
            trace: 0,
            faults: BTreeMap::new(),
            paths: BTreeMap::new(),
        }
    }
}

impl<Path: Paths> Totals<Path> {
    pub fn fault(&self, fault: Fault) -> FaultCount {
        self.faults.get(&fault).copied().unwrap_or_default()
    }

    pub fn path(&self, path: Path) -> u64 {
        self.paths.get(&path).copied().unwrap_or(0)
    }

    /// The writes that were acknowledged, and left wrong bytes on the disk. Errors and stalls
    /// are not counted: they are too easy to come by.
    pub fn damaging_faults(&self) -> u64 {
        let silent = Fault::LIES.into_iter().chain([Fault::LostCache]);
        silent.map(|fault| self.fault(fault).effective).sum()
    }

    pub(crate) fn hit(&mut self, path: Path) {
        self.add(path, 1);
    }

    pub(crate) fn add(&mut self, path: Path, times: usize) {
        *self.paths.entry(path).or_default() += times as u64;
    }

    /// Counts the faults of a disk that the run has finished with.
    pub(crate) fn add_ledger(&mut self, ledger: Ledger) {
        for fault in Fault::ALL {
            self.add_fault(fault, ledger.count(fault));
        }
    }

    fn add_fault(&mut self, fault: Fault, count: FaultCount) {
        let sum = self.faults.entry(fault).or_default();
        sum.injected += count.injected;
        sum.effective += count.effective;
    }
}

impl<Path: Paths> AddAssign for Totals<Path> {
    fn add_assign(&mut self, other: Self) {
        self.runs += other.runs;
        self.trace = self.trace.wrapping_add(other.trace);
        for (fault, count) in other.faults {
            self.add_fault(fault, count);
        }
        for (path, times) in other.paths {
            *self.paths.entry(path).or_default() += times;
        }
    }
}

impl<Path: Paths> fmt::Display for Totals<Path> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<26}{:>12}{:>12}", "fault", "injected", "took effect")?;
        for (fault, count) in &self.faults {
            writeln!(
                f,
                "{fault:<26}{:>12}{:>12}",
                count.injected, count.effective
            )?;
        }
        writeln!(f)?;
        for &path in Path::ALL {
            writeln!(f, "{:<26}{:>12}", format!("{path:?}"), self.path(path))?;
        }
        let (runs, damaging) = (self.runs, self.damaging_faults());
        write!(
            f,
            "\n{runs} runs, {damaging} faults that silently damaged the disk"
        )
    }
}
