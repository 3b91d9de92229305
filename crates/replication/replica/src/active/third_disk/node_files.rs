//! A reply needs its record in a file outside every copy's folder, or a note of it. So mail outlasts
//! three copies that forget it together: `journal/a-file-outside-the-copies.md`.
//!
//! The active's own node saves each group as a stand-in would, beside the round trip to the passives.
//! It saves the records themselves: after an honest power cut, a bare position could lie beyond every log.
//!
//! | these files | are asked |
//! |---|---|
//! | those of the active's node | always |
//! | a stand-in's | while the active's are late |
//! | those of each acker's node, in turn | while all before them are overdue or refuse |
//!
//! A copy's node that refuses the records, as on a full disk, saves their position after the commit.
//! While all are overdue, the coordinator's note will do. If that fails too, replies wait.

use std::time::Duration;

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use super::{Disk, OVERDUE_AFTER, StandInFeed};
use crate::NodeId;
use crate::active::Active;
use crate::context::Context;
use crate::stand_in::Request;

/// Lets the active's own files take its twin's place, which saves one sync and one copy of each record.
/// It is off because no reply waits for the passive's twin, so destroying every `log` and `stand-in/` could
/// lose mail. Turn it on once a passive tells whether its twin has a record: `journal/one-sync-on-each-disk.md`.
const DO_OWN_FILES_REPLACE_TWIN: bool = false;

/// The files of a node whose copy counts. They may share that copy's disk, so they are no third one.
#[derive(Default)]
pub(super) struct NodeFiles {
    pub feed: StandInFeed,
    /// The commit position that it was last asked to save in place of records.
    asked_commit: Position,
    has_commit_failed: bool,
}

/// What all the files outside the copies' folders come to.
pub(super) struct FilesApart {
    pub hold: Position,
    pub are_overdue: bool,
    pub have_failed: bool,
}

impl NodeFiles {
    pub fn commit_saved(&mut self, commit: Option<Position>, secured: Position, now: Duration) {
        self.has_commit_failed = commit.is_none();
        let is_refusing = self.feed.is_refusing;
        (self.feed).saved(commit.map(|it| Position(0)..it), secured, now);
        self.feed.is_refusing = is_refusing;
    }
}

impl Active {
    fn needs_file_apart(&self, cx: &Context) -> bool {
        // These files would keep what an early reply loses.
        let is_sabotaged = Sabotage::OnlyCopiesHaveCommits.is_on()
            || Sabotage::AckBeforeSync.is_on()
            || Sabotage::AckBeforePassive.is_on();
        self.needs_three_disks(cx) && !is_sabotaged
    }

    /// In the order in which they are asked. An activation hears each of them.
    fn nodes_with_files(&self, cx: &Context) -> impl Iterator<Item = NodeId> + use<> {
        let mut ackers = self.ackers.counted(&self.feeds, cx).map(|(node, _)| node);
        let mut ackers = [ackers.next(), ackers.next()];
        ackers.sort_by_key(|it| it.map(|node| (cx.is_far(node), cx.suspects(node))));
        [cx.me].into_iter().chain(ackers.into_iter().flatten())
    }

    /// While this node's own files keep up with the first acker, they take the place of its twin.
    pub(in crate::active) fn offer_own_files(&mut self, cx: &mut Context) {
        let (on_acker, third) = (self.progress(cx).on_acker, &mut self.third);
        let mut saved = None;
        if DO_OWN_FILES_REPLACE_TWIN
            && let Some(NodeFiles { feed, .. }) = third.node_files.get(&cx.me)
        {
            // Secured log is not sent again, and is durable here already.
            let holds = feed.holds().max(third.secured);
            third
                .own_files
                .observe(holds, on_acker, cx.now, &third.pace);
            let is_unfit = third.own_files.is_late(cx.now)
                || feed.is_overdue(OVERDUE_AFTER, cx.now)
                || third.full.contains(&cx.me);
            saved = Some(holds).filter(|_| !is_unfit);
            third.set_alarm(third.own_files.judge(Duration::ZERO, cx.now).1);
        }
        if std::mem::replace(&mut cx.saved_in_own_files, saved) != saved {
            cx.plan_twin();
        }
    }

    pub(super) fn survey_files(
        &mut self,
        cx: &Context,
        paired: Position,
        disks: &[Disk],
    ) -> FilesApart {
        if !self.needs_file_apart(cx) {
            return FilesApart {
                hold: Position(u64::MAX),
                are_overdue: false,
                have_failed: false,
            };
        }
        let stand_ins = || disks.iter().filter(|it| it.is_apart && it.is_named);
        let mut all = FilesApart {
            hold: (stand_ins().map(|it| it.holds)).fold(self.third.secured, Position::max),
            are_overdue: stand_ins().all(|it| it.is_overdue),
            have_failed: stand_ins().all(|it| it.has_failed),
        };
        for node in self.nodes_with_files(cx) {
            let files = self.third.node_files.entry(node).or_default();
            let feed = &mut files.feed;
            feed.observe(paired, self.third.secured, cx.now, &self.third.pace);
            let (is_overdue, alarm) = feed.lateness.judge(OVERDUE_AFTER, cx.now);
            let has_failed =
                (feed.is_refusing && files.has_commit_failed) || feed.is_silent(cx.now);
            all.hold = all.hold.max(feed.holds());
            all.are_overdue &= is_overdue || has_failed;
            all.have_failed &= has_failed;
            self.third.set_alarm(alarm);
        }
        all
    }

    /// Whether they may lack log from after the checkpoint. Another node then has it in their place.
    pub(super) fn may_own_files_lack_log(&self, cx: &Context) -> bool {
        let own = self.third.node_files.get(&cx.me);
        own.is_some_and(|it| it.feed.is_overdue(OVERDUE_AFTER, cx.now))
            || self.third.own_files_refused > cx.store.checkpoint().position
    }

    /// Returns whether they are late, so that a stand-in should have the log too.
    pub(super) fn ship_to_own_files(&mut self, cx: &mut Context) -> bool {
        if !(self.is_published() && self.needs_file_apart(cx)) {
            return false;
        }
        let feed = self.ship_to_files_of(cx, cx.me);
        feed.is_refusing || feed.lateness.is_late(cx.now)
    }

    /// Call it once the active's own files and the stand-ins have been sent their log.
    pub(super) fn ship_to_ackers_files(&mut self, cx: &mut Context) {
        let is_overdue = |it: &StandInFeed| it.is_overdue(OVERDUE_AFTER, cx.now);
        let own = self.third.node_files.get(&cx.me);
        if !(own.is_some_and(|it| is_overdue(&it.feed))
            && self.third.feeds.values().all(is_overdue))
        {
            return;
        }
        for node in self.nodes_with_files(cx).skip(1) {
            if !(self.ship_to_files_of(cx, node)).is_overdue(OVERDUE_AFTER, cx.now) {
                break;
            }
        }
    }

    fn ship_to_files_of(&mut self, cx: &mut Context, node: NodeId) -> &StandInFeed {
        let (secured, released) = (self.third.secured, self.dispatch.released());
        let (active, paired) = ((self.epoch(), cx.instance), self.progress(cx).paired());
        // Its own are no third disk. If they refused, the log would fill the ackers' disks too.
        let may_give_way =
            node == cx.me && cx.store.pending().is_empty() && !cx.store.relies_on_other_file();
        let files = self.third.node_files.entry(node).or_default();
        if files
            .feed
            .ship(cx, node, active, secured..released, may_give_way)
        {
            // Their position may have been lost or refused too.
            files.asked_commit = secured;
        }
        files
            .feed
            .observe(paired, secured, cx.now, &self.third.pace);
        let commit = cx.store.committed();
        if files.feed.is_refusing && commit > secured.max(files.asked_commit) {
            files.asked_commit = commit;
            cx.ask_stand_in(node, Request::SaveCommit { active, commit });
        }
        let (_, alarm) = files.feed.lateness.judge(OVERDUE_AFTER, cx.now);
        self.third.set_alarm(alarm);
        &self.third.node_files[&node].feed
    }
}
