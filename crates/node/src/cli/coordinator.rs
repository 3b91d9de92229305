//! What an operator can say about the coordinator.

use std::path::PathBuf;

use candor_cluster::Coordinator;
use candor_tls::Connector;

use crate::config::{Config, CoordinatorChoice};
use crate::process::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say that it has gone back to a backup, so that its records are doubted
    ///
    /// The nodes notice `etcdctl snapshot restore` by themselves. Run this after copying its files
    /// back or reverting its machines, before any node can reach it. It needs no running node.
    Restored {
        /// Any node's config
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self::Restored { config } = self;
        connect(&Config::load(&config)?)?.declare_restore().await?;
        say(format_args!(
            "The coordinator's records are now doubted. Each database that has a working active \
             carries on. The others wait for all of their copies."
        ));
        Ok(())
    }
}

pub fn connect(config: &Config) -> anyhow::Result<Coordinator> {
    let files = match &config.cluster.coordinator {
        CoordinatorChoice::Etcd(etcd) => etcd.tls.clone(),
        CoordinatorChoice::BuiltIn(_) => None,
    };
    let tls = files.map(|files| Connector::load(files.ca, files.own));
    let address = config.cluster.coordinator_address(tls.transpose()?);
    Ok(Coordinator::new(address, config.cluster.layout())?)
}
