//! A machine: its clock, its disk, and the ways in which its process starts and stops.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use candor_replica::{NodeId, PATROL, Replica};
use rand::RngExt;

use super::Path;
use super::clock::Clock;
use super::device::Device;
use super::process::{Local, Process};
use super::stand_ins::Desk;
use super::swarm::{Swarm, micros};
use super::world::{Cluster, Event, Run};
use crate::chance::Random;

pub(super) struct Node {
    pub device: Device,
    pub process: Option<Process>,
    pub clock: Clock,
    /// The latest version of the assignment that its copy has applied from the log.
    pub logged_version: u64,
    /// Whether its copy lacked pages when it was last open.
    pub lacked_pages: bool,
    pub is_draining: bool,
    /// The cluster's format level, as it knows it.
    pub level: Arc<AtomicU64>,
}

impl Node {
    pub fn new(random: &mut Random, swarm: &Swarm) -> Self {
        Self {
            device: Device::new(random),
            process: None,
            clock: Clock::new(random, swarm.clock_drift),
            logged_version: 0,
            lacked_pages: false,
            is_draining: false,
            level: Arc::new(swarm.level.into()),
        }
    }

    pub fn replica(&self) -> Option<&Replica> {
        self.process.as_ref()?.replica()
    }

    pub fn is_awake(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.paused.is_none())
    }
}

impl Cluster {
    pub(super) fn run_of(&self, node: NodeId) -> Option<Run> {
        self.nodes[node].process.as_ref().map(|process| process.run)
    }

    /// Does nothing if the node is running.
    pub fn start(&mut self, node: NodeId) {
        if self.nodes[node].process.is_some() {
            return;
        }
        self.story(format_args!("start {node}"));
        let run = Run {
            node,
            number: self.random.random(),
        };
        let desk = Desk::new(&self.nodes[node].device.stand_in, &self.swarm, self.now);
        self.nodes[node].process = Some(Process::new(run, &self.swarm, desk));
        let memory = self.nodes[node].device.memory.clone();
        self.process(node).voter.load(memory);
        self.break_links(node);
        self.offer_archive(node);
        self.write_commit_files(node);
        self.tell(node, Duration::ZERO, Local::Open);
        self.tell_router_of_assignment(node, Duration::ZERO);
        self.tell(node, PATROL, Local::Patrol);
        self.start_health(node);
        for client in 0..self.swarm.clients_per_node {
            self.rest_client(node, client);
        }
    }

    /// Its connections close, so its peers know at once.
    pub fn kill(&mut self, node: NodeId) {
        if self.end_process(node) {
            self.story(format_args!("kill {node}"));
            self.totals.hit(Path::Kill);
            self.nodes[node].device.disk.lose_cache();
            self.break_links(node);
        }
    }

    /// Unsynced writes may be lost or torn, and its peers notice only the silence.
    pub fn cut_power(&mut self, node: NodeId) {
        self.end_process(node);
        self.story(format_args!("power cut {node}"));
        self.totals.hit(Path::PowerCut);
        self.nodes[node]
            .device
            .disk
            .power_cut()
            .expect("memory does not fail");
    }

    pub(super) fn end_process(&mut self, node: NodeId) -> bool {
        let Some(process) = self.nodes[node].process.take() else {
            return false;
        };
        if let Some(replica) = process.replica() {
            self.count_repairs(replica.status().counts);
        }
        for errand in process.router.into_errands() {
            self.give_up(errand);
        }
        true
    }

    pub fn pause(&mut self, node: NodeId) {
        self.story(format_args!("pause {node}"));
        if let Some(process) = &mut self.nodes[node].process {
            process.paused.get_or_insert_default();
            self.totals.hit(Path::Pause);
        }
    }

    /// Its threads wake in any order, so a client may be heard before the news that it is deposed.
    pub fn resume(&mut self, node: NodeId) {
        let Some(process) = &mut self.nodes[node].process else {
            return;
        };
        let (run, missed) = (process.run, process.paused.take());
        self.story(format_args!("resume {node}"));
        for local in missed.into_iter().flatten() {
            let delay = micros(&mut self.random, 1, 4_000);
            self.after(delay, Event::Local(run, local));
        }
    }
}
