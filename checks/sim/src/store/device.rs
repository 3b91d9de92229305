//! The subject's disk and the queues around it. A request is executed at one step and delivered at
//! another, each in any order. The device also watches what goes by.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Disk, DiskError, FaultOptions, FaultyDisk, FileId, FileKind};
use candor_disk::{Buffer, MemoryDisk, Outcome, Request};
use candor_store::{Config, Finding, IoId, PAGE_BYTES, PageId};
use rand::RngExt;

use super::Random;

/// What a request gave, and what the ledger said at the moment that it ran.
pub(super) struct Executed {
    pub request: Request,
    pub result: Result<Outcome, DiskError>,
    /// The offsets of the blocks that a read got wrong or did not get.
    pub bad_blocks: Vec<u64>,
    /// The pages that a read found changed back by a failed sync. An honest disk does that too,
    /// and the read can end before the store hears of the failure.
    pub reverted: Vec<PageId>,
}

pub(super) struct Device {
    pub disk: FaultyDisk<MemoryDisk>,
    queued: Vec<(IoId, Request)>,
    /// With the step at which a stall lets each go.
    executed: Vec<(u64, IoId, Executed)>,
    /// The map and root files, as the store last wrote or loaded them.
    pub intended: MemoryDisk,
    /// The file and end of the last map frame that was written.
    pub map_end: Option<(FileId, u64)>,
    pub root_offset: u64,
    /// The files that gave a reader wrong bytes or none, or were damaged at a crash, since the
    /// last audit.
    harmed: BTreeSet<FileKind>,
    /// Those of them that were harmed before this run of the store, or before the last audit.
    inherited: BTreeSet<FileKind>,
    /// The blocks that this run of the store has read wrong, or failed to read, since the last audit.
    misread: BTreeSet<(FileKind, u64)>,
    /// Bad map blocks that the store loaded, and has not written since. It has built on what it
    /// read, so they can be wrong later on although the ledger no longer lists them.
    pub map_built_on: BTreeSet<(FileKind, u64)>,
    unsynced_pages: BTreeMap<PageId, Arc<Buffer>>,
    /// The page writes that a failed sync may have taken with it.
    pub undone_pages: BTreeMap<PageId, Arc<Buffer>>,
    /// Pages with a refused write since the world last took note.
    pub refused_pages: Vec<PageId>,
    /// The pages that have been written and then synced, since the world last took note.
    pub synced_pages: Vec<PageId>,
}

pub(super) fn page_at(offset: u64) -> PageId {
    PageId((offset / PAGE_BYTES as u64) as u32)
}

pub(super) fn bytes_of(request: &Request) -> Range<u64> {
    let (offset, bytes) = match request {
        Request::Read {
            offset,
            pieces,
            piece_bytes,
            ..
        } => (*offset, pieces * piece_bytes),
        Request::Write { offset, data, .. } => (*offset, data.iter().map(|b| b.len()).sum()),
        _ => (0, 0),
    };
    offset..offset + bytes as u64
}

pub(super) fn pages_of(request: &Request) -> impl Iterator<Item = PageId> + use<> {
    bytes_of(request).step_by(PAGE_BYTES).map(page_at)
}

impl Device {
    pub fn new(seed: u64) -> Self {
        Self {
            disk: FaultyDisk::new(MemoryDisk::new(), FaultOptions::simulation(seed)),
            queued: Vec::new(),
            executed: Vec::new(),
            intended: MemoryDisk::new(),
            map_end: None,
            root_offset: 0,
            harmed: BTreeSet::new(),
            inherited: BTreeSet::new(),
            misread: BTreeSet::new(),
            map_built_on: BTreeSet::new(),
            unsynced_pages: BTreeMap::new(),
            undone_pages: BTreeMap::new(),
            refused_pages: Vec::new(),
            synced_pages: Vec::new(),
        }
    }

    pub fn submit(&mut self, id: IoId, request: Request) {
        self.queued.push((id, request));
    }

    pub fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.executed.is_empty()
    }

    pub fn is_saving_checkpoint(&self) -> bool {
        let executed = self.executed.iter().map(|(_, _, done)| &done.request);
        let mut requests = executed.chain(self.queued.iter().map(|(_, request)| request));
        requests.any(|request| {
            !matches!(request.file().kind, FileKind::Pages | FileKind::Log)
                && !matches!(request, Request::Read { .. })
        })
    }

    pub fn execute_one(&mut self, random: &mut Random, now: u64) {
        if self.queued.is_empty() {
            return;
        }
        let index = random.random_range(0..self.queued.len());
        let (id, mut request) = self.queued.swap_remove(index);
        // The power can fail between a write and its sync.
        let then_sync = match &mut request {
            Request::Write { sync, .. } => std::mem::take(sync),
            _ => false,
        };
        let file = request.file();
        let executed = self.execute(request);
        if then_sync && executed.result.is_ok() {
            return self.submit(id, Request::Sync { file });
        }
        let stall = self.disk.take_stall().as_millis() as u64;
        self.executed.push((now + stall, id, executed));
    }

    pub fn take_result(&mut self, random: &mut Random, now: u64) -> Option<(IoId, Executed)> {
        let index = random.random_range(0..self.executed.len().max(1));
        self.executed.get(index).filter(|(due, ..)| *due <= now)?;
        let (_, id, executed) = self.executed.swap_remove(index);
        Some((id, executed))
    }

    pub fn execute(&mut self, request: Request) -> Executed {
        let (file, bytes) = (request.file(), bytes_of(&request));
        let result = request.run(&self.disk);
        let mut bad_blocks = Vec::new();
        match (&request, file.kind) {
            (Request::Read { .. }, _) if result.is_err() => {
                bad_blocks.extend(bytes.clone().step_by(BLOCK_BYTES));
            }
            (Request::Read { .. }, _) => {
                let damage = self.disk.ledger().damaged(file).into_iter();
                bad_blocks.extend(damage.map(|d| d.offset).filter(|at| bytes.contains(at)));
            }
            (Request::Write { data, .. }, FileKind::MapA | FileKind::MapB | FileKind::Root) => {
                let noted = self.intended.write(file, bytes.start, data);
                noted.expect("memory does not fail");
                (self.map_built_on).retain(|(kind, at)| *kind != file.kind || !bytes.contains(at));
                match file.kind {
                    FileKind::Root => self.root_offset = bytes.start,
                    _ => self.map_end = Some((file, bytes.end)),
                }
            }
            (Request::Write { data, .. }, FileKind::Pages) if result.is_ok() => {
                (self.unsynced_pages).extend(pages_of(&request).zip(data.iter().cloned()))
            }
            // Part of a refused write may have landed.
            (Request::Write { .. }, FileKind::Pages) => {
                self.refused_pages.extend(pages_of(&request))
            }
            (Request::Sync { .. }, FileKind::Pages) => {
                let mut pages = std::mem::take(&mut self.unsynced_pages);
                match result {
                    Ok(_) => self.synced_pages.extend(pages.keys()),
                    Err(_) => self.undone_pages.append(&mut pages),
                }
            }
            _ => {}
        }
        if !bad_blocks.is_empty() {
            self.harmed.insert(file.kind);
            self.misread
                .extend(bad_blocks.iter().map(|&at| (file.kind, at)));
        }
        Executed {
            reverted: self.reverted_pages(&request, &result),
            request,
            result,
            bad_blocks,
        }
    }

    fn reverted_pages(
        &self,
        request: &Request,
        result: &Result<Outcome, DiskError>,
    ) -> Vec<PageId> {
        let (FileKind::Pages, Ok(Outcome::Read { pieces, .. })) = (request.file().kind, result)
        else {
            return Vec::new();
        };
        let is_reverted = |(page, found): &(PageId, &Buffer)| {
            (self.undone_pages.get(page)).is_some_and(|written| written[..] != found[..])
        };
        let reverted = pages_of(request).zip(pieces).filter(is_reverted);
        reverted.map(|(page, _)| page).collect()
    }

    /// A recovering store adds to the map that it loads, whatever was written there later.
    pub fn execute_for_recovery(&mut self, request: Request) -> Result<Outcome, DiskError> {
        let (file, offset) = (request.file(), bytes_of(&request).start);
        let Executed {
            result, bad_blocks, ..
        } = self.execute(request);
        if let (FileKind::MapA | FileKind::MapB, Ok(Outcome::Read { pieces, .. })) =
            (file.kind, &result)
        {
            self.map_built_on
                .extend(bad_blocks.iter().map(|&block| (file.kind, block)));
            let data: Vec<_> = pieces.iter().cloned().map(Arc::new).collect();
            let noted = self.intended.write(file, offset, &data);
            noted.expect("memory does not fail");
        }
        result
    }

    /// The process is gone, and with it every request and result.
    pub fn forget_requests(&mut self) {
        self.queued.clear();
        self.executed.clear();
        self.unsynced_pages.clear();
    }

    pub fn note_damaged_files(&mut self) {
        let files = self.disk.ledger().damaged_files();
        self.harmed.extend(files.iter().map(|file| file.kind));
    }

    /// An audit has compared every byte, so only the files that it found wrong excuse anything now.
    pub fn audited(&mut self, wrong: impl IntoIterator<Item = FileKind>) {
        self.harmed = wrong.into_iter().collect();
        self.begin_run();
    }

    /// Whatever the store has recovered from may trouble it later.
    pub fn begin_run(&mut self) {
        self.inherited = self.harmed.clone();
        self.misread.clear();
    }

    /// A running store needs to have misread that very file, and in the log that very record.
    pub fn explains_while_running(&self, finding: &Finding, config: &Config) -> bool {
        let kind = finding.file.kind;
        let first_block = finding.offset - finding.offset % BLOCK_BYTES as u64;
        let is_cause = |&(misread, at): &(FileKind, u64)| {
            let past = (at + config.log_bytes - first_block % config.log_bytes) % config.log_bytes;
            misread == kind && (kind != FileKind::Log || past <= config.max_record_bytes())
        };
        self.misread.iter().any(is_cause) || has_cause(&self.inherited, kind)
    }

    /// Whether the disk has given cause for a finding in this kind of file.
    pub fn explains(&self, kind: FileKind) -> bool {
        has_cause(&self.harmed, kind)
    }
}

/// A bad root names the wrong map, and the wrong map needs log that has been recycled.
fn has_cause(harmed: &BTreeSet<FileKind>, kind: FileKind) -> bool {
    use FileKind::{Log, MapA, MapB, Pages, Root};
    let causes: &[_] = match kind {
        Root => &[Root],
        MapA | MapB => &[Root, MapA, MapB],
        Log | FileKind::Segment(_) | FileKind::Twin => &[Root, MapA, MapB, Log, FileKind::Twin],
        Pages => &FileKind::ALL,
    };
    causes.iter().any(|cause| harmed.contains(cause))
}
