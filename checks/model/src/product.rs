//! Puts the model's questions to the product's own decision functions.

use candor_replica::decisions::{self, Heard};
use candor_replica::{
    Assignment, DataFolderId, InstanceId, Member, Move, NodeId, NotedCommit, Placement,
};
use candor_store::{Epoch, Position, Run};

use crate::copy::Standing;
use crate::log::Log;
use crate::moving::{JOINING, LEAVING, Stage};
use crate::record::{Identity, Node, Nodes, Record};
use crate::{Mutation, Scenario};

const STAGES: [Stage; 4] = [Stage::Before, Stage::Closing, Stage::After, Stage::Reopened];

/// The log to adopt, as the epoch of each position.
pub struct Permit {
    pub epochs: Vec<u8>,
    /// How much of it the candidate has already.
    pub shared: u8,
    pub wants_third: bool,
}

impl Scenario {
    pub(crate) fn claim(
        &self,
        me: Node,
        identity: Identity,
        known: Record,
        heard: &[(Node, Standing)],
    ) -> Option<Record> {
        let heard = if self.has(Mutation::IgnoreRollback) {
            &[]
        } else {
            heard
        };
        let standings: Vec<_> = heard.iter().map(|(_, its)| self.standing(its)).collect();
        let claimant = match self.has(Mutation::ClaimByName) {
            true => InstanceId::default(),
            false => InstanceId(identity.instance.into()),
        };
        let claim = decisions::claim(id(me), claimant, &assignment(known), standings.iter())?;
        let node = |id: &NodeId| Node(id.0 as u8);
        Some(Record {
            active: node(&claim.active),
            ackers: claim.ackers.iter().map(node).collect(),
            stage: STAGES[claim.placement_number as usize],
            version: claim.version as u8,
            epoch: claim.epoch.0 as u8,
            candidate: me,
            claimant: claim.claimant.0 as u8,
            doubted: claim.doubted,
            ..known
        })
    }

    pub(crate) fn outdates(&self, standing: &Standing, claim: Record) -> bool {
        !self.has(Mutation::IgnoreRollback)
            && decisions::outdates(&self.standing(standing), &assignment(claim))
    }

    /// Islands end at the `dead_ends`: epochs and positions that no copy could produce.
    pub(crate) fn judge(
        &self,
        claim: Record,
        noted_commit: u8,
        heard: &[(Node, Standing)],
        dead_ends: &[(u8, u8)],
    ) -> Option<Permit> {
        if self.misses_restored_folders(claim, heard) {
            return None;
        }
        let mut heard: Heard = (heard.iter())
            .map(|(node, its)| (id(*node), self.standing(its)))
            .collect();
        for islands in heard.values_mut().map(|standing| &mut standing.islands) {
            for &(epoch, at) in dead_ends {
                let (epoch, at) = (Epoch(epoch.into()), self.position(at));
                let is_hit =
                    |run: &&mut Run| run.epoch == epoch && (run.start..run.end).contains(&at);
                islands
                    .iter_mut()
                    .filter(is_hit)
                    .for_each(|run| run.end = at);
            }
            islands.retain(|island| island.start < island.end);
        }
        let noted = if self.has(Mutation::IgnoreNotedCommit) {
            0
        } else {
            noted_commit
        };
        let mut assignment = assignment(claim);
        assignment.clean_stop = (claim.stopped_at > 0).then(|| {
            Box::new(candor_replica::CleanStop {
                epoch: assignment.published_epoch,
                position: self.position(claim.stopped_at),
                id: None,
            })
        });
        if (self.is_from_archive || self.is_added) && claim.published == 0 {
            // No record has named a folder yet.
            assignment.members.clear();
        }
        if !self.has(Mutation::IgnoreCommitAtDrop) {
            assignment.commit_at_drop = Some(NotedCommit {
                position: self.position(claim.commit_at_drop),
                ..NotedCommit::default()
            });
        }
        for (node, member) in &mut assignment.members {
            match (heard.get(node), self.mutation) {
                (Some(its), Some(Mutation::TrustByName | Mutation::TrustRestartedDisk)) => {
                    member.instance = its.instance;
                }
                (Some(its), Some(Mutation::IgnoreNewFolders)) => member.folder = its.folder,
                _ => {}
            }
        }
        let noted = NotedCommit {
            position: self.position(noted),
            ..NotedCommit::default()
        };
        let permit = decisions::judge_copies(&assignment, noted, &heard).ok()?;
        let mut epochs = Vec::new();
        for run in &permit.chain {
            epochs.resize(self.index(run.end).into(), run.epoch.0 as u8);
        }
        let shared = decisions::common_end(&permit.chain, &heard[&id(claim.candidate)].runs);
        Some(Permit {
            epochs,
            shared: self.index(shared),
            wants_third: permit.wants_third,
        })
    }

    /// Whether an active has to keep a copy waiting, because that copy's log is the better one.
    pub(crate) fn defers(&self, record: Record, ours: Log, theirs: Log) -> bool {
        let published = Epoch(record.published.into());
        !record.is_published()
            && !self.has(Mutation::CutBeforePublishing)
            && decisions::outranks(&self.unbroken(theirs), &self.unbroken(ours), published)
    }

    pub(crate) fn common_end(&self, ours: Log, theirs: Log) -> u8 {
        self.index(decisions::common_end(
            &self.unbroken(ours),
            &self.unbroken(theirs),
        ))
    }

    fn standing(&self, standing: &Standing) -> decisions::Standing {
        decisions::Standing {
            instance: InstanceId(standing.identity.instance.into()),
            folder: DataFolderId(standing.identity.folder.into()),
            promised: Epoch(standing.promised.into()),
            version: standing.version.into(),
            trusted: standing.trusted,
            has_unread: standing.has_unread && !self.has(Mutation::IgnoreReadErrors),
            runs: self.unbroken(standing.disk.log),
            islands: self.runs(standing.disk.islands()),
            known_commit: self.position(standing.known_commit),
            placement: placement(standing.stage),
            ..Default::default()
        }
    }

    fn unbroken(&self, log: Log) -> Vec<Run> {
        self.runs((1..=log.end()).map(|end| log.until(end)))
    }

    /// Each entry is given as the log that ends with it.
    fn runs(&self, entries: impl Iterator<Item = Log>) -> Vec<Run> {
        let mut runs = Vec::<Run>::new();
        for log in entries {
            let before = log.until(log.end() - 1);
            let run = Run {
                epoch: Epoch(log.epoch().into()),
                start: self.position(before.end()),
                end: self.position(log.end()),
                parent: Epoch(before.epoch().into()),
            };
            match runs.last_mut() {
                Some(last) if (last.epoch, last.end) == (run.epoch, run.start) => {
                    last.end = run.end
                }
                _ => runs.push(run),
            }
        }
        runs
    }

    /// The product knows an epoch that has only its opening record by its size.
    fn entry_bytes(&self) -> u64 {
        candor_store::Record::EMPTY_BYTES + u64::from(self.has(Mutation::RankEmptyEpochs))
    }

    fn position(&self, index: u8) -> Position {
        Position::START + u64::from(index) * self.entry_bytes()
    }

    fn index(&self, position: Position) -> u8 {
        ((position - Position::START) / self.entry_bytes()) as u8
    }
}

fn id(node: Node) -> NodeId {
    NodeId(node.0.into())
}

fn placement(stage: Stage) -> Placement {
    let (leaving, joining) = (id(LEAVING), id(JOINING));
    Placement {
        number: stage as u64,
        copies: stage.copies().iter().map(id).collect(),
        closing: (stage == Stage::Closing).then_some(Move { leaving, joining }),
    }
}

fn assignment(record: Record) -> Assignment {
    let ids = |nodes: Nodes| nodes.iter().map(id).collect();
    let placement = placement(record.stage);
    let member = |node: Node| {
        let member = record.members[node.index()];
        let member = Member {
            instance: InstanceId(member.identity.instance.into()),
            folder: DataFolderId(member.identity.folder.into()),
            former_folder: member
                .former_folder
                .map(|folder| DataFolderId(folder.into())),
        };
        (id(node), member)
    };
    Assignment {
        members: record.stage.peers().iter().map(member).collect(),
        claimant: InstanceId(record.claimant.into()),
        version: record.version.into(),
        epoch: Epoch(record.epoch.into()),
        candidate: id(record.candidate),
        published_epoch: Epoch(record.published.into()),
        active: id(record.active),
        ackers: ids(record.ackers),
        doubted: record.doubted,
        closing: placement.closing,
        placement_number: placement.number,
        ..Assignment::new(placement.copies)
    }
}

/// The product's verdict where no note and no stand-in adds anything.
pub(crate) fn judge_with_votes(
    claim: &Assignment,
    copies: &Heard,
    votes: decisions::Tally,
) -> Option<decisions::Permit> {
    let evidence = decisions::Evidence {
        claim,
        noted_commit: NotedCommit::default(),
        copies,
        stand_ins: &decisions::Holdings::new(),
        votes,
        is_left_alone: false,
        force: None,
        fenced: None,
    };
    evidence.judge().ok()
}
