//! Reads everything, slowly and for ever: pages, the ring, the segments, then the map and the root.
//! Its place among the pages is saved with each checkpoint, so a restart does not set it back.

use std::time::Duration;

use candor_store::{PAGE_BYTES, PageId, ReadId};

use super::READ_PAGES;
use crate::context::Context;
use crate::repair::log_patrol::LogPatrol;

const READ_BYTES: u64 = (READ_PAGES * PAGE_BYTES) as u64;
/// An idle copy makes no checkpoints of its own.
const SAVE_EVERY: Duration = Duration::from_secs(120);

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Resting,
    Pages,
    Log,
    Segments,
}

#[derive(Default)]
pub(super) struct Scrub {
    stage: Stage,
    began: Option<Duration>,
    saved: Duration,
    patrolled: Option<Duration>,
    credit_bytes: u64,
    /// Credit that is put by, since a part of a segment is read whole.
    saved_up_bytes: u64,
    reading: Option<ReadId>,
}

impl Scrub {
    pub fn patrol(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        let settings = cx.pacer.settings();
        let elapsed = cx.since(self.patrolled.replace(cx.now).unwrap_or(cx.now));
        let share = settings.scrub_bytes_a_second / cx.pacer.copies();
        let earned = (share as f64 * elapsed.as_secs_f64()) as u64;
        // Credit does not pile up, or a pause would be followed by a burst.
        self.credit_bytes = (self.credit_bytes + earned).min(READ_BYTES + share / 2);

        let began = *self.began.get_or_insert(cx.now);
        let resumes = cx.store.bookmark() > PageId(0);
        match self.stage {
            Stage::Resting if resumes || cx.since(began) >= settings.scrub_every => {
                (self.stage, self.began, self.saved) = (Stage::Pages, Some(cx.now), cx.now);
            }
            Stage::Pages if cx.since(self.saved) >= SAVE_EVERY => {
                self.saved = cx.now;
                cx.store.request_checkpoint();
            }
            Stage::Log if self.credit_bytes >= READ_BYTES => {
                log.allow(std::mem::take(&mut self.credit_bytes))
            }
            Stage::Segments if Some(self.saved_up_bytes) < cx.store.segment_scrub_bytes() => {
                self.saved_up_bytes += std::mem::take(&mut self.credit_bytes)
            }
            _ => {}
        }
    }

    pub fn inspected(&mut self, id: ReadId) {
        self.reading.take_if(|ours| *ours == id);
    }

    pub fn advance(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        let (from, count) = (cx.store.bookmark().0, cx.store.page_count());
        match self.stage {
            Stage::Pages if self.reading.is_some() => {}
            // Another walk of the log may cover only its end.
            Stage::Pages if from >= count && !log.is_done() => {}
            Stage::Pages if from >= count => {
                cx.store.set_bookmark(PageId(0));
                log.scrub();
                self.stage = Stage::Log;
            }
            Stage::Pages if self.credit_bytes >= READ_BYTES => {
                let (id, until) = (ReadId(cx.next_id()), count.min(from + READ_PAGES as u32));
                // A busy page is being read or written anyway, and pending ones are the fetcher's.
                let pages = (from..until).filter(|&page| !cx.store.pending().contains(page));
                cx.store.inspect(id, pages.map(PageId).collect());
                cx.store.set_bookmark(PageId(until));
                (self.reading, self.credit_bytes) = (Some(id), self.credit_bytes - READ_BYTES);
            }
            Stage::Log if log.is_done() => {
                cx.store.begin_segment_scrub();
                self.stage = Stage::Segments;
                self.advance(cx, log);
            }
            Stage::Segments => match cx.store.segment_scrub_bytes() {
                Some(bytes) if self.saved_up_bytes < bytes || !cx.store.can_use_segments() => {}
                Some(bytes) => {
                    self.saved_up_bytes -= bytes;
                    cx.store.scrub_segment();
                }
                None => {
                    cx.store.check_map_in_memory();
                    cx.store.check_metadata();
                    cx.cases.counts.scrub_passes += 1;
                    self.stage = Stage::Resting;
                }
            },
            _ => {}
        }
    }
}
