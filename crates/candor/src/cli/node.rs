//! What an operator can say about a node.

use std::net::SocketAddr;

use candor_admin_api::nodes::Move;
use candor_admin_api::removal::Removal;
use candor_config::Config;
use candor_process::say;
use candor_replica::NodeId;
use reqwest::Method;

use super::client::Target;
use super::{coordinator, fleet, members};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a node to the running cluster, and write its configuration and certificates
    Add(Box<members::Add>),
    /// Take a drained node out of the cluster, for good
    Remove {
        /// The node's number
        node: u32,
        /// Even if it keeps an old copy that may be the last to have some mail
        // Gets a node out that would otherwise stay listed. Off, since its old copy may be a page's
        // last source. Give it once its disk is gone for good. Nothing was measured:
        // journal/bugs/node-with-a-last-source-was-removed.md.
        #[arg(long)]
        abandon_old_copies: bool,
        /// Even if it is silent, or lacks a disk that may have mail in set-aside
        // Gets a dead node out. Off, since nobody else knows what its disks hold. Give it once they are
        // gone for good, or you have looked. Nothing was measured: journal/removing-on-evidence.md.
        #[arg(long)]
        abandon_unsearched_disks: bool,
        /// If all nodes share an admin_token, end that, and print the new one that replaces it
        // Saves giving each node its own. Off, since every script then needs the new token.
        // Give it if you cannot restart the nodes. Nothing was measured:
        // journal/bugs/removal-left-shared-secrets-in-silence.md.
        #[arg(long)]
        accept_shared_secrets: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Move every copy off a node, while mail flows. For a dead node, rebuild its copies now
    Drain {
        /// The node's number
        node: u32,
        #[command(flatten)]
        order: fleet::Order,
    },
    /// Say whether every database would go on without a node. Exits with 1 if not
    SafeToStop {
        /// The node's number
        node: u32,
        #[command(flatten)]
        target: Target,
    },
    /// Let a node run at a new address, and shut out any process of it at the old one
    ///
    /// With --config, this writes to the coordinator that the file names, and needs no running node.
    Moved {
        /// The node's number
        node: u32,
        /// Where it now listens for peers. A refused node prints this
        #[arg(long, value_name = "IP:PORT")]
        to: SocketAddr,
        #[command(flatten)]
        target: Target,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Add(add) => add.run().await,
            Self::Remove {
                node,
                abandon_old_copies,
                abandon_unsearched_disks,
                accept_shared_secrets,
                target,
            } => {
                let removal = Removal {
                    abandon_old_copies,
                    abandon_unsearched_disks,
                    new_token_hash: None,
                };
                super::removal::remove(&target, NodeId(node), removal, accept_shared_secrets).await
            }
            Self::Drain { node, order } => order.drain(NodeId(node)).await,
            Self::SafeToStop { node, target } => {
                fleet::safe_to_stop(&target.client()?, NodeId(node)).await
            }
            Self::Moved { node, to, target } => moved(node, to, target).await,
        }
    }
}

async fn moved(node: u32, to: SocketAddr, target: Target) -> anyhow::Result<()> {
    let (path, request) = (["nodes", &node.to_string(), "moved"], Move { to });
    match target.config() {
        // The nodes that a config lists may all have moved. In a clone's config they may also
        // be the original's, which would record the move in the wrong coordinator.
        Some(file) => record_directly(&Config::load(file)?, NodeId(node), request).await?,
        None => drop((target.client()?.change(Method::POST, &path, &request)).await?),
    }
    say(format_args!(
        "node {node} may now run only at {to}. Start it there. If its name does not follow \
             it, correct its entry in every config, and run `candor certify` for it"
    ));
    Ok(())
}

async fn record_directly(config: &Config, node: NodeId, request: Move) -> anyhow::Result<()> {
    let coordinator = coordinator::connect(config)?;
    let mut nodes = Vec::from_iter(config.cluster.members.keys().copied());
    if !nodes.contains(&node) {
        nodes.extend(coordinator.orders().await?.members.added.keys());
    }
    Ok(request.record(node, &nodes, &coordinator).await?)
}
