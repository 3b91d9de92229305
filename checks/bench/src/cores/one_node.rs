//! A cluster in which node 1 has all the actives, all the clients, and some cores to itself.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::cluster::{Cluster, Site, allow_many_connections, confine_process};
use crate::mixes::connections::{Door, Doors};

/// For the other two nodes and the clients.
const MIN_OTHER_CORES: usize = 4;

#[derive(clap::Args)]
#[group(id = "one_node")]
pub struct Options {
    /// More options for `candor dev`, such as "--tls"
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    dev: String,
    #[command(flatten)]
    site: Site,
}

/// The cores that this process could use when it started: the first for node 1, and the rest.
pub struct Cores {
    reserved: Vec<usize>,
    others: CpuSet,
}

impl Cores {
    /// From now on this process, and what it starts, keeps off the first `count`.
    pub fn reserve(count: usize) -> anyhow::Result<Self> {
        let mut others = sched_getaffinity(None)?;
        let needed = count + MIN_OTHER_CORES;
        ensure!(
            others.count() as usize >= needed,
            "this needs {needed} cores"
        );
        let allowed = (0..CpuSet::MAX_CPU).filter(|&core| others.is_set(core));
        let reserved = Vec::from_iter(allowed.take(count));
        reserved.iter().for_each(|&core| others.unset(core));
        confine_process(std::process::id().cast_signed(), &others)?;
        Ok(Self { reserved, others })
    }

    pub fn others(&self) -> u32 {
        self.others.count()
    }
}

pub struct OneNode {
    pub cluster: Cluster,
    /// The first is node 1.
    pub doors: Doors,
}

impl OneNode {
    pub async fn start(
        options: &Options,
        users: usize,
        cores: &Cores,
        count: usize,
    ) -> anyhow::Result<Self> {
        allow_many_connections()?;
        let dev = format!("--users {users} --databases 16 {}", options.dev);
        let mut cluster = Cluster::start(&options.site, &dev).await?;
        cluster.await_health().await?;
        cluster.restart_on(1, &cores.reserved[..count]).await?;
        cluster.place_actives(|_| 1).await?;
        let doors = Doors::new(Door::all_of(&cluster)?);
        Ok(Self { cluster, doors })
    }
}
