//! The calls that a mover makes.

use candor_disk::DatabaseId;
use candor_mail::{AttemptId, Handover, SlotOrder, SlotRange, SlotReport};
use candor_mover::repair::{Diagnosis, Recovery, Repair};

use super::{Call, DATABASES, Handovers, Mutation, SLOT, World};

impl Handovers {
    pub(super) fn handing_over(&self, world: &World, mover: usize, to: usize) -> Option<Vec<Call>> {
        let from = self.servers(world).next().filter(|&it| it != to)?;
        world.databases[to].report().is_settled.then_some(())?;
        let (timelines, attempt) = (world.timelines(), world.new_attempt(mover));
        let order = |at: usize, order| Call::Order(at, timelines[at], order);
        let handover = Handover {
            number: world.databases[from].state().held? + 1,
            owner: DatabaseId(to as u32),
            timeline: timelines[to],
            skips: 0,
            attempt,
            writes: 1,
        };
        let (slots, seconds, writes) = (SlotRange::ALL, 1, 1);
        let mut calls = vec![
            order(to, receive(from, attempt, handover, true)),
            order(
                from,
                SlotOrder::Close {
                    slots,
                    attempt,
                    seconds,
                },
            ),
            Call::Read(from),
            Call::Write(to, timelines[to], attempt, 0),
            order(from, SlotOrder::Release(handover)),
            order(
                to,
                SlotOrder::Open {
                    handover,
                    attempt,
                    writes,
                },
            ),
        ];
        if self.has(Mutation::CopyOnlyWhileOpen) {
            calls[1..4].rotate_left(1);
        }
        let earlier = world.databases[to].pages.table.inflow;
        calls.splice(
            ..0,
            earlier.map(|it| order(to, SlotOrder::Cancel(it.attempt))),
        );
        Some(calls)
    }

    fn diagnose(&self, reports: &[SlotReport]) -> Diagnosis {
        let mut seen = reports.to_vec();
        if self.has(Mutation::SettleBesideAnInflow) {
            (seen.iter_mut().flat_map(|it| &mut it.table)).for_each(|it| it.inflow = None);
        }
        Diagnosis::new(&seen)
    }

    fn repairing(
        &self,
        attempt: AttemptId,
        earlier: &Diagnosis,
        reports: &[SlotReport],
    ) -> Vec<Call> {
        let timeline = |id: DatabaseId| reports[id.0 as usize].timeline;
        let order = |id: DatabaseId, order| Call::Order(id.0 as usize, timeline(id), order);
        let calls = |repair| match repair {
            Repair::CreateTable(_) => unreachable!("each starts with its first table"),
            Repair::Order(id, wanted) => vec![order(id, wanted)],
            Repair::Settle(id) if self.has(Mutation::SettleAtAnySkips) => {
                vec![order(id, SlotOrder::Settle)]
            }
            Repair::Settle(id) => {
                let skips = reports[id.0 as usize].skips;
                vec![order(id, SlotOrder::SettleAt { skips })]
            }
            Repair::Recover(Recovery {
                handover,
                witness,
                holder,
                ..
            }) => {
                let (to, from) = (handover.owner, holder.unwrap_or(witness).0 as usize);
                let mut calls = vec![order(
                    to,
                    receive(from, attempt, handover, holder.is_some()),
                )];
                if holder.is_some() {
                    calls.push(Call::Read(from));
                    calls.push(Call::Write(to.0 as usize, timeline(to), attempt, 0));
                }
                let asked = holder.into_iter().chain([witness]);
                for id in asked.filter(|_| !self.has(Mutation::RecoverWithoutConfirming)) {
                    let table = reports[id.0 as usize].table.as_ref();
                    let state = table.map(|it| it.find(SLOT).1).unwrap_or_default();
                    let held = (id != to).then_some(state.held);
                    calls.push(Call::Confirm(
                        id.0 as usize,
                        timeline(id),
                        state.handover,
                        held,
                    ));
                }
                let writes = holder.is_some().into();
                calls.push(order(
                    to,
                    SlotOrder::Open {
                        handover,
                        attempt,
                        writes,
                    },
                ));
                calls.dedup();
                calls
            }
        };
        self.diagnose(reports)
            .confirmed_by(earlier)
            .into_iter()
            .flat_map(calls)
            .collect()
    }

    /// `None` if the call is refused.
    pub(super) fn call(&self, world: &mut World, mover: usize) -> Option<()> {
        match world.movers[mover].remove(0) {
            Call::Survey(before, mut reports) => {
                reports.push(world.databases[reports.len()].report());
                world.movers[mover] = match before {
                    _ if reports.len() < DATABASES => vec![Call::Survey(before, reports)],
                    Some(earlier) => self.repairing(world.new_attempt(mover), &earlier, &reports),
                    None => match self.diagnose(&reports) {
                        first if first.is_sound() || self.has(Mutation::TrustOneReading) => {
                            self.repairing(world.new_attempt(mover), &first, &reports)
                        }
                        first => vec![Call::Survey(Some(first), Vec::new())],
                    },
                };
            }
            Call::Order(at, timeline, _)
            | Call::Write(at, timeline, ..)
            | Call::Confirm(at, timeline, ..)
                if timeline != world.databases[at].now.timeline =>
            {
                return None;
            }
            Call::Order(at, _, order) => {
                let it = &mut world.databases[at];
                it.pages.table = order.apply(Some(it.pages.table.clone()), it.now).ok()?;
            }
            Call::Read(at) => {
                if let Call::Write(.., mail) = &mut world.movers[mover][0] {
                    *mail = world.databases[at].pages.mail;
                }
            }
            Call::Write(at, _, attempt, mail) => {
                let pages = &mut world.databases[at].pages;
                pages.table.count_write(attempt).ok()?;
                pages.mail = mail;
            }
            Call::Confirm(at, _, handover, held) => {
                let state = world.databases[at].state();
                let agrees = state.handover == handover && held.is_none_or(|it| it == state.held);
                agrees.then_some(())?;
            }
        }
        Some(())
    }
}

fn receive(
    from: usize,
    attempt: AttemptId,
    handover: Handover,
    replaces_accounts: bool,
) -> SlotOrder {
    SlotOrder::Receive {
        slots: SlotRange::ALL,
        from: DatabaseId(from as u32),
        attempt,
        number: handover.number,
        replaces_accounts,
    }
}
