//! Bringing everything to rest, and holding a full check against the truth.
//!
//! The truth is the bytes: the witness's pages, the history's records, and the map and root as
//! they were written. The ledger must account for every difference, and the report must list it.

use std::collections::BTreeSet;

use candor_disk::{BLOCK_BYTES, Disk, FaultRates, FileId, FileKind};
use candor_store::{CheckReport, PAGE_BYTES, PageId, Record};
use rand::RngExt;

use super::device::page_at;
use super::roles::Leader;
use super::swarm::Action::{self, Commit, Deliver, Execute, Follow, ResumeJob, Tick};
use super::world::World;
use super::{Path, format};

const MAX_ROUNDS: usize = 200_000;
const BLOCK: u64 = BLOCK_BYTES as u64;

/// A sync failed, and the audit cannot go on.
struct Stopped;

/// Where a finding must lie.
type Place = (FileId, u64);

impl World {
    pub fn audit(&mut self) {
        let repairs = self.random.random_bool(0.6);
        let _ = self.try_audit(repairs);
        self.is_auditing = false;
        self.set_rates(self.swarm.rates.clone());
    }

    /// Once the faults stop, everything heals and every job ends.
    pub fn final_audit(&mut self) {
        self.set_rates(FaultRates::default());
        // A sync may have failed already, with its result still on the way.
        while self.try_audit(true).is_err() {
            self.restart_after_failure();
        }
        let finished = self.run_until("jobs", &[ResumeJob, Commit], |world| world.jobs.is_empty());
        assert!(finished.is_ok());
    }

    fn set_rates(&self, rates: FaultRates) {
        self.device.disk.set_rates(rates).expect("valid rates");
    }

    fn try_audit(&mut self, repairs: bool) -> Result<(), Stopped> {
        self.is_auditing = true;
        self.device.disk.full(false);
        // Jobs run only here, so one that is never woken ends the run.
        self.run_until("catching up", &[ResumeJob, Commit, Follow], |world| {
            world.subject.applied() == world.history.end()
                && !matches!(world.leader, Leader::Vacant)
                && !world.subject.is_seeding()
                && world.subject.check_progress().is_none()
                && world.jobs.only_await_repairs(&world.subject)
        })?;
        self.checkpoint()?;
        self.witness.checkpoint();
        self.set_rates(FaultRates::default());
        self.come_to_rest()?;
        self.check_exactly()?;
        self.totals.hit(Path::Audit);
        if repairs {
            self.repair_everything()?;
        }
        Ok(())
    }

    fn run_until(
        &mut self,
        goal: &str,
        actions: &[Action],
        is_reached: impl Fn(&Self) -> bool,
    ) -> Result<(), Stopped> {
        self.poll();
        for _ in 0..MAX_ROUNDS {
            if is_reached(self) {
                return Ok(());
            }
            let tick = self.device.is_idle().then_some(&Tick);
            for &action in actions.iter().chain(tick).chain(&[Execute, Deliver]) {
                self.act(action);
                if self.subject.failure().is_some() {
                    return Err(Stopped);
                }
            }
        }
        let (applied, end) = (self.subject.applied().position, self.history.end().position);
        panic!(
            "hang: in {goal}, at {applied} of {end}, with {:?}",
            self.jobs
        );
    }

    fn checkpoint(&mut self) -> Result<(), Stopped> {
        let number = self.subject.request_checkpoint();
        self.run_until("a checkpoint", &[], |world| world.last_checkpoint >= number)?;
        assert_eq!(
            self.subject.checkpoint(),
            self.subject.applied(),
            "lost data"
        );
        Ok(())
    }

    fn come_to_rest(&mut self) -> Result<(), Stopped> {
        self.run_until("coming to rest", &[], |world| !world.subject.wants_ticks())?;
        assert!(self.device.is_idle() && self.subject.is_idle());
        self.device.disk.settle().expect("memory does not fail");
        Ok(())
    }

    fn check_exactly(&mut self) -> Result<CheckReport, Stopped> {
        let pages = self.wrong_pages();
        let records = self.wrong_records();
        let (map_file, map_end) = self.device.map_end.expect("there was a checkpoint");
        let map = self.first_wrong_frame(map_file, 0, map_end);
        let (root_file, slot) = (self.file(FileKind::Root), self.device.root_offset);
        let root = self.first_wrong_frame(root_file, slot, slot + BLOCK);

        self.last_report = None;
        self.subject.start_check();
        self.run_until("a check", &[], |world| world.last_report.is_some())?;
        let report = self.last_report.take().expect("just arrived");

        let found: BTreeSet<_> = report.bad_pages.iter().map(|fault| fault.page).collect();
        let missed: Vec<_> = pages.difference(&found).collect();
        assert!(missed.is_empty(), "missed damage: pages {missed:?}");
        assert!(
            (report.bad_pages.iter().map(|fault| &fault.page)).eq(&pages),
            "false alarm: {:?}, but only {pages:?} are wrong",
            report.bad_pages
        );
        let findings = report.findings.iter().map(|f| (f.file, f.offset));
        let (in_log, others): (Vec<_>, Vec<_>) =
            findings.partition(|(file, _)| file.kind == FileKind::Log);
        let expected: Vec<_> = map.into_iter().chain(root).collect();
        assert!(
            others == expected,
            "missed damage or false alarm: {others:?} found, and {expected:?} wrong"
        );
        // A hole hides the records after it, up to the next boundary that the root lists.
        assert_eq!(
            in_log.first(),
            records.first(),
            "missed damage or false alarm: in the log"
        );
        assert!(
            in_log.iter().all(|place| records.contains(place)),
            "false alarm: {in_log:?}"
        );

        let wrong = records.iter().chain(&expected).map(|(file, _)| file.kind);
        self.device
            .audited(wrong.chain(pages.first().map(|_| FileKind::Pages)));

        self.totals.add(Path::AuditedBadPage, pages.len());
        self.totals.add(Path::AuditedBadLog, in_log.len());
        self.totals.add(Path::AuditedBadMap, map.iter().count());
        self.totals.add(Path::AuditedBadRoot, root.iter().count());
        Ok(report)
    }

    fn repair_everything(&mut self) -> Result<(), Stopped> {
        for page in self.subject.pending().clone() {
            self.offer_witness_page(PageId(page));
        }
        self.checkpoint()?;
        self.come_to_rest()?;
        let report = self.check_exactly()?;
        let in_log = |file: FileId| file.kind == FileKind::Log;
        assert!(
            report.bad_pages.is_empty()
                && report.findings.iter().all(|finding| in_log(finding.file))
                && self.subject.pending().is_empty()
                && self.subject.refused_write().is_none(),
            "not repaired: {report:?}, {:?}",
            self.subject.refused_write()
        );
        assert_eq!(self.subject.applied(), self.witness.store.applied());
        self.evidence.outdated.clear();
        self.evidence.right_by_luck.clear();
        self.evidence.beyond_lost_tail.clear();
        self.totals.hit(Path::RepairedToIdentical);
        Ok(())
    }

    fn file(&self, kind: FileKind) -> FileId {
        self.swarm.config.file(kind)
    }

    fn damaged_blocks(&self, file: FileId) -> BTreeSet<u64> {
        let damage = self.device.disk.ledger().damaged(file);
        damage.iter().map(|damage| damage.offset).collect()
    }

    /// The pages that differ from the witness's. Each is in the ledger, or else pending.
    fn wrong_pages(&mut self) -> BTreeSet<PageId> {
        let file = self.file(FileKind::Pages);
        let disks: [&dyn Disk; 2] = [&self.device.disk, &self.witness.disk];
        let [ours, theirs] = disks.map(|disk| disk.length(file).expect("no faults"));
        let offsets = (0..ours.max(theirs)).step_by(PAGE_BYTES).filter(|&offset| {
            let [ours, theirs] = disks.map(|disk| format::read(disk, file, offset, PAGE_BYTES));
            ours[..] != theirs[..]
        });
        let wrong: BTreeSet<_> = offsets.map(page_at).collect();
        let damaged: BTreeSet<_> = self.damaged_blocks(file).into_iter().map(page_at).collect();
        for page in wrong.difference(&damaged) {
            let is_known = self.subject.pending().contains(page.0)
                || self.evidence.right_by_luck.contains(page)
                // Following a lost tail again writes older versions. The map that had it may yet come back.
                || self.evidence.beyond_lost_tail.contains(page);
            assert!(
                is_known,
                "lost data: the store itself left page {page} wrong"
            );
            self.totals.hit(Path::AuditedOutdatedPage);
        }
        // The ledger compares with an honest disk given the same writes. Where writes were undone,
        // that disk can be the wrong one: torn by a power cut, say, where this one came out whole.
        for page in damaged.difference(&wrong) {
            let is_lucky = self.evidence.undone.contains(page);
            assert!(is_lucky, "the ledger has the sound page {page}");
        }
        wrong
    }

    /// Where the retained records lie that the ring does not hold, oldest first.
    fn wrong_records(&self) -> Vec<Place> {
        let (file, size) = (self.file(FileKind::Log), self.swarm.config.log_bytes);
        let ring = format::read(&self.device.disk, file, 0, size as usize);
        let damaged = self.damaged_blocks(file);
        let is_wrong = |record: &&Record| {
            let (mut offset, mut rest) = (record.position().0 % size, &record.bytes()[..]);
            let mut is_wrong = false;
            while !rest.is_empty() {
                let block = offset - offset % BLOCK;
                let position = record.end().position.0 - rest.len() as u64;
                let is_built_on = (self.evidence.log_built_on).contains(&(position / BLOCK));
                let piece;
                (piece, rest) = rest.split_at(rest.len().min((block + BLOCK - offset) as usize));
                if !ring[offset as usize..].starts_with(piece) {
                    assert!(
                        damaged.contains(&block) || is_built_on,
                        "lost data: the store itself spoiled retained {record:?} at {offset}"
                    );
                    is_wrong = true;
                }
                offset = (block + BLOCK) % size;
            }
            is_wrong
        };
        let retained = self.subject.log_start()..self.subject.applied().position;
        let wrong = self.history.records(retained).iter().filter(is_wrong);
        wrong
            .map(|record| (file, record.position().0 % size))
            .collect()
    }

    /// Damage to the padding after a frame does not count.
    fn first_wrong_frame(&self, file: FileId, mut offset: u64, end: u64) -> Option<Place> {
        let (intended, disk) = (&self.device.intended, &self.device.disk);
        while offset < end {
            let length = format::length(&format::read(intended, file, offset, BLOCK_BYTES));
            let (meant, found) = (
                format::read(intended, file, offset, length),
                format::read(disk, file, offset, length),
            );
            let next = offset + meant.len() as u64;
            if meant[..length] != found[..length] {
                let mut built_on =
                    (self.device.map_built_on).range((file.kind, offset)..(file.kind, next));
                let is_explained = built_on.next().is_some()
                    || self
                        .damaged_blocks(file)
                        .range(offset..next)
                        .next()
                        .is_some();
                assert!(
                    is_explained,
                    "lost data: the store itself spoiled {file} at {offset}"
                );
                let rest = format::read(disk, file, offset, (end - offset) as usize);
                return Some((file, offset + format::chain_break(&meant, &rest) as u64));
            }
            offset = next;
        }
        None
    }
}
