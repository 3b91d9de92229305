//! Many sessions idle on one node, each on its own account, whose active copy is on another node.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::connect;
use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::cluster::{Cluster, Node, PASSWORD, Site, user_address};
use crate::load::Latencies;

const HOLDER: u32 = 1;
const ACTIVE: u32 = 2;
const THIRD: u32 = 3;
const MAX_BYTES_A_SESSION: u64 = 50_000;
const LOGINS_AT_ONCE: usize = 16;
const DELIVERIES: usize = 1000;
/// It has no factor in common with a round number of sessions, so deliveries go all over them.
const STRIDE: usize = 7919;
const QUIET: Duration = Duration::from_secs(5);
const NEWS_TIMEOUT: Duration = Duration::from_secs(60);
const MESSAGE: &[u8] = b"Subject: Are you there?\r\n\r\nHello\r\n";

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1000..=28_000))]
    connections: u32,
    /// Use TLS everywhere. The limit on memory does not apply then
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    site: Site,
}

struct Idler {
    imap: Imap,
    messages: u32,
}

/// The sessions, and the way to send them mail.
struct Crowd {
    idlers: Vec<Idler>,
    lmtp: Lmtp,
    deliveries: usize,
}

/// Both count from the start of the delivery.
struct Delivery {
    saved: Duration,
    pushed: Duration,
}

/// Prints the report, and returns whether every limit was met.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let count = options.connections as usize;
    allow_open_files(options.connections.into())?;
    let tls = if options.tls { "--tls" } else { "" };
    let cluster = Cluster::start(&options.site, &format!("--users {count} {tls}")).await?;
    cluster.place_actives(|_| ACTIVE).await?;
    let (holder, admin) = (cluster.node(HOLDER), cluster.admin(HOLDER));
    // By then the node has given back what it needed to create the accounts.
    sleep(QUIET).await;
    let bytes_before = holder.resident_bytes()?;

    let began = std::time::Instant::now();
    let mut crowd = Crowd::gather(&cluster, count).await?;
    timeout(NEWS_TIMEOUT, await_interests(&cluster, count)).await??;
    let (calls, cpu) = (
        admin.metric("candor_calls_total").await?,
        holder.cpu_time()?,
    );
    sleep(QUIET).await;
    let load = (holder.cpu_time()? - cpu).div_duration_f64(QUIET);
    let calls = admin.metric("candor_calls_total").await? - calls;
    // A session reads again after two minutes without news.
    let allowed_calls = if began.elapsed().as_secs() < 120 {
        0
    } else {
        count
    };
    let bytes_at_rest = holder.resident_bytes()?;
    println!(
        "{count} sessions idle on node {HOLDER}, {} TLS",
        if options.tls { "with" } else { "without" }
    );
    println!(
        "at rest for {QUIET:?}: {calls} calls, and {:.1}% of a core",
        100.0 * load
    );

    let mut deliveries = Vec::new();
    for _ in 0..DELIVERIES {
        deliveries.push(crowd.deliver().await?);
    }
    print_deliveries("on a healthy cluster", &deliveries);
    fail_over(&cluster, &mut crowd).await?;

    let bytes = bytes_at_rest.max(holder.resident_bytes()?);
    let each = |bytes: u64| bytes / count as u64;
    println!(
        "resident bytes a session: {} at rest, {} at most, and {} counting the whole node ({} MB)",
        each(bytes_at_rest.saturating_sub(bytes_before)),
        each(bytes.saturating_sub(bytes_before)),
        each(bytes),
        bytes / 1_000_000,
    );
    let is_small = options.tls || each(bytes.saturating_sub(bytes_before)) < MAX_BYTES_A_SESSION;
    let is_met = is_small && calls as usize <= allowed_calls;
    println!("{}", if is_met { "PASS" } else { "FAIL" });
    Ok(is_met)
}

/// The nodes inherit the limit. Each keeps a part of it for LMTP, its disk and its peers.
fn allow_open_files(connections: u64) -> anyhow::Result<()> {
    let needed = connections + connections / 15 + 500;
    let allowed = getrlimit(Resource::Nofile).maximum;
    let wanted = allowed.map(|allowed| allowed.max(needed));
    let limit = Rlimit {
        current: wanted,
        maximum: wanted,
    };
    setrlimit(Resource::Nofile, limit).with_context(|| {
        let allowed = allowed.unwrap_or(needed);
        let most = allowed.saturating_sub(500) * 15 / 16;
        format!(
            "{connections} connections need {needed} open files, but the limit is {allowed}. \
             Raise it, or give --connections {most}"
        )
    })
}

/// Until the active knows of every session.
async fn await_interests(cluster: &Cluster, count: usize) -> anyhow::Result<()> {
    while interests(cluster, &[ACTIVE]).await? < count {
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

async fn interests(cluster: &Cluster, nodes: &[u32]) -> anyhow::Result<usize> {
    let mut sum = 0;
    for &node in nodes {
        sum += cluster.admin(node).metric("candor_idle_interests").await?;
    }
    Ok(sum as usize)
}

/// Every session must make itself known to a new active, while mail keeps coming.
async fn fail_over(cluster: &Cluster, crowd: &mut Crowd) -> anyhow::Result<()> {
    let (survivors, count) = ([HOLDER, THIRD], crowd.idlers.len());
    cluster.node(ACTIVE).kill()?;
    let killed = Instant::now();
    let mut deliveries = vec![crowd.deliver().await?];
    while interests(cluster, &survivors).await? < count {
        ensure!(
            killed.elapsed() < NEWS_TIMEOUT,
            "some sessions are not known to any active"
        );
        deliveries.push(crowd.deliver().await?);
    }
    println!(
        "all sessions were known to a new active {:.2?} after the old one was killed",
        killed.elapsed()
    );
    print_deliveries("meanwhile", &deliveries);
    Ok(())
}

fn print_deliveries(when: &str, deliveries: &[Delivery]) {
    let spread = |time: fn(&Delivery) -> Duration| {
        let times = Latencies::new(deliveries.iter().map(time));
        let [median, high, most] = [0.5, 0.99, 1.0].map(|it| times.quantile(it));
        format!("median {median:.2}, p99 {high:.2}, most {most:.2} ms")
    };
    println!("{} deliveries {when}", deliveries.len());
    println!("  until saved:  {}", spread(|it| it.saved));
    println!("  until pushed: {}", spread(|it| it.pushed));
}

async fn start_idling(node: &Node, tls: &TlsConnector, user: String) -> anyhow::Result<Idler> {
    let mut imap = match node.imaps {
        Some(address) => {
            let stream = tls.connect(address.ip().into(), connect(address).await?);
            Imap::log_in(stream.await?, &user, PASSWORD).await?
        }
        None => Imap::log_in(connect(node.imap).await?, &user, PASSWORD).await?,
    };
    imap.run("SELECT INBOX").await?;
    imap.idle().await?;
    Ok(Idler { imap, messages: 0 })
}

impl Crowd {
    async fn gather(cluster: &Cluster, count: usize) -> anyhow::Result<Self> {
        let trust = candor_tls::verifying_client(cluster.ca_file.as_deref())?;
        let tls = TlsConnector::from(Arc::new(trust));
        let holder = cluster.node(HOLDER);
        let logins = (0..count).map(|number| start_idling(holder, &tls, user_address(number)));
        let logins = stream::iter(logins).buffered(LOGINS_AT_ONCE).try_collect();
        Ok(Self {
            idlers: timeout(10 * NEWS_TIMEOUT, logins).await??,
            lmtp: Lmtp::connect(cluster.node(THIRD).lmtp).await?,
            deliveries: 0,
        })
    }

    /// A session that was told of mail that it never got fails its next delivery.
    async fn deliver(&mut self) -> anyhow::Result<Delivery> {
        self.deliveries += 1;
        let number = self.deliveries * STRIDE % self.idlers.len();
        let (idler, user, began) = (
            &mut self.idlers[number],
            user_address(number),
            Instant::now(),
        );
        let saving = async {
            self.lmtp.deliver(&user, MESSAGE).await?;
            anyhow::Ok(began.elapsed())
        };
        let pushing = async { Ok((idler.imap.pushed().await?, began.elapsed())) };
        let both = timeout(NEWS_TIMEOUT, async { tokio::try_join!(saving, pushing) }).await;
        let (saved, (messages, pushed)) =
            both.with_context(|| format!("{user} heard nothing"))??;
        idler.messages += 1;
        ensure!(
            messages == idler.messages,
            "{user} was told of {messages} messages"
        );
        Ok(Delivery { saved, pushed })
    }
}
