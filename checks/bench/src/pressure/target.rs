//! The cluster under pressure, and the ways into it.

use std::sync::Arc;

use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;

use crate::admin::Admin;
use crate::cluster::{Cluster, Site, allow_many_connections};
use crate::mixes::connections::{Door, Doors};

#[derive(clap::Args)]
#[group(id = "target")]
pub struct Options {
    /// More options for `candor dev`, such as "--databases 12"
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    dev: String,
    #[command(flatten)]
    site: Site,
}

pub struct Target {
    cluster: Arc<Cluster>,
    doors: Doors,
    door_count: usize,
    /// Whether a node may end a session between commands, as one does that sheds its clients.
    says_farewell: bool,
}

impl Target {
    pub async fn start(options: &Options, users: usize) -> anyhow::Result<Self> {
        Self::start_with(options, users, "").await
    }

    /// `shape` has the benchmark's own options for `candor dev`.
    pub async fn start_with(options: &Options, users: usize, shape: &str) -> anyhow::Result<Self> {
        allow_many_connections()?;
        let dev = format!("--users {users} {shape} {}", options.dev);
        let cluster = Cluster::start(&options.site, &dev).await?;
        cluster.await_health().await?;
        let doors = Doors::new(Door::all_of(&cluster)?);
        Ok(Self {
            door_count: cluster.nodes.len(),
            cluster: Arc::new(cluster),
            doors,
            says_farewell: false,
        })
    }

    /// The same cluster, for clients that use only the nodes with these ids.
    pub fn through(&self, ids: &[u32]) -> anyhow::Result<Self> {
        let all = Door::all_of(&self.cluster)?;
        Ok(Self {
            cluster: self.cluster.clone(),
            doors: Doors::new(ids.iter().map(|&id| all[id as usize - 1].clone()).collect()),
            door_count: ids.len(),
            says_farewell: self.says_farewell,
        })
    }

    pub fn with_farewells(self) -> Self {
        Self {
            says_farewell: true,
            ..self
        }
    }

    /// Whether the error is that of a session which its node was free to end.
    pub fn is_farewell(&self, error: &anyhow::Error) -> bool {
        self.says_farewell && is_broken_off(error)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// That clients use.
    pub fn nodes(&self) -> usize {
        self.door_count
    }

    pub fn admin(&self) -> &Admin {
        self.cluster.admin(1)
    }

    /// Of the largest node.
    pub async fn resident_bytes(&self) -> Option<u64> {
        let mut most = None;
        for node in &self.cluster.nodes {
            let told = self.cluster.admin(node.id).metric("candor_resident_bytes");
            most = most.max(match node.resident_bytes() {
                Ok(bytes) => Some(bytes),
                Err(_) => told.await.ok(),
            });
        }
        most
    }

    /// Any number names a node.
    pub async fn sender(&self, node: usize) -> anyhow::Result<Lmtp> {
        self.doors.sender(node % self.nodes()).await
    }

    /// With INBOX selected.
    pub async fn session(&self, node: usize, address: &str) -> anyhow::Result<Imap> {
        self.doors.session(node % self.nodes(), address).await
    }
}

fn is_broken_off(error: &anyhow::Error) -> bool {
    error.is::<std::io::Error>() || error.to_string().starts_with("the server broke off")
}

/// For a new connection. A TLS port that is full closes it without a word.
pub fn unless_turned_away<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if is_broken_off(&error) => Ok(None),
        result => unless_refused(result),
    }
}

/// `None` if the server said "try again".
pub fn unless_refused<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    let is_refusal = |text: &str| text.contains("[UNAVAILABLE]") || text.contains("answered: 4");
    match result {
        Err(error) if is_refusal(&error.to_string()) => Ok(None),
        result => result.map(Some),
    }
}
