//! Mail must flow while one fault lasts, whichever frames are lost meanwhile.
//!
//! The storm cannot show this. Its faults overlap, so a database may rightly wait, and they all end
//! before the verdict, which frees a copy that was stuck. So these come afterwards, one at a time,
//! each on a healthy cluster. Mostly it is idle too, since traffic makes up for a lost frame.

use std::time::Duration;

use candor_disk::{Fault, FaultRates};
use candor_replica::NodeId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Path;
use super::swarm::millis;
use super::world::{Cluster, NODES, others};

/// Several failovers, each slowed by lost frames.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(30);
/// By then the last change of the record has been answered, and nothing is in flight.
const SETTLING_TIME: Duration = Duration::from_secs(2);
const MAX_SETTLING_TRIES: usize = 10;

#[derive(Clone, Copy, Debug)]
enum SingleFault {
    Kill,
    Isolation,
    HungDisk,
    /// The copy closes and cannot be opened again, while its node's links stay up.
    BrokenDisk,
    /// The copy closes and opens again, but cannot learn from the coordinator who its peers are.
    ReopenedWithoutCoordinator,
    /// The coordinator goes back, and only the passives hear of that.
    UnnoticedRestore,
    /// Neither passive lasts, but one of them is there at any time.
    DeadCoordinator,
    /// The same, and it must be no worse.
    FullCoordinator,
}

impl SingleFault {
    const ALL: [Self; 8] = [
        Self::Kill,
        Self::Isolation,
        Self::HungDisk,
        Self::BrokenDisk,
        Self::ReopenedWithoutCoordinator,
        Self::UnnoticedRestore,
        Self::DeadCoordinator,
        Self::FullCoordinator,
    ];
}

impl Cluster {
    /// Begins and ends with a healthy, idle cluster.
    pub(super) fn survive_single_faults(&mut self) {
        for _ in 0..self.swarm.single_faults {
            let fault = *(SingleFault::ALL.choose(&mut self.random)).expect("there are some");
            let has_load = self.random.random_bool(0.2);
            self.set_load(has_load);
            self.settle(fault);
            let chance = self.random.random_range(0.2..1.0);
            self.plan_lost_frames(chance);
            let (faulty, sound) = self.begin_single_fault(fault);
            self.expect_service(sound, fault);

            self.set_load(false);
            self.run_for(SETTLING_TIME);
            self.plan_lost_frames(chance);
            self.end_single_fault(faulty);
            self.settle(fault);
            self.plan_lost_frames(0.0);
            self.totals.hit(Path::SingleFaultSurvived);
        }
    }

    fn settle(&mut self, fault: SingleFault) {
        let problem = format!("not healthy around {fault:?}");
        for _ in 0..MAX_SETTLING_TRIES {
            self.expect(&problem, Self::is_healthy);
            let version = self.assignment().version;
            self.run_for(SETTLING_TIME);
            if self.is_healthy() && self.assignment().version == version {
                return;
            }
        }
        panic!("hang: the record keeps changing {}", self.describe());
    }

    /// Returns the faulty node, and one that must go on taking mail.
    fn begin_single_fault(&mut self, fault: SingleFault) -> (NodeId, NodeId) {
        let active = self.active().expect("the cluster is healthy");
        let mut passives = others(active);
        passives.rotate_left(self.random.random_range(0..2));
        let victim = match fault {
            SingleFault::DeadCoordinator | SingleFault::FullCoordinator => passives[0],
            _ if self.random.random_bool(0.7) => active,
            _ => passives[0],
        };
        self.story(format_args!("single fault: {fault:?} {victim}"));
        match fault {
            SingleFault::Kill => self.kill(victim),
            SingleFault::Isolation => self.isolate(victim),
            SingleFault::HungDisk => self.hang_disk(victim),
            SingleFault::BrokenDisk => {
                let rates = FaultRates::default().with(Fault::SyncError, 1.0);
                self.nodes[victim].device.set_rates(rates);
            }
            SingleFault::ReopenedWithoutCoordinator => {
                self.cut_off_coordinator(victim);
                self.fail_next_sync_of_log(victim);
            }
            SingleFault::UnnoticedRestore => self.restore_unnoticed(passives[0]),
            SingleFault::DeadCoordinator => {
                self.stop_coordinator();
                self.lose_passives_in_turn(passives);
            }
            SingleFault::FullCoordinator => {
                self.fill_coordinator();
                self.lose_passives_in_turn(passives);
            }
        }
        (victim, passives[1])
    }

    fn lose_passives_in_turn(&mut self, [for_good, for_a_while]: [NodeId; 2]) {
        self.pause(for_a_while);
        let pause = millis(&mut self.random, 500, 6_000);
        self.run_for(pause);
        self.resume(for_a_while);
        self.kill(for_good);
    }

    fn restore_unnoticed(&mut self, passive: NodeId) {
        self.back_up_coordinator();
        self.kill(passive);
        self.run_for(SETTLING_TIME);
        self.start(passive);
        self.settle(SingleFault::UnnoticedRestore);
        let version = self.assignment().version;
        self.cut_off_coordinator(self.assignment().active);
        self.restore_coordinator();
        self.reconnect_coordinator_without_hints();
        self.expect("the record is not put back", |it| {
            it.assignment().version >= version
        });
    }

    fn expect_service(&mut self, through: NodeId, fault: SingleFault) {
        let deadline = self.now + SERVICE_TIMEOUT;
        // The first may be saved before the fault shows.
        for _ in 0..2 {
            while self.deliver(through).is_none() {
                assert!(
                    self.now < deadline,
                    "stuck: no mail is taken during {fault:?} {}",
                    self.describe()
                );
            }
        }
    }

    fn end_single_fault(&mut self, faulty: NodeId) {
        self.heal_network();
        self.reconnect_coordinator();
        self.free_disk(faulty);
        self.disk(faulty).clear_script();
        self.nodes[faulty].device.set_rates(FaultRates::default());
        NODES.into_iter().for_each(|node| self.start(node));
    }
}
