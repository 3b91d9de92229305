//! The active's side of one passive: greeting it, seeding it if need be, and shipping the log.
//!
//! Each passive has its own place and window, and is fed from the ring once it falls out of the
//! log's tail. So a slow one costs the others nothing.

use std::time::Duration;

use bytes::Bytes;
use candor_store::{Epoch, MapParts, Position, ReadId, Record};

use super::backlog::Backlog;
use super::dispatch::GROUP_BYTES;
use crate::context::{BATCH_BYTES, Context, Reader};
use crate::invariant::invariant;
use crate::message::{Ack, Append, Session};
use crate::standing::{Standing, common_end};
use crate::{Assignment, DataFolderId, InstanceId, Message, NodeId, Notice};

/// The most log that a passive may have been sent and not have synced.
pub(crate) const WINDOW_BYTES: u64 = 8 << 20;
/// The standby is sent something this often, unless a good deal gathers sooner.
pub(super) const GATHER_FOR: Duration = Duration::from_millis(25);
const GATHER_BYTES: u64 = 2 * GROUP_BYTES;
const GREET_EVERY: Duration = Duration::from_millis(250);
/// Without an answer for this long, a message may have been lost.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A passive that owes an acknowledgement for this long is silent.
const SILENT_AFTER: Duration = Duration::from_secs(2);
const SEED_PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Feed {
    node: NodeId,
    stage: Stage,
    /// Who began the session. Sessions are random, so every acknowledgement in it is that one's.
    pub follower: (InstanceId, DataFolderId),
    /// The passive's last word, in this session.
    pub ack: Option<Ack>,
    /// When it last synced more, or owed nothing.
    pub progressed: Duration,
    asked_at: Option<Duration>,
}

enum Stage {
    Greeting,
    /// The passive has diverged, so it is sent neither log nor seed.
    Suspended(Session),
    /// The passive was emptied, and stays so until this active is confirmed. With any log, it would
    /// pass for a witness of epochs that it has forgotten.
    KeptEmpty(Session),
    Seeding {
        session: Session,
        index: u32,
        parts: Box<MapParts>,
    },
    Streaming(Stream),
}

struct Stream {
    session: Session,
    /// Where the window starts, until the first acknowledgement.
    start: Position,
    next: Position,
    reading: Option<ReadId>,
    backlog: Backlog,
    told: Option<News>,
    told_at: Duration,
}

/// What every append tells the passive, beside the records.
#[derive(Clone, Copy)]
pub(super) struct News {
    pub commit: Position,
    /// Every passive has the log up to here.
    pub everywhere: Position,
    /// The other two copies are sound, and have the log up to here.
    pub sound_through: Position,
    pub published: bool,
    pub probe: u64,
    /// Later records wait for their group.
    pub released: Position,
    /// Commits go on without a passive that is catching up, so it can be made to wait.
    pub is_paced: bool,
}

impl Feed {
    pub fn new(node: NodeId, now: Duration) -> Self {
        Self {
            node,
            stage: Stage::Greeting,
            follower: Default::default(),
            ack: None,
            progressed: now,
            asked_at: None,
        }
    }

    /// Ends the session. A new one is offered, but not faster than greetings go.
    pub fn restart(&mut self) {
        (self.stage, self.ack) = (Stage::Greeting, None);
    }

    pub fn suspend(&mut self, session: Session) {
        (self.stage, self.ack) = (Stage::Suspended(session), None);
    }

    pub fn keep_empty(&mut self, session: Session, standing: &Standing) {
        (self.stage, self.ack) = (Stage::KeptEmpty(session), None);
        self.follower = (standing.instance, standing.folder);
    }

    pub fn is_kept_empty(&self) -> bool {
        matches!(self.stage, Stage::KeptEmpty(_))
    }

    /// It obeys this active, and has not diverged.
    pub fn answers(&self) -> bool {
        self.ack.is_some() || self.is_kept_empty()
    }

    pub fn greet_now(&mut self) {
        self.restart();
        self.asked_at = None;
    }

    pub fn session(&self) -> Option<Session> {
        match &self.stage {
            Stage::Greeting => None,
            Stage::Suspended(session)
            | Stage::KeptEmpty(session)
            | Stage::Seeding { session, .. }
            | Stage::Streaming(Stream { session, .. }) => Some(*session),
        }
    }

    pub fn check_invariants(&self, cx: &Context, last_probe: u64) {
        let Stage::Streaming(stream) = &self.stage else {
            return invariant!(
                cx,
                self.ack.is_none(),
                "an acknowledgement ends with its stream"
            );
        };
        invariant!(
            cx,
            stream.start <= stream.next && stream.next <= cx.store.end().position,
            "a feed's place lies within the log"
        );
        invariant!(
            cx,
            (stream.reading).is_none_or(|id| cx.log_reads.contains_key(&id)),
            "a feed waits only for a read that is under way"
        );
        if let Some(ack) = self.ack {
            invariant!(
                cx,
                ack.session == stream.session
                    && ack.durable <= stream.next
                    && ack.probe <= last_probe,
                "a passive acknowledges only what it was sent in this session"
            );
        }
    }

    pub fn durable(&self) -> Option<Position> {
        self.ack.map(|ack| ack.durable)
    }

    /// Whether `assignment` has the instance that follows now as an acker.
    pub fn is_listed_in(&self, assignment: &Assignment) -> bool {
        assignment.ackers.contains(&self.node) && assignment.names(self.node, self.follower.0)
    }

    /// Trusted, and keeping up its end.
    pub fn keeps_up(&self, cx: &Context) -> bool {
        // An idle database gets no ticks, so `progressed` is old although nothing is owed.
        let owes_nothing = self.durable() == Some(cx.store.end().position);
        self.ack.is_some_and(|ack| ack.caught_up)
            && (owes_nothing || cx.since(self.progressed) < SILENT_AFTER)
    }

    pub fn follow(
        &mut self,
        cx: &mut Context,
        session: Session,
        standing: &Standing,
        needs_seed: bool,
    ) {
        if self.session() == Some(session) {
            return;
        }
        self.restart();
        self.follower = (standing.instance, standing.folder);
        self.asked_at = Some(cx.now);
        let at = common_end(&cx.store.runs_from(Position::START), &standing.runs);
        if needs_seed || at < cx.store.log_start() {
            return self.start_seed(cx, session);
        }
        cx.send(self.node, Message::Resume { session, at });
        self.stage = Stage::Streaming(Stream {
            session,
            start: at,
            next: at,
            reading: None,
            backlog: Backlog::new(cx.store.end().position - at),
            told: None,
            told_at: cx.now,
        });
    }

    fn start_seed(&mut self, cx: &mut Context, session: Session) {
        cx.notice(Notice::Seeding(self.node));
        let (index, parts) = (0, Box::new(cx.store.map_image().into_parts()));
        self.ack = None;
        self.stage = Stage::Seeding {
            session,
            index,
            parts,
        };
        self.seed_taken(cx, session, None);
    }

    pub fn seed_taken(&mut self, cx: &mut Context, of: Session, taken: Option<u32>) {
        if let Stage::Seeding {
            session,
            index,
            parts,
        } = &mut self.stage
            && (*session, index.checked_sub(1)) == (of, taken)
            && let Some(part) = parts.next()
        {
            let session = *session;
            cx.send(
                self.node,
                Message::Seed {
                    session,
                    index: *index,
                    part,
                    lacks_pages: !cx.store.pending().is_empty() || !cx.store.is_complete(),
                },
            );
            *index += 1;
            (self.progressed, self.asked_at) = (cx.now, Some(cx.now));
        }
    }

    pub fn acknowledged(&mut self, cx: &Context, mut ack: Ack) {
        let Stage::Streaming(stream) = &self.stage else {
            return;
        };
        if ack.session != stream.session || ack.durable > stream.next {
            return;
        }
        if Some(ack.durable) > self.durable() {
            (self.progressed, self.asked_at) = (cx.now, Some(cx.now));
        }
        if let Some(last) = self.ack {
            ack.durable = ack.durable.max(last.durable);
            ack.probe = ack.probe.max(last.probe);
            ack.caught_up |= last.caught_up;
        }
        self.ack = Some(ack);
    }

    pub fn log_read(
        &mut self,
        cx: &mut Context,
        id: ReadId,
        records: Option<Vec<Record>>,
        news: News,
    ) {
        let Stage::Streaming(stream) = &mut self.stage else {
            return;
        };
        if stream.reading.take_if(|reading| *reading == id).is_none() {
            return;
        }
        match records {
            Some(records) => {
                let records = records
                    .iter()
                    .map(|record| record.bytes().clone())
                    .collect();
                stream.send(cx, self.node, records, news);
            }
            // This disk has lost that part of the log, but the pages have its effect.
            None => {
                let session = stream.session;
                self.start_seed(cx, session);
            }
        }
    }

    /// Whether the passive has something to answer, and has not for a while.
    pub fn is_overdue(&mut self, cx: &Context, news: News) -> bool {
        let overdue = matches!(self.stage, Stage::Streaming(_))
            && self.is_owing(cx, news)
            && self
                .asked_at
                .is_none_or(|at| cx.since(at) >= ASK_AGAIN_AFTER);
        if overdue {
            self.asked_at = Some(cx.now);
        }
        overdue
    }

    fn is_owing(&self, cx: &Context, news: News) -> bool {
        self.ack.is_none_or(|ack| {
            ack.durable < cx.store.end().position
                || ack.probe < news.probe
                || (news.published && !ack.caught_up)
        })
    }

    pub fn is_settled(&self, cx: &Context, news: News) -> bool {
        let told = matches!(&self.stage, Stage::Streaming(stream)
            if stream.told.is_some_and(|told| told.commit == news.commit));
        !cx.up.contains(&self.node) || (told && !self.is_owing(cx, news))
    }

    pub fn lacks_commit(&self, news: News) -> bool {
        matches!(&self.stage, Stage::Streaming(stream)
            if stream.told.is_some_and(|told| told.commit != news.commit))
    }

    pub fn lacks_records(&self, news: News) -> bool {
        matches!(&self.stage, Stage::Streaming(stream) if stream.next < news.released)
    }

    /// Whether there are records or a probe that it has not been sent.
    pub fn lacks_news(&self, news: News) -> bool {
        matches!(&self.stage, Stage::Streaming(stream)
            if stream.next < news.released || stream.lacks_probe(news))
    }

    /// A new commit position rides on the next records, or on the next probe.
    pub fn advance(&mut self, cx: &mut Context, epoch: Epoch, news: News, may_gather: bool) {
        let waited = self.asked_at.map(|at| cx.since(at));
        let had_all = self.durable();
        match &mut self.stage {
            Stage::Greeting if waited.is_none_or(|waited| waited >= GREET_EVERY) => {
                self.asked_at = Some(cx.now);
                let claimant = cx.instance;
                cx.send(self.node, Message::Lead { epoch, claimant });
            }
            Stage::Seeding { .. } if waited > Some(SEED_PATIENCE) => self.greet_now(),
            Stage::Streaming(stream) => {
                let told_probe = stream.told.map(|told| told.probe);
                if had_all == Some(stream.next) {
                    // Its time to answer starts with whatever is sent next.
                    self.progressed = cx.now;
                    if self
                        .ack
                        .is_some_and(|ack| ack.caught_up && Some(ack.probe) == told_probe)
                    {
                        self.asked_at = Some(cx.now);
                    }
                }
                // One that is still catching up is not held up.
                let is_abreast = self.ack.is_some_and(|ack| ack.caught_up);
                if may_gather && is_abreast && stream.is_gathering(cx, news) {
                    return;
                }
                let is_paced = news.is_paced && !is_abreast;
                let news = News { is_paced, ..news };
                stream.ship(cx, self.node, had_all.unwrap_or(stream.start), news);
                if stream.lacks_probe(news) {
                    stream.send(cx, self.node, Vec::new(), news);
                }
            }
            _ => {}
        }
    }
}

impl Stream {
    /// After a quiet spell nothing waits, so the passives of a quiet database are level.
    fn is_gathering(&self, cx: &Context, news: News) -> bool {
        cx.since(self.told_at) < GATHER_FOR && news.released < self.next + GATHER_BYTES
    }

    fn lacks_probe(&self, news: News) -> bool {
        (self.told).is_none_or(|told| (told.probe, told.published) != (news.probe, news.published))
    }

    fn ship(&mut self, cx: &mut Context, node: NodeId, durable: Position, news: News) {
        while self.reading.is_none()
            && self.next < news.released
            && self.next - durable < WINDOW_BYTES
            && (!news.is_paced
                || self
                    .backlog
                    .allows_batch(cx, node, news.released - self.next))
        {
            let until = news.released.min(self.next + BATCH_BYTES);
            let batch = cx.store.recent_records(self.next).map(|records| {
                let batch = records.take_while(|record| record.position() < until);
                batch.map(|record| record.bytes().clone()).collect()
            });
            match batch {
                Some(records) => self.send(cx, node, records, news),
                None => {
                    self.reading = cx.read_log(Reader::Feed(node), self.next);
                    return;
                }
            }
        }
    }

    fn send(&mut self, cx: &mut Context, node: NodeId, records: Vec<Bytes>, news: News) {
        let from = self.next;
        self.next = from
            + records
                .iter()
                .map(|record| record.len() as u64)
                .sum::<u64>();
        (self.told, self.told_at) = (Some(news), cx.now);
        let append = Append {
            session: self.session,
            from,
            records,
            commit: news.commit,
            everywhere: news.everywhere,
            sound_through: news.sound_through,
            published_end: news.published.then(|| cx.store.end().position),
            probe: news.probe,
        };
        cx.send(node, Message::Append(append));
    }
}
