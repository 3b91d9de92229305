//! What an operator can say about the coordinator.

use std::path::PathBuf;

use anyhow::ensure;
use candor_admin_api::coordinator::NotRestored;
use candor_cluster::Coordinator;
use candor_config::{Config, CoordinatorChoice};
use candor_process::say;
use candor_tls::Connector;
use reqwest::Method;

use super::client::{Client, Target};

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
    /// Say that it has not gone back, so that an active whose other copies are gone rebuilds them
    ///
    /// Such an active waits once its connection to the coordinator has broken. If the coordinator's
    /// files or machines did go back, this can bring a database online without its latest mail.
    /// So it goes on as if forced: mail apps download its folders again, and unknown addresses
    /// wait for `candor database confirm-accounts`.
    NotRestored {
        #[command(flatten)]
        target: Target,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let config = match self {
            Self::Restored { config } => config,
            Self::NotRestored { target } => return vouch(&target.client()?).await,
        };
        connect(&Config::load(&config)?)?.declare_restore().await?;
        say(format_args!(
            "The coordinator's records are now doubted. Each database that has a working active \
             carries on. The others wait for all of their copies."
        ));
        Ok(())
    }
}

async fn vouch(client: &Client) -> anyhow::Result<()> {
    let path = ["coordinator", "not-restored"];
    let answer = client.change(Method::POST, &path, &()).await?;
    let NotRestored { released, unknown } = answer.json().await?;
    if released.is_empty() && unknown.is_empty() {
        say(format_args!("No active that answers was waiting for this."));
    }
    for id in released {
        say(format_args!(
            "Database {id} may be rebuilt from its active. Its folders then get new UIDVALIDITYs, \
             and unknown addresses wait until you run `candor database confirm-accounts {id}`."
        ));
    }
    let unknown = Vec::from_iter(unknown.iter().map(|id| id.0));
    ensure!(
        unknown.is_empty(),
        "databases {unknown:?} may still wait; see `candor status`"
    );
    Ok(())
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
