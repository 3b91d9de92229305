//! Drives `candor_router`, which has the rules for sending calls, with this node's links and clock.

mod witnessed;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_cluster::requester::{Effect, is_still_wanted};
use candor_disk::DatabaseId;
use candor_mail::{Call, CallId, Change, Operation, Refusal, Reply, Request};
use candor_router::{Event, Links, PendingCall, Route, Step, Way};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Host;
use crate::push::Lookouts;
use crate::wire::Question;

/// So much of the time that a client takes to show that it waits does not count against its call.
const MAX_PROBING: Duration = Duration::from_secs(60);

/// The client on whose behalf a call is made.
pub trait Caller: Send {
    /// No sign of life counts that is older than `awake`.
    fn still_waits(&mut self, awake: Duration) -> impl Future<Output = bool> + Send;

    /// Asked whenever the call has waited for a while behind another's long change.
    fn is_patient(&self) -> bool {
        true
    }
}

/// For a caller that gives up only by dropping its call.
pub(crate) struct AlwaysWaiting;

impl Caller for AlwaysWaiting {
    async fn still_waits(&mut self, _: Duration) -> bool {
        true
    }
}

/// Whether an operator who has asked for this still wants it.
async fn is_wanted(request: &Request) -> bool {
    let Operation::Change(change) = &request.operation else {
        return true;
    };
    let reverses_a_decision = matches!(
        change,
        Change::ReviveAccount { .. }
            | Change::ReviveAs { .. }
            | Change::ConfirmAccounts
            | Change::GiveUpAccounts { .. }
    );
    match change.is_destructive() || reverses_a_decision {
        true => is_still_wanted(Effect::MayUndoLaterWork).await,
        false => is_still_wanted(Effect::OnlyAdds).await,
    }
}

/// One database's [`Route`], shared by all of the node's sessions.
pub(crate) struct SharedRoute {
    route: Mutex<Route>,
    /// Tells the pending calls that the route names another active.
    active_changed: watch::Sender<()>,
    calls: AtomicU64,
    pub lookouts: Arc<Lookouts>,
}

/// Abandons its call if the session stops waiting.
struct AbandonOnDrop<'a> {
    route: &'a SharedRoute,
    call: PendingCall,
    is_done: bool,
}

impl Drop for AbandonOnDrop<'_> {
    fn drop(&mut self) {
        if !self.is_done {
            self.route.update(|route| route.abandon(&self.call));
        }
    }
}

impl SharedRoute {
    pub fn new(route: Route) -> Self {
        Self {
            route: Mutex::new(route),
            active_changed: watch::Sender::new(()),
            calls: AtomicU64::new(0),
            lookouts: Lookouts::new(),
        }
    }

    pub fn read<T>(&self, read: impl FnOnce(&Route) -> T) -> T {
        read(&self.route.lock())
    }

    /// Afterwards it wakes the calls and the idling sessions that the change concerns.
    pub fn update<T>(&self, update: impl FnOnce(&mut Route) -> T) -> T {
        let mut route = self.route.lock();
        let (active, epoch) = (route.active(), route.epoch());
        let result = update(&mut route);
        let (is_new_active, is_new_epoch) = (route.active() != active, route.epoch() != epoch);
        drop(route);
        if is_new_active {
            self.active_changed.send_replace(());
        }
        if is_new_epoch {
            self.lookouts.doubt();
        }
        result
    }

    pub fn calls(&self) -> u64 {
        self.calls.load(Ordering::Relaxed)
    }
}

impl Host {
    /// The machine may have been frozen until so long ago, whatever its clocks say.
    pub fn surely_awake(&self) -> Duration {
        self.0.copies.surely_awake()
    }

    pub(crate) async fn drive_call(
        &self,
        database: DatabaseId,
        request: &Request,
        wants_hint: bool,
        caller: &mut impl Caller,
    ) -> Result<Reply, Refusal> {
        let route = self.route(database);
        route.calls.fetch_add(1, Ordering::Relaxed);
        let mut active_changed = route.active_changed.subscribe();
        let (mut started, mut probe_allowance) = (Instant::now(), MAX_PROBING);
        let (call, mut step) = route.update(|route| route.begin(Duration::ZERO, request));
        let mut pending = AbandonOnDrop {
            route,
            call,
            is_done: false,
        };
        let mut sending = pin!(None);
        let mut awaits_repair = false;
        loop {
            match step {
                Step::Send(way, id) => {
                    let asked = Instant::now();
                    // Asked after the id was made, so the client outlasted the position that it names.
                    if !caller.still_waits(self.surely_awake()).await || !is_wanted(request).await {
                        return Err(pending.call.failure(Refusal::Unavailable));
                    }
                    let probed = asked.elapsed().min(probe_allowance);
                    (started, probe_allowance) = (started + probed, probe_allowance - probed);
                    sending.set(Some(self.send_call(database, way, id, request, wants_hint)));
                }
                Step::Wait => {}
                Step::Done(result) => {
                    pending.is_done = true;
                    if !awaits_repair {
                        self.note_call(database, request, started.elapsed());
                    }
                    return result;
                }
            }
            let answer = async {
                let event = sending.as_mut().as_pin_mut()?.await;
                sending.set(None);
                Some(event)
            };
            let event = tokio::select! {
                biased;
                Some(event) = answer => match event {
                    Event::Answer(Err(Refusal::Behind)) if !caller.is_patient() => {
                        Event::Answer(Err(Refusal::Unavailable))
                    }
                    event => event,
                },
                _ = active_changed.changed() => Event::ActiveChanged,
                () = tokio::time::sleep_until(started + pending.call.wake_at()) => Event::Timer,
            };
            if matches!(event, Event::Answer(Err(Refusal::Repairing))) {
                awaits_repair = true;
                self.excuse_queries(database, request.account.key());
            }
            let now = started.elapsed();
            step = self.with_links(|links| {
                route.update(|route| route.step(&mut pending.call, now, event, links))
            });
        }
    }

    async fn send_call(
        &self,
        database: DatabaseId,
        way: Way,
        id: CallId,
        request: &Request,
        wants_hint: bool,
    ) -> Event {
        let make_call = || {
            let request = request.clone();
            Box::new(Call { id, request })
        };
        let (route, first_hop) = (self.route(database), way.through.unwrap_or(way.to));
        let interest = wants_hint.then(|| route.lookouts.interest(first_hop));
        let question = match way.through {
            Some(_) => Question::Relay(way.to, database, make_call(), interest),
            None => self.question_for(database, make_call(), interest),
        };
        let Question::Call(_, mut call, _, None) = question else {
            return self.ask(first_hop, question).await.into();
        };
        let acker = self.with_links(|links| route.read(|it| it.choose_witness(&call, way, links)));
        if let Some(acker) = acker {
            // Boxed, or every session's future would have room for it.
            match Box::pin(self.read_witnessed(database, [way.to, acker], call, interest)).await {
                Some(event) => return event,
                None => call = make_call(),
            }
        }
        let question = Question::Call(database, call, interest, None);
        self.ask(first_hop, question).await.into()
    }

    pub(crate) fn with_links<T>(&self, work: impl FnOnce(Links) -> T) -> T {
        work(Links {
            nodes: &self.nodes(),
            is_up: &|node| self.is_up(node),
            is_suspect: &|node| self.is_suspect(node),
        })
    }
}

#[cfg(test)]
mod tests {
    use candor_cluster::Lane;
    use candor_router::CALL_TIMEOUT;

    #[test]
    fn a_stalled_call_is_noticed_while_its_client_still_waits() {
        assert!(2 * Lane::Calls.silence_limit() < CALL_TIMEOUT);
    }
}
