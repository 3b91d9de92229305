//! The commit rule (I6): a record is committed once three disks have it, and no timer weakens that.
//!
//! Two of the disks are the active's and an acker's. Log that is on those is *paired*. Lateness only
//! chooses which further disk is asked next:
//!
//! | third disk        | is asked                                           |
//! |-------------------|----------------------------------------------------|
//! | the other passive | always, together with the first                    |
//! | a named stand-in  | while all before it are late or out                |
//! | any other node    | while all of those are overdue or out: [`unnamed`] |
//!
//! Only while every one of them has failed does the database run *on two disks*: see [`failures`].
//! It then commits paired log, which a third disk gets later: see [`gap`]. If a disk without a copy
//! only lacks room, new mail is put off meanwhile.
//!
//! Clients hear of committed log once it is *secured*, so that an activation would miss it. Three disks
//! that the record names do that. Otherwise the coordinator notes its position. Without the coordinator
//! only a cluster of three nodes goes on, since it has no fourth disk to lose.
//!
//! With sites, log is paired only once it is also in a [`second_site`], and on one of the [`guarantors`].
//! Three copies may also forget together. So log that no stand-in has is secured only once a copy's
//! node has saved it like one: see [`node_files`].

mod failures;
mod gap;
mod guarantors;
mod lateness;
mod naming;
mod node_files;
mod notes;
mod releasing;
mod second_site;
mod stand_in_feed;
mod survey;
mod unnamed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use super::Active;
use crate::context::Context;
use crate::stand_in::Answer;
use crate::standing::Standing;
use crate::{Assignment, NodeId, NotedCommit, TwoDisks, WaitReason, Waiting};
use failures::Failures;
use gap::Gap;
use lateness::{Lateness, Pace};
use node_files::NodeFiles;
use notes::Notes;
use stand_in_feed::StandInFeed;
use survey::Disk;
use unnamed::Unnamed;

/// Then a way is tried that needs the coordinator. It is long, so that a busy fleet does not fill that.
const OVERDUE_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ThirdDisk {
    secured: Position,
    /// Replies wait for the log up to here.
    wanted: Position,
    /// Replies up to here went without a third party, among three nodes.
    excused: Position,
    /// Every further disk has failed.
    is_on_two_disks: bool,
    /// The disks that the record names are all overdue, or have failed.
    lacks_named_disk: bool,
    /// Some paired log is not committed.
    is_commit_owed: bool,
    /// Changes wait, and every named disk and the coordinator have failed.
    has_no_party: bool,
    /// Replies wait, and every file outside the copies and the coordinator have failed.
    has_no_file: bool,
    has_no_second_site: bool,
    /// It serves alone, and no stand-in takes the acker's place.
    has_no_guarantor: bool,
    guarantees: guarantors::Guarantees,
    pace: Pace,
    second_passive: Lateness,
    feeds: BTreeMap<NodeId, StandInFeed>,
    node_files: BTreeMap<NodeId, NodeFiles>,
    /// How far this node's own are behind the first acker.
    own_files: Lateness,
    unnamed: Unnamed,
    failures: Failures,
    gap: Gap,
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

    fn note_silence(&mut self, node: NodeId, now: Duration) {
        self.failures.note_silence(node);
        self.is_review_due |= !self.passed_over.contains_key(&node);
        self.passed_over.entry(node).or_insert(now);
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

    /// Commits what may be, given that the log up to `paired` is on two disks.
    pub(super) fn commit_with_third_disk(&mut self, cx: &mut Context, paired: Position) {
        let disks = self.survey_disks(cx, paired);
        let paired = self
            .paired_across_sites(cx, paired)
            .min(self.guaranteed(cx).0);
        self.third.has_no_guarantor = self.commits_alone(cx) && !self.goes_on_alone(cx);
        let has_failed = |node| self.third.failures.has_failed(cx, node);
        let is_on_two_disks = self.needs_three_disks(cx)
            && disks.iter().all(|it| it.has_failed)
            && self.unnamed_nodes(cx).all(has_failed);
        if !std::mem::replace(&mut self.third.is_on_two_disks, is_on_two_disks) {
            self.third.notes.forget_success();
        }
        let on_third = disks.iter().map(|it| it.holds).max().unwrap_or_default();
        let (before, on_three) = (cx.store.committed(), on_third.min(paired));
        if !self.needs_three_disks(cx) {
            cx.store.commit(paired);
        } else if is_on_two_disks && self.may_commit_on_two_disks(cx) {
            cx.store.commit(paired);
            self.third.gap.widen(before.max(on_three)..paired);
        } else {
            cx.store.commit(on_three);
        }
        self.third.is_commit_owed = cx.store.committed() < paired;
        if self.third.gap.is_empty() && cx.store.committed() == cx.store.end().position {
            self.third.failures.forget_refusals();
        }
        self.secure_commits(cx, paired, &disks);
    }

    /// A commit that nothing can secure would hold up the readers of its mailbox too. So where
    /// a note is needed, the coordinator must just have taken a write.
    fn may_commit_on_two_disks(&self, cx: &Context) -> bool {
        self.may_go_without_note(cx)
            || cx.coordinator.is_writable(cx.now)
            || self.third.notes.has_just_worked(cx.now)
    }

    fn may_go_without_note(&self, cx: &Context) -> bool {
        let is_sabotaged = Sabotage::TwoDisksWillDo.is_on() || Sabotage::NoThirdParty.is_on();
        cx.has_only_three_nodes() || is_sabotaged
    }

    fn secure_commits(&mut self, cx: &mut Context, paired: Position, disks: &[Disk]) {
        let named = || disks.iter().filter(|it| it.is_named);
        let on_named = named().map(|it| it.holds).max().unwrap_or_default();
        let (on_named, files) = (on_named.min(paired), self.survey_files(cx, paired, disks));
        let (acker, is_needed) = (self.acker_with_all_commits(cx), self.needs_three_disks(cx));
        let third = &mut self.third;
        third.secured = third.secured.max(on_named.min(files.hold));
        third.lacks_named_disk = named().all(|it| it.is_overdue);
        let lacks_file = third.secured < on_named && files.are_overdue;
        // A position that went ahead of the commit could be beyond both logs after an honest power cut.
        let wanted = third.wanted.min(cx.store.committed());
        let do_changes_wait = is_needed
            && (wanted > third.secured || (third.is_on_two_disks && third.is_commit_owed));
        let is_note_due = third.owes_note() && third.note_wanted <= cx.store.committed();
        if (do_changes_wait && third.lacks_named_disk) || lacks_file || is_note_due {
            let alarm = third.notes.advance(cx, acker);
            third.set_alarm(alarm);
        } else if !do_changes_wait {
            third.notes.forget_failures();
        }
        let lacks_note = do_changes_wait && third.notes.has_failed();
        third.has_no_file = lacks_note && files.have_failed;
        let has_no_party =
            lacks_note && named().all(|it| it.has_failed) && !self.may_keep_position(cx);
        self.third.has_no_party = has_no_party && !self.may_go_without_note(cx);
        if has_no_party && self.may_go_without_note(cx) {
            self.third.excused = self.third.excused.max(wanted.min(files.hold));
        }
    }

    /// For the operator. A third disk that no activation would wait for does not end the state.
    /// Without an acker the database waits, and runs on no disks at all.
    pub fn two_disks(&self, cx: &Context) -> Option<TwoDisks> {
        let is_running = self.is_published() && self.waiting(cx).is_none();
        let lacks_trace = self.third.excused > self.third.secured;
        ((self.third.is_on_two_disks || lacks_trace) && is_running).then(|| TwoDisks {
            without_room: self.nodes_without_room(cx).collect(),
        })
    }

    /// A copy's own disk is not among them: no database stops for one disk that is full.
    fn nodes_without_room(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let refusing = self.third.failures.refusing();
        refusing.filter(|it| cx.up.contains(it) && !self.assignment.copies.contains(it))
    }

    /// Set while new mail is put off for want of room on a third disk. It is how far mail has had one.
    pub fn limit_for_mail(&self, cx: &Context) -> Option<Position> {
        let is_put_off = self.third.is_on_two_disks && self.nodes_without_room(cx).next().is_some();
        is_put_off.then(|| (self.third.gap.start()).unwrap_or(cx.store.committed()))
    }

    pub(super) fn note_disk_of_follower(&mut self, cx: &Context, node: NodeId, its: &Standing) {
        if its.disk_lags {
            (self.third.failures).note_hung_copy(node, cx.store.end().position);
        }
    }

    /// Its link has changed, so its process and its disk may have too.
    pub(super) fn forget_failure_of(&mut self, node: NodeId) {
        self.third.failures.forget(node);
        self.third.gap.forget_batch_of(node);
    }

    /// Call it before anything is judged late, and after each release.
    pub(super) fn time_first_acker(&mut self, cx: &Context) {
        let on_acker = self.progress(cx).on_acker;
        (self.third.pace).observe(self.dispatch.released(), on_acker, cx.now);
    }

    /// Sends the log that has been released to each stand-in whose turn it is.
    pub(super) fn ship_to_stand_ins(&mut self, cx: &mut Context) {
        self.time_first_acker(cx);
        self.probe_guarantors(cx);
        self.fill_gap(cx);
        let are_own_files_late = self.ship_to_own_files(cx);
        let is_second_in_time = self.on_both_ackers(cx).is_some_and(|(it, _)| {
            !cx.suspects(it) && !cx.is_far(it) && !self.third.second_passive.is_late(cx.now)
        });
        if are_own_files_late || !is_second_in_time || self.needs_guarantor_stand_in(cx) {
            self.ship_to_named_stand_ins(cx);
        }
        if self.third.lacks_named_disk {
            self.ship_to_unnamed_node(cx);
        }
        self.ship_to_ackers_files(cx);
    }

    fn ship_to_named_stand_ins(&mut self, cx: &mut Context) {
        let (secured, released) = (self.third.secured, self.dispatch.released());
        let (active, paired) = ((self.epoch(), cx.instance), self.progress(cx).paired());
        for node in self.usable_stand_ins(cx) {
            let feed = self.third.feeds.entry(node).or_default();
            feed.ship(cx, node, active, secured..released, false);
            feed.observe(paired, secured, cx.now, &self.third.pace);
            let is_late = feed.lateness.is_late(cx.now) || self.third.failures.has_failed(cx, node);
            let (_, alarm) = feed.lateness.judge(OVERDUE_AFTER, cx.now);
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
                if node != cx.me {
                    self.third.failures.note_answer(node, range.is_some());
                }
                if node != cx.me
                    && !self.follows_as_acker(node)
                    && self.stand_in_for_acker(cx) != Some(node)
                {
                    self.third.gap.saved(node, range.clone(), cx.now);
                }
                let files = self.third.node_files.get_mut(&node).map(|it| &mut it.feed);
                let unnamed = (self.third.unnamed.feed.as_mut()).filter(|it| it.0 == node);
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
                    let saved = &mut self.third.unnamed.saved_commit;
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
                && !self.third.is_commit_owed
                && self.node_to_fill_gap(cx).is_none()
                && (secured == cx.store.end().position
                    || (self.third.feeds.is_empty() && self.on_both_ackers(cx).is_none())))
    }

    /// Set while changes wait, and neither a third disk nor the coordinator answers.
    pub fn waiting_for_third_disk(&self, cx: &Context) -> Option<Waiting> {
        if self.third.has_no_file {
            return Some(Waiting {
                reason: WaitReason::NoFileApart,
                nodes: self.assignment.copies.to_vec(),
            });
        }
        let acker = self.acker_with_all_commits(cx);
        let named = self.assignment.nodes_that_may_stand_in();
        self.third.has_no_party.then(|| Waiting {
            reason: WaitReason::NoThirdDisk,
            nodes: named.filter(|&node| Some(node) != acker).collect(),
        })
    }
}
