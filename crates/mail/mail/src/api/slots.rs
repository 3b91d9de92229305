//! What a database knows of slots, and the only ways in which that changes: docs/design/handovers.md.
//!
//! Nothing here touches a page, so the model runs these same rules.

use candor_disk::DatabaseId;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::Slot;

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    pub first: u16,
    pub last: u16,
}

/// Names one attempt to copy a range of slots. It is random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub u64);

/// Whose a slot is. Of all the databases' entries for a slot, the one with the highest number holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    /// Zero for the first owner.
    pub number: u64,
    pub owner: DatabaseId,
    /// These two are the owner's, from before the slot was released to it.
    pub timeline: Epoch,
    pub skips: u64,
    /// The owner has every account once it has taken so many writes of this attempt.
    pub attempt: AttemptId,
    pub writes: u64,
}

/// What one database knows of one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotState {
    /// The latest that it has heard of.
    pub handover: Option<Handover>,
    /// It has all of the slot's accounts, as it served them under this handover's number.
    pub held: Option<u64>,
}

/// The slots take no change. That ends by itself, so that a mover's death closes nothing for long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closure {
    pub slots: SlotRange,
    pub attempt: AttemptId,
    pub epoch: Epoch,
    pub until_served_seconds: u64,
    pub skips: u64,
}

/// Accounts of these slots are being copied into the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inflow {
    pub slots: SlotRange,
    pub from: DatabaseId,
    pub attempt: AttemptId,
    pub writes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotTable {
    /// The timeline in which its numbers were last compared with those of all other databases.
    pub settled_in: Option<Epoch>,
    /// Each state holds from its slot up to the next one's. Of slots below the first, nothing is known.
    pub runs: Vec<(u16, SlotState)>,
    /// The present closure, or one that has ended. Either way it has the count of skips at which the
    /// table was last known to be right. Absent, that count is zero.
    pub closure: Option<Closure>,
    pub inflow: Option<Inflow>,
}

/// Where a database's active stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenure {
    pub timeline: Epoch,
    pub epoch: Epoch,
    pub served_seconds: u64,
    /// It rises whenever the end of the log may have been forgotten.
    pub skips: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SlotOrder {
    /// Makes the table, unless there is one. `own` are the slots that the cluster's layout gives it.
    Create {
        database: DatabaseId,
        own: Option<SlotRange>,
        is_settled: bool,
    },
    /// At the target, for the handover with this `number`. Refused while it has an inflow, which may have been released.
    Receive {
        slots: SlotRange,
        from: DatabaseId,
        attempt: AttemptId,
        number: u64,
        /// Otherwise it has nothing better to get than what it has.
        replaces_accounts: bool,
    },
    /// At the source.
    Close {
        slots: SlotRange,
        attempt: AttemptId,
        seconds: u64,
    },
    /// Refused if the closure has ended.
    StayClosed { attempt: AttemptId, seconds: u64 },
    /// The same. The source serves the closed slots no more, and keeps their accounts.
    Release(Handover),
    /// The target serves the slots of its inflow.
    Open {
        handover: Handover,
        attempt: AttemptId,
        writes: u64,
    },
    /// Ends the attempt's closure or inflow, if there is one.
    Cancel(AttemptId),
    /// Tells of a handover that the database has forgotten.
    Learn {
        slots: SlotRange,
        handover: Handover,
        /// As its sender saw it. A database that has been settled since may have newer mail.
        was_set_back: bool,
    },
    /// Replaces a handover that was never committed, and that a forcing has brought to life.
    Overrule(SlotRange, Handover),
    /// What releases before 0.4.0 sent in place of [`Self::SettleAt`].
    Settle,
    /// What it has kept from before the handover with this number may be deleted.
    Forget(SlotRange, u64),
    /// Its numbers have been compared with everybody's, at this count of skips. Level 5.
    SettleAt { skips: u64 },
}

/// The table is no longer as the order's sender saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the handover has been overtaken")]
pub struct StaleOrder;

/// What a database answers to [`super::Query::Slots`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotReport {
    pub table: Option<SlotTable>,
    pub timeline: Epoch,
    pub skips: u64,
    pub is_settled: bool,
}

impl SlotRange {
    pub const ALL: Self = Self {
        first: 0,
        last: u16::MAX,
    };

    pub fn contains(self, slot: Slot) -> bool {
        (self.first..=self.last).contains(&slot.0)
    }

    pub fn count(self) -> u32 {
        (u32::from(self.last) + 1).saturating_sub(self.first.into())
    }

    pub fn overlap(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }
}

impl SlotState {
    pub fn number(self) -> Option<u64> {
        self.handover.map(|it| it.number)
    }

    pub fn is_own(self) -> bool {
        self.held.is_some() && self.held == self.number()
    }

    /// Its accounts are still here, though the slot is another's.
    pub fn is_kept(self) -> bool {
        self.held.is_some() && !self.is_own()
    }
}

impl Closure {
    /// One that closes nothing, and only keeps the count of skips. Level 3 reads it in the same way.
    fn ended(now: Tenure) -> Option<Self> {
        (now.skips > 0).then_some(Self {
            slots: SlotRange::ALL,
            attempt: AttemptId::default(),
            epoch: Epoch(0),
            until_served_seconds: 0,
            skips: now.skips,
        })
    }

    fn lasts(self, now: Tenure) -> bool {
        self.epoch == now.epoch && now.served_seconds < self.until_served_seconds
    }
}

impl SlotReport {
    pub fn new(table: Option<SlotTable>, timeline: Epoch, skips: u64) -> Self {
        Self {
            is_settled: (table.as_ref()).is_some_and(|it| it.is_settled(timeline, skips)),
            table,
            timeline,
            skips,
        }
    }
}

impl SlotTable {
    /// Otherwise the database may have forgotten a release, and serves no slot.
    pub fn is_settled(&self, timeline: Epoch, skips: u64) -> bool {
        self.settled_in == Some(timeline) && self.closure.map_or(0, |it| it.skips) == skips
    }

    pub fn is_closed(&self, slot: Slot, now: Tenure) -> bool {
        (self.closure).is_some_and(|it| it.lasts(now) && it.slots.contains(slot))
    }

    /// With the slots around it that have the same state.
    pub fn find(&self, slot: Slot) -> (SlotRange, SlotState) {
        self.run_before(self.runs.partition_point(|run| run.0 <= slot.0))
    }

    /// The parts of `slots` that have one state each, in order.
    pub fn within(&self, slots: SlotRange) -> impl Iterator<Item = (SlotRange, SlotState)> {
        let start = self.runs.partition_point(|run| run.0 <= slots.first);
        (start..=self.runs.len()).map_while(move |next| {
            let (run, state) = self.run_before(next);
            Some((run.overlap(slots)?, state))
        })
    }

    fn run_before(&self, next: usize) -> (SlotRange, SlotState) {
        let (first, state) = self.runs[..next].last().copied().unwrap_or_default();
        let last = (self.runs.get(next)).map_or(u16::MAX, |run| run.0.saturating_sub(1));
        (SlotRange { first, last }, state)
    }

    fn edit(&mut self, slots: SlotRange, edit: impl Fn(&mut SlotState)) {
        let mut starts = Vec::from_iter(self.runs.iter().map(|run| run.0));
        starts.extend([slots.first].into_iter().chain(slots.last.checked_add(1)));
        starts.sort_unstable();
        let edited = starts.into_iter().map(|first| {
            let (_, mut state) = self.find(Slot(first));
            if slots.contains(Slot(first)) {
                edit(&mut state);
            }
            (first, state)
        });
        self.runs = edited.collect();
        self.runs.dedup_by_key(|run| run.1);
    }

    /// Counts one write of the attempt, and returns the slots whose accounts it may touch.
    pub fn count_write(&mut self, attempt: AttemptId) -> Result<SlotRange, StaleOrder> {
        let inflow = self.inflow.as_mut().filter(|it| it.attempt == attempt);
        let inflow = inflow.ok_or(StaleOrder)?;
        inflow.writes = inflow.writes.saturating_add(1);
        Ok(inflow.slots)
    }

    fn closure_of(&mut self, attempt: AttemptId, now: Tenure) -> Result<&mut Closure, StaleOrder> {
        let closure = self.closure.as_mut();
        (closure.filter(|it| it.attempt == attempt && it.lasts(now))).ok_or(StaleOrder)
    }

    fn require(
        &self,
        slots: SlotRange,
        holds: impl Fn(SlotState) -> bool,
    ) -> Result<(), StaleOrder> {
        let all_hold = self.within(slots).all(|(_, state)| holds(state));
        all_hold.then_some(()).ok_or(StaleOrder)
    }
}

impl SlotOrder {
    /// The table after this order.
    pub fn apply(self, table: Option<SlotTable>, now: Tenure) -> Result<SlotTable, StaleOrder> {
        let Some(mut table) = table else {
            return self.create(now);
        };
        match self {
            Self::Create { .. } => {}
            Self::Receive { .. } if table.inflow.is_some() => return Err(StaleOrder),
            Self::Receive {
                slots,
                from,
                attempt,
                number,
                replaces_accounts,
            } => {
                table.require(slots, |it| !it.is_own() && it.number() <= Some(number))?;
                if replaces_accounts {
                    table.edit(slots, |it| it.held = None);
                }
                table.inflow = Some(Inflow {
                    slots,
                    from,
                    attempt,
                    writes: 0,
                });
            }
            Self::Close { .. } if !table.is_settled(now.timeline, now.skips) => {
                return Err(StaleOrder);
            }
            Self::Close {
                slots,
                attempt,
                seconds,
            } => {
                table.require(slots, SlotState::is_own)?;
                table.closure = Some(Closure {
                    slots,
                    attempt,
                    epoch: now.epoch,
                    until_served_seconds: now.served_seconds.saturating_add(seconds),
                    skips: now.skips,
                });
            }
            Self::StayClosed { attempt, seconds } => {
                table.closure_of(attempt, now)?.until_served_seconds =
                    now.served_seconds.saturating_add(seconds);
            }
            Self::Release(handover) => {
                let slots = table.closure_of(handover.attempt, now)?.slots;
                let before = handover.number.checked_sub(1);
                table.require(slots, |it| it.is_own() && it.held == before)?;
                table.edit(slots, |it| it.handover = Some(handover));
                table.closure = Closure::ended(now);
            }
            Self::Open {
                handover,
                attempt,
                writes,
            } => {
                let is_whole = |it: &mut Inflow| (it.attempt, it.writes) == (attempt, writes);
                let slots = table.inflow.take_if(is_whole).ok_or(StaleOrder)?.slots;
                let (handover, held) = (Some(handover), Some(handover.number));
                table.require(slots, |it| it.number() <= held)?;
                table.edit(slots, |it| *it = SlotState { handover, held });
            }
            Self::Cancel(attempt) => {
                table.inflow.take_if(|it| it.attempt == attempt);
                // Otherwise it is the only sign of a release that may have been forgotten.
                if (table.closure).is_some_and(|it| it.attempt == attempt && it.skips == now.skips)
                {
                    table.closure = Closure::ended(now);
                }
            }
            Self::Learn {
                was_set_back: true, ..
            }
            | Self::Overrule(..)
                if table.settled_in == Some(now.timeline) =>
            {
                return Err(StaleOrder);
            }
            Self::Learn {
                slots, handover, ..
            } => table.edit(slots, |it| {
                if it.number() < Some(handover.number) {
                    it.handover = Some(handover);
                }
            }),
            Self::Overrule(slots, handover) => table.edit(slots, |it| {
                (it.handover, it.held) =
                    (Some(handover), it.held.filter(|&it| it < handover.number));
            }),
            Self::SettleAt { skips } if skips != now.skips => return Err(StaleOrder),
            Self::Settle | Self::SettleAt { .. } => {
                (table.settled_in, table.closure) = (Some(now.timeline), Closure::ended(now));
            }
            Self::Forget(slots, number) => table.edit(slots, |it| {
                if it.is_kept() && it.held < Some(number) {
                    it.held = None;
                }
            }),
        }
        Ok(table)
    }

    fn create(self, now: Tenure) -> Result<SlotTable, StaleOrder> {
        let Self::Create {
            database,
            own,
            is_settled,
        } = self
        else {
            return Err(StaleOrder);
        };
        let mut table = SlotTable {
            settled_in: is_settled.then_some(now.timeline),
            closure: Closure::ended(now),
            ..SlotTable::default()
        };
        let first = SlotState {
            handover: Some(Handover {
                number: 0,
                owner: database,
                timeline: Epoch(0),
                skips: 0,
                attempt: AttemptId::default(),
                writes: 0,
            }),
            held: Some(0),
        };
        if let Some(own) = own {
            table.edit(own, |it| *it = first);
        }
        Ok(table)
    }
}
