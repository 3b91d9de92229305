//! When a passive takes its database over unasked: from a suspect or a far site, or because it is the
//! preferred copy.
//!
//! The passive decides, since a slow active would be slow to ask. It then activates as in any
//! switchover, which needs nothing from the old active while two trusted passives answer.
//! The other two can wait, so there the active first tries whether the coordinator takes writes.

use std::time::Duration;

use crate::context::Context;
use crate::passive::Passive;
use crate::roles::Role;
use crate::space::is_ample;
use crate::{Assignment, Message, NodeId, Notice, Symptom};

/// How long a better placed passive is left to take over from a suspect.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(400);
/// The same for leaving a far site, which the copies notice at different times.
const NEAR_SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(3);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Succession {
    /// Since when the leader has been due to be replaced.
    suspected_since: Option<Duration>,
    far_since: Option<Duration>,
    tried_at: Option<Duration>,
}

impl Context {
    /// Whether the node's site is far, so that nothing should wait for it that another can do.
    pub fn is_far(&self, node: NodeId) -> bool {
        self.far_nodes.contains(&node)
    }
}

impl Role {
    pub fn step_down(&mut self, cx: &mut Context) {
        if let Self::Active(active) = self {
            active.step_down(cx);
        }
    }
}

impl Passive {
    /// Call it at each patrol, and when the suspects change.
    pub fn consider_taking_over(&mut self, cx: &mut Context) {
        // A symptom from before this epoch is no reason: an operator may have chosen that node.
        let suspicion = cx.suspects.get(&self.leader);
        let evidence = suspicion.filter(|it| it.seen_at > self.began);
        let evidence = evidence.filter(|_| !cx.health.may_pass(self.leader));
        let database = cx.store.config().database;
        let evidence = evidence.map(|it| it.evidence).filter(|it| {
            it.symptom != Symptom::Disk
                || !cx.health.is_on_a_quick_disk(self.leader, database, cx.now)
        });
        let succession = &mut self.succession;
        succession.suspected_since = evidence.map(|_| succession.suspected_since.unwrap_or(cx.now));
        succession.far_since =
            (cx.is_far(self.leader)).then(|| succession.far_since.unwrap_or(cx.now));
        let (since, tried_at) = (succession.suspected_since, succession.tried_at);

        let Some(known) = &cx.coordinator.known else {
            return;
        };
        if known.epoch != self.epoch
            || known.serving() != Some(self.leader)
            || tried_at.is_some_and(|at| cx.since(at) < TRY_AGAIN_AFTER)
            || !self.is_fit_to_lead(cx, known)
        {
            return;
        }
        let reason = match (evidence, since) {
            (Some(evidence), Some(since))
                if is_next_in_line(cx, known, since) && hears_another_site(cx, known) =>
            {
                Notice::TakingOverFromSuspect(self.leader, evidence)
            }
            (None, _) if self.should_lead_from_nearer(cx, known) => {
                Notice::TakingOverFromFarSite(self.leader)
            }
            (None, _) if self.may_take_back(cx, known) => Notice::TakingBack(self.leader),
            _ => return,
        };
        self.succession.tried_at = Some(cx.now);
        match reason {
            Notice::TakingBack(_) | Notice::TakingOverFromFarSite(_) => {
                cx.send(self.leader, Message::AskToLead { epoch: self.epoch })
            }
            _ => self.begin_taking_over(cx, false),
        }
        cx.notice(reason);
    }

    fn is_fit_to_lead(&self, cx: &Context, known: &Assignment) -> bool {
        self.is_caught_up()
            && known.ackers.contains(&cx.me)
            && known.names(cx.me, cx.instance)
            && cx.is_sound()
            && !cx.disk_lies
            && !cx.suspects(cx.me)
            && is_ample(cx.room())
    }

    /// Only if the leader's is the one far copy. A near one that is down still counts: the clients are near.
    fn should_lead_from_nearer(&self, cx: &Context, known: &Assignment) -> bool {
        let far = known.copies.iter().filter(|&&it| cx.is_far(it));
        far.eq([&self.leader])
            && known.moving.is_none_or(|it| it.leaving != cx.me)
            && cx.stopping.is_none()
            && self.succession.far_since.is_some_and(|since| {
                successors(cx, known).first() == Some(&cx.me)
                    || cx.since(since) >= NEAR_SUCCESSOR_TIMEOUT
            })
    }

    /// Only while every copy is up, so that a return that fails costs the least.
    fn may_take_back(&self, cx: &Context, known: &Assignment) -> bool {
        let mut others = known.copies.iter().filter(|&&it| it != cx.me);
        known.preferred() == cx.me
            && !cx.is_far(cx.me)
            && !others.all(|&it| cx.is_far(it))
            && known.moving.is_none_or(|it| it.leaving != cx.me)
            && (known.copies.iter()).all(|it| *it == cx.me || cx.up.contains(it))
            && cx.health.allow_return(self.began, cx.now)
    }
}

/// A successor gains nothing unless another passive that is well can acknowledge for it.
fn is_next_in_line(cx: &Context, known: &Assignment, suspected_since: Duration) -> bool {
    let well = successors(cx, known);
    well.len() >= 2 && (well[0] == cx.me || cx.since(suspected_since) >= SUCCESSOR_TIMEOUT)
}

/// The passives that are well, the best placed first.
fn successors(cx: &Context, known: &Assignment) -> Vec<NodeId> {
    let is_well = |node: &&NodeId| {
        let is_up = **node == cx.me || cx.up.contains(node);
        is_up && known.ackers.contains(node) && !cx.suspects(**node)
    };
    let mut well: Vec<_> = known.copies.iter().filter(is_well).copied().collect();
    well.sort_by_key(|&node| (cx.is_far(node), node != known.preferred()));
    well
}

/// To one of two sites that is cut off, all of the other is suspect. So if only the active is over
/// there, one of its own neighbours must have voted against it: see `failover::other_site`.
fn hears_another_site(cx: &Context, known: &Assignment) -> bool {
    let passives = known.copies.iter().filter(|&&it| it != known.active);
    let voters = (cx.suspects.get(&known.active).into_iter()).flat_map(|it| &it.voters);
    !cx.needs_second_site(known) || passives.chain(voters).any(|&it| cx.is_second_site(it))
}
