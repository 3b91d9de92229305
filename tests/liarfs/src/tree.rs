//! Names and inode numbers, and the changes of names that no sync of their folder has made safe.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek};
use std::path::{Path, PathBuf};

use fuser::INodeNo;
use rand::RngExt;

use crate::file::{CachedFile, Survivors};
use crate::rules::{Dice, Files};

pub struct Inode {
    /// Below the backing folder. A removed file keeps its last one.
    pub path: PathBuf,
    /// A folder has none.
    pub file: Option<CachedFile>,
}

enum Undo {
    Remove,
    MakeFolder,
    Restore(File),
    MoveTo(PathBuf),
}

pub struct Tree {
    pub backing: PathBuf,
    inodes: BTreeMap<u64, Inode>,
    numbers: HashMap<PathBuf, u64>,
    last_number: u64,
    unsynced: Vec<(PathBuf, Undo)>,
}

impl Tree {
    pub fn new(backing: PathBuf) -> Self {
        let mut tree = Self {
            backing,
            inodes: BTreeMap::new(),
            numbers: HashMap::new(),
            last_number: INodeNo::ROOT.0,
            unsynced: Vec::new(),
        };
        tree.start_over();
        tree
    }

    /// Lets go of the backing files, which may then be replaced. No number is used twice.
    fn start_over(&mut self) {
        let (path, number) = (PathBuf::new(), INodeNo::ROOT.0);
        self.numbers = HashMap::from([(path.clone(), number)]);
        self.inodes = BTreeMap::from([(number, Inode { path, file: None })]);
    }

    pub fn inode(&mut self, number: INodeNo) -> io::Result<&mut Inode> {
        (self.inodes.get_mut(&number.0)).ok_or_else(|| rustix::io::Errno::STALE.into())
    }

    pub fn file(&mut self, number: INodeNo) -> io::Result<(&Path, &mut CachedFile)> {
        let Inode { path, file } = self.inode(number)?;
        Ok((path, file.as_mut().ok_or(ErrorKind::IsADirectory)?))
    }

    /// The files that have been used since the power came on, in a fixed order.
    pub fn files(&self, pattern: Option<&Files>) -> Vec<INodeNo> {
        let wanted = |inode: &Inode| pattern.is_none_or(|files| files.include(&inode.path));
        (self.inodes.iter())
            .filter(|(_, inode)| inode.file.is_some() && wanted(inode))
            .map(|(&number, _)| INodeNo(number))
            .collect()
    }

    pub fn look_up(&mut self, path: &Path) -> io::Result<INodeNo> {
        if let Some(&number) = self.numbers.get(path) {
            return Ok(INodeNo(number));
        }
        let real = self.backing.join(path);
        let file = if fs::metadata(&real)?.is_dir() {
            None
        } else {
            let backing = File::options().read(true).write(true).open(real)?;
            Some(CachedFile::new(backing))
        };
        self.last_number += 1;
        let path = path.to_owned();
        self.numbers.insert(path.clone(), self.last_number);
        self.inodes.insert(self.last_number, Inode { path, file });
        Ok(INodeNo(self.last_number))
    }

    /// A file that still has a name stays, since it may have unsynced changes.
    pub fn forget(&mut self, number: INodeNo) {
        let named = |inode: &Inode| self.numbers.get(&inode.path) == Some(&number.0);
        if !self.inodes.get(&number.0).is_some_and(named) {
            self.inodes.remove(&number.0);
        }
    }

    pub fn create(&mut self, path: &Path, folder: bool) -> io::Result<INodeNo> {
        let real = self.backing.join(path);
        if folder {
            fs::create_dir(real)?;
        } else {
            File::create_new(real)?;
        }
        self.unsynced.push((path.to_owned(), Undo::Remove));
        self.look_up(path)
    }

    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        let real = self.backing.join(path);
        let undo = if real.is_dir() {
            fs::remove_dir(real)?;
            Undo::MakeFolder
        } else {
            let file = File::open(&real)?;
            fs::remove_file(real)?;
            Undo::Restore(file)
        };
        self.numbers.remove(path);
        self.unsynced.push((path.to_owned(), undo));
        Ok(())
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let target = self.backing.join(to);
        let replaced = target.is_file().then(|| File::open(&target)).transpose()?;
        fs::rename(self.backing.join(from), target)?;
        self.numbers.remove(to);
        let moved: Vec<_> = (self.numbers.extract_if(|path, _| path.starts_with(from))).collect();
        for (old, number) in moved {
            let below = old.components().skip(from.components().count());
            let path: PathBuf = to.components().chain(below).collect();
            self.inode(INodeNo(number))?.path.clone_from(&path);
            self.numbers.insert(path, number);
        }
        (self.unsynced).extend(replaced.map(|file| (to.to_owned(), Undo::Restore(file))));
        (self.unsynced).push((to.to_owned(), Undo::MoveTo(from.to_owned())));
        Ok(())
    }

    pub fn sync_folder(&mut self, folder: &Path) {
        (self.unsynced).retain(|(path, _)| path.parent() != Some(folder));
    }

    /// Takes back the last few unsynced changes of each folder, and returns their paths.
    pub fn lose_unsynced(
        &mut self,
        survivors: Survivors,
        dice: &mut Dice,
    ) -> io::Result<Vec<PathBuf>> {
        let mut safe_folders = Vec::new();
        let mut lost: Vec<PathBuf> = Vec::new();
        let mut in_a_rename = false;
        for (path, undo) in std::mem::take(&mut self.unsynced).into_iter().rev() {
            let folder = path.parent().map(Path::to_owned);
            // A rename is atomic: the file that it replaced comes back with it.
            let replaced = in_a_rename && lost.last() == Some(&path);
            in_a_rename = false;
            if safe_folders.contains(&folder) {
                continue;
            }
            if !replaced && survivors == Survivors::Random && dice.random_ratio(1, 3) {
                safe_folders.push(folder);
                continue;
            }
            in_a_rename = matches!(undo, Undo::MoveTo(_));
            match self.take_back(&path, undo) {
                Ok(()) => lost.push(path),
                // A safe change in another folder has moved it, or its folder is gone.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        self.start_over();
        Ok(lost)
    }

    fn take_back(&self, path: &Path, undo: Undo) -> io::Result<()> {
        let real = self.backing.join(path);
        match undo {
            Undo::Remove if real.is_dir() => fs::remove_dir_all(real),
            Undo::Remove => fs::remove_file(real),
            Undo::MakeFolder => fs::create_dir_all(real),
            Undo::MoveTo(from) => fs::rename(real, self.backing.join(from)),
            Undo::Restore(mut file) => {
                file.rewind()?;
                io::copy(&mut file, &mut File::create(real)?).map(drop)
            }
        }
    }
}
