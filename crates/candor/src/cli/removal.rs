//! `candor node remove`.

use std::io::Write;

use anyhow::{Context, ensure};
use candor_admin_api::removal::Removal;
use candor_admin_api::status::ClusterStatus;
use candor_config::{OPERATOR, new_token, token_hash};
use candor_process::say;
use candor_replica::NodeId;
use reqwest::{Method, StatusCode};

use super::client::{Client, Target};
use crate::dev::{Identity, Manifest};

pub async fn remove(
    target: &Target,
    node: NodeId,
    mut removal: Removal,
    replaces_token: bool,
) -> anyhow::Result<()> {
    let client = another_than(node, target.client()?).await?;
    let token = replaces_token.then(new_token);
    if let Some(token) = &token {
        // First, since the old one may end although the answer is lost.
        let shown = writeln!(
            std::io::stdout(),
            "Keep this token. It replaces any admin_token that the nodes share:\n    {token}"
        );
        shown.context("cannot show the new token, so nothing was changed")?;
    }
    removal.new_token_hash = token.as_ref().map(|it| token_hash(OPERATOR, it).1);
    let path = ["nodes", &node.to_string()];
    let answer = client.change(Method::DELETE, &path, &removal).await;
    if let Some(token) = token {
        take_up_token(target, client, token).await?;
    }
    ensure!(
        answer?.status() != StatusCode::ACCEPTED,
        "node {node} is removed, but cannot tell itself whether the others have saved that. Repeat this through another node"
    );
    say(format_args!(
        "Node {node} is removed, and stops if it still runs. Leave the other nodes' configs as they \
         are. Its own token and keys now open nothing. But its disks hold mail, and its config holds \
         secrets that the nodes share, so wipe both, and revoke its key in etcd. If you cannot wipe \
         them, see docs/operating/tls.md."
    ));
    Ok(())
}

/// If the address of one is known.
async fn another_than(node: NodeId, client: Client) -> anyhow::Result<Client> {
    let status: ClusterStatus = client.read(&["status"], &()).await?;
    let up = status.nodes.iter().filter(|it| it.up).map(|it| it.id);
    for other in [status.answered_by]
        .into_iter()
        .chain(up)
        .filter(|&it| it != node)
    {
        if let Ok(client) = client.only(other).await {
            return Ok(client);
        }
    }
    Ok(client)
}

/// Changes nothing unless the cluster takes it.
async fn take_up_token(target: &Target, client: Client, token: String) -> anyhow::Result<()> {
    let client = client.with_token(token.clone());
    if client
        .read::<ClusterStatus>(&["status"], &())
        .await
        .is_err()
    {
        say(
            "The cluster does not take that token now. If an earlier run printed one, keep that too.",
        );
        return Ok(());
    }
    say("The shared admin_token has ended. Give commands the new one by --token or CANDOR_TOKEN.");
    if let Some(dir) = target.dev_dir() {
        let mut manifest = Manifest::load(dir)?;
        Identity::replace_token(dir, &token)?;
        manifest.admin_token = token;
        manifest.save(dir)?;
    }
    Ok(())
}
