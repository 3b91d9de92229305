//! Links between nodes, and the coordinator.

mod added_databases;
mod admission;
mod coordinator;
mod crowd;
mod first_racks;
mod layout;
mod levels;
mod links;
mod membership;
pub mod requester;
mod storage_secret;
mod ticks;
mod validity_marks;

pub use added_databases::{AddedDatabase, AddedDatabases};
pub use admission::{Applicant, FolderHistory, NodeRecord, Process, Refusal, Roster};
pub use coordinator::{ArchiveRecord, ArchivedEnd};
pub use coordinator::{BegunOrder, OrderOutcome};
pub use coordinator::{
    BuiltInCoordinator, Coordinator, CoordinatorAddress, CoordinatorError, LastSeen, Orders,
    PlannerLease,
};
pub use coordinator::{Commit, Forcing, Holder, PresentAccount, Story, nodes_to_save_on};
pub use coordinator::{DomainClaim, DomainLimits, DomainRecord};
pub use coordinator::{EVERY_ACCOUNT, Safeguard, SafeguardNote, Safeguards, UnbrokenRun};
pub use crowd::{Crowd, Origin};
pub use first_racks::FirstRacks;
pub use layout::{Layout, LayoutError};
pub use levels::{Build, BuildTooOld, Levels};
pub use links::keyring::{Keyring, LinkKey, PublicLinkKey};
pub use links::losses::{is_open_and_settled, packets_in_flight, silence_of};
pub use links::old_peers::find_old_peers;
pub use links::{
    Lane, LinkHandler, LinkSettings, Links, MAX_FRAME_BYTES, Parts, PeerTls, Secret, certified_name,
};
pub use membership::{DefaultFoldersOrder, OrderedFolder};
pub use membership::{ExpiryOrder, Member, Membership, NamedToken, TokenHash};
pub use storage_secret::StorageSecret;
pub use ticks::sleep_aligned;
pub use validity_marks::ValidityMarks;

#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    pub use crate::admission::Credential;
    pub use crate::admission::rule::{State, Step, decide};
    pub use crate::coordinator::records::{Commits, Record};
    pub use crate::links::credentials::exchange_credentials;
    pub use crate::links::framing::FrameReader;
    pub use crate::links::handshake::{Identity, Purpose, RunId, accept, dial};
}
