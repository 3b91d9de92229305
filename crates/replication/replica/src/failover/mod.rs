//! Getting from no active copy to one (I7).
//!
//! 1. `canvass`: leaderless copies tell each other how they stand. If the `rule` would be met, the
//!    best placed one raises the epoch. Until then nothing is disturbed, so a copy that is merely
//!    cut off cannot depose a working active, and a waiting database leaves the coordinator alone.
//! 2. `candidate`: it fences the others and the `stand_ins`. Their answers now bind them, and are the
//!    `evidence` that it judges. It gathers the best `chain` of log.
//! 3. It opens the epoch, and goes on as an active that publishes itself once a passive has that.
//!
//! A `lone_copy`, whose two others are in a site that is gone, takes these steps by itself.
//! Where the rule cannot be met, an operator can `force` the same steps without it.

mod candidate;
mod canvass;
mod chain;
mod clean_stop;
mod confirmations;
mod evidence;
mod folders;
mod force;
mod lineage;
mod lone_copy;
mod other_site;
mod rule;
mod saved_commits;
mod stand_ins;
mod unraised;

pub(crate) use candidate::{Candidate, Outcome};
pub(crate) use canvass::Canvass;
pub use canvass::claim;
pub(crate) use chain::is_only_opened;
pub use chain::outranks;
pub use clean_stop::{CleanStop, Stopping};
pub use evidence::{Evidence, Fenced};
pub use force::{Force, Loss};
pub(crate) use force::{PendingForce, VERSIONS_PER_EPOCH, claim_timeline};
pub use rule::{Permit, WaitReason, Waiting, judge_copies, outdates};
pub use saved_commits::{Confirmed, STAND_IN_QUORUM, SavedCommit, stand_ins};
pub use stand_ins::Holdings;

use std::collections::BTreeMap;

use crate::NodeId;
use crate::standing::Standing;

/// The copies that have been heard from, this one included.
pub type Heard = BTreeMap<NodeId, Standing>;
