//! Runs `mail`'s check of all its pages. The disks may lack any page at any time, so the simulation
//! keeps a copy of its own, made from the records that the active has committed.

use std::collections::BTreeMap;

use candor_mail::Leaks;
use candor_replica::Replica;
use candor_store::Record;
use candor_store::{Interrupt, LogPoint, PAYLOAD_BYTES, PageId, Payload, Position, ReadPages};
use candor_tree::{KeyRange, Tree};

/// Checking after every record would make a run several times slower. What breaks mostly stays so.
const RECORDS_BETWEEN_CHECKS: usize = 16;

pub(super) struct MailState {
    /// Every record that a copy has logged, by where it ends, each with the point before it.
    records: BTreeMap<Position, Vec<(Record, LogPoint)>>,
    /// The end of the empty record that a restore wrote, and the point before it.
    restored: Option<(LogPoint, LogPoint)>,
    pages: Pages,
    /// Where `pages` are in the log.
    point: LogPoint,
    unchecked_records: usize,
    leaks: Leaks,
    is_stopped: bool,
}

#[derive(Default)]
struct Pages(BTreeMap<PageId, Box<Payload>>);

impl ReadPages for Pages {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        Ok(self.0.get(&page).map_or(&[0; PAYLOAD_BYTES], |it| it))
    }

    fn prefetch(&mut self, _: PageId) {}
}

impl MailState {
    pub fn new() -> Self {
        Self {
            records: BTreeMap::new(),
            restored: None,
            pages: Pages::default(),
            point: LogPoint::GENESIS,
            unchecked_records: 0,
            leaks: Leaks::Forbidden,
            is_stopped: false,
        }
    }

    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    pub fn note_restored(&mut self, parent: LogPoint, end: LogPoint) {
        self.restored = Some((end, parent));
    }

    pub fn allow_leaks(&mut self) {
        self.leaks = Leaks::Allowed;
    }

    /// Called whenever the copy may have changed. Returns how often it checked.
    pub fn follow(&mut self, replica: &Replica) -> usize {
        if self.is_stopped {
            return 0;
        }
        let (store, applied) = (replica.store(), replica.store().applied());
        if store.end() != applied && self.find(store.end()).is_none() {
            let mut parent = applied;
            for record in store.recent_records(applied.position).into_iter().flatten() {
                if self.find(record.end()).is_none() {
                    let ending_here = self.records.entry(record.end().position).or_default();
                    ending_here.push((record.clone(), parent));
                }
                parent = record.end();
            }
        }
        let age = |point: LogPoint| (point.last.epoch, point.position);
        match replica.serving().is_some() && age(applied) > age(self.point) {
            true => self.advance_to(applied),
            false => 0,
        }
    }

    /// Oldest first.
    pub fn committed_log(&self) -> Vec<&Record> {
        let parent = |(_, parent): &&(Record, LogPoint)| self.find(*parent);
        let log = std::iter::successors(self.find(self.point), parent);
        let mut log = Vec::from_iter(log.map(|(record, _)| record));
        log.reverse();
        log
    }

    pub fn has_uploads(&mut self) -> bool {
        let mut drafts = Tree::DRAFTS.forward(KeyRange::all());
        !self.is_stopped
            && drafts
                .next(&mut self.pages)
                .is_ok_and(|first| first.is_some())
    }

    pub fn check(&mut self) {
        self.unchecked_records = 0;
        if let Err(broken) = candor_mail::check_invariants(&mut self.pages, self.leaks) {
            panic!(
                "broken invariant: mail: {broken}, after {}",
                self.point.last
            );
        }
    }

    /// After a forced activation the pages are not an earlier state of `end`, so they start afresh.
    fn advance_to(&mut self, end: LogPoint) -> usize {
        let (mut point, mut records) = (end, Vec::new());
        while point != self.point && point != LogPoint::GENESIS {
            let (record, parent) = self.find(point).expect("every record was seen");
            records.push(record.clone());
            point = *parent;
        }
        if point != self.point {
            self.pages = Pages::default();
        }
        let mut checks = 0;
        for record in records.iter().rev() {
            record.redo(&mut self.pages.0);
            (self.point, self.unchecked_records) = (record.end(), self.unchecked_records + 1);
            if self.unchecked_records == RECORDS_BETWEEN_CHECKS {
                self.check();
                checks += 1;
            }
        }
        checks
    }

    fn find(&self, end: LogPoint) -> Option<&(Record, LogPoint)> {
        let end = (self.restored.filter(|it| it.0 == end)).map_or(end, |it| it.1);
        let ending_here = self.records.get(&end.position)?;
        ending_here.iter().find(|(record, _)| record.end() == end)
    }
}
