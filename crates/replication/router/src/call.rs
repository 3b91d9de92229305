//! One call, from its first sending to its answer.
//!
//! | event | next step |
//! |---|---|
//! | an answer | done |
//! | `NotActive`, or no answer | pause, then try the next way |
//! | `NewEra` | send again in that era, unless an earlier sending may have been applied |
//! | `Overtaken` | send again at once with the new position, to show that the client still waits. Not yet again if the deadline is near |
//! | `Advancing` | send again at once, with a new deadline |
//! | `Behind` | the same, but for four minutes at most. A change that would then be in doubt asks to be refused by receipt |
//! | `Repairing` | send again at once, as a retry |
//! | `NotBegun` | like `NotActive`, unless the deadline is near |
//! | another copy is believed active, or a new epoch has begun | send there at once, unless its answer is awaited |
//! | the deadline | done: "try again" |
//!
//! "Try again" is `InDoubt` if any sending of a change may have been run, or may still be.

use std::time::Duration;

use candor_mail::{CallId, Era, HoldId, Operation, Refusal, Reply, Request};
use candor_replica::NodeId;
use candor_store::sabotage::Sabotage;

use crate::way::Surroundings;
use crate::{Route, Way};

/// Several failovers' worth. After this long without progress, the client is told to try again.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Behind others' long changes. Mail servers wait five minutes or more for a reply, and one that gave
/// up would bring the message again.
pub(crate) const MAX_WAIT_BEHIND: Duration = Duration::from_secs(240);
/// With less time than this, a change that the active has given up is not sent again. That would
/// most likely turn a certain "no" into doubt.
const LEAST_TIME_TO_BEGIN: Duration = Duration::from_secs(2);
/// The same for a change that keeps being overtaken. It may wait 2 s for its next answer.
const LEAST_TIME_TO_CONFIRM_AGAIN: Duration = Duration::from_secs(3);
/// So many come of a failover alone.
const USUAL_CONFIRMATIONS: u32 = 2;
pub(crate) const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(4);
/// Once a call pauses this long, it tries suspects too.
const SHUN_SUSPECTS_BELOW_PAUSE: Duration = Duration::from_millis(64);
const MAX_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The cluster's nodes, and whether each can be reached just now.
#[derive(Clone, Copy)]
pub struct Links<'a> {
    pub nodes: &'a [NodeId],
    /// True of the node itself.
    pub is_up: &'a dyn Fn(NodeId) -> bool,
    /// A slow node is asked the way, or to relay, only once others have failed.
    pub is_suspect: &'a dyn Fn(NodeId) -> bool,
}

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "it is never stored, and a box costs an allocation a call"
)]
pub enum Event {
    /// To the call's latest sending. Answers to earlier ones must be dropped.
    Answer(Result<Reply, Refusal>),
    /// The latest sending will get none: its link has failed, or the copy is closed.
    NoAnswer,
    ActiveChanged,
    /// [`PendingCall::wake_at`] has come.
    Timer,
}

#[derive(Debug, PartialEq)]
#[expect(
    clippy::large_enum_variant,
    reason = "it is never stored, and a box costs an allocation a call"
)]
pub enum Step {
    Send(Way, CallId),
    Wait,
    Done(Result<Reply, Refusal>),
}

/// It must end with [`Step::Done`] or [`Route::abandon`], or the database keeps receipts for ever.
pub struct PendingCall {
    /// `None` for a query.
    number: Option<u64>,
    era: Era,
    /// An earlier sending may have been applied, or may still be.
    is_retry: bool,
    /// It is a change whose effect a client can see.
    is_visible: bool,
    /// An earlier sending was run, or has had no answer.
    may_have_run: bool,
    confirmations: u32,
    way: Way,
    ways_tried: usize,
    /// The route's active at the latest sending.
    believed: NodeId,
    pause: Duration,
    deadline: Duration,
    /// When it began, or last got further itself.
    advanced: Duration,
    state: State,
}

enum State {
    Sent,
    Pausing {
        until: Duration,
        hint: Option<NodeId>,
    },
}

impl PendingCall {
    pub fn wake_at(&self) -> Duration {
        match self.state {
            State::Sent => self.deadline,
            State::Pausing { until, .. } => until.min(self.deadline),
        }
    }

    /// What the client is told if the call ends now, for that temporary reason.
    pub fn failure(&self, reason: Refusal) -> Refusal {
        match self.is_visible && self.may_have_run {
            true => Refusal::InDoubt,
            false => reason,
        }
    }

    fn fail(&self, reason: Refusal) -> Step {
        Step::Done(Err(self.failure(reason)))
    }

    /// The latest sending's answer, if it is still to come, will not be heard.
    fn stop_listening(&mut self) {
        self.may_have_run |= matches!(self.state, State::Sent);
    }

    fn start_pause(&mut self, now: Duration, hint: Option<NodeId>) -> Step {
        let until = now + self.pause;
        self.pause = (self.pause * 2).min(MAX_RETRY_PAUSE);
        self.state = State::Pausing { until, hint };
        Step::Wait
    }
}

impl Route {
    /// `now` is from a monotonic clock.
    pub fn begin(&mut self, now: Duration, request: &Request) -> (PendingCall, Step) {
        let is_change = matches!(request.operation, Operation::Change(_));
        let mut call = PendingCall {
            number: is_change.then(|| self.number_change()),
            era: self.era,
            is_retry: false,
            is_visible: crate::is_visible_change(request),
            may_have_run: false,
            confirmations: 0,
            way: Way::direct(self.active()),
            ways_tried: 0,
            believed: self.active(),
            pause: FIRST_RETRY_PAUSE,
            deadline: now + CALL_TIMEOUT,
            advanced: now,
            state: State::Sent,
        };
        let step = self.send(&mut call, None);
        (call, step)
    }

    pub fn step(
        &mut self,
        call: &mut PendingCall,
        now: Duration,
        event: Event,
        links: Links,
    ) -> Step {
        let step = match (event, &call.state) {
            (Event::Answer(result), _) => self.take_answer(call, now, result),
            (Event::NoAnswer, _) => {
                call.stop_listening();
                call.start_pause(now, None)
            }
            _ if now >= call.deadline => {
                self.believe(self.recorded_active().unwrap_or(self.active()));
                call.stop_listening();
                call.fail(Refusal::Unavailable)
            }
            // A deposed active that is cut off from its passives never answers at all.
            (Event::ActiveChanged, state)
                if self.active() != call.way.to || matches!(state, State::Pausing { .. }) =>
            {
                call.stop_listening();
                call.pause = FIRST_RETRY_PAUSE;
                self.retry(call, Way::direct(self.active()))
            }
            (Event::Timer, &State::Pausing { until, hint }) if now >= until => {
                call.ways_tried += 1;
                let surroundings = Surroundings {
                    me: self.me,
                    nodes: links.nodes,
                    copies: &self.copies,
                    recorded: self.recorded_active(),
                    tries: call.ways_tried,
                    is_up: links.is_up,
                    is_shunned: &|node| {
                        call.pause < SHUN_SUSPECTS_BELOW_PAUSE && (links.is_suspect)(node)
                    },
                };
                let way = surroundings.next_way(call.way, hint);
                self.retry(call, way)
            }
            (Event::ActiveChanged | Event::Timer, _) => Step::Wait,
        };
        if matches!(step, Step::Done(_)) {
            self.abandon(call);
        }
        step
    }

    /// For a call whose client no longer waits.
    pub fn abandon(&mut self, call: &PendingCall) {
        if let Some(number) = call.number {
            self.unsettled.remove(&number);
        }
    }

    fn take_answer(
        &mut self,
        call: &mut PendingCall,
        now: Duration,
        result: Result<Reply, Refusal>,
    ) -> Step {
        if let Some(outage) = &mut self.outage {
            outage.has_answered |=
                !matches!(result, Err(Refusal::NotActive { .. } | Refusal::NotBegun));
        }
        match result {
            Err(Refusal::NotActive {
                try_instead,
                has_run,
            }) => {
                call.may_have_run |= has_run;
                call.start_pause(now, try_instead)
            }
            Err(Refusal::Advancing) => {
                (call.may_have_run, call.deadline) = (true, now + CALL_TIMEOUT);
                (call.pause, call.advanced) = (FIRST_RETRY_PAUSE, now);
                self.retry(call, call.way)
            }
            Err(Refusal::Repairing) => self.retry(call, call.way),
            Err(Refusal::Behind) if now >= call.advanced + MAX_WAIT_BEHIND => {
                call.deadline = call.advanced + MAX_WAIT_BEHIND + CALL_TIMEOUT;
                match call.failure(Refusal::Unavailable) {
                    Refusal::InDoubt if now < call.deadline => {
                        self.send(call, Some(HoldId::LAST_SENDING))
                    }
                    failure => Step::Done(Err(failure)),
                }
            }
            Err(Refusal::Behind) => {
                (call.pause, call.deadline) = (FIRST_RETRY_PAUSE, now + CALL_TIMEOUT);
                self.send(call, None)
            }
            Err(Refusal::NotBegun) if now + LEAST_TIME_TO_BEGIN > call.deadline => {
                call.fail(Refusal::Unavailable)
            }
            Err(Refusal::NotBegun) => call.start_pause(now, Some(call.way.to)),
            Err(Refusal::FoundNoRoom) => Step::Done(Err(Refusal::NoRoom)),
            Err(Refusal::FoundBusy) => Step::Done(Err(Refusal::Unavailable)),
            // These leave no receipt, so they say nothing of the other sendings.
            Err(reason @ (Refusal::Unavailable | Refusal::NoRoom)) => call.fail(reason),
            Err(Refusal::NewEra(era)) => {
                self.era = era;
                // An earlier sending may have been applied, and its receipt be lost.
                if call.is_retry || now >= call.deadline {
                    return call.fail(Refusal::Unavailable);
                }
                call.era = era;
                self.send(call, None)
            }
            Err(Refusal::Overtaken(..)) if now >= call.deadline => call.fail(Refusal::Unavailable),
            Err(Refusal::Overtaken(point, hold)) => {
                self.note_commit(point);
                call.confirmations += 1;
                if call.confirmations > USUAL_CONFIRMATIONS
                    && !call.may_have_run
                    && now + LEAST_TIME_TO_CONFIRM_AGAIN > call.deadline
                {
                    return call.fail(Refusal::Unavailable);
                }
                self.send(call, Some(hold))
            }
            result => {
                if let Ok(reply) = &result {
                    self.note_commit(reply.committed);
                }
                // An old active's late answer must not undo news of its successor.
                if result.is_ok() && self.active() == call.believed {
                    self.believe(call.way.to);
                }
                Step::Done(result)
            }
        }
    }

    fn retry(&mut self, call: &mut PendingCall, way: Way) -> Step {
        if Sabotage::RetryWithoutId.is_on() && call.number.is_some() {
            self.abandon(call);
            call.number = Some(self.number_change());
        }
        (call.way, call.is_retry) = (way, true);
        self.send(call, None)
    }

    fn send(&self, call: &mut PendingCall, hold: Option<HoldId>) -> Step {
        (call.state, call.believed) = (State::Sent, self.active());
        let oldest_unsettled = call.number.and(self.unsettled.first().copied());
        let id = CallId {
            origin: self.me,
            run: self.run,
            number: call.number.unwrap_or(0),
            settled_below: oldest_unsettled.unwrap_or(0),
            is_retry: call.is_retry,
            era: call.era,
            seen: self.seen,
            hold,
        };
        Step::Send(call.way, id)
    }
}
