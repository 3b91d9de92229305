//! What the stand-ins have told a copy that is without an active.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Position, Run};

use super::{Heard, chain};
use crate::context::Context;
use crate::stand_in::{Holding, Request};
use crate::standing::common_end;
use crate::{Assignment, NodeId, NotedCommit};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// While log may be missing, a node that has answered is asked again this often. Its disk may have been mounted.
const ASK_ANEW_AFTER: Duration = Duration::from_secs(2);
/// How long a node that is up gets to say what it holds, if the record does not name it as a stand-in.
const UNNAMED_NODE_TIMEOUT: Duration = Duration::from_secs(5);

/// The nodes that have said what they hold as stand-ins.
pub type Holdings = BTreeMap<NodeId, Holding>;

/// The part of the [`Holdings`] that bears on an activation.
#[derive(Default)]
pub(crate) struct StandInLog {
    pub runs: Vec<Run>,
    pub known_commit: Position,
}

impl StandInLog {
    /// Log of another timeline counts only as far as a forcing is seen to have kept it.
    pub fn of(holdings: &Holdings, claim: &Assignment, heard: &Heard) -> Self {
        let latest = latest_epoch(claim, heard);
        let counts = |epoch: Epoch| {
            epoch < claim.epoch
                && !latest.starts_timeline(epoch)
                && !epoch.starts_timeline(latest)
                && !Sabotage::IgnoreStandIns.is_on()
        };
        let all = holdings.values().flat_map(|it| &it.runs);
        let commits = holdings.values().flat_map(|it| &it.commits);
        // An epoch that a copy has seen ended by a published one keeps nothing beyond that.
        let seen = heard.values().map(|its| its.log_end().0).max();
        let first_open = claim.published_epoch.min(seen.unwrap_or_default());
        let commits = commits.filter(|it| counts(it.epoch) && it.epoch >= first_open);
        let commits = commits.map(|it| it.position);
        let (mut runs, others): (Vec<_>, _) = all.copied().partition(|it| counts(it.epoch));
        add_ancestors(&mut runs, others);
        if !runs.is_empty() && leads_to_a_fork(&runs, heard, claim.published_epoch) {
            runs.clear();
        }
        if have_three_disks_gone_back(holdings, claim, heard) {
            runs.retain(|it| it.epoch < claim.published_epoch);
        }
        Self {
            runs,
            known_commit: commits.max().unwrap_or_default(),
        }
    }
}

/// Adds the part of the `others` that leads up to one of the `runs`. No copy that is left may have it.
fn add_ancestors(runs: &mut Vec<Run>, mut others: Vec<Run>) {
    let mut next = 0;
    while let Some(&child) = runs.get(next) {
        let is_parent = |it: &mut Run| it.epoch == child.parent && it.start < child.start;
        let parents = Vec::from_iter(others.extract_if(.., is_parent));
        runs.extend(parents.into_iter().map(|it| Run {
            end: it.end.min(child.start),
            ..it
        }));
        next += 1;
    }
}

/// Whether the active and both its ackers lack the published epoch, and so do the active's own files. A stand-in
/// has only the log for which one of them was late, so its records say nothing about where that epoch ends.
fn have_three_disks_gone_back(holdings: &Holdings, claim: &Assignment, heard: &Heard) -> bool {
    let has_epoch = |runs: &[Run]| runs.iter().any(|it| it.epoch >= claim.published_epoch);
    let lacks_epoch = |node| heard.get(node).is_some_and(|its| !has_epoch(&its.runs));
    claim.ackers.len() >= 2
        && claim.ackers.iter().chain([&claim.active]).all(lacks_epoch)
        && !(holdings.get(&claim.active)).is_some_and(|it| has_epoch(&it.runs))
}

fn latest_epoch(claim: &Assignment, heard: &Heard) -> Epoch {
    let ends = heard.values().map(|its| its.log_end().0);
    ends.fold(claim.published_epoch, Epoch::max)
}

/// Whether the best log with these runs lacks commits that the copies' own best log has. No copy could
/// adopt it, even by force.
fn leads_to_a_fork(runs: &[Run], heard: &Heard, published: Epoch) -> bool {
    let (own, with_runs) = (
        chain::best(heard, published),
        chain::best_with(heard, runs, published),
    );
    heard.values().any(|its| {
        let fits = |log: &[Run]| its.committed <= common_end(log, &its.runs);
        fits(&own) && !fits(&with_runs)
    })
}

/// Asks nodes what they hold, and keeps the answers.
#[derive(Default)]
pub(crate) struct Inquiry {
    pub holdings: Holdings,
    /// The answers so far have not been enough.
    pub lacks_log: bool,
    /// The first time and the last.
    asked_at: BTreeMap<NodeId, (Duration, Duration)>,
}

impl Inquiry {
    /// Asks those of the nodes that have not just answered. With `is_claimed` that fences them too.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        nodes: impl IntoIterator<Item = NodeId>,
        claim: &Assignment,
        is_claimed: bool,
    ) {
        let claimed = if is_claimed { claim.epoch } else { Epoch(0) };
        for node in nodes {
            let pause = match self.holdings.contains_key(&node) {
                true if self.lacks_log => ASK_ANEW_AFTER,
                true => continue,
                false => ASK_AGAIN_AFTER,
            };
            if cx.needs_three_disks(claim)
                && (cx.reaches(node) || is_claimed)
                && (self.asked_at.get(&node)).is_none_or(|it| cx.since(it.1) >= pause)
            {
                self.asked_at.entry(node).or_insert((cx.now, cx.now)).1 = cx.now;
                let (asker, fence) = ((claimed, cx.instance), claim.published_epoch..claimed);
                cx.ask_stand_in_by_any_way(node, Request::Tell { asker, fence });
            }
        }
    }

    /// A node's first answer stays, unless it now speaks of another folder.
    pub fn hear(&mut self, node: NodeId, holding: Holding) {
        if (self.holdings.get(&node)).is_none_or(|it| it.folder != holding.folder) {
            self.holdings.insert(node, holding);
        }
    }

    /// Any node may hold log from a time when a record named it, or one that the coordinator has forgotten.
    pub fn ask_every_node(&mut self, cx: &mut Context, claim: &Assignment, is_claimed: bool) {
        let nodes = Vec::from_iter(cx.up.iter().copied().chain([cx.me]));
        self.ask(cx, nodes, claim, is_claimed);
    }

    /// A copy that has led, and has kept running, needs none of them.
    pub fn ask_guarantors(&mut self, cx: &mut Context, claim: &Assignment, is_claimed: bool) {
        if !(claim.active == cx.me && cx.trusted && claim.names(cx.me, cx.instance)) {
            let nodes = claim.guarantor_stand_ins().map(|it| it.0);
            self.ask(cx, nodes, claim, is_claimed);
        }
    }

    pub fn has_asked(&self, node: NodeId) -> bool {
        self.asked_at.contains_key(&node)
    }

    /// A commit that only a stand-in knows of outlasts this claim. The usual rule then takes it up on every
    /// copy that hears this one, so none claims again in vain, and a forcing shows the loss.
    pub fn remember_commit(&self, cx: &mut Context, claim: &Assignment, heard: &Heard) {
        if !latest_epoch(claim, heard).starts_timeline(cx.store.end().last.epoch) {
            cx.told_commit = cx.told_commit.max(NotedCommit {
                timeline: cx.store.timeline(),
                position: StandInLog::of(&self.holdings, claim, heard).known_commit,
                unix_seconds: 0,
            });
        }
    }

    pub fn awaits_node_in_reach(&self, cx: &Context) -> bool {
        self.asked_at.iter().any(|(&node, &(first, _))| {
            cx.reaches(node)
                && !self.holdings.contains_key(&node)
                && cx.since(first) < UNNAMED_NODE_TIMEOUT
        })
    }

    /// Its files may be others when it is back.
    pub fn forget(&mut self, node: NodeId) {
        self.holdings.remove(&node);
    }
}
