//! Keeps each domain's limits in the archive, since a restored cluster has a new coordinator: journal/domains.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_archive::{ArchiveError, Chore, History};
use candor_cluster::{CoordinatorError, DomainLimits, sleep_aligned};
use candor_disk::DatabaseId;
use futures_util::{StreamExt, stream};

use super::Archiving;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const DOMAINS_AT_ONCE: usize = 16;

/// For the notes of this database, a restore reads the limits too. Its uploader writes those that the archive lacks.
pub const KEEPER_OF_LIMITS: DatabaseId = DatabaseId(0);

/// The latest limits of each domain, and lines for the operator.
pub async fn archived_domain_limits(
    history: &History,
) -> Result<(Vec<(String, DomainLimits)>, Vec<String>), ArchiveError> {
    let (limits, damaged) = history.domain_notes().await?;
    let lost = |it| format!("GIVEN UP: the limits of one domain, since {it}");
    Ok((limits, damaged.into_iter().map(lost).collect()))
}

impl Archiving {
    /// Returns whether the archive has the limits that the coordinator has.
    pub async fn archive_domain(self: &Arc<Self>, domain: String) -> bool {
        let Some(archive) = self.archive.get() else {
            return false;
        };
        let archiving = self.clone();
        let noting = async move { archiving.note_domain(domain, None).await };
        (archive.runtime.spawn(noting).await).is_ok_and(|it| it.is_ok())
    }

    /// Another node may write other limits at the same time. Whichever writes last sees the latest afterwards.
    async fn note_domain(
        &self,
        domain: String,
        mut written: Option<DomainLimits>,
    ) -> Result<(), ArchiveError> {
        let history = &self
            .archive
            .get()
            .ok_or(ArchiveError::NotUploading)?
            .history;
        loop {
            let name = domain.clone();
            let read = (self.node).with_coordinator(async move |it| it.domain(&name).await);
            let limits = read.await.map_err(unknown_limits)?.limits;
            if written == Some(limits) {
                return Ok(());
            }
            history.note_domain(&domain, &limits).await?;
            written = Some(limits);
        }
    }

    async fn note_all_domains(&self, history: &History) -> Result<(), ArchiveError> {
        let list = (self.node).with_coordinator(async move |it| it.domains(usize::MAX).await);
        let domains = list.await.map_err(unknown_limits)?;
        let mut noted = BTreeMap::<_, DomainLimits>::from_iter(history.domain_notes().await?.0);
        let writes = Vec::from_iter(domains.into_iter().map(|domain| {
            let written = noted.remove(&domain);
            self.note_domain(domain, written)
        }));
        let mut writes = stream::iter(writes).buffer_unordered(DOMAINS_AT_ONCE);
        while let Some(written) = writes.next().await {
            written?;
        }
        Ok(())
    }
}

fn unknown_limits(error: CoordinatorError) -> ArchiveError {
    ArchiveError::Stalled(format!("the coordinator does not tell them: {error}"))
}

/// An archive that was begun later, or resumed from an older copy, must have the limits too.
pub(super) async fn keep_noting_domains(archiving: Arc<Archiving>) {
    let archive = archiving.archive.get().expect("it has just been set");
    let (orders, mut whole_in) = (archiving.node.coordinator.seen_orders(), None);
    loop {
        sleep_aligned(LOOK_EVERY).await;
        let label = archive.history.ownership().label().map(|it| it.id);
        let is_due = label.is_some()
            && label != whole_in
            && orders.borrow().members.has_had_domain_limits
            && archive.archivers.lock().contains_key(&KEEPER_OF_LIMITS);
        let outcome = match is_due {
            true => archiving.note_all_domains(&archive.history).await,
            false => Ok(()),
        };
        if archive.history.note_chore(Chore::Domains, &outcome) && is_due {
            whole_in = label;
        }
    }
}
