//! Keeps large operations behind small ones: a newsletter, a huge message, a first sync, a search.
//!
//! Nobody need say which is which. An operation's first calls go at once. When they have cost
//! [`ALLOWANCE`], each further call takes a *turn* in the node's one window for bulk, as does any call
//! that names very many messages. That window narrows whenever a person's operation is noticeably late, down to a floor.
//!
//! Operations share the turns evenly by cost, so one download does not wait behind a newsletter.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_mail::{Change, Operation, Query, Reply, Request, change_bytes, reply_bytes};

use super::Cause;

/// Costs are in units of one small query. A change is written on three nodes.
const CHANGE_UNITS: u32 = 2;
const BYTES_A_UNIT: usize = 64 << 10;
/// Of the messages that a call names: those that it changes, and those whose content it reads.
const CHANGED_MESSAGES_A_UNIT: u64 = 128;
const READ_MESSAGES_A_UNIT: u64 = 4;
/// A call that names so much is bulk even as its operation's first. One reply has no more.
const LARGE_CALL_UNITS: u32 = 16;
/// A message of 1 MiB, or a small one for ten recipients.
const ALLOWANCE: u32 = 32;
const FLOOR_UNITS: f64 = 32.0;
/// Two messages' calls, at 64 each. More only wait longer.
const MOST_UNITS: f64 = 256.0;
/// With a unit more for each person who is served in time, about one in ten is late.
const NARROWING: f64 = 0.85;
/// With no person's operation for this long, bulk has all the room.
const PEOPLE_MEMORY: Duration = Duration::from_secs(1);
/// An older call waits for a failover or a long change, and takes no room. So turns always come.
const TURN_LIFETIME: Duration = Duration::from_millis(250);
const BACKGROUND_SLOWNESS: u64 = 8;
/// With so many calls waiting, and for so long, no more operations are taken on.
const OVERLOAD_CALLS: usize = 1024;
const OVERLOAD_WAIT: Duration = Duration::from_secs(3);

/// Of one call.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub(super) units: u32,
    pub(super) is_change: bool,
    pub(super) is_large: bool,
}

impl Cost {
    pub fn of(request: &Request) -> Self {
        let named = match &request.operation {
            Operation::Change(
                Change::Store { uids, .. }
                | Change::Copy { uids, .. }
                | Change::Expunge {
                    uids: Some(uids), ..
                },
            ) => uids.len() / CHANGED_MESSAGES_A_UNIT,
            Operation::Query(Query::Messages {
                uids,
                content_bytes: 1..,
                ..
            }) => uids.len() / READ_MESSAGES_A_UNIT,
            _ => 0,
        };
        let named = named.min(LARGE_CALL_UNITS.into()) as u32;
        let (own, is_change) = match &request.operation {
            Operation::Change(change) => (CHANGE_UNITS + units_of(change_bytes(change)), true),
            Operation::Query(_) => (1, false),
        };
        Self {
            units: own + named,
            is_change,
            is_large: named == LARGE_CALL_UNITS,
        }
    }
}

fn units_of(bytes: usize) -> u32 {
    (bytes / BYTES_A_UNIT) as u32
}

/// What one operation has cost so far.
#[derive(Debug, Default)]
pub struct Spending {
    units: u32,
    /// The next query's reply is taken to be as large.
    last_reply_units: u32,
    is_background: bool,
    /// Where its next call stands in the line, once it has been let in.
    place: Option<u64>,
}

impl Spending {
    /// For work that no client waits for.
    pub fn in_background() -> Self {
        Self {
            is_background: true,
            ..Self::default()
        }
    }

    /// For the next operation.
    pub fn restart(&mut self) {
        (self.units, self.last_reply_units, self.place) = (0, 0, None);
    }

    /// Returns whether the call is bulk, and so needs [`super::Scheduler::enter_bulk`].
    pub fn begin_call(&mut self, cost: Cost) -> bool {
        let is_bulk = self.is_background || cost.is_large || self.units >= ALLOWANCE;
        self.units = self.units.saturating_add(cost.units);
        is_bulk
    }

    pub fn end_call(&mut self, reply: &Reply) {
        self.last_reply_units = units_of(reply_bytes(reply));
        self.units = self.units.saturating_add(self.last_reply_units);
    }
}

/// A bulk call that is under way. It should be given back to [`super::Scheduler::leave_bulk`].
#[derive(Clone, Copy, Debug)]
pub struct Turn(u64);

pub(super) struct Bulk<T> {
    size: f64,
    has_people_until: Duration,
    /// By number, with when each expires and its units.
    turns: BTreeMap<u64, (Duration, u32)>,
    running_units: u32,
    /// By place and number, with their units and when each came.
    line: BTreeMap<(u64, u64), (T, u32, Duration)>,
    /// Of the call that went last, and how long it had waited.
    front: (u64, Duration),
    last_number: u64,
}

impl<T> Default for Bulk<T> {
    fn default() -> Self {
        Self {
            size: 2.0 * FLOOR_UNITS,
            has_people_until: Duration::ZERO,
            turns: BTreeMap::new(),
            running_units: 0,
            line: BTreeMap::new(),
            front: (0, Duration::ZERO),
            last_number: 0,
        }
    }
}

impl<T> Bulk<T> {
    pub fn waiting(&self) -> usize {
        self.line.len()
    }

    /// Whether it may be what delays people.
    pub fn is_busy(&self) -> bool {
        f64::from(self.running_units) >= FLOOR_UNITS / 2.0
    }

    pub fn note_person(&mut self, now: Duration, was_late: bool) {
        self.has_people_until = now + PEOPLE_MEMORY;
        if was_late && self.is_busy() {
            self.size = (self.size * NARROWING).max(FLOOR_UNITS);
        } else if !self.line.is_empty() {
            self.size = (self.size + 1.0).min(MOST_UNITS);
        }
    }

    pub fn enter(
        &mut self,
        now: Duration,
        spending: &mut Spending,
        cost: Cost,
        wait: impl FnOnce() -> T,
    ) -> Result<Option<Turn>, Cause> {
        let is_overloaded = self.line.len() >= OVERLOAD_CALLS && self.front.1 >= OVERLOAD_WAIT;
        if is_overloaded && !cost.is_change && spending.place.is_none() {
            return Err(Cause::Overload);
        }
        let units = (cost.units).max(u32::from(!cost.is_change) * spending.last_reply_units);
        let place = spending.place.unwrap_or(0).max(self.front.0);
        let slowness = [1, BACKGROUND_SLOWNESS][usize::from(spending.is_background)];
        if self.line.is_empty() && self.has_room(now) {
            (spending.place, self.front.1) = (Some(self.front.0), Duration::ZERO);
            return Ok(Some(self.issue(now, units)));
        }
        spending.place = Some(place + u64::from(units) * slowness);
        self.last_number += 1;
        (self.line).insert((place, self.last_number), (wait(), units, now));
        Ok(None)
    }

    pub fn leave(&mut self, turn: Turn) {
        self.running_units -= self.turns.remove(&turn.0).map_or(0, |it| it.1);
    }

    pub fn take_next(&mut self, now: Duration) -> Option<(T, Turn)> {
        if !self.has_room(now) {
            return None;
        }
        let ((place, _), (token, units, since)) = self.line.pop_first()?;
        self.front = (place, now.saturating_sub(since));
        Some((token, self.issue(now, units)))
    }

    fn has_room(&mut self, now: Duration) -> bool {
        while let Some((&number, &(expires, _))) = self.turns.first_key_value()
            && now >= expires
        {
            self.leave(Turn(number));
        }
        let has_people = now < self.has_people_until;
        f64::from(self.running_units) < if has_people { self.size } else { MOST_UNITS }
    }

    fn issue(&mut self, now: Duration, units: u32) -> Turn {
        self.last_number += 1;
        self.running_units += units;
        (self.turns).insert(self.last_number, (now + TURN_LIFETIME, units));
        Turn(self.last_number)
    }
}
