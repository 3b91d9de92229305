//! Copies accounts key by key, and again whatever has changed.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_mail::{
    AccountHead, Address, AttemptId, Export, Exported, Handover, HandoverStep, Import,
};
use candor_mail::{MAX_COPIED_ROWS, Query, RowVersion, SlotRange, UsedIds};
use futures_util::future::try_join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};

use crate::mover::{Party, Result, Urgency};
use crate::{Databases, MoveError, Mover};

const ACCOUNTS_AT_ONCE_IN_BACKGROUND: usize = 2;
const ACCOUNTS_AT_ONCE_WHILE_CLOSED: usize = 24;
/// They share commits.
const ADOPTIONS_AT_ONCE: usize = 256;
/// Only a database's own upkeep changes a closed account, and not for long.
const MAX_PASSES_WHILE_CLOSED: usize = 8;

pub(crate) type Accounts = BTreeMap<Address, Copied>;

/// What the target has of one account.
#[derive(Default)]
pub(crate) struct Copied {
    rows: BTreeMap<Bytes, RowVersion>,
    /// As of the last pass.
    head: Box<AccountHead>,
    /// That pass found no change, so the rows belong together.
    is_whole: bool,
}

impl Copied {
    pub fn has_long_change(&self) -> bool {
        self.head.has_long_change
    }
}

pub(crate) struct Copier<'m, D> {
    mover: &'m Mover<D>,
    pub source: DatabaseId,
    pub target: Party,
    pub slots: SlotRange,
    pub attempt: AttemptId,
    /// Those that the target has confirmed. After any that it has not, the attempt is given up.
    writes: AtomicU64,
}

impl<'m, D: Databases> Copier<'m, D> {
    pub fn new(mover: &'m Mover<D>, source: DatabaseId, target: Party, slots: SlotRange) -> Self {
        Self {
            mover,
            source,
            target,
            slots,
            attempt: mover.0.new_attempt(),
            writes: AtomicU64::new(0),
        }
    }

    pub fn writes(&self) -> u64 {
        self.writes.load(Ordering::Relaxed)
    }

    pub async fn write(&self, urgency: Urgency, import: Import) -> Result<()> {
        let step = HandoverStep::Import(self.attempt, import);
        self.mover.step(self.target, urgency, step).await?;
        self.writes.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// `Prompt` is for accounts that take no change, and leaves the target with exact copies.
    pub async fn catch_up(&self, accounts: &mut Accounts, urgency: Urgency) -> Result<()> {
        for address in self
            .mover
            .addresses(self.source, urgency, &[self.slots])
            .await?
        {
            accounts.entry(address).or_default();
        }
        let at_once = match urgency {
            Urgency::Background => ACCOUNTS_AT_ONCE_IN_BACKGROUND,
            Urgency::Prompt => ACCOUNTS_AT_ONCE_WHILE_CLOSED,
        };
        let copies = Vec::from_iter(accounts.iter_mut().map(|it| self.copy(it.0, it.1, urgency)));
        stream::iter(copies)
            .buffer_unordered(at_once)
            .try_collect()
            .await
    }

    /// A pass takes many calls. Only one that finds no change proves that the rows belong together.
    async fn copy(&self, address: &Address, copied: &mut Copied, urgency: Urgency) -> Result<()> {
        for _ in 0..MAX_PASSES_WHILE_CLOSED {
            if !self.pass(address, copied, urgency).await? || urgency == Urgency::Background {
                return Ok(());
            }
        }
        Err(MoveError::LongChange(self.source))
    }

    /// Returns whether anything had changed.
    async fn pass(&self, address: &Address, copied: &mut Copied, urgency: Urgency) -> Result<bool> {
        let (mut start, mut has_changed) = (Some(Bytes::new()), false);
        while let Some(from) = start {
            let wanted = Export::Outline {
                address: address.clone(),
                from: from.clone(),
            };
            let found = self.mover.export(self.source, urgency, wanted).await?;
            let Exported::Outline { head, rows, next } = found else {
                return Err(MoveError::OddAnswer(self.source));
            };
            // Only the source's own upkeep can have changed it, and the target does that again.
            let is_known = from.is_empty()
                && copied.is_whole
                && head.unchanged_since.is_some()
                && head.unchanged_since == copied.head.unchanged_since;
            if from.is_empty() {
                copied.head = head;
            }
            let end = next.clone().map_or(Bound::Unbounded, Bound::Excluded);
            let known = copied.rows.range((Bound::Included(from), end));
            let gone = known.filter(|it| rows.binary_search_by(|row| row.0.cmp(it.0)).is_err());
            let mut keys = Vec::from_iter(gone.map(|it| it.0.clone()));
            let changed = rows
                .into_iter()
                .filter(|it| copied.rows.get(&it.0) != Some(&it.1));
            keys.extend(changed.map(|it| it.0));
            has_changed |= !keys.is_empty();
            self.copy_rows(address, copied, urgency, &keys).await?;
            start = next.filter(|_| has_changed || !is_known);
        }
        copied.is_whole = !has_changed;
        Ok(has_changed)
    }

    async fn copy_rows(
        &self,
        address: &Address,
        copied: &mut Copied,
        urgency: Urgency,
        mut keys: &[Bytes],
    ) -> Result<()> {
        while !keys.is_empty() {
            let wanted = Export::Rows {
                address: address.clone(),
                keys: keys[..keys.len().min(MAX_COPIED_ROWS)].to_vec(),
            };
            let found = match self.mover.export(self.source, urgency, wanted).await? {
                Exported::Rows(found) if (1..=keys.len()).contains(&found.len()) => found,
                _ => return Err(MoveError::OddAnswer(self.source)),
            };
            let (mut rows, (read, rest)) = (Vec::new(), keys.split_at(found.len()));
            for (key, row) in read.iter().zip(found) {
                match &row {
                    Some((_, version)) => copied.rows.insert(key.clone(), *version),
                    None => copied.rows.remove(key),
                };
                rows.push((key.clone(), row.map(|it| it.0)));
            }
            self.write(urgency, Import::Rows(address.clone(), rows))
                .await?;
            keys = rest;
        }
        Ok(())
    }

    pub async fn adopt(
        &self,
        accounts: &Accounts,
        used: UsedIds,
        again: Option<Handover>,
    ) -> Result<()> {
        let mut imports = vec![Import::UsedIds(used)];
        imports.extend(accounts.iter().map(|(address, copied)| Import::Adopt {
            address: address.clone(),
            head: copied.head.clone(),
            again,
        }));
        for some in imports.chunks(ADOPTIONS_AT_ONCE) {
            try_join_all(
                some.iter()
                    .map(|it| self.write(Urgency::Prompt, it.clone())),
            )
            .await?;
        }
        Ok(())
    }

    pub async fn finish_long_change(&self, address: &Address) {
        _ = self
            .mover
            .ask_account(self.source, address, Query::Usage)
            .await;
    }
}
