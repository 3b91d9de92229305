//! Finds the admin API, and talks to it.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use candor_admin_api::status::ClusterStatus;
use candor_config::Config;
use candor_replica::NodeId;
use futures_util::StreamExt;
use futures_util::future::select_ok;
use futures_util::stream::FuturesUnordered;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::dev::{DEFAULT_DIR, Manifest};

/// How long a node may be silent before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Added for a node that is given by name. Each dead name server costs 5 s.
const NAME_LOOKUP_TIME: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(20);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);
/// Verifying terabytes takes hours. The node itself gives up on a chore that is stuck.
const CHORE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
#[command(next_help_heading = "Which cluster")]
pub struct Target {
    /// Admin addresses of one or more nodes. Used unless --config or --dir is given
    #[arg(
        long,
        global = true,
        env = "CANDOR_ADMIN",
        value_name = "HOST:PORT,..",
        value_delimiter = ','
    )]
    admin: Vec<String>,
    /// The admin token, to go with --admin. With --config it replaces one that all nodes share, and `node add` takes the operator's
    #[arg(long, global = true, env = "CANDOR_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The cluster's CA, to go with --admin. Without it, a remote address must start with http://
    #[arg(long, global = true, env = "CANDOR_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Take addresses and token from a node's configuration file
    #[arg(long, global = true, value_name = "FILE", conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// Take them from a folder of `candor dev` [default: ./candor-dev]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
}

pub struct Client {
    http: reqwest::Client,
    nodes: Vec<Url>,
    token: String,
}

/// The API's own account of a failure.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Rejection {
    pub code: StatusCode,
    message: String,
}

impl Target {
    pub fn config(&self) -> Option<&Path> {
        self.config.as_deref()
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    pub fn dir(&self) -> Option<&Path> {
        self.dir.as_deref()
    }

    /// The folder of `candor dev` that names the cluster, if one does.
    pub fn dev_dir(&self) -> Option<&Path> {
        let is_default = self.config.is_none() && self.admin.is_empty();
        self.dir().or(is_default.then_some(DEFAULT_DIR.as_ref()))
    }

    /// A config has only its node's token. The operator's is given, or lies where `init` wrote it.
    pub fn operators_client(&self, ca_key: Option<&Path>) -> anyhow::Result<Client> {
        let client = self.client()?;
        let Some(config) = self.config() else {
            return Ok(client);
        };
        let mut tokens = Vec::from_iter(self.token().map(str::to_owned));
        for neighbour in ca_key.into_iter().chain([config]) {
            let file = neighbour.with_file_name(super::init::OPERATOR_TOKEN_FILE);
            if file.exists() {
                let text = candor_text::read_settings(&file);
                let text = text.with_context(|| format!("cannot read {}", file.display()))?;
                tokens.push(text.trim().to_owned());
            }
        }
        let model = Config::load(config)?;
        Ok(
            match tokens.into_iter().find(|it| model.cluster.is_operators(it)) {
                Some(token) => client.with_token(token),
                None => client,
            },
        )
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        if let Some(file) = &self.config {
            let Config {
                node, cluster, tls, ..
            } = Config::load(file)?;
            // A removal may have replaced a token that all nodes shared.
            let given = self.token().filter(|_| !cluster.lists_own_token());
            let mut members: Vec<_> = cluster.members.into_iter().collect();
            members.sort_by_key(|(id, _)| *id != node);
            // A file without a CA is valid only if it allows the admin API in the clear.
            let ca = tls.node.map(|files| files.ca);
            let scheme = if ca.is_some() { "https" } else { "http" };
            let addresses = (members.iter()).map(|(_, it)| format!("{scheme}://{}", it.admin));
            return Client::new(
                addresses,
                given.unwrap_or(&cluster.keys.admin_token),
                ca.as_deref(),
            );
        }
        if self.dir.is_none() && !self.admin.is_empty() {
            let token = (self.token.as_ref()).context("--admin needs --token, or CANDOR_TOKEN")?;
            return Client::new(self.admin.clone(), token, self.ca.as_deref());
        }
        let manifest = Manifest::load(self.dir.as_deref().unwrap_or(DEFAULT_DIR.as_ref()));
        (manifest.context("no cluster found; name one with --dir, --config or --admin")?).client()
    }
}

impl Client {
    /// The addresses are in order of preference, and there is at least one.
    pub fn new(
        addresses: impl IntoIterator<Item = String>,
        token: &str,
        ca: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let nodes: Vec<_> = addresses
            .into_iter()
            .map(|address| to_url(&address, ca.is_some()))
            .collect::<Result<_, _>>()?;
        if nodes.is_empty() {
            bail!("the cluster lists no nodes");
        }
        Ok(Self {
            // The token is for the nodes alone.
            http: (reqwest::Client::builder().no_proxy())
                .tls_backend_preconfigured(candor_tls::verifying_client(ca)?)
                .build()?,
            nodes,
            token: token.to_owned(),
        })
    }

    pub fn with_token(self, token: String) -> Self {
        Self { token, ..self }
    }

    /// For requests that concern only the node that is asked.
    pub async fn only(&self, node: NodeId) -> anyhow::Result<Self> {
        let candidates = self.nodes.iter().map(|url| {
            let alone = Self {
                http: self.http.clone(),
                nodes: vec![url.clone()],
                token: self.token.clone(),
            };
            async move {
                let status: ClusterStatus = alone.read(&["status"], &()).await?;
                anyhow::Ok((alone, status))
            }
        });
        let mut answers: FuturesUnordered<_> = candidates.collect();
        let (mut is_heard, mut failure) = (false, None);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((alone, status)) if status.answered_by == node => return Ok(alone),
                Ok((_, status)) if status.nodes.iter().all(|it| it.id != node) => {
                    bail!("the cluster has no node {node}")
                }
                Ok(_) => is_heard = true,
                Err(error) => failure = Some(error),
            }
        }
        Err(match failure {
            Some(error) if !is_heard => error,
            _ => anyhow!("node {node} is down, or its admin address is not among those given"),
        })
    }

    /// `path` is what follows `/v1`.
    pub async fn read<T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: &impl Serialize,
    ) -> anyhow::Result<T> {
        let mut tries_left = self.nodes.len().min(3);
        loop {
            let request = self.request(Method::GET, path).await?.query(query);
            tries_left -= 1;
            match request.timeout(READ_TIMEOUT).send().await {
                Err(_) if tries_left > 0 => {}
                answer => return Ok(accept(answer?).await?.json().await?),
            }
        }
    }

    /// For an answer that may take minutes. The node itself gives up on a database that is silent.
    pub async fn read_at_length(
        &self,
        path: &[&str],
        query: &impl Serialize,
    ) -> anyhow::Result<Response> {
        let request = self.request(Method::GET, path).await?.query(query);
        accept(request.timeout(CHORE_TIMEOUT).send().await?).await
    }

    /// Sent once only, because a node that fell silent may have made the change.
    pub async fn change(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> anyhow::Result<Response> {
        let request = self.request(method, path).await?.json(body);
        let answer = request.timeout(CHANGE_TIMEOUT).send().await;
        accept(answer.context("no answer, so the change may or may not have been made")?).await
    }

    /// For a request in another format than JSON, which its caller may repeat.
    pub async fn exchange(
        &self,
        path: &[&str],
        media_type: &str,
        body: Vec<u8>,
    ) -> anyhow::Result<Vec<u8>> {
        let request = self.request(Method::POST, path).await?.body(body);
        let request = request.header(reqwest::header::CONTENT_TYPE, media_type);
        let answer = accept(request.timeout(READ_TIMEOUT).send().await?).await?;
        Ok(answer.bytes().await?.into())
    }

    /// The same cluster, with the node at that place in the list preferred.
    pub fn starting_at(&self, place: usize) -> Self {
        let mut nodes = self.nodes.clone();
        nodes.rotate_left(place % self.nodes.len());
        let (http, token) = (self.http.clone(), self.token.clone());
        Self { http, nodes, token }
    }

    pub async fn run_chore<T: DeserializeOwned>(&self, path: &[&str]) -> anyhow::Result<T> {
        self.run_chore_with(path, &serde_json::Map::new()).await
    }

    pub async fn run_chore_with<T: DeserializeOwned>(
        &self,
        path: &[&str],
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.run_chore_within(path, &(), body).await
    }

    pub async fn run_chore_within<T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: &impl Serialize,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let request = self
            .request(Method::POST, path)
            .await?
            .query(query)
            .json(body);
        let answer = request.timeout(CHORE_TIMEOUT).send().await?;
        Ok(accept(answer).await?.json().await?)
    }

    async fn request(&self, method: Method, path: &[&str]) -> anyhow::Result<RequestBuilder> {
        let url = with_path(&with_path(self.live_node().await?, &["v1"]), path);
        Ok(self.http.request(method, url).bearer_auth(&self.token))
    }

    /// A paused node still accepts connections, so only an answer shows that one is alive.
    async fn live_node(&self) -> anyhow::Result<&Url> {
        let probes = self.nodes.iter().zip(0..).map(|(node, rank)| {
            Box::pin(async move {
                tokio::time::sleep(HEAD_START * rank).await;
                let probe = self.http.get(with_path(node, &["healthz"]));
                let lookup_time = node.domain().map_or(Duration::ZERO, |_| NAME_LOOKUP_TIME);
                let answer = probe.timeout(PROBE_TIMEOUT + lookup_time).send().await?;
                answer.error_for_status().map(|_| node)
            })
        });
        let (node, _) = select_ok(probes).await.map_err(|error| {
            let tried: Vec<_> = self.nodes.iter().map(Url::authority).collect();
            let cause = match error.status() {
                Some(StatusCode::BAD_REQUEST) => "it wants HTTPS; give --ca or --config".to_owned(),
                _ => anyhow!(error).root_cause().to_string(),
            };
            anyhow!("no node answers at {}: {cause}", tried.join(", "))
        })?;
        Ok(node)
    }
}

/// The token leaves this machine in the clear only for an address that spells out `http://`.
fn to_url(address: &str, has_ca: bool) -> anyhow::Result<Url> {
    let usual = if has_ca { "https" } else { "http" };
    let spelled = address.split_once("://");
    let (scheme, place) = spelled.unwrap_or((usual, address));
    let url = Url::parse(&format!("{scheme}://{place}/")).ok();
    let url = (url.filter(|url| matches!(url.scheme(), "http" | "https")))
        .with_context(|| format!("{address} is not an address like host:port"))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    if !has_ca && (url.scheme() == "https" || (spelled.is_none() && !is_local)) {
        bail!(
            "give --ca with the cluster's ca.pem, to verify {address}. \
             Or write http://{place}, to send the token in the clear"
        );
    }
    Ok(url)
}

fn with_path(base: &Url, segments: &[&str]) -> Url {
    let mut url = base.clone();
    (url.path_segments_mut().expect("an http URL has a path"))
        .pop_if_empty()
        .extend(segments);
    url
}

async fn accept(answer: Response) -> anyhow::Result<Response> {
    let code = answer.status();
    if code.is_success() {
        return Ok(answer);
    }
    let body: serde_json::Value = answer.json().await.unwrap_or_default();
    let message = (body["error"].as_str()).map_or_else(|| code.to_string(), str::to_owned);
    Err(Rejection { code, message }.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_token_leaves_the_machine_in_the_clear_only_when_asked_to() {
        for (address, has_ca, scheme) in [
            ("mail1:1", true, Some("https")),
            ("127.0.0.1:1", true, Some("https")),
            ("mail1:1", false, None),
            ("10.0.0.1:1", false, None),
            ("https://localhost:1", false, None),
            ("ftp://mail1:1", true, None),
            ("http://mail1:1", false, Some("http")),
            ("localhost:1", false, Some("http")),
            ("[::1]:1", false, Some("http")),
        ] {
            let url = to_url(address, has_ca).ok();
            assert_eq!(url.as_ref().map(Url::scheme), scheme, "{address}");
        }
    }
}
