//! One read of some blocks of an object: which holder is asked when, and what its answer means.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::ColdObject;

use crate::{Fault, Place, object};

/// After this silence the next holder is asked too.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(150);
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Its times count from its start.
pub(crate) struct Reading {
    object: ColdObject,
    blocks: Range<u64>,
    /// The last is asked first.
    unasked: Vec<Place>,
    /// In the order in which they were asked.
    unanswered: Vec<Place>,
    next_ask: Duration,
    has_unreachable: bool,
    found: Option<Vec<Bytes>>,
    /// The holders whose object is missing or damaged.
    pub bad: Vec<Place>,
    /// Those that failed, or that a later one has overtaken.
    pub slow: Vec<Place>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Move {
    Ask(Place),
    /// For an answer, or until then.
    Wait(Duration),
    Done(Result<Vec<Bytes>, Unread>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Unread {
    /// Each holder has answered, and none has the bytes.
    Lost,
    Unreachable,
}

impl Reading {
    pub fn new(object: ColdObject, blocks: Range<u64>, mut order: Vec<Place>) -> Self {
        order.reverse();
        Self {
            object,
            blocks,
            // Without any holder, nobody has said that it is lost.
            has_unreachable: order.is_empty(),
            unasked: order,
            unanswered: Vec::new(),
            next_ask: Duration::ZERO,
            found: None,
            bad: Vec::new(),
            slow: Vec::new(),
        }
    }

    pub fn poll(&mut self, now: Duration) -> Move {
        if let Some(blocks) = self.found.take() {
            return Move::Done(Ok(blocks));
        }
        if now >= self.next_ask
            && let Some(place) = self.unasked.pop()
        {
            self.unanswered.push(place);
            self.next_ask = now + HEDGE_DELAY;
            return Move::Ask(place);
        }
        if self.unanswered.is_empty() {
            return Move::Done(Err(match self.has_unreachable {
                true => Unread::Unreachable,
                false => Unread::Lost,
            }));
        }
        match self.unasked.is_empty() {
            false => Move::Wait(self.next_ask),
            true if now < READ_TIMEOUT => Move::Wait(READ_TIMEOUT),
            true => Move::Done(Err(Unread::Unreachable)),
        }
    }

    /// Once for each holder that was asked, with the sealed blocks.
    pub fn answer(&mut self, place: Place, answer: Result<Bytes, Fault>) {
        let rank = self.unanswered.iter().position(|&it| it == place);
        let rank = rank.expect("it was asked");
        self.unanswered.remove(rank);
        match answer.and_then(|it| object::open(&self.object, &self.blocks, &it)) {
            Ok(blocks) => {
                self.slow.extend(&self.unanswered[..rank]);
                self.found = Some(blocks);
            }
            Err(Fault::Missing | Fault::Damaged) => self.bad.push(place),
            Err(Fault::Unreachable(_)) => {
                self.slow.push(place);
                self.has_unreachable = true;
            }
        }
        self.next_ask = Duration::ZERO;
    }
}
