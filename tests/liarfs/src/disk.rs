//! Reads, writes and syncs, as the rules would have them go wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fuser::INodeNo;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use crate::extents::Extents;
use crate::file::{Survivors, tear};
use crate::ledger::Ledger;
use crate::rules::{Dice, Fault, Files, Rule, Rules};
use crate::tree::Tree;

const PAGE_BYTES: u64 = 16 << 10;
const BLOCK_BYTES: u64 = 4 << 10;
const MOST_WRITES_OVERTAKING: u32 = 64;

struct LateWrite {
    number: INodeNo,
    offset: u64,
    bytes: Vec<u8>,
    /// The count of writes at which it lands.
    due: u64,
}

pub struct Disk {
    pub tree: Tree,
    pub extents: Extents,
    pub rules: Rules,
    pub ledger: Ledger,
    pub dice: Dice,
    pub powered: bool,
    writes: u64,
    late: Vec<LateWrite>,
}

impl Disk {
    pub fn new(backing: PathBuf, seed: u64) -> Self {
        Self {
            tree: Tree::new(backing),
            extents: Extents::default(),
            rules: Rules::default(),
            ledger: Ledger::default(),
            dice: Dice::seed_from_u64(seed),
            powered: true,
            writes: 0,
            late: Vec::new(),
        }
    }

    fn hits(&mut self, fault: Fault, path: &Path) -> bool {
        self.rules.draw(fault, path, &mut self.dice).is_some()
    }

    /// Fails a request, if this fault hits it.
    pub fn refuse(&mut self, fault: Fault, path: &Path, bytes: &Range<u64>) -> io::Result<()> {
        if !self.hits(fault, path) {
            return Ok(());
        }
        self.ledger.note(fault, path, bytes.clone());
        let full = matches!(fault, Fault::Full | Fault::FullOnOverwrite);
        Err(if full { Errno::NOSPC } else { Errno::IO }.into())
    }

    pub fn read(&mut self, number: INodeNo, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (path, file) = self.tree.file(number)?;
        let mut bytes = file.read(offset, length)?;
        if bytes.is_empty() {
            return Ok(bytes);
        }
        for (name, place) in self
            .extents
            .split(path, offset..offset + bytes.len() as u64)
        {
            let part = &mut bytes[relative(&place, offset)];
            self.spoil_read(number, &name, place, part)?;
        }
        Ok(bytes)
    }

    fn spoil_read(
        &mut self,
        number: INodeNo,
        path: &Path,
        place: Range<u64>,
        bytes: &mut [u8],
    ) -> io::Result<()> {
        let has_old = self.tree.file(number)?.1.has_old(place.clone());
        self.refuse(Fault::ReadError, path, &place)?;
        if has_old && self.hits(Fault::StaleRead, path) {
            let right = bytes.to_vec();
            self.tree.file(number)?.1.read_stale(place.start, bytes);
            if bytes != right {
                self.ledger.note(Fault::StaleRead, path, place);
            }
        } else if self.hits(Fault::FlipRead, path) {
            flip(bytes, &mut self.dice);
            self.ledger.note(Fault::FlipRead, path, place);
        }
        Ok(())
    }

    pub fn write(&mut self, number: INodeNo, offset: u64, bytes: Vec<u8>) -> io::Result<()> {
        let (path, _) = self.tree.file(number)?;
        for (name, place) in self
            .extents
            .split(path, offset..offset + bytes.len() as u64)
        {
            self.write_part(
                number,
                name,
                place.start,
                bytes[relative(&place, offset)].to_vec(),
            )?;
        }
        Ok(())
    }

    fn write_part(
        &mut self,
        number: INodeNo,
        path: PathBuf,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()> {
        let place = offset..offset + bytes.len() as u64;
        let (_, file) = self.tree.file(number)?;
        if self.rules.has(Fault::Full) && file.needs_space(&place) {
            self.refuse(Fault::Full, &path, &place)?;
        }
        self.refuse(Fault::FullOnOverwrite, &path, &place)?;
        self.refuse(Fault::WriteError, &path, &place)?;
        if self.rules.cover(Fault::StaleRead, &path) {
            self.tree.file(number)?.1.keep_old(offset, &bytes)?;
        }
        let lies = [
            Fault::Drop,
            Fault::Misdirect,
            Fault::Tear,
            Fault::Reorder,
            Fault::FlipWrite,
        ];
        let lie = (lies.into_iter())
            .find_map(|fault| self.rules.draw(fault, &path, &mut self.dice).cloned());
        match lie {
            None => self.tree.file(number)?.1.write(offset, bytes)?,
            Some(rule) => self.write_wrongly(rule, number, &path, offset, bytes)?,
        }
        self.writes += 1;
        self.land_late_writes(self.writes)
    }

    fn write_wrongly(
        &mut self,
        rule: Rule,
        number: INodeNo,
        path: &Path,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()> {
        let fault = rule.fault;
        let (own_path, file) = self.tree.file(number)?;
        let is_in_image = own_path != path;
        // The file system above a lying controller still makes the file longer, hence the zeros.
        let mut stored = file.read(offset, bytes.len())?;
        stored.resize(bytes.len(), 0);
        if fault == Fault::Tear {
            stored = tear(offset, &stored, &bytes, &mut self.dice);
        } else if fault == Fault::FlipWrite {
            stored.clone_from(&bytes);
            flip(&mut stored, &mut self.dice);
        }
        if stored != bytes {
            (self.ledger).note(fault, path, offset..offset + bytes.len() as u64);
        }
        file.write(offset, stored)?;
        if fault == Fault::Misdirect && is_in_image {
            self.misdirect_in_image(rule.onto, number, path, offset, bytes)?;
        } else if fault == Fault::Misdirect {
            self.misdirect(rule.onto, number, offset, bytes)?;
        } else if fault == Fault::Reorder {
            let most = rule.overtaken_by.map_or(MOST_WRITES_OVERTAKING, u32::from);
            let due = self.writes + 1 + u64::from(self.dice.random_range(1..=most));
            self.late.push(LateWrite {
                number,
                offset,
                bytes,
                due,
            });
        }
        Ok(())
    }

    /// In another file it often keeps its offset, where it looks most like the right page.
    fn misdirect(
        &mut self,
        onto: Option<Files>,
        meant: INodeNo,
        offset: u64,
        mut bytes: Vec<u8>,
    ) -> io::Result<()> {
        let mut victims = onto.map_or_else(Vec::new, |files| self.tree.files(Some(&files)));
        victims.retain(|&victim| victim != meant);
        let victim = *victims.choose(&mut self.dice).unwrap_or(&meant);
        let (path, file) = self.tree.file(victim)?;
        let length = file.length()?;
        let unit = alignment_of(&bytes);
        let at = if victim != meant && offset < length && self.dice.random() {
            offset
        } else {
            self.dice.random_range(0..(length / unit).max(1)) * unit
        };
        let old = file.read(at, bytes.len())?;
        bytes.truncate(old.len());
        if (victim, at) == (meant, offset) || old == bytes {
            return Ok(());
        }
        (self.ledger).note(Fault::Misdirect, path, at..at + bytes.len() as u64);
        file.write(at, bytes)
    }

    fn misdirect_in_image(
        &mut self,
        onto: Option<Files>,
        image: INodeNo,
        meant: &Path,
        offset: u64,
        mut bytes: Vec<u8>,
    ) -> io::Result<()> {
        let (path, file) = self.tree.file(image)?;
        let is_victim = |name: &Path| onto.as_ref().map_or(name == meant, |it| it.include(name));
        let victims: Vec<_> = self
            .extents
            .within(path)
            .filter(|it| is_victim(&it.file))
            .collect();
        let Some(victim) = victims.choose(&mut self.dice) else {
            return Ok(());
        };
        let unit = alignment_of(&bytes);
        let at = victim.start + self.dice.random_range(0..victim.end - victim.start) / unit * unit;
        bytes.truncate((victim.end - at) as usize);
        if at != offset && file.read(at, bytes.len())? != bytes {
            (self.ledger).note(Fault::Misdirect, &victim.file, at..at + bytes.len() as u64);
        }
        file.write(at, bytes)
    }

    pub fn land_late_writes(&mut self, writes: u64) -> io::Result<()> {
        for late in self.late.extract_if(.., |late| late.due <= writes) {
            // The file may have been removed or shortened meanwhile.
            if let Ok((_, file)) = self.tree.file(late.number)
                && late.offset + late.bytes.len() as u64 <= file.length()?
            {
                file.write(late.offset, late.bytes)?;
            }
        }
        Ok(())
    }

    pub fn allocate(&mut self, number: INodeNo, bytes: Range<u64>, grow: bool) -> io::Result<()> {
        let (path, file) = self.tree.file(number)?;
        if file.needs_space(&bytes) {
            let path = path.to_owned();
            self.claim_space(&path)?;
        }
        let (_, file) = self.tree.file(number)?;
        if grow && file.length()? < bytes.end {
            file.resize(bytes.end)?;
        }
        file.reserve(bytes);
        Ok(())
    }

    pub fn claim_space(&mut self, path: &Path) -> io::Result<()> {
        self.refuse(Fault::Full, path, &(0..0))?;
        self.refuse(Fault::FullOnOverwrite, path, &(0..0))
    }

    /// The backing file is never synced: it only has to outlive the power cuts that are made here.
    pub fn sync(&mut self, number: INodeNo) -> io::Result<()> {
        let inode = self.tree.inode(number)?;
        let (path, is_folder) = (inode.path.clone(), inode.file.is_none());
        if let Err(error) = self.refuse(Fault::SyncError, &path, &(0..0)) {
            if !is_folder {
                self.lose_writes(number, None, Survivors::Random, Fault::CacheLoss)?;
            }
            return Err(error);
        }
        if is_folder {
            self.tree.sync_folder(&path);
            return Ok(());
        }
        let (_, file) = self.tree.file(number)?;
        let name = |place| self.extents.name(&path, place);
        let mut ignored: BTreeSet<_> = file.unsynced_places().map(name).collect();
        ignored.retain(|name| {
            self.rules
                .draw(Fault::IgnoreSync, name, &mut self.dice)
                .is_some()
        });
        for name in &ignored {
            self.ledger.note(Fault::IgnoreSync, name, 0..0);
        }
        file.sync(|place| !ignored.contains(&name(place)));
        Ok(())
    }

    fn lose_writes(
        &mut self,
        number: INodeNo,
        only: Option<&Files>,
        survivors: Survivors,
        to: Fault,
    ) -> io::Result<()> {
        let (path, file) = self.tree.file(number)?;
        let length = file.length()?;
        let name = |place| self.extents.name(path, place);
        let chosen = |place| only.is_none_or(|files| files.include(&name(place)));
        for place in file.lose_unsynced(chosen, survivors, &mut self.dice)? {
            self.ledger.note(to, &name(place.clone()), place);
        }
        // A file system that keeps running still knows how long its files are.
        if to != Fault::PowerLoss {
            file.backing.set_len(length)?;
        }
        Ok(())
    }

    pub fn lose_cache(&mut self, files: &Files, survivors: Survivors) -> io::Result<()> {
        for number in self.tree.files(None) {
            self.lose_writes(number, Some(files), survivors, Fault::CacheLoss)?;
        }
        Ok(())
    }

    pub fn power_off(&mut self, survivors: Survivors) -> io::Result<()> {
        self.powered = false;
        self.late.clear();
        for number in self.tree.files(None) {
            self.lose_writes(number, None, survivors, Fault::PowerLoss)?;
        }
        self.extents = Extents::default();
        for path in self.tree.lose_unsynced(survivors, &mut self.dice)? {
            self.ledger.note(Fault::PowerLoss, &path, 0..0);
        }
        Ok(())
    }

    /// Flips this many bits at rest, in each of the files.
    pub fn rot(&mut self, files: &Files, bits: u32) -> io::Result<()> {
        for number in self.tree.files(None) {
            let (path, file) = self.tree.file(number)?;
            let mut by_name: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for (name, place) in self.extents.split(path, 0..file.length()?) {
                if files.include(&name) && !place.is_empty() {
                    by_name.entry(name).or_default().push(place);
                }
            }
            for (name, places) in by_name {
                for _ in 0..bits {
                    let place = places.choose(&mut self.dice).expect("a name has a place");
                    let at = self.dice.random_range(place.clone());
                    let mut byte = file.read(at, 1)?;
                    flip(&mut byte, &mut self.dice);
                    file.backing.write_all_at(&byte, at)?;
                    self.ledger.note(Fault::Rot, &name, at..at + 1);
                }
            }
        }
        Ok(())
    }
}

fn relative(place: &Range<u64>, to: u64) -> Range<usize> {
    (place.start - to) as usize..(place.end - to) as usize
}

fn alignment_of(bytes: &[u8]) -> u64 {
    let whole_pages = (bytes.len() as u64).is_multiple_of(PAGE_BYTES);
    if whole_pages { PAGE_BYTES } else { BLOCK_BYTES }
}

fn flip(bytes: &mut [u8], dice: &mut Dice) {
    if !bytes.is_empty() {
        bytes[dice.random_range(0..bytes.len())] ^= 1 << dice.random_range(0..8);
    }
}
