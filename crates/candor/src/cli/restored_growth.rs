//! What `candor restore` does about the databases that a cluster was given after it was made.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use candor_archive::{ArchiveError, History, UnixMs};
use candor_cluster::{AddedDatabase, FirstRacks, Layout, Membership};
use candor_disk::DatabaseId;
use candor_mail::{SlotRange, SlotTable};
use candor_operations::growth::archived::slot_table;
use candor_operations::growth::plans;
use candor_process::say;

use super::archive::archived_identity;

const SAMPLED_DATABASES: u32 = 3;

pub struct RestoredGrowth {
    /// For each data folder, which is how the new cluster learns of them.
    pub members: Membership,
    /// They had no account at that time that is not in another database too.
    pub empty: BTreeSet<DatabaseId>,
}

/// Adds the databases to `layout`, and sets the bounds of `history`.
/// The running cluster settles which of them has each slot.
pub async fn plan(
    history: &History,
    layout: &Layout,
    at: UnixMs,
    accepts_loss: bool,
) -> anyhow::Result<RestoredGrowth> {
    history.await_completeness(at).await?;
    history.pin_timeline_floor().await?;
    let found = Tables::read(history, at, accepts_loss).await?;
    let lost = found.lost();
    if let Some(database) = lost.first().filter(|_| !accepts_loss) {
        bail!(
            "accounts had moved to database {database}, and the archive has no page set of it for that \
             time. Nothing was restored. Try another --at, or --accept-data-loss"
        );
    }
    for database in &found.empty {
        let why = match lost.contains(database) {
            true => {
                "GIVEN UP: all that its accounts saved there, since it has no page set for that time"
            }
            false => "empty, since it had no accounts yet",
        };
        say(format_args!("database {database}: {why}"));
    }
    let Tables {
        count,
        tables,
        empty,
        level,
    } = found;
    let as_if_made_so = Layout {
        databases: count,
        racks: FirstRacks::new(layout.racks.numbers().to_vec()),
        ..layout.clone()
    };
    as_if_made_so.validate()?;
    let added = (layout.databases..count).map(|id| AddedDatabase {
        copies: (as_if_made_so.copies(DatabaseId(id)).try_into()).expect("there are three"),
        is_restored: true,
        slots: None,
    });
    let mut added_databases = Vec::from_iter(added);
    // Without a plan every database waits for all, which is right whatever the tables turn out to be.
    if level >= plans::LEVEL_OF_PLANS
        && !accepts_loss
        && let Some(mut plan) = plans::from_tables(layout, count, &tables)
    {
        let was_growing = plan.share_out(DatabaseId(layout.databases), count);
        if !(was_growing && history.bounds().has_log_in_doubt()) {
            plans::store(plan, &mut added_databases);
        }
    }
    let members = Membership {
        added_databases,
        has_had_holds: history.has_had_holds().await?,
        has_had_domain_limits: history.has_domain_notes().await?,
        validities: candor_cluster::ValidityMarks::after_restore(&history.validity_notes().await?),
        ..Membership::default()
    };
    layout.added.learn(&members.added_databases);
    Ok(RestoredGrowth { members, empty })
}

/// The tables of slots, as they will be restored.
#[derive(Default)]
pub struct Tables {
    pub count: u32,
    level: u64,
    tables: BTreeMap<DatabaseId, SlotTable>,
    pub empty: BTreeSet<DatabaseId>,
}

impl Tables {
    pub async fn read(history: &History, at: UnixMs, accepts_loss: bool) -> anyhow::Result<Self> {
        let pin = async |databases| history.pin_ends(databases, at).await;
        let first = history.description().databases;
        let mut unread = Vec::from_iter((0..first).map(DatabaseId));
        pin(unread.clone()).await?;
        // Counted after that, since a database is in the archive before it is given a slot.
        let count = history.database_count().await?;
        let (mut found, mut pinned) = (
            Self {
                count,
                ..Self::default()
            },
            first,
        );
        if count == first && !has_tables(history, at).await? {
            return Ok(found);
        }
        while !unread.is_empty() {
            for database in unread {
                match found.read_one(history, database, at).await {
                    // Restoring that database tells what is wrong.
                    Err(error) if accepts_loss && !error.is_outage() => {}
                    read => read?,
                }
            }
            let added = Vec::from_iter((pinned..found.count).map(DatabaseId));
            pinned = found.count;
            unread = match added.is_empty() {
                false => pin(added.clone()).await.map(|_| added)?,
                // A source forgets accounts only once their target has archived them.
                true => pin(found.behind_their_sources()).await?,
            };
        }
        Ok(found)
    }

    async fn read_one(
        &mut self,
        history: &History,
        database: DatabaseId,
        at: UnixMs,
    ) -> Result<(), ArchiveError> {
        let is_added = database.0 >= history.description().databases;
        let identity = archived_identity(history, database);
        self.empty.remove(&database);
        let table = match history.snapshot(database, identity, at).await {
            Err(ArchiveError::NoRestorePoint { .. }) if is_added => {
                self.empty.insert(database);
                None
            }
            snapshot => {
                let (table, level) = slot_table(snapshot?).await?;
                self.level = level.max(self.level);
                table
            }
        };
        let runs = table.iter().flat_map(|it| &it.runs);
        let owners = runs.filter_map(|it| Some(it.1.handover?.owner));
        self.count = owners.map(|it| it.0 + 1).fold(self.count, u32::max);
        self.tables.extend(table.map(|it| (database, it)));
        Ok(())
    }

    /// The empty databases that had been given slots. Their source may still have those accounts,
    /// but only as they were when they moved.
    pub fn lost(&self) -> BTreeSet<DatabaseId> {
        let runs = self.tables.values().flat_map(|it| &it.runs);
        let owners = runs.filter_map(|it| Some(it.1.handover?.owner));
        owners.filter(|it| self.empty.contains(it)).collect()
    }

    /// The databases that have yet to get slots whose accounts their source no longer holds.
    fn behind_their_sources(&self) -> Vec<DatabaseId> {
        let states = self
            .tables
            .values()
            .flat_map(|it| it.within(SlotRange::ALL));
        let behind = states.filter_map(|(slots, state)| {
            let handover = state.handover.filter(|_| state.held.is_none())?;
            let knows = |it: &SlotTable| it.within(slots).all(|it| it.1.number() >= state.number());
            (!self.tables.get(&handover.owner).is_some_and(knows)).then_some(handover.owner)
        });
        Vec::from_iter(BTreeSet::from_iter(behind))
    }
}

/// The archive may lack every added database. But each of the first ones got a table before the growth.
async fn has_tables(history: &History, at: UnixMs) -> Result<bool, ArchiveError> {
    for database in (0..history.description().databases.min(SAMPLED_DATABASES)).map(DatabaseId) {
        let identity = archived_identity(history, database);
        let read = async { slot_table(history.snapshot(database, identity, at).await?).await };
        match read.await {
            // Restoring that database tells what is wrong.
            Err(error) if !error.is_outage() => {}
            read => return Ok(read?.0.is_some()),
        }
    }
    Ok(false)
}
