//! Takes a request to its database's active copy, and sends it again under the same id when that
//! copy goes away. So the client sees a failover as a pause.
//!
//! A wrong guess at the active costs only time: a copy answers only what it can prove.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Call, CallId, Era, Operation, Refusal, Reply, Request};
use candor_replica::{Assignment, NodeId};
use candor_store::Epoch;
use candor_store::sabotage::Sabotage;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Host;
use crate::push::Lookouts;
use crate::way::{Surroundings, Way};
use crate::wire::{Question, Response};

/// Several failovers' worth. After this the client is told to try again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(4);
const LAST_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Route {
    copies: Vec<NodeId>,
    active: watch::Sender<NodeId>,
    assignment: Mutex<Option<Assignment>>,
    /// The latest that is known to have been published.
    epoch: Mutex<Epoch>,
    changes: Mutex<Changes>,
    calls: AtomicU64,
    pub lookouts: Arc<Lookouts>,
}

/// This run's changes to one database.
#[derive(Default)]
struct Changes {
    next: u64,
    unsettled: BTreeSet<u64>,
    era: Era,
}

/// A change that may still be sent again.
struct Unsettled<'a>(&'a Route, u64);

impl Drop for Unsettled<'_> {
    fn drop(&mut self) {
        self.0.changes.lock().unsettled.remove(&self.1);
    }
}

impl Route {
    pub fn new(copies: Vec<NodeId>) -> Self {
        Self {
            active: watch::Sender::new(copies[0]),
            copies,
            assignment: Mutex::default(),
            epoch: Mutex::new(Epoch(0)),
            changes: Mutex::default(),
            calls: AtomicU64::new(0),
            lookouts: Lookouts::new(),
        }
    }

    pub fn active(&self) -> NodeId {
        *self.active.borrow()
    }

    pub fn assignment(&self) -> Option<Assignment> {
        self.assignment.lock().clone()
    }

    pub fn assigned(&self, assignment: Assignment) {
        if let Some(active) = assignment.serving() {
            self.believe(active);
        }
        // Even an earlier one: the coordinator has the last word on where counting goes on from.
        let epoch = assignment.published_epoch;
        *self.assignment.lock() = Some(assignment);
        if std::mem::replace(&mut *self.epoch.lock(), epoch) != epoch {
            self.lookouts.doubt();
        }
    }

    /// A copy's word, which reaches a node that is cut off from the coordinator too.
    pub fn heard_of(&self, epoch: Epoch, active: Option<NodeId>) {
        let mut known = self.epoch.lock();
        if epoch > *known {
            *known = epoch;
            if let Some(active) = active.filter(|active| self.copies.contains(active)) {
                self.believe(active);
            }
            self.lookouts.doubt();
        }
    }

    pub fn calls(&self) -> u64 {
        self.calls.load(Ordering::Relaxed)
    }

    pub fn believe(&self, node: NodeId) {
        (self.active).send_if_modified(|active| std::mem::replace(active, node) != node);
    }

    fn begin_change(&self) -> Unsettled<'_> {
        let mut changes = self.changes.lock();
        changes.next += 1;
        let number = changes.next;
        changes.unsettled.insert(number);
        Unsettled(self, number)
    }

    fn settled_below(&self) -> u64 {
        self.changes.lock().unsettled.first().copied().unwrap_or(0)
    }
}

impl Host {
    pub(crate) async fn call_database(
        &self,
        database: DatabaseId,
        request: Request,
        wants_hint: bool,
    ) -> Result<Reply, Refusal> {
        let calling = self.keep_calling(database, request, wants_hint);
        let answer = tokio::time::timeout(PATIENCE, calling).await;
        answer.unwrap_or_else(|_| {
            let route = self.route(database);
            if let Some(active) = route.assignment().and_then(|record| record.serving()) {
                route.believe(active);
            }
            Err(Refusal::Unavailable)
        })
    }

    async fn keep_calling(
        &self,
        database: DatabaseId,
        request: Request,
        wants_hint: bool,
    ) -> Result<Reply, Refusal> {
        let route = self.route(database);
        route.calls.fetch_add(1, Ordering::Relaxed);
        let is_change = matches!(request.operation, Operation::Change(_));
        let mut change = is_change.then(|| route.begin_change());
        let mut active = route.active.subscribe();
        let mut way = Way::direct(*active.borrow_and_update());
        let (mut pause, mut is_retry) = (FIRST_PAUSE, false);
        let mut era = route.changes.lock().era;
        loop {
            if Sabotage::RetryWithoutId.is_on() && is_change && is_retry {
                change = Some(route.begin_change());
            }
            let id = CallId {
                origin: self.me(),
                run: self.0.run,
                number: change.as_ref().map_or(0, |change| change.1),
                settled_below: change.as_ref().map_or(0, |_| route.settled_below()),
                is_retry: std::mem::replace(&mut is_retry, true),
                era,
            };
            let call = Box::new(Call {
                id,
                request: request.clone(),
            });
            let (believed, target) = (route.active(), way.to);
            let attempt = async {
                let node = way.through.unwrap_or(target);
                let interest = wants_hint.then(|| route.lookouts.interest(node));
                let question = match way.through {
                    Some(_) => Question::Relay(target, database, call, interest),
                    None => self.question_for(database, call, interest),
                };
                let hint = match self.ask(node, question).await {
                    Response::Call(result) => match *result {
                        Err(Refusal::NotActive { try_instead }) => try_instead,
                        result => return Ok(result),
                    },
                    _ => None,
                };
                tokio::time::sleep(pause).await;
                Err(hint)
            };
            // A deposed active that is cut off from its passives never answers at all.
            let moved = async {
                while active.changed().await.is_ok() && *active.borrow_and_update() == target {}
            };
            (way, pause) = tokio::select! {
                biased;
                outcome = attempt => match outcome {
                    Ok(Err(Refusal::NewEra(new))) => {
                        route.changes.lock().era = new;
                        // An earlier sending may have been applied, and its receipt be lost.
                        if id.is_retry {
                            return Err(Refusal::Unavailable);
                        }
                        (era, is_retry) = (new, false);
                        (way, pause)
                    }
                    Ok(result) => {
                        // An old active's late answer must not undo news of its successor.
                        if result.is_ok() && route.active() == believed && believed != target {
                            route.believe(target);
                        }
                        return result;
                    }
                    Err(hint) => (self.next_way(route, way, hint), (pause * 2).min(LAST_PAUSE)),
                },
                () = moved => (Way::direct(route.active()), FIRST_PAUSE),
            };
        }
    }

    fn next_way(&self, route: &Route, last: Way, hint: Option<NodeId>) -> Way {
        let surroundings = Surroundings {
            me: self.me(),
            nodes: &self.layout().nodes,
            copies: &route.copies,
            recorded: route.assignment().and_then(|record| record.serving()),
            is_up: |node| self.is_up(node),
        };
        surroundings.next_way(last, hint)
    }
}

#[cfg(test)]
mod tests {
    use candor_cluster::Lane;

    use super::PATIENCE;

    #[test]
    fn a_stalled_call_is_noticed_while_its_client_still_waits() {
        assert!(2 * Lane::Calls.silence_limit() < PATIENCE);
    }
}
