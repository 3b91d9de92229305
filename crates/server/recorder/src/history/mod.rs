//! The events of one node, on its disk: `journal/event-history.md`.

mod files;
pub(crate) mod line;
mod open_file;
mod sealed;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io};

use candor_events::Queue;
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{GATHERING_TIME, IDLE_WAKE_INTERVAL};
use crate::deletions::Deletions;
pub use files::Bounds;
use files::{Files, unless_absent};
use line::{Line, key_of};
use sealed::{SealedFile, is_garbled};

const MAX_EXTRACT_BYTES: usize = 512 << 10;
const QUIET_BEFORE_SYNC: Duration = Duration::from_millis(200);
const MAX_UNSYNCED_TIME: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(2);
/// A quote within a value is escaped, so these can only be fields.
const MARKS_OF_STAFF: [&[u8]; 3] = [
    br#","master":""#,
    br#","protocol":"withdrawal""#,
    br#","protocol":"reinstatement""#,
];

pub struct EventHistory {
    queue: Arc<Queue>,
    files: Mutex<Files>,
    pub(crate) deletions: Arc<Mutex<Deletions>>,
    /// Held for one sealed file at a time, so that no search meets a block that is half erased.
    sealed_turn: Mutex<()>,
    next_pruning: Mutex<Instant>,
    is_failing: AtomicBool,
}

/// Times are as [`candor_events::format_time`] spells them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Search {
    /// Without one, the events that name no account.
    pub account: Option<String>,
    pub event: Option<String>,
    pub since: Option<String>,
    pub before: Option<String>,
    pub contains: Option<String>,
    pub limit: usize,
    /// A token's name and domain. The events of other tokens, of master users and of withdrawals are left out.
    #[serde(default)]
    pub only_token: Option<(String, String)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Extract {
    /// Newest first.
    pub lines: Vec<String>,
    /// There are older ones too.
    pub more: bool,
    /// Lines, blocks and files that the disk has spoilt. They may have been any account's.
    pub garbled: u64,
    /// Events of any account that could not be stored, since the node started.
    pub dropped: u64,
    #[serde(skip)]
    bytes: usize,
}

fn now_ms() -> u64 {
    Timestamp::now().as_millisecond().max(0) as u64
}

impl EventHistory {
    pub fn new(folder: PathBuf, bounds: Bounds, queue: Arc<Queue>) -> Self {
        Self {
            queue,
            files: Mutex::new(Files::new(folder, bounds)),
            deletions: Arc::default(),
            sealed_turn: Mutex::default(),
            next_pruning: Mutex::new(Instant::now()),
            is_failing: AtomicBool::new(false),
        }
    }

    /// One round of the history's thread.
    pub(crate) fn work(&self) {
        let mut next_pruning = self.next_pruning.lock();
        if Instant::now() >= *next_pruning {
            *next_pruning = Instant::now() + IDLE_WAKE_INTERVAL;
            self.deletions.lock().forget_old(Timestamp::now());
            if let Err(error) = self.files.lock().prune(now_ms()) {
                tracing::warn!(%error, "old events could not be deleted; trying again later");
            }
        }
        let stored = self.store_next();
        let was_failing = self.is_failing.swap(stored.is_err(), Ordering::Relaxed);
        if let Err(error) = stored {
            if !was_failing {
                tracing::warn!(%error, "events are left out of the history. Mail is not affected");
            }
            std::thread::sleep(PAUSE_AFTER_ERROR);
        }
    }

    /// It syncs once events pause, so a busy node does that seldom.
    fn store_next(&self) -> io::Result<()> {
        let unsynced_since = self.files.lock().unsynced_since;
        let timeout = unsynced_since.map_or(IDLE_WAKE_INTERVAL, |_| QUIET_BEFORE_SYNC);
        let has_more = self.queue.wait(timeout, GATHERING_TIME);
        let mut files = self.files.lock();
        self.store_waiting(&mut files)?;
        match has_more && unsynced_since.is_none_or(|it| it.elapsed() < MAX_UNSYNCED_TIME) {
            true => Ok(()),
            false => files.sync(),
        }
    }

    fn store_waiting(&self, files: &mut Files) -> io::Result<()> {
        let batch = self.queue.take();
        let text = self.deletions.lock().sift(batch.text);
        let stored = match !text.is_empty() {
            true => files.append(&text, now_ms()),
            false => Ok(()),
        };
        self.queue.settle(batch.events, stored.is_ok());
        stored
    }

    /// It sees every event that was recorded before the call. It waits for the disk.
    pub fn search(&self, search: &Search) -> io::Result<Extract> {
        let mut files = self.files.lock();
        // A failure is counted.
        _ = self.store_waiting(&mut files);
        let [open, mut sealed] = files.list()?;
        let newest: Vec<_> = open.iter().map(fs::read).collect::<Result<_, _>>()?;
        let mut extract = Extract {
            garbled: files.garbled,
            dropped: self.queue.dropped(),
            ..Extract::default()
        };
        drop(files);
        // A crash can leave a file in both forms.
        sealed.retain(|it| open.iter().all(|open| open.file_stem() != it.file_stem()));

        let account = line::spell(search.account.as_deref());
        let quoted = line::spell(Some(search.contains.as_deref().unwrap_or_default()));
        let fold = |text: &[u8]| String::from_utf8_lossy(text).to_lowercase();
        let words = fold(&quoted[1..quoted.len() - 1]);
        let token = search.only_token.as_ref().map(|(name, domain)| {
            let [name, domain] = [name, domain].map(|it| line::spell(Some(it)));
            [br#","token":"#, &name[..], br#","token_domain":"#, &domain].concat()
        });
        let may_be_seen = |line: &Line| {
            let has = |field: &[u8]| memchr::memmem::find(line.text, field).is_some();
            token.as_ref().is_none_or(|own| match line.event {
                b"admin" => has(own),
                _ => !MARKS_OF_STAFF.into_iter().any(has),
            })
        };
        let is_wanted = |line: &Line| {
            line.account == account
                && may_be_seen(line)
                && search
                    .event
                    .as_ref()
                    .is_none_or(|it| line.event == it.as_bytes())
                && search
                    .since
                    .as_ref()
                    .is_none_or(|it| line.time >= it.as_bytes())
                && search
                    .before
                    .as_ref()
                    .is_none_or(|it| line.time < it.as_bytes())
                && (words.is_empty() || fold(line.text).contains(&words))
        };
        for stored in &newest {
            let lines =
                open_file::decode(stored).inspect(|it| extract.garbled += u64::from(it.is_none()));
            let lines = Vec::from_iter(lines.flatten().filter(is_wanted));
            extract.add(&lines, search.limit);
        }
        for path in &sealed {
            if extract.more {
                break;
            }
            let (text, garbled) = unless_absent(self.read_sealed(path, key_of(&account)))?;
            extract.garbled += garbled;
            let lines = line::split(&text).filter_map(Line::parse).filter(is_wanted);
            extract.add(&Vec::from_iter(lines), search.limit);
        }
        Ok(extract)
    }

    /// All accounts' events of one kind, in the open file and the newest sealed one.
    pub(crate) fn visit_latest(&self, event: &str, visit: impl Fn(&[u8])) -> io::Result<()> {
        let visit = |line: Line| {
            if line.event == event.as_bytes() {
                visit(line.text)
            }
        };
        let [open, sealed] = self.files.lock().list()?;
        for path in open {
            open_file::decode(&fs::read(path)?)
                .flatten()
                .for_each(visit);
        }
        if let Some(path) = sealed.first() {
            let (_turn, file) = (self.sealed_turn.lock(), SealedFile::open(path, false)?);
            for block in &file.blocks {
                line::split(&file.read(block)?)
                    .filter_map(Line::parse)
                    .for_each(visit);
            }
        }
        Ok(())
    }

    /// The blocks that may have that key, and how many of them are garbled.
    fn read_sealed(&self, path: &Path, key: u64) -> io::Result<(Vec<u8>, u64)> {
        let _turn = self.sealed_turn.lock();
        let file = match SealedFile::open(path, false) {
            Err(error) if is_garbled(&error) => return Ok((Vec::new(), 1)),
            file => file?,
        };
        let (mut text, mut garbled) = (Vec::new(), 0);
        for block in file.blocks.iter().filter(|it| it.keys.contains(&key)) {
            match file.read(block) {
                Err(error) if is_garbled(&error) => garbled += 1,
                more => text.extend(more?),
            }
        }
        Ok((text, garbled))
    }

    /// Overwrites each account's events up to its time, but for what operators did. It waits for the disk.
    pub fn erase(&self, accounts: &[(String, Timestamp)]) -> io::Result<()> {
        let mut deletions = Deletions::default();
        deletions.add(accounts);
        let keys = BTreeSet::from_iter(deletions.keys());
        let is_doomed = |line: &Line| deletions.cover(line);
        let mut files = self.files.lock();
        _ = self.store_waiting(&mut files);
        files.remove_unfinished()?;
        let [open, sealed] = files.list()?;
        open.iter()
            .try_for_each(|path| open_file::erase(path, is_doomed))?;
        drop(files);
        let erase_in = |path: &Path| {
            let _turn = self.sealed_turn.lock();
            let file = match SealedFile::open(path, true) {
                Err(error) if is_garbled(&error) => return fs::remove_file(path),
                file => file?,
            };
            let mut blocks = file
                .blocks
                .iter()
                .filter(|it| keys.range(it.keys.clone()).next().is_some());
            blocks.try_for_each(|block| file.erase(block, is_doomed))
        };
        sealed
            .iter()
            .try_for_each(|path| unless_absent(erase_in(path)))
    }
}

impl Extract {
    /// `lines` are older than those that it has, and their oldest is first.
    fn add(&mut self, lines: &[Line], limit: usize) {
        for line in lines.iter().rev() {
            self.more = self.lines.len() >= limit || self.bytes >= MAX_EXTRACT_BYTES;
            if self.more {
                return;
            }
            self.bytes += line.text.len();
            self.lines.push(String::from_utf8_lossy(line.text).into());
        }
    }
}
