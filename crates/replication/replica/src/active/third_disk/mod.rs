//! The commit rule (I6): a reply needs its record on three disks that the database's record names.
//!
//! Two of them are the active's and an acker's. Log that is on those is *paired*. It is *secured*
//! once the first of these rows holds for it:
//!
//! | third party        | is asked                                   | the commit waits for it |
//! |--------------------|--------------------------------------------|-------------------------|
//! | the other acker    | always, together with the first            | yes                     |
//! | a stand-in         | while all before it are late or out        | yes                     |
//! | the coordinator    | while all disks are overdue or out         | no: its note follows    |
//!
//! A cluster of three nodes has no fourth disk. If its coordinator fails too, paired log is enough.

mod lateness;
mod naming;
mod notes;
mod stand_in_feed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::sabotage::Sabotage;
use candor_store::{Lsn, Position};

use super::Active;
use crate::context::Context;
use crate::stand_in::{Answer, Request};
use crate::{Assignment, NodeId, NotedCommit, WaitReason, Waiting};
use lateness::Lateness;
use notes::Notes;
use stand_in_feed::StandInFeed;

/// A copy's node that has owed paired log for this long is overdue.
const COPY_OVERDUE_AFTER: Duration = Duration::from_millis(7);
/// Longer, so that a busy fleet's changes do not fill the coordinator.
const STAND_IN_OVERDUE_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ThirdDisk {
    secured: Position,
    /// Replies wait for the log up to here.
    wanted: Position,
    /// Replies up to here went without a third party, among three nodes.
    excused: Position,
    /// Replies wait, and every disk and the coordinator have failed.
    has_no_party: bool,
    second_acker: Lateness,
    feeds: BTreeMap<NodeId, StandInFeed>,
    notes: Notes,
    /// The highest commit that the coordinator has noted for this active.
    noted: Position,
    /// A change waits for a note of the log up to here, however many disks have it.
    note_wanted: Position,
    /// Stand-ins that have failed in this epoch. Any other node is named before them.
    passed_over: BTreeSet<NodeId>,
    /// The choice of stand-ins is to be looked at again.
    is_review_due: bool,
    /// When a disk or a note will be late or overdue. Each step of the active works it out anew.
    pub alarm: Option<Duration>,
}

/// One of the disks that could secure the paired log, as it stands now.
struct Disk {
    holds: Position,
    is_overdue: bool,
    has_failed: bool,
}

impl ThirdDisk {
    /// Earlier actives have secured what is `committed`, or the record of their epoch does.
    pub fn new(committed: Position) -> Self {
        Self {
            secured: committed,
            ..Self::default()
        }
    }

    fn owes_note(&self) -> bool {
        self.note_wanted > self.noted
    }

    fn set_alarm(&mut self, at: Option<Duration>) {
        self.alarm = self.alarm.into_iter().chain(at).min();
    }
}

impl Assignment {
    /// The nodes whose stand-in files an activation hears, if no trusted copy vouches for the log's end.
    pub(crate) fn nodes_that_may_stand_in(&self) -> impl Iterator<Item = NodeId> {
        let named = self.stand_ins.iter();
        named.flat_map(|it| it.iter().chain(&self.ackers)).copied()
    }
}

impl Active {
    pub fn needs_three_disks(&self, cx: &Context) -> bool {
        cx.needs_three_disks(&self.assignment)
    }

    /// Whether a reply may tell of the log up to `position`. If not, that is pursued.
    pub fn secure(&mut self, cx: &Context, position: Position) -> bool {
        let is_secured = position <= self.secured(cx);
        if !is_secured {
            self.third.wanted = self.third.wanted.max(position);
        }
        is_secured
    }

    pub fn want_note(&mut self, position: Position) {
        self.third.note_wanted = self.third.note_wanted.max(position);
    }

    pub fn highest_noted(&self) -> Position {
        self.third.noted
    }

    pub fn secured(&self, cx: &Context) -> Position {
        let is_sabotaged = Sabotage::NoThirdParty.is_on() || Sabotage::AckBeforePassive.is_on();
        match self.needs_three_disks(cx) && !is_sabotaged {
            true => self.third.secured.max(self.third.excused),
            false => cx.store.committed(),
        }
    }

    pub fn lacks_third_party(&self) -> bool {
        self.third.has_no_party
    }

    /// A stand-in may yet be sent the log from here.
    pub(super) fn unsecured_from(&self, cx: &Context) -> Position {
        match self.needs_three_disks(cx) {
            true => self.third.secured,
            false => cx.store.end().position,
        }
    }

    /// How far the ackers that count both have the log, if there are two. Stand-ins can drop that.
    fn on_both_ackers(&self, cx: &Context) -> Option<(NodeId, Position)> {
        let mut counted = self.ackers.counted(&self.feeds, cx);
        let both = [counted.next()?, counted.next()?];
        let both = both.into_iter().map(|(node, ack)| (node, ack.durable));
        both.min_by_key(|it| it.1)
    }

    /// Commits what may be, given that the log up to `paired` is on two disks.
    pub(super) fn commit_with_third_disk(&mut self, cx: &mut Context, paired: Position) {
        let disks = self.survey_disks(cx, paired);
        let on_third = disks.iter().map(|it| it.holds).max().unwrap_or_default();
        let on_three = on_third.min(paired);
        let has_no_disk = disks.iter().all(|it| it.is_overdue);
        (cx.store).commit(match has_no_disk || !self.needs_three_disks(cx) {
            true => paired,
            false => on_three,
        });
        self.third.secured = self.third.secured.max(on_three);
        // A position that went ahead of the commit could be beyond both logs after an honest power cut.
        let wanted = self.third.wanted.min(cx.store.committed());
        self.third.has_no_party = false;
        let do_replies_wait = wanted > self.third.secured && self.needs_three_disks(cx);
        if (do_replies_wait && has_no_disk) || self.third.owes_note() {
            let acker = self.acker_with_all_commits(cx);
            let alarm = self.third.notes.advance(cx, acker);
            self.third.set_alarm(alarm);
        } else if !do_replies_wait {
            self.third.notes.forget_failures();
        }
        if !do_replies_wait {
            return;
        }
        let may_go_on_alone = cx.has_only_three_nodes() || Sabotage::TwoDisksWillDo.is_on();
        let have_all_failed = self.third.notes.has_failed() && disks.iter().all(|it| it.has_failed);
        self.third.has_no_party = have_all_failed && !may_go_on_alone;
        if have_all_failed && may_go_on_alone {
            // A passive that cannot be listed without the coordinator is still better than none.
            let working = self.copy_feeds().filter(|(_, feed)| feed.keeps_up(cx));
            let on_working = working.filter_map(|(_, feed)| feed.durable()).min();
            let excused = on_working.map_or(wanted, |it| it.min(wanted));
            self.third.excused = self.third.excused.max(excused);
        }
    }

    /// The second acker and the stand-ins, as far as they are in reach and may count.
    fn survey_disks(&mut self, cx: &Context, paired: Position) -> Vec<Disk> {
        let (mut disks, now) = (Vec::new(), cx.now);
        match self.on_both_ackers(cx) {
            Some((node, holds)) => {
                self.third.passed_over.remove(&node);
                let lateness = &mut self.third.second_acker;
                lateness.observe(holds, paired, now);
                let (is_overdue, alarm) = lateness.judge(COPY_OVERDUE_AFTER, now);
                self.third.set_alarm(alarm);
                disks.push(Disk {
                    holds,
                    is_overdue,
                    has_failed: !self.feeds[&node].keeps_up(cx),
                });
            }
            None => self.third.second_acker = Lateness::default(),
        }
        let usable = self.usable_stand_ins(cx);
        self.third.feeds.retain(|node, _| usable.contains(node));
        for node in usable {
            let feed = self.third.feeds.entry(node).or_default();
            feed.observe(paired, self.third.secured, now);
            let (is_overdue, alarm) = match self.assignment.copies.contains(&node) {
                true => feed.lateness.judge(COPY_OVERDUE_AFTER, now),
                false => feed.lateness.judge(STAND_IN_OVERDUE_AFTER, now),
            };
            disks.push(Disk {
                holds: feed.holds(),
                is_overdue: is_overdue || feed.is_refusing,
                has_failed: feed.is_refusing || feed.is_silent(now),
            });
            if feed.is_silent(now) {
                self.third.passed_over.insert(node);
            }
            self.third.set_alarm(alarm);
        }
        disks
    }

    /// A node counts only after the record names it, and stops before a swap takes it off.
    /// One whose copy counts has no further disk to offer.
    fn usable_stand_ins(&self, cx: &Context) -> Vec<NodeId> {
        let stays = |node: &NodeId| {
            (cx.coordinator.proposal())
                .is_none_or(|next| next.nodes_that_may_stand_in().any(|it| it == *node))
        };
        let has_copy_that_counts =
            |node: &NodeId| (self.ackers.counted(&self.feeds, cx)).any(|(acker, _)| acker == *node);
        // An acker that follows is about to count.
        let is_joining = |node: &NodeId| {
            (self.feeds.get(node))
                .is_some_and(|it| it.ack.is_some() && it.is_listed_in(&self.assignment))
        };
        let mut nodes = Vec::from_iter(self.assignment.nodes_that_may_stand_in().filter(|node| {
            self.is_published()
                && cx.up.contains(node)
                && stays(node)
                && !has_copy_that_counts(node)
                && !is_joining(node)
        }));
        nodes.sort_by_key(|&node| (self.assignment.copies.contains(&node), cx.suspects(node)));
        nodes
    }

    /// Sends the log that has been released to each stand-in whose turn it is.
    pub(super) fn ship_to_stand_ins(&mut self, cx: &mut Context) {
        let second = self.on_both_ackers(cx).map(|(node, _)| node);
        if second.is_some_and(|it| !cx.suspects(it) && !self.third.second_acker.is_late(cx.now)) {
            return;
        }
        let (secured, released) = (self.third.secured, self.dispatch.released());
        let (active, paired) = ((self.epoch(), cx.instance), self.progress(cx).paired());
        for node in self.usable_stand_ins(cx) {
            let feed = self.third.feeds.entry(node).or_default();
            feed.ship(cx, node, active, secured..released);
            feed.observe(paired, secured, cx.now);
            let is_late = feed.is_refusing || feed.lateness.is_late(cx.now);
            let (_, alarm) = feed.lateness.judge(COPY_OVERDUE_AFTER, cx.now);
            self.third.set_alarm(alarm);
            if !is_late {
                break;
            }
        }
    }

    pub fn hear_stand_in(&mut self, cx: &mut Context, node: NodeId, answer: Answer) {
        match answer {
            Answer::Saved { active, range } if active == (self.epoch(), cx.instance) => {
                if let Some(feed) = self.third.feeds.get_mut(&node) {
                    feed.saved(range, self.third.secured, cx.now);
                }
            }
            Answer::StillHolds => {
                let on_all = self.on_both_ackers(cx).map(|it| it.1);
                // A seeded copy acknowledges log that it never had, and may yet need it for a page.
                let on_all = on_all.unwrap_or_default().min(cx.sound_through);
                let position = on_all.min(cx.store.committed());
                if position >= self.opened {
                    let epoch = self.epoch();
                    cx.ask_stand_in(node, Request::Release(Lsn { epoch, position }));
                }
            }
            _ => {}
        }
    }

    pub fn noted(&mut self, cx: &Context, writer: NodeId, commit: NotedCommit, is_saved: bool) {
        if self.third.notes.answered(writer, commit, is_saved, cx.now) {
            self.third.secured = self.third.secured.max(commit.position);
            self.third.noted = self.third.noted.max(commit.position);
        }
    }

    pub fn coordinator_is_back(&mut self) {
        self.third.notes.forget_failures();
    }

    /// Whether nothing is owed by a stand-in or the coordinator, so that nothing has to be repeated.
    pub(super) fn is_third_disk_settled(&self, cx: &Context) -> bool {
        if self.third.owes_note() {
            return false;
        }
        let secured = self.third.secured;
        !self.needs_three_disks(cx)
            || (self.third.wanted <= secured
                && (self.third.feeds.is_empty() || secured == cx.store.end().position))
    }

    /// Set while replies wait, and neither a third disk nor the coordinator answers.
    pub fn waiting_for_third_disk(&self, cx: &Context) -> Option<Waiting> {
        let is_stuck = self.secured(cx) < self.third.wanted.min(cx.store.committed())
            && self.third.notes.has_failed()
            && !cx.has_only_three_nodes();
        let acker = self.acker_with_all_commits(cx);
        let named = self.assignment.nodes_that_may_stand_in();
        is_stuck.then(|| Waiting {
            reason: WaitReason::NoThirdDisk,
            nodes: named.filter(|&node| Some(node) != acker).collect(),
        })
    }
}
