//! A running node's part in the votes: what it knows, what its disk has of that, and who waits for the disk.
//!
//! A vote is given only once the disk covers the poll, so that no restart takes it back. But it tells
//! all that the node knows, saved or not, so that a slow disk hides nothing from the asker.

use std::collections::BTreeMap;

use candor_disk::DatabaseId;
use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use super::{Enrolment, NodeMemory, Poll, Seen, Vote, Voters};
use crate::{NodeId, Replica};

#[derive(Default)]
pub struct Voter {
    known: NodeMemory,
    /// `None` until the disk has been read.
    saved: Option<NodeMemory>,
    /// The last poll of each copy, while it waits for the disk.
    polls: BTreeMap<NodeId, BTreeMap<DatabaseId, Poll>>,
    archive_checks: BTreeMap<DatabaseId, ArchiveCheck>,
}

struct ArchiveCheck {
    connection: u64,
    has_ended: bool,
}

/// What this node's own copy of the database makes of a poll.
#[derive(Clone, Copy, PartialEq)]
pub enum Stance {
    Agrees,
    /// See [`Replica::contests`].
    Contests,
    /// It has asked itself, and has no acker. Only the archive may know of a later epoch then.
    IsLoneActive,
}

pub enum Ballot {
    Vote(Vote),
    /// Find the archive's last epoch, and give it to [`Voter::note_archived`]. The asker repeats its poll.
    AskArchive,
    None,
}

impl Stance {
    pub fn of(replica: &Replica, is_own_poll: bool, poll: &Poll) -> Self {
        if replica.contests(&poll.seen) {
            Self::Contests
        } else if is_own_poll && replica.is_lone_active() {
            Self::IsLoneActive
        } else {
            Self::Agrees
        }
    }

    /// A copy that has yet to open for the first time may turn out to contest the poll.
    pub fn without_open_copy(is_opening: bool, poll: &Poll) -> Self {
        match is_opening && poll.seen.has_forgotten_forcing() {
            true => Self::Contests,
            false => Self::Agrees,
        }
    }
}

impl Voter {
    /// With what the disk held at the start.
    pub fn load(&mut self, found: NodeMemory) {
        self.known.merge(&found);
        self.known.may_vote = found.may_vote;
        self.saved = Some(found);
    }

    pub fn known(&self) -> &NodeMemory {
        &self.known
    }

    pub fn saved(&self) -> Option<&NodeMemory> {
        self.saved.as_ref()
    }

    /// What to write, if the disk lacks anything.
    pub fn unsaved(&self) -> Option<NodeMemory> {
        (self.saved.as_ref()? != &self.known).then(|| self.known.clone())
    }

    pub fn note_saved(&mut self, memory: NodeMemory) {
        self.saved = Some(memory);
    }

    /// Returns whether anything was new.
    pub fn note(&mut self, database: DatabaseId, seen: &Seen) -> bool {
        self.known.note(database, seen)
    }

    /// Returns whether anything was new.
    pub fn take_poll(&mut self, asker: NodeId, database: DatabaseId, poll: Poll) -> bool {
        let is_new = self.note(database, &poll.seen);
        self.polls.entry(asker).or_default().insert(database, poll);
        is_new
    }

    pub fn askers(&self) -> Vec<NodeId> {
        let waiting = self.polls.iter().filter(|it| !it.1.is_empty());
        waiting.map(|(&asker, _)| asker).collect()
    }

    /// That node's polls which the disk covers by now. Each is for [`Self::vote`].
    pub fn take_covered(&mut self, asker: NodeId) -> Vec<(DatabaseId, Poll)> {
        let Some((waiting, saved)) = self.polls.get_mut(&asker).zip(self.saved.as_ref()) else {
            return Vec::new();
        };
        let is_covered = |database: &DatabaseId, poll: &mut Poll| saved.covers(*database, poll);
        waiting.extract_if(.., is_covered).collect()
    }

    /// `connection` counts this node's connections to the coordinator, and is absent without an archive.
    /// The archive is asked once for each, since the coordinator may have gone back in between.
    pub fn vote(
        &mut self,
        (database, poll): (DatabaseId, &Poll),
        voters: &Voters,
        stance: Stance,
        connection: Option<u64>,
    ) -> Ballot {
        if let Some(connection) = connection.filter(|_| stance == Stance::IsLoneActive) {
            match self.archive_checks.get(&database) {
                Some(check) if !check.has_ended => return Ballot::None,
                Some(check) if check.connection == connection => {}
                _ => {
                    let has_ended = false;
                    (self.archive_checks).insert(
                        database,
                        ArchiveCheck {
                            connection,
                            has_ended,
                        },
                    );
                    return Ballot::AskArchive;
                }
            }
        }
        let saved = self.saved.as_ref().filter(|_| stance != Stance::Contests);
        let Some(mut vote) = saved.and_then(|it| it.vote(database, poll, voters)) else {
            return Ballot::None;
        };
        if let Some(known) = self.known.databases.get(&database)
            && !Sabotage::VoteFromDiskAlone.is_on()
        {
            vote.seen.merge(known);
        }
        Ballot::Vote(vote)
    }

    /// `claimed` is zero if the archive did not tell in time.
    pub fn note_archived(&mut self, database: DatabaseId, claimed: Epoch) {
        self.note(
            database,
            &Seen {
                claimed,
                ..Seen::default()
            },
        );
        (self.archive_checks.entry(database)).and_modify(|it| it.has_ended = true);
    }

    /// The answer to another node's [`Enrolment`]. `None` until the disk has that `newcomer` votes.
    pub fn answer_enrolment(&mut self, newcomer: Option<NodeId>) -> Option<&NodeMemory> {
        self.known.enrolled.extend(newcomer);
        let saved = self.saved.as_ref()?;
        (newcomer.is_none_or(|it| saved.enrolled.contains(&it))).then_some(&self.known)
    }

    /// For this node's own enrolment.
    pub fn take_answer(&mut self, enrolment: &mut Enrolment, node: NodeId, theirs: &NodeMemory) {
        enrolment.take_answer(&mut self.known, node, theirs);
    }

    /// See [`Enrolment::advance`].
    pub fn advance(&mut self, enrolment: &mut Enrolment, me: NodeId, voters: &Voters) -> bool {
        enrolment.advance(me, &mut self.known, voters)
    }
}
