//! Walks the retained log on the disk, and fills its holes from memory, a peer or a stand-in (I5).

use std::ops::Range;
use std::time::Duration;

use candor_store::{Finding, LogPoint, Lsn, Position, ReadId, Record};

use super::scrub_queue::Turn;
use crate::context::{BATCH_BYTES, Context};
use crate::stand_in::Request;
use crate::{Message, NodeId};

const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A question or its answer can be lost, so silence is not yet a no.
const ASKS_PER_PEER: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Peer(NodeId),
    StandIn(NodeId),
}

#[derive(Default)]
enum Stage {
    #[default]
    Ready,
    Reading(ReadId),
    /// There is a hole at `at`. These sources have yet to be asked, the last one first.
    Asking {
        untried: Vec<Source>,
        asked: Option<(Source, Duration)>,
        /// Where to go on if none can fill it: the nearest record boundary that any copy knows.
        resume: Position,
    },
    Mending,
}

#[derive(Default)]
pub(crate) struct LogPatrol {
    stage: Stage,
    /// The next record to read. The walk is over once that is at `until`.
    at: Position,
    until: Position,
    /// A walk that is wanted, from the first known boundary at or after this.
    wanted: Option<Position>,
    /// The scrubber's walk reads only as much as it is given.
    allowance: Option<u64>,
    /// A sweep's walk takes turns with those of the disk's other copies, which all start together.
    is_sweep: bool,
    turn: Option<Turn>,
    /// The end of the last record that it has read or mended.
    passed: Option<LogPoint>,
}

impl LogPatrol {
    fn is_walking(&self) -> bool {
        self.at < self.until || !matches!(self.stage, Stage::Ready)
    }

    pub fn is_done(&self) -> bool {
        self.wanted.is_none() && !self.is_walking()
    }

    pub fn is_idle(&self) -> bool {
        self.is_done() || self.awaits_allowance()
    }

    pub fn awaits_allowance(&self) -> bool {
        self.allowance == Some(0) && matches!(self.stage, Stage::Ready)
    }

    /// Walks without pause. It takes the place of the scrubber's walk.
    pub fn walk_from(&mut self, position: Position) {
        self.is_sweep = false;
        if self.allowance.take().is_some() {
            self.wanted = Some(Position(0));
        }
        self.wanted = Some(self.wanted.map_or(position, |wanted| wanted.min(position)));
    }

    /// Walks at the disk's rate for sweeps, unless a walk without pause is under way.
    pub fn sweep_from(&mut self, position: Position) {
        let may_pause = self.is_done() || self.is_sweep || self.allowance.is_some();
        self.walk_from(position);
        self.is_sweep = may_pause;
    }

    /// Walks at least that log without pause. It must start at a record.
    pub fn walk_over(&mut self, log: Range<Position>) {
        self.is_sweep = false;
        match self.is_done() {
            true => (self.at, self.until, self.allowance) = (log.start, log.end, None),
            false => self.walk_from(Position(0)),
        }
    }

    /// Whether no walk has anything left to do before `position`.
    pub fn has_passed(&self, position: Position) -> bool {
        let is_mending = matches!(self.stage, Stage::Mending);
        self.is_done() || (self.wanted.is_none() && self.at >= position && !is_mending)
    }

    /// Call it when no walk is under way.
    pub fn scrub(&mut self) {
        (self.wanted, self.allowance, self.is_sweep) = (Some(Position(0)), Some(0), false);
    }

    pub fn allow(&mut self, bytes: u64) {
        self.allowance = self.allowance.map(|_| bytes);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        match &mut self.stage {
            Stage::Ready => self.read_on(cx),
            Stage::Asking {
                untried,
                asked,
                resume,
            } => {
                asked.take_if(|(_, at)| cx.since(*at) > PEER_ANSWER_TIMEOUT);
                if asked.is_some() {
                    return;
                }
                match untried.pop() {
                    Some(source @ Source::StandIn(node)) => {
                        *asked = Some((source, cx.now));
                        if let Some(run) = cx.store.runs_from(self.at).first() {
                            let (epoch, position) = (run.epoch, self.at);
                            cx.ask_stand_in(node, Request::Fetch(Lsn { epoch, position }));
                        }
                    }
                    Some(source @ Source::Peer(peer)) => {
                        *asked = Some((source, cx.now));
                        let (from, epochs) = (self.at, cx.store.epoch_ids_from(self.at).to_vec());
                        cx.send(peer, Message::FetchOldLog { from, epochs });
                    }
                    None => {
                        self.at = *resume;
                        self.stage = Stage::Ready;
                    }
                }
            }
            Stage::Reading(_) | Stage::Mending => {}
        }
    }

    fn read_on(&mut self, cx: &mut Context) {
        if !self.is_walking() {
            let Some(from) = self.wanted.take() else {
                self.allowance = None;
                return;
            };
            self.at = cx
                .store
                .log_boundary_after(Position(from.0.saturating_sub(1)));
            self.until = cx.store.applied().position;
        }
        self.at = self.at.max(cx.store.log_start());
        if self.at < self.until
            && self.allowance != Some(0)
            && !cx.store.is_seeding()
            && (!self.is_sweep || cx.pacer.may_sweep_log(&mut self.turn, BATCH_BYTES, cx.now))
        {
            let id = ReadId(cx.next_id());
            cx.store.inspect_log(id, self.at, BATCH_BYTES);
            self.allowance = self
                .allowance
                .map(|bytes| bytes.saturating_sub(BATCH_BYTES));
            self.stage = Stage::Reading(id);
        }
    }

    pub fn is_reading(&self, id: ReadId) -> bool {
        matches!(self.stage, Stage::Reading(ours) if ours == id)
    }

    pub fn read(&mut self, cx: &mut Context, read: Result<Vec<Record>, Finding>) {
        self.stage = Stage::Ready;
        match read {
            Ok(records) => {
                self.passed = records.last().map(Record::end);
                self.at = self.passed.map_or(self.until, |it| it.position);
            }
            // The ring came round while it was being read.
            Err(_) if self.at < cx.store.log_start() => {}
            Err(finding) => {
                cx.cases.counts.log_holes_found += 1;
                cx.report(finding);
                let until = self.at + BATCH_BYTES;
                let in_memory = cx.store.recent_records(self.at).into_iter().flatten();
                let in_memory = in_memory
                    .take_while(|record| record.position() < until)
                    .cloned()
                    .collect();
                let peers = cx.peers().into_iter().filter(|peer| cx.up.contains(peer));
                let mut untried = Vec::from_iter(cx.holders_of(self.at).map(Source::StandIn));
                untried.extend(peers.map(Source::Peer));
                self.stage = Stage::Asking {
                    untried: untried.repeat(ASKS_PER_PEER),
                    asked: None,
                    resume: cx.store.log_boundary_after(self.at),
                };
                self.mend(cx, in_memory);
            }
        }
    }

    pub fn peer_answered(
        &mut self,
        cx: &mut Context,
        peer: NodeId,
        from: Position,
        records: Vec<Record>,
        boundary: Position,
    ) {
        self.answered(cx, Source::Peer(peer), from, records, boundary);
    }

    pub fn stand_in_answered(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        from: Position,
        records: impl Iterator<Item = Record>,
    ) {
        // It may hold log of a fork that used the same epoch. The hash chain tells them apart.
        let mut end = self.passed;
        let follows = |it: &Record| end.replace(it.end()).is_some_and(|at| it.follows(&at));
        let records = records.take_while(follows).collect();
        self.answered(cx, Source::StandIn(node), from, records, from);
    }

    fn answered(
        &mut self,
        cx: &mut Context,
        source: Source,
        from: Position,
        records: Vec<Record>,
        boundary: Position,
    ) {
        if let Stage::Asking {
            untried,
            asked,
            resume,
        } = &mut self.stage
            && from == self.at
            && asked.take_if(|(asked, _)| *asked == source).is_some()
        {
            untried.retain(|&it| it != source);
            // A peer that has not got this far knows none.
            if boundary > from {
                *resume = boundary.min(*resume);
            }
            self.mend(cx, records);
        }
    }

    /// The walk goes on after the records. If this write is lost too, the next walk finds that.
    fn mend(&mut self, cx: &mut Context, records: Vec<Record>) {
        let ends = Vec::from_iter(records.iter().map(Record::end));
        if let Some(end) = cx.store.mend_log(self.at, records) {
            self.passed = ends.into_iter().find(|it| it.position == end);
            (self.at, self.stage) = (end, Stage::Mending);
        }
    }

    pub fn mended(&mut self, cx: &mut Context) {
        // The zeroing of old log ends in the same event.
        if matches!(self.stage, Stage::Mending) && !cx.store.has_waiting_mend() {
            cx.cases.counts.log_holes_filled += 1;
            self.stage = Stage::Ready;
        }
    }
}
