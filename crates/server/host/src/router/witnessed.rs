//! Asks the active for a read and an acker for its witness, side by side.

use std::pin::pin;

use candor_disk::DatabaseId;
use candor_mail::{Call, Refusal, Reply};
use candor_replica::{NodeId, Witnesses};
use candor_router::{Event, WITNESS_TIMEOUT};
use futures_util::future::{Either, select};
use tokio::time::timeout;

use super::Calls;
use crate::copies::Copies;
use crate::push::Interest;
use crate::wire::{Question, Response};

impl Copies {
    pub(crate) fn tell_witness(&self, database: DatabaseId) -> Response {
        let copy = self.get(&database);
        let witness = copy.and_then(|copy| copy.inspect(|it| it.replica().witness()).ok()?);
        witness.map_or(Response::Nothing, Response::Witness)
    }
}

impl Calls {
    /// `None` if the answer came without a proof, and `acker` gave none in time.
    pub(crate) async fn read_witnessed(
        &self,
        database: DatabaseId,
        [active, acker]: [NodeId; 2],
        call: Box<Call>,
        interest: Option<Interest>,
    ) -> Option<Event> {
        let reading = pin!(
            self.peers
                .ask(active, Question::UnprovenCall(database, call, interest))
        );
        let mut witnessing = pin!(self.peers.ask(acker, Question::Witness(database)));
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
        self.node
            .route(database)
            .update(|it| it.witness_failed(acker));
        None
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
