//! The loss and return of the victim's whole site, with the leader of etcd.

use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tokio::process::Command;
use tokio::time::{Instant, sleep_until};

use super::network::Conditions;
use super::servers::{Server, Servers};
use super::{VICTIM, say};
use crate::mixes::connections::Doors;

pub const SITES: u32 = 3;
/// All databases are to be back by then, and the waits as short as ever.
pub const TIME_TO_TAKE_OVER: Duration = Duration::from_secs(3);

/// From 1. Neighbours are in different sites, so node 1 is not in the victim's.
pub fn site_of(node: u32) -> u32 {
    (node - 1) % SITES + 1
}

/// With `--far-site-ms`. It is neither the victim's site nor that of node 1.
pub fn is_far(node: u32) -> bool {
    site_of(node) == SITES
}

pub fn is_lost(node: u32) -> bool {
    site_of(node) == site_of(VICTIM)
}

/// The site is away for two thirds of the time.
pub fn time_of_return(lost_at: Instant, end: Instant) -> Instant {
    lost_at + (end - lost_at) * 2 / 3
}

/// Makes the member in the victim's site the leader.
pub async fn move_etcds_leader(urls: &[String]) -> anyhow::Result<()> {
    let etcdctl = async |url: &str, arguments: &[&str]| {
        let mut command = Command::new("etcdctl");
        command
            .env_clear()
            .envs(std::env::vars().filter(|it| it.0 == "PATH"));
        let output = command
            .args(["--endpoints", url])
            .args(arguments)
            .output()
            .await?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "etcdctl said: {complaint}");
        anyhow::Ok(output.stdout)
    };
    let own = &urls[site_of(VICTIM) as usize - 1];
    let status = etcdctl(own, &["endpoint", "status", "--write-out=json"]).await?;
    let status: serde_json::Value = serde_json::from_slice(&status)?;
    let id = status[0]["Status"]["header"]["member_id"].as_u64();
    let id = id.context("etcd does not name its member")?;
    if status[0]["Status"]["leader"] != id {
        etcdctl(&urls.join(","), &["move-leader", &format!("{id:x}")]).await?;
    }
    Ok(())
}

/// The other servers hear nothing more of it. Its clients lose their connections, and a balancer
/// shares them out among the other sites.
pub async fn lose_and_bring_back(
    servers: &mut Servers,
    doors: &Doors,
    end: Instant,
) -> anyhow::Result<()> {
    let returns_at = time_of_return(Instant::now(), end);
    let nodes = servers.cluster.nodes.iter().enumerate();
    doors.take_out(nodes.filter(|it| is_lost(it.1.id)).map(|it| it.0).collect());
    let mut lost = Vec::from_iter(servers.victims_site.iter_mut().chain([&mut servers.victim]));
    let silence = |it: &&mut Server| it.host.conditions.lock().lost_share = 1.0;
    lost.iter().for_each(silence);
    lost.iter().try_for_each(|it| it.signal(Signal::KILL))?;
    sleep_until(returns_at).await;
    say("the site returns");
    for server in &mut lost {
        *server.host.conditions.lock() = Conditions::default();
        server.restart().await?;
    }
    sleep_until(end).await;
    doors.take_out(Vec::new());
    Ok(())
}
