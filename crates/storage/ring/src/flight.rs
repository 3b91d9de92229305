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
}

impl Flight {
    pub fn new(shortcut: Shortcut, request: Request) -> Self {
        Self {
            shortcut,
            request,
            pieces: Vec::new(),
            slices: Vec::new(),
        }
    }

    /// The entry points into this flight's heap memory. Call it once.
    pub fn entry(&mut self, omits_syncs: bool, priority: u16) -> squeue::Entry {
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
                opcode::Readv::new(file, self.slices.as_ptr().cast(), self.slices.len() as u32)
                    .offset(offset)
                    .rw_flags(flags.bits() as _)
                    .build()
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
                opcode::Writev::new(file, self.slices.as_ptr().cast(), self.slices.len() as u32)
                    .ioprio(priority)
                    .offset(offset)
                    .rw_flags(flags.bits() as _)
                    .build()
            }
            _ => {
                unreachable!("only reads and writes have shortcuts")
            }
        }
    }

    /// `result` is a count of bytes, or a negated error number.
    pub fn land(self, result: i32) -> Ending {
        let transferred =
            usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result));
        match (self.shortcut).conclude(&self.request, transferred, self.pieces) {
            Some(result) => Ending::Done(result),
            None => Ending::Declined(self.request),
        }
    }
}
