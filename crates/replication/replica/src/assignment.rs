use std::collections::BTreeMap;
use std::fmt;

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::{CleanStop, DataFolderId, Guarantors, InstanceId, Member, Move, NotedCommit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The coordinator's record of one database. It changes only by compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Rises with every change. Copies remember it, and so notice a restored coordinator.
    pub version: u64,
    /// The highest epoch that any copy has claimed, and the copy that did.
    pub epoch: Epoch,
    pub candidate: NodeId,
    /// Without it, two processes of one node would write the same claim, and both would take the
    /// swap for their own.
    pub claimant: InstanceId,
    /// The last epoch in which mail was taken, and the copy that took it.
    pub published_epoch: Epoch,
    pub active: NodeId,
    /// That of `published_epoch`. An earlier release wrote none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<Epoch>,
    /// Those that the forcings so far knew of, whether they kept them or gave them up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_timelines: Option<Box<[Epoch]>>,
    /// The passives whose acknowledgements may have counted towards a commit.
    pub ackers: Vec<NodeId>,
    /// The nodes that may have saved log in a passive's place (I6). It is `None` until an active has
    /// run at format level 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stand_ins: Option<Box<[NodeId]>>,
    /// The data folders whose files count for those nodes (I11), from format level 7 on. An entry may outlast its node's turn.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub stand_in_folders: BTreeMap<NodeId, DataFolderId>,
    /// The last few epochs that restarted disks have ended without the log of some node that may have stood in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard_epochs: Vec<Epoch>,
    /// With two sites: the disks of which each commit and each read needs one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guarantors: Option<Box<Guarantors>>,
    /// What was committed when an acker or a stand-in was last dropped. A failover no longer waits for it,
    /// unless the others have lost some of this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commit_at_drop: Option<NotedCommit>,
    /// Rises whenever an epoch is opened with no trusted copy to vouch for the end of the log.
    /// Clients may then know UIDs and MODSEQs that no disk remembers, so those skip as this rises.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub skips: u64,
    /// Only the instance named here speaks for an active or an acker. An entry stays when its acker
    /// is dropped, so that the folder is remembered.
    pub members: BTreeMap<NodeId, Member>,
    /// In order of preference for being active.
    pub copies: Vec<NodeId>,
    /// The copy that an operator or a planner wants active. See [`Self::preferred`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preferred: Option<NodeId>,
    /// The coordinator was seen to go backwards, so `active`, `ackers` and `members` prove nothing.
    pub doubted: bool,
    /// Copies that a forcing left out have taken mail since a restore. Only an operator can choose.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub forked: bool,
    /// The active will not let a majority of the nodes confirm it, so a failover needs no quorum
    /// while the coordinator has not gone back. It is set while the others that are up are too few.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waives_votes: bool,
    /// Changes with each restore of the coordinator that is noticed. See [`Self::as_of`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u64,
    /// The move that has been ordered. Its new copy is fed, and has no voice until it is `closing`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moving: Option<Move>,
    /// The version of the record that began the latest move. It stays when that ends, and tells
    /// apart two moves between the same nodes.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub move_begun_in: u64,
    /// The move whose new copy has been verified. Two of the copies-to-be must agree to a failover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closing: Option<Move>,
    /// Rises whenever `copies` or `closing` changes.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub placement_number: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clean_stop: Option<Box<CleanStop>>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Assignment {
    /// For a new database, whose first activation hears from every copy.
    ///
    /// # Panics
    /// If there are no copies.
    pub fn new(copies: Vec<NodeId>) -> Self {
        Self {
            version: 1,
            epoch: Epoch(0),
            candidate: copies[0],
            claimant: InstanceId::default(),
            published_epoch: Epoch(0),
            active: copies[0],
            timeline: None,
            earlier_timelines: None,
            ackers: copies[1..].to_vec(),
            stand_ins: None,
            stand_in_folders: BTreeMap::new(),
            unheard_epochs: Vec::new(),
            guarantors: None,
            commit_at_drop: None,
            skips: 0,
            members: BTreeMap::new(),
            copies,
            preferred: None,
            doubted: false,
            forked: false,
            waives_votes: false,
            generation: 0,
            moving: None,
            move_begun_in: 0,
            closing: None,
            placement_number: 0,
            clean_stop: None,
        }
    }

    /// What a stored record is worth in that generation of the coordinator. One from another came
    /// out of a backup, or was written by a copy that did not know of the restore.
    pub fn as_of(self, generation: u64) -> Self {
        Self {
            doubted: self.doubted || self.generation != generation,
            generation,
            ..self
        }
    }

    /// The copy that takes mail, unless an activation has begun since.
    pub fn serving(&self) -> Option<NodeId> {
        (self.epoch == self.published_epoch && self.epoch > Epoch(0)).then_some(self.active)
    }

    /// The copy to which the active role returns whenever that one has been well for a while.
    pub fn preferred(&self) -> NodeId {
        let chosen = self.preferred.filter(|node| self.copies.contains(node));
        chosen
            .or(self.copies.first().copied())
            .unwrap_or(self.active)
    }

    /// Whether `instance` is the one that last became the active or an acker for `node`.
    pub fn names(&self, node: NodeId, instance: InstanceId) -> bool {
        (self.members.get(&node)).is_some_and(|member| member.instance == instance)
    }

    /// Whether `node` last became the active or an acker in `folder`. Without an entry, it did in none.
    pub(crate) fn names_folder(&self, node: NodeId, folder: DataFolderId) -> bool {
        (self.members.get(&node)).is_some_and(|member| member.folder == folder)
    }

    /// The highest commit position that the coordinator knows of, given the nodes' notes.
    pub(crate) fn known_commit(&self, noted: NotedCommit) -> NotedCommit {
        let at_stop = self.clean_stop.as_ref().map(|stop| NotedCommit {
            timeline: self.timeline.unwrap_or_default(),
            position: stop.position,
            unix_seconds: 0,
        });
        noted.max(self.commit_at_drop.max(at_stop).unwrap_or_default())
    }

    /// Whether `node` is a stand-in, and `folder` is known not to be the one in which it saves log.
    pub(crate) fn is_other_folder(&self, node: NodeId, folder: Option<DataFolderId>) -> bool {
        let folders = self.stand_in_folders.get(&node).zip(folder);
        folders.is_some_and(|(&named, folder)| named != folder)
            && self.stand_ins.iter().flatten().any(|&it| it == node)
    }

    pub(crate) fn enrol(&mut self, node: NodeId, instance: InstanceId, folder: DataFolderId) {
        let last = self.members.get(&node).copied();
        (self.members).insert(node, Member::succeeding(last, instance, folder));
    }

    pub(crate) fn successor(&self) -> Self {
        Self {
            version: self.version.saturating_add(1),
            ..self.clone()
        }
    }
}
