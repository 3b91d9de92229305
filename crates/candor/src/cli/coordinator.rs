//! What an operator can say about the coordinator.

use std::path::PathBuf;

use anyhow::ensure;
use candor_admin_api::coordinator::{Vouch, Vouched};
use candor_cluster::Coordinator;
use candor_config::{Config, CoordinatorChoice};
use candor_process::say;
use candor_tls::Connector;
use reqwest::Method;

use super::client::{Client, Target};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say that it has gone back to a backup, so that the nodes do not trust its records
    ///
    /// The nodes notice etcd's `snapshot restore` by themselves. Run this after copying its files
    /// back or reverting its machines, before any node can reach it. It needs no running node.
    Restored {
        /// Any node's config
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Let databases go on that wait for the answers of nodes which are lost
    ///
    /// That loses nothing unless the coordinator or two disks have gone back to an earlier state.
    /// If they have, mail that only the lost nodes had is missing. Without --accept-data-loss it
    /// only shows what waits.
    #[command(alias = "not-restored")]
    Vouch {
        /// Go on without the nodes that do not answer
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        target: Target,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let config = match self {
            Self::Restored { config } => config,
            Self::Vouch {
                accept_data_loss,
                target,
            } => return vouch(&target.client()?, accept_data_loss).await,
        };
        connect(&Config::load(&config)?)?.declare_restore().await?;
        say(format_args!(
            "The coordinator's records are now marked as restored. Each database that has a working \
             active carries on. The others wait for all of their copies. If the cluster has an \
             archive, run `candor archive claim` once the nodes are up."
        ));
        Ok(())
    }
}

async fn vouch(client: &Client, accept_data_loss: bool) -> anyhow::Result<()> {
    let (path, request) = (["coordinator", "vouch"], Vouch { accept_data_loss });
    let answer = client.change(Method::POST, &path, &request).await?;
    let Vouched {
        silent,
        waiting,
        released,
        unknown,
    } = answer.json().await?;
    if waiting.is_empty() {
        say(
            "No copy that answers waits for this command, so nothing was changed. If a database \
             still waits, `candor status` says why.",
        );
        return Ok(());
    }
    ensure!(
        accept_data_loss,
        "databases {:?} wait for nodes {:?}. Start those if you can. If the coordinator has gone back \
         to a backup, they may have mail that no other node knows of. To go on without it, repeat \
         this with --accept-data-loss. Nothing was changed",
        Vec::from_iter(waiting.iter().map(|id| id.0)),
        Vec::from_iter(silent.iter().map(|node| node.0)),
    );
    for id in released {
        say(format_args!(
            "Database {id} may be rebuilt or activated now. Watch `candor status`. If that says \
             it was forced on, its folders have new UIDVALIDITYs, and its mail and logins wait. \
             Then run `candor database undone`, and `candor database confirm-accounts {id}`."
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
