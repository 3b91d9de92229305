//! The commit rule of format level 5, which holds until `upgrade finish`.
//!
//! A commit is on two disks, and its reply is held here until a third party has saved its position.
//! An activation asks for those positions until its database's record names stand-ins.
//!
//! The next release can delete this module, together with `candor_router`'s `third_parties` and
//! `candor_replica`'s `saved_commits`.

mod commit_files;
mod held_replies;
mod noting;
mod saved_commits;

use std::sync::Arc;

use crate::commit_notes::CommitNotes;
use crate::node_state::NodeState;
use crate::peers::Peers;

pub(crate) use held_replies::HeldReplies;
pub(crate) use saved_commits::keep_answering;

/// Tells third parties of commits, and acts as one.
pub(crate) struct LevelFive {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub commit_notes: Arc<CommitNotes>,
    prompt_notes: noting::PromptNotes,
    saved_commits: saved_commits::SavedCommits,
}

impl LevelFive {
    pub(crate) fn new(
        node: Arc<NodeState>,
        peers: Arc<Peers>,
        commit_notes: Arc<CommitNotes>,
    ) -> Self {
        Self {
            node,
            peers,
            commit_notes,
            prompt_notes: Default::default(),
            saved_commits: Default::default(),
        }
    }
}
