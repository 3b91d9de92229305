//! Opens what is in a Maildir, and nothing else.
//!
//! The command has the operator's rights, and the Maildir's user may have put anything in it. So each
//! name is opened from its directory's descriptor, no link of the user's is followed, and what the
//! Maildir's owner could not read is refused.

use std::borrow::Cow;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use candor_text::Text;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat};
use rustix::fs::{fstat, openat, readlinkat, statat};
use rustix::io::Errno;

use crate::{Error, MAX_MESSAGE_BYTES, Result};

/// As many as the kernel follows.
const MAX_LINKS: usize = 40;
const IS_LINK: &str = "it is a symbolic link, which could lead to another's files. \
    Put what it leads to in its place, or migrate this account over IMAP";
const IS_FOREIGN: &str = "it is private to another user than the Maildir's owner. \
    If it belongs here, chown it, or migrate this account over IMAP";
/// In a name, a byte that is not UTF-8 stands as this private character plus its value.
const FIRST_STRAY_BYTE: char = '\u{10ff00}';

pub(crate) struct Directory {
    descriptor: OwnedFd,
    /// Only for messages.
    pub path: PathBuf,
    /// Of the whole Maildir.
    owner: u32,
}

pub(super) fn kind(stat: &Stat) -> FileType {
    FileType::from_raw_mode(stat.st_mode)
}

pub(crate) fn is_stray_byte(character: char) -> bool {
    character >= FIRST_STRAY_BYTE
}

fn text_of(name: &[u8]) -> String {
    let stray = |&byte: &u8| char::from_u32(u32::from(FIRST_STRAY_BYTE) + u32::from(byte));
    let mut text = String::with_capacity(name.len());
    for chunk in name.utf8_chunks() {
        for character in chunk.valid().chars() {
            match is_stray_byte(character) {
                true => text.extend(character.to_string().as_bytes().iter().filter_map(stray)),
                false => text.push(character),
            }
        }
        text.extend(chunk.invalid().iter().filter_map(stray));
    }
    text
}

fn bytes_of(name: &str) -> Cow<'_, [u8]> {
    if name.is_ascii() {
        return name.as_bytes().into();
    }
    let bytes = |it: char| match is_stray_byte(it) {
        true => vec![it as u8],
        false => it.to_string().into_bytes(),
    };
    name.chars().flat_map(bytes).collect()
}

impl Directory {
    /// On the way, it follows only the links of root and of the operator.
    pub fn root(path: &Path) -> Result<Self> {
        let step = |from: &OwnedFd, name: &OsStr| {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            openat(from, name, flags, Mode::empty())
        };
        let open = || {
            let mut here = openat(CWD, ".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let (mut rest, mut links) = (Vec::from_iter(path.iter().rev().map(OsStr::to_owned)), 0);
            while let Some(name) = rest.pop() {
                let next = step(&here, &name)?;
                let stat = fstat(&next)?;
                if kind(&stat) != FileType::Symlink {
                    here = next;
                    continue;
                }
                links += 1;
                let trusted = [0, rustix::process::geteuid().as_raw()];
                if links > MAX_LINKS || !trusted.contains(&stat.st_uid) {
                    let why = format!("{name:?} is a user's symbolic link; give the real path");
                    return Err(io::Error::other(why));
                }
                let target = readlinkat(&next, "", Vec::new())?;
                let target = Path::new(OsStr::from_bytes(target.as_bytes()));
                rest.extend(target.iter().rev().map(OsStr::to_owned));
            }
            Ok(Self {
                owner: fstat(&here)?.st_uid,
                descriptor: openat(
                    &here,
                    ".",
                    OFlags::DIRECTORY | OFlags::CLOEXEC,
                    Mode::empty(),
                )?,
                path: path.to_owned(),
            })
        };
        open().map_err(Error::file::<io::Error>(path))
    }

    /// `place` is names with slashes between. An empty one is this directory again.
    pub fn descend(&self, place: &str) -> Result<Self> {
        let mut here = self.require(".")?;
        here.path.clone_from(&self.path);
        for name in place.split('/').filter(|it| !it.is_empty()) {
            here = here.require(name)?;
        }
        Ok(here)
    }

    fn require(&self, name: &str) -> Result<Self> {
        (self.child(name)?).ok_or_else(|| Error::file(self.path.join(name))("it is gone"))
    }

    /// `None` only if nothing has that name.
    pub fn child(&self, name: &str) -> Result<Option<Self>> {
        let opened = self.open(name, FileType::Directory)?;
        Ok(opened.map(|(descriptor, _)| Self {
            descriptor,
            path: self.path.join(name),
            owner: self.owner,
        }))
    }

    pub fn names(&self) -> Result<Vec<String>> {
        let list = || {
            let mut names = Vec::new();
            for entry in Dir::read_from(&self.descriptor)? {
                match entry?.file_name().to_bytes() {
                    b"." | b".." => {}
                    name => names.push(text_of(name)),
                }
            }
            io::Result::Ok(names)
        };
        list().map_err(Error::file(&self.path))
    }

    /// The names of the directories in it, and how many other entries it has. A link counts as a file.
    pub fn directories_and_file_count(&self) -> Result<(Vec<String>, usize)> {
        let (mut directories, mut files) = (Vec::new(), 0);
        for entry in Dir::read_from(&self.descriptor).map_err(Error::file(&self.path))? {
            let entry = entry.map_err(Error::file(&self.path))?;
            let name = || text_of(entry.file_name().to_bytes());
            let found = match entry.file_type() {
                FileType::Unknown => self.stat(&name())?.as_ref().map(kind),
                told => Some(told),
            };
            match found {
                Some(FileType::Directory) => directories.push(name()),
                _ => files += 1,
            }
        }
        directories.retain(|it| it != "." && it != "..");
        Ok((directories, files))
    }

    /// Of a link itself.
    pub fn stat(&self, name: &str) -> Result<Option<Stat>> {
        match statat(
            &self.descriptor,
            &*bytes_of(name),
            AtFlags::SYMLINK_NOFOLLOW,
        ) {
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(Error::file(self.path.join(name))(error)),
            Ok(stat) => Ok(Some(stat)),
        }
    }

    /// `None` unless it is a symbolic link.
    pub fn link_target(&self, name: &str) -> Result<Option<PathBuf>> {
        match readlinkat(&self.descriptor, &*bytes_of(name), Vec::new()) {
            Ok(target) => Ok(Some(OsStr::from_bytes(target.as_bytes()).into())),
            Err(Errno::NOENT | Errno::INVAL) => Ok(None),
            Err(error) => Err(Error::file(self.path.join(name))(error)),
        }
    }

    /// False only if it is certainly no directory, nor a link to one, such as `.dovecot.sieve`.
    pub fn may_be_directory(&self, name: &str) -> bool {
        match statat(&self.descriptor, &*bytes_of(name), AtFlags::empty()) {
            Ok(stat) => kind(&stat) == FileType::Directory,
            // Dovecot's lock files come and go.
            Err(_) => !matches!(self.stat(name), Ok(None)),
        }
    }

    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some((descriptor, stat)) = self.open(name, FileType::RegularFile)? else {
            return Ok(None);
        };
        if stat.st_size as u64 > MAX_MESSAGE_BYTES {
            return Err(Error::file(self.path.join(name))("it has over 1 GiB"));
        }
        let mut bytes = Vec::with_capacity(stat.st_size as usize);
        let mut file = File::from(descriptor).take(MAX_MESSAGE_BYTES);
        (file.read_to_end(&mut bytes)).map_err(Error::file(self.path.join(name)))?;
        Ok(Some(bytes))
    }

    pub fn read_text(&self, name: &str) -> Result<Option<String>> {
        let text = (self.read(name)?).map(|bytes| Text::decode(&bytes).checked());
        text.transpose().map_err(Error::file(self.path.join(name)))
    }

    fn open(&self, name: &str, wanted: FileType) -> Result<Option<(OwnedFd, Stat)>> {
        let refuse = |why: &dyn ToString| Error::file(self.path.join(name))(why.to_string());
        // A pipe must not make it wait.
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let descriptor = match openat(&self.descriptor, &*bytes_of(name), flags, Mode::empty()) {
            Err(Errno::NOENT) => return Ok(None),
            Err(Errno::LOOP) => return Err(refuse(&IS_LINK)),
            opened => opened.map_err(|error| refuse(&error))?,
        };
        let stat = fstat(&descriptor).map_err(|error| refuse(&error))?;
        let is_public = Mode::from_raw_mode(stat.st_mode).contains(Mode::ROTH);
        match kind(&stat) == wanted {
            false if wanted == FileType::Directory => Err(refuse(&"it is no directory")),
            false => Err(refuse(&"it is no plain file")),
            // A hard link looks like any file.
            true if stat.st_uid != self.owner && !is_public => Err(refuse(&IS_FOREIGN)),
            true => Ok(Some((descriptor, stat))),
        }
    }
}
