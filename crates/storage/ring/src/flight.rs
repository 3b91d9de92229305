//! One request that is with the kernel, and all the memory that it uses.

use std::ffi::c_void;
use std::io;
use std::os::fd::{AsFd, AsRawFd};

use candor_disk::{Buffer, Request, Shortcut};
use io_uring::types::Fd;
use io_uring::{opcode, squeue};
use rustix::io::ReadWriteFlags;

use crate::Ending;

/// The kernel's `iovec`.
#[repr(C)]
struct Slice {
    start: *const c_void,
    bytes: usize,
}

pub(crate) struct Flight {
    shortcut: Shortcut,
    /// Holds the buffers of a write, which cannot change while they are shared.
    request: Request,
    /// The buffers of a read.
    pieces: Vec<Buffer>,
    slices: Vec<Slice>,
    /// Those of the entries that have ended: a count of bytes, or a negated error number.
    result: Option<i32>,
    twin_result: Option<i32>,
}

impl Flight {
    pub fn new(shortcut: Shortcut, request: Request) -> Self {
        Self {
            shortcut,
            request,
            pieces: Vec::new(),
            slices: Vec::new(),
            result: None,
            twin_result: None,
        }
    }

    /// The entries for the file and for its twin point into this flight's heap memory. Call it once.
    pub fn entries(
        &mut self,
        omits_syncs: bool,
        priority: u16,
    ) -> (squeue::Entry, Option<squeue::Entry>) {
        let file = Fd(self.shortcut.as_fd().as_raw_fd());
        // What would have to wait is declined. The kernel would give it to threads of its own,
        // where a checkpoint could take them all from the log.
        let mut flags = ReadWriteFlags::NOWAIT;
        match self.request {
            Request::Read {
                offset,
                pieces,
                piece_bytes,
                ..
            } => {
                self.pieces = (0..pieces)
                    .map(|_| Buffer::to_overwrite(piece_bytes))
                    .collect();
                let slices = self.pieces.iter_mut().map(|piece| Slice {
                    bytes: piece.len(),
                    start: piece.as_mut_ptr().cast(),
                });
                self.slices = slices.collect();
                let read =
                    opcode::Readv::new(file, self.slices.as_ptr().cast(), self.slices.len() as u32)
                        .offset(offset)
                        .rw_flags(flags.bits() as _)
                        .build();
                (read, None)
            }
            Request::Write {
                offset,
                ref data,
                sync,
                ..
            } => {
                flags.set(ReadWriteFlags::DSYNC, sync && !omits_syncs);
                let slices = data.iter().map(|buffer| Slice {
                    bytes: buffer.len(),
                    start: buffer.as_ptr().cast(),
                });
                self.slices = slices.collect();
                let write = |file| {
                    opcode::Writev::new(file, self.slices.as_ptr().cast(), self.slices.len() as u32)
                        .ioprio(priority)
                        .offset(offset)
                        .rw_flags(flags.bits() as _)
                        .build()
                };
                let twin = self.shortcut.twin().map(|it| Fd(it.as_raw_fd()));
                (write(file), twin.map(write))
            }
            _ => {
                unreachable!("only reads and writes have shortcuts")
            }
        }
    }

    /// Returns whether all of its entries have ended now.
    pub fn note_end(&mut self, is_of_twin: bool, result: i32) -> bool {
        match is_of_twin {
            true => self.twin_result = Some(result),
            false => self.result = Some(result),
        }
        self.result.is_some() && self.twin_result.is_some() == self.shortcut.twin().is_some()
    }

    pub fn land(self) -> Ending {
        let result = self.result.expect("it has ended");
        // A twin's failure counts as a short write, so a thread does both writes again.
        let result = (self.twin_result).map_or(result, |it| result.min(it.max(0)));
        let transferred =
            usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result));
        match (self.shortcut).conclude(&self.request, transferred, self.pieces) {
            Some(result) => Ending::Done(result),
            None => Ending::Declined(self.request),
        }
    }
}
