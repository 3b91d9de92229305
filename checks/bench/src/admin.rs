//! The part of one node's admin API that the benchmarks use.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::Method;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// Verifying a large database is the slowest request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Admin {
    client: reqwest::Client,
    url: String,
    token: String,
}

#[derive(Deserialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub databases: Vec<DatabaseStatus>,
}

#[derive(Deserialize)]
pub struct NodeStatus {
    pub id: u32,
    pub up: bool,
    pub suspected: Option<Value>,
}

#[derive(Deserialize)]
pub struct DatabaseStatus {
    pub id: u32,
    pub epoch: u64,
    pub active: Option<u32>,
    pub preferred: Option<u32>,
    pub copies: Vec<CopyStatus>,
}

/// The first version, which is measured too, lacks some of the counts.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct CopyStatus {
    pub node: u32,
    pub disk: Option<u32>,
    pub state: String,
    pub lag_ms: u64,
    pub pages_pending: u64,
    pub pages_unconfirmed: u64,
    pub pages_repaired: u64,
    pub from_patches: u64,
    pub from_newer_patches: u64,
    pub from_log: u64,
    pub sources_refused: u64,
}

#[derive(Deserialize)]
pub struct Ledger {
    /// By the name of the fault.
    pub injected: BTreeMap<String, u64>,
    pub pages_at_stake: u64,
    pub damaged_pages: u64,
}

#[derive(Debug, Deserialize)]
pub struct Verified {
    pub bad: u64,
    pub copies_identical: bool,
}

impl Status {
    pub fn copies(&self) -> impl Iterator<Item = &CopyStatus> {
        self.databases.iter().flat_map(|database| &database.copies)
    }

    pub fn is_healthy(&self) -> bool {
        self.databases.iter().all(|it| it.active.is_some())
            && self.copies().all(|copy| copy.state == "healthy")
    }
}

impl Admin {
    /// With a CA, it uses TLS.
    pub fn new(address: impl Display, token: &str, ca: Option<&Path>) -> anyhow::Result<Self> {
        let client = reqwest::Client::builder()
            .no_proxy()
            .timeout(REQUEST_TIMEOUT);
        // reqwest has no cryptography of its own here, and wants some even for plain HTTP.
        let client = client.tls_backend_preconfigured(candor_tls::verifying_client(ca)?);
        Ok(Self {
            client: client.build()?,
            url: format!("{}://{address}", ca.map_or("http", |_| "https")),
            token: token.into(),
        })
    }

    pub async fn status(&self) -> anyhow::Result<Status> {
        self.call(Method::GET, "status", None).await
    }

    /// One that has no labels, and is a whole number.
    pub async fn metric(&self, name: &str) -> anyhow::Result<u64> {
        let request = self.client.get(format!("{}/metrics", self.url));
        let text = request
            .bearer_auth(&self.token)
            .send()
            .await?
            .text()
            .await?;
        let value = (text.lines()).find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(value
            .with_context(|| format!("no metric {name}"))?
            .parse()?)
    }

    pub async fn is_ready(&self) -> anyhow::Result<bool> {
        let request = self.client.get(format!("{}/readyz", self.url));
        Ok(request.send().await?.status().is_success())
    }

    pub async fn ledger(&self) -> anyhow::Result<Ledger> {
        self.call(Method::GET, "faults", None).await
    }

    pub async fn database_of(&self, address: &str) -> anyhow::Result<u32> {
        let path = format!("users/{address}");
        let user: Value = self.call(Method::GET, &path, None).await?;
        Ok(u32::deserialize(&user["database"])?)
    }

    /// Creates the accounts of a passwd-file.
    pub async fn import(&self, text: String) -> anyhow::Result<()> {
        let body = Some(json!({ "text": text }));
        self.send(Method::POST, "passwd-file", body).await.map(drop)
    }

    /// Makes accounts as if each had logged in before, without the cost of hashing.
    pub async fn add_test_users(&self, addresses: &[String], password: &str) -> anyhow::Result<()> {
        let body = Some(json!({ "addresses": addresses, "password": password }));
        self.send(Method::PUT, "test-users", body).await.map(drop)
    }

    pub async fn fault(&self, order: Value) -> anyhow::Result<()> {
        self.send(Method::POST, "faults", Some(order)).await?;
        Ok(())
    }

    pub async fn fault_on_disk(&self, disk: u32, order: Value) -> anyhow::Result<()> {
        let path = format!("faults?disk={disk}");
        self.send(Method::POST, &path, Some(order)).await.map(drop)
    }

    pub async fn ledger_of_disk(&self, disk: u32) -> anyhow::Result<Ledger> {
        (self.call(Method::GET, &format!("faults?disk={disk}"), None)).await
    }

    pub async fn set_repair(&self, settings: Value) -> anyhow::Result<()> {
        self.send(Method::PUT, "repair", Some(settings)).await?;
        Ok(())
    }

    pub async fn switch_over(&self, database: u32, to: u32) -> anyhow::Result<()> {
        let (path, body) = (
            format!("databases/{database}/switchover"),
            json!({ "to": to }),
        );
        self.send(Method::POST, &path, Some(body)).await.map(drop)
    }

    pub async fn checkpoint(&self, database: u32) -> anyhow::Result<()> {
        let path = format!("databases/{database}/checkpoint");
        self.send(Method::POST, &path, None).await.map(drop)
    }

    pub async fn verify(&self, database: u32) -> anyhow::Result<Verified> {
        let path = format!("databases/{database}/verify");
        self.call(Method::POST, &path, None).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<T> {
        let text = self.send(method, path, body).await?;
        serde_json::from_str(&text).with_context(|| format!("/v1/{path} gave {text}"))
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<String> {
        let url = format!("{}/v1/{path}", self.url);
        let mut request = self.client.request(method, &url).bearer_auth(&self.token);
        if let Some(body) = body {
            request = request.json(&body);
        }
        let response = request.send().await?;
        let (code, text) = (response.status(), response.text().await?);
        ensure!(code.is_success(), "{url} answered {code}: {text}");
        Ok(text)
    }
}
