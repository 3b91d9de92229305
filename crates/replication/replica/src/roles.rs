//! Which role a copy has, and every way that it changes.
//!
//! ```text
//! Leaderless --claims an epoch--> Candidate --opens it--> Active
//!     any --a fence or greeting that it may obey--> Passive
//!     any --its epoch is superseded, or its leader is gone--> Leaderless
//! ```

use std::time::Duration;

use candor_store::{Epoch, Finding, Position, ReadId, Record};

use crate::active::Active;
use crate::context::{Context, Reader};
use crate::coordinator::Answer;
use crate::failover::{Candidate, Canvass, Outcome};
use crate::invariant::invariant;
use crate::passive::Passive;
use crate::stand_in;
use crate::standing::Standing;
use crate::{Assignment, Force, FromStandIn, InstanceId, Message, NodeId, Notice};

/// After a failed activation, the other copies get this long to try.
const UNWILLING_FOR: Duration = Duration::from_secs(2);
/// What a leader said before it led has arrived by then. If not, it costs a new session.
const STRAGGLERS_END_AFTER: Duration = Duration::from_secs(2);

pub(crate) enum Role {
    Leaderless(Canvass),
    Passive(Passive),
    Candidate(Box<Candidate>),
    Active(Box<Active>),
}

impl Role {
    fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Leaderless(_) => None,
            Self::Passive(passive) => Some(passive.epoch),
            Self::Candidate(candidate) => Some(candidate.claim.epoch),
            Self::Active(active) => Some(active.epoch()),
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        let leader = match self {
            Self::Leaderless(_) => return,
            Self::Passive(passive) => {
                passive.check_invariants(cx);
                (passive.leader, passive.claimant)
            }
            Self::Candidate(candidate) => {
                candidate.check_invariants(cx);
                (cx.me, cx.instance)
            }
            Self::Active(active) => {
                active.check_invariants(cx);
                (cx.me, cx.instance)
            }
        };
        invariant!(
            cx,
            cx.store.failure().is_none(),
            "a failed copy has no role"
        );
        invariant!(
            cx,
            (self.epoch()).is_some_and(|epoch| cx.has_promised(epoch, leader)),
            "a copy's role is in the epoch that it has promised, under that leader"
        );
    }

    fn change(&mut self, cx: &mut Context, next: Self, reason: &'static str) {
        if let (Self::Candidate(_) | Self::Active(_), Some(epoch)) = (&self, self.epoch()) {
            cx.notice(Notice::SteppedDown { epoch, reason });
        }
        // A leader may step down because it has seen this copy's claim, before this copy has.
        if !matches!((&self, &next), (Self::Passive(_), Self::Leaderless(_))) {
            cx.coordinator.withdraw();
        }
        cx.store.follow();
        (cx.sound_through, cx.saves_ring) = (Position(0), false);
        cx.saved_in_own_files = None;
        cx.store.set_draining(false);
        cx.store.write_log_through(Position(u64::MAX));
        *self = next;
    }

    fn resign(&mut self, cx: &mut Context, reason: &'static str) {
        self.change(cx, Self::Leaderless(Canvass::new(cx)), reason);
    }

    fn give_up(&mut self, cx: &mut Context, reason: &'static str) {
        cx.unwilling_until = cx.now + UNWILLING_FOR;
        self.resign(cx, reason);
    }

    pub fn force(&mut self, cx: &mut Context, order: Force) {
        let leads_in_vain = !matches!(self, Self::Leaderless(_)) && self.loss(cx).is_some();
        if cx.take_force(order) && leads_in_vain {
            self.resign(cx, "an operator is forcing a new activation");
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        match self {
            Self::Leaderless(canvass) => canvass.advance(cx),
            Self::Passive(passive) => passive.advance(cx),
            Self::Candidate(candidate) => match candidate.advance(cx) {
                Outcome::Working => {}
                Outcome::Opened(permit) => {
                    let mut active = Active::new(cx, candidate.claim.clone());
                    active.is_vouched_for = permit.is_vouched_for;
                    active.has_unheard_stand_in = permit.has_unheard_stand_in;
                    active.admit_fenced(&candidate.heard);
                    *self = Self::Active(Box::new(active));
                    self.advance(cx);
                }
                Outcome::GaveUp(reason) => self.give_up(cx, reason),
            },
            Self::Active(active) => {
                if !active.advance(cx) {
                    self.give_up(cx, "it could not open and publish the epoch");
                } else if active.must_activate_alone(cx) {
                    self.resign(cx, "it goes on alone, in a new epoch");
                } else if active.awaits_only_diverged(cx) {
                    self.resign(
                        cx,
                        "it is in doubt, and only a failover can hear every copy",
                    );
                }
            }
        }
    }

    pub fn coordinator_answered(&mut self, cx: &mut Context, answer: Answer) {
        if let Answer::Swapped(record) | Answer::Current(record) = &answer {
            cx.raise_placement_if_forgotten_by(record);
            if record.placement_number >= cx.placement.number || cx.is_placement_void_under(record)
            {
                cx.placement = record.placement();
            }
        }
        match (answer, &mut *self) {
            (Answer::SwappedAndDoubted(own, current), _) => {
                self.coordinator_answered(cx, Answer::Swapped(own));
                self.coordinator_answered(cx, Answer::Current(*current));
            }
            // An active must learn how its swap ended. A claim can simply be made again.
            (Answer::Failed, Self::Active(_)) => {}
            (Answer::Failed, _) => cx.coordinator.withdraw(),
            (Answer::Swapped(assignment), Self::Active(active))
                if assignment.epoch == active.epoch() =>
            {
                cx.highest_version = cx.highest_version.max(assignment.version);
                active.swapped(cx, assignment);
            }
            (Answer::Swapped(claim), _) if claim.epoch > cx.promised() => {
                cx.highest_version = cx.highest_version.max(claim.version);
                cx.promise(claim.epoch, cx.me, claim.claimant);
                cx.notice(Notice::Claimed(claim.epoch));
                cx.note_claim();
                let candidate = Self::Candidate(Box::new(Candidate::new(cx, claim)));
                self.change(cx, candidate, "it claimed a later one");
            }
            (Answer::Swapped(current) | Answer::Current(current), _) => self.observe(cx, &current),
        }
    }

    fn observe(&mut self, cx: &mut Context, current: &Assignment) {
        let (found, expected) = (current.version, cx.highest_version);
        cx.highest_version = found.max(expected);
        cx.promise(current.epoch, current.candidate, current.claimant);
        // Only the active can put the record right, and its own hint may have been lost.
        if let Self::Passive(passive) = self
            && found < expected
        {
            passive.warn_of_old_record(cx);
        }
        let ours = match self {
            Self::Candidate(candidate) => Some(&candidate.claim),
            Self::Active(active) => Some(&active.assignment),
            _ => None,
        };
        if let Some(ours) = ours.filter(|&ours| ours != current && current.epoch <= ours.epoch) {
            cx.notice(Notice::CoordinatorWentBack { found, expected });
            // A published active puts its own record back, unless another copy has the epoch now.
            let is_rival = current.epoch == ours.epoch
                && (current.candidate, current.claimant) != (cx.me, cx.instance);
            // A lower timeline that this one does not descend from may have begun since.
            let is_foreign = |it| !ours.descends_from(it) && cx.store.end_of_epoch(it).is_none();
            let is_rival = is_rival || current.timeline.is_some_and(is_foreign);
            if ours.serving().is_none() || is_rival || found > ours.version {
                return self.resign(cx, "the coordinator no longer has its claim");
            }
        }
        if self.epoch().is_some_and(|epoch| epoch < cx.promised()) {
            self.resign(cx, "another copy has claimed a later epoch");
        }
    }

    pub fn peer_changed(&mut self, cx: &mut Context, node: NodeId) {
        match self {
            Self::Leaderless(canvass) => {
                canvass.forget(node);
                canvass.announce_again();
            }
            Self::Passive(passive) if passive.leader == node && !cx.up.contains(&node) => {
                self.resign(cx, "its leader is gone");
            }
            Self::Active(active) => active.greet(node),
            _ => {}
        }
    }

    pub fn hear_stand_in(&mut self, cx: &mut Context, node: NodeId, from: FromStandIn) {
        let FromStandIn(mut answer, folder) = from;
        if let stand_in::Answer::Holds { holding, .. } = &mut answer {
            holding.folder = folder;
        }
        match self {
            Self::Leaderless(canvass) => canvass.hear_stand_in(cx, node, answer),
            Self::Candidate(candidate) => candidate.hear_stand_in(cx, node, answer),
            Self::Active(active) => {
                active.check_folder(cx, node, folder, &mut answer);
                active.hear_stand_in(cx, node, answer);
            }
            Self::Passive(passive) => passive.pass_answer_on(cx, node, FromStandIn(answer, folder)),
        }
    }

    /// Becomes `leader`'s passive in `epoch`, if no promise forbids it.
    fn obey(
        &mut self,
        cx: &mut Context,
        leader: NodeId,
        epoch: Epoch,
        claimant: InstanceId,
    ) -> Option<&mut Passive> {
        // A leader whose link is down would never be seen to go.
        if !cx.up.contains(&leader) {
            return None;
        }
        if !cx.promise(epoch, leader, claimant) {
            cx.send(leader, Message::Superseded { epoch });
            return None;
        }
        if !matches!(self, Self::Passive(passive) if passive.epoch == epoch) {
            let passive = Self::Passive(Passive::new(leader, epoch, claimant, cx.now));
            self.change(cx, passive, "another copy has fenced it");
        }
        match self {
            Self::Passive(passive) => Some(passive),
            _ => None,
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: Message) {
        let leads = matches!(self, Self::Candidate(_) | Self::Active(_));
        match message {
            Message::Fence { epoch, claimant } => {
                if self.obey(cx, from, epoch, claimant).is_some() {
                    let standing = cx.standing();
                    cx.send(
                        from,
                        Message::Fenced {
                            epoch,
                            claimant,
                            standing,
                        },
                    );
                }
            }
            Message::Lead { epoch, claimant } => {
                self.obey(cx, from, epoch, claimant).map(Passive::offer);
            }
            Message::FetchLog { from: position } => drop(cx.read_log(Reader::Peer(from), position)),
            Message::FetchOldLog { from: at, .. } => {
                cx.read_log(Reader::MendingPeer(from), at);
            }
            Message::CoordinatorBehind => {
                cx.coordinator.refresh();
                cx.send(from, Message::WillCheckCoordinator);
            }
            Message::Superseded { epoch } if leads && self.epoch() == Some(epoch) => {
                cx.coordinator.refresh();
                let reason = "a copy has promised to obey another";
                match self {
                    Self::Active(active) if active.is_published() => {
                        // That took a later epoch. If the coordinator lacks it, the next claim is doubted.
                        cx.renounce(epoch);
                        self.resign(cx, reason);
                    }
                    // The same answer may meet the next claim, and the one after.
                    _ => self.give_up(cx, reason),
                }
            }
            Message::Follow { standing, .. } if self.has_rival(cx, from, &standing) => {
                self.give_up(cx, "a copy has mail of a forcing that may be the later one");
            }
            message => self.receive_in_role(cx, from, message),
        }
    }

    /// If so, that copy must not be set aside. A failover then waits for an operator's choice.
    fn has_rival(&self, cx: &Context, node: NodeId, its: &Standing) -> bool {
        matches!(self, Self::Active(active)
            if active.assignment.never_knew(its.timeline)
                && active.is_published()
                && active.assignment.copies.contains(&node)
                && its.is_rival_of(&cx.store.runs_from(Position::START), cx.store.timeline()))
    }

    fn receive_in_role(&mut self, cx: &mut Context, from: NodeId, message: Message) {
        match (&mut *self, message) {
            (Self::Active(active), message) => active.receive(cx, from, message),
            (Self::Leaderless(canvass), Message::Leaderless(standing)) => {
                canvass.heard(cx, from, standing);
            }
            (Self::Leaderless(canvass), Message::Closed) => canvass.forget(from),
            (Self::Leaderless(_), Message::Replaced(placement)) => cx.recall_placement(&placement),
            (
                Self::Candidate(candidate),
                Message::Fenced {
                    epoch,
                    claimant,
                    standing,
                },
            ) if (epoch, claimant) == (candidate.claim.epoch, cx.instance) => {
                candidate.fenced(from, standing);
            }
            (Self::Candidate(candidate), Message::Log { from: at, records }) => {
                candidate.fetched(from, at, cx.parse(records).collect());
            }
            (Self::Candidate(_), Message::FromStandIn(node, answer)) => {
                self.hear_stand_in(cx, node, answer);
            }
            (Self::Passive(passive), Message::Log { from: at, records }) => {
                passive.fetched(cx, from, at, cx.parse(records).collect());
            }
            (Self::Passive(passive), message) if passive.leader == from => match message {
                Message::Resume { session, at } => passive.resume(cx, session, at),
                Message::Append(append) => passive.append(cx, append),
                Message::Seed {
                    session,
                    index,
                    part,
                    lacks_pages,
                } => passive.seed(cx, session, index, part, lacks_pages),
                Message::Diverged { session, remedy } => passive.remedy(cx, session, remedy),
                Message::ToStandIn(node, request) => passive.pass_question_on(cx, node, request),
                Message::WillCheckCoordinator => passive.warned_at = None,
                Message::TakeOver {
                    epoch,
                    is_preferred,
                } if epoch == passive.epoch => {
                    passive.begin_taking_over(cx, is_preferred);
                }
                // One from before it claimed this epoch says nothing about now. But if they keep
                // coming, it has restarted, and a restored coordinator has let it forget the epoch.
                Message::Leaderless(standing)
                    if standing.promised < passive.epoch
                        && cx.since(passive.began) < STRAGGLERS_END_AFTER => {}
                Message::Leaderless(_) | Message::Closed => {
                    self.resign(cx, "its leader has stepped down");
                    self.receive_in_role(cx, from, message);
                }
                _ => {}
            },
            (_, Message::Append(append)) => cx.send(
                from,
                Message::Lost {
                    session: append.session,
                },
            ),
            _ => {}
        }
    }

    pub fn log_read(&mut self, cx: &mut Context, id: ReadId, read: Result<Vec<Record>, Finding>) {
        let Some((reader, from)) = cx.log_reads.remove(&id) else {
            return;
        };
        // A peer may ask for log that this copy never had, or has rightly recycled.
        let should_have = (cx.store.log_start()..cx.store.durable()).contains(&from);
        let is_read_error = read.as_ref().is_err_and(Finding::is_read_error);
        if read.is_ok() && matches!(reader, Reader::Peer(_) | Reader::Itself) {
            cx.log_read_errors = Default::default();
        }
        let records = read
            .map_err(|finding| should_have.then(|| cx.report(finding)))
            .ok();
        match (reader, self) {
            // An empty answer lets a log be cut there. Silence makes the asker try again.
            (Reader::Peer(_) | Reader::Itself, _)
                if is_read_error && !cx.log_read_errors.has_lasted(cx.now) => {}
            (Reader::Peer(node) | Reader::MendingPeer(node), _) => {
                let records = records
                    .iter()
                    .flatten()
                    .map(|record| record.bytes().clone())
                    .collect();
                let message = match reader {
                    Reader::Peer(_) => Message::Log { from, records },
                    _ => Message::OldLog {
                        from,
                        records,
                        boundary: cx.store.log_boundary_after(from),
                    },
                };
                cx.send(node, message);
            }
            (Reader::Feed(node), Self::Active(active)) => active.log_read(cx, node, id, records),
            (Reader::Gap, Self::Active(active)) => active.gap_read(cx, id, records),
            (Reader::Itself, Self::Candidate(candidate)) => {
                candidate.fetched(cx.me, from, records.unwrap_or_default());
            }
            (Reader::Itself, Self::Passive(passive)) => {
                passive.fetched(cx, cx.me, from, records.unwrap_or_default());
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests;
