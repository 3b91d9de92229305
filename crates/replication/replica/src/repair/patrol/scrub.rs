//! Reads everything, slowly and for ever: pages, the ring, the segments, then the map and the root.
//! Its place among the pages is saved with each checkpoint, so a restart does not set it back.

use std::time::Duration;

use candor_store::{PAGE_BYTES, PageId, Position, ReadId};

use super::READ_PAGES;
use crate::context::{BATCH_BYTES, Context};
use crate::repair::log_patrol::LogPatrol;
use crate::repair::scrub_queue::Turn;

const READ_BYTES: u64 = (READ_PAGES * PAGE_BYTES) as u64;
/// An idle copy makes no checkpoints of its own.
const SAVE_EVERY: Duration = Duration::from_secs(120);
/// When the last pass began is not saved. So a node that restarts often would otherwise make none.
const FIRST_PASS_WITHIN: Duration = Duration::from_secs(3600);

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
    opened: Option<Duration>,
    began: Option<Duration>,
    /// The last checkpoint, and when it was seen or the next was asked for.
    saved: (Position, Duration),
    turn: Option<Turn>,
    reading: Option<ReadId>,
}

impl Scrub {
    pub fn patrol(&mut self, cx: &mut Context) {
        let (opened, every) = (
            *self.opened.get_or_insert(cx.now),
            cx.pacer.settings().scrub_every,
        );
        let is_due = match self.began {
            _ if cx.store.bookmark() > PageId(0) => true,
            Some(began) => cx.since(began) >= every,
            None => cx.since(opened) >= every.min(FIRST_PASS_WITHIN),
        };
        let saved = (cx.store.checkpoint().position, cx.now);
        match self.stage {
            // A pass makes checkpoints.
            Stage::Resting if is_due && !cx.store.is_behind_root() => {
                (self.stage, self.began, self.saved) = (Stage::Pages, Some(cx.now), saved);
            }
            Stage::Pages if saved.0 != self.saved.0 => self.saved = saved,
            Stage::Pages if cx.since(self.saved.1) >= SAVE_EVERY => {
                self.saved = saved;
                cx.store.request_checkpoint();
            }
            _ => {}
        }
    }

    pub fn inspected(&mut self, id: ReadId) {
        self.reading.take_if(|ours| *ours == id);
    }

    pub fn advance(&mut self, cx: &mut Context, log: &mut LogPatrol) {
        let (from, count) = (cx.store.bookmark().0, cx.store.pages_to_check());
        let mut may_read = |cx: &Context, bytes| cx.pacer.may_scrub(&mut self.turn, bytes, cx.now);
        match self.stage {
            Stage::Pages if self.reading.is_some() => {}
            // Another walk of the log may cover only its end.
            Stage::Pages if from >= count && !log.is_done() => {}
            Stage::Pages if from >= count => {
                cx.store.set_bookmark(PageId(0));
                log.scrub();
                self.stage = Stage::Log;
            }
            Stage::Pages if may_read(cx, READ_BYTES) => {
                let (id, until) = (ReadId(cx.next_id()), count.min(from + READ_PAGES as u32));
                // A busy page is being read or written anyway, and pending ones are the fetcher's.
                let pages = (from..until).filter(|&page| !cx.store.pending().contains(page));
                cx.store.inspect(id, pages.map(PageId).collect());
                cx.store.check_map_in_memory(from..until);
                cx.store.set_bookmark(PageId(until));
                self.reading = Some(id);
            }
            Stage::Log if log.is_done() => {
                cx.store.begin_segment_scrub();
                self.stage = Stage::Segments;
                self.advance(cx, log);
            }
            Stage::Log if log.awaits_allowance() && may_read(cx, BATCH_BYTES) => {
                log.allow(BATCH_BYTES)
            }
            Stage::Segments => match cx.store.segment_scrub_bytes() {
                Some(bytes) if cx.store.can_use_segments() && may_read(cx, bytes) => {
                    cx.store.scrub_segment()
                }
                Some(_) => {}
                None => {
                    cx.store.check_metadata();
                    cx.store.zero_old_log_again();
                    cx.cases.counts.scrub_passes += 1;
                    self.stage = Stage::Resting;
                }
            },
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_monthly_pass_begins_though_the_node_restarts_every_day() {
        let (mut cx, mut scrub) = (Context::of_new_copy(), Scrub::default());
        let day = Duration::from_secs(24 * 3600);
        cx.pacer.set(crate::RepairSettings {
            scrub_every: 30 * day,
            ..Default::default()
        });
        scrub.patrol(&mut cx);
        assert!(scrub.stage == Stage::Resting);
        cx.now += day;
        scrub.patrol(&mut cx);
        assert!(scrub.stage == Stage::Pages);
    }
}
