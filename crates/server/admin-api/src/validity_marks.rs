//! Marks how high UIDVALIDITYs may go, before any of them jumps: journal/validity-marks.md.

use candor_cluster::{Orders, ValidityMarks};
use candor_disk::DatabaseId;
use candor_login::shown_validities;
use candor_mail::{Address, Answer, Operation, Query, Refusal};
use candor_mail::{UidValidity, ValidityMark};
use candor_store::Epoch;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::fleet::give_order;
use crate::{Admin, ApiError};

const MAX_CALLS_AT_ONCE: usize = 64;
/// Below this format level no account could be renamed.
const ALIASES_LEVEL: u64 = 4;

impl Admin {
    /// The nodes save it, and the archive gets it with the next upload.
    pub(crate) async fn note_marks(&self, marks: ValidityMarks) -> Result<(), ApiError> {
        if !self.host().validity_marks().covers(marks) {
            let note = |orders: &mut Orders| {
                orders.members.validities.merge(marks);
                Ok(())
            };
            give_order(self, note).await?;
        }
        Ok(())
    }

    pub(crate) async fn note_mark(&self, mark: ValidityMark) -> Result<(), ApiError> {
        let marks = ValidityMarks {
            highest: mark.0,
            ..ValidityMarks::default()
        };
        self.note_marks(marks).await
    }

    /// Before a folder gets its source's value. A low one needs a mark too: the next folder of that
    /// name jumps to the account's count.
    pub(crate) async fn mark_migration(
        &self,
        account: &Address,
        source: UidValidity,
    ) -> Result<(), ApiError> {
        let host = self.host();
        let counted = shown_validities(&self.service, account)
            .await?
            .by_any_account;
        let timeline = host.timeline_of(host.database_of(account)).await?;
        let mark = ValidityMark::of_shown(counted, timeline).max(ValidityMark::of_source(source));
        self.note_mark(mark).await?;
        let Some((history, runtime)) = host.archive() else {
            return Ok(());
        };
        let (host, history) = (host.clone(), history.clone());
        let noting = runtime.spawn(async move { host.archive_validity_marks(&history).await });
        (noting.await.or(Err(Refusal::Unavailable))?).map_err(|why| {
            ApiError::Archive(format!(
                "a restore would not know of this migration's UIDVALIDITYs: {why}. Run this again"
            ))
        })
    }

    /// An added database counts on from what its sources show, in a timeline that adds nothing.
    pub(crate) async fn mark_growth(&self) -> Result<(), ApiError> {
        let (host, mut highest) = (self.host(), ValidityMark::default());
        for database in host.layout().database_ids() {
            let query = Operation::Query(Query::ShownValidities);
            let Answer::ShownValidities(shown) = host.ask_database(database, query).await? else {
                return Err(Refusal::Unavailable.into());
            };
            highest = highest.max(ValidityMark::of_shown(shown.by_any_account, Epoch(0)));
        }
        self.note_mark(highest).await
    }

    /// Before the cluster leaves `level`, at which it kept no marks.
    pub(crate) async fn mark_upgrade_from(&self, level: u64) -> Result<(), ApiError> {
        let databases = self.host().layout().database_ids();
        let surveys = Vec::from_iter(databases.map(|it| self.survey_validities(it)));
        let mut surveys = stream::iter(surveys).buffer_unordered(MAX_CALLS_AT_ONCE);
        let mut all = ValidityMarks::default();
        while let Some(marks) = surveys.try_next().await? {
            all.merge(marks);
        }
        if level < ALIASES_LEVEL {
            all.of_freed_names = 0;
        }
        self.note_marks(all).await
    }

    async fn survey_validities(&self, database: DatabaseId) -> Result<ValidityMarks, Refusal> {
        let (mut marks, mut after) = (ValidityMarks::default(), None);
        loop {
            let query = Operation::Query(Query::ValiditySurvey { after });
            let Answer::ValiditySurvey(found) = self.host().ask_database(database, query).await?
            else {
                return Err(Refusal::Unavailable);
            };
            marks.merge(ValidityMarks {
                highest: found.highest.0,
                given_up: 0,
                of_freed_names: found.of_freed_names,
                has_had_renames: found.has_renames,
            });
            after = found.next;
            if after.is_none() {
                return Ok(marks);
            }
        }
    }

    /// Any address may be a login name that was freed before level 5.
    pub(crate) async fn start_accounts_above_freed_names(&self) -> Result<(), Refusal> {
        let floor = UidValidity(self.host().validity_marks().of_freed_names);
        let databases = self.host().layout().database_ids().filter(|_| floor.0 > 0);
        let starts = Vec::from_iter(databases.map(|it| self.start_accounts_above(it, floor)));
        stream::iter(starts)
            .buffer_unordered(MAX_CALLS_AT_ONCE)
            .try_collect()
            .await
    }

    async fn start_accounts_above(
        &self,
        database: DatabaseId,
        floor: UidValidity,
    ) -> Result<(), Refusal> {
        let raise = candor_mail::Change::EditNames(candor_mail::NameEdit::RaiseAbove { floor });
        self.host()
            .ask_database(database, Operation::Change(raise))
            .await
            .map(drop)
    }

    /// Before an order that may begin a new timeline.
    pub(crate) async fn give_up_marked_validities(&self) -> Result<(), ApiError> {
        let marks = self.host().latest_validity_marks().await;
        let given_up = marks.highest;
        self.note_marks(ValidityMarks { given_up, ..marks }).await
    }

    /// Before the accounts are confirmed, since logins then no longer do it. Only below level 6 does
    /// that take a write to each account.
    pub(crate) async fn raise_all_validities(&self, database: DatabaseId) -> Result<(), Refusal> {
        let (host, mut after) = (self.host(), None);
        if host.level() >= candor_mail::TIMELINE_RECORD_LEVEL {
            return host.open_timeline(database).await;
        }
        let Some(floor) = host.validity_floor(database).await? else {
            return Ok(());
        };
        self.start_accounts_above(database, floor).await?;
        loop {
            let addresses = host.accounts(database, after).await?;
            let raises = Vec::from_iter(
                addresses
                    .iter()
                    .map(|it| host.raise_validities_above(it, floor)),
            );
            stream::iter(raises)
                .buffer_unordered(MAX_CALLS_AT_ONCE)
                .try_collect::<()>()
                .await?;
            after = addresses.last().cloned();
            if after.is_none() {
                return Ok(());
            }
        }
    }
}
