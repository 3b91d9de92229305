//! One log a disk: the log writes of all copies that come together share one write and one sync.
//!
//! The copies' rings are never written. Their blocks lie in the shared file, and are found through
//! an index. That is kept in memory alone, so a node that restarts has lost its logs. Nor does
//! anything stop the shared file from overwriting blocks that a quiet copy still needs.

use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, Buffer, DatabaseId, Disk, DiskError, FileId, FileKind};
use candor_disk::{Outcome, Request};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Host;

const FILE: FileId = FileId {
    database: DatabaseId(u32::MAX),
    kind: FileKind::Log,
};
const BLOCK: u64 = BLOCK_BYTES as u64;

pub(crate) type Then = Box<dyn FnOnce(Result<Outcome, DiskError>) + Send>;

#[derive(Default)]
pub(crate) struct SharedLog(Mutex<State>);

#[derive(Default)]
struct State {
    waiting: Vec<Write>,
    is_writing: bool,
    next_offset: u64,
    /// For each block of each ring, its offset in the shared file.
    places: FxHashMap<DatabaseId, Vec<Option<u64>>>,
}

struct Write {
    database: DatabaseId,
    offset: u64,
    data: Vec<Arc<Buffer>>,
    then: Then,
}

impl Write {
    fn bytes(&self) -> u64 {
        self.data.iter().map(|buffer| buffer.len() as u64).sum()
    }
}

impl Host {
    pub(crate) fn submit_io(&self, request: Request, then: Then) {
        match request {
            Request::Write {
                file, offset, data, ..
            } if file.kind == FileKind::Log => {
                let mut state = self.0.shared_log.0.lock();
                state.waiting.push(Write {
                    database: file.database,
                    offset,
                    data,
                    then,
                });
                if !std::mem::replace(&mut state.is_writing, true) {
                    self.write_shared_log_soon();
                }
            }
            Request::Read {
                file,
                offset,
                pieces: 1,
                piece_bytes,
            } if file.kind == FileKind::Log => {
                let host = self.clone();
                (self.0.runtime)
                    .spawn_blocking(move || then(host.read_ring(file, offset, piece_bytes)));
            }
            request => self.0.disk.submit(request, then),
        }
    }

    /// In a task of its own, so that the copies that are being driven now get in.
    fn write_shared_log_soon(&self) {
        let host = self.clone();
        self.0.runtime.spawn(async move { host.write_shared_log() });
    }

    fn write_shared_log(&self) {
        let mut state = self.0.shared_log.0.lock();
        let writes = std::mem::take(&mut state.waiting);
        let bytes: u64 = writes.iter().map(Write::bytes).sum();
        if state.next_offset + bytes > self.layout().log_bytes * self.0.copies.len() as u64 {
            state.next_offset = 0;
        }
        let offset = state.next_offset;
        state.next_offset += bytes;
        drop(state);
        let request = Request::Write {
            file: FILE,
            offset,
            data: writes.iter().flat_map(|it| it.data.clone()).collect(),
            sync: true,
        };
        let host = self.clone();
        (self.0.disk).submit(request, move |result| {
            host.shared_log_written(offset, writes, result.err());
        });
    }

    fn shared_log_written(&self, mut place: u64, writes: Vec<Write>, error: Option<DiskError>) {
        let blocks = (self.layout().log_bytes / BLOCK) as usize;
        let mut state = self.0.shared_log.0.lock();
        for write in &writes {
            let places = (state.places.entry(write.database)).or_insert_with(|| vec![None; blocks]);
            for block in write.offset / BLOCK..(write.offset + write.bytes()) / BLOCK {
                places[block as usize] = Some(place);
                place += BLOCK;
            }
        }
        state.is_writing = !state.waiting.is_empty();
        if state.is_writing {
            self.write_shared_log_soon();
        }
        drop(state);
        for write in writes {
            (write.then)(error.clone().map_or(Ok(Outcome::Done), Err));
        }
    }

    fn read_ring(&self, file: FileId, offset: u64, bytes: usize) -> Result<Outcome, DiskError> {
        let disk: &dyn Disk = &*self.0.disk.disk;
        let mut buffer = Buffer::zeroed(bytes);
        for (into, block) in buffer.chunks_exact_mut(BLOCK_BYTES).zip(offset / BLOCK..) {
            let state = self.0.shared_log.0.lock();
            let place =
                (state.places.get(&file.database)).and_then(|it| *it.get(block as usize)?);
            drop(state);
            // What was written when the copy was created lies in its own ring.
            let (file, offset) = place.map_or((file, block * BLOCK), |place| (FILE, place));
            into.copy_from_slice(&disk.read_new(file, offset, 1, BLOCK_BYTES)?.0[0]);
        }
        Ok(Outcome::Read {
            present: buffer.len(),
            pieces: vec![buffer],
        })
    }
}
