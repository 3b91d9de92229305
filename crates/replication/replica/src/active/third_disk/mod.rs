//! The commit rule (I6): a reply needs its record on three disks that the database's record names.
//!
//! Two of them are the active's and an acker's. Log that is on those is *paired*. It is *secured*
//! once the first of these rows holds for it:
//!
//! | third party        | is asked                                   | the commit waits for it |
//! |--------------------|--------------------------------------------|-------------------------|
//! | the other acker    | always, together with the first            | yes                     |
//! | a stand-in         | while all before it are late or out        | yes                     |
//! | an unnamed node    | while the stand-ins are full: [`overflow`] | no: a position follows  |
//! | the coordinator    | while all disks are overdue or out         | no: its note follows    |
//!
//! A cluster of three nodes has no fourth disk. If its coordinator fails too, paired log is enough.
//! With sites, log is paired only once it is also in a [`second_site`], and on one of the [`guarantors`].
//!
//! Three copies may also forget together. So log that no stand-in has is secured only once a copy's
//! node has saved it like one: see `node_files`.

mod guarantors;
mod lateness;
mod naming;
mod node_files;
mod notes;
mod overflow;
mod releasing;
mod second_site;
mod stand_in_feed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use super::Active;
use crate::context::Context;
use crate::stand_in::Answer;
use crate::{Assignment, NodeId, NotedCommit, WaitReason, Waiting};
use lateness::{Lateness, Pace};
use node_files::NodeFiles;
use notes::Notes;
use overflow::Overflow;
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
    /// Replies wait, and every file outside the copies and the coordinator have failed.
    has_no_file: bool,
    has_no_second_site: bool,
    /// It serves alone, and no stand-in takes the acker's place.
    has_no_guarantor: bool,
    guarantees: guarantors::Guarantees,
    pace: Pace,
    second_acker: Lateness,
    feeds: BTreeMap<NodeId, StandInFeed>,
    node_files: BTreeMap<NodeId, NodeFiles>,
    /// How far this node's own are behind the first acker.
    own_files: Lateness,
    overflow: Overflow,
    notes: Notes,
    /// The highest commit that the coordinator has noted for this active.
    noted: Position,
    /// A change waits for a note of the log up to here, however many disks have it.
    note_wanted: Position,
    /// The active's own files refused some of the log up to here.
    own_files_refused: Position,
    /// Stand-ins that have failed in this epoch, and when. Any other node is named before them.
    passed_over: BTreeMap<NodeId, Duration>,
    /// Nodes that have little room left for this database's log.
    full: BTreeSet<NodeId>,
    /// The choice of stand-ins is to be looked at again.
    is_review_due: bool,
    /// When a disk or a note will be late or overdue. Each step of the active works it out anew.
    pub alarm: Option<Duration>,
}

/// One of the disks that could secure the paired log, as it stands now.
struct Disk {
    holds: Position,
    /// What it holds lies outside every copy's folder.
    is_apart: bool,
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

    pub fn do_notes_fail(&self) -> bool {
        self.third.notes.has_failed()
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
            || self.third.has_no_file
            || self.third.has_no_second_site
            || self.third.has_no_guarantor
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
        let paired = self
            .paired_across_sites(cx, paired)
            .min(self.guaranteed(cx).0);
        self.third.has_no_guarantor = self.commits_alone(cx) && !self.goes_on_alone(cx);
        let on_third = disks.iter().map(|it| it.holds).max().unwrap_or_default();
        let on_three = on_third.min(paired);
        let has_no_disk = disks.iter().all(|it| it.is_overdue);
        (cx.store).commit(match has_no_disk || !self.needs_three_disks(cx) {
            true => paired,
            false => on_three,
        });
        let files = self.survey_files(cx, paired, &disks);
        self.third.secured = self.third.secured.max(on_three.min(files.hold));
        let may_overflow = self.secure_with_overflow(cx, paired);
        let lacks_file = self.third.secured < on_three && files.are_overdue;
        // A position that went ahead of the commit could be beyond both logs after an honest power cut.
        let wanted = self.third.wanted.min(cx.store.committed());
        (self.third.has_no_party, self.third.has_no_file) = (false, false);
        let do_replies_wait = wanted > self.third.secured && self.needs_three_disks(cx);
        if (do_replies_wait && has_no_disk) || lacks_file || self.third.owes_note() {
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
        let have_all_failed =
            self.third.notes.has_failed() && disks.iter().all(|it| it.has_failed) && !may_overflow;
        self.third.has_no_party = have_all_failed && !may_go_on_alone;
        self.third.has_no_file = self.third.notes.has_failed() && files.have_failed;
        if have_all_failed && may_go_on_alone {
            // A passive that cannot be listed without the coordinator is still better than none.
            let working = self.copy_feeds().filter(|(_, feed)| feed.keeps_up(cx));
            let on_working = working.filter_map(|(_, feed)| feed.durable()).min();
            let excused = on_working.map_or(wanted, |it| it.min(wanted));
            self.third.excused = self.third.excused.max(excused.min(files.hold));
        }
    }

    /// Call it before anything is judged late, and after each release.
    pub(super) fn time_first_acker(&mut self, cx: &Context) {
        let on_acker = self.progress(cx).on_acker;
        (self.third.pace).observe(self.dispatch.released(), on_acker, cx.now);
    }

    /// The second acker and the stand-ins, as far as they are in reach and may count.
    fn survey_disks(&mut self, cx: &Context, paired: Position) -> Vec<Disk> {
        let (mut disks, now) = (Vec::new(), cx.now);
        match self.on_both_ackers(cx) {
            Some((node, holds)) => {
                self.third.passed_over.remove(&node);
                let lateness = &mut self.third.second_acker;
                lateness.observe(holds, paired, now, &self.third.pace);
                let (is_overdue, alarm) = lateness.judge(COPY_OVERDUE_AFTER, now);
                self.third.set_alarm(alarm);
                disks.push(Disk {
                    holds,
                    is_apart: false,
                    is_overdue,
                    has_failed: !self.feeds[&node].keeps_up(cx),
                });
            }
            None => self.third.second_acker = Lateness::default(),
        }
        let usable = self.usable_stand_ins(cx);
        self.third.feeds.retain(|node, _| usable.contains(node));
        let in_ackers_place = self.stand_in_for_acker(cx);
        for node in usable {
            let feed = self.third.feeds.entry(node).or_default();
            feed.observe(paired, self.third.secured, now, &self.third.pace);
            let (is_overdue, alarm) = match self.assignment.copies.contains(&node) {
                true => feed.lateness.judge(COPY_OVERDUE_AFTER, now),
                false => feed.lateness.judge(STAND_IN_OVERDUE_AFTER, now),
            };
            disks.extend((in_ackers_place != Some(node)).then_some(Disk {
                holds: feed.holds(),
                is_apart: true,
                is_overdue: is_overdue || feed.is_refusing,
                has_failed: feed.is_refusing || feed.is_silent(now),
            }));
            if feed.is_silent(now) {
                self.third.passed_over.entry(node).or_insert(now);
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
        // Where any will do, one in this site spares the link between the sites.
        let needs_one_elsewhere = self.needs_stand_in_elsewhere(cx);
        nodes.sort_by_key(|&node| {
            let has_copy = self.assignment.copies.contains(&node);
            let is_elsewhere = cx.is_second_site(node);
            (
                needs_one_elsewhere && !is_elsewhere,
                self.should_spare(cx, node),
                has_copy,
                cx.is_far(node),
                cx.suspects(node),
                is_elsewhere,
            )
        });
        nodes
    }

    /// Sends the log that has been released to each stand-in whose turn it is.
    pub(super) fn ship_to_stand_ins(&mut self, cx: &mut Context) {
        self.time_first_acker(cx);
        self.probe_guarantors(cx);
        let are_own_files_late = self.ship_to_own_files(cx);
        let is_second_in_time = self.on_both_ackers(cx).is_some_and(|(it, _)| {
            !cx.suspects(it) && !cx.is_far(it) && !self.third.second_acker.is_late(cx.now)
        });
        if are_own_files_late || !is_second_in_time || self.needs_guarantor_stand_in(cx) {
            self.ship_to_named_stand_ins(cx);
        }
        self.ship_to_overflow(cx);
        self.ship_to_ackers_files(cx);
    }

    fn ship_to_named_stand_ins(&mut self, cx: &mut Context) {
        let (secured, released) = (self.third.secured, self.dispatch.released());
        let (active, paired) = ((self.epoch(), cx.instance), self.progress(cx).paired());
        for node in self.usable_stand_ins(cx) {
            // It may fill up before it has asked.
            let may_give_way = cx.store.pending().is_empty() && self.may_drop_log(cx, node);
            let feed = self.third.feeds.entry(node).or_default();
            feed.ship(cx, node, active, secured..released, may_give_way);
            feed.observe(paired, secured, cx.now, &self.third.pace);
            let is_late = feed.is_refusing || feed.lateness.is_late(cx.now);
            let (_, alarm) = feed.lateness.judge(COPY_OVERDUE_AFTER, cx.now);
            self.third.set_alarm(alarm);
            let is_enough = !self.needs_guarantor_stand_in(cx)
                || (cx.is_second_site(node) && !self.assignment.serves_alone());
            if !is_late && is_enough {
                break;
            }
        }
    }

    pub fn hear_stand_in(&mut self, cx: &mut Context, node: NodeId, answer: Answer) {
        match answer {
            Answer::Echo {
                active,
                probe,
                instance,
            } if active == (self.epoch(), cx.instance) => {
                self.hear_guarantor(node, instance, Some(probe.min(self.dispatch.probe())));
            }
            Answer::Saved {
                active,
                range,
                instance,
            } if active == (self.epoch(), cx.instance) => {
                self.hear_guarantor(node, instance, None);
                if node == cx.me && range.is_none() {
                    self.third.own_files_refused = cx.store.end().position;
                }
                let files = self.third.node_files.get_mut(&node).map(|it| &mut it.feed);
                let unnamed = (self.third.overflow.feed.as_mut()).filter(|it| it.0 == node);
                let feeds = [
                    files,
                    self.third.feeds.get_mut(&node),
                    unnamed.map(|it| &mut it.1),
                ];
                for feed in feeds.into_iter().flatten() {
                    feed.saved(range.clone(), self.third.secured, cx.now);
                }
            }
            Answer::SavedCommit { active, commit } if active == (self.epoch(), cx.instance) => {
                if self.third.feeds.contains_key(&node) {
                    let saved = &mut self.third.overflow.saved_commit;
                    *saved = commit.unwrap_or_default().max(*saved);
                }
                if let Some(files) = self.third.node_files.get_mut(&node) {
                    files.commit_saved(commit, self.third.secured, cx.now);
                }
            }
            Answer::StillHolds {
                first_end,
                need,
                is_full,
                ..
            } => {
                self.note_room_of(node, is_full);
                self.try_failed_nodes_again(cx, node);
                self.answer_holder(cx, node, first_end, need);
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
        if self.third.owes_note() || !self.are_guarantors_settled(cx) {
            return false;
        }
        let secured = self.third.secured;
        !self.needs_three_disks(cx)
            || (self.third.wanted <= secured
                && (secured == cx.store.end().position
                    || (self.third.feeds.is_empty() && self.on_both_ackers(cx).is_none())))
    }

    /// Set while replies wait, and neither a third disk nor the coordinator answers.
    pub fn waiting_for_third_disk(&self, cx: &Context) -> Option<Waiting> {
        if self.third.has_no_file {
            return Some(Waiting {
                reason: WaitReason::NoFileApart,
                nodes: self.assignment.copies.to_vec(),
            });
        }
        let is_stuck = self.secured(cx) < self.third.wanted.min(cx.store.committed())
            && self.third.notes.has_failed()
            && (self.third.has_no_party || self.third.overflow.feed.is_none())
            && !cx.has_only_three_nodes();
        let acker = self.acker_with_all_commits(cx);
        let named = self.assignment.nodes_that_may_stand_in();
        is_stuck.then(|| Waiting {
            reason: WaitReason::NoThirdDisk,
            nodes: named.filter(|&node| Some(node) != acker).collect(),
        })
    }
}
