//! One state of the search.

use std::fmt;
use std::ops::{Index, IndexMut};

use crate::copy::{Ack, Active, Feed, Passive, Replica, Role};
use crate::disk::Disk;
use crate::identity::Spare;
use crate::log::{Content, Entry, Log};
use crate::moving::{JOINING, Stage};
use crate::network::Parcel;
use crate::record::{NODES, Node, Nodes, Record};
use crate::{Budget, Scenario};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub copies: [Replica; NODES],
    /// What a node has beside the process and the folder that the others meet now.
    pub spares: [Option<Spare>; NODES],
    pub record: Record,
    pub noted_commit: u8,
    /// Every earlier record, for as long as one may be restored.
    pub backups: Vec<Record>,
    /// It has been restored, and the database has not been healthy since.
    pub is_coordinator_harmed: bool,
    /// It answers reads, and fails every swap.
    pub is_coordinator_full: bool,
    pub held: Vec<Parcel>,
    pub left: Budget,
    /// The committed log, as clients have been told of it.
    pub owed: Log,
    /// An active has committed a log that neither contains `owed` nor is part of it.
    pub has_forked: bool,
    pub has_read_stale: bool,
}

impl World {
    /// A healthy database in its first epoch, in which A is active.
    pub fn healthy(scenario: &Scenario) -> Self {
        let (leader, epoch, version, stage) = (Node(0), 1, 3, Stage::default());
        let ackers = Nodes::ORIGINAL.without(leader);
        let record = Record {
            version,
            epoch,
            candidate: leader,
            claimant: 0,
            members: Default::default(),
            published: epoch,
            active: leader,
            ackers,
            stage,
            doubted: false,
            commit_at_drop: 0,
            heir: None,
            stopped_at: 0,
        };
        let created = Record {
            version: 1,
            epoch: 0,
            published: 0,
            ..record
        };
        let log = [Content::Opening, Content::Mark { version }]
            .into_iter()
            .fold(Log::default(), |log, content| {
                log.with(Entry {
                    epoch,
                    commit: 0,
                    content,
                })
            });
        let passive = Replica {
            disk: Disk::holding(log),
            committed: log.end(),
            known_commit: log.end(),
            promised: (epoch, Some(record.leader())),
            highest_version: version,
            trusted: true,
            role: Role::Passive(Passive {
                leader,
                instance: 0,
                epoch,
                trusted_at: Some(0),
            }),
            has_pages: true,
            ..Replica::default()
        };
        let mut world = Self {
            copies: std::array::from_fn(|_| passive.clone()),
            spares: Default::default(),
            record,
            noted_commit: 0,
            backups: Vec::from_iter((scenario.budget.restores > 0).then_some(created)),
            is_coordinator_harmed: false,
            is_coordinator_full: false,
            held: Vec::new(),
            left: scenario.budget,
            owed: log,
            has_forked: false,
            has_read_stale: false,
        };
        let mut feeds = [Feed::default(); NODES];
        for acker in ackers.iter() {
            let ack = Ack {
                durable: log.end(),
                caught_up: true,
                echoes: false,
                has_saved: false,
            };
            feeds[acker.index()] = Feed {
                is_streaming: true,
                ack,
                mark: Some(log.end()),
                ..Feed::default()
            };
        }
        world[leader].role = Role::Active(Active {
            record,
            opened: 1,
            synced: log.end(),
            feeds,
            read: None,
            is_reopening: false,
            has_tried_to_finish: false,
            is_in_doubt: false,
            has_lost_watch: false,
            is_unwatched: false,
            has_stopped: false,
        });
        world[JOINING] = Replica::default();
        world
    }

    /// The coordinator has the active's own record, and its living passives follow it and are level.
    pub fn is_healthy(&self, alive: Nodes) -> bool {
        let leader = self.record.active;
        let is_level = |node| {
            self.is_in_session(leader, node)
                && self[node].trusted
                && self[node].log() == self[leader].log()
        };
        self[leader].is_serving()
            && self[leader].leading() == Some(self.record)
            && self
                .record
                .stage
                .copies()
                .among(alive)
                .without(leader)
                .iter()
                .all(is_level)
    }

    pub fn tell_clients(&mut self, committed: Log) {
        if committed.starts_with(self.owed) {
            self.owed = committed;
        }
        self.has_forked |= !self.owed.starts_with(committed);
    }
}

impl Index<Node> for World {
    type Output = Replica;

    fn index(&self, node: Node) -> &Replica {
        &self.copies[node.index()]
    }
}

impl IndexMut<Node> for World {
    fn index_mut(&mut self, node: Node) -> &mut Replica {
        &mut self.copies[node.index()]
    }
}

impl fmt::Display for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record {
            version,
            epoch,
            active,
            published,
            ackers,
            doubted,
            ..
        } = self.record;
        let doubt = if doubted { "?" } else { "" };
        write!(
            f,
            "v{version}{doubt} e{epoch} p{published} {active:?}{ackers:?}"
        )?;
        for (copy, node) in self.copies.iter().zip(0..) {
            let trust = if copy.trusted { "+" } else { "-" };
            write!(
                f,
                " | {:?}{trust}{} {:?}",
                Node(node),
                copy.promised.0,
                copy.log()
            )?;
        }
        Ok(())
    }
}
