//! Asks the active for a read and an acker for its witness, side by side.

use std::pin::pin;

use candor_disk::DatabaseId;
use candor_mail::{Call, Refusal, Reply};
use candor_replica::{NodeId, Witnesses};
use candor_router::{Event, WITNESS_TIMEOUT};
use futures_util::future::{Either, select};
use tokio::time::timeout;

use crate::Host;
use crate::push::Interest;
use crate::wire::{Question, Response};

impl Host {
    /// `None` if the answer came without a proof, and `acker` gave none in time.
    pub(crate) async fn read_witnessed(
        &self,
        database: DatabaseId,
        [active, acker]: [NodeId; 2],
        call: Box<Call>,
        interest: Option<Interest>,
    ) -> Option<Event> {
        let reading = pin!(self.ask(active, Question::UnprovenCall(database, call, interest)));
        let mut witnessing = pin!(self.ask(acker, Question::Witness(database)));
        let (response, word) = match select(reading, witnessing.as_mut()).await {
            Either::Left((response, _)) => (response, None),
            Either::Right((word, reading)) => (reading.await, Some(word)),
        };
        let Response::Unproven(result, witnesses) = response else {
            return Some(response.into());
        };
        let word = match word {
            None => timeout(WITNESS_TIMEOUT, witnessing).await.ok(),
            word => word,
        };
        if matches!(word, Some(Response::Witness(it)) if witnesses.include(it)) {
            return Some(Event::Answer(*result));
        }
        candor_probe::span("nowitness", candor_probe::now(), 0);
        self.route(database).update(|it| it.witness_failed(acker));
        None
    }

    pub(crate) fn tell_witness(&self, database: DatabaseId) -> Response {
        let copy = self.0.copies.get(&database);
        let witness = copy.and_then(|copy| copy.inspect(|it| it.replica().witness()).ok()?);
        witness.map_or(Response::Nothing, Response::Witness)
    }
}

impl Response {
    pub(crate) fn of_call(result: Result<Reply, Refusal>, needed: Option<Witnesses>) -> Self {
        match needed {
            Some(witnesses) => Self::Unproven(result.into(), witnesses),
            None => Self::Call(result.into()),
        }
    }
}

impl From<Response> for Event {
    fn from(response: Response) -> Self {
        match response {
            Response::Call(result) => Self::Answer(*result),
            _ => Self::NoAnswer,
        }
    }
}
