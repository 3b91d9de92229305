//! The drill's use of the admin API.

use std::collections::BTreeMap;

use candor_admin_api::faults::{FaultAction, FaultLedger};
use candor_admin_api::status::ClusterStatus;
use candor_config::RepairTable;
use candor_replica::NodeId;
use futures_util::future::try_join_all;
use reqwest::Method;
use serde::de::IgnoredAny;

use super::DATABASES;
use super::tally::Figures;
use crate::cli::client::Client;
use crate::dev::Manifest;

pub struct Stage {
    cluster: Client,
    nodes: BTreeMap<NodeId, Client>,
}

impl Stage {
    pub async fn new(manifest: &Manifest) -> anyhow::Result<Self> {
        let mut nodes = BTreeMap::new();
        for node in &manifest.nodes {
            let client = Client::new([node.admin.to_string()], &manifest.admin_token, None)?;
            nodes.insert(node.id, client);
        }
        let cluster = manifest.client()?;
        let stage = Self { cluster, nodes };
        // A misdirected write may land on old mail, which only the scrubber is sure to read.
        let brisk = RepairTable {
            scrub_mib_per_second: Some(64),
            scrub_every_seconds: Some(5),
            ..RepairTable::default()
        };
        stage.set(&brisk).await?;
        Ok(stage)
    }

    pub async fn allow_log_rebuilds(&self, allowed: bool) -> anyhow::Result<()> {
        let table = RepairTable {
            log_rebuilds: Some(allowed),
            ..RepairTable::default()
        };
        self.set(&table).await
    }

    async fn set(&self, table: &RepairTable) -> anyhow::Result<()> {
        let changes = (self.nodes.values()).map(|it| it.change(Method::PUT, &["repair"], table));
        try_join_all(changes).await.map(drop)
    }

    pub async fn order(&self, nodes: &[NodeId], action: &FaultAction) -> anyhow::Result<()> {
        let order = |node| self.nodes[node].change(Method::POST, &["faults"], action);
        try_join_all(nodes.iter().map(order)).await.map(drop)
    }

    pub async fn drop_page_caches(&self) -> anyhow::Result<()> {
        let all: Vec<_> = self.nodes.keys().copied().collect();
        self.order(&all, &FaultAction::DropPageCache {}).await
    }

    pub async fn checkpoint(&self) -> anyhow::Result<()> {
        let checkpoint = async |database: u32| {
            let path = ["databases", &database.to_string(), "checkpoint"];
            self.cluster.run_chore::<IgnoredAny>(&path).await
        };
        try_join_all((0..DATABASES).map(checkpoint)).await.map(drop)
    }

    pub async fn flush_archive(&self) -> anyhow::Result<()> {
        let flushed = self.cluster.run_chore::<IgnoredAny>(&["archive", "flush"]);
        flushed.await.map(drop)
    }

    pub async fn figures(&self) -> anyhow::Result<Figures> {
        let read = |client| Client::read::<FaultLedger>(client, &["faults"], &[("list", 1)]);
        let ledgers = try_join_all(self.nodes.values().map(read)).await?;
        // Second, so that it counts every repair that the ledgers have seen.
        let status: ClusterStatus = self.cluster.read(&["status"], &()).await?;
        Ok(Figures::new(&status, &ledgers))
    }
}
