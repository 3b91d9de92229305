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

pub(crate) use held_replies::HeldReplies;
pub(crate) use saved_commits::keep_answering;

#[derive(Default)]
pub(crate) struct LevelFive {
    prompt_notes: noting::PromptNotes,
    saved_commits: saved_commits::SavedCommits,
}
