//! Drives `candor_router`, which has the rules for sending calls, with this node's links and clock.

mod probing;
mod witnessed;

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use candor_cluster::requester::{Effect, is_still_wanted};
use candor_disk::DatabaseId;
use candor_mail::{
    Address, Answer, Call, CallId, Change, Operation, Query, Refusal, Reply, Request,
};
use candor_router::{Client, Event, Links, PROBE_AFTER, PendingCall, Route, Step, Way};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::admission::SharedAdmission;
use crate::copies::Copies;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::push::Lookouts;
use crate::slots::SlotHints;
use crate::wire::Question;

/// So much of the time that a client takes to show that it waits does not count against its call.
const MAX_PROBING: Duration = Duration::from_secs(60);

/// Admits calls, and carries each to its database's active copy.
pub struct Calls {
    pub(crate) this: Weak<Self>,
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
    pub(crate) admission: Arc<SharedAdmission>,
    pub(crate) slots: SlotHints,
}

/// The client on whose behalf a call is made.
pub trait Caller: Send {
    /// Whether its calls are among [`Calls::made`].
    const IS_COUNTED: bool = true;

    /// No sign of life counts that is older than `awake`.
    fn still_waits(&mut self, awake: Duration) -> impl Future<Output = bool> + Send;

    /// Asked whenever the call has waited for a while behind another's long change.
    fn is_patient(&self) -> bool {
        true
    }

    /// `None` waits even for a database that is known to be out.
    fn client(&self) -> Option<Client> {
        None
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
            | Change::OperatorsWord(_)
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
    /// Tells the pending calls that the route names another active, or a later epoch.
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
        if is_new_active || is_new_epoch {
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

impl Peers {
    pub(crate) fn with_links<T>(&self, work: impl FnOnce(Links) -> T) -> T {
        work(Links {
            nodes: &self.node.nodes(),
            is_up: &|node| self.is_up(node),
            is_suspect: &|node| self.node.is_suspect(node),
        })
    }
}

impl Calls {
    /// The calls that this node has made for its clients and its operator since it started.
    pub fn made(&self) -> u64 {
        self.node.routes.values().map(SharedRoute::calls).sum()
    }

    /// The database's next few accounts. None means the end.
    pub async fn accounts(
        &self,
        database: DatabaseId,
        after: Option<Address>,
    ) -> Result<Vec<Address>, Refusal> {
        let query = Operation::Query(Query::Accounts { after });
        match self.ask_database(database, query).await? {
            Answer::Accounts(accounts) => Ok(accounts),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// For what concerns no one account.
    pub async fn ask_database(
        &self,
        database: DatabaseId,
        operation: Operation,
    ) -> Result<Answer, Refusal> {
        let request = Request {
            account: Address::anyone(),
            incarnation: None,
            operation,
            watch: None,
        };
        self.ask_only(database, request).await
    }

    /// Whether or not the account is in that database.
    pub async fn ask_only(
        &self,
        database: DatabaseId,
        request: Request,
    ) -> Result<Answer, Refusal> {
        if database.0 >= self.node.layout().database_count() {
            return Err(Refusal::Invalid(format!("there is no database {database}")));
        }
        Ok(self
            .drive_call(database, &request, false, &mut AlwaysWaiting)
            .await?
            .answer)
    }

    pub(crate) async fn drive_call<C: Caller>(
        &self,
        database: DatabaseId,
        request: &Request,
        wants_hint: bool,
        caller: &mut C,
    ) -> Result<Reply, Refusal> {
        let client = caller.client();
        if client.is_some_and(|it| self.turns_away(database, it)) {
            return Err(Refusal::Unavailable);
        }
        let route = self.node.route(database);
        (route.calls).fetch_add(C::IS_COUNTED.into(), Ordering::Relaxed);
        let mut look_at = client.map_or(Duration::MAX, |_| PROBE_AFTER);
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
                    if !caller.still_waits(self.copies.surely_awake()).await
                        || !is_wanted(request).await
                    {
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
                () = tokio::time::sleep_until(started + pending.call.wake_at().min(look_at)) => Event::Timer,
            };
            if matches!(event, Event::Answer(Err(Refusal::Repairing))) {
                awaits_repair = true;
                self.excuse_queries(database, request.account.key());
            }
            let now = started.elapsed();
            if matches!(event, Event::Timer) && now >= look_at {
                look_at = now + PROBE_AFTER;
                self.probe(database, client);
                // To give a change up would leave it in doubt.
                if client == Some(Client::MailServer)
                    && matches!(request.operation, Operation::Query(_))
                    && self.turns_away(database, Client::MailServer)
                {
                    return Err(Refusal::Unavailable);
                }
            }
            step = self.peers.with_links(|links| {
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
        let (route, first_hop) = (self.node.route(database), way.through.unwrap_or(way.to));
        let interest = wants_hint.then(|| route.lookouts.interest(first_hop));
        let question = match way.through {
            Some(_) => Question::Relay(way.to, database, make_call(), interest),
            None => self.copies.question_for(database, make_call(), interest),
        };
        let Question::Call(_, mut call, _, None) = question else {
            return self.peers.ask(first_hop, question).await.into();
        };
        let distance_to = |node| self.node.health.distance_to(node);
        let acker = self
            .peers
            .with_links(|links| route.read(|it| it.choose_witness(&call, way, links, distance_to)));
        if let Some(acker) = acker {
            // Boxed, or every session's future would have room for it.
            match Box::pin(self.read_witnessed(database, [way.to, acker], call, interest)).await {
                Some(event) => return event,
                None => call = make_call(),
            }
        }
        let question = Question::Call(database, call, interest, None);
        self.peers.ask(first_hop, question).await.into()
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
