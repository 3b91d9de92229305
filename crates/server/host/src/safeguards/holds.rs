//! Tells a database in doubt which holds it may lack, so that its other accounts keep no deleted mail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_cluster::{Safeguard, sleep_aligned};
use candor_disk::DatabaseId;
use candor_mail::Refusal;
use candor_store::Epoch;
use futures_util::future::join_all;

use super::SAFEGUARDS_LEVEL;
use crate::Host;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Host {
    pub fn set_has_had_holds(&self, has_had_holds: bool) {
        self.0.notes.undone_holds.set_has_had_any(has_had_holds);
    }

    /// Returns whether the database is still in doubt. The note of a hold can come late.
    async fn tell_undone_holds(&self, database: DatabaseId, epoch: Epoch) -> Result<bool, Refusal> {
        if !self.are_accounts_in_doubt(database).await? {
            return Ok(false);
        }
        let undone = self.undone_safeguards(database).await?;
        let holds = (undone.all_notes())
            .filter(|it| matches!(it.safeguard, Safeguard::LegalHold | Safeguard::Unknown));
        let names = holds.flat_map(|it| it.name.iter().chain([&it.account]));
        let are_known = undone.dropped.is_empty() && !undone.may_lack_holds;
        let known = are_known.then(|| (epoch, BTreeSet::from_iter(names.cloned())));
        self.0.notes.undone_holds.set(database, known);
        Ok(true)
    }
}

/// Each node does it for the databases that are active there.
pub(super) async fn keep_telling(host: &Host) {
    let mut confirmed_in = BTreeMap::new();
    loop {
        sleep_aligned(LOOK_EVERY).await;
        if host.0.notes.undone_holds.has_had_none() || host.level() < SAFEGUARDS_LEVEL {
            continue;
        }
        let due = Vec::from_iter(host.0.copies.iter().filter_map(|(&id, copy)| {
            let epoch = copy.inspect(|it| it.replica().serving()).ok()??;
            (epoch.starts_timeline(Epoch(0)) && confirmed_in.get(&id) != Some(&epoch))
                .then_some((id, epoch))
        }));
        let outcomes = join_all(due.iter().map(|it| host.tell_undone_holds(it.0, it.1))).await;
        let confirmed = due.into_iter().zip(outcomes).filter(|it| it.1 == Ok(false));
        confirmed_in.extend(confirmed.map(|it| it.0));
    }
}
