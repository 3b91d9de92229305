//! A node's staged copy as a `Disk`, for the node that restores it.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use candor_disk::{Buffer, DatabaseId, Disk, DiskError, FileId, Operation, SegmentName};
use candor_replica::NodeId;
use parking_lot::Mutex;

use super::staging::{MAX_PIECE_BYTES, Order, Outcome};
use super::{Ask, Told};
use crate::peers::Peers;
use crate::wire::{Question, Response};

const ORDER_TIMEOUT: Duration = Duration::from_secs(120);
const WRITES_IN_FLIGHT: usize = 8;

type Answer = Receiver<io::Result<Outcome>>;

/// A write returns before it is done. If it fails, a later call does, at the latest [`Self::seal`].
pub(super) struct RemoteDisk {
    peers: Arc<Peers>,
    node: NodeId,
    database: DatabaseId,
    attempt: u64,
    writes: Mutex<Vec<(Range<u64>, Answer)>>,
}

impl RemoteDisk {
    pub fn begin(
        peers: &Arc<Peers>,
        node: NodeId,
        database: DatabaseId,
        attempt: u64,
    ) -> io::Result<Self> {
        let disk = Self {
            peers: peers.clone(),
            node,
            database,
            attempt,
            writes: Mutex::default(),
        };
        disk.call(Order::Begin)?;
        Ok(disk)
    }

    /// The node saves `undone` first, unless that is empty.
    pub fn seal(&self, undone: &[u8]) -> io::Result<()> {
        for piece in undone.chunks(MAX_PIECE_BYTES) {
            self.call(Order::Undone(Bytes::copy_from_slice(piece)))?;
        }
        self.call(Order::Seal).map(drop)
    }

    fn send(&self, order: Order) -> Answer {
        let question = Question::Restore(self.database, Ask::Order(self.attempt, order));
        let (peers, node, (sender, answer)) = (self.peers.clone(), self.node, channel());
        self.peers.node.runtime.spawn(async move {
            let done = match tokio::time::timeout(ORDER_TIMEOUT, peers.ask(node, question)).await {
                Ok(Response::Restore(Told::Done(done))) => done,
                _ => Err("it does not answer".to_owned()),
            };
            _ = sender.send(done.map_err(|why| io::Error::other(format!("node {node}: {why}"))));
        });
        answer
    }

    /// After all earlier writes.
    fn call(&self, order: Order) -> io::Result<Outcome> {
        for (_, answer) in std::mem::take(&mut *self.writes.lock()) {
            wait(&answer)?;
        }
        wait(&self.send(order))
    }
}

fn wait(answer: &Answer) -> io::Result<Outcome> {
    answer.recv().map_err(io::Error::other)?
}

impl Disk for RemoteDisk {
    fn read(&self, file: FileId, mut offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        let failed = |error| DiskError::new(file, Operation::Read, error);
        let mut present = 0;
        for piece in into
            .iter_mut()
            .flat_map(|it| it.chunks_mut(MAX_PIECE_BYTES))
        {
            let read = (self.call(Order::Read(file.kind, offset, piece.len()))).map_err(failed)?;
            if read.bytes.len() != piece.len() {
                return Err(failed(ErrorKind::InvalidData.into()));
            }
            piece.copy_from_slice(&read.bytes);
            offset += piece.len() as u64;
            present += read.length as usize;
        }
        Ok(present)
    }

    fn write(&self, file: FileId, mut offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let failed = |error| DiskError::new(file, Operation::Write, error);
        let mut rest = Bytes::from(Vec::from_iter(from.iter().map(|it| &it[..])).concat());
        let mut writes = self.writes.lock();
        while !rest.is_empty() {
            let piece = rest.split_to(rest.len().min(MAX_PIECE_BYTES));
            let extent = offset..offset + piece.len() as u64;
            // Writes in flight may be done in any order.
            let overlaps = |it: &Range<u64>| it.start < extent.end && extent.start < it.end;
            while writes.len() >= WRITES_IN_FLIGHT || writes.iter().any(|it| overlaps(&it.0)) {
                wait(&writes.remove(0).1).map_err(failed)?;
            }
            let answer = self.send(Order::Write(file.kind, offset, piece));
            offset = extent.end;
            writes.push((extent, answer));
        }
        Ok(())
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        let synced = self.call(Order::Sync(file.kind)).map(drop);
        synced.map_err(|error| DiskError::new(file, Operation::Sync, error))
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        let length = self.call(Order::Length(file.kind)).map(|it| it.length);
        length.map_err(|error| DiskError::new(file, Operation::Read, error))
    }

    /// A restore writes none.
    fn segments(&self, _: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        Ok(Vec::new())
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        let unsupported = io::Error::from(ErrorKind::Unsupported);
        Err(DiskError::new(file, Operation::Write, unsupported))
    }
}
