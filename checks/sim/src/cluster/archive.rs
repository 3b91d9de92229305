//! An archive, as repair sees it: the committed log up to some point, behind answers that are late,
//! missing or wrong. Uploading is not simulated; `candor-archive` tests that on a store of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use candor_replica::{Input, NodeId};
use candor_store::{Lsn, PageId, Position, ReadId, VerifiedPage};
use rand::RngExt;

use super::Cluster;
use super::process::Local;
use super::swarm::micros;

/// As the host's.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ArchiveFault {
    Down,
    /// It answers with nothing at the timeout, and with the pages after that.
    Late,
    /// It gives the version before the one that was asked for.
    Stale,
    Altered,
    /// It gives each page under the number of the next.
    Misplaced,
}

pub(super) struct Archive {
    /// Each request meets one of these, or none where that is listed.
    faults: Vec<Option<ArchiveFault>>,
    /// How much of the committed log it lacks.
    lag_bytes: u64,
}

impl ArchiveFault {
    pub const ALL: [Self; 5] = [
        Self::Down,
        Self::Late,
        Self::Stale,
        Self::Altered,
        Self::Misplaced,
    ];
}

impl Cluster {
    /// Gives the cluster an archive, or changes how that behaves.
    pub fn set_archive(&mut self, faults: &[Option<ArchiveFault>], lag_bytes: u64) {
        let faults = faults.to_vec();
        self.archive = Some(Archive { faults, lag_bytes });
        (self.machines().iter()).for_each(|&node| self.offer_archive(node));
    }

    /// As each node's archiver does, while the archive lacks the log from there on.
    pub fn keep_log_for_archive(&self, node: NodeId, from: Option<candor_store::Position>) {
        let database = self.replica(node).store().config().database;
        let process = self.nodes[node].process.as_ref().expect("it runs");
        process.pacer.keep_log_for_archive(database, from);
    }

    pub(super) fn offer_archive(&self, node: NodeId) {
        if let (Some(_), Some(process)) = (&self.archive, &self.nodes[node].process) {
            process.pacer.use_archive();
        }
    }

    pub(super) fn fetch_archived(&mut self, node: NodeId, id: ReadId, wanted: Vec<(PageId, Lsn)>) {
        let archive = self.archive.as_ref().expect("repair was told of one");
        let fault = archive.faults[self.random.random_range(..archive.faults.len())];
        let searched = wanted.iter().map(|it| it.0).collect();
        let found = self.archived(
            wanted,
            archive.lag_bytes,
            fault == Some(ArchiveFault::Stale),
        );
        let spoil = |(page, image): (PageId, VerifiedPage)| {
            let mut image = image.image().to_vec();
            image[9_000] ^= u8::from(fault == Some(ArchiveFault::Altered));
            let shift = u32::from(fault == Some(ArchiveFault::Misplaced));
            (PageId(page.0 + shift), Bytes::from(image))
        };
        let images = found.into_iter().map(spoil).collect();
        let answer = Local::Input(Input::Archived(id, images, searched));
        let silence = Local::Input(Input::Archived(id, Vec::new(), Vec::new()));
        let delay = micros(&mut self.random, 20_000, 80_000);
        match fault {
            Some(ArchiveFault::Down) => self.tell(node, delay, silence),
            Some(ArchiveFault::Late) => {
                self.tell(node, ANSWER_TIMEOUT, silence);
                self.tell(node, ANSWER_TIMEOUT + delay * 10, answer);
            }
            _ => self.tell(node, delay, answer),
        }
    }

    /// As `Archiving::archived_end`. An archive that has faults tells nothing.
    pub(super) fn archived_end(&self) -> Option<Lsn> {
        let archive = (self.archive.as_ref()).filter(|it| it.faults.iter().all(Option::is_none))?;
        let log = self.mail_state.committed_log();
        let end = log.last()?.end().position;
        let last = (log.iter()).rfind(|it| it.position() + archive.lag_bytes < end)?;
        Some(Lsn {
            epoch: last.lsn().epoch,
            position: last.end().position,
        })
    }

    /// The newest images that it has, up to the wanted versions or short of them.
    fn archived(
        &self,
        wanted: Vec<(PageId, Lsn)>,
        lag_bytes: u64,
        is_stale: bool,
    ) -> BTreeMap<PageId, VerifiedPage> {
        let (wanted, mut images) = (BTreeMap::from_iter(wanted), BTreeMap::new());
        let log = self.mail_state.committed_log();
        let end = log.last().map_or(Position::START, |it| it.end().position);
        for record in log.iter().filter(|it| it.position() + lag_bytes < end) {
            let is_due = |it: &Lsn| record.lsn() < *it || (record.lsn() == *it && !is_stale);
            for change in record.page_changes() {
                let page = change.page();
                if wanted.get(&page).is_some_and(is_due) {
                    let image = change.redo(images.get(&page), self.swarm.config.identity);
                    images.insert(page, image.expect("the whole log is there"));
                }
            }
        }
        images
    }
}
