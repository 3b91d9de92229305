//! One copy's part in archiving. While it is the uploader it has a *session*, in which the log,
//! page sets and upkeep go on side by side.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_store::{Epoch, Identity, LogPoint, Position, Store};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{LiveCopy, Settings, Status};
use crate::format::{PackName, SegmentName, SetKind};
use crate::rules::{Marks, Progress, Stalls};
use crate::timeline::Timeline;
use crate::{ArchiveError, History, Result, Timings, UnixMs};

/// How often the copy is looked at.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(100);
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A copy that stays behind the archive for this long is not merely catching up.
pub(super) const BEHIND_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a copy that has a session, and so was not behind.
pub(super) const AHEAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Another copy may upload once a step has taken this long.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// Log that is held for so long without word of its commit counts as lag.
const IN_DOUBT_AFTER: Duration = Duration::from_secs(10);

pub struct Archiver<C> {
    pub(super) history: History,
    pub(super) database: DatabaseId,
    pub(super) identity: Identity,
    pub(super) copy: C,
    pub(super) settings: Settings,
    pub(super) state: Mutex<State>,
    /// It is taken under the copy's lock.
    pub(super) stalls: Mutex<Stalls>,
    /// It outlasts a session, so that frequent changes of the uploader do not put upkeep off for ever.
    pub(super) last_upkeep: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
pub(super) enum Task {
    Log,
    PageSets,
    Upkeep,
    Blanking,
    Ranges,
    Confirming,
}

#[derive(Default)]
pub(super) struct State {
    /// The marks and the session are of this one.
    pub timeline: Epoch,
    pub marks: Marks,
    /// The time of the last change in the archived log.
    pub last_change: UnixMs,
    /// Set while the log waits for the archive to answer.
    waiting_since: Option<Instant>,
    /// What it waits for is a large upload, which takes long on a slow link.
    pub is_sending_backlog: bool,
    /// When it last got an answer, good or bad.
    pub answered_at: Option<Instant>,
    /// Set while there is a session.
    pub progress: Option<Progress>,
    /// The archive has less than the session believes, so a new one must start.
    pub is_outdated: bool,
    /// The id of the session's archive, and where the log ends there.
    pub archive: u64,
    pub log_end: Option<LogPoint>,
    /// All that was saved before each time lies before its position.
    pub saved_by: Vec<(UnixMs, Position)>,
    /// Of the last session, for the lag.
    restorable: Option<Position>,
    /// How far any copy's session is known to have got.
    pub archived: Option<Position>,
    pub awaited: Position,
    /// Since when the copy has held more log, and applied none beyond there.
    unapplied: Option<(Position, Instant)>,
    /// The next page set is due at once, and uses none of these packs.
    pub wanted_set: Option<BTreeSet<PackName>>,
    pub damaged_objects: u64,
    /// The last that this copy has uploaded.
    pub last_segment: Option<SegmentName>,
    /// How many checks in a row have found that the archive lacks what was uploaded.
    pub losses: u32,
    pub problems: [Option<String>; 6],
    /// Set by each poll of a flush, which a long pause between tries would fail with an old problem.
    pub is_flush_waiting: bool,
}

impl State {
    /// The log up to there is due at once.
    pub fn wait_for(&mut self, position: Position) {
        self.awaited = self.awaited.max(position);
    }

    /// How far the archive is known to have the log.
    pub fn archived_end(&self) -> Position {
        let own = self.progress.as_ref().map(|it| it.end);
        own.or(self.archived).unwrap_or(Position(0))
    }

    pub fn problem(&self) -> Option<String> {
        let lacks_pages = self.progress.as_ref().is_some_and(Progress::lacks_pages);
        let holed = "no copy could supply some pages, so the archive lacks them too";
        let problem = self.problems.iter().flatten().next().cloned();
        problem.or_else(|| lacks_pages.then(|| holed.to_owned()))
    }
}

impl<C: LiveCopy> Archiver<C> {
    pub fn new(
        history: History,
        database: DatabaseId,
        identity: Identity,
        copy: C,
        settings: Settings,
    ) -> Self {
        Self {
            history,
            database,
            identity,
            copy,
            settings,
            state: Mutex::default(),
            stalls: Mutex::default(),
            last_upkeep: Mutex::default(),
        }
    }

    pub async fn run(&self) -> Infallible {
        self.recall_stalls().await;
        tokio::select! {
            never = self.keep_saving_stalls() => never,
            never = self.keep_uploading() => never,
            never = self.keep_uploading_tails() => never,
        }
    }

    async fn keep_uploading(&self) -> Infallible {
        loop {
            let Some(epoch) = self.look() else {
                self.state.lock().problems = Default::default();
                sleep(LOOK_EVERY).await;
                continue;
            };
            let (timeline, mut ownership) = (self.timeline(epoch), self.history.watch_ownership());
            let work = async {
                loop {
                    let Err(error) = self.session(&timeline).await;
                    self.state.lock().progress = None;
                    let pause = match error {
                        ArchiveError::Diverged(_) => BEHIND_TIMEOUT,
                        _ => RETRY_AFTER,
                    };
                    self.note(Task::Log, &Err::<(), _>(error));
                    sleep(pause).await;
                }
            };
            let watch = async {
                while self.look() == Some(epoch) && !self.state.lock().is_outdated {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                () = work => {}
                () = watch => {}
                _ = ownership.changed() => self.state.lock().archived = None,
                never = self.seek_relief(&timeline) => match never {},
            }
            let mut state = self.state.lock();
            (state.progress, state.is_outdated, state.waiting_since) = (None, false, None);
            state.is_sending_backlog = false;
        }
    }

    pub(super) fn timeline(&self, epoch: Epoch) -> Timeline {
        Timeline::new(&self.history, self.database, self.identity, epoch)
    }

    /// Notes the time. Returns the timeline that this copy is to upload, if any.
    pub(super) fn look(&self) -> Option<Epoch> {
        let look = |store: &Store| {
            self.note_commits(store, Duration::ZERO);
            let log = (store.applied(), store.end());
            (store.applied_timeline(), log, store.has_pages())
        };
        let (timeline, (applied, end), has_pages) = self.copy.inspect(look)?;
        let mut state = self.state.lock();
        if state.timeline != timeline {
            *state = State {
                timeline,
                ..State::default()
            };
        }
        state.marks.note(UnixMs::now(), applied.position);
        let as_before = state.unapplied.filter(|it| it.0 == applied.position);
        state.unapplied = (end.position > applied.position)
            .then(|| as_before.unwrap_or((applied.position, Instant::now())));
        if let Some(restorable) = state.progress.as_ref().and_then(Progress::restorable) {
            state.restorable = Some(restorable);
        }
        drop(state);
        let has_begun = has_pages && applied != LogPoint::GENESIS;
        (has_begun && self.copy.is_uploader()).then_some(timeline)
    }

    /// Call it whenever the copy has worked, for `took`, and before its answers leave. Otherwise a
    /// stall is seen only roughly, and not at all if the whole node hangs.
    pub fn note_commits(&self, store: &Store, took: Duration) {
        let began = Instant::now()
            .checked_sub(took)
            .unwrap_or_else(Instant::now);
        (self.stalls.lock()).note(store, began, || self.copy.latest_time());
    }

    pub fn timings(&self, log: Range<Position>) -> Timings {
        let time = self.copy.latest_time().unwrap_or_else(UnixMs::now);
        self.stalls.lock().within(log, time)
    }

    /// Fails if the copy is closed, or has left the timeline.
    pub(super) fn inspect<T>(&self, of: &Timeline, look: impl FnOnce(&Store) -> T) -> Result<T> {
        let look = |store: &Store| (store.applied_timeline() == of.epoch).then(|| look(store));
        (self.copy.inspect(look).flatten()).ok_or(ArchiveError::NotUploading)
    }

    pub(super) fn with_progress<T>(&self, work: impl FnOnce(&mut Progress) -> T) -> Result<T> {
        (self.state.lock().progress.as_mut().map(work)).ok_or(ArchiveError::NotUploading)
    }

    /// Logs each change in how the task fares.
    pub(super) fn note<T>(&self, task: Task, outcome: &Result<T>) {
        let problem = match outcome {
            Err(ArchiveError::NotUploading) => return,
            outcome => outcome.as_ref().err().map(ToString::to_string),
        };
        let old = std::mem::replace(
            &mut self.state.lock().problems[task as usize],
            problem.clone(),
        );
        match (old, problem) {
            (None, Some(problem)) => tracing::warn!(
                "database {}: {problem}. Mail is not held up, and this is tried again",
                self.database
            ),
            (Some(_), None) => tracing::info!("database {}: archiving goes on", self.database),
            _ => {}
        }
    }

    /// Runs a step on which the upload of the log hangs.
    pub(super) async fn watched<T>(&self, step: impl Future<Output = T>) -> T {
        self.state.lock().waiting_since = Some(Instant::now());
        let outcome = step.await;
        let mut state = self.state.lock();
        (state.waiting_since, state.answered_at) = (None, Some(Instant::now()));
        outcome
    }

    /// For how long the copy has held log without word of its commit.
    pub(super) fn in_doubt_for(&self) -> Option<Duration> {
        self.state.lock().unapplied.map(|it| it.1.elapsed())
    }

    /// Whether the log has waited too long for the archive's answer.
    pub fn hangs(&self) -> bool {
        let is_late =
            (self.state.lock().waiting_since).is_some_and(|it| it.elapsed() > STUCK_AFTER);
        is_late && !self.is_only_busy()
    }

    /// Another copy that sent the same log would only take away the link.
    fn is_only_busy(&self) -> bool {
        self.state.lock().is_sending_backlog && self.history.bucket().answers()
    }

    /// Whether this copy tries to upload the log, and gets nowhere.
    pub fn is_stuck(&self) -> bool {
        let (hangs, is_only_busy) = (self.hangs(), self.is_only_busy());
        let state = self.state.lock();
        // A problem stays on record while there is no log to try again with.
        let is_retrying = state.waiting_since.is_some()
            || (state.answered_at).is_some_and(|it| it.elapsed() < RETRY_AFTER * 3 / 2);
        hangs || (is_retrying && !is_only_busy && state.problems[Task::Log as usize].is_some())
    }

    async fn session(&self, timeline: &Timeline) -> Result<Infallible> {
        self.watched(self.join(timeline)).await?;
        self.watched(self.check_marks_of_others()).await?;
        let archive = (self.history.ownership().label())
            .ok_or(ArchiveError::NotUploading)?
            .id;
        let (progress, end) = self.watched(self.survey(timeline)).await?;
        let unchecked = progress.unchecked_sets();
        let last_change = self.watched(timeline.last_change()).await?;
        self.state.lock().last_change = last_change.map_or(UnixMs(0), |it| it.time);
        let has_caught_up = self.catches_up(timeline, progress.end).await?;
        self.watched(self.refuse_foreign_log(timeline)).await?;
        if let Some(end) = end {
            self.refuse_if_foreign(timeline, end).await?;
        }
        if !has_caught_up {
            return Err(ArchiveError::Diverged(self.database));
        }
        {
            let mut state = self.state.lock();
            (state.progress, state.archive, state.log_end) = (Some(progress), archive, end);
        }
        self.note(Task::Log, &Ok(()));
        // Listing the packs of a large database takes minutes, so the log does not wait for it.
        let page_sets = async {
            let spoilt = timeline.spoilt_among(&unchecked).await?;
            self.with_progress(|it| it.sets_checked(&spoilt))?;
            self.upload_page_sets(timeline).await
        };
        tokio::select! {
            ended = self.upload_log(timeline, end) => ended,
            ended = page_sets => ended,
            ended = self.keep_up(timeline) => ended,
            never = self.keep_confirming(timeline) => Ok(never),
            never = self.try_ranges(timeline) => Ok(never),
        }
    }

    /// What a listing of the sets and the log shows, and the point at which the archived log ends.
    pub(super) async fn survey(&self, timeline: &Timeline) -> Result<(Progress, Option<LogPoint>)> {
        let mut sets = timeline.sets().await?;
        sets.retain(|set| set.kind != SetKind::Partial);
        let mut end = None;
        while let Some(&set) = sets.last().filter(|_| end.is_none()) {
            end = (timeline.usable(timeline.manifest(set).await)?).map(|it| it.from);
            sets.pop_if(|_| end.is_none());
        }
        // The newest whole set may need log that is not there yet, so the one before counts too.
        let whole = sets.iter().filter(|set| set.kind == SetKind::Whole);
        let first = whole.rev().take(2).last().or(sets.last());
        let first = first.map_or(Position(0), |set| set.from);
        let mut segments = timeline.segments_from(first).await?;
        while let Some(&last) = segments.iter().max_by_key(|segment| segment.end)
            && end.is_none_or(|end| end.position < last.end)
        {
            match timeline.usable(timeline.trailer(last).await)? {
                Some(trailer) => end = Some(trailer.end),
                None => segments.retain(|segment| *segment != last),
            }
        }
        let start = match end {
            Some(end) => end.position,
            None => self.first_to_upload(timeline).await?,
        };
        let mut progress = Progress::new(&sets, &segments, start);
        // A restore takes the newest set, and one that is holed leans on the whole one before.
        let whole = sets.iter().rfind(|set| set.kind == SetKind::Whole);
        progress.await_check_of(sets.last().into_iter().chain(whole).copied().collect());
        Ok((progress, end))
    }

    /// Has one taken now, whether or not it is due.
    pub fn want_page_set(&self) {
        self.state.lock().wanted_set.get_or_insert_default();
    }

    /// `None` unless this copy is the uploader.
    pub fn status(&self) -> Option<Status> {
        self.look()?;
        let look = |store: &Store| (store.applied().position, store.end().position);
        let (applied, end) = self.copy.inspect(look)?;
        let state = self.state.lock();
        // An active may have confirmed it, and died before it could say so.
        let doubt = (state.unapplied.map(|it| it.1.elapsed())).filter(|it| *it > IN_DOUBT_AFTER);
        let in_doubt = "its last changes are not known to be committed, so only a restore of the latest state has them";
        // A new uploader goes by what it has heard, until it has read the archive.
        let heard = state
            .archived
            .filter(|_| state.progress.is_none())
            .min(Some(applied));
        let restorable = state.restorable.max(heard).unwrap_or(Position::START);
        let oldest = state.marks.passed(restorable);
        let progress = state.progress.as_ref();
        let age = oldest.map(|time| UnixMs::now().since(time)).max(doubt);
        Some(Status {
            is_restorable: progress.and_then(Progress::restorable).is_some(),
            lag_bytes: doubt.map_or(applied, |_| end) - restorable,
            lag_ms: age.map_or(0, |it| it.as_millis() as u64),
            last_page_set: progress.and_then(|it| Some(it.last_set?.time)),
            damaged_objects: state.damaged_objects,
            problem: (state.problem().or(doubt.map(|_| in_doubt.to_owned())))
                .or_else(|| self.history.problem_with_chores()),
        })
    }
}
