//! What a stand-in must remember to be a [guarantor](crate::Guarantors). None of it is on disk.

use candor_store::{Epoch, Lsn};

use super::{Answer, FromStandIn, StandIn};
use crate::{InstanceId, NodeId};

impl<Files> StandIn<Files> {
    /// `None` once any later activation has fenced it.
    pub(super) fn instance_for(&self, active: Epoch) -> Option<InstanceId> {
        (active >= self.fenced.end).then_some(self.instance)
    }

    pub(super) fn remember_saved(&mut self, answers: &[(NodeId, FromStandIn)]) {
        for (_, FromStandIn(answer, _)) in answers {
            if let Answer::Saved {
                active: (epoch, _),
                range: Some(range),
                ..
            } = answer
            {
                let (epoch, position) = (*epoch, range.end);
                self.saved_since_start = self.saved_since_start.max(Lsn { epoch, position });
            }
        }
    }
}
