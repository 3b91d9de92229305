//! The coordinator's record, in few enough bytes to be part of every state.

use std::fmt;

use crate::moving::Stage;

/// Three copies, and the server that one of them may move to.
pub const NODES: usize = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(pub u8);

impl Node {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", char::from(b'A' + self.0))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Nodes(u8);

impl Nodes {
    pub const ORIGINAL: Self = Self(0b0111);

    pub fn has(self, node: Node) -> bool {
        self.0 >> node.0 & 1 == 1
    }

    pub fn with(self, node: Node) -> Self {
        Self(self.0 | 1 << node.0)
    }

    pub fn without(self, node: Node) -> Self {
        Self(self.0 & !(1 << node.0))
    }

    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(self) -> impl Iterator<Item = Node> {
        (0..NODES as u8)
            .map(Node)
            .filter(move |&node| self.has(node))
    }
}

impl FromIterator<Node> for Nodes {
    fn from_iter<T: IntoIterator<Item = Node>>(nodes: T) -> Self {
        nodes.into_iter().fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Which instance of a node's copy, in which of that node's folders. Each node numbers its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Identity {
    pub instance: u8,
    pub folder: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Member {
    pub identity: Identity,
    pub former_folder: Option<u8>,
}

/// An `Assignment`. Its `copies` follow from `stage`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub version: u8,
    pub epoch: u8,
    pub candidate: Node,
    pub claimant: u8,
    pub published: u8,
    pub active: Node,
    pub heir: Option<Node>,
    pub ackers: Nodes,
    pub commit_at_drop: u8,
    pub members: [Member; NODES],
    pub stage: Stage,
    pub doubted: bool,
    /// The position in the word of a clean stop, or zero.
    pub stopped_at: u8,
}

impl Record {
    pub fn successor(self) -> Self {
        Self {
            version: self.version + 1,
            ..self
        }
    }

    pub fn names(self, node: Node, identity: Identity) -> bool {
        self.members[node.index()].identity.instance == identity.instance
    }

    pub fn enrolling(mut self, node: Node, identity: Identity) -> Self {
        let member = &mut self.members[node.index()];
        if member.identity.folder != identity.folder {
            member.former_folder = Some(member.identity.folder);
        }
        member.identity = identity;
        self
    }

    pub fn leader(self) -> Leader {
        (self.candidate, self.claimant)
    }

    pub fn is_published(self) -> bool {
        self.epoch == self.published
    }
}

/// A node, and the instance of it that has claimed an epoch.
pub type Leader = (Node, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Swap {
    pub expected: Record,
    pub new: Record,
}
