//! One node's votes for several databases. Each vote lists all voters, so sent one by one, those of
//! a fleet's start would grow with the cube of the fleet.

use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};

use super::quorum::Ticket;
use super::{Seen, Vote, Voters};

#[derive(Debug, Serialize, Deserialize)]
pub struct VoteBatch {
    voters: Voters,
    votes: Vec<(DatabaseId, Ticket, Seen)>,
}

impl VoteBatch {
    /// The votes were all given with these voters.
    pub fn new(voters: &Voters, votes: Vec<(DatabaseId, Vote)>) -> Self {
        let votes = votes.into_iter();
        Self {
            voters: voters.clone(),
            votes: votes.map(|(id, it)| (id, it.ticket, it.seen)).collect(),
        }
    }

    pub fn into_votes(self) -> impl Iterator<Item = (DatabaseId, Vote)> {
        self.votes.into_iter().map(move |(database, ticket, seen)| {
            let voters = self.voters.clone();
            (
                database,
                Vote {
                    ticket,
                    seen,
                    voters,
                },
            )
        })
    }
}
