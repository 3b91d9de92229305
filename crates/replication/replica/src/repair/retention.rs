//! Decides which log outlives the ring, and for how long (I9).
//!
//! | the log | is copied to a segment | which is deleted |
//! |---|---|---|
//! | changed a page that is not right on this disk: a *last source* | always, or the ring waits | once that page is right, or its image is saved |
//! | is needed at a start, as this disk keeps losing its map or root: a last source too | always, or the ring waits | once they are read back right |
//! | is not yet with two other sound copies, or the archive lacks it: a *precaution* | if there is room | once they have it, or room is short |
//! | neither | never | |
//!
//! A copy is *sound* if it is caught up, its disk works, and it has each page or else the log for it.

use std::time::Duration;

use candor_disk::{FileKind, SegmentName};
use candor_store::sabotage::Sabotage;
use candor_store::{Damage, Deleting, Position, ReadId, SegmentError, SegmentOutcome};
use roaring::RoaringBitmap;

use super::log_patrol::LogPatrol;
use super::pass::{Pace, PageSetReader};
use crate::context::Context;
use crate::{KeptLog, KeptLogAlarm, Notice};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// When a copy goes, all of a node's databases would begin to copy their log at once, and hold up
/// the mail that waited for the failover. So the read-back is put off by a sixteenth of the ring
/// for each second that is left of this.
const RESPITE: Duration = Duration::from_secs(6);
/// Read errors that last through this many tries are bad blocks, and the rest is saved without them.
const TRIES_BEFORE_SKIPPING_BAD_BLOCKS: u32 = 20;
/// For a disk that does not tell its size.
const ASSUMED_DISK_BYTES: u64 = 64 << 30;
/// Precautions end while this share of the disk can still be filled with mail.
const MAIL_ROOM_PERCENT: u64 = 5;

#[derive(Clone, Copy, PartialEq)]
enum Need {
    LastSource,
    Precaution,
}

#[derive(Default)]
enum Deletion {
    #[default]
    None,
    Listing,
    ReadingBack(SegmentName, RoaringBitmap),
    Deleting,
}

#[derive(Default)]
pub(crate) struct Retention {
    deletion: Deletion,
    pass: PageSetReader,
    /// The end of the last batch for which a walk of the ring was started.
    walked_batch: Position,
    /// The size of the segment that is being written.
    writing_bytes: Option<u64>,
    /// Writes that have failed in a row, and why the last one did.
    failures: Option<(u32, String)>,
    /// How many of the latest of those could not read the ring.
    read_failures: u32,
    /// The end of the last batch whose pages have all been read, so that its need is known.
    read_batch: Option<Position>,
    /// When to try again after a failure.
    writes_after: Duration,
    deletes_after: Duration,
    respite_until: Duration,
    /// Log was given up for want of room, since the copies were last sound.
    has_given_up_log: bool,
    /// As of the last patrol.
    status: KeptLog,
}

impl Retention {
    /// Waiting for room or for a retry needs no ticks: `Input::Patrol` ends it.
    pub fn is_idle(&self) -> bool {
        matches!(self.deletion, Deletion::None)
    }

    pub fn status(&self) -> &KeptLog {
        &self.status
    }

    /// One that is behind goes on, or its writers would soon wait for all of its copying.
    pub fn copy_went(&mut self, cx: &Context) {
        if cx.store.can_put_off_read_back() {
            self.respite_until = cx.now + RESPITE;
        }
    }

    pub fn heed_respite(&self, cx: &mut Context) {
        let left = self.respite_until.saturating_sub(cx.now);
        cx.store.put_off_read_back(left.as_secs());
    }

    /// Why the log of the batch that is being read back must be kept, if it must.
    fn need(cx: &Context) -> Option<Need> {
        let (pages, end) = (cx.store.read_back_pages()?, cx.store.read_back_end()?);
        let is_last = !pages.is_disjoint(cx.store.unconfirmed()) || cx.store.is_map_lost(end);
        if is_last && !Sabotage::RecycleLastSource.is_on() {
            return Some(Need::LastSource);
        }
        (end > safe_through(cx) && !Sabotage::NoPrecaution.is_on()).then_some(Need::Precaution)
    }

    /// Read errors may pass, so a precaution is saved with holes only when it can wait no longer.
    fn is_last_try(&self, cx: &Context) -> bool {
        cx.store.is_read_back_late()
            && !cx.saves_ring
            && self.read_batch == cx.store.read_back_end()
            && Self::need(cx) == Some(Need::Precaution)
    }

    /// Whether the ring may reuse the log of the batch that has just been read back.
    pub fn lets_batch_go(&mut self, cx: &mut Context) -> bool {
        self.read_batch = cx.store.read_back_end();
        match Self::need(cx) {
            _ if self.writing_bytes.is_some() => false,
            _ if cx.store.is_batch_in_segments() => true,
            Some(Need::LastSource) => false,
            _ if (self.read_batch).is_some_and(|end| !cx.store.is_map_read_back(end)) => false,
            None => true,
            Some(Need::Precaution) => {
                let log = cx.store.log_due_for_segment();
                let can_keep = (self.failures.is_none() || self.read_failures > 0)
                    && log.is_some_and(|log| has_room(cx, log.end - log.start));
                let gives_up = !can_keep && cx.store.is_read_back_late();
                if gives_up {
                    self.give_up_log(cx);
                }
                gives_up
            }
        }
    }

    fn give_up_log(&mut self, cx: &mut Context) {
        self.status.alarm.get_or_insert(KeptLogAlarm::OutOfRoom);
        if !std::mem::replace(&mut self.has_given_up_log, true) {
            cx.notice(Notice::KeptLog(KeptLogAlarm::OutOfRoom));
        }
    }

    pub fn inspected(&mut self, cx: &Context, id: ReadId) {
        self.pass.inspected(cx, id);
    }

    pub fn advance(&mut self, cx: &mut Context, log_patrol: &mut LogPatrol) {
        if let Deletion::ReadingBack(..) = self.deletion {
            let pace = match is_room_short(cx) {
                true => Pace::Steady,
                false => Pace::Background,
            };
            self.pass.advance(cx, pace);
        }
        let is_filling_holes = self.fill_holes(cx, log_patrol);
        let is_time =
            cx.now >= self.writes_after || (self.read_failures > 0 && self.is_last_try(cx));
        if !is_filling_holes && is_time && cx.store.can_use_segments() {
            self.write(cx);
        }
        if cx.now >= self.deletes_after && cx.store.can_use_segments() {
            self.delete(cx);
        }
    }

    /// The scrubber does not see a hole that a segment took over from the ring. So log that must be kept is
    /// checked first, unless writers would have to wait for that. Returns true meanwhile.
    fn fill_holes(&mut self, cx: &Context, log_patrol: &mut LogPatrol) -> bool {
        let has_time = !cx.store.is_read_back_late() && !cx.saves_ring;
        let Some(log) = (cx.store.read_back_log()).filter(|log| has_time && !log.is_empty()) else {
            return false;
        };
        if self.walked_batch != log.end && Self::need(cx).is_some() {
            self.walked_batch = log.end;
            log_patrol.walk_over(log);
        }
        (cx.store.log_due_for_segment()).is_some_and(|piece| !log_patrol.has_passed(piece.end))
    }

    fn write(&mut self, cx: &mut Context) {
        let (log, need) = match cx.saves_ring {
            true => (Some(cx.store.log_only_in_ring()), Some(Need::LastSource)),
            false => (cx.store.log_due_for_segment(), Self::need(cx)),
        };
        let Some((log, need)) = log.filter(|log| !log.is_empty()).zip(need) else {
            if need.is_none() {
                self.forget_failures();
            }
            return;
        };
        let (bytes, failures) = (
            log.end - log.start,
            self.failures.as_ref().map_or(0, |it| it.0),
        );
        if need == Need::Precaution && !has_room(cx, bytes) {
            return;
        }
        let skips_bad_blocks =
            self.is_last_try(cx) || self.read_failures >= TRIES_BEFORE_SKIPPING_BAD_BLOCKS;
        if !cx.store.has_segments() && failures == 0 {
            cx.notice(Notice::KeepingLog);
        }
        cx.store.write_segment(log, skips_bad_blocks);
        self.writing_bytes = Some(bytes);
        self.report_bytes(cx);
    }

    fn forget_failures(&mut self) {
        (self.failures, self.read_failures, self.writes_after) = (None, 0, Duration::ZERO);
    }

    fn delete(&mut self, cx: &mut Context) {
        match &self.deletion {
            Deletion::None if cx.store.has_segments() => {
                let is_forced =
                    is_room_short(cx) && cx.pacer.keeps_much(cx.store.config().database);
                let through = match is_forced {
                    true => Position(u64::MAX),
                    false => safe_through(cx),
                };
                if let Some(name) = cx.store.segment_to_delete(through) {
                    cx.store.list_segment_pages(name);
                    self.deletion = Deletion::Listing;
                }
            }
            Deletion::ReadingBack(name, pages) if self.pass.is_done() => {
                let is_precaution = name.start < name.end && Position(name.end) > safe_through(cx);
                // A copy may have gone away during the read-back.
                if is_precaution && !is_room_short(cx) {
                    self.deletion = Deletion::None;
                    return;
                }
                match cx.store.delete_segment(*name, pages) {
                    Deleting::SavingImages => {}
                    Deleting::StillNeeded => self.deletion = Deletion::None,
                    Deleting::Started => {
                        self.deletion = Deletion::Deleting;
                        if is_precaution {
                            self.give_up_log(cx);
                        }
                    }
                }
                self.report_bytes(cx);
            }
            _ => {}
        }
    }

    pub fn segment_done(&mut self, cx: &mut Context, log: &mut LogPatrol, outcome: SegmentOutcome) {
        match outcome {
            SegmentOutcome::Written => self.forget_failures(),
            SegmentOutcome::NotWritten(error) => {
                let failures = self.failures.as_ref().map_or(0, |it| it.0);
                self.failures = Some((failures.saturating_add(1), error.to_string()));
                let is_ring_unreadable = matches!(&error, SegmentError::Damaged(finding)
                    if finding.file.kind == FileKind::Log);
                self.read_failures = if is_ring_unreadable {
                    self.read_failures + 1
                } else {
                    0
                };
                self.writes_after = cx.now + RETRY_DELAY;
                // It was images, which a deletion was waiting for.
                if self.writing_bytes.is_none() {
                    self.deletion = Deletion::None;
                    self.deletes_after = self.writes_after;
                }
                if let (SegmentError::Damaged(finding), 0) = (error, failures) {
                    // A peer may have the records that the ring cannot give.
                    if matches!(finding.damage, Damage::Unreadable(_)) {
                        log.walk_from(Position(0));
                    }
                    cx.report(finding);
                }
            }
            SegmentOutcome::PagesListed(name, pages) => {
                self.pass.add(&pages);
                self.deletion = Deletion::ReadingBack(name, pages);
            }
            SegmentOutcome::Scrubbed(finding) => {
                return finding.into_iter().for_each(|it| cx.report(it));
            }
            SegmentOutcome::Deleted => self.deletion = Deletion::None,
            SegmentOutcome::NotDeleted(_) => {
                (self.deletion, self.deletes_after) = (Deletion::None, cx.now + RETRY_DELAY);
            }
        }
        self.writing_bytes = None;
        self.report_bytes(cx);
    }

    /// Tells the disk's other copies how much this one keeps.
    fn report_bytes(&mut self, cx: &Context) {
        let mut bytes = cx.store.segment_bytes();
        (self.status.bytes, self.status.last_source_bytes) = (bytes.all, bytes.needed);
        bytes.all += self.writing_bytes.unwrap_or(0);
        cx.pacer
            .note_segment_bytes(cx.store.config().database, bytes);
    }

    /// The node's regular call.
    pub fn patrol(&mut self, cx: &mut Context) {
        self.report_bytes(cx);
        cx.patrol_twin();
        cx.store.zero_old_log(cx.now, safe_through(cx));
        let unarchived = cx.pacer.unarchived(cx.store.config().database);
        self.has_given_up_log &= cx.sound_through == Position(0)
            || unarchived.is_some_and(|it| it < cx.store.log_start());
        let is_last_source = cx.saves_ring || Self::need(cx) == Some(Need::LastSource);
        let alarm = match &self.failures {
            Some((_, error)) if is_last_source => Some(KeptLogAlarm::CannotSave(error.clone())),
            _ if self.status.last_source_bytes > 0
                && cx.pacer.segment_bytes().needed > budget(cx) =>
            {
                Some(KeptLogAlarm::LastSourcesFillBudget)
            }
            _ => None,
        };
        let was_refusing = std::mem::replace(&mut cx.cannot_keep_last_source, alarm.is_some());
        if let Some(alarm) = alarm.clone().filter(|_| !was_refusing) {
            cx.notice(Notice::KeptLog(alarm));
        }
        self.status.alarm = alarm
            .or((cx.store.damaged_segments() > 0).then_some(KeptLogAlarm::Damaged))
            .or(self.has_given_up_log.then_some(KeptLogAlarm::OutOfRoom));
    }
}

/// Log up to here needs no precaution.
fn safe_through(cx: &Context) -> Position {
    let unarchived = cx.pacer.unarchived(cx.store.config().database);
    unarchived.map_or(cx.sound_through, |it| it.min(cx.sound_through))
}

/// How much all the segments on this disk may take.
fn budget(cx: &Context) -> u64 {
    disk_bytes(cx) / 100 * u64::from(cx.pacer.settings().kept_log_percent)
}

fn disk_bytes(cx: &Context) -> u64 {
    (cx.space.disk()).map_or(ASSUMED_DISK_BYTES, |disk| disk.total_bytes)
}

/// Whether that much more may be kept as a precaution.
pub(super) fn has_room(cx: &Context, bytes: u64) -> bool {
    let for_mail = disk_bytes(cx) / 100 * MAIL_ROOM_PERCENT;
    cx.pacer.segment_bytes().all + bytes <= budget(cx)
        && (cx.space.spare_bytes()).is_none_or(|spare| spare >= for_mail + bytes)
}

/// Old precautions go early enough that there is always room for new ones.
fn is_room_short(cx: &Context) -> bool {
    !has_room(
        cx,
        (budget(cx) / 16).max(cx.store.config().window_bytes() * 5 / 8),
    )
}
