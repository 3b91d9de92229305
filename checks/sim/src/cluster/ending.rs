//! Once the faults stop, the database must serve, mend itself and go quiet, each in bounded time.

use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use candor_mail::{PIECE_BYTES, UPLOAD_LEASE};
use candor_replica::{Input, NodeId, RepairSettings, RoleName};
use candor_store::PageId;
use rand::RngExt;

use super::account::ACCOUNTS;
use super::mailbox::{Deed, Told};
use super::place::Place;
use super::process::Verification;
use super::swarm::{Noise, millis};
use super::world::{Cluster, NODES};
use super::{Path, Totals, history};

/// Longer than any message, or request to the coordinator, can be under way.
const STRAGGLERS: Duration = Duration::from_secs(10);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Leases end on whole seconds, and the active looks at them only now and then.
const LEASE_SLACK: Duration = Duration::from_secs(3);
/// After its last zeros, a copy makes one more checkpoint to save how far it has got.
const ZEROING_SAVED_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A return that began just before the preference changed has happened by then.
const RETURN_SHOWS_WITHIN: Duration = Duration::from_secs(2);
/// One to find damage, one to see it gone, and one for the other slot of the root.
const VERIFICATIONS: usize = 3;

impl Cluster {
    /// Ends every fault, and checks every promise.
    pub fn finish(mut self) -> Totals {
        if let Err(failure) = panic::catch_unwind(AssertUnwindSafe(|| self.recover())) {
            // A wrong answer may lie behind a hang, and is the worse of the two.
            self.check_histories();
            panic::resume_unwind(failure);
        }
        for &node in self.machines() {
            self.end_process(node);
            self.totals
                .add_ledger(self.nodes[node].device.disk.ledger());
        }
        self.mail_state.check();
        self.check_histories();
        self.totals
            .add(Path::CommitsGivenUp, self.logs.timelines.check_losses());
        let laps = self.logs.committed().0 / self.swarm.config.log_bytes;
        self.totals.add(Path::RingLap, laps as usize);
        self.totals.runs = 1;
        self.totals
    }

    fn recover(&mut self) {
        // Without clients to stir it, a copy that has missed a message or wants no tick stays stuck.
        // With them, one that can never catch up does.
        let heals_under_load = self.random.random();
        self.set_load(heals_under_load);
        let lull = millis(&mut self.random, 1, 4_000);
        self.run_for(lull);
        self.end_faults();
        self.expect("a spare stays", |it| {
            !it.identities.has_spares() || it.waits_for_discarded_folder()
        });
        let may_wait = |it: &Self| {
            it.assignment().doubted && it.assignment().closing.is_some() && it.active().is_none()
        };
        if may_wait(self) {
            self.run_until(STRAGGLERS, |it| !may_wait(it));
        }
        if self.waits_for_discarded_folder() || self.waits_beside_two_empty_copies() {
            self.go_on_without_discarded_folder();
        }
        self.repeat_unfinished_forcing();
        self.set_load(heals_under_load);
        if heals_under_load {
            self.expect_healthy("not healthy under load");
            self.set_load(false);
        }
        self.run_for(STRAGGLERS);
        self.expect("no active copy", |it| it.active().is_some());
        if self.swarm.moves_copies {
            self.move_copies_home();
        }
        if self.mend() {
            self.expect("the accounts are not created", |it| {
                it.workload.has_accounts
            });
            let took = self.deliver(NODES[0]);
            assert!(took.is_some(), "hang: no mail is taken {}", self.describe());
            // Further faults restart copies, which would wipe out what the storm left in memory.
            let preferred = self.assignment().preferred();
            self.check_at_rest();
            if self.swarm.single_faults > 0 {
                self.input(self.assignment().active, Input::Prefer(preferred));
                self.set_repair(RepairSettings::default());
                self.survive_single_faults();
                self.check_at_rest();
            }
            self.totals.hit(Path::EndedIdenticalAndQuiet);
        } else {
            self.check_quarantine();
        }
    }

    /// Most often the wait ends when another folder is mounted again. If not, the operator forces.
    fn go_on_without_discarded_folder(&mut self) {
        let has_recovered = |it: &Self| !it.identities.has_spares() && it.active().is_some();
        if !self.run_until(RECOVERY_TIMEOUT, has_recovered) {
            if !self.swarm.has_operator {
                // Only clients that log in notice a new timeline.
                self.set_load(false);
                self.run_for(STRAGGLERS);
                (self.swarm.has_operator, self.workload.has_accounts) = (true, false);
            }
            self.expect("no forcing is offered", |it| {
                (it.waits_for_discarded_folder() || it.waits_beside_two_empty_copies())
                    && it.loss().is_some()
            });
            self.force(&self.loss().expect("it is offered"));
            self.expect("the forcing does not help", has_recovered);
        }
    }

    fn check_histories(&mut self) {
        let timelines = &self.logs.timelines;
        for (number, account) in self.workload.accounts.iter().enumerate() {
            for timeline in timelines.all() {
                let mut entries = timelines.lineage(timeline, &account.history);
                if self.coordinator.has_had_skips {
                    entries.iter_mut().for_each(history::Entry::close_gaps);
                }
                let happened = history::check(number, &mut entries);
                self.totals.add(Path::GivenUpChangeHappened, happened);
                history::check_skips(number, &timelines.lineage(timeline, &account.history));
            }
        }
    }

    /// All mail can be read, the copies go quiet, and their pages are the same.
    fn check_at_rest(&mut self) {
        self.prefer_the_active();
        self.read_everything(|_| false);
        self.await_quiet();
        assert_eq!(
            self.quarantine().page_count,
            0,
            "false alarm: quarantine stays"
        );
        self.await_health();
        self.compare_page_files();
    }

    /// A return to the preferred copy would start leases again, and replace an active that is stuck.
    fn prefer_the_active(&mut self) {
        let deadline = self.now + RECOVERY_TIMEOUT;
        while Some(self.assignment().preferred()) != self.assignment().serving() {
            assert!(
                self.now < deadline,
                "hang: the preference stays {}",
                self.describe()
            );
            let active = self.assignment().active;
            self.input(active, Input::Prefer(active));
            self.run_for(RETURN_SHOWS_WITHIN);
        }
    }

    fn end_faults(&mut self) {
        self.story(format_args!("the faults end"));
        self.swarm.harms.clear();
        self.heal_network();
        // While hints can still be lost: no copy may depend on one.
        self.reconnect_coordinator();
        self.swarm.noise = Noise::default();
        self.plan_lost_frames(0.0);
        self.set_repair(RepairSettings::default());
        for &node in self.machines() {
            self.end_lies(node);
            self.free_disk(node);
            self.disk(node).clear_script();
            self.calm_clock(node);
            self.resume(node);
            self.start(node);
        }
    }

    pub(super) fn expect(&mut self, problem: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + RECOVERY_TIMEOUT;
        while !is_done(self) {
            assert!(self.now < deadline, "hang: {problem} {}", self.describe());
            self.run_for(LOOK_EVERY);
            self.mend_folders_of_stand_ins();
        }
    }

    pub fn expect_healthy(&mut self, problem: &str) {
        self.expect(problem, Self::is_healthy);
    }

    /// One copy serves, and both others are trusted ackers.
    pub fn is_healthy(&self) -> bool {
        let Some(active) = self
            .active()
            .filter(|&it| Some(it) == self.assignment().serving())
        else {
            return false;
        };
        self.assignment().ackers.len() == 2
            && self.assignment().copies.iter().all(|&node| {
                self.status(node).is_some_and(|status| {
                    let ackers = status.passives.iter().filter(|passive| passive.is_acker);
                    status.caught_up
                        && (status.role == RoleName::Passive { of: active } || ackers.count() == 2)
                })
            })
    }

    /// Waits until the cluster is healthy, and no copy lacks a page.
    pub fn await_health(&mut self) {
        self.expect("not healthy", |it| {
            it.is_healthy() && it.copies().iter().all(|&node| !it.nodes[node].lacked_pages)
        });
    }

    /// Returns false if several lying disks have left a page without a source.
    fn mend(&mut self) -> bool {
        self.expect_healthy("not healthy");
        for _ in 0..VERIFICATIONS {
            self.expect("a chore is stuck", Self::has_no_chores);
            NODES
                .into_iter()
                .for_each(|node| self.start_verification(node));
            self.expect("a chore is stuck", Self::has_no_chores);
            let is_clean = |node| match self.verification(node) {
                Verification::Done(Some(report)) => {
                    self.is_clean(report)
                        && report
                            .findings
                            .iter()
                            .all(|hole| self.is_past_filling(node, hole))
                }
                _ => panic!("hang: node {node} cannot verify {}", self.describe()),
            };
            if NODES.into_iter().all(is_clean) {
                self.await_health();
                return true;
            }
        }
        let pending = |node| {
            self.nodes[node]
                .replica()
                .expect("it is open")
                .store()
                .pending()
        };
        let lost = pending(NODES[0]) & pending(NODES[1]) & pending(NODES[2]);
        let reports = NODES.map(|node| self.verification(node));
        assert!(
            !lost.is_empty(),
            "hang: damage stays: {reports:?} {}",
            self.describe()
        );
        lost.iter()
            .for_each(|page| self.assert_no_log_can_rebuild(PageId(page)));
        let is_beyond_help = lost.iter().all(|page| self.is_beyond_help(PageId(page)));
        assert!(
            self.swarm.has_several_liars || is_beyond_help,
            "lost pages: {lost:?} {}",
            self.describe()
        );
        lost.iter()
            .for_each(|page| self.assert_lost_everywhere(PageId(page)));
        self.totals.hit(match is_beyond_help {
            false => Path::PageLostToLies,
            true => Path::PageLostBeyondHelp,
        });
        false
    }

    fn verification(&self, node: NodeId) -> &Verification {
        &self.nodes[node]
            .process
            .as_ref()
            .expect("it is running")
            .verification
    }

    pub(super) fn has_no_chores(&self) -> bool {
        let mut processes = NODES.iter().flat_map(|&node| &self.nodes[node].process);
        processes.all(|it| !matches!(it.verification, Verification::Running))
    }

    /// Puts every byte of every account into the history.
    pub(super) fn read_everything(&mut self, is_excused: impl Fn(usize) -> bool) {
        for account in 0..ACCOUNTS {
            if !self.workload.accounts[account].history.is_empty() {
                for &place in self.swarm.places() {
                    let node = NODES[account % NODES.len()];
                    let is_read = self.read_folder(node, account, place).is_some();
                    assert!(
                        is_read || is_excused(account),
                        "hang: a read fails {}",
                        self.describe()
                    );
                }
            }
        }
    }

    /// Reads and checks every message. Returns how long that took, unless it was given up.
    pub fn read_inbox(&mut self, through: NodeId, account: usize) -> Option<Duration> {
        let began = self.now;
        self.read_folder(through, account, Place::Inbox)?;
        Some(self.now - began)
    }

    pub(super) fn read_folder(&mut self, node: NodeId, account: usize, place: Place) -> Option<()> {
        if self.ask(node, account, place, Deed::Open)? == Told::NoSuchFolder {
            return Some(());
        }
        let mut from = 1;
        while let Told::Listed(listed) =
            self.ask(node, account, place, Deed::List { from, until: None })?
            && !listed.is_empty()
        {
            for (uid, mail, _) in listed {
                for offset in (0..mail.bytes).step_by(PIECE_BYTES) {
                    self.ask(node, account, place, Deed::Read { uid, mail, offset })?;
                }
                from = uid + 1;
            }
        }
        Some(())
    }

    fn await_quiet(&mut self) {
        // The scrubber ends its pass, and starts no other. The patrols go on.
        self.set_repair(RepairSettings {
            scrub_every: Duration::MAX,
            ..RepairSettings::default()
        });
        let reclaimed_at = self.await_scrubbers_and_reclaiming();
        // The scrubber and the zeroing commit nothing, so their time is no excuse for a late commit.
        let commits_end_by = reclaimed_at
            + self.swarm.config.checkpoint_interval.mul_f64(1.25)
            + (RECOVERY_TIMEOUT - STRAGGLERS);
        // The last change waits this long for its checkpoint, on the slowest clock.
        self.run_for(self.swarm.config.checkpoint_interval.mul_f64(1.25));
        let zeroing_time = self.zeroing_time().mul_f64(1.25);
        self.run_for(zeroing_time);
        // Old log is zeroed twice. If the second pass ends late, quiet must follow it at once.
        let second_pass_deadline = self.now + zeroing_time;
        let zeroed = |it: &Self| NODES.map(|node| it.replica(node).store().zeroed_twice_before());
        // The active takes one tick when the leases have ended, even if there is no upload.
        // That may cut the only quiet stretch in two, and then the rest must follow it.
        let mut deadline = self.now + RECOVERY_TIMEOUT;
        while self.now <= self.stirred_at + STRAGGLERS {
            let is_lone = self.stirred_at < deadline
                && (self.stirred_before_lease_tick).is_some_and(|at| at + STRAGGLERS < deadline);
            assert!(
                self.now < deadline || is_lone,
                "hang: never quiet {}",
                self.describe()
            );
            let zeroed_before = zeroed(self);
            self.run_for(LOOK_EVERY);
            if zeroed(self) != zeroed_before && self.now < second_pass_deadline {
                deadline = deadline.max(self.now + ZEROING_SAVED_WITHIN + STRAGGLERS);
            }
        }
        assert!(
            self.logs.last_commit_written_at() <= commits_end_by,
            "hang: commits go on {}",
            self.describe()
        );
        let has_segments = |&node: &NodeId| self.replica(node).store().has_segments();
        assert!(
            !NODES.iter().any(has_segments),
            "hang: log is kept for nothing {}",
            self.describe()
        );
    }

    /// Above the replica, a patrol does nothing but notice that the leases have ended.
    pub(super) fn patrol(&mut self, node: NodeId) {
        let was_idle = (self.process(node).database()).is_some_and(|it| !it.wants_ticks());
        self.input(node, Input::Patrol);
        let process = self.process(node);
        process.have_leases_ended |= was_idle
            && (process.database())
                .is_some_and(|it| it.wants_ticks() && !it.replica().wants_ticks());
    }

    pub(super) fn stir(&mut self, is_for_leases: bool) {
        self.stirred_before_lease_tick = is_for_leases.then_some(self.stirred_at);
        self.stirred_at = self.now;
    }

    /// Each has its own limit, and neither adds to the other's. Returns when the last upload went.
    fn await_scrubbers_and_reclaiming(&mut self) -> Duration {
        let (began, mut reclaimed_at) = (self.now, self.now);
        let is_scrubbing = |it: &Self, node| it.replica(node).store().bookmark() > PageId(0);
        while self.mail_state.has_uploads() || NODES.iter().any(|&it| is_scrubbing(self, it)) {
            // A large database's pass takes longer than any recovery may.
            for node in NODES.into_iter().filter(|&it| is_scrubbing(self, it)) {
                let bytes = PageId(self.replica(node).store().page_count()).offset();
                let seconds = bytes / RepairSettings::default().scrub_bytes_a_second;
                assert!(
                    self.now < began + Duration::from_secs(seconds).mul_f64(1.25) + STRAGGLERS,
                    "hang: a pass of the scrubber never ends {}",
                    self.describe()
                );
            }
            // An upload that was given up is freed when its lease ends, and that is the last change.
            if self.mail_state.has_uploads() {
                assert!(
                    self.now < began + (UPLOAD_LEASE + LEASE_SLACK).mul_f64(1.25),
                    "hang: an upload stays {}",
                    self.describe()
                );
                reclaimed_at = self.now + LOOK_EVERY;
            }
            self.run_for(LOOK_EVERY);
        }
        reclaimed_at
    }

    fn compare_page_files(&self) {
        let stores = NODES.map(|node| self.nodes[node].replica().expect("it is open").store());
        let is_abreast = stores
            .iter()
            .all(|store| store.checkpoint() == stores[0].end());
        assert!(
            is_abreast,
            "hang: quiet, but not written out {}",
            self.describe()
        );
        for page in (0..stores[0].page_count()).map(PageId) {
            let images = NODES.map(|node| self.page_on_disk(node, page));
            let is_same = images.iter().all(|image| image[..] == images[0][..]);
            assert!(is_same, "different copies: page {page}");
        }
    }
}
