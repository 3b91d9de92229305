//! Checks an action, and carries it out on the faulty disk. Calls block.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use candor_disk::{
    DatabaseId, Disk, DiskError, Fault, FaultRates, FaultyDisk, PlanError, Rule, Slowness,
};
use candor_store::{PAGE_BYTES, PageId};
use parking_lot::Mutex;

use super::{FaultAction, FaultLedger, FileName};

/// Every call to the disk looks through the scripts that have not struck yet.
const MAX_SCRIPTS: usize = 100_000;

pub struct Injector {
    disk: Arc<FaultyDisk<Arc<dyn Disk>>>,
    hosted: Mutex<BTreeSet<DatabaseId>>,
    scripts: AtomicUsize,
}

#[derive(Debug, thiserror::Error)]
pub enum FaultError {
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error("this node has no copy of database {0}")]
    NotHosted(DatabaseId),
    #[error("lost-cache cannot be scripted: use start-cache-fault, and later lose-cache")]
    ScriptedCacheFault,
    #[error("only the file `pages` has pages")]
    PageOfOtherFile,
    #[error("`times` must be at least 1")]
    Never,
    #[error("{MAX_SCRIPTS} scripts were given since the last `clear`, which is the limit")]
    TooManyScripts,
    #[error("there is no byte {offset} to flip: the file has {length} bytes")]
    PastTheEnd { offset: u64, length: u64 },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl Injector {
    pub fn new(disk: Arc<FaultyDisk<Arc<dyn Disk>>>, hosted: BTreeSet<DatabaseId>) -> Self {
        let scripts = AtomicUsize::new(0);
        Self {
            disk,
            hosted: Mutex::new(hosted),
            scripts,
        }
    }

    /// Moves change which copies the node has.
    pub fn set_hosted(&self, hosted: BTreeSet<DatabaseId>) {
        *self.hosted.lock() = hosted;
    }

    pub fn ledger(&self, with_list: bool) -> FaultLedger {
        FaultLedger::read(self.disk.ledger(), with_list)
    }

    /// An action that is refused changes nothing.
    pub fn apply(
        &self,
        action: FaultAction,
        drop_page_cache: impl FnOnce(),
    ) -> Result<(), FaultError> {
        match action {
            FaultAction::Rates {
                rates,
                files,
                databases,
            } => {
                self.check_hosted(&databases)?;
                self.disk.set_rates(FaultRates {
                    probabilities: rates,
                    filter: FileName::filter(&files, databases),
                    ..FaultRates::default()
                })?;
            }
            FaultAction::Slow(slowness) => self.disk.set_slowness(slowness)?,
            FaultAction::Clear {} => {
                self.disk.set_slowness(Slowness::default())?;
                self.disk.set_rates(FaultRates::default())?;
                self.disk.clear_script();
                self.scripts.store(0, Ordering::Relaxed);
                self.disk.settle()?;
            }
            FaultAction::Script {
                fault,
                database,
                file,
                page,
                times,
            } => self.script(fault, database, file, page.map(PageId), times)?,
            FaultAction::StartCacheFault { files, databases } => {
                self.check_hosted(&databases)?;
                (self.disk).start_cache_fault(FileName::filter(&files, databases));
            }
            FaultAction::LoseCache {} => self.disk.lose_cache(),
            FaultAction::FlipBit {
                database,
                file,
                offset,
            } => self.flip_bit(database, file, offset)?,
            FaultAction::Full { on } => self.disk.full(on),
            FaultAction::DropPageCache {} => drop_page_cache(),
        }
        Ok(())
    }

    fn check_hosted(&self, databases: &[DatabaseId]) -> Result<(), FaultError> {
        match databases.iter().find(|id| !self.hosted.lock().contains(id)) {
            Some(&id) => Err(FaultError::NotHosted(id)),
            None => Ok(()),
        }
    }

    fn script(
        &self,
        fault: Fault,
        database: DatabaseId,
        name: FileName,
        page: Option<PageId>,
        times: u64,
    ) -> Result<(), FaultError> {
        self.check_hosted(&[database])?;
        if fault == Fault::LostCache {
            return Err(FaultError::ScriptedCacheFault);
        } else if page.is_some() && name != FileName::Pages {
            return Err(FaultError::PageOfOtherFile);
        } else if times == 0 {
            return Err(FaultError::Never);
        } else if self.scripts.fetch_add(1, Ordering::Relaxed) >= MAX_SCRIPTS {
            return Err(FaultError::TooManyScripts);
        }
        for file in name.in_database(database) {
            let rule = Rule::new(fault, file).times(times);
            self.disk.script(match page {
                Some(page) => rule.touching(page.offset()..page.offset() + PAGE_BYTES as u64),
                None => rule,
            });
        }
        Ok(())
    }

    fn flip_bit(
        &self,
        database: DatabaseId,
        name: FileName,
        offset: u64,
    ) -> Result<(), FaultError> {
        self.check_hosted(&[database])?;
        let mut length = 0;
        for file in name.in_database(database) {
            let landed = self.disk.inner().length(file)?;
            if offset < landed {
                self.disk.flip_bit_at(file, offset)?;
            }
            length = length.max(landed);
        }
        match offset < length {
            true => Ok(()),
            false => Err(FaultError::PastTheEnd { offset, length }),
        }
    }
}
