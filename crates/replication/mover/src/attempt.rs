//! One attempt to bring a range of slots to another database.
//!
//! | step | at the source | at the target |
//! |---|---|---|
//! | 1 | | `Receive`, and leftovers are deleted |
//! | 2 | mail flows | the accounts are copied, and then what has changed |
//! | 3 | `Close`: changes wait | what has changed is copied, and each account is adopted |
//! | 4 | `Release` | |
//! | 5 | | `Open` |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::time::Duration;

use candor_mail::{
    Answer, AttemptId, Export, Exported, Handover, HandoverStep, Import, Inflow, Query,
};
use candor_mail::{MAX_PURGED_ACCOUNTS, Refusal, SlotOrder, SlotRange, SlotReport};
use futures_util::future::{Either, select};

use crate::copying::{Accounts, Copier};
use crate::mover::{Party, Result, Urgency};
use crate::repair::Recovery;
use crate::{Databases, MoveError, Mover, SlotMove, worse};

/// They are all closed together. A slot that has more moves by itself.
const ACCOUNTS_PER_HANDOVER: usize = 64;
/// How long changes wait if the mover dies. A living one extends that.
const CLOSURE_SECONDS: u64 = 3;
const EXTEND_CLOSURE_EVERY: Duration = Duration::from_millis(500);
/// Such a closure ends well before the changes that wait for it give up.
const USUAL_EXTENSIONS: usize = 4;
/// A minute, for the last try at one slot whose accounts change faster than they are copied.
const MAX_EXTENSIONS: usize = 120;
/// Time for the changes that have waited to get through.
const PAUSE_BETWEEN_CLOSURES: Duration = Duration::from_secs(1);
/// A failover of the source ends one, and so does a pass that takes too long.
const MAX_CLOSURES: usize = 3;
/// Longer than any one call of a living mover takes.
pub(crate) const ABANDONED_AFTER_SECONDS: u32 = 15;
/// The first takes long, so that much has changed meanwhile.
const PASSES_WHILE_OPEN: usize = 2;

impl<D: Databases> Mover<D> {
    /// `reports` are those from which the move was planned. It goes in parts, and one that fails
    /// holds up no other. The slot of a mailbox in quarantine stays, since only here can its page be repaired.
    pub async fn move_slots(&self, wanted: SlotMove, reports: &[SlotReport]) -> Result<()> {
        let (source, target) = (
            Party::of(wanted.from, reports),
            Party::of(wanted.to, reports),
        );
        // Otherwise a restore could lack the first mail that a new database takes, and not know it.
        if (reports[target.id.0 as usize].table.iter())
            .all(|it| it.runs.iter().all(|run| !run.1.is_own()))
        {
            self.secure(target.id).await?;
        }
        // The accounts' UIDVALIDITYs go on counting from the source's timeline.
        if source.timeline > target.timeline {
            let raised = self.0.raise_forcings_above(source.timeline).await;
            raised.map_err(MoveError::NoCoordinator)?;
        }
        let (mut counts, mut staying, mut outcome) =
            (BTreeMap::<u16, usize>::new(), BTreeSet::new(), Ok(()));
        for address in self
            .addresses(source.id, Urgency::Background, &[wanted.slots])
            .await?
        {
            *counts.entry(address.slot().0).or_default() += 1;
            if self
                .ask_account(source.id, &address, Query::Quarantined)
                .await
                == Ok(Answer::Quarantined(true))
            {
                staying.insert(address.slot().0);
                outcome = Err(MoveError::Quarantined(source.id, address));
            }
        }
        let movable = without(wanted.slots, &staying).into_iter();
        let parts = movable.flat_map(|it| divide(it, &counts, ACCOUNTS_PER_HANDOVER));
        let mut parts = VecDeque::from_iter(parts);
        while let Some(slots) = parts.pop_front() {
            let copier = Copier::new(self, source.id, target, slots);
            self.end_inflow(target).await?;
            let moved = self.hand_over(&copier, source, wanted.number).await;
            if moved.is_err() {
                self.order(source, SlotOrder::Cancel(copier.attempt))
                    .await?;
                self.end_inflow(target).await?;
                // A rival has ended the inflow in the moment of its release. Mail waits for this.
                if !self.owns(source, slots).await? && !self.owns(target, slots).await? {
                    self.repair_for(Some(target.id)).await?;
                }
            }
            let one_by_one = divide(slots, &counts, 1);
            match moved {
                Err(MoveError::TooBusy(_)) if one_by_one.len() > 1 => parts.extend(one_by_one),
                _ => outcome = worse(outcome, moved),
            }
        }
        outcome
    }

    /// Whoever began it. It is opened if its source has released it, and else cancelled on both sides.
    pub(crate) async fn end_inflow(&self, target: Party) -> Result<()> {
        let Some(inflow) = self.report(target.id).await?.table.and_then(|it| it.inflow) else {
            return Ok(());
        };
        let source = Party::new(inflow.from, &self.report(inflow.from).await?);
        self.order(source, SlotOrder::Cancel(inflow.attempt))
            .await?;
        self.open_if_released(target.id, &self.report(target.id).await?)
            .await?;
        self.order(target, SlotOrder::Cancel(inflow.attempt)).await
    }

    async fn owns(&self, party: Party, slots: SlotRange) -> Result<bool> {
        let table = self.report(party.id).await?.table;
        Ok(table.is_some_and(|it| it.within(slots).all(|run| run.1.is_own())))
    }

    async fn hand_over(&self, copier: &Copier<'_, D>, source: Party, number: u64) -> Result<()> {
        let (target, attempt, mut accounts) = (copier.target, copier.attempt, Accounts::new());
        self.receive(copier, number, true).await?;
        for _ in 0..PASSES_WHILE_OPEN {
            copier.catch_up(&mut accounts, Urgency::Background).await?;
        }
        self.close_and_catch_up(copier, source, &mut accounts)
            .await?;
        if let Some((address, _)) = accounts.iter().find(|it| it.1.has_long_change()) {
            // Its sender will look for the receipt at the source. Any call takes it to its end.
            self.order(source, SlotOrder::Cancel(attempt)).await?;
            copier.finish_long_change(address).await;
            return Err(MoveError::LongChange(source.id));
        }
        let adopting = self.adopt(copier, &accounts, None);
        self.while_closed(source, attempt, MAX_EXTENSIONS, adopting)
            .await?;
        let handover = Handover {
            number,
            owner: target.id,
            timeline: target.timeline,
            skips: target.skips,
            attempt,
            writes: copier.writes(),
        };
        let idlers = accounts.keys().map(|it| it.key()).collect();
        let release = HandoverStep::Order(SlotOrder::Release(handover), idlers);
        self.step(source, Urgency::Prompt, release).await?;
        match self.open(copier, handover).await {
            // The target's own node may have been quicker.
            Err(MoveError::Refused(_, Refusal::StaleHandover))
                if self.owns(target, copier.slots).await? =>
            {
                Ok(())
            }
            opened => opened,
        }
    }

    async fn close_and_catch_up(
        &self,
        copier: &Copier<'_, D>,
        source: Party,
        accounts: &mut Accounts,
    ) -> Result<()> {
        let (slots, attempt) = (copier.slots, copier.attempt);
        let lapsed = Err(MoveError::Refused(source.id, Refusal::StaleHandover));
        let seconds = CLOSURE_SECONDS;
        for closure in 1..=MAX_CLOSURES {
            let occupied = BTreeSet::from_iter(accounts.keys().map(|it| it.slot().0));
            let extensions = match closure == MAX_CLOSURES && occupied.len() <= 1 {
                true => MAX_EXTENSIONS,
                false => USUAL_EXTENSIONS,
            };
            let close = SlotOrder::Close {
                slots,
                attempt,
                seconds,
            };
            self.order(source, close).await?;
            self.while_closed(
                source,
                attempt,
                extensions,
                copier.catch_up(accounts, Urgency::Prompt),
            )
            .await?;
            let stayed = self
                .order(source, SlotOrder::StayClosed { attempt, seconds })
                .await;
            if stayed != lapsed {
                return stayed;
            }
            self.0.sleep(PAUSE_BETWEEN_CLOSURES).await;
        }
        Err(MoveError::TooBusy(source.id))
    }

    async fn while_closed(
        &self,
        source: Party,
        attempt: AttemptId,
        extensions: usize,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let extending = async {
            let seconds = CLOSURE_SECONDS;
            for _ in 0..extensions {
                self.0.sleep(EXTEND_CLOSURE_EVERY).await;
                // If it has ended, the next order finds that out.
                _ = self
                    .order(source, SlotOrder::StayClosed { attempt, seconds })
                    .await;
            }
        };
        match select(pin!(work), pin!(extending)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(((), work)) => work.await,
        }
    }

    /// Nobody serves the slots meanwhile, so nothing has to be closed.
    pub(crate) async fn recover(&self, recovery: Recovery, reports: &[SlotReport]) -> Result<()> {
        let Recovery {
            slots,
            handover,
            witness,
            holder,
        } = recovery;
        let target = Party::of(handover.owner, reports);
        // It is for other slots than this repair's, or it would have been cancelled.
        if let Some(inflow) = reports[target.id.0 as usize]
            .table
            .as_ref()
            .and_then(|it| it.inflow)
        {
            self.end_if_abandoned(target, inflow).await?;
            return Err(MoveError::Restless);
        }
        let copier = &Copier::new(self, holder.unwrap_or(witness), target, slots);
        self.receive(copier, handover.number, holder.is_some())
            .await?;
        if holder.is_some() {
            let mut accounts = Accounts::new();
            copier.catch_up(&mut accounts, Urgency::Prompt).await?;
            self.adopt(copier, &accounts, Some(handover)).await?;
        }
        // This stands in for the release. Whoever forgets the handover from now on finds the inflow.
        for id in holder.into_iter().chain([witness]) {
            if !agree(
                &self.report(id).await?,
                &reports[id.0 as usize],
                slots,
                id != target.id,
            ) {
                return Err(MoveError::Refused(id, Refusal::StaleHandover));
            }
        }
        self.open(copier, handover).await
    }

    /// One that goes on may be another repair's, and the two would cancel each other for ever.
    async fn end_if_abandoned(&self, target: Party, inflow: Inflow) -> Result<()> {
        for _ in 0..ABANDONED_AFTER_SECONDS {
            self.0.sleep(Duration::from_secs(1)).await;
            if self.report(target.id).await?.table.and_then(|it| it.inflow) != Some(inflow) {
                return Ok(());
            }
        }
        // A source that is away repairs those slots once it is back.
        _ = self
            .open_if_released(target.id, &self.report(target.id).await?)
            .await;
        self.order(target, SlotOrder::Cancel(inflow.attempt)).await
    }

    async fn receive(
        &self,
        copier: &Copier<'_, D>,
        number: u64,
        replaces_accounts: bool,
    ) -> Result<()> {
        let (slots, target) = (copier.slots, copier.target);
        let receive = SlotOrder::Receive {
            slots,
            from: copier.source,
            attempt: copier.attempt,
            number,
            replaces_accounts,
        };
        self.order(target, receive).await?;
        let leftovers = self
            .addresses(target.id, Urgency::Background, &[slots])
            .await?;
        for some in Vec::from_iter(leftovers).chunks(MAX_PURGED_ACCOUNTS) {
            let discard = Import::Discard {
                addresses: some.to_vec(),
                only_partial: !replaces_accounts,
            };
            copier.write(Urgency::Background, discard).await?;
        }
        Ok(())
    }

    async fn adopt(
        &self,
        copier: &Copier<'_, D>,
        accounts: &Accounts,
        again: Option<Handover>,
    ) -> Result<()> {
        let used = self
            .export(copier.source, Urgency::Prompt, Export::UsedIds)
            .await?;
        let Exported::UsedIds(used) = used else {
            return Err(MoveError::OddAnswer(copier.source));
        };
        copier.adopt(accounts, used, again).await
    }

    async fn open(&self, copier: &Copier<'_, D>, handover: Handover) -> Result<()> {
        let (attempt, writes) = (copier.attempt, copier.writes());
        let open = SlotOrder::Open {
            handover,
            attempt,
            writes,
        };
        self.order(copier.target, open).await
    }
}

/// Whether two reports of one database say the same of these slots. What the target holds is the
/// attempt's own doing.
fn agree(one: &SlotReport, other: &SlotReport, slots: SlotRange, in_holding: bool) -> bool {
    let [one, other] = [one, other].map(|report| {
        let runs = report.table.iter().flat_map(|it| it.within(slots));
        let mut states =
            Vec::from_iter(runs.map(|(_, it)| (it.handover, it.held.filter(|_| in_holding))));
        states.dedup();
        (report.timeline, report.skips, states)
    });
    one == other
}

fn without(slots: SlotRange, gaps: &BTreeSet<u16>) -> Vec<SlotRange> {
    let firsts = [Some(slots.first)]
        .into_iter()
        .chain(gaps.iter().map(|it| it.checked_add(1)));
    let lasts = (gaps.iter().map(|it| it.checked_sub(1))).chain([Some(slots.last)]);
    let parts = firsts.zip(lasts).filter_map(|(first, last)| {
        Some(SlotRange {
            first: first?,
            last: last?,
        })
    });
    parts.filter(|it| it.count() > 0).collect()
}

/// `counts` has the accounts of each slot that has any.
fn divide(slots: SlotRange, counts: &BTreeMap<u16, usize>, most: usize) -> Vec<SlotRange> {
    let (mut parts, mut rest, mut accounts) = (Vec::new(), slots, 0);
    for (&slot, &count) in counts.range(slots.first..=slots.last) {
        if accounts > 0 && accounts + count > most {
            let last = slot - 1;
            parts.push(SlotRange { last, ..rest });
            (rest.first, accounts) = (slot, 0);
        }
        accounts += count;
    }
    parts.push(rest);
    parts
}
