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

        impl Path {
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

paths! {
    ReadChecked,
    TransactionLogged,
    TransactionTooLarge,
    OrphanReclaimed,
    LogReadChecked,
    PageFaultFound,
    /// A job needed a page that the disk had damaged.
    JobMetDamage,
    /// Such a job was woken by the repair.
    JobWokenByRepair,
    PatchTaken,
    PatchRefused,
    StalePatchRolledForward,
    PatchHeldBack,
    HeldBackPatchConfirmed,
    RingLap,
    MapSnapshot,
    WriteRefused,
    TailCut,
    RecordFollowed,
    Seeded,
    Kill,
    PowerCut,
    CrashInRecovery,
    CrashInCheckpoint,
    StoppedByFailedSync,
    TornPageRedone,
    OlderMapUsed,
    Salvaged,
    LogTailLost,
    LoneCopyOnHonestDisk,
    LoneCopyWhole,
    LoneCopyWithBadPages,
    LoneCopyRefused,
    Audit,
    AuditedBadPage,
    /// A page that the disk did not damage, but that the store could not bring up to date.
    AuditedOutdatedPage,
    AuditedBadLog,
    AuditedBadMap,
    AuditedBadRoot,
    RepairedToIdentical,
    RunWithoutFaults,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub runs: u64,
    /// Depends on every request and its order. Two runs that share it went the same way.
    pub trace: u64,
    faults: BTreeMap<Fault, FaultCount>,
    paths: BTreeMap<Path, u64>,
}

impl Totals {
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

    pub(super) fn hit(&mut self, path: Path) {
        self.add(path, 1);
    }

    pub(super) fn add(&mut self, path: Path, times: usize) {
        *self.paths.entry(path).or_default() += times as u64;
    }

    pub(super) fn close_run(&mut self, ledger: Ledger) {
        self.runs = 1;
        self.faults = Fault::ALL.map(|fault| (fault, ledger.count(fault))).into();
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.runs += other.runs;
        self.trace = self.trace.wrapping_add(other.trace);
        for (fault, count) in other.faults {
            let sum = self.faults.entry(fault).or_default();
            sum.injected += count.injected;
            sum.effective += count.effective;
        }
        for (path, times) in other.paths {
            *self.paths.entry(path).or_default() += times;
        }
    }
}

impl fmt::Display for Totals {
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
