//! A database's part in moving slots: docs/design/handovers.md.
//!
//! An account's own tree is copied key by key, whatever the keys mean. Only what lies outside it
//! is named here, in `export::head` and `import::adopt`.

mod arrival;
pub(crate) mod export;
mod import;
pub(crate) mod table;

use candor_store::{Epoch, WritePages};
use candor_tree::Tree;

use crate::account::{directory, disk_space, doubt, graveyard};
use crate::job::{Result, Stop, Time};
use crate::{Address, FolderId, HandoverStep, MAX_PURGED_ACCOUNTS, Refusal, SlotOrder, StaleOrder};

impl From<StaleOrder> for Stop {
    fn from(_: StaleOrder) -> Self {
        Refusal::StaleHandover.into()
    }
}

/// `timeline` is the database's, as the mover saw it.
pub(crate) fn take(
    pages: &mut dyn WritePages,
    timeline: Epoch,
    step: &HandoverStep,
    now: Time,
) -> Result<()> {
    if timeline != now.timeline {
        return Err(StaleOrder.into());
    }
    let known = table::read(pages)?;
    match step {
        // The target would bounce the mail of the accounts that are missing.
        HandoverStep::Order(SlotOrder::Close { .. }, _)
            if !doubt::are_confirmed(pages, timeline)? =>
        {
            Err(Refusal::AccountsInDoubt.into())
        }
        HandoverStep::Order(order, _) => table::save(pages, &order.apply(known, now.tenure())?),
        HandoverStep::Import(attempt, import) => {
            let mut known = known.ok_or(StaleOrder)?;
            import::take(pages, known.count_write(*attempt)?, import, now)?;
            table::save(pages, &known)
        }
        HandoverStep::Purge(addresses) | HandoverStep::PurgeKept(addresses) => {
            let known = known.filter(|it| it.is_settled(timeline, now.skips));
            let known = known.ok_or(StaleOrder)?;
            for address in bounded(addresses)? {
                let slot = address.slot();
                let is_arriving = known.inflow.is_some_and(|it| it.slots.contains(slot));
                let state = known.find(slot).1;
                let may_go = match step {
                    HandoverStep::PurgeKept(_) => state.is_kept(),
                    _ => state.held.is_none(),
                };
                if may_go && !is_arriving {
                    erase(pages, address)?;
                }
            }
            Ok(())
        }
    }
}

fn bounded(addresses: &[Address]) -> Result<&[Address]> {
    match addresses.len() <= MAX_PURGED_ACCOUNTS {
        true => Ok(addresses),
        false => Err(Stop::over_limit("too many accounts are named at once")),
    }
}

/// Leaves nothing of the address. It lives on elsewhere, so this is no deletion to remember.
fn erase(pages: &mut dyn WritePages, address: &Address) -> Result<()> {
    crate::summaries::discard(pages, address)?;
    if let Some(root) = directory::find(pages, address)?.and_then(|it| it.root) {
        disk_space::release_all(pages, Tree::at(root))?;
        graveyard::bury(pages, Some(Tree::at(root)), FolderId(0), Epoch(0))?;
    }
    crate::outbox::schedule::remove_all_of(pages, address)?;
    crate::tails::worklist::remove(pages, address)?;
    crate::account::former::erase(pages, address)?;
    directory::delete(pages, address)
}
