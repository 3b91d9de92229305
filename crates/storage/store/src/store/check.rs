//! The full check: every page from the disk, then the retained log, the map and the root.
//! It runs beside the copy's other work.

use std::ops::Range;

use candor_disk::FileKind;

use super::{Finished, Store};
use crate::map::MapExtent;
use crate::outbox::Event;
use crate::pager::Purpose;
use crate::root::Root;
use crate::routine::{Io, Routine};
use crate::{Config, Damage, Finding, MAX_PAGES, PAGE_BYTES, PageFault, PageId, Position, Run};
use crate::{StoreError, log, map};

const PAGES_IN_FLIGHT: u32 = 128;
const LOG_READ_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct CheckReport {
    pub pages: u32,
    /// In order. Those that could be rebuilt from memory have been; the rest are pending.
    pub bad_pages: Vec<PageFault>,
    /// A damaged map or root is written afresh. Only a peer can fill a hole in the log.
    pub findings: Vec<Finding>,
}

#[derive(Default)]
pub(super) struct Check {
    stage: Stage,
    report: CheckReport,
    next: u32,
    in_flight: u32,
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Starting,
    Files,
    Pages,
}

impl Check {
    pub fn page_read(&mut self, fault: Option<PageFault>) {
        self.in_flight -= 1;
        self.report.bad_pages.extend(fault);
    }
}

/// The store moves on while its files are read, so each finding comes with what was expected.
pub(crate) struct FileFindings {
    root: Root,
    page_file_bytes: u64,
    in_log: Vec<(Position, Finding)>,
    in_map: Option<Finding>,
    in_root: Option<Finding>,
}

impl Store {
    /// Starts a full check, unless one is running. It ends in `Event::Checked`.
    pub fn start_check(&mut self) {
        self.check.get_or_insert_default();
    }

    /// The pages that the running check has passed, and how many there are.
    pub fn check_progress(&self) -> Option<(u32, u32)> {
        self.check
            .as_ref()
            .map(|check| (check.next, check.report.pages))
    }

    /// Whether something has happened that [`Self::poll`] has yet to tell.
    pub fn has_untold_events(&self) -> bool {
        self.out.has_events()
    }

    pub(super) fn restart_check(&mut self) {
        if let Some(check) = &mut self.check {
            *check = Check::default();
        }
    }

    pub(super) fn advance_check(&mut self) {
        let Some(check) = &mut self.check else {
            return;
        };
        match check.stage {
            Stage::Starting if !self.checkpoints.is_saving_seed() => {
                check.stage = Stage::Files;
                self.check_files();
            }
            Stage::Starting | Stage::Files => {}
            Stage::Pages if check.next == check.report.pages && check.in_flight == 0 => {
                let mut report = std::mem::take(&mut check.report);
                report.bad_pages.sort_by_key(|fault| fault.page);
                self.check = None;
                self.out.push(Event::Checked(report));
            }
            Stage::Pages if check.in_flight <= PAGES_IN_FLIGHT / 2 => {
                let pages = (check.next..check.report.pages).map(PageId);
                let pages: Vec<_> = (pages.take(PAGES_IN_FLIGHT as usize / 2))
                    .take_while(|&page| !self.pager.is_busy(page))
                    .collect();
                let range = check.next..check.next + pages.len() as u32;
                check.next = range.end;
                check.in_flight += pages.len() as u32;
                self.flush_now |= pages.is_empty();
                self.pager.load(&pages, Purpose::Check, &mut self.out);
                self.check_map_in_memory(range);
            }
            Stage::Pages => {}
        }
    }

    fn check_files(&mut self) {
        let mut boundaries: Vec<_> = self.retained_boundaries().collect();
        boundaries.push(self.applied().position);
        let stretches = boundaries
            .windows(2)
            .map(|pair| self.log.epochs.runs(pair[0], pair[1]));
        self.read_files(stretches.flatten().collect(), None, Finished::FilesChecked);
    }

    /// Checks the saved map and the root, and writes them afresh if they are damaged.
    pub fn check_metadata(&mut self) {
        if !self.is_seeding() {
            self.read_files(Vec::new(), None, Finished::MetadataChecked);
        }
    }

    /// The same, but of a large map only what was written since the start or the last check.
    /// A fault takes recent writes, and the scrubber comes round to the rest.
    pub fn check_recent_metadata(&mut self) {
        if !self.is_seeding() {
            let known = Some(self.checked_map).filter(MapExtent::is_large);
            self.read_files(Vec::new(), known, Finished::MetadataChecked);
        }
    }

    /// Stops the copy if that part of its flush map no longer adds up.
    pub fn check_map_in_memory(&mut self, pages: Range<u32>) {
        if !pages.is_empty() && !self.pager.map.matches_its_digests(pages) {
            let (database, position) = (self.config.database, self.applied().position);
            self.fail(StoreError::MapDiverged { database, position });
        }
    }

    fn read_files(
        &mut self,
        runs: Vec<Run>,
        known_map: Option<MapExtent>,
        then: fn(FileFindings) -> Finished,
    ) {
        if self.failure.is_some() {
            return;
        }
        let (config, root) = (self.config, self.checkpoints.root.clone());
        self.checked_map = root.map;
        let is_amended = self.checkpoints.root_is_amended;
        self.proceed(Routine::start(move |io| async move {
            then(read_files(&io, &config, root, is_amended, runs, known_map).await)
        }));
    }

    /// The findings that still hold, now that the store has moved on.
    pub(super) fn weigh(&mut self, found: FileFindings) -> Vec<Finding> {
        self.pager.seen_file_bytes = found.page_file_bytes;
        let (log_start, root) = (self.log_start(), &self.checkpoints.root);
        let in_log = found.in_log.into_iter().filter(|(at, _)| *at >= log_start);
        let mut findings: Vec<_> = in_log.map(|(_, finding)| finding).collect();
        let in_log = findings.len();
        findings.extend(
            found
                .in_map
                .filter(|_| root.map.generation == found.root.map.generation),
        );
        findings.extend(
            found
                .in_root
                .filter(|_| root.sequence == found.root.sequence),
        );
        if findings.len() > in_log {
            self.checkpoints.request_snapshot();
        }
        findings
    }

    /// A misdirected write may have landed beyond the last page that was meant to be written.
    /// The file's length is as of the start, or the last check of the files.
    pub fn pages_to_check(&self) -> u32 {
        let in_file = self.pager.seen_file_bytes.div_ceil(PAGE_BYTES as u64);
        self.page_count().max(in_file.min(MAX_PAGES.into()) as u32)
    }

    pub(super) fn check_done(&mut self, found: FileFindings) {
        let findings = self.weigh(found);
        let pages = self.pages_to_check();
        if let Some(check) = &mut self.check {
            check.stage = Stage::Pages;
            (check.report.pages, check.report.findings) = (pages, findings);
        }
    }
}

async fn read_files(
    io: &Io,
    config: &Config,
    root: Root,
    is_amended: bool,
    runs: Vec<Run>,
    known_map: Option<MapExtent>,
) -> FileFindings {
    let mut in_log = Vec::new();
    for mut run in runs {
        while run.start < run.end {
            match log::read(io, config, &[run], LOG_READ_BYTES).await {
                Ok(records) => {
                    run.start = records.last().map_or(run.end, |last| last.end().position)
                }
                // Without the record's length, the next known boundary is the run's end.
                Err(finding) => {
                    in_log.push((run.start, finding));
                    break;
                }
            }
        }
    }
    let in_map = map::read_beyond(io, config, known_map, root.map, |_| Ok(()))
        .await
        .err();
    let in_root = match Root::read(io, config, root.sequence).await {
        Ok(found) if found == root || (is_amended && found.sequence == root.sequence) => None,
        Ok(_) => Some(Finding {
            file: config.file(FileKind::Root),
            offset: Root::offset(root.sequence),
            damage: Damage::Leftover,
        }),
        Err(finding) => Some(finding),
    };
    FileFindings {
        page_file_bytes: io.length(config.file(FileKind::Pages)).await.unwrap_or(0),
        root,
        in_log,
        in_map,
        in_root,
    }
}
