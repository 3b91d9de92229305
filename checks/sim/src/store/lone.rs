//! What a crashed disk is worth alone, with no peer to ask.

use std::collections::BTreeSet;

use candor_disk::FileKind;
use candor_store::{Event, Interrupt, LogError, LogPoint, OpenMode, PageId, StoreError};

use super::Path;
use super::honest::Honest;
use super::queries::Query;
use super::world::World;

impl World {
    /// A clone of the disk holds one true prefix of its history, or reports damage. If the disk
    /// has told no lie, that prefix has all that was durable, and there is no damage.
    pub fn examine_lone_copy(&mut self) {
        let is_honest = !self.device.explains(FileKind::Pages);
        let outcome = match self.open_lone_copy() {
            Some((lone, end)) => self.read_lone_copy(lone, end, is_honest),
            None => Path::LoneCopyRefused,
        };
        self.totals.hit(outcome);
        self.totals
            .add(Path::LoneCopyOnHonestDisk, usize::from(is_honest));
    }

    /// The copy, leading, and where it found its log to end.
    fn open_lone_copy(&mut self) -> Option<(Honest, LogPoint)> {
        let (device, evidence) = (&self.device, &self.evidence);
        let disk = device.disk.inner().clone();
        let mut lone = match Honest::open(self.swarm.config, disk, OpenMode::Existing) {
            Ok(lone) => lone,
            Err(StoreError::Absent(_)) if device.explains(FileKind::Root) => return None,
            Err(StoreError::Damaged(bad)) if device.explains(bad.file.kind) => return None,
            Err(error) => panic!("false alarm: alone, {error}"),
        };
        lone.complaints = Some(Vec::new());
        let end = lone.store.end();
        self.history.model_at(end);
        evidence.check_survival(end.position, device);
        lone.settle();
        for complaint in lone.complaints.iter().flatten() {
            if let Event::Finding(finding) = complaint {
                evidence.found_at_start(finding, end.position, device);
            }
        }
        match lone.store.lead(self.history.fresh_epoch()) {
            Ok(()) => {}
            Err(LogError::LostTail { committed, .. }) if committed <= evidence.ever_told => {
                return None;
            }
            Err(LogError::NoRoom) if device.explains(FileKind::Log) => return None,
            Err(error) => panic!("false alarm: alone, {error}"),
        }
        lone.store.commit(lone.store.end().position);
        lone.settle();
        assert_eq!(lone.store.applied(), lone.store.end(), "hang: alone");
        Some((lone, end))
    }

    fn read_lone_copy(&self, mut lone: Honest, end: LogPoint, is_honest: bool) -> Path {
        let (model, shape) = (self.history.model_at(end), &self.swarm.shape);
        let mut unreadable = BTreeSet::new();
        for query in Query::sweep(model, shape) {
            match lone.run(|store, job| store.read(job, |pages| query.check(pages, model, shape))) {
                Ok(()) => {}
                Err(Interrupt::Damaged(page)) => _ = unreadable.insert(page),
                Err(other) => panic!("hang: alone, {query:?} was told: {other}"),
            }
        }
        lone.store.start_check();
        let report = lone.settle().into_iter().find_map(|event| match event {
            Event::Checked(report) => Some(report),
            _ => None,
        });
        let report = report.expect("hang: alone, the check never ends");
        let bad: BTreeSet<PageId> = report.bad_pages.iter().map(|fault| fault.page).collect();
        assert!(
            unreadable.is_subset(&bad),
            "missed damage: alone, of {unreadable:?}"
        );
        for finding in &report.findings {
            let is_justified = self.device.explains(finding.file.kind);
            assert!(is_justified, "false alarm: alone, {finding}");
        }
        for complaint in lone.complaints.iter().flatten() {
            let is_justified = match complaint {
                // A seeded copy lacks pages, and knows it.
                Event::Missing(page) => !is_honest || self.evidence.outdated.contains(page),
                Event::Fault(_) => !is_honest,
                other => matches!(other, Event::Finding(_)),
            };
            assert!(is_justified, "false alarm: alone, {complaint:?}");
        }
        match bad.is_empty() {
            true => Path::LoneCopyWhole,
            false => Path::LoneCopyWithBadPages,
        }
    }
}
