//! Several databases, one node that calls them through the real router, and the time.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Address, Change, Export, HandoverStep, Operation, Query, SlotOrder};
use candor_mail::{Answer, AttemptId, Call, Clock, Refusal, Request, SlotRange, Ticket};
use candor_mover::{Databases, SlotPlan};
use candor_replica::{Input, NodeId, PATROL, TICK};
use candor_router::{CALL_TIMEOUT, Event, Links, PendingCall, Route, Step};
use candor_store::Epoch;
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;

use super::group::{Group, NODES};
use crate::chance::Random;

/// What any message or disk request takes.
const ROUND: Duration = Duration::from_millis(2);
/// The sender then asks again, and must find the receipt.
const LOST_REPLIES: f64 = 0.03;
const SENDER: NodeId = NodeId(9);

pub(super) struct World(Mutex<State>);

pub(super) struct State {
    pub now: Duration,
    pub random: Random,
    /// The cluster's databases have the numbers below this.
    pub databases: u32,
    pub groups: BTreeMap<DatabaseId, (Group, Route)>,
    /// The calls that a database has sent on to another.
    pub forwarded: u64,
    pub slot_plan: Option<SlotPlan>,
    /// No call reaches it.
    pub silent: Option<DatabaseId>,
    pub forcing_floor: Epoch,
    /// The next inflow with accounts is cancelled just before its release, as by a rival's repair.
    pub crosses_release: bool,
    /// So many more passes over closed accounts will be slow.
    pub slow_passes: u32,
    calls: BTreeMap<u64, OpenCall>,
    results: BTreeMap<u64, Result<Answer, Refusal>>,
    last_number: u64,
}

struct OpenCall {
    database: DatabaseId,
    request: Request,
    pending: PendingCall,
    sent: Option<(NodeId, Ticket)>,
    /// When the sender finds out that no answer will come.
    lost_until: Option<Duration>,
}

impl State {
    fn clock(&self) -> Clock {
        Clock {
            monotonic: self.now,
            unix_seconds: 1_700_000_000,
        }
    }

    /// The calls of any group that it replaces end in doubt.
    pub fn install(&mut self, database: DatabaseId, group: Group) {
        let route = Route::new(SENDER, self.random.random(), NODES.into());
        self.groups.insert(database, (group, route));
        let ended = self.calls.extract_if(.., |_, it| it.database == database);
        (self.results).extend(ended.map(|(number, _)| (number, Err(Refusal::InDoubt))));
    }

    pub fn group(&mut self, database: DatabaseId) -> &mut Group {
        &mut self.groups.get_mut(&database).expect("it exists").0
    }

    pub fn run_round(&mut self) {
        self.now += ROUND;
        let (clock, mut replies) = (self.clock(), BTreeMap::new());
        let is_due =
            |period: Duration| clock.monotonic.as_millis() % period.as_millis() < ROUND.as_millis();
        for (group, _) in self.groups.values_mut() {
            if is_due(TICK) {
                group.tell_all(|| Input::Tick);
            }
            if is_due(PATROL) {
                group.tell_all(|| Input::Patrol);
            }
            group.run_round(clock);
            replies.extend(group.replies.drain(..));
        }
        for (number, mut call) in std::mem::take(&mut self.calls) {
            let (group, route) = self.groups.get_mut(&call.database).expect("it exists");
            let mut reply = call.sent.and_then(|(_, ticket)| replies.remove(&ticket));
            if reply
                .take_if(|_| self.random.random_bool(LOST_REPLIES))
                .is_some()
            {
                call.lost_until = Some(self.now + ROUND * self.random.random_range(0..100));
            }
            let event = match reply {
                Some(result) => Some(Event::Answer(result)),
                None if call.sent.is_some_and(|(node, _)| !group.is_up(node)) => {
                    Some(Event::NoAnswer)
                }
                None if call.lost_until.is_some_and(|it| it <= self.now) => Some(Event::NoAnswer),
                None => (self.now >= call.pending.wake_at()).then_some(Event::Timer),
            };
            let links = Links {
                nodes: &NODES,
                is_up: &|node| node == SENDER || group.is_up(node),
                is_suspect: &|_| false,
            };
            let step = event.map_or(Step::Wait, |event| {
                (call.sent, call.lost_until) = (None, None);
                route.step(&mut call.pending, self.now, event, links)
            });
            self.take_step(number, call, step);
        }
    }

    fn take_step(&mut self, number: u64, mut call: OpenCall, step: Step) {
        match step {
            Step::Done(result) => {
                return drop(self.results.insert(number, result.map(|it| it.answer)));
            }
            Step::Send(way, id) => {
                self.last_number += 1;
                let (ticket, request, now) =
                    (Ticket(self.last_number), call.request.clone(), self.clock());
                match self
                    .group(call.database)
                    .submit(now, way.to, ticket, Call { id, request })
                {
                    true => call.sent = Some((way.to, ticket)),
                    false => call.lost_until = Some(self.now),
                }
            }
            Step::Wait => {}
        }
        self.calls.insert(number, call);
    }

    fn begin(&mut self, database: DatabaseId, request: Request) -> u64 {
        self.last_number += 1;
        let (number, (_, route)) = (
            self.last_number,
            self.groups.get_mut(&database).expect("it exists"),
        );
        let (pending, step) = route.begin(self.now, &request);
        let call = OpenCall {
            database,
            request,
            pending,
            sent: None,
            lost_until: None,
        };
        self.take_step(number, call, step);
        number
    }
}

impl World {
    pub fn new(random: Random) -> Self {
        Self(Mutex::new(State {
            now: Duration::ZERO,
            random,
            databases: 1,
            groups: BTreeMap::new(),
            forwarded: 0,
            silent: None,
            slot_plan: None,
            forcing_floor: Epoch(0),
            crosses_release: false,
            slow_passes: 0,
            calls: BTreeMap::new(),
            results: BTreeMap::new(),
            last_number: 0,
        }))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn draw(&self, below: u32) -> u32 {
        self.state().random.random_range(0..below)
    }

    /// Looks once a round.
    pub async fn until<T>(&self, mut look: impl FnMut(&mut State) -> Option<T>) -> T {
        poll_fn(|context| {
            let found = look(&mut self.state());
            found.map(Poll::Ready).unwrap_or_else(|| {
                context.waker().wake_by_ref();
                Poll::Pending
            })
        })
        .await
    }

    pub async fn pause_up_to(&self, ms: u32) {
        self.sleep(Duration::from_millis(self.draw(ms).into()))
            .await;
    }

    async fn send(&self, database: DatabaseId, request: Request) -> Result<Answer, Refusal> {
        let number = self.state().begin(database, request);
        self.until(|state| state.results.remove(&number)).await
    }

    /// As a node does that has never heard of a move.
    pub async fn call_owner(&self, request: Request) -> Result<Answer, Refusal> {
        let (mut database, deadline) = (DatabaseId(0), self.state().now + CALL_TIMEOUT);
        while self.state().now < deadline {
            match self.call(database, request.clone()).await {
                Err(Refusal::Moved { to, .. }) => database = to.unwrap_or(DatabaseId(0)),
                result => return result,
            }
            self.state().forwarded += 1;
        }
        Err(Refusal::Unavailable)
    }
}

fn cancellation_of_release(request: &Request) -> Option<(DatabaseId, Request)> {
    let Operation::Change(Change::Handover(_, step)) = &request.operation else {
        return None;
    };
    let HandoverStep::Order(SlotOrder::Release(handover), accounts) = step else {
        return None;
    };
    let step = HandoverStep::Order(SlotOrder::Cancel(handover.attempt), Vec::new());
    let mut cancel = request.clone();
    cancel.operation = Operation::Change(Change::Handover(handover.timeline, step));
    (!accounts.is_empty()).then_some((handover.owner, cancel))
}

impl Databases for &World {
    fn count(&self) -> u32 {
        self.state().databases
    }

    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange> {
        (database.0 == 0).then_some(SlotRange::ALL)
    }

    fn slot_plan(&self) -> Option<SlotPlan> {
        self.state().slot_plan.clone()
    }

    async fn call(&self, database: DatabaseId, request: Request) -> Result<Answer, Refusal> {
        if self.state().silent == Some(database) {
            self.sleep(ROUND).await;
            return Err(Refusal::Unavailable);
        }
        // Each pass lists the addresses first. A mover that mail waits for calls as nobody in particular.
        if let Operation::Query(Query::Export(Export::Addresses {
            of_deleted: false, ..
        })) = request.operation
            && request.account == Address::anyone()
            && self.state().slow_passes > 0
        {
            self.state().slow_passes -= 1;
            self.sleep(2 * CALL_TIMEOUT).await;
        }
        if self.state().crosses_release
            && let Some((target, cancel)) = cancellation_of_release(&request)
        {
            _ = self.send(target, cancel).await;
            let released = self.send(database, request).await;
            self.state().crosses_release &= released.is_err();
            return released;
        }
        self.send(database, request).await
    }

    async fn secure(&self, database: DatabaseId) -> Result<(), String> {
        self.until(|state| state.group(database).is_healthy().then_some(Ok(())))
            .await
    }

    /// Here no disk forgets once accounts have been deleted.
    async fn note_commit(&self, _: DatabaseId) -> Result<(), String> {
        Ok(())
    }

    async fn raise_forcings_above(&self, timeline: Epoch) -> Result<(), String> {
        let floor = &mut self.state().forcing_floor;
        *floor = timeline.max(*floor);
        Ok(())
    }

    async fn sleep(&self, time: Duration) {
        let end = self.state().now + time;
        self.until(|state| (state.now > end).then_some(())).await;
    }

    fn new_attempt(&self) -> AttemptId {
        AttemptId(self.state().random.random())
    }
}
