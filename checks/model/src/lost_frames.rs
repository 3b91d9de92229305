//! Frames that are lost while service resumes.
//!
//! For safety the search may lose any message for free. This is for liveness: one kind of frame at a
//! time loses its first on every link, and the links stay up, so that nobody notices.

use crate::network::Fate;
use crate::record::Node;

#[derive(Clone, Copy, PartialEq)]
pub enum Frame {
    Closed,
    Leaderless,
    Fence,
    Fenced,
    /// Or the `Follow` or `Resume` that comes of it.
    Lead,
    Append,
    Ack,
}

impl Frame {
    pub const ALL: [Self; 7] = [
        Self::Closed,
        Self::Leaderless,
        Self::Fence,
        Self::Fenced,
        Self::Lead,
        Self::Append,
        Self::Ack,
    ];
}

#[derive(Default)]
pub struct LostFrames {
    kind: Option<Frame>,
    /// The links that have lost theirs.
    spent: Vec<(Node, Node)>,
}

impl LostFrames {
    pub fn of_kind(kind: Frame) -> Self {
        let (kind, spent) = (Some(kind), Vec::new());
        Self { kind, spent }
    }

    pub fn arrives(&mut self, frame: Frame, from: Node, to: Node) -> bool {
        let is_lost = self.kind == Some(frame) && !self.spent.contains(&(from, to));
        self.spent.extend(is_lost.then_some((from, to)));
        !is_lost
    }

    /// `None` if the request is lost.
    pub fn fate(&mut self, [request, answer]: [Frame; 2], from: Node, to: Node) -> Option<Fate> {
        (self.arrives(request, from, to)).then(|| match self.arrives(answer, to, from) {
            true => Fate::Answered,
            false => Fate::AnswerLost,
        })
    }
}
