//! Everything that a store wants from the world, and the I/O that it is still waiting for.

use std::collections::VecDeque;

use candor_disk::{Buffer, DiskError, FileId, Operation, Outcome, Request};
use rustc_hash::FxHashMap;

use crate::pager::Purpose;
use crate::routine::Routine;
use crate::store::Finished;
use crate::{CheckReport, Finding, IoId, JobId, PageFault, PageId, Position, ReadId, Record};
use crate::{SegmentOutcome, StoreError};

#[derive(Debug)]
pub enum Event {
    /// Run the request, and pass its result to `Store::complete`. Requests may run in any order.
    Io(IoId, Request),
    /// An interrupted job is worth running again.
    Ready(JobId),
    LogRead(ReadId, Result<Vec<Record>, Finding>),
    /// The disk lied about a page. Unless `Repaired` follows at once, the page is pending.
    Fault(PageFault),
    /// A page that was expected to be out of date, after seeding or an earlier fault, is.
    Missing(PageId),
    /// A faulty page was written anew before its contents were found. `Repaired` follows.
    Overwritten(PageId),
    /// A good image of a faulty or missing page is on its way to the disk.
    Repaired(PageId),
    /// Damage to the log, the map or the root, which the copy can run in spite of.
    Finding(Finding),
    /// The checkpoint with this number is durable.
    Checkpointed(u64),
    Checked(CheckReport),
    /// Any faults among the pages have been reported.
    Inspected(ReadId),
    /// Patches, still to be offered to the store.
    Rebuilt(ReadId, Vec<(PageId, Buffer)>),
    LogMended,
    Segment(SegmentOutcome),
    /// The copy has stopped for good. Open it again once its requests have ended.
    Failed(StoreError),
}

/// What to do with a request's result.
pub(crate) enum Then {
    PagesRead {
        first: PageId,
        count: u32,
        purpose: Purpose,
    },
    PagesWritten {
        first: PageId,
        count: u32,
    },
    LogBlockRead(Position),
    LogWritten,
    TwinWritten,
    RepairsSynced,
    Resume(Routine<Finished>),
}

struct InFlight {
    then: Then,
    /// A write, kept so that it can be tried again.
    write: Option<Request>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    events: VecDeque<Event>,
    in_flight: FxHashMap<IoId, InFlight>,
    next_id: u64,
    /// Writes that the disk refused. To their owners they are still in flight.
    refused: Vec<InFlight>,
    /// The last refusal, until the file that was written takes a write again. The error itself may
    /// name another: a controller reports a failure whenever it meets one.
    refusal: Option<(FileId, DiskError)>,
}

impl Outbox {
    pub fn push(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn pop(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn submit(&mut self, request: Request, then: Then) {
        self.next_id += 1;
        let id = IoId(self.next_id);
        // A segment or twin that the disk refuses is given up whole, so that it frees its room.
        let is_retried =
            matches!(request, Request::Write { file, .. } if !file.kind.is_expendable());
        let write = is_retried.then(|| request.clone());
        self.in_flight.insert(id, InFlight { then, write });
        self.push(Event::Io(id, request));
    }

    /// Says what to do with a result, unless it is a refused write, which waits for a retry.
    ///
    /// Writing the same bytes again is safe. Syncing again is not: the kernel may have thrown
    /// the data away, so a failed sync is passed on, and stops the copy.
    pub fn complete(&mut self, id: IoId, result: &Result<Outcome, DiskError>) -> Option<Then> {
        let request = self.in_flight.remove(&id)?;
        match (&request.write, result) {
            (Some(write), Err(error)) if error.operation != Operation::Sync => {
                self.refusal = Some((write.file(), error.clone()));
                self.refused.push(request);
                return None;
            }
            (Some(write), Ok(_)) if self.refused.is_empty() => {
                self.refusal.take_if(|(file, _)| *file == write.file());
            }
            _ => {}
        }
        Some(request.then)
    }

    pub fn retry_refused(&mut self) {
        for InFlight { then, write } in std::mem::take(&mut self.refused) {
            self.submit(write.expect("only writes are refused"), then);
        }
    }

    pub fn refusal(&self) -> Option<&DiskError> {
        self.refusal.as_ref().map(|(_, error)| error)
    }

    /// No request is with the driver. Refused writes may be waiting.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn is_drained(&self) -> bool {
        self.is_idle() && self.refused.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use candor_disk::{Cause, DatabaseId, FileKind, MemoryDisk};

    use super::*;

    #[test]
    fn a_refusal_ends_with_its_retry_even_if_it_named_another_file() {
        let file = |database| FileId {
            database: DatabaseId(database),
            kind: FileKind::Log,
        };
        let write = Request::Write {
            file: file(0),
            offset: 0,
            data: vec![Buffer::zeroed(1).into()],
            sync: false,
        };
        let mut out = Outbox::default();
        out.submit(write.clone(), Then::LogWritten);
        let error = DiskError {
            file: file(1),
            operation: Operation::Write,
            cause: Cause::Device,
        };
        out.complete(IoId(1), &Err(error));
        assert!(out.refusal().is_some());
        out.retry_refused();
        out.complete(IoId(2), &write.run(&MemoryDisk::new()));
        assert_eq!(out.refusal(), None);
    }
}
