//! What one write does to one block: on an honest disk, and on this one.

use super::Fault;
use super::sectors::{Fingerprint, Sectors};
use crate::block::SharedBlock;

/// Numbers the writes of one disk, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WriteId(u64);

impl WriteId {
    pub fn after(self, writes: usize) -> Self {
        Self(self.0 + writes as u64)
    }
}

/// What an honest disk would hold in a block that holds something else.
#[derive(Clone)]
pub(super) struct Truth {
    pub honest: Fingerprint,
    pub cause: Fault,
}

pub(super) struct Change {
    /// What the caller wrote to this block. The bystander of a fault has none.
    pub intended: Option<SharedBlock>,
    /// What reached the block, and in which sectors.
    pub landed: Option<(SharedBlock, Sectors)>,
    pub fault: Option<Fault>,
}

impl Change {
    pub fn honest(block: SharedBlock) -> Self {
        Self {
            intended: Some(block.clone()),
            landed: Some((block, Sectors::ALL)),
            fault: None,
        }
    }

    pub fn lost(block: SharedBlock, fault: Fault) -> Self {
        Self {
            intended: Some(block),
            landed: None,
            fault: Some(fault),
        }
    }

    pub fn stray(block: SharedBlock, sectors: Sectors, fault: Fault) -> Self {
        Self {
            intended: None,
            landed: Some((block, sectors)),
            fault: Some(fault),
        }
    }

    /// Applies the `kept` sectors of this change to a block and its truth. Live writes and the
    /// replay after a power cut both come here. Returns whether this change left something wrong.
    pub fn apply(
        &self,
        kept: Sectors,
        block: &mut [u8],
        truth: &mut Option<Truth>,
        by_sector: bool,
    ) -> bool {
        let (mut honest, earlier_cause) = match truth.take() {
            Some(truth) => (truth.honest, Some(truth.cause)),
            None => (Fingerprint::new(block, by_sector), None),
        };
        let mut touched = Sectors::NONE;
        if let Some(intended) = &self.intended {
            honest.overwrite(intended, kept);
            touched = kept;
        }
        if let Some((landed, sectors)) = &self.landed {
            touched = touched | (*sectors & kept).copy(landed, block);
        }
        let wrong = honest.differences(block);
        let harmed = wrong & touched != Sectors::NONE;
        if wrong != Sectors::NONE {
            let cause = if harmed { self.fault } else { earlier_cause };
            *truth = Some(Truth {
                honest,
                cause: cause.expect("only a fault makes a block wrong"),
            });
        }
        harmed
    }
}
