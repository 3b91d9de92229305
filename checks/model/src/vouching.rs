//! A separate, small model of how the nodes vouch for a coordinator that may go back unseen.
//!
//! The active on node 0 and its passives on nodes 1 and 2 never hear each other. It tries to rebuild
//! on node 3, and they try to fail over. Any other node may answer either side, or neither, at any
//! time. Both sides must never take mail. What a node keeps, how a new disk comes to vote, what is a
//! quorum and who may activate are decided by the product's own functions.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::LazyLock;

use candor_replica::decisions::{Heard, Standing, Tally, claim};
use candor_replica::{
    Assignment, DataFolderId, Enrolment, InstanceId, Member, Move, NodeId, NodeMemory, Seen, Voters,
};
use candor_store::{Epoch, Position, Run};
use stateright::{Model, Property};

pub const NO_FORK: &str = "the rebuilt and the old copies never both take mail";
pub const REBUILD_AFTER_A_BREAK: &str = "the active rebuilds though its watch has broken";
pub const FAILOVER_AFTER_A_BREAK: &str = "the passives fail over though their watch has broken";

const DATABASE: candor_disk::DatabaseId = candor_disk::DatabaseId(0);
/// The node whose disk may be replaced. The sides cannot do without their own.
const SPARE: usize = 4;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A failover under a watch that has not broken waits for no vote.
    FailoverNeedsNoQuorum,
    /// The same for a rebuild.
    RebuildNeedsNoQuorum,
    /// Half of the nodes do, even after a break.
    HalfIsEnough,
    /// A watch counts until it is seen to have broken.
    WatchShowsNothing,
    /// The active's watch need not show a write that was made after the votes.
    NoWriteAfterVotes,
    NewDiskVotesAtOnce,
    WaiverIsBroken,
}

pub struct Vouching {
    pub nodes: usize,
    /// How often the coordinator may restart, with any of its earlier records.
    pub restarts: u8,
    pub may_replace_disk: bool,
    /// The active has waived its votes beforehand.
    pub is_waived: bool,
    /// Under its first watch, an operator answers for the nodes that this side does not hear.
    pub vouched_for: Option<Side>,
    /// It has all mail at once, and each side asks it unless its watch is unbroken.
    pub has_archive: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Record {
    #[default]
    First,
    Closing,
    Rebuilt,
    Claimed,
    FailedOver,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    Active,
    Passives,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Party {
    /// The last that it wrote.
    record: Record,
    /// Those who have saved that, and all that they told.
    votes: BTreeSet<usize>,
    latest: Seen,
    /// By the restart after which it began. It goes on believing in one that has ended.
    watch: u8,
    has_seen_own_record: bool,
    has_written_after_votes: bool,
    /// Those who have answered under this watch.
    watch_votes: BTreeSet<usize>,
    /// Its last swap may land at any later time.
    has_decided: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    record: Record,
    backups: BTreeSet<Record>,
    restarts: u8,
    parties: [Party; 2],
    memories: Vec<NodeMemory>,
    /// Once the spare node's disk has been replaced.
    enrolment: Option<Enrolment>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Swap(Side),
    Poll(Side, usize),
    /// Its watch shows the record, after beginning anew if it has ended.
    Watch(Side),
    /// The active writes its record again.
    Rewrite,
    Decide(Side),
    Restart(Record),
    ReplaceDisk,
    Enrol(usize),
}

impl Side {
    pub fn other(self) -> Self {
        match self {
            Self::Active => Self::Passives,
            Self::Passives => Self::Active,
        }
    }
}

fn node(index: usize) -> NodeId {
    NodeId(index as u32)
}

fn passives() -> Heard {
    let standing = Standing {
        trusted: true,
        promised: Epoch(1),
        runs: vec![Run {
            epoch: Epoch(1),
            start: Position::START,
            end: Position::START + 1000,
            parent: Epoch(0),
        }],
        ..Standing::default()
    };
    Heard::from([1, 2].map(|it| (node(it), standing.clone())))
}

impl Record {
    fn assignment(self) -> &'static Assignment {
        static ALL: LazyLock<[Assignment; 5]> = LazyLock::new(|| {
            use Record::*;
            [First, Closing, Rebuilt, Claimed, FailedOver].map(Record::build)
        });
        &ALL[self as usize]
    }

    fn build(self) -> Assignment {
        let member = Member::succeeding(None, InstanceId::default(), DataFolderId::default());
        let mut record = Assignment {
            epoch: Epoch(1),
            published_epoch: Epoch(1),
            members: [0, 1, 2].map(|it| (node(it), member)).into(),
            ..Assignment::new([0, 1, 2].map(node).into())
        };
        let (leaving, joining) = (node(1), node(3));
        let step = Move { leaving, joining };
        match self {
            Self::First => {}
            Self::Closing => (record.closing, record.placement_number) = (Some(step), 1),
            Self::Rebuilt => {
                (record.copies, record.placement_number) = (step.applied_to(&record.copies), 2)
            }
            Self::Claimed => {
                record = claim(node(1), InstanceId::default(), &record, passives().values())
                    .expect("node 1 has a copy");
            }
            Self::FailedOver => (record.epoch, record.published_epoch) = (Epoch(2), Epoch(2)),
        }
        record
    }
}

impl Vouching {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// `Context::tally_for_claim`, and `Active::tally`. The first watch was proven beforehand.
    fn tally(&self, party: &Party, side: Side) -> Tally {
        let is_proven = party.watch == 0
            || (side == Side::Passives && 2 * party.watch_votes.len() > self.nodes);
        let has_shown = party.has_seen_own_record || self.has(Mutation::WatchShowsNothing);
        let silent = (0..self.nodes).filter(|it| !party.votes.contains(it));
        let mut tally = Tally {
            votes: party.votes.len(),
            silent: silent.map(node).collect(),
            has_watched: is_proven && has_shown,
            has_watched_pair: party.watch == 0 && has_shown,
            is_excused: self.vouched_for == Some(side) && party.watch == 0 && has_shown,
            is_waived: self.is_waived && !self.has(Mutation::WaiverIsBroken),
            latest: party.latest.clone(),
        };
        let needs_none = match side {
            Side::Active => Mutation::RebuildNeedsNoQuorum,
            Side::Passives => Mutation::FailoverNeedsNoQuorum,
        };
        if tally.has_watched && self.has(needs_none) {
            (tally.votes, tally.silent) = (self.nodes, Vec::new());
        }
        tally.votes += usize::from(self.has(Mutation::HalfIsEnough));
        tally
    }

    fn may_go_on(&self, party: &Party, side: Side) -> bool {
        let (tally, mut record) = (self.tally(party, side), party.record.assignment().clone());
        record.waives_votes = self.is_waived;
        let has_written = party.has_written_after_votes || self.has(Mutation::NoWriteAfterVotes);
        match party.record {
            Record::Closing => {
                tally.is_excused
                    || (tally.allows_lone_move(record.epoch)
                        && (has_written || tally.majority_confirms(record.epoch)))
            }
            Record::Claimed => {
                crate::product::judge_with_votes(&record, &passives(), tally).is_some()
            }
            _ => false,
        }
    }

    fn enrol(&self, world: &mut World, peer: usize) -> Option<()> {
        let (enrolment, theirs) = (world.enrolment.as_mut()?, world.memories[peer].clone());
        let own = Some(&mut world.memories[SPARE]).filter(|it| !it.may_vote)?;
        let voters = Voters {
            enrolled: theirs.enrolled.clone(),
            ..Voters::default()
        };
        enrolment.take_answer(own, node(peer), &theirs);
        enrolment.advance(node(SPARE), own, &voters);
        Some(())
    }
}

impl World {
    pub fn has_gone_on(&self, side: Side) -> bool {
        matches!(
            self.parties[side as usize].record,
            Record::Rebuilt | Record::FailedOver
        )
    }

    /// All that one side, the coordinator and these nodes know between them.
    pub fn as_seen_by(&self, side: Side, nodes: &[usize]) -> impl PartialEq + Debug + use<> {
        let memories = Vec::from_iter(nodes.iter().map(|&it| self.memories[it].clone()));
        (
            self.record,
            self.restarts,
            self.parties[side as usize].clone(),
            memories,
        )
    }

    fn swap(&mut self, side: Side) -> Option<()> {
        let party = &mut self.parties[side as usize];
        let new = match (party.record, side) {
            (Record::First, Side::Active) => Record::Closing,
            (Record::First, Side::Passives) => Record::Claimed,
            (Record::Closing, _) if party.has_decided => Record::Rebuilt,
            (Record::Claimed, _) if party.has_decided => Record::FailedOver,
            _ => return None,
        };
        (self.record == party.record).then_some(())?;
        (self.record, party.record) = (new, new);
        (party.votes, party.has_seen_own_record) = Default::default();
        self.backups.insert(new);
        Some(())
    }

    fn poll(&mut self, side: Side, voter: usize) -> Option<()> {
        let (party, memory) = (&mut self.parties[side as usize], &mut self.memories[voter]);
        // If the other side's node answers, the copies hear each other.
        let rivals = [&[1, 2][..], &[0]][side as usize];
        (memory.may_vote && !party.has_decided && !rivals.contains(&voter)).then_some(())?;
        memory.note(DATABASE, &Seen::of(party.record.assignment()));
        party.latest.merge(&memory.databases[&DATABASE]);
        party
            .votes
            .extend((party.record != Record::First).then_some(voter));
        // The active's watch is proven only by an acker, and the first watch needs no proof.
        (party.watch_votes).extend((side == Side::Passives && party.watch > 0).then_some(voter));
        Some(())
    }

    fn goes_on_after_a_break(&self, side: Side, record: Record) -> bool {
        let party = &self.parties[side as usize];
        party.record == record && party.watch > 0
    }
}

impl Model for Vouching {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let memory = NodeMemory {
            databases: [(DATABASE, Seen::of(Record::First.assignment()))].into(),
            enrolled: (0..self.nodes).map(node).collect(),
            may_vote: true,
        };
        vec![World {
            record: Record::First,
            backups: [Record::First].into(),
            restarts: 0,
            parties: Default::default(),
            memories: vec![memory; self.nodes],
            enrolment: None,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for side in [Side::Active, Side::Passives] {
            steps.extend([Step::Swap(side), Step::Watch(side), Step::Decide(side)]);
            steps.extend((0..self.nodes).map(|voter| Step::Poll(side, voter)));
        }
        steps.push(Step::Rewrite);
        if world.restarts < self.restarts {
            steps.extend(world.backups.iter().copied().map(Step::Restart));
        }
        if self.may_replace_disk {
            steps.extend(world.enrolment.is_none().then_some(Step::ReplaceDisk));
            steps.extend((0..self.nodes).filter(|&it| it != SPARE).map(Step::Enrol));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Swap(side) => next.swap(side)?,
            Step::Poll(side, voter) => next.poll(side, voter)?,
            Step::Watch(side) => {
                let party = Some(&mut next.parties[side as usize]).filter(|it| !it.has_decided)?;
                if std::mem::replace(&mut party.watch, world.restarts) != world.restarts {
                    party.watch_votes.clear();
                }
                party.has_seen_own_record =
                    world.record == party.record && party.record != Record::First;
            }
            Step::Rewrite => {
                let party = &mut next.parties[Side::Active as usize];
                let has_votes = self.tally(party, Side::Active).allows_lone_move(Epoch(1));
                let is_due = party.record == Record::Closing && !party.has_written_after_votes;
                (has_votes && is_due && world.record == party.record).then_some(())?;
                (party.has_written_after_votes, party.has_seen_own_record) = (true, false);
            }
            Step::Decide(side) => {
                let party = &mut next.parties[side as usize];
                let is_archived = self.has_archive && world.has_gone_on(side.other());
                let is_stopped = is_archived && !self.tally(party, side).has_watched_pair;
                (self.may_go_on(party, side) && !is_stopped).then_some(())?;
                // Nothing else matters from here on.
                *party = Party {
                    record: party.record,
                    watch: party.watch,
                    has_decided: true,
                    ..Party::default()
                };
            }
            Step::Restart(record) => (next.record, next.restarts) = (record, world.restarts + 1),
            Step::ReplaceDisk => {
                next.memories[SPARE] = NodeMemory {
                    may_vote: self.has(Mutation::NewDiskVotesAtOnce),
                    ..NodeMemory::default()
                };
                next.enrolment = Some(Enrolment::default());
                // Its links broke, which ends its votes.
                next.parties
                    .iter_mut()
                    .for_each(|it| _ = it.votes.remove(&SPARE));
            }
            Step::Enrol(peer) => self.enrol(&mut next, peer)?,
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, world: &World| {
                world.parties.each_ref().map(|it| it.record)
                    != [Record::Rebuilt, Record::FailedOver]
            }),
            Property::sometimes(REBUILD_AFTER_A_BREAK, |_, world: &World| {
                world.goes_on_after_a_break(Side::Active, Record::Rebuilt)
            }),
            Property::sometimes(FAILOVER_AFTER_A_BREAK, |_, world: &World| {
                world.goes_on_after_a_break(Side::Passives, Record::FailedOver)
            }),
        ]
    }
}
