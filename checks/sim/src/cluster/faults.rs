//! The harm that a stormy run does, and its undoing. Faults overlap freely, except for those that
//! lose acknowledged data silently: `liars.rs` has those.

use std::time::Duration;

use candor_disk::{FaultRates, FileKind};
use candor_replica::{Input, NodeId};
use rand::RngExt;

use super::Path;
use super::process::Local;
use super::swarm::millis;
use super::traps::Trap;
use super::world::{Cluster, Event};
use crate::chance::{rates, spread};

const DAY_SECONDS: u32 = 24 * 60 * 60;

#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    Kill,
    /// The node dies as it sends a destructive change, which arrives long afterwards.
    StrandedChange,
    PowerCut,
    PowerCutOfAll,
    PowerCutWithLostDisk,
    Pause,
    /// No fault, but the others then meet an idle database.
    Lull,
    ClockJump,
    ClockRace,
    CalendarShift,
    Switchover,
    Isolation,
    PartialPartition,
    OneWayPartition,
    /// One node hears nobody, or nobody hears it.
    OneWayIsolation,
    CoordinatorDown,
    CoordinatorCutOff,
    CoordinatorFull,
    LostFrames,
    DiskErrors,
    FailedSync,
    FullDisk,
    HungDisk,
    HungFile,
    SlowDisk,
    /// These two are not in `ALL`: see `Swarm::stormy`.
    ThrottledDisk,
    SlowLinks,
    CoordinatorRestored,
    RestoreBehindPausedActive,
    DiskLies,
    ActiveKeepsRotting,
    RotAheadOfLaggard,
    LostDisk,
    Ambush,
    NodeTwice,
    UnmountedDisks,
    LogHoles,
    SameWritesLost,
    SamePageRots,
    ReadErrors,
    RestartWithReadErrors,
    HostileBodies,
    PageNeverTaken,
    ChangedPageRots,
}

impl Harm {
    /// Disks that lie are what the product is for, so they get more than one turn.
    pub const ALL: [Self; 46] = [
        Self::Kill,
        Self::StrandedChange,
        Self::PowerCut,
        Self::PowerCutOfAll,
        Self::Pause,
        Self::Lull,
        Self::ClockJump,
        Self::Switchover,
        Self::Isolation,
        Self::PartialPartition,
        Self::OneWayPartition,
        Self::CoordinatorDown,
        Self::CoordinatorCutOff,
        Self::CoordinatorFull,
        Self::LostFrames,
        Self::DiskErrors,
        Self::FullDisk,
        Self::HungDisk,
        Self::HungFile,
        Self::SlowDisk,
        Self::CoordinatorRestored,
        Self::DiskLies,
        Self::DiskLies,
        Self::DiskLies,
        Self::DiskLies,
        Self::LostDisk,
        Self::Ambush,
        Self::NodeTwice,
        Self::UnmountedDisks,
        Self::LogHoles,
        Self::SameWritesLost,
        Self::SamePageRots,
        Self::SamePageRots,
        Self::PowerCutWithLostDisk,
        Self::ClockRace,
        Self::CalendarShift,
        Self::OneWayIsolation,
        Self::FailedSync,
        Self::RestoreBehindPausedActive,
        Self::ActiveKeepsRotting,
        Self::RotAheadOfLaggard,
        Self::ReadErrors,
        Self::RestartWithReadErrors,
        Self::HostileBodies,
        Self::PageNeverTaken,
        Self::ChangedPageRots,
    ];
}

#[derive(Clone, Copy)]
pub(super) enum Relief {
    Start(NodeId),
    /// If it is running.
    Restart(NodeId),
    HarmlessBodies,
    Resume(NodeId),
    Load,
    Network,
    Coordinator,
    FreeDisk(NodeId),
    EndErrors(NodeId),
    EndLies(NodeId),
    TakeAllPages(NodeId),
    CalmClock(NodeId),
    Spring(Trap),
}

impl Cluster {
    /// As its node does before it stops.
    pub fn step_down(&mut self, node: NodeId) {
        self.input(node, Input::StepDown);
    }

    /// Asks the active to hand the database over.
    pub fn switch_over(&mut self, to: NodeId) {
        if let Some(active) = self.active().filter(|&active| active != to) {
            self.story(format_args!("{active} is to switch over to {to}"));
            self.totals.hit(Path::Switchover);
            self.tell(
                active,
                Duration::ZERO,
                Local::Input(Input::Switchover { to }),
            );
        }
    }

    pub(super) fn plan_harm(&mut self) {
        // Short gaps land a fault in the middle of the recovery from the last.
        let gap = match self.random.random_bool(0.3) {
            true => millis(&mut self.random, 1, 1_500),
            false => millis(
                &mut self.random,
                self.swarm.fault_gap_ms / 4,
                self.swarm.fault_gap_ms,
            ),
        };
        self.after(gap, Event::Harm);
    }

    pub(super) fn relieve_later(&mut self, relief: Relief) {
        let longest = self.swarm.fault_ms;
        let shortest = if self.random.random() { 8 } else { longest / 4 };
        let delay = millis(&mut self.random, shortest, longest);
        self.after(delay, Event::Relief(relief));
    }

    pub(super) fn harm(&mut self) {
        if self.swarm.harms.is_empty() {
            return;
        }
        self.plan_harm();
        self.harm_now();
    }

    pub(super) fn harm_now(&mut self) {
        let mut nodes = Vec::from_iter(self.assignment().hosts());
        nodes.sort();
        if self.swarm.moves_copies && self.random.random_bool(0.2) {
            nodes = self.machines().to_vec();
        }
        let any = nodes[self.random.random_range(0..nodes.len())];
        match self.random.random_range(0..6) {
            0 => self.back_up_coordinator(),
            1..4 => self.back_up_disk(any),
            _ => {}
        }
        let harm = self.swarm.harms[self.random.random_range(0..self.swarm.harms.len())];
        let node = match self.random.random_bool(0.4) {
            true => self.assignment().candidate,
            false => nodes[self.random.random_range(0..nodes.len())],
        };
        let peers = Vec::from_iter(self.other_machines(node).filter(|it| nodes.contains(it)));
        let peer = peers[self.random.random_range(0..peers.len())];
        self.story(format_args!("{harm:?} {node}"));
        self.inflict(harm, node, peer);
    }

    fn inflict(&mut self, harm: Harm, node: NodeId, peer: NodeId) {
        let relief = match harm {
            Harm::Kill => {
                self.kill(node);
                Relief::Start(node)
            }
            Harm::PowerCut => {
                self.cut_power(node);
                Relief::Start(node)
            }
            Harm::StrandedChange => return self.strand_next_change(node),
            Harm::PowerCutOfAll => return self.cut_all_power(None),
            Harm::PowerCutWithLostDisk => return self.cut_all_power(Some(node)),
            Harm::Pause => {
                self.pause(node);
                Relief::Resume(node)
            }
            Harm::Lull => {
                self.set_load(false);
                Relief::Load
            }
            Harm::ClockJump => {
                let longest = [100_000, DAY_SECONDS * 1_000][self.random.random_range(0..2)];
                let by = millis(&mut self.random, 100, longest);
                return self.jump_clock(node, by);
            }
            Harm::ClockRace => {
                let rate = 8f64.powf(self.random.random_range(-1.0..1.0));
                self.race_clock(node, rate);
                Relief::CalmClock(node)
            }
            Harm::CalendarShift => {
                let seconds = i64::from(spread(&mut self.random, 60, 1_000 * DAY_SECONDS));
                let sign = [1, -1][self.random.random_range(0..2)];
                return self.shift_calendar(node, sign * seconds);
            }
            Harm::Switchover => return self.switch_over(peer),
            Harm::Isolation => {
                self.totals.hit(Path::Isolation);
                self.isolate(node);
                Relief::Network
            }
            Harm::PartialPartition => {
                self.totals.hit(Path::PartialPartition);
                self.sever(node, peer);
                Relief::Network
            }
            Harm::OneWayPartition => {
                self.totals.hit(Path::OneWayPartition);
                let (from, to) = if self.random.random() {
                    (node, peer)
                } else {
                    (peer, node)
                };
                self.block(from, to);
                Relief::Network
            }
            Harm::OneWayIsolation => {
                self.totals.hit(Path::OneWayPartition);
                let is_deaf = self.random.random();
                for peer in self.other_machines(node) {
                    match is_deaf {
                        true => self.block(peer, node),
                        false => self.block(node, peer),
                    }
                }
                Relief::Network
            }
            Harm::CoordinatorDown => {
                self.stop_coordinator();
                Relief::Coordinator
            }
            Harm::CoordinatorCutOff => {
                self.cut_off_coordinator(node);
                Relief::Coordinator
            }
            Harm::CoordinatorFull => {
                self.fill_coordinator();
                Relief::Coordinator
            }
            Harm::LostFrames => {
                let chance = self.random.random_range(0.1..1.0);
                return self.plan_lost_frames(chance);
            }
            Harm::DiskErrors if self.liars.is_lying(node) => return,
            Harm::DiskErrors => {
                let mut rates = rates(&mut self.random, false, true);
                // These may last, which is as bad as a lie. `read_errors.rs` has those that pass.
                rates.probabilities.remove(&candor_disk::Fault::ReadError);
                self.nodes[node].device.set_rates(rates);
                Relief::EndErrors(node)
            }
            Harm::ReadErrors => return self.start_read_errors(node),
            Harm::RestartWithReadErrors => return self.restart_with_read_errors(node),
            Harm::HostileBodies => return self.send_hostile_bodies(node),
            Harm::FailedSync => return self.fail_next_sync(node),
            Harm::FullDisk => {
                self.fill_disk(node);
                Relief::FreeDisk(node)
            }
            Harm::HungDisk => {
                self.hang_disk(node);
                Relief::FreeDisk(node)
            }
            Harm::HungFile => {
                let kind = FileKind::ALL[self.random.random_range(0..FileKind::ALL.len())];
                self.hang_file(node, kind);
                Relief::FreeDisk(node)
            }
            Harm::SlowDisk => {
                let slowness = millis(&mut self.random, 4, 1_000);
                self.slow_disk(node, slowness);
                Relief::FreeDisk(node)
            }
            Harm::ThrottledDisk => {
                self.throttle_disk_at_random(node);
                Relief::FreeDisk(node)
            }
            Harm::SlowLinks => {
                let delay = millis(&mut self.random, 10, 400);
                self.delay_links_from(node, delay);
                Relief::Network
            }
            Harm::CoordinatorRestored => return self.lie_about_assignment(),
            Harm::DiskLies => return self.start_lies(node),
            Harm::LostDisk => return self.lose_disk(node, peer),
            Harm::LogHoles => return self.lie_with_log_holes(),
            Harm::SameWritesLost => return self.lose_same_writes(node, peer),
            Harm::SamePageRots => return self.rot_same_page(node),
            Harm::NodeTwice => return self.run_twice(node),
            Harm::UnmountedDisks => return self.unmount(node, peer),
            Harm::PageNeverTaken => return self.never_take_page(node, peer),
            Harm::ChangedPageRots => return self.rot_changed_page(node),
            Harm::Ambush => return self.lay_ambush(peer),
            Harm::RestoreBehindPausedActive => {
                return self.pause_until_restore(self.assignment().candidate);
            }
            Harm::ActiveKeepsRotting => return self.start_rotting(self.assignment().candidate),
            Harm::RotAheadOfLaggard => {
                let passives = self.other_copies(self.assignment().candidate);
                return self.make_laggard(if passives.contains(&node) { node } else { peer });
            }
        };
        self.relieve_later(relief);
    }

    pub(super) fn relieve(&mut self, relief: Relief) {
        if self.swarm.harms.is_empty() {
            return;
        }
        match relief {
            Relief::Start(node) => self.start(node),
            Relief::Restart(node) if self.run_of(node).is_none() => {}
            Relief::Restart(node) => {
                self.kill(node);
                self.relieve_later(Relief::Start(node));
            }
            Relief::HarmlessBodies => self.workload.is_hostile = false,
            Relief::Resume(node) => self.resume(node),
            Relief::Load => self.set_load(true),
            Relief::Network => self.heal_network(),
            Relief::Coordinator => self.reconnect_coordinator(),
            Relief::FreeDisk(node) => self.free_disk(node),
            Relief::EndErrors(node) if self.liars.is_lying(node) => {}
            Relief::EndErrors(node) => self.nodes[node].device.set_rates(FaultRates::default()),
            Relief::EndLies(node) => self.end_lies(node),
            Relief::TakeAllPages(node) => {
                self.disk(node).clear_script();
                self.end_lies(node);
            }
            Relief::CalmClock(node) => self.calm_clock(node),
            Relief::Spring(trap) => self.spring(trap),
        }
    }
}
