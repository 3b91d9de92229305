//! A node that saves a database's newest log in place of a passive that is late or out (I6).
//!
//! A *stand-in* applies nothing. It keeps records in two files, tells an activation which it has, and
//! supplies them. It drops them once the active says that they are not needed, and keeps their commit position.
//! The active's own node does the same with all log, since these files lie outside every copy's folder.
//! `journal/one-commit-rule.md` and `journal/a-file-outside-the-copies.md` have the reasons.

mod asking;
mod commits;
mod dropping;
mod files;
mod given_up;
mod guarantee;
mod holders;
mod index;
mod level_six;
mod messages;
mod room;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Identity, Lsn, Position, Record};

use crate::{DataFolderId, InstanceId, NodeId, SiteId};
use commits::KeptCommits;
pub use files::{FILES, LOG_FILES, StandInFiles, records_of_own_epoch};
use files::{WHOLE_FILE, parse, read_records};
pub(crate) use given_up::Release;
pub(crate) use holders::LogHolders;
use index::{FileIndex, Stretch};
pub use level_six::{LevelSixAnswer, LevelSixRequest};
pub(crate) use messages::{Answer, Request};
pub use messages::{FromStandIn, Holding, ToStandIn};
pub(crate) use room::Need;
pub use room::{STAND_IN_BASE_BYTES, stand_in_room};

/// From this format level on, a reply needs three disks.
pub const THREE_DISK_LEVEL: u64 = 6;
/// From this one on, the record names the stand-ins' data folders, and a copy may pass questions on to them.
pub(crate) const STAND_IN_FOLDER_LEVEL: u64 = 7;

/// What an active must know of a node to choose its stand-ins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeInfo {
    pub id: NodeId,
    /// Nodes with the same number may fail together.
    pub rack: u32,
    pub site: Option<SiteId>,
    pub is_draining: bool,
    /// An operator has said that its site will not be back.
    pub is_site_gone: bool,
    /// Its share of what catching up may take of a link to another site. `None` is no limit.
    pub catch_up_bytes_a_second: Option<u64>,
}

impl NodeInfo {
    /// A node that is a rack of its own, in no site.
    pub fn alone(id: NodeId) -> Self {
        Self {
            id,
            rack: u32::MAX - id.0,
            site: None,
            is_draining: false,
            is_site_gone: false,
            catch_up_bytes_a_second: None,
        }
    }
}

/// One node's part as a stand-in for one database.
pub struct StandIn<Files> {
    files: Files,
    identity: Identity,
    /// The data folder in which the files lie.
    folder: Option<DataFolderId>,
    /// For both files of records together.
    room: u64,
    need: Need,
    is_full: bool,
    questions_since_turn: u32,
    /// `None` until all files have been read.
    index: Option<[FileIndex; LOG_FILES]>,
    commits: KeptCommits,
    /// The file that takes new records.
    current: usize,
    /// The epochs whose actives an activation has replaced.
    fenced: Range<Epoch>,
    instance: InstanceId,
    saved_since_start: Lsn,
}

/// What [`StandIn::handle`] has come to.
#[derive(Default)]
pub struct Handled {
    pub answers: Vec<(NodeId, FromStandIn)>,
    /// The last error that the files gave.
    pub error: Option<io::Error>,
    /// It has dropped log for want of room, although some copy lacks it.
    pub has_dropped_log: bool,
}

impl<Files: StandInFiles> StandIn<Files> {
    /// `instance` must be random.
    pub fn new(files: Files, identity: Identity, instance: InstanceId) -> Self {
        Self {
            files,
            identity,
            folder: None,
            room: STAND_IN_BASE_BYTES,
            need: Need::Passing,
            is_full: false,
            questions_since_turn: 0,
            index: None,
            commits: KeptCommits::default(),
            current: 0,
            fenced: Range::default(),
            instance,
            saved_since_start: Lsn::default(),
        }
    }

    /// See [`stand_in_room`]. It keeps at least the newest half of that.
    pub fn set_room(&mut self, bytes: u64) {
        self.room = bytes;
    }

    /// Call it before each [`Self::handle`]. A disk may have been mounted or unmounted, and has other files.
    pub fn set_folder(&mut self, folder: DataFolderId) {
        if self.folder.replace(folder) != Some(folder) {
            self.forget_files();
        }
    }

    pub fn forget_files(&mut self) {
        (self.index, self.commits) = Default::default();
    }

    pub fn has_unread_files(&self) -> bool {
        self.index.is_none()
    }

    pub fn held_bytes(&self) -> u64 {
        self.index.iter().flatten().map(|it| it.bytes).sum()
    }

    /// If its files may hold records: what to ask the active, so that they can be dropped.
    /// Call it every second.
    pub fn question_for_active(&mut self) -> Option<FromStandIn> {
        let question = self.still_holds()?;
        self.questions_since_turn = self.questions_since_turn.saturating_add(1);
        Some(question)
    }

    /// Whether [`Self::handle`] has something to do without any request.
    pub fn needs_upkeep(&self) -> bool {
        self.held_bytes() > 0 && !self.commits.have_blocks()
    }

    fn still_holds(&self) -> Option<FromStandIn> {
        let used = || self.index.iter().flatten().filter(|it| it.is_used);
        let first_end = used().map(FileIndex::end).min();
        let runs = || used().flat_map(|it| &it.stretches).map(|it| it.run);
        let start = runs()
            .map(|it| it.start)
            .min()
            .unwrap_or(Position(u64::MAX));
        let question = Answer::StillHolds {
            log: start..runs().map(|it| it.end).max().unwrap_or_default(),
            first_end: first_end.or(self.index.is_none().then(Lsn::default))?,
            need: self.need,
            is_full: self.is_full,
        };
        Some(FromStandIn(question, self.folder))
    }

    /// All records among the requests share one write. While its files cannot be read it tells an
    /// activation nothing, since silence is safe and "I have none" is not. With no requests, it gives
    /// way to a room that has shrunk, and takes the blocks for a position before the disk is full.
    pub fn handle(&mut self, requests: Vec<(NodeId, ToStandIn)>) -> Handled {
        let mut handled = Handled {
            error: self.read_files().err(),
            ..Handled::default()
        };
        if requests.is_empty() && self.held_bytes() > self.room {
            handled.error = self.make_room(&mut handled).err();
        }
        if requests.is_empty() && self.needs_upkeep() {
            let latest = self.commits.all().last().unwrap_or_default();
            let saved = self.commits.save(&mut self.files, self.identity, latest);
            handled.error = handled.error.or(saved.err());
        }
        let (saves, others): (Vec<_>, _) =
            (requests.into_iter()).partition(|it| matches!(it.1.0, Request::Save { .. }));
        let saver = saves.last().map(|it| it.0);
        if saver.is_some() {
            self.save(saves, &mut handled);
            self.remember_saved(&handled.answers);
        }
        for (asker, ToStandIn(request)) in others {
            match self.answer(request) {
                Ok(answer) => {
                    let answer = answer.map(|it| (asker, FromStandIn(it, self.folder)));
                    handled.answers.extend(answer);
                }
                Err(error) => handled.error = Some(error),
            }
        }
        // It stays full after it has dropped its older half.
        let eighths = if self.is_full { 2 } else { 7 };
        let is_full = self.held_bytes() >= (self.room / 8 * eighths).max(1);
        if !std::mem::replace(&mut self.is_full, is_full) && is_full {
            handled.answers.extend(saver.zip(self.still_holds()));
        }
        handled
    }

    fn read_files(&mut self) -> io::Result<()> {
        if self.index.is_some() {
            return Ok(());
        }
        let mut files = <[FileIndex; LOG_FILES]>::default();
        for (number, index) in files.iter_mut().enumerate() {
            let add = |offset, record| index.add(offset, &record);
            index.is_used = read_records(&mut self.files, number, WHOLE_FILE, self.identity, add)?;
        }
        self.commits = KeptCommits::read(&mut self.files, self.identity)?;
        if files.iter().any(|it| it.is_used) {
            // Until the active says otherwise.
            self.need = Need::Lasting;
        }
        self.current = usize::from(files[1].end() > files[0].end());
        self.index = Some(files);
        Ok(())
    }

    fn save(&mut self, saves: Vec<(NodeId, ToStandIn)>, handled: &mut Handled) {
        let (mut to_write, mut outcomes) = (Vec::new(), Vec::new());
        for (asker, request) in saves {
            let Request::Save {
                active,
                records,
                may_give_way,
            } = request.0
            else {
                continue;
            };
            let records = records.into_iter();
            let records = Vec::from_iter(records.map_while(|it| parse(it, self.identity).next()));
            let is_unbroken = records.is_sorted_by(|one, next| next.follows(&one.end()));
            let is_welcome = is_unbroken && !self.fenced.contains(&active.0);
            let ends = records.first().zip(records.last()).filter(|_| is_welcome);
            let range = ends.map(|(first, last)| first.position()..last.end().position);
            outcomes.push((asker, active, range));
            if is_welcome && may_give_way {
                self.need = Need::Precaution;
            }
            to_write.extend(records.into_iter().filter(|_| is_welcome));
        }
        let written = self.make_room(handled).and_then(|has_room| match has_room {
            true => self.append(&to_write),
            false => Ok(false),
        });
        let is_written = written.unwrap_or_else(|error| {
            if error.kind() == io::ErrorKind::UnexpectedEof {
                self.index = None;
            }
            handled.error = Some(error);
            false
        });
        for (asker, active, range) in outcomes {
            let range = range.filter(|_| is_written);
            let instance = self.instance_for(active.0);
            let saved = Answer::Saved {
                active,
                range,
                instance,
            };
            handled
                .answers
                .push((asker, FromStandIn(saved, self.folder)));
        }
    }

    /// Returns whether the records are synced.
    fn append(&mut self, records: &[Record]) -> io::Result<bool> {
        let Some(files) = self.index.as_mut().filter(|_| !records.is_empty()) else {
            return Ok(false);
        };
        let index = &mut files[self.current];
        if !Sabotage::StandInSavesNothing.is_on() {
            let bytes = Vec::from_iter(records.iter().map(|it| it.bytes().clone()));
            if !std::mem::replace(&mut index.is_used, true) {
                self.questions_since_turn = 0;
            }
            self.files.write(self.current, index.bytes, &bytes)?;
            records.iter().for_each(|it| index.add(index.bytes, it));
        }
        Ok(true)
    }

    fn answer(&mut self, request: Request) -> io::Result<Option<Answer>> {
        let Some(files) = &self.index else {
            return Ok(None);
        };
        match request {
            Request::Save { .. } => Ok(None),
            Request::SaveCommit { active, commit } => {
                let (epoch, position) = (active.0, commit);
                let saved =
                    (self.commits).save(&mut self.files, self.identity, Lsn { epoch, position });
                let commit = saved.is_ok().then_some(commit);
                Ok(Some(Answer::SavedCommit { active, commit }))
            }
            Request::Tell { asker, fence } => {
                if fence.end > self.fenced.end {
                    // The activation may need all that it is told of. The next active says what stays.
                    (self.fenced, self.need) = (fence, Need::Lasting);
                }
                let stretches = files.iter().flat_map(|it| &it.stretches);
                let mut holding = Holding::of(stretches.map(|it| (it.run, it.commit())));
                holding.commits.extend(self.commits.all());
                (holding.instance, holding.saved_since_start) =
                    (self.instance, self.saved_since_start);
                Ok(Some(Answer::Holds { asker, holding }))
            }
            Request::Fetch(wanted) => {
                let records = self.records_around(wanted)?.into_iter();
                let records = records.skip_while(|it| it.lsn() != wanted);
                Ok(Some(Answer::Log {
                    from: wanted.position,
                    records: records.map(|it| it.bytes().clone()).collect(),
                }))
            }
            Request::Lend(wanted) => {
                let records = self.records_around(wanted)?.into_iter();
                Ok(Some(Answer::Lent(
                    records.map(|it| it.bytes().clone()).collect(),
                )))
            }
            Request::Probe { active, probe } => {
                let instance = self.instance_for(active.0);
                Ok(Some(Answer::Echo {
                    active,
                    probe,
                    instance,
                }))
            }
            Request::Release(release) => self.release(&release).map(|()| None),
            Request::Greet => Ok(Some(Answer::Greeted)),
            Request::Keep(need) => {
                self.need = need;
                Ok(None)
            }
        }
    }

    /// A record may have been sent twice, so every stretch that has it is tried. Those that the disk has lost are left out.
    fn records_around(&mut self, wanted: Lsn) -> io::Result<Vec<Record>> {
        for (number, index) in self.index.iter().flatten().enumerate() {
            for &Stretch { run, offset, .. } in &index.stretches {
                if run.epoch != wanted.epoch || !(run.start..run.end).contains(&wanted.position) {
                    continue;
                }
                let (place, mut records) = (offset..offset + (run.end - run.start), Vec::new());
                let take = |_, record| records.push(record);
                read_records(&mut self.files, number, place, self.identity, take)?;
                if records.iter().any(|it| it.lsn() == wanted) {
                    return Ok(records);
                }
            }
        }
        Ok(Vec::new())
    }
}
