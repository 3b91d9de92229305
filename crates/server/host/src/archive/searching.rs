//! Searches the archive for pages that a copy's repair has found nowhere else.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_archive::OwnLog;
use candor_replica::Input;
use candor_store::{Lsn, PageId, ReadId};
use futures_util::FutureExt;

use super::{Archiving, Live};
use crate::copy::{HostedCopy, Work};

/// Repair then goes on without the answer, and takes it if it still comes.
const SEARCH_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl Archiving {
    pub(crate) fn fetch_archived(
        self: &Arc<Self>,
        copy: Arc<HostedCopy>,
        generation: u64,
        id: ReadId,
        wanted: Vec<(PageId, Lsn)>,
    ) {
        let archive = self
            .archive
            .get()
            .expect("repair was told that there is one");
        let (archiving, history) = (self.clone(), archive.history.clone());
        let room = archive.searches.clone().try_acquire_owned();
        archive.runtime.spawn(async move {
            let answer = |images, searched| {
                let work = Work::Result(generation, Input::Archived(id, images, searched));
                copy.post(archiving.copies.clone(), work);
            };
            let Ok(_room) = room else {
                return answer(Vec::new(), Vec::new());
            };
            let live = Live::new(&archiving, copy.id);
            let read = |at| live.own_record(at).boxed();
            let own = (archiving.volumes.first().pacer.settings().log_rebuilds)
                .then_some::<OwnLog>(&read);
            let search =
                history.find_own_pages(copy.id, archiving.node.identity(copy.id), &wanted, own);
            let mut search = std::pin::pin!(search);
            let found = match tokio::time::timeout(SEARCH_ANSWER_TIMEOUT, &mut search).await {
                Ok(found) => found,
                Err(_) => {
                    answer(Vec::new(), Vec::new());
                    search.await
                }
            };
            let Ok((found, is_conclusive)) = found else {
                return answer(Vec::new(), Vec::new());
            };
            // The archive may lack a page only because it is an older copy.
            let archive = archiving.archive.get().expect("it has been searched");
            let archiver = archive.archivers.lock().get(&copy.id).cloned();
            let lacks = |(page, version): &(PageId, Lsn)| {
                found.get(page).is_none_or(|it| it.version() != *version)
            };
            let is_conclusive = match archiver.filter(|_| is_conclusive && wanted.iter().any(lacks))
            {
                Some(archiver) => archiver.check_recorded_end().await.is_ok(),
                None => is_conclusive,
            };
            let images =
                (found.iter()).map(|(&page, it)| (page, Bytes::copy_from_slice(it.image())));
            let searched = wanted.iter().filter(|_| is_conclusive).map(|it| it.0);
            answer(images.collect(), searched.collect());
        });
    }
}
