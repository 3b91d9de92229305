//! The users, their mail, and the open loop that they keep up through a fault.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use futures_util::future::try_join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use super::{Options, say};
use crate::cluster::{Cluster, PASSWORD, user_address};
use crate::load::{Arrivals, Latencies, UserId};
use crate::mixes::connections::Door;
use crate::mixes::loops::{fill_inbox, for_each_user};
use crate::mixes::mix::Mix;
use crate::mixes::server::homes;
use crate::mixes::users::{Sample, Users};

/// The busiest of 2,000 users makes one operation in a hundred.
const SKEW: f64 = 0.5;
/// A node with more under way is sent nothing, as a balancer would do.
const MAX_UNDER_WAY_AT_VICTIM: usize = 2000;
const IMPORTED_AT_ONCE: usize = 100;
const AUDIT_ONE_USER_IN: usize = 101;

pub struct Traffic {
    pub users: Arc<Users>,
    pub random: ChaCha8Rng,
    /// For each user.
    databases: Vec<u32>,
    entry_nodes: Arc<[u32]>,
    operations_a_second: f64,
}

impl Traffic {
    pub async fn prepare(cluster: &Cluster, options: &Options) -> anyhow::Result<Self> {
        let (seed, count) = (getrandom::u64()?, options.users as usize);
        say(&format!("seed {seed}; hashing passwords"));
        add_users(cluster, count).await?;
        let homes = homes(cluster, count).await?;
        let status = cluster.admin(1).status().await?;
        let entry_nodes = homes.iter().enumerate().map(|(user, home)| {
            let copies = &status.databases[home.database as usize].copies;
            let nodes = cluster.nodes.iter().map(|it| it.id);
            let without_copy = nodes.filter(|&id| copies.iter().all(|it| it.node != id));
            (without_copy.cycle().nth(user)).context("every node has a copy")
        });
        let entry_nodes: Arc<[u32]> = entry_nodes.collect::<Result<_, _>>()?;
        let door_of = entry_nodes.iter().map(|&id| id as usize - 1).collect();
        let doors = Door::all_of(cluster)?;
        let users = Arc::new(Users::new(Mix::Provider, seed, SKEW, doors, door_of));
        say("loading mail");
        for_each_user(&users, 0..count, fill_inbox).await?;
        let admin = cluster.admin(1);
        try_join_all(status.databases.iter().map(|it| admin.checkpoint(it.id))).await?;
        Ok(Self {
            users,
            random: ChaCha8Rng::seed_from_u64(!seed),
            databases: homes.iter().map(|it| it.database).collect(),
            entry_nodes,
            operations_a_second: f64::from(options.rate) * cluster.nodes.len() as f64,
        })
    }

    pub fn entry_node(&self, user: UserId) -> u32 {
        self.entry_nodes[user.0]
    }

    /// For each user.
    pub fn are_users_of(&self, databases: &BTreeSet<u32>) -> Vec<bool> {
        (self.databases.iter().map(|it| databases.contains(it))).collect()
    }

    /// Begins operations until then, and waits for all of them. Also gives how late each began,
    /// which is the driver's own delay.
    pub async fn run_until(&mut self, end: Instant) -> anyhow::Result<(Vec<Sample>, Latencies)> {
        let room = Arc::new(Semaphore::new(MAX_UNDER_WAY_AT_VICTIM));
        let (sender, mut results) = mpsc::channel(MAX_UNDER_WAY_AT_VICTIM);
        let shared = (self.users.clone(), self.entry_nodes.clone(), room, sender);
        let seed = self.random.next_u64();
        let arrivals = Arrivals::start(self.operations_a_second, seed, move |random, intended| {
            let (users, entry_nodes, room, sender) = shared.clone();
            let mut random = ChaCha8Rng::from_rng(random);
            async move {
                let admit = |user: UserId| match entry_nodes[user.0] {
                    super::VICTIM => room.try_acquire().ok().map(Some),
                    _ => Some(None),
                };
                let lateness = intended.elapsed();
                let sample = users.act_if(&mut random, intended, admit).await;
                let _ = sender.send((sample, lateness)).await;
            }
        });
        let stop = async {
            sleep_until(end).await;
            drop(arrivals);
            anyhow::Ok(())
        };
        let collect = async {
            let (mut samples, mut late_starts) = (Vec::new(), Vec::new());
            while let Some((sample, lateness)) = results.recv().await {
                samples.extend(sample?);
                late_starts.push(lateness);
            }
            Ok((samples, Latencies::new(late_starts)))
        };
        Ok(tokio::try_join!(stop, collect)?.1)
    }

    /// Reads back every byte of some mailboxes.
    pub async fn audit(&self) -> anyhow::Result<()> {
        let audited = (0..self.users.count()).step_by(AUDIT_ONE_USER_IN);
        let audit = |users: Arc<Users>, user| async move { users.audit(user).await };
        for_each_user(&self.users, audited, audit).await
    }
}

/// The nodes hash each password, with a salt of its own.
async fn add_users(cluster: &Cluster, count: usize) -> anyhow::Result<()> {
    let line = |user| format!("{}:{{PLAIN}}{PASSWORD}\n", user_address(user));
    let lines: Vec<_> = (0..count).map(line).collect();
    let shares = lines.chunks(count.div_ceil(cluster.nodes.len()));
    let imports = shares.zip(&cluster.nodes).map(async |(share, node)| {
        for lines in share.chunks(IMPORTED_AT_ONCE) {
            cluster.admin(node.id).import(lines.concat()).await?;
        }
        anyhow::Ok(())
    });
    try_join_all(imports).await.map(drop)
}
