//! Trash and Junk expire by the time of saving.
//!
//! An entry's own time of saving is by one node's clock, which may be wrong by years. So sweeps leave
//! *watermarks*: all below this UID was here by then. Mail goes once its watermark is old enough, both
//! by the time on which two nodes agree and by the seconds that its database has been served.
//! Whatever goes wrong with this bookkeeping keeps mail for longer.

use candor_store::{ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, disk_space, doubt};
use crate::folder::marks::Mark;
use crate::job::{Result, Time};
use crate::schema::{Arrivals, FolderArrivals, FolderState, Listing, OldestArrivals, Watermark};
use crate::schema::{keys, records};
use crate::{Change, ExpirySweep, MAX_EXPIRED_AT_ONCE, Refusal, Step, UidSet, Uses};
use crate::{can_expire, canonical_name, precision_seconds};

/// Twice what a folder needs while its rule stands.
const MAX_WATERMARKS: usize = 64;
/// For a folder whose use has no period yet.
const DEFAULT_PRECISION_SECONDS: u64 = 24 * 3600;
const WATERMARK_BYTES: u64 = 32;

impl Listing {
    /// Whether mail may be due, or have come since the last sweep.
    pub fn needs_sweep(&self, sweep: ExpirySweep) -> bool {
        let Some(oldest) = self.oldest_arrivals else {
            return self.root.is_some();
        };
        let is_due = |noted: Option<u64>, period: Option<u64>| {
            (noted.zip(period)).is_some_and(|it| has_passed(it, sweep.unix_seconds))
        };
        is_due(oldest.trash_unix_seconds, sweep.rule.trash_seconds)
            || is_due(oldest.junk_unix_seconds, sweep.rule.junk_seconds)
    }
}

fn has_passed((start, period): (u64, u64), now: u64) -> bool {
    // Both times were rounded down.
    start.saturating_add(period) < now
}

impl FolderArrivals {
    fn is_of(&self, folder: &FolderState, uses: Uses) -> bool {
        self.folder == folder.id
            && self.transfer == folder.origin.map(|it| it.transfer)
            && self.is_junk == (uses == Uses::JUNK)
    }
}

/// Whether a folder that has mail can become Trash or Junk by this change.
fn may_pass_use(change: &Change) -> bool {
    match change {
        Change::RenameFolder { .. } | Change::DeleteFolder { .. } | Change::SetUses { .. } => true,
        Change::Transfer { step, .. } => matches!(step, Step::Delete { .. }),
        _ => false,
    }
}

impl Arrivals {
    fn take(&mut self, folder: &FolderState, uses: Uses) -> Vec<Watermark> {
        let found = self.folders.iter_mut().find(|it| it.is_of(folder, uses));
        found.map_or_else(Vec::new, |it| std::mem::take(&mut it.watermarks))
    }
}

impl Mailbox<'_> {
    /// Before a change. If it may put mail in Trash or Junk, the next sweep will visit the account.
    pub fn invite_sweep(&self, pages: &mut dyn WritePages, change: &Change) -> Result<()> {
        if may_pass_use(change) {
            self.forget_lapsed_watermarks(pages)?;
        }
        if self.has_noted_arrivals && self.may_gain_expiring_mail(pages, change)? {
            let mut listing = directory::require(pages, self.address)?;
            listing.oldest_arrivals = None;
            directory::put(pages, self.address, &listing)?;
        }
        Ok(())
    }

    /// A folder that has lost its use starts afresh if it gets that back, even if no sweep ran in between.
    fn forget_lapsed_watermarks(&self, pages: &mut dyn WritePages) -> Result<()> {
        let Some(tree) = self.tree else {
            return Ok(());
        };
        let Some(Arrivals { mut folders }) = records::get(pages, tree, keys::ARRIVALS)? else {
            return Ok(());
        };
        let (expiring, before) = (self.expiring_folders(pages)?, folders.len());
        folders.retain(|it| {
            expiring
                .iter()
                .any(|(_, uses, folder)| it.is_of(folder, *uses))
        });
        match folders.len() == before {
            true => Ok(()),
            false => records::put(pages, tree, keys::ARRIVALS, &Arrivals { folders }),
        }
    }

    fn may_gain_expiring_mail(&self, pages: &mut dyn ReadPages, change: &Change) -> Result<bool> {
        let inbox;
        let targets = match change {
            Change::AppendIfPlain { .. } => {
                inbox = crate::INBOX.to_owned();
                vec![&inbox]
            }
            Change::Append { folder, .. }
            | Change::AppendEach { folder, .. }
            | Change::AppendBatch { folder, .. }
            | Change::Copy { to: folder, .. }
            | Change::CopyAll { to: folder, .. }
            | Change::CopyEach { to: folder, .. } => vec![folder],
            Change::File { filings, .. } => filings.iter().map(|it| &it.folder).collect(),
            Change::Deliver(delivery) => (delivery.wishes.iter())
                .flat_map(|it| it.filings.iter().chain(&it.fallback))
                .map(|it| &it.folder)
                .collect(),
            Change::Transfer { .. } | Change::Withdrawal(_) => return Ok(true),
            other => return Ok(may_pass_use(other)),
        };
        for name in targets.into_iter().map(|it| canonical_name(it)) {
            let uses = self.named(pages, &name)?.map_or(Uses::NONE, |it| it.uses);
            if [uses, Uses::usual_for(&name)].into_iter().any(can_expire) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn note_arrivals(
        &self,
        pages: &mut dyn WritePages,
        sweep: ExpirySweep,
        now: Time,
    ) -> Result<()> {
        let Some(tree) = self.tree else {
            return Ok(());
        };
        let served_seconds = self.served_seconds(pages, now)?;
        let mut before: Arrivals = records::get(pages, tree, keys::ARRIVALS)?.unwrap_or_default();
        let (mut after, mut oldest) = (Arrivals::default(), OldestArrivals::default());
        for (_, uses, folder) in self.expiring_folders(pages)? {
            let Some(first) = self.first_marked(pages, &folder, Mark::Present)? else {
                continue;
            };
            let mut watermarks = before.take(&folder, uses);
            watermarks.retain(|it| it.uid_next > first);
            if watermarks
                .last()
                .is_none_or(|it| it.uid_next < folder.uid_next)
            {
                disk_space::require(pages, WATERMARK_BYTES)?;
                let new = Watermark {
                    uid_next: folder.uid_next,
                    unix_seconds: sweep.unix_seconds,
                    served_seconds,
                };
                add(&mut watermarks, new, sweep.rule.seconds_for(uses));
            }
            let of_use = match uses {
                Uses::TRASH => &mut oldest.trash_unix_seconds,
                _ => &mut oldest.junk_unix_seconds,
            };
            *of_use = Some(watermarks[0].unix_seconds.min(of_use.unwrap_or(u64::MAX)));
            after.folders.push(FolderArrivals {
                folder: folder.id,
                transfer: folder.origin.map(|it| it.transfer),
                watermarks,
                is_junk: uses == Uses::JUNK,
            });
        }
        match after.folders.is_empty() {
            true => records::delete(pages, tree, keys::ARRIVALS)?,
            false => records::put(pages, tree, keys::ARRIVALS, &after)?,
        }
        let mut listing = directory::require(pages, self.address)?;
        listing.oldest_arrivals = Some(oldest);
        directory::put(pages, self.address, &listing)
    }

    /// The folder, with the oldest of its messages that are due.
    pub fn expired(
        &self,
        pages: &mut dyn ReadPages,
        name: &str,
        sweep: ExpirySweep,
        now: Time,
    ) -> Result<(FolderState, UidSet)> {
        // A forcing or a restore may have undone a legal hold.
        if !doubt::are_confirmed(pages, now.timeline)? {
            return Err(Refusal::AccountsInDoubt.into());
        }
        let (folder, name) = (self.folder_named(pages, name)?, canonical_name(name));
        let found = (self.expiring_folders(pages)?.into_iter()).find(|it| it.0 == name);
        let uses = found.map_or(Uses::NONE, |it| it.1);
        let period = sweep.rule.seconds_for(uses);
        // A migration's next pass refuses a folder that has changed here. A skip that is due is no change.
        let stored = Self { skips: 0, ..*self }.folder(pages, folder.id)?;
        let is_mirror =
            (self.transferred(pages, &stored)?).is_some_and(|it| !it.is_cut_over && !it.is_changed);
        let Some(period) = period.filter(|_| !is_mirror) else {
            return Ok((folder, UidSet::new()));
        };
        let served_seconds = self.served_seconds(pages, now)?;
        let arrivals: Option<Arrivals> = records::get(pages, self.tree()?, keys::ARRIVALS)?;
        let watermarks = arrivals.unwrap_or_default().take(&folder, uses);
        let due = watermarks.iter().take_while(|it| {
            has_passed((it.unix_seconds, period), sweep.unix_seconds)
                && has_passed((it.served_seconds, period), served_seconds)
        });
        let last = due.last().map_or(0, |it| it.uid_next.0.saturating_sub(1));
        let uids = self.marked(pages, &folder, Mark::Present, 0..=last)?;
        Ok((
            folder,
            uids.iter().take(MAX_EXPIRED_AT_ONCE as usize).collect(),
        ))
    }

    /// Those that LIST shows as Trash or Junk, but for any that a transfer has closed.
    fn expiring_folders(
        &self,
        pages: &mut dyn ReadPages,
    ) -> Result<Vec<(String, Uses, FolderState)>> {
        let mut found = Vec::new();
        for it in crate::expiring_folders(self.list_names(pages, false)?) {
            let folder = self.with_closed_folders().folder_named(pages, &it.name)?;
            found.extend((!folder.is_closed()).then_some((it.name, it.uses, folder)));
        }
        Ok(found)
    }

    fn served_seconds(&self, pages: &mut dyn ReadPages, now: Time) -> Result<u64> {
        let of_database = crate::transfer::expiry::served_seconds(pages, now)?;
        Ok(self.arrival.served_seconds(of_database))
    }
}

/// Leaving a watermark out only puts its mail under the next.
fn add(watermarks: &mut Vec<Watermark>, mut new: Watermark, period_seconds: Option<u64>) {
    let precision = period_seconds.map_or(DEFAULT_PRECISION_SECONDS, precision_seconds);
    let is_full = watermarks.len() >= MAX_WATERMARKS;
    let is_close = |it: &Watermark| it.served_seconds / precision == new.served_seconds / precision;
    if let Some(last) = watermarks.pop_if(|it| is_full || is_close(it)) {
        new.unix_seconds = new.unix_seconds.max(last.unix_seconds);
    }
    watermarks.push(new);
}
