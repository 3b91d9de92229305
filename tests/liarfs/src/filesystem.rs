//! The kernel's requests, turned into calls of the disk. Permissions and links are left out.

use std::ffi::{OsStr, OsString};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    SecurityContext, SetAttr, WriteFlags,
};
use rustix::fs::OFlags;

use crate::disk::Disk;
use crate::gate::Gate;
use crate::rules::Fault;

// The kernel may cache neither names nor bytes, or it would hide the lies.
const NO_CACHING: &Duration = &Duration::ZERO;
const DIRECT: FopenFlags = FopenFlags::FOPEN_DIRECT_IO
    .union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES)
    .union(FopenFlags::FOPEN_NOFLUSH);

pub struct LiarFs {
    pub gate: Arc<Gate>,
    pub buffered: bool,
}

impl LiarFs {
    fn caching(&self, flags: OpenFlags) -> Result<FopenFlags, Errno> {
        let wants_direct = OFlags::from_bits_retain(flags.0 as u32).contains(OFlags::DIRECT);
        match (self.buffered, wants_direct) {
            (false, _) => Ok(DIRECT),
            (true, false) => Ok(FopenFlags::FOPEN_KEEP_CACHE),
            (true, true) => Err(Errno::EINVAL),
        }
    }

    fn at_once<T>(&self, work: impl FnOnce(&mut Disk) -> io::Result<T>) -> Result<T, Errno> {
        self.gate.at_once(|disk| if_powered(disk, work))
    }

    /// For a request that has to reach the disk, and so may be held back.
    fn submit<T>(
        &self,
        number: INodeNo,
        syncs: bool,
        work: impl FnOnce(&mut Disk) -> io::Result<T> + Send + 'static,
        answer: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        (self.gate).submit(number, syncs, |disk| answer(if_powered(disk, work)));
    }

    fn make(
        &self,
        parent: INodeNo,
        name: &OsStr,
        folder: bool,
        answer: impl FnOnce(Result<FileAttr, Errno>) + Send + 'static,
    ) {
        let name = name.to_owned();
        let work = move |disk: &mut Disk| {
            let path = path_of(disk, parent, &name)?;
            disk.claim_space(&path)?;
            let number = disk.tree.create(&path, folder)?;
            attributes(disk, number)
        };
        self.submit(parent, false, work, answer);
    }
}

fn if_powered<T>(
    disk: &mut Disk,
    work: impl FnOnce(&mut Disk) -> io::Result<T>,
) -> Result<T, Errno> {
    if disk.powered {
        Ok(work(disk)?)
    } else {
        Err(Errno::EIO)
    }
}

fn path_of(disk: &mut Disk, parent: INodeNo, name: &OsStr) -> io::Result<PathBuf> {
    Ok(disk.tree.inode(parent)?.path.join(name))
}

fn attributes(disk: &mut Disk, number: INodeNo) -> io::Result<FileAttr> {
    let backing = disk.tree.backing.clone();
    let inode = disk.tree.inode(number)?;
    let (kind, metadata) = match &inode.file {
        Some(file) => (FileType::RegularFile, file.backing.metadata()?),
        None => (FileType::Directory, backing.join(&inode.path).metadata()?),
    };
    let time = metadata.modified()?;
    Ok(FileAttr {
        ino: number,
        size: metadata.len(),
        blocks: metadata.blocks(),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind,
        perm: (metadata.mode() & 0o777) as u16,
        nlink: 1,
        uid: metadata.uid(),
        gid: metadata.gid(),
        rdev: 0,
        blksize: 4096,
        flags: 0,
    })
}

fn entries(disk: &mut Disk, folder: INodeNo) -> io::Result<Vec<(OsString, FileAttr)>> {
    let path = disk.tree.inode(folder)?.path.clone();
    let mut entries = Vec::new();
    for entry in fs::read_dir(disk.tree.backing.join(&path))? {
        let name = entry?.file_name();
        let number = disk.tree.look_up(&path.join(&name))?;
        entries.push((name, attributes(disk, number)?));
    }
    entries.sort_by_key(|(_, attributes)| attributes.ino.0);
    Ok(entries)
}

fn done(reply: ReplyEmpty) -> impl FnOnce(Result<(), Errno>) {
    |result| match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error),
    }
}

fn found(reply: ReplyEntry) -> impl FnOnce(Result<FileAttr, Errno>) {
    |result| match result {
        Ok(attributes) => reply.entry(NO_CACHING, &attributes, Generation(0)),
        Err(error) => reply.error(error),
    }
}

fn described(reply: ReplyAttr) -> impl FnOnce(Result<FileAttr, Errno>) {
    |result| match result {
        Ok(attributes) => reply.attr(NO_CACHING, &attributes),
        Err(error) => reply.error(error),
    }
}

impl Filesystem for LiarFs {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        found(reply)(self.at_once(|disk| {
            let path = path_of(disk, parent, name)?;
            let number = disk.tree.look_up(&path)?;
            attributes(disk, number)
        }));
    }

    fn forget(&self, _: &Request, number: INodeNo, _: u64) {
        self.gate.at_once(|disk| disk.tree.forget(number));
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        described(reply)(self.at_once(|disk| attributes(disk, number)));
    }

    fn setattr(
        &self,
        _: &Request,
        number: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let work = move |disk: &mut Disk| {
            if let Some(length) = changes.size {
                disk.tree.file(number)?.1.resize(length)?;
            }
            attributes(disk, number)
        };
        self.submit(number, false, work, described(reply));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(parent, name, true, found(reply));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let caching = match self.caching(flags) {
            Ok(caching) => caching,
            Err(error) => return reply.error(error),
        };
        self.make(parent, name, false, move |result| match result {
            Ok(file) => reply.created(NO_CACHING, &file, Generation(0), FileHandle(0), caching),
            Err(error) => reply.error(error),
        });
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_owned();
        let work = move |disk: &mut Disk| {
            let path = path_of(disk, parent, &name)?;
            disk.tree.remove(&path)
        };
        self.submit(parent, false, work, done(reply));
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !flags.is_empty() {
            return reply.error(Errno::EINVAL);
        }
        let (name, new_name) = (name.to_owned(), new_name.to_owned());
        let work = move |disk: &mut Disk| {
            let from = path_of(disk, parent, &name)?;
            let to = path_of(disk, new_parent, &new_name)?;
            disk.tree.rename(&from, &to)
        };
        self.submit(parent, false, work, done(reply));
    }

    fn open(&self, _: &Request, _: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        match self.caching(flags) {
            Ok(caching) => reply.opened(FileHandle(0), caching),
            Err(error) => reply.error(error),
        }
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let work = move |disk: &mut Disk| disk.read(number, offset, length as usize);
        self.submit(number, false, work, |result| match result {
            Ok(bytes) => reply.data(&bytes),
            Err(error) => reply.error(error),
        });
    }

    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        // With direct I/O the kernel sends no sync of its own after such a write.
        let syncs = OFlags::from_bits_retain(flags.0 as u32).intersects(OFlags::SYNC);
        let (length, bytes) = (bytes.len() as u32, bytes.to_vec());
        let work = move |disk: &mut Disk| {
            disk.write(number, offset, bytes)?;
            if syncs { disk.sync(number) } else { Ok(()) }
        };
        self.submit(number, syncs, work, move |result| match result {
            Ok(()) => reply.written(length),
            Err(error) => reply.error(error),
        });
    }

    fn fallocate(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !FallocateFlags::FALLOC_FL_KEEP_SIZE.contains(mode) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let bytes = offset..offset + length;
        let work = move |disk: &mut Disk| disk.allocate(number, bytes, mode.is_empty());
        self.submit(number, false, work, done(reply));
    }

    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.submit(number, true, move |disk| disk.sync(number), done(reply));
    }

    fn fsyncdir(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.submit(number, true, move |disk| disk.sync(number), done(reply));
    }

    fn readdir(
        &self,
        _: &Request,
        folder: INodeNo,
        _: FileHandle,
        after: u64,
        mut reply: ReplyDirectory,
    ) {
        let entries = match self.at_once(|disk| entries(disk, folder)) {
            Ok(entries) => entries,
            Err(error) => return reply.error(error),
        };
        // Inode numbers serve as positions, which stay right while entries are removed.
        for (name, entry) in entries.iter().filter(|(_, entry)| entry.ino.0 > after) {
            if reply.add(entry.ino, entry.ino.0, entry.kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let result = self.at_once(|disk| {
            let full = disk.rules.has(Fault::Full) || disk.rules.has(Fault::FullOnOverwrite);
            Ok((rustix::fs::statvfs(&disk.tree.backing)?, full))
        });
        match result {
            Ok((real, full)) => {
                let free = if full { 0 } else { real.f_bavail };
                let (files, free_files, block) = (real.f_files, real.f_ffree, real.f_frsize as u32);
                reply.statfs(
                    real.f_blocks,
                    free,
                    free,
                    files,
                    free_files,
                    block,
                    255,
                    block,
                );
            }
            Err(error) => reply.error(error),
        }
    }
}
