//! Three copies, a coordinator that goes back unseen, and a disk that is replaced or emptied.
//!
//! The backup, the restore and the replacement each come at any moment, and any disk may be the one.
//! A node that is down or cut off is one that takes no step. The product's own functions decide what a
//! claim says, who may activate and which log wins. The active's rules and the watch's are restated.
//!
//! All that is in a log is committed, and an activation is one step from its fences to its publishing.
//! The main model has those in detail. A real activation gives up after seconds, so it spans no restore.

mod late_swaps;
mod state;
mod steps;

use candor_replica::decisions::{Heard, Tally, claim, outdates};
use candor_replica::{InstanceId, Member, NodeId};
use stateright::{Model, Property};

pub use late_swaps::Answer;
use state::{Identity, LateSwap, Log, Record, Replica};

pub const NO_LOSS: &str = "no active serves without the saved mail";
pub const GOES_ON: &str = "an epoch opens with the mail after both faults";
pub const GOES_ON_BESIDE_NEW_FOLDER: &str = "an epoch opens with one copy and a new folder";

const COPIES: [usize; 3] = [0, 1, 2];

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// In an activation, a folder counts if the record names none for its node.
    UnknownFolderCounts,
    /// The same, if the record names another.
    OtherFolderCounts,
    NamesUnknownFolderUnconfirmed,
    NamesOtherFolderUnconfirmed,
    OwnWriteProvesWatch,
    NewFolderProvesWatch,
    IgnoresBrokenWatch,
    FeedsEmptiedCopyUnconfirmed,
    PartialRefillLeavesNoMark,
    AnyWriteProvesWatch,
}

#[derive(Clone, Copy, Debug)]
pub struct DeposedActive {
    /// To the coordinator, before and after the restore together.
    pub writes: u8,
    pub restarts: u8,
    /// Also before, which makes the search several times longer.
    pub replaces_before_mail: bool,
    /// The copy loses its files, and its data folder keeps its id.
    pub keeps_folder: bool,
    /// Two more nodes vote for any claim. They were down, and waived, at each earlier failover.
    pub has_five_nodes: bool,
    /// One of so many first writes may get no answer, and land at any later time, also after the restore.
    pub late_swap_among: u8,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    record: Record,
    backup: Option<Record>,
    copies: [Replica; 3],
    late_swap: Option<LateSwap>,
    has_delayed_swap: bool,
    writes: u8,
    restarts: u8,
    feeds_unconfirmed: bool,
    has_just_claimed: bool,
    is_restored: bool,
    is_replaced: bool,
    is_mail_saved: bool,
    is_mail_lost: bool,
    has_gone_on: bool,
    has_gone_on_beside_new_folder: bool,
}

/// Of two copies, the first takes the step, with the second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    BackUp,
    Restore,
    ReplaceDisk(usize),
    Restart(usize),
    StopCleanly(usize),
    /// For a failover or a handover, so whatever the others would say.
    Claim(usize),
    Activate(usize, usize),
    ActivateWithAll(usize, usize),
    /// The active writes its record unchanged.
    Rewrite(usize),
    Feed(usize, usize),
    Name(usize, usize),
    Drop(usize, usize),
    PutRecordBack(usize, usize),
    /// An acker that counts echoes a probe. Reads can then be answered.
    Probe(usize, usize),
    SaveMail(usize, usize),
    /// An empty copy gets only the start of the log.
    FeedPartly(usize, usize),
    /// The second has promised a later epoch, and tells the active so.
    BeSuperseded(usize, usize),
    LandLateSwap,
}

fn node(index: usize) -> NodeId {
    NodeId(index as u32)
}

fn third(one: usize, other: usize) -> usize {
    3 - one - other
}

impl World {
    fn names_folder(&self, record: Record, index: usize) -> bool {
        record.members[index].is_some_and(|it| it.folder == self.copies[index].identity.folder)
    }

    fn is_witness(&self, record: Record, index: usize) -> bool {
        let log = self.copies[index].log;
        self.names_folder(record, index) && log.epochs != 0 && !log.is_refilling
    }

    fn is_confirmed(&self, active: usize, newcomer: usize) -> bool {
        // The watch confirms only a write.
        let it = self.copies[active];
        self.would_follow(active, third(active, newcomer))
            || (it.is_watch_proven && it.own == Some(self.record))
    }

    fn would_follow(&self, active: usize, passive: usize) -> bool {
        let (active, passive) = (self.copies[active], self.copies[passive]);
        passive.promised <= active.promised && passive.log.epochs & !active.log.epochs == 0
    }

    fn feed(&mut self, active: usize, passive: usize) -> Option<Record> {
        let (own, log) = (self.copies[active].published()?, self.copies[active].log);
        let is_emptied = self.names_folder(own, passive) && !self.is_witness(own, passive);
        let is_held = is_emptied && !self.feeds_unconfirmed && !self.is_confirmed(active, passive);
        (self.would_follow(active, passive) && !is_held).then_some(())?;
        let it = &mut self.copies[passive];
        (it.log, it.promised, it.trusted, it.own) = (log, own.epoch, true, None);
        it.version = it.version.max(log.marked_version);
        Some(own)
    }

    fn probe(&mut self, active: usize, acker: usize) -> Option<Record> {
        let own = self.feed(active, acker)?;
        let is_named = own.members[acker] == Some(self.copies[acker].identity);
        (own.ackers[acker] && is_named).then_some(())?;
        self.copies[active].is_watch_proven = true;
        self.is_mail_lost |= self.is_mail_saved && !self.copies[active].log.has_mail;
        Some(own)
    }
}

impl DeposedActive {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// A published active's write. Each passive of that epoch is taken to see it on its watch.
    fn write(&self, world: &mut World, active: usize, mut record: Record) {
        (record.version, world.has_just_claimed) = (record.version + 1, false);
        (world.record, world.writes) = (record, world.writes + 1);
        (world.copies[active].own, world.copies[active].version) = (Some(record), record.version);
        for it in COPIES {
            world.copies[it].is_watch_proven |= world.copies[it].promised == record.epoch
                && (it != active || self.has(Mutation::OwnWriteProvesWatch))
                && (world.is_witness(record, it) || self.has(Mutation::NewFolderProvesWatch));
        }
    }

    fn enrol(&self, world: &mut World, active: usize, acker: usize, mut record: Record) {
        record.ackers[acker] = true;
        for it in [active, acker] {
            record.members[it] = Some(world.copies[it].identity);
        }
        self.write(world, active, record);
        world.copies[active].log.marked_version = world.record.version;
    }

    /// `Active::review_newcomers`.
    fn name(&self, world: &mut World, active: usize, passive: usize) -> Option<()> {
        let own = (world.feed(active, passive)).filter(|it| *it == world.record)?;
        let is_named = own.members[passive] == Some(world.copies[passive].identity);
        let is_admitted = world.names_folder(own, passive)
            || world.is_confirmed(active, passive)
            || self.has(match own.members[passive] {
                None => Mutation::NamesUnknownFolderUnconfirmed,
                Some(_) => Mutation::NamesOtherFolderUnconfirmed,
            });
        (is_admitted && !(is_named && own.ackers[passive]))
            .then(|| self.enrol(world, active, passive, own))
    }

    fn claim(&self, world: &mut World, by: usize) -> Option<()> {
        let (known, standing) = (world.record.assignment(), world.copies[by].standing());
        let claim = claim(node(by), standing.instance, &known, [&standing].into_iter())?;
        let (record, it) = (&mut world.record, &mut world.copies[by]);
        (record.version, record.epoch) = (claim.version as u8, claim.epoch.0 as u8);
        record.doubted = claim.doubted;
        (it.own, it.promised, it.version) = (Some(*record), record.epoch, record.version);
        (world.writes, world.has_just_claimed) = (world.writes + 1, true);
        Some(())
    }

    /// The first of `fenced` is the candidate, and the second becomes its acker.
    fn activate(&self, world: &mut World, fenced: &[usize]) -> Option<()> {
        let (by, acker) = (fenced[0], fenced[1]);
        let is_claim = |it: &Record| *it == world.record && it.published < it.epoch;
        let own = world.copies[by].own.filter(is_claim)?;
        (fenced[1..]
            .iter()
            .all(|&it| world.copies[it].promised < own.epoch))
        .then_some(())?;
        let answer = |&it: &usize| (node(it), world.copies[it].standing());
        let (heard, mut claim) = (
            Heard::from_iter(fenced.iter().map(answer)),
            own.assignment(),
        );
        for (&node, its) in &heard {
            if self.has(Mutation::UnknownFolderCounts) {
                let stranger = Member::succeeding(None, InstanceId(u64::MAX), its.folder);
                claim.members.entry(node).or_insert(stranger);
            } else if self.has(Mutation::OtherFolderCounts) {
                (claim.members.entry(node)).and_modify(|it| it.folder = its.folder);
            }
        }
        (!heard.values().any(|its| outdates(its, &claim))).then_some(())?;
        let tally = Tally {
            votes: usize::from(self.has_five_nodes) * 4,
            silent: Vec::from_iter(self.has_five_nodes.then_some(node(third(by, acker)))),
            has_watched: world.copies[by].is_watch_proven || self.has_five_nodes,
            has_watched_pair: world.copies[by].is_watch_proven,
            ..Tally::default()
        };
        let permit = crate::product::judge_with_votes(&claim, &heard, tally)?;

        let epochs: u16 = permit.chain.iter().map(|run| 1 << run.epoch.0).sum();
        let mut logs = fenced.iter().map(|&it| world.copies[it].log);
        let has_mail = logs.any(|log| log.epochs == epochs && log.has_mail);
        world.is_mail_lost |= world.is_mail_saved && !has_mail;
        world.has_gone_on = has_mail && world.is_restored && world.is_replaced;
        world.has_gone_on_beside_new_folder = fenced.len() == 2 && !world.is_witness(own, acker);
        for &it in fenced {
            (world.copies[it].promised, world.copies[it].own) = (own.epoch, None);
        }
        let it = &mut world.copies[by];
        (it.log.epochs, it.log.has_mail, it.trusted) = (epochs | 1 << own.epoch, has_mail, true);
        it.log.is_refilling = false;
        let published = Record {
            published: own.epoch,
            active: by as u8,
            ackers: [false; 3],
            doubted: false,
            has_word_of_stop: false,
            ..own
        };
        let opened = world.copies[by].log;
        self.enrol(world, by, acker, published);
        world.copies[acker].log.epochs |= 1 << own.epoch;
        world.feed(by, acker)?;
        world.copies[acker].log = opened;
        Some(())
    }
}

impl Model for DeposedActive {
    type State = World;
    type Action = (Step, Answer);

    /// The first epoch is published, with one acker or with two.
    fn init_states(&self) -> Vec<World> {
        let copy = Replica {
            log: Log {
                epochs: 1 << 1,
                marked_version: 1,
                ..Log::default()
            },
            promised: 1,
            version: 1,
            trusted: true,
            is_watch_proven: true,
            ..Replica::default()
        };
        let world = |has_second_acker: bool| {
            let first = Some(Identity::default());
            let record = Record {
                version: 1,
                epoch: 1,
                published: 1,
                ackers: [false, true, has_second_acker],
                members: [first, first, first.filter(|_| has_second_acker)],
                ..Record::default()
            };
            let own = Some(record);
            World {
                record,
                feeds_unconfirmed: self.has(Mutation::FeedsEmptiedCopyUnconfirmed),
                copies: [Replica { own, ..copy }, copy, copy],
                ..World::default()
            }
        };
        [false, true].map(world).into()
    }

    fn actions(&self, world: &World, actions: &mut Vec<(Step, Answer)>) {
        let mut steps = Vec::new();
        self.steps(world, &mut steps);
        actions.extend(steps.iter().map(|&it| (it, Answer::Prompt)));
        if world.writes < self.late_swap_among && !world.has_delayed_swap {
            actions.extend(steps.iter().map(|&it| (it, Answer::None)));
        }
    }

    fn next_state(&self, world: &World, (step, answer): (Step, Answer)) -> Option<World> {
        let next = self.take_step(world, step)?;
        match answer {
            // Other searches have the runs in which no swap is late.
            Answer::Prompt
                if next.writes > world.writes
                    && next.writes == self.late_swap_among
                    && !next.has_delayed_swap =>
            {
                None
            }
            Answer::Prompt => Some(next),
            Answer::None => next.with_swap_delayed(world, step),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, world: &World| !world.is_mail_lost),
            Property::sometimes(GOES_ON, |_, world: &World| world.has_gone_on),
            Property::sometimes(GOES_ON_BESIDE_NEW_FOLDER, |_, world: &World| {
                world.has_gone_on_beside_new_folder
            }),
        ]
    }
}
