//! Lets the node that asks for a read prove it: `journal/reads-in-one-round-trip.md`.

use candor_store::sabotage::Sabotage;
use serde::{Deserialize, Serialize};

use crate::Witness;

/// The ackers that counted when a query arrived, each in its session.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witnesses(pub(crate) Vec<Witness>);

impl Witnesses {
    pub fn first(&self) -> Option<Witness> {
        self.0.first().copied()
    }

    /// Whether the answer may be given to its client. `witness` must have been asked for after the
    /// client asked. A session never resumes, so it does not matter which of the two spoke first.
    pub fn include(&self, witness: Witness) -> bool {
        self.0.contains(&witness)
            || (Sabotage::AcceptAnySession.is_on()
                && self.0.iter().any(|it| it.node == witness.node))
    }
}
