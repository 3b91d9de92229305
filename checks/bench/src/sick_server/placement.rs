//! Which cores each process may use.
//!
//! A real server has its cores to itself, and sizes its pools for them. On shared cores the nodes'
//! threads wait for each other's and for the driver's, which no fleet would show.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::cluster::confine_process;

/// What the driver, the delayed network and etcd need for each node, at 1.5 times its share.
const DRIVERS_CORES_A_NODE: f64 = 1.3;
const LEAST_NODES: u8 = 4;

pub struct Placement {
    pub nodes: u8,
    /// The nodes take the first of these, and the driver the rest.
    allowed: Vec<usize>,
    /// `None` if all processes share all cores.
    cores_a_node: Option<usize>,
}

impl Placement {
    /// Without `nodes`, there are as many as fit, in a multiple of `sites`.
    pub fn choose(nodes: Option<u8>, cores: Option<u8>, sites: u8) -> anyhow::Result<Self> {
        let set = sched_getaffinity(None)?;
        let allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)));
        let fitting = |cores| allowed.len() as f64 / (f64::from(cores) + DRIVERS_CORES_A_NODE);
        let fitting = cores.map(|it| fitting(it).min(32.0) as u8 / sites * sites);
        let nodes = nodes.or(fitting).unwrap_or(LEAST_NODES);
        ensure!(
            fitting.is_none_or(|most| (LEAST_NODES..=most).contains(&nodes)),
            "the {} cores here are too few for the nodes and their driver: give fewer --cores",
            allowed.len()
        );
        Ok(Self {
            nodes,
            allowed,
            cores_a_node: cores.map(usize::from),
        })
    }

    /// The words before the program of the node with that id.
    pub fn launcher(&self, node: u32) -> Vec<String> {
        let Some(count) = self.cores_a_node else {
            return Vec::new();
        };
        let own = self.allowed[(node as usize - 1) * count..][..count].iter();
        let list = Vec::from_iter(own.map(usize::to_string)).join(",");
        vec!["taskset".into(), "--cpu-list".into(), list]
    }

    /// With whatever it starts from now on, but for the nodes.
    pub fn confine_driver(&self) -> anyhow::Result<()> {
        let taken = self.cores_a_node.unwrap_or(0) * usize::from(self.nodes);
        let mut rest = CpuSet::new();
        self.allowed[taken..].iter().for_each(|&it| rest.set(it));
        confine_process(std::process::id().cast_signed(), &rest)
    }
}
