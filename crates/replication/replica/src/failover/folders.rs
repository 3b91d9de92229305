//! Which copies answer from another data folder than the one that holds their commits (I11).
//!
//! A disk that is not mounted looks like an empty one. Its copy answers truthfully that it has
//! nothing, while the mail lies intact beneath. One such answer is survived like any lying disk.
//! A copy that could not read its own folder is waited for, since going on would overwrite what it holds.

use candor_store::Position;

use super::{Heard, clean_stop, rule};
use crate::{Assignment, NodeId};

#[derive(Clone, Copy, PartialEq)]
enum Folder {
    /// The one in which the copy last became the active or an acker, if it ever did.
    Current,
    /// It was current before, and lacks what was committed since.
    Former,
    /// It is current, but the copy's files are gone from it.
    Emptied,
    /// The copy has never been the active or an acker in it.
    New,
}

/// The copies whose answers cannot be used, given the `pairs` that have no trusted member.
///
/// Both of a pair in other or emptied folders may lack a commit. Two new folders are refused even if the third
/// copy is in every pair: mail would go on in them, and be out of reach once the disks are mounted.
pub(super) fn missing(
    assignment: &Assignment,
    heard: &Heard,
    pairs: &[[NodeId; 2]],
) -> Vec<NodeId> {
    let folder = |node: &NodeId| folder_of(*node, assignment, heard);
    let new: Vec<_> = (heard.keys().copied())
        .filter(|node| folder(node) == Folder::New)
        .collect();
    if new.len() >= 2 && (assignment.doubted || !pairs.is_empty()) {
        return new;
    }
    let is_replaced = |node: &NodeId| match folder(node) {
        Folder::Current => false,
        // The activation may itself have had that copy set aside, once it held all its commits.
        Folder::Emptied => !rule::can_resume(assignment, heard),
        Folder::Former | Folder::New => true,
    };
    let pair = pairs.iter().find(|pair| pair.iter().all(is_replaced));
    let mut nodes = pair.map_or_else(Vec::new, |pair| pair.to_vec());
    // An active that serves alone is a pair with itself.
    nodes.dedup();
    nodes
}

/// The same, where read errors are what may hide a commit from one copy of a pair, or from both.
pub(super) fn unread(assignment: &Assignment, heard: &Heard, pairs: &[[NodeId; 2]]) -> Vec<NodeId> {
    let has_unread = |node: &NodeId| heard.get(node).is_some_and(|its| its.has_unread);
    // An active or acker had the record that opens the published epoch, so its disk is old or empty.
    let is_old = |node: &NodeId| {
        heard
            .get(node)
            .is_some_and(|its| its.log_end().0 < assignment.published_epoch)
    };
    let may_lack = |node: &NodeId| {
        has_unread(node) || is_old(node) || folder_of(*node, assignment, heard) != Folder::Current
    };
    // Otherwise the other copy of its pair may have lost its last writes without a trace.
    let is_end_known =
        rule::can_resume(assignment, heard) || clean_stop::is_reached(assignment, heard);
    let hides_commit = |pair: &[NodeId; 2]| match is_end_known {
        true => pair.iter().all(may_lack),
        false => pair.iter().any(has_unread),
    };
    // A restored coordinator does not know the pairs.
    let is_blind = assignment.doubted || pairs.iter().any(hides_commit);
    (heard.keys().copied())
        .filter(|node| is_blind && has_unread(node))
        .collect()
}

fn folder_of(node: NodeId, assignment: &Assignment, heard: &Heard) -> Folder {
    let has_history = heard.values().any(|its| its.known_commit > Position::START);
    match (heard.get(&node), assignment.members.get(&node)) {
        // A restored coordinator does not know the folders. Only an empty log shows a new one then.
        (Some(its), _) if assignment.doubted && has_history && its.is_empty() => Folder::New,
        (Some(its), Some(member)) if !assignment.doubted && its.folder != member.folder => {
            match member.former_folder == Some(its.folder) {
                true => Folder::Former,
                false => Folder::New,
            }
        }
        // A member has synced the record that opens an epoch.
        (Some(its), Some(_)) if its.is_empty() && !its.has_unread => Folder::Emptied,
        _ => Folder::Current,
    }
}
