//! The copy that leads an epoch: it ships the log, and decides what is committed.

mod ackers;
mod activating;
mod backlog;
mod dispatch;
mod diverged;
mod feed;
mod lag;
mod moving;
mod room;
mod soundness;
mod stand_in_folders;
mod stopping;
mod successor;
mod third_disk;
mod waiting;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Position, ReadId, Record};

use ackers::Ackers;
use dispatch::{Dispatch, Progress};
use diverged::Divergence;
pub(crate) use feed::WINDOW_BYTES;
use feed::{Feed, News};
use lag::LagClock;
pub(crate) use moving::FINISH_PROBE_LIFETIME;
use moving::Mover;
use stand_in_folders::StandInFolders;
use third_disk::ThirdDisk;
use watch::WatchProbe;

use crate::context::Context;
use crate::failover::outranks;
use crate::invariant::invariant;
use crate::message::Witness;
use crate::space::is_ample;
use crate::standing::common_end;
use crate::{Assignment, Message, NodeId, Proof};

/// The first ackers become trusted a round trip after publishing. They are not dropped meanwhile.
const SETTLING_IN: Duration = Duration::from_secs(1);
const HAND_OVER_EVERY: Duration = Duration::from_secs(2);
const REFRESH_ACKS_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Active {
    /// The record as this copy last wrote it.
    pub assignment: Assignment,
    /// The end of the record that opened the epoch.
    opened: Position,
    /// See [`crate::failover::Permit`].
    pub is_vouched_for: bool,
    pub has_unheard_stand_in: bool,
    began: Duration,
    feeds: BTreeMap<NodeId, Feed>,
    ackers: Ackers,
    third: ThirdDisk,
    stand_in_folders: StandInFolders,
    /// The passives that are not fed, because their committed log differs from this one.
    divergences: BTreeMap<NodeId, Divergence>,
    mover: Mover,
    watch_probe: WatchProbe,
    /// Asked for when it last took back [`Assignment::waives_votes`].
    waiver_ended: Option<Proof>,
    lag: LagClock,
    dispatch: Dispatch,
    /// When something that is held back may have to leave.
    pub alarm: Option<Duration>,
    /// The highest probe that a counted acker has echoed.
    proven: u64,
    pub tell_commit: bool,
    /// One bit for each copy, as the passives were last told.
    sound_copies: u32,
    /// The last passive that was asked to take over, and when.
    handed_over: Option<(NodeId, Duration)>,
    /// A passive that has asked to lead, and when.
    asker: Option<(NodeId, Duration)>,
    /// Since when no passive that counts has been there.
    alone_since: Option<Duration>,
    acks_refreshed_at: Duration,
    /// Since when it has lacked room that its passives have.
    cramped_since: Option<Duration>,
    /// A preferred copy that has yet to be recorded.
    pub wanted_preference: Option<NodeId>,
}

impl Active {
    pub fn new(cx: &Context, claim: Assignment) -> Self {
        let feed = |node| (node, Feed::new(node, cx.now));
        let passives = claim.hosts().filter(|&node| node != cx.me);
        Self {
            feeds: passives.map(feed).collect(),
            assignment: claim,
            opened: cx.store.end().position,
            is_vouched_for: true,
            has_unheard_stand_in: false,
            began: cx.now,
            ackers: Ackers::default(),
            third: ThirdDisk::new(cx.store.committed()),
            stand_in_folders: StandInFolders::default(),
            divergences: BTreeMap::new(),
            mover: Mover::default(),
            watch_probe: None,
            waiver_ended: None,
            lag: LagClock::new(cx.now),
            dispatch: Dispatch::default(),
            alarm: None,
            proven: 0,
            tell_commit: false,
            sound_copies: 0,
            handed_over: None,
            asker: None,
            alone_since: None,
            acks_refreshed_at: cx.now,
            cramped_since: None,
            wanted_preference: None,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.assignment.epoch
    }

    pub fn is_published(&self) -> bool {
        self.assignment.serving().is_some()
    }

    /// Once the opening record is applied, so is everything that any earlier active committed.
    pub fn is_serving(&self, cx: &Context) -> bool {
        self.is_published() && cx.store.applied().position >= self.opened && !cx.has_stopped()
    }

    /// A later active must first have fenced this copy or every acker. So an acker that echoes a
    /// probe shows that there was none when the probe was sent. No clock is involved.
    pub fn request_proof(&mut self) -> Proof {
        Proof(self.dispatch.request_probe())
    }

    /// A proof that holds already, if the witness is one whose echo would count.
    pub fn hear_witness(&self, cx: &Context, witness: Witness) -> Option<Proof> {
        let mut counted = self.ackers.counted(&self.feeds, cx);
        let counts =
            counted.any(|(node, ack)| (node, ack.session) == (witness.node, witness.session));
        (counts && self.is_enough_for_proof(cx, witness.node)).then_some(Proof(self.proven))
    }

    pub fn is_proven(&self, proof: Proof) -> bool {
        proof.0 <= self.proven || Sabotage::ReadWithoutProof.is_on()
    }

    fn news(&self, cx: &Context) -> News {
        let durable = (self.feeds.values()).map(|feed| feed.durable().unwrap_or_default());
        News {
            sound_through: Position(0),
            commit: cx.store.committed(),
            everywhere: durable.min().unwrap_or_default(),
            published: self.is_published(),
            probe: self.dispatch.probe(),
            released: self.dispatch.released(),
            is_paced: self.can_spare_a_passive(cx),
        }
    }

    pub fn greet(&mut self, node: NodeId) {
        self.feeds.get_mut(&node).map(Feed::greet_now);
        self.probe_again(node);
        self.stand_in_folders.forget(node);
        self.forget_failure_of(node);
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: Message) {
        let Some(feed) = self.feeds.get_mut(&from) else {
            return;
        };
        match message {
            Message::Follow {
                epoch,
                claimant,
                session,
                standing,
                diverged,
            } if (epoch, claimant) == (self.assignment.epoch, cx.instance) => {
                // A better log than the adopted one mostly ends in a tail that was never committed.
                // But if the coordinator was restored, a fenced copy may have restarted, forgotten
                // its promise and saved mail since. Only publishing rules that out.
                let published = self.assignment.published_epoch;
                let runs = cx.store.runs_from(Position::START);
                let may_cut = published == epoch
                    || !(outranks(&standing.runs, &runs, published)
                        || standing.placement.number > self.assignment.placement_number);
                let diverged = diverged
                    || common_end(&runs, &standing.runs) < standing.committed
                    || standing.is_given_up_by(&runs, published);
                let is_emptied = published == epoch
                    && standing.lacks_past()
                    && self.assignment.copies.contains(&from)
                    && self.assignment.names_folder(from, standing.folder);
                let is_admitted = self.ackers.admitted.get(&from) == Some(&standing.instance);
                // A seed brings all epochs at once, also to a build that cannot mark a partial refill.
                let needs_seed = is_emptied
                    && standing.is_empty()
                    && cx.store.applied().position >= self.opened
                    && cx.is_sound();
                match may_cut {
                    true if diverged => {
                        feed.suspend(session);
                        self.note_divergence(cx, from, session, standing.timeline);
                    }
                    true if is_emptied && !is_admitted => feed.keep_empty(session, &standing),
                    true => feed.follow(cx, session, &standing, needs_seed),
                    false => feed.restart(),
                }
                self.note_disk_of_follower(cx, from, &standing);
            }
            Message::Ack(ack) if ack.probe <= self.dispatch.probe() => feed.acknowledged(cx, ack),
            Message::AskToLead { epoch } if epoch == self.assignment.epoch => {
                self.asker = Some((from, cx.now));
            }
            Message::SeedTaken { session, index } => feed.seed_taken(cx, session, Some(index)),
            Message::Lost { session } if feed.session() == Some(session) => feed.restart(),
            Message::Leaderless(_) | Message::Closed => feed.restart(),
            _ => {}
        }
    }

    pub fn log_read(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        id: ReadId,
        read: Option<Vec<Record>>,
    ) {
        let news = News {
            sound_through: self.soundness(cx).of_all_but(node),
            ..self.news(cx)
        };
        if let Some(feed) = self.feeds.get_mut(&node) {
            feed.log_read(cx, id, read, news);
        }
    }

    /// The new active fences this one and fetches its tail, so mail flows until the last moment.
    pub fn hand_over(&mut self, cx: &mut Context, to: NodeId, is_preferred: bool) {
        if (self.copy_feeds()).any(|(&node, feed)| node == to && feed.keeps_up(cx))
            && !self.would_claim_in_vain(cx, to, &self.feeds[&to])
        {
            self.handed_over = Some((to, cx.now));
            cx.send(
                to,
                Message::TakeOver {
                    epoch: self.epoch(),
                    is_preferred,
                },
            );
        }
    }

    /// Returns false if the activation has got stuck.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        self.mark_ackers(cx);
        self.confirm_guarantors(cx);
        self.commit(cx);
        self.review_newcomers(cx);
        self.lag.observe(cx.store.end().position, cx.now);
        self.remedy_divergences(cx);
        self.probe_for_watch(cx);
        self.ship(cx);
        self.revise(cx);
        self.answer_asker(cx);
        self.record_stand_in_folders(cx);
        // With a passive that keeps up, staying alone means that the coordinator is out of reach
        // from here. It may not be from there.
        let is_alone = self.waiting(cx).is_some() && cx.coordinator.proposal().is_some();
        self.alone_since = is_alone.then(|| self.alone_since.unwrap_or(cx.now));
        let is_stranded =
            (self.alone_since).is_some_and(|since| cx.since(since) >= HAND_OVER_EVERY);
        let is_cramped = self.should_yield_for_room(cx);
        self.cramped_since = is_cramped.then(|| self.cramped_since.unwrap_or(cx.now));
        let is_stuck = is_stranded || !cx.disk_works();
        if is_stuck || cx.disk_lags() || self.is_out_of_room(cx) {
            self.refresh_acks(cx);
        }
        if is_stuck {
            self.seek_successor(cx, |ack| ack.disk_works);
        } else if is_cramped {
            self.seek_successor(cx, |ack| ack.disk_works && is_ample(ack.room));
        } else if cx.disk_lies {
            // A successor that is short of room would hand the database back.
            let needs_room = is_ample(cx.room());
            self.seek_successor(cx, |ack| {
                ack.is_worth_a_move() && !ack.disk_lies && (is_ample(ack.room) || !needs_room)
            });
        }
        if cx.disk_lags() {
            self.seek_quicker_disk(cx);
        }
        self.is_published() || !self.is_activation_stuck(cx)
    }

    /// I6: synced here, on a passive that counts, and on a third disk unless all have failed.
    fn commit(&mut self, cx: &mut Context) {
        self.third.alarm = None;
        if cx.has_stopped() {
            return;
        }
        self.time_first_acker(cx);
        self.offer_own_files(cx);
        let progress = self.progress(cx);
        self.proven = progress.proven;
        match Sabotage::AckBeforePassive.is_on() && self.is_published() {
            true => cx.store.commit(progress.durable),
            false => self.commit_with_third_disk(cx, progress.paired()),
        }
    }

    fn progress(&self, cx: &Context) -> Progress {
        let (mut on_acker, mut proven) = (Position(0), self.proven);
        for (_, ack) in self.ackers.counted(&self.feeds, cx) {
            (on_acker, proven) = (on_acker.max(ack.durable), proven.max(ack.probe));
        }
        if self.commits_alone(cx) {
            // The guarantors alone set the limits.
            (on_acker, proven) = (cx.store.durable(), self.dispatch.probe());
        }
        let proven = proven.min(self.guaranteed(cx).1).max(self.proven);
        Progress {
            end: cx.store.end().position,
            durable: cx.store.durable(),
            committed: cx.store.committed(),
            on_acker,
            proven,
        }
    }

    fn ship(&mut self, cx: &mut Context) {
        let news = self.news(cx);
        // A fresh probe makes an overdue passive answer, or show that it has missed something.
        let overdue = self
            .feeds
            .values_mut()
            .map(|feed| feed.is_overdue(cx, news));
        let is_overdue = overdue.filter(|&overdue| overdue).count() > 0;
        // A commit position that goes alone needs an answer too: nothing may come after it.
        let tells_commit = std::mem::take(&mut self.tell_commit)
            && self.feeds.values().any(|feed| feed.lacks_commit(news));
        // So does a change in who is sound.
        let soundness = self.soundness(cx);
        let has_changed = self.note_soundness(cx, &soundness);
        if is_overdue || tells_commit || has_changed {
            self.dispatch.request_probe();
        }
        let progress = self.progress(cx);
        let is_urgent = tells_commit || self.dispatch.is_acker_late(progress, cx.now);
        let counted = self.ackers.counted(&self.feeds, cx);
        (self.dispatch).choose_first(counted, |node| cx.suspects(node));
        self.dispatch.release(progress, is_urgent, cx.now);
        cx.store.write_log_through(self.dispatch.released());
        let news = self.news(cx);
        let mut holds_back = news.released < progress.end;
        let needs_both = self.needs_three_disks(cx);
        for (&node, feed) in &mut self.feeds {
            let is_needed_now = is_urgent || (needs_both && feed.lacks_records(news));
            let may_gather = !is_needed_now && self.dispatch.is_standby(node);
            let news = News {
                sound_through: soundness.of_all_but(node),
                ..news
            };
            feed.advance(cx, self.assignment.epoch, news, may_gather);
            holds_back |= may_gather && feed.lacks_news(news);
        }
        self.ship_to_stand_ins(cx);
        let alarm = (self.dispatch.deadline(progress, cx.now)).filter(|_| holds_back);
        let third_alarm = self.third.alarm.filter(|_| needs_both);
        self.alarm = alarm.into_iter().chain(third_alarm).min();
        let everywhere = self.news(cx).everywhere;
        cx.store
            .keep_in_memory_from(everywhere.min(self.unsecured_from(cx)));
    }

    /// Call it while mail waits for a passive to report better health. A passive reports each change
    /// once, and that may be lost. A probe makes it report again.
    fn refresh_acks(&mut self, cx: &Context) {
        if cx.since(self.acks_refreshed_at) >= REFRESH_ACKS_EVERY {
            self.acks_refreshed_at = cx.now;
            self.dispatch.request_probe();
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        let end = cx.store.end();
        invariant!(
            cx,
            self.assignment.candidate == cx.me && self.assignment.version <= cx.highest_version,
            "an active has written its own record"
        );
        invariant!(
            cx,
            end.last.epoch == self.epoch() && self.opened <= end.position,
            "an active's log ends in its own epoch"
        );
        match self.is_published() {
            true => invariant!(
                cx,
                cx.trusted && self.assignment.active == cx.me,
                "a published active is trusted, and named in its record"
            ),
            false => invariant!(
                cx,
                cx.store.committed() < self.opened,
                "nothing of an epoch is committed before it is published"
            ),
        }
        invariant!(
            cx,
            self.proven <= self.dispatch.probe() && self.dispatch.released() <= end.position,
            "only probes and records that exist have left"
        );
        self.check_ackers(cx);
        for feed in self.feeds.values() {
            feed.check_invariants(cx, self.dispatch.probe());
        }
    }

    /// Nothing will happen until a client or a peer does something.
    pub fn is_settled(&self, cx: &Context) -> bool {
        let news = self.news(cx);
        self.is_published()
            && cx.since(self.began) >= SETTLING_IN
            && self.feeds.values().all(|feed| feed.is_settled(cx, news))
            && self.is_third_disk_settled(cx)
    }
}
