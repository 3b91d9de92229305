//! A separate, small model of the commit rule: which disks a reply needs, and which an activation hears.
//!
//! One active writes a few records. Meanwhile its second acker may be dropped or moved, its stand-ins
//! replaced, and the coordinator put back to a backup. Then each node may restart, stay down, or
//! forget. The activation is judged by the product's `Evidence::judge`. The active's side is restated
//! from `active::third_disk` in `replica`, and a stand-in's from `stand_in`.

pub(crate) mod activation;
mod sites;

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "no activation goes on without mail that was confirmed";
pub const NO_OPERATOR: &str = "mail that was on three disks comes back by itself when two forget";
pub const POWER_CUT_IS_HARMLESS: &str = "honest disks never make the database wait";
pub const NO_WAIT_FOR_STAND_INS: &str = "ackers that kept running need no stand-in";
pub const SITE_MAY_BE_LOST: &str = "confirmed mail is on a disk outside each site";
pub const THREE_COPIES_FORGET: &str = "mail that all three copies forget is kept or waited for";

const NODES: usize = 5;
const MAX_RECORDS: usize = 3;
const MAX_FORGETFUL: u8 = 2;
pub const ACTIVE: usize = 0;
pub const ACKER: usize = 1;
/// The third copy is here until it moves to [`SPARE`].
const THIRD: usize = 2;
const STAND_IN: usize = 3;
const SPARE: usize = 4;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// With no third disk and no note, the reply goes all the same.
    TwoDisksWillDo,
    /// The position goes to the coordinator together with the records, not after their commit.
    NoteAheadOfCommit,
    /// Two disks commit while a third is only late, and a note takes its place.
    CommitOnTwoDisks,
    /// A disk that is back ends the state of two disks without getting what was committed meanwhile.
    GapStaysOpen,
    UnnamedDiskCounts,
    /// A disk counts while the swap that takes it off is under way.
    LeavingDiskCounts,
    DropWithoutCommit,
    /// A stand-in counts for a record though it lacks the unsecured ones before.
    StandInSkipsRecords,
    /// A stand-in drops what the active and one acker have.
    ReleaseOnTwoCopies,
    /// Full files of a copy's node drop records that their others do not show to be committed.
    EvictWithoutTrace,
    SilentStandInIsSkipped,
    /// Nodes that the record does not name are never asked.
    OnlyNamedNodesAreAsked,
    /// Three disks will do, though they are in one site.
    OneSiteWillDo,
    /// With no disk of another site in reach, the coordinator's note will do.
    NoteStandsForSecondSite,
    /// A reply needs no file outside the copies' folders.
    CopiesAreEnough,
    /// A stand-in keeps no commit position when it drops records.
    ReleaseWithoutPosition,
    /// The active's node saves each record's position in place of the record.
    OwnFilesHaveOnlyPosition,
    /// What the first acker's node saves outside its copy counts as a third disk.
    AckersFilesAreAThirdDisk,
    /// An activation hears the files of the active's node and the stand-ins, and no acker's.
    AckersFilesAreNotHeard,
    /// A full stand-in drops its oldest records, in place of putting off new mail.
    FullStandInDropsLog,
    /// A node that the record does not name saves the records, and nothing that is named their position.
    UnnamedWithoutTrace,
}

pub struct ThreeDisks {
    pub records: u8,
    /// How often the database's record may change.
    pub swaps: u8,
    pub moves_a_copy: bool,
    pub restores_coordinator: bool,
    /// A node that the record does not name may be the third disk.
    pub asks_unnamed_node: bool,
    /// Each node's site. All the same, in a cluster without sites.
    pub sites: [u8; NODES],
    /// The copy's node whose own files work: [`ACTIVE`] or [`ACKER`]. Without one, those files and
    /// the kept positions are left out, which keeps the search small.
    pub node_with_files: Option<usize>,
    pub mutation: Option<Mutation>,
    pub verdicts: activation::Verdicts,
}

/// The coordinator's record. Positions count records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    third_copy: usize,
    is_third_an_acker: bool,
    stand_ins: [bool; NODES],
    commit_at_drop: u8,
}

impl Record {
    const FIRST: Self = Self {
        third_copy: THIRD,
        is_third_an_acker: true,
        stand_ins: [false, false, false, true, false],
        commit_at_drop: 0,
    };

    fn has_acker(&self, node: usize) -> bool {
        self.is_third_an_acker && self.third_copy == node
    }

    fn names(&self, node: usize) -> bool {
        self.stand_ins[node] || self.has_acker(node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    KeepsRunning,
    Restarts,
    StaysDown,
    /// It restarts with so many records in its copy, and none as a stand-in.
    Forgets(u8),
    /// It restarts with no record in its copy, but with the files outside that.
    CopyForgets,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// What the active has in memory, and the commit position that each record carries.
    written: u8,
    carried_commits: [u8; MAX_RECORDS],
    committed: u8,
    /// Clients have been told or shown the records up to here.
    secured: u8,
    /// What each node's copy has synced.
    logs: [u8; NODES],
    /// One bit for each record that a node has synced as a stand-in.
    held: [u8; NODES],
    /// The commit position that it saved when it last dropped some.
    kept_commits: [u8; NODES],
    /// As the active knows it, and the swap that it has not heard the end of.
    record: Record,
    proposal: Option<Record>,
    stored: Record,
    noted: u8,
    swaps: u8,
    is_restored: bool,
    forgetful: u8,
    /// Some record was committed while every further disk had failed, and has had no third one since.
    is_thin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    /// The active and the first acker do it together. The main model has them apart.
    SyncCopy(usize),
    SaveAsStandIn(usize, u8),
    Release(usize),
    /// Only a copy's own node does that, since its files are no third disk.
    Evict(usize),
    StandInForgets(usize),
    Secure(usize),
    /// Every further disk has failed.
    CommitWithoutThirdDisk,
    FillGap,
    Note,
    CommitWithUnnamedNode,
    /// The stand-in saves the position of what the unnamed node holds.
    KeepPosition,
    ToggleAcker,
    ToggleStandIn(usize),
    FinishMove,
    LandSwap,
    LearnOfSwap,
    RestoreCoordinator,
}

fn bits_below(position: u8) -> u8 {
    (1 << position) - 1
}

impl World {
    fn propose(&mut self, mut next: Record, has_leaver: bool) {
        if has_leaver {
            next.commit_at_drop = self.committed;
        }
        (self.proposal, self.swaps) = (Some(next), self.swaps + 1);
    }
}

impl ThreeDisks {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn counts(&self, world: &World, is_named: impl Fn(&Record) -> bool) -> bool {
        let stays = world.proposal.as_ref().is_none_or(&is_named);
        (is_named(&world.record) || self.has(Mutation::UnnamedDiskCounts))
            && (stays || self.has(Mutation::LeavingDiskCounts))
    }

    /// How far that node's disk can secure the log.
    fn third_disk_holds(&self, world: &World, node: usize) -> u8 {
        let (held, mut holds) = (world.held[node], 0);
        if self.counts(world, |it| it.names(node)) || node == ACKER {
            holds = match self.has(Mutation::StandInSkipsRecords) {
                true => 8 - held.leading_zeros() as u8,
                false => (held | bits_below(world.secured)).trailing_ones() as u8,
            };
        }
        match self.counts(world, |it| it.has_acker(node)) {
            true => holds.max(world.logs[node]),
            false => holds,
        }
    }

    /// How far some file outside the copies' folders can secure the log.
    fn in_file_apart(&self, world: &World) -> u8 {
        if self.node_with_files.is_none() || self.has(Mutation::CopiesAreEnough) {
            return u8::MAX;
        }
        let counts = |&node: &usize| node <= ACKER || self.counts(world, |it| it.names(node));
        let holds = |node: usize| (world.held[node] | bits_below(world.secured)).trailing_ones();
        (0..NODES).filter(counts).map(holds).fold(0, u32::max) as u8
    }

    fn take(&self, world: &mut World, step: Step) {
        let (record, keeps_commit) = (world.record, !self.has(Mutation::DropWithoutCommit));
        let mut next = record;
        match step {
            Step::Write => {
                world.carried_commits[usize::from(world.written)] = world.committed;
                world.written += 1;
            }
            Step::SyncCopy(ACTIVE) => {
                world.logs[ACTIVE] += 1;
                world.logs[ACKER] += 1;
            }
            Step::SyncCopy(node) => world.logs[node] += 1,
            Step::SaveAsStandIn(ACTIVE, index) if self.has(Mutation::OwnFilesHaveOnlyPosition) => {
                world.kept_commits[ACTIVE] = index + 1;
            }
            Step::SaveAsStandIn(node, index) => world.held[node] |= 1 << index,
            Step::Release(node) => {
                let on_third = match self.has(Mutation::ReleaseOnTwoCopies) || node <= ACKER {
                    true => world.committed,
                    false if self.counts(world, |it| it.has_acker(record.third_copy)) => {
                        world.logs[record.third_copy]
                    }
                    false => 0,
                };
                let point = on_third.min(world.committed);
                let keeps_commit =
                    self.node_with_files.is_some() && !self.has(Mutation::ReleaseWithoutPosition);
                if keeps_commit && world.held[node] & bits_below(point) != 0 {
                    world.kept_commits[node] = point;
                }
                world.held[node] &= !bits_below(point);
            }
            Step::Evict(node) => {
                let gone = match self.has(Mutation::EvictWithoutTrace) {
                    true => world.written,
                    false => world.commit_carried_by(world.held[node]),
                };
                world.held[node] &= !bits_below(gone);
            }
            Step::StandInForgets(node) => {
                (world.held[node], world.forgetful) = (0, world.forgetful + 1);
                world.kept_commits[node] = 0;
            }
            Step::Secure(node) => {
                let on_three = self
                    .third_disk_holds(world, node)
                    .min(self.paired(world, step));
                world.secured = world.secured.max(on_three.min(self.in_file_apart(world)));
                world.committed = world.committed.max(on_three);
            }
            Step::CommitWithoutThirdDisk => {
                let paired = self.paired(world, step);
                let is_news = paired > world.committed;
                world.is_thin |= is_news && !self.has(Mutation::CommitOnTwoDisks);
                world.committed = world.committed.max(paired);
                if self.has(Mutation::TwoDisksWillDo) {
                    world.secured = world.committed;
                }
            }
            Step::Note if self.has(Mutation::NoteAheadOfCommit) => world.noted = world.written,
            Step::Note => (world.noted, world.secured) = (world.committed, world.committed),
            Step::FillGap => {
                if !self.has(Mutation::GapStaysOpen) {
                    let on_third_copy = bits_below(world.logs[world.stored.third_copy]);
                    world.held[STAND_IN] |= bits_below(world.committed) & !on_third_copy;
                }
                world.is_thin = false;
            }
            Step::CommitWithUnnamedNode => {
                let paired = self.paired(world, step);
                world.held[SPARE] |= bits_below(paired) & !bits_below(world.secured);
                world.committed = world.committed.max(paired);
                if self.has(Mutation::UnnamedWithoutTrace) {
                    world.secured = world.committed;
                }
            }
            Step::KeepPosition => {
                let holds = (world.held[SPARE] | bits_below(world.secured)).trailing_ones() as u8;
                world.kept_commits[STAND_IN] = world.committed;
                world.secured = holds.min(world.committed);
            }
            Step::ToggleAcker => {
                next.is_third_an_acker ^= true;
                world.propose(next, record.is_third_an_acker && keeps_commit);
            }
            Step::ToggleStandIn(node) => {
                next.stand_ins[node] ^= true;
                world.propose(next, record.stand_ins[node] && keeps_commit);
            }
            Step::FinishMove => {
                // The leaving copy has no voice from then on.
                world.is_thin |= world.logs[SPARE] < world.logs[THIRD].min(world.committed);
                (next.third_copy, next.is_third_an_acker) = (SPARE, true);
                world.propose(next, keeps_commit);
            }
            Step::LandSwap => world.stored = world.proposal.unwrap_or(record),
            Step::LearnOfSwap => (world.record, world.proposal) = (world.stored, None),
            Step::RestoreCoordinator => {
                // The copies' own disks remember a move.
                let third_copy = world.stored.third_copy;
                world.stored = Record {
                    third_copy,
                    ..Record::FIRST
                };
                (world.noted, world.is_restored) = (0, true);
            }
        }
    }
}

impl Model for ThreeDisks {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            written: 0,
            carried_commits: [0; MAX_RECORDS],
            committed: 0,
            secured: 0,
            logs: [0; NODES],
            held: [0; NODES],
            kept_commits: [0; NODES],
            record: Record::FIRST,
            proposal: None,
            stored: Record::FIRST,
            noted: 0,
            swaps: 0,
            is_restored: false,
            forgetful: 0,
            is_thin: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.is_restored {
            return;
        }
        steps.extend((world.written < self.records).then_some(Step::Write));
        steps.extend([Step::CommitWithoutThirdDisk, Step::Note]);
        // The searches with a node's own files are large enough without it.
        let may_fill_gap = world.is_thin && self.node_with_files.is_none();
        steps.extend(may_fill_gap.then_some(Step::FillGap));
        if self.asks_unnamed_node {
            steps.push(Step::CommitWithUnnamedNode);
            let is_named = self.counts(world, |it| it.names(STAND_IN));
            steps.extend(is_named.then_some(Step::KeepPosition));
        }
        let spare = self.moves_a_copy.then_some(SPARE);
        let copies = [ACTIVE, THIRD].into_iter().chain(spare);
        let behind = copies.filter(|&it| world.logs[it] < world.written);
        steps.extend(behind.map(Step::SyncCopy));
        if let Some(node) = self.node_with_files {
            let unsecured = world.secured..world.written;
            steps.extend(unsecured.map(|index| Step::SaveAsStandIn(node, index)));
            steps.extend([Step::Release(node), Step::Evict(node)]);
            let is_third_disk = self.has(Mutation::AckersFilesAreAThirdDisk);
            steps.extend(is_third_disk.then_some(Step::Secure(node)));
        }
        let may_swap = world.proposal.is_none() && world.swaps < self.swaps;
        for node in [THIRD, STAND_IN, SPARE] {
            steps.extend([Step::Secure(node), Step::Release(node)]);
            steps.extend((self.has(Mutation::FullStandInDropsLog)).then_some(Step::Evict(node)));
            if world.record.names(node) || self.has(Mutation::UnnamedDiskCounts) {
                let unsecured = world.secured..world.written;
                steps.extend(unsecured.map(|index| Step::SaveAsStandIn(node, index)));
            }
            if world.held[node] != 0 && world.forgetful < MAX_FORGETFUL {
                steps.push(Step::StandInForgets(node));
            }
            if may_swap && !world.record.has_acker(node) {
                steps.push(Step::ToggleStandIn(node));
            }
        }
        steps.extend(may_swap.then_some(Step::ToggleAcker));
        let may_move = may_swap && self.moves_a_copy && world.record.third_copy == THIRD;
        steps.extend(may_move.then_some(Step::FinishMove));
        steps.extend(world.proposal.map(|it| match it == world.stored {
            true => Step::LearnOfSwap,
            false => Step::LandSwap,
        }));
        steps.extend((self.restores_coordinator).then_some(Step::RestoreCoordinator));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        self.take(&mut world, step);
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |model: &Self, world: &World| {
                let worst = model.worst_crashes(world);
                match world.is_restored {
                    // A backup has neither the notes nor the later names. Only the bytes are left.
                    true => world.is_thin || worst.least_kept_with_all_up >= world.secured,
                    false => worst.least_kept >= world.secured,
                }
            }),
            Property::always(NO_OPERATOR, |model: &Self, world: &World| {
                world.is_thin || !model.worst_crashes(world).waits_with_all_up
            }),
            Property::always(POWER_CUT_IS_HARMLESS, |model: &Self, world: &World| {
                model.activate(world, [Fate::Restarts; NODES]).is_some()
            }),
            Property::always(THREE_COPIES_FORGET, |model: &Self, world: &World| {
                let is_promised =
                    model.node_with_files.is_some() && world.forgetful == 0 && !world.is_restored;
                let kept = || model.activate(world, [Fate::CopyForgets; NODES]);
                !is_promised || kept().is_none_or(|it| it >= world.secured)
            }),
            Property::always(NO_WAIT_FOR_STAND_INS, |model: &Self, world: &World| {
                let mut fates = [Fate::StaysDown; NODES];
                (fates[ACKER], fates[world.stored.third_copy]) =
                    (Fate::KeepsRunning, Fate::KeepsRunning);
                world.is_restored || model.activate(world, fates).is_some()
            }),
            Property::always(SITE_MAY_BE_LOST, Self::outlasts_any_site),
            Property::sometimes("only a stand-in has mail", |model: &Self, world: &World| {
                let mut fates = [Fate::Restarts; NODES];
                (fates[ACTIVE], fates[ACKER]) = (Fate::Forgets(0), Fate::Forgets(0));
                world.secured > world.logs[world.stored.third_copy]
                    && model.activate(world, fates) >= Some(world.secured)
            }),
        ]
    }
}
