//! Marks how high UIDVALIDITYs may go, before any of them jumps: journal/validity-marks.md.

use candor_cluster::ValidityMarks;
use candor_disk::DatabaseId;
use candor_login::shown_validities;
use candor_mail::{Address, Answer, Operation, Query, Refusal};
use candor_mail::{UidValidity, ValidityMark};
use candor_operations::validity_marks::{note_mark, note_marks};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Admin, ApiError};

const MAX_CALLS_AT_ONCE: usize = 64;
/// Below this format level no account could be renamed.
const ALIASES_LEVEL: u64 = 4;

impl Admin {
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
        let timeline = host
            .calls()
            .timeline_of(host.calls().database_of(account))
            .await?;
        let mark = ValidityMark::of_shown(counted, timeline).max(ValidityMark::of_source(source));
        note_mark(&self.overseer, mark).await?;
        let Some((history, runtime)) = host.archiving().archive() else {
            return Ok(());
        };
        let (host, history) = (host.clone(), history.clone());
        let noting =
            runtime.spawn(async move { host.archiving().archive_validity_marks(&history).await });
        (noting.await.or(Err(Refusal::Unavailable))?).map_err(|why| {
            ApiError::Archive(format!(
                "a restore would not know of this migration's UIDVALIDITYs: {why}. Run this again"
            ))
        })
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
        Ok(note_marks(&self.overseer, all).await?)
    }

    async fn survey_validities(&self, database: DatabaseId) -> Result<ValidityMarks, Refusal> {
        let (mut marks, mut after) = (ValidityMarks::default(), None);
        loop {
            let query = Operation::Query(Query::ValiditySurvey { after });
            let Answer::ValiditySurvey(found) =
                self.host().calls().ask_database(database, query).await?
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
        let floor = UidValidity(self.host().node().validity_marks().of_freed_names);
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
            .calls()
            .ask_database(database, Operation::Change(raise))
            .await
            .map(drop)
    }
}
