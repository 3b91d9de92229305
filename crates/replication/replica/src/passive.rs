//! A copy that obeys another: fenced by it, then seeded or fed its log.

use std::collections::VecDeque;
use std::time::Duration;

use candor_store::{Epoch, MapBuilder, MapImage, MapPart, Position, Record};

use crate::active::WINDOW_BYTES;
use crate::bridge::Bridge;
use crate::context::Context;
use crate::failover::Canvass;
use crate::invariant::invariant;
use crate::message::{Ack, Append, Remedy, Session};
use crate::succession::Succession;
use crate::{InstanceId, Message, NodeId, NotedCommit, Notice};

/// The first claim may rest on an outdated record, or meet a change of the ackers.
const TAKE_OVER_WITHIN: Duration = Duration::from_secs(2);
/// An idle leader that has missed an offer, or the end of the last session, still believes in that
/// session and sends nothing more.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(1);
const WARN_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Passive {
    pub leader: NodeId,
    pub epoch: Epoch,
    pub claimant: InstanceId,
    pub began: Duration,
    stage: Stage,
    /// The leader's log has contradicted this copy's committed log, in an epoch that both have.
    pub has_diverged: bool,
    /// When it set out to replace the leader, and whether as the preferred copy from now on.
    taking_over: Option<(Duration, bool)>,
    pub succession: Succession,
    /// When it last told the leader that the coordinator is behind, if no answer has come.
    pub warned_at: Option<Duration>,
    /// The leader asks some stand-in through this copy.
    pub is_go_between: bool,
}

enum Stage {
    /// Waits for the leader to start a session, since then.
    Fenced(Duration),
    /// Offers to follow as soon as the store has saved its seed.
    ToOffer,
    /// And when it last did.
    Offered(Session, Duration),
    Seeding {
        session: Session,
        next: u32,
        map: Box<MapBuilder>,
    },
    /// Has the whole seed, and saves what it must of its log before taking it.
    Bridging(Session, Box<Bridge>),
    Streaming(Stream),
}

struct Stream {
    /// Records that the store has no room for yet. The leader's window bounds them.
    inbox: VecDeque<Record>,
    next: Position,
    commit: Position,
    trusted_at: Option<Position>,
    /// The leader has sent something in this session.
    has_heard: bool,
    ack: Ack,
    sent: Option<Ack>,
}

impl Passive {
    pub fn new(leader: NodeId, epoch: Epoch, claimant: InstanceId, now: Duration) -> Self {
        let stage = Stage::Fenced(now);
        Self {
            leader,
            epoch,
            claimant,
            began: now,
            stage,
            has_diverged: false,
            taking_over: None,
            succession: Succession::default(),
            warned_at: None,
            is_go_between: false,
        }
    }

    pub fn offer(&mut self) {
        self.stage = Stage::ToOffer;
    }

    pub fn begin_taking_over(&mut self, cx: &Context, is_preferred: bool) {
        self.taking_over = Some((cx.now, is_preferred));
    }

    pub fn is_caught_up(&self) -> bool {
        matches!(&self.stage, Stage::Streaming(stream) if stream.ack.caught_up)
    }

    /// Most of what the leader may send waits for room in the store.
    pub fn is_far_behind(&self, cx: &Context) -> bool {
        matches!(&self.stage, Stage::Streaming(stream)
            if stream.next > cx.store.end().position + WINDOW_BYTES * 3 / 4)
    }

    /// The end of the leader's log when this copy began to catch up, once it has.
    pub fn caught_up_with(&self) -> Option<Position> {
        match &self.stage {
            Stage::Streaming(stream) if stream.ack.caught_up => stream.trusted_at,
            _ => None,
        }
    }

    /// The session in which it would echo a probe.
    pub fn session(&self) -> Option<Session> {
        match &self.stage {
            Stage::Streaming(stream) => Some(stream.ack.session),
            _ => None,
        }
    }

    pub fn is_settled(&self) -> bool {
        let has_timer = matches!(
            self.stage,
            Stage::Fenced(_) | Stage::Offered(..) | Stage::Bridging(..)
        );
        !has_timer && self.warned_at.is_none()
    }

    pub fn warn_of_old_record(&mut self, cx: &mut Context) {
        self.warned_at = Some(cx.now);
        cx.send(self.leader, Message::CoordinatorBehind);
    }

    pub fn check_invariants(&self, cx: &Context) {
        invariant!(
            cx,
            self.leader != cx.me && cx.up.contains(&self.leader),
            "a passive has a link to its leader"
        );
        let Stage::Streaming(stream) = &self.stage else {
            return;
        };
        let mut next = cx.store.end().position;
        for record in &stream.inbox {
            invariant!(cx, record.position() == next, "the inbox continues the log");
            next = record.end().position;
        }
        invariant!(
            cx,
            stream.next == next,
            "a stream's place is the inbox's end"
        );
        invariant!(
            cx,
            stream.ack.durable <= cx.store.durable(),
            "a passive acknowledges only what it has synced"
        );
        invariant!(
            cx,
            stream.sent == Some(stream.ack),
            "the latest acknowledgement has been sent"
        );
        invariant!(
            cx,
            cx.trusted || !stream.ack.caught_up,
            "a passive that says it has caught up is trusted"
        );
    }

    pub fn is_seeding(&self) -> bool {
        matches!(self.stage, Stage::Seeding { .. } | Stage::Bridging(..))
    }

    pub fn resume(&mut self, cx: &mut Context, session: Session, at: Position) {
        if !matches!(self.stage, Stage::Offered(offered, _) if offered == session) {
            return;
        }
        if cx.cut(at).is_err() {
            return self.diverged(cx, session);
        }
        self.stage = Stage::Streaming(Stream {
            inbox: VecDeque::new(),
            next: at,
            commit: Position::START,
            trusted_at: None,
            has_heard: false,
            ack: Ack {
                session,
                durable: Position::START,
                probe: 0,
                caught_up: false,
                disk_works: true,
                disk_wait: Default::default(),
                disk_lies: false,
                room: cx.room(),
                is_sound: false,
                is_filling: false,
                verified_for: None,
                is_verified_short: false,
                placement: 0,
            },
            sent: None,
        });
    }

    pub fn append(&mut self, cx: &mut Context, append: Append) {
        let stream = match &mut self.stage {
            Stage::Streaming(stream) if stream.ack.session == append.session => stream,
            _ => {
                return cx.send(
                    self.leader,
                    Message::Lost {
                        session: append.session,
                    },
                );
            }
        };
        let queued = stream.next - cx.store.end().position;
        if append.from > stream.next || queued > 2 * WINDOW_BYTES {
            return self.lose(cx, append.session);
        }
        for record in cx.parse(append.records) {
            if record.position() == stream.next && record.lsn().epoch <= self.epoch {
                stream.next = record.end().position;
                stream.inbox.push_back(record);
            }
        }
        cx.store.keep_in_memory_from(append.everywhere);
        if append.probe >= stream.ack.probe {
            cx.sound_through = append.sound_through;
        }
        stream.commit = stream.commit.max(append.commit);
        stream.has_heard = true;
        stream.trusted_at = stream.trusted_at.or(append.published_end);
        stream.ack.probe = stream.ack.probe.max(append.probe);
    }

    pub fn seed(
        &mut self,
        cx: &mut Context,
        session: Session,
        index: u32,
        part: MapPart,
        lacks_pages: bool,
    ) {
        // A leader that finds a hole in its own log turns to a seed in the middle of a session.
        let begins = match &self.stage {
            Stage::Offered(offered, _) => *offered == session,
            Stage::Streaming(stream) => stream.ack.session == session,
            _ => false,
        };
        if begins {
            let (next, map) = (0, Box::default());
            self.stage = Stage::Seeding { session, next, map };
        }
        let map = match &mut self.stage {
            Stage::Seeding {
                session: ours,
                next,
                map,
            } if (*ours, *next) == (session, index) => {
                *next += 1;
                map
            }
            _ => return,
        };
        let is_last = part.is_last();
        if map.add(part).is_err() {
            return self.lose(cx, session);
        }
        if !is_last {
            return cx.send(self.leader, Message::SeedTaken { session, index });
        }
        let Some(image) = std::mem::take(&mut **map).finish() else {
            return self.lose(cx, session);
        };
        // The seed may replace records that this copy once acknowledged.
        cx.trusted = false;
        if cx.store.contradicts(&image) {
            self.has_diverged = true;
            self.lose(cx, session);
        } else if cx.store.align_with(&image).is_ok() {
            self.stage = Stage::Bridging(session, Box::new(Bridge::new(cx, image, lacks_pages)));
        } else {
            self.take_seed(cx, session, image);
        }
    }

    fn take_seed(&mut self, cx: &mut Context, session: Session, image: MapImage) {
        cx.spoil_verification();
        cx.store.mark_if_empty(self.epoch);
        match cx.store.seed(image) {
            Ok(()) => self.offer(),
            // A new leader may not have applied all that this copy knows to be committed.
            Err(_) => self.lose(cx, session),
        }
    }

    pub fn fetched(&mut self, cx: &Context, source: NodeId, from: Position, records: Vec<Record>) {
        if let Stage::Bridging(_, bridge) = &mut self.stage {
            bridge.fetched(cx, source, from, records);
        }
    }

    fn lose(&mut self, cx: &mut Context, session: Session) {
        self.stage = Stage::Fenced(cx.now);
        cx.send(self.leader, Message::Lost { session });
    }

    /// The hash chain contradicts the epochs. That takes an epoch that was used twice, by way of a
    /// restored coordinator. Only what is committed can be relied on, so start again from there.
    fn diverged(&mut self, cx: &mut Context, session: Session) {
        cx.trusted = false;
        let committed = cx.store.committed();
        self.has_diverged = committed == cx.store.end().position || cx.cut(committed).is_err();
        self.lose(cx, session);
    }

    pub fn remedy(&mut self, cx: &mut Context, session: Session, remedy: Remedy) {
        if !matches!(self.stage, Stage::Offered(offered, _) if offered == session) {
            return cx.send(self.leader, Message::Lost { session });
        }
        cx.trusted = false;
        let is_confirmed = cx.coordinator.is_fresh(cx.now)
            && (cx.coordinator.known.as_ref())
                .is_some_and(|known| (known.epoch, known.claimant) == (self.epoch, self.claimant));
        match remedy {
            // No page is read while the tail's fate is open. The ring keeps what is cut here.
            Remedy::SupplyPages if cx.store.is_recovering() => {
                cx.hides_divergence |= cx.store.cut(cx.store.committed()).is_ok();
            }
            Remedy::SupplyPages => {}
            Remedy::SetAside if is_confirmed => cx.store.stop_as_diverged(),
            Remedy::SetAside => cx.coordinator.refresh(),
        }
    }

    fn send_offer(&mut self, cx: &mut Context, session: Session) {
        self.stage = Stage::Offered(session, cx.now);
        let follow = Message::Follow {
            epoch: self.epoch,
            claimant: self.claimant,
            session,
            standing: cx.standing(),
            diverged: self.has_diverged || cx.hides_divergence,
        };
        cx.send(self.leader, follow);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        // A leader greets only once it holds all that was committed.
        if matches!(self.stage, Stage::ToOffer) {
            cx.store.resume_checkpoints();
        }
        cx.saves_ring = false;
        cx.store.set_draining(false);
        if let Some((at, is_preferred)) = self.taking_over
            && cx.since(at) < TAKE_OVER_WITHIN
        {
            Canvass::take_over(cx, is_preferred);
        }
        if (self.warned_at).is_some_and(|at| cx.since(at) >= WARN_AGAIN_AFTER) {
            self.warn_of_old_record(cx);
        }
        if matches!(self.stage, Stage::Fenced(at) if cx.since(at) >= OFFER_AGAIN_AFTER) {
            self.offer();
        }
        match &mut self.stage {
            Stage::ToOffer if !cx.store.is_seeding() => {
                let session = Session(cx.nonce.wrapping_add(cx.next_id()));
                self.send_offer(cx, session);
            }
            &mut Stage::Offered(session, at) if cx.since(at) >= OFFER_AGAIN_AFTER => {
                self.send_offer(cx, session);
            }
            Stage::Bridging(session, bridge) => {
                let may_take_seed = bridge.advance(cx);
                if may_take_seed {
                    let (session, image) = (*session, bridge.seed.clone());
                    self.take_seed(cx, session, image);
                }
            }
            Stage::Streaming(stream) => {
                // This may end a recovery, during which the store sets no limit on appending.
                cx.store.commit(stream.commit);
                if cx.append(&mut stream.inbox).is_err() {
                    let session = stream.ack.session;
                    return self.diverged(cx, session);
                }
                // Since `resume`, this log is a prefix of the leader's, so its commits hold here.
                cx.store.commit(stream.commit);
                stream.remember_commit(cx, self.epoch);
                if stream.has_all_commits(cx, self.epoch) {
                    cx.store.confirm_log_end();
                }
                stream.acknowledge(cx, self.leader);
            }
            _ => {}
        }
    }
}

impl Stream {
    /// A position means something only in its timeline, and this log may not have reached the leader's.
    fn remember_commit(&self, cx: &mut Context, epoch: Epoch) {
        if self.trusted_at.is_some() && !epoch.starts_timeline(cx.store.end().last.epoch) {
            cx.told_commit = cx.told_commit.max(NotedCommit {
                timeline: cx.store.timeline(),
                position: self.commit,
                unix_seconds: 0,
            });
        }
    }

    /// Whether the log in memory has all that was committed before this session.
    fn has_all_commits(&self, cx: &Context, epoch: Epoch) -> bool {
        let end = cx.store.end();
        match self.trusted_at {
            Some(leaders_end) => end.position >= leaders_end,
            // Until its leader is published, an epoch has no commits of its own.
            None => self.has_heard && end.last.epoch == epoch,
        }
    }

    fn acknowledge(&mut self, cx: &mut Context, leader: NodeId) {
        self.ack.durable = cx.store.durable();
        self.ack.disk_works = cx.disk_works();
        self.ack.disk_lies = cx.disk_lies;
        self.ack.room = cx.room();
        self.ack.is_sound = cx.is_sound();
        self.ack.is_filling = cx.is_filling();
        self.ack.verified_for = cx.is_verified().then_some(cx.verified_move);
        self.ack.is_verified_short = cx.verified_short_of.is_some();
        self.ack.placement = cx.saved_placement;
        self.ack.caught_up = self.trusted_at.is_some_and(|end| self.ack.durable >= end);
        if self.ack.caught_up && !cx.trusted {
            (cx.trusted, cx.force) = (true, None);
            cx.notice(Notice::Trusted(leader));
        }
        // That a wait has been forgotten is no reason to stir an idle database.
        let wait = cx.disk_wait();
        if self.sent != Some(self.ack) || wait > self.ack.disk_wait {
            self.ack.disk_wait = wait;
            self.sent = Some(self.ack);
            cx.note_ack_to(leader);
            cx.send(leader, Message::Ack(self.ack));
        }
    }
}
