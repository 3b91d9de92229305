//! The body of `GET /v1/faults`: what the injector knows that it did, whatever the node noticed.

use std::collections::BTreeMap;

use candor_disk::{BLOCK_BYTES, DatabaseId, Fault, FileKind, Filter, Ledger};
use candor_store::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use super::FileName;

const PAGE: u64 = PAGE_BYTES as u64;

#[derive(Debug, Serialize, Deserialize)]
pub struct FaultLedger {
    pub injected: BTreeMap<Fault, u64>,
    pub effective: BTreeMap<Fault, u64>,
    /// Swallowed by a cache fault, and not lost yet.
    pub pages_at_stake: u64,
    /// Wrong on the disk just now.
    pub damaged_pages: u64,
    /// The same in all files, pages included.
    pub damaged_blocks: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub damaged: Option<Vec<DamagedPlace>>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedPlace {
    pub database: DatabaseId,
    pub file: FileName,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page: Option<u64>,
    /// Of a block, in a file that has no pages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
}

impl FaultLedger {
    /// With that of another disk.
    pub(super) fn merged(mut self, other: Self) -> Self {
        for fault in Fault::ALL {
            *self.injected.entry(fault).or_default() += other.injected[&fault];
            *self.effective.entry(fault).or_default() += other.effective[&fault];
        }
        self.pages_at_stake += other.pages_at_stake;
        self.damaged_pages += other.damaged_pages;
        self.damaged_blocks += other.damaged_blocks;
        if let Some(damaged) = &mut self.damaged {
            damaged.extend(other.damaged.into_iter().flatten());
        }
        self
    }

    pub(super) fn read(ledger: Ledger, with_list: bool) -> Self {
        let (mut damaged_pages, mut damaged_blocks) = (0, 0);
        let mut damaged = with_list.then(Vec::new);
        for file in ledger.damaged_files() {
            let mut damage = ledger.damaged(file);
            damaged_blocks += damage.len() as u64;
            let has_pages = file.kind == FileKind::Pages;
            if has_pages {
                damage.dedup_by_key(|block| block.offset / PAGE);
                damaged_pages += damage.len() as u64;
            }
            if let Some(places) = &mut damaged {
                places.extend(damage.iter().map(|block| DamagedPlace {
                    database: file.database,
                    file: FileName::of(file.kind),
                    page: has_pages.then_some(block.offset / PAGE),
                    offset: (!has_pages).then_some(block.offset),
                }));
            }
        }
        let counts = Fault::ALL.map(|fault| (fault, ledger.count(fault)));
        let at_stake = ledger.blocks_at_stake_in(&Filter::kinds([FileKind::Pages]));
        Self {
            injected: counts.map(|(fault, count)| (fault, count.injected)).into(),
            effective: counts.map(|(fault, count)| (fault, count.effective)).into(),
            pages_at_stake: at_stake * BLOCK_BYTES as u64 / PAGE,
            damaged_pages,
            damaged_blocks,
            damaged,
        }
    }
}
