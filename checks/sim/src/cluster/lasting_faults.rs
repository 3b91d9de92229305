//! One fault begins amid failovers, moves and restarts, and stays when those are over. Mail must then flow.
//!
//! The storm ends all its faults before the verdict, and `single_faults` begins each on a healthy cluster.
//! So neither sees a wait that never ends. The only excuse here is a wait that the fault model lists:
//! the faulty node may alone have the newest mail, cannot tell, and is named in the status.

use std::time::Duration;

use candor_disk::{Fault, FaultRates, FileKind};
use candor_replica::{Move, NodeId, WaitReason};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Totals;
use super::swarm::micros;
use super::world::Cluster;

/// Several failovers, each of which may begin on the faulty node.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(45);
const DELIVERIES_IN_A_ROW: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum LastingFault {
    Dead,
    Paused,
    Isolated,
    /// The link to one other node.
    CutLink,
    NoCoordinator,
    HungDisk,
    HungLog,
    HungPages,
    SlowDisk,
    FullDisk,
    FailingSyncs,
}

impl LastingFault {
    const ALL: [Self; 11] = [
        Self::Dead,
        Self::Paused,
        Self::Isolated,
        Self::CutLink,
        Self::NoCoordinator,
        Self::HungDisk,
        Self::HungLog,
        Self::HungPages,
        Self::SlowDisk,
        Self::FullDisk,
        Self::FailingSyncs,
    ];

    /// Whether it can keep its node from giving the answer that the database waits for.
    fn explains(self, reason: WaitReason) -> bool {
        let silences_node = matches!(
            self,
            Self::Dead | Self::Paused | Self::Isolated | Self::HungDisk
        );
        // A copy opens only once it has read its files and the coordinator's record.
        let keeps_copy_closed = matches!(
            self,
            Self::NoCoordinator | Self::HungLog | Self::HungPages | Self::FailingSyncs
        );
        match reason {
            WaitReason::NoThirdParty => silences_node,
            WaitReason::MayHoldNewestMail => silences_node || keeps_copy_closed,
            _ => false,
        }
    }
}

struct Episode {
    cluster: Cluster,
    lasting: Option<(NodeId, LastingFault)>,
    /// Dead or paused for now.
    absent: Vec<NodeId>,
}

pub(super) fn run(seed: u64) -> Totals {
    let cluster = match seed.is_multiple_of(2) {
        true => Cluster::calm(seed),
        false => Cluster::calm_with_spare_nodes(seed),
    };
    let mut episode = Episode {
        cluster,
        lasting: None,
        absent: Vec::new(),
    };
    let steps = episode.cluster.random.random_range(1..7);
    let fault_at = episode.cluster.random.random_range(0..steps);
    for step in 0..steps {
        episode.change_something();
        if step == fault_at {
            episode.run_a_while();
            episode.begin_lasting_fault();
        }
        episode.run_a_while();
    }
    if episode.cluster.random.random_bool(0.3) {
        episode.cut_all_power();
    }
    while let Some(node) = episode.absent.pop() {
        episode.bring_back(node);
        episode.run_a_while();
    }
    episode.expect_service();
    episode.cluster.finish()
}

impl Episode {
    fn run_a_while(&mut self) {
        let random = &mut self.cluster.random;
        let most = *[2_000, 30_000, 300_000, 3_000_000]
            .choose(random)
            .expect("there are some");
        let time = micros(random, 1, most);
        self.cluster.run_for(time);
    }

    fn is_faulty(&self, node: NodeId) -> bool {
        self.lasting.is_some_and(|it| it.0 == node)
    }

    /// The active and the copy that has last claimed an epoch are the likeliest.
    fn pick_node(&mut self) -> NodeId {
        let (record, machines) = (self.cluster.assignment(), self.cluster.machines());
        let nodes = [
            &[record.active, record.candidate],
            &record.copies[..],
            machines,
        ]
        .concat();
        *nodes
            .choose(&mut self.cluster.random)
            .expect("there are some")
    }

    fn bring_back(&mut self, node: NodeId) {
        self.cluster.resume(node);
        self.cluster.start(node);
    }

    fn change_something(&mut self) {
        let (node, other) = (self.pick_node(), self.pick_node());
        let is_spared = self.is_faulty(node) || self.absent.contains(&node);
        let (copies, cluster) = (self.cluster.copies(), &mut self.cluster);
        match cluster.random.random_range(0..10) {
            0 | 1 if copies.contains(&node) => cluster.switch_over(node),
            2 | 3 if copies.contains(&node) && !copies.contains(&other) => {
                let (leaving, joining) = (node, other);
                cluster.order_move(Some(Move { leaving, joining }));
            }
            4 => {
                let has_load = cluster.random.random();
                cluster.set_load(has_load);
            }
            5 | 6 if !self.absent.is_empty() => {
                let node = self.absent.remove(0);
                self.bring_back(node);
            }
            _ if is_spared => {}
            _ => {
                let harms = [
                    Cluster::kill,
                    Cluster::cut_power,
                    Cluster::pause,
                    Cluster::terminate,
                ];
                harms.choose(&mut cluster.random).expect("there are some")(cluster, node);
                self.absent.push(node);
            }
        }
    }

    fn begin_lasting_fault(&mut self) {
        let node = self.pick_node();
        self.absent.retain(|&it| it != node);
        self.bring_back(node);
        let cluster = &mut self.cluster;
        let fault = *(LastingFault::ALL.choose(&mut cluster.random)).expect("there are some");
        cluster.story(format_args!("lasting fault: {fault:?} {node}"));
        match fault {
            LastingFault::Dead => cluster.kill(node),
            LastingFault::Paused => cluster.pause(node),
            LastingFault::Isolated => cluster.isolate(node),
            LastingFault::CutLink => {
                let others = Vec::from_iter(cluster.other_machines(node));
                let other = *others.choose(&mut cluster.random).expect("there are some");
                cluster.sever(node, other);
            }
            LastingFault::NoCoordinator => cluster.cut_off_coordinator(node),
            LastingFault::HungDisk => cluster.hang_disk(node),
            LastingFault::HungLog => cluster.hang_file(node, FileKind::Log),
            LastingFault::HungPages => cluster.hang_file(node, FileKind::Pages),
            LastingFault::SlowDisk => cluster.slow_disk(node, Duration::from_millis(300)),
            LastingFault::FullDisk => cluster.fill_disk(node),
            LastingFault::FailingSyncs => {
                let rates = FaultRates::default().with(Fault::SyncError, 1.0);
                cluster.nodes[node].device.set_rates(rates);
            }
        }
        self.lasting = Some((node, fault));
    }

    fn cut_all_power(&mut self) {
        let mut nodes = Vec::from(self.cluster.machines());
        nodes.iter().for_each(|&it| self.cluster.cut_power(it));
        let stays_down = |it: &(_, _)| matches!(it.1, LastingFault::Dead | LastingFault::Paused);
        nodes.retain(|&node| {
            self.lasting
                .filter(stays_down)
                .is_none_or(|it| it.0 != node)
        });
        nodes.shuffle(&mut self.cluster.random);
        self.absent = nodes;
    }

    fn expect_service(&mut self) {
        let (faulty, fault) = self.lasting.expect("it has begun");
        let cluster = &mut self.cluster;
        cluster.set_load(false);
        let through = cluster.copies().into_iter().rfind(|&it| it != faulty);
        let through = through.expect("there are three");
        let (deadline, mut in_a_row) = (cluster.now + SERVICE_TIMEOUT, 0);
        while in_a_row < DELIVERIES_IN_A_ROW && cluster.now < deadline {
            in_a_row = cluster.deliver(through).map_or(0, |_| in_a_row + 1);
            cluster.run_for(Duration::from_millis(100));
        }
        let statuses = cluster
            .other_machines(faulty)
            .filter_map(|it| cluster.status(it));
        let waits = Vec::from_iter(statuses.filter_map(|it| it.waiting));
        assert!(
            in_a_row == DELIVERIES_IN_A_ROW
                || (waits.iter()).any(|it| it.nodes.contains(&faulty) && fault.explains(it.reason)),
            "stuck: no mail is taken while {fault:?} lasts on {faulty}, with {waits:?} {}",
            cluster.describe()
        );
        cluster.nodes[faulty]
            .device
            .set_rates(FaultRates::default());
    }
}
