//! One copy: its disk, and what its process remembers (`context.rs` and `roles.rs` in the product).

use crate::disk::Disk;
use crate::log::{Content, Entry, Log};
use crate::moving::Stage;
use crate::record::{Identity, Leader, NODES, Node, Record, Swap};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub identity: Identity,
    pub disk: Disk,
    /// What its disk really held at start, while it may have read less.
    pub unread: Option<Disk>,
    pub committed: u8,
    pub known_commit: u8,
    pub promised: (u8, Option<Leader>),
    pub highest_version: u8,
    pub trusted: bool,
    pub proposal: Option<Swap>,
    pub role: Role,
    /// Has verified every page. Only a copy that is being moved lacks any.
    pub has_pages: bool,
    /// The placement on its node's disk.
    pub saved: Stage,
    /// Unknown to the copy: its disk has lied, and it has not caught up since.
    pub is_harmed: bool,
    /// Unknown to the copy: its log before the last cut, which an old disk may bring back.
    pub before_cut: Log,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    /// Leaderless, or fenced and waiting for a session. Only timeouts tell those apart.
    #[default]
    Idle,
    Passive(Passive),
    Candidate(Candidate),
    Active(Active),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Passive {
    pub leader: Node,
    /// Of the leader. It stands for the session, which no other instance knows.
    pub instance: u8,
    pub epoch: u8,
    /// Zero once it has got there.
    pub trusted_at: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    pub claim: Record,
    pub noted_commit: u8,
    pub heard: [Option<Standing>; NODES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Standing {
    pub identity: Identity,
    pub disk: Disk,
    pub promised: u8,
    pub version: u8,
    pub known_commit: u8,
    pub trusted: bool,
    pub has_unread: bool,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Active {
    pub record: Record,
    pub opened: u8,
    /// Shipping runs alongside the local sync, so an honest disk may lose what lies beyond this.
    pub synced: u8,
    pub feeds: [Feed; NODES],
    pub read: Option<Read>,
    /// It has proposed to give up the closing move.
    pub is_reopening: bool,
    /// It has proposed to finish it. Kept only where restores are noticed.
    pub has_tried_to_finish: bool,
    /// It has seen another record than its own, and lacks the proof to put that back.
    pub is_in_doubt: bool,
    /// A restore has broken its watch since an acker last echoed. It may not have noticed yet.
    pub has_lost_watch: bool,
    /// So that watch has never shown its placement.
    pub is_unwatched: bool,
    /// It commits and answers nothing more.
    pub has_stopped: bool,
}

/// A client's read that waits for its proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Feed {
    pub is_streaming: bool,
    pub follower: Identity,
    pub ack: Ack,
    /// Where an acker starts to count.
    pub mark: Option<u8>,
    /// The mark was made while a move was closing, and two of the new copies have yet to hold it.
    pub awaits_new_copies: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ack {
    pub durable: u8,
    pub caught_up: bool,
    /// Echoes a probe that was sent after the waiting read arrived.
    pub echoes: bool,
    /// Its node has saved that the move is closing.
    pub has_saved: bool,
}

impl Replica {
    pub fn log(&self) -> Log {
        self.disk.log
    }

    pub fn active(&self) -> Option<&Active> {
        match &self.role {
            Role::Active(active) => Some(active),
            _ => None,
        }
    }

    pub fn active_mut(&mut self) -> Option<&mut Active> {
        match &mut self.role {
            Role::Active(active) => Some(active),
            _ => None,
        }
    }

    /// The record under which it leads, or means to.
    pub fn leading(&self) -> Option<Record> {
        match &self.role {
            Role::Candidate(candidate) => Some(candidate.claim),
            Role::Active(active) => Some(active.record),
            Role::Idle | Role::Passive(_) => None,
        }
    }

    pub fn is_serving(&self) -> bool {
        (self.active()).is_some_and(|it| it.record.is_published() && self.committed >= it.opened)
    }

    pub fn standing(&self) -> Standing {
        Standing {
            identity: self.identity,
            disk: self.disk,
            promised: self.promised.0,
            version: self.highest_version.max(self.log().mark()),
            known_commit: self.known_commit,
            trusted: self.trusted,
            has_unread: self.unread.is_some(),
            stage: self.saved,
        }
    }

    pub fn promise(&mut self, epoch: u8, leader: Leader) -> bool {
        let (promised, to) = self.promised;
        let is_free = to.is_none_or(|to| to == leader);
        let keeps = epoch > promised || (epoch == promised && is_free);
        if keeps {
            self.promised = (epoch, Some(leader));
        }
        keeps
    }

    pub fn change_role(&mut self, role: Role) {
        (self.role, self.proposal) = (role, None);
    }

    /// Takes a fence or a greeting, if no promise forbids it.
    pub fn obey(&mut self, leader: Leader, epoch: u8) -> bool {
        let before = self.promised;
        let obeys = self.promise(epoch, leader);
        if self.promised != before {
            self.change_role(Role::Idle);
        }
        obeys
    }

    pub fn earn_trust(&mut self) {
        (self.trusted, self.is_harmed) = (true, false);
    }

    pub fn commit(&mut self, position: u8) {
        self.committed = self.committed.max(position.min(self.log().end()));
        self.known_commit = self.known_commit.max(self.committed);
    }

    /// Refuses to cut what is committed.
    pub fn cut(&mut self, at: u8) -> bool {
        if (self.committed..self.log().end()).contains(&at) {
            self.before_cut = self.log();
            self.disk.log = self.log().until(at);
        }
        at >= self.committed
    }

    /// Adds the last entry of `source`, unless the hash chain says that it does not follow.
    pub fn append(&mut self, source: Log) -> bool {
        let follows = source.until(source.end() - 1) == self.log();
        if follows {
            self.disk.extend(source);
            self.commit(source.last().map_or(0, |entry| entry.commit));
        }
        follows
    }

    pub fn write(&mut self, epoch: u8, content: Content) {
        let commit = self.committed;
        self.disk = Disk::holding(self.log().with(Entry {
            epoch,
            commit,
            content,
        }));
    }
}
