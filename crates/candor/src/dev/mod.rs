//! `candor dev`: real node processes on one machine, with a coordinator and some users.

mod archive;
mod identity;
mod manifest;
mod nodes;
mod plan;
mod restored;
mod upgrade;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use candor_admin_api::overview::Overview;
use candor_admin_api::status::{ClusterStatus, CopySummary, DatabaseStatus};
use candor_admin_api::test_users::TestUsers;
use candor_cluster::{BuiltInCoordinator, Coordinator};
use candor_config::{EtcdPaths, FleetSettings, MAX_CACHE_MIB, check_etcd_url};
use candor_mail::Address;
use candor_process::files::FolderLock;
use candor_process::{self as process, StopSignals, complain, say};
use candor_server as server;
use reqwest::Method;
use tokio::net::TcpListener;

use crate::cli;
use crate::cli::client::{Client, Rejection};
use nodes::Nodes;
use plan::Plan;

pub use identity::Identity;
pub use manifest::Manifest;

pub const DEFAULT_DIR: &str = "./candor-dev";
const DEMO_USERS: [&str; 3] = ["alice", "bob", "carol"];
const USERS_PER_REQUEST: usize = 100_000;
const POLL: Duration = Duration::from_millis(25);
const LEVEL_TIMEOUT: Duration = Duration::from_secs(2);
const EXPLAIN_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    /// Where the cluster lives. Run again on the same folder, it resumes with the same mail
    #[arg(long, default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
    /// Fixed by the first run [default: 3]
    #[arg(long)]
    pub nodes: Option<u16>,
    /// Put neighbouring nodes in one rack, in this many racks. Fixed by the first run [default:
    /// each node is its own rack]
    #[arg(long)]
    pub racks: Option<u16>,
    /// Put neighbouring nodes in one site, in this many sites. Fixed by the first run [default:
    /// no sites]
    #[arg(long)]
    pub sites: Option<u16>,
    /// Fixed by the first run [default: 6]
    #[arg(long)]
    pub databases: Option<u32>,
    /// Give each node this many disks, as `disk1` and so on in its data folder. Fixed by the first
    /// run [default: the data folder itself]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(candor_host::MAX_DISKS)))]
    pub disks: Option<u32>,
    /// Each node takes four ports from here up (IMAP, LMTP, admin, peer), then the coordinator one,
    /// then each node one for ManageSieve, and then one for POP3
    #[arg(long, value_name = "PORT", default_value_t = 11000)]
    pub base_port: u16,
    /// Make sure that user0@example.test up to user<N-1>@example.test exist [default: alice, bob
    /// and carol instead]
    #[arg(long, value_name = "N")]
    pub users: Option<u32>,
    /// The password of those users
    #[arg(long, value_name = "PW", default_value = "candor")]
    pub password: String,
    /// Each node's whole page cache
    #[arg(long, value_name = "M", default_value_t = 256)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_CACHE_MIB))]
    pub cache_mib: u64,
    /// Use etcd in place of the built-in coordinator
    #[arg(long, value_name = "URL,..", value_delimiter = ',', value_parser = check_etcd_url)]
    pub etcd: Vec<String>,
    #[command(flatten)]
    pub etcd_paths: EtcdPaths,
    /// Use TLS everywhere, as a real cluster does, with a CA in DIR/ca.pem. Each node takes one
    /// more port, for IMAPS, after the coordinator's
    // Shows what a real cluster does. Off, so that a first trial needs no CA in its mail app. Turn
    // it on to try clients with TLS. On the links it costs 13 to 26% more CPU for each MB delivered
    // (journal/tls.md).
    #[arg(long)]
    pub tls: bool,
    /// Put the fault injector between each node and its disk. It starts out honest
    // Sets `Config::faulty_disks` on each node, which says why it is off and when to use it.
    #[arg(long)]
    pub faulty_disks: bool,
    /// Give free space back to the file system. Mail waits longer meanwhile
    // Sets `Config::return_space` on each node, which says why it is off and when to use it.
    #[arg(long)]
    pub return_space: bool,
    #[command(flatten)]
    pub fleet: FleetSettings,
    #[command(flatten)]
    pub archive: candor_config::ArchiveOptions,
    #[command(flatten)]
    pub cold: candor_config::ColdOptions,
}

pub enum Ending {
    Finished,
    Interrupted,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    // This process may be the coordinator.
    process::queue_output()?;
    let stay = async |nodes: &mut Nodes, plan: &Plan, manifest: &Manifest| {
        announce(plan, manifest, &options);
        loop {
            let exit = nodes.next_exit().await;
            complain(format_args!(
                "{exit}. Its `command` in cluster.json starts it again."
            ));
        }
    };
    run_during(&options, StopSignals::catch()?, stay)
        .await
        .map(drop)
}

/// Starts the work once the cluster is ready, and stops the nodes however it ends.
pub async fn run_during(
    options: &Options,
    mut signals: StopSignals,
    work: impl AsyncFnOnce(&mut Nodes, &Plan, &Manifest) -> anyhow::Result<()>,
) -> anyhow::Result<Ending> {
    process::log_to_stderr("warn");
    let dir = std::path::absolute(&options.dir)?;
    let _lock = FolderLock::take(&dir)
        .with_context(|| format!("cannot use {}", dir.display()))?
        .with_context(|| format!("another `candor dev` is using {}", dir.display()))?;
    let plan = Plan::new(options, &dir)?;
    plan.check_that_no_node_runs()?;
    let listener = match plan.built_in_coordinator {
        Some(address) => Some(server::bind(address, "the coordinator").await?),
        None => None,
    };
    archive::note_new_url(&plan)?;
    plan.write()?;
    restored::release_users(&plan, options).await?;

    let mut nodes = Nodes::default();
    let supervise = async {
        let manifest = start(&mut nodes, &plan, options).await?;
        work(&mut nodes, &plan, &manifest).await
    };
    let outcome = tokio::select! {
        // At a terminal the nodes get the interrupt too, and their exit is then no failure.
        biased;
        () = signals.received() => Ok(Ending::Interrupted),
        outcome = coordinate(listener, &plan) => outcome.map(|()| Ending::Finished),
        outcome = supervise => outcome.map(|()| Ending::Finished),
    };
    nodes.stop().await;
    outcome
}

async fn coordinate(listener: Option<TcpListener>, plan: &Plan) -> anyhow::Result<()> {
    let Some(listener) = listener else {
        return std::future::pending().await;
    };
    let file = plan.dir.join("coordinator");
    let Err(error) = BuiltInCoordinator::serve(listener, file, plan.cluster.secret()).await;
    Err(error).context("the built-in coordinator failed")
}

async fn start(nodes: &mut Nodes, plan: &Plan, options: &Options) -> anyhow::Result<Manifest> {
    // The built-in coordinator lies in the folder that this process has locked, so no other cluster
    // uses it. The folder may have been copied, or last run on other ports.
    if plan.built_in_coordinator.is_some() {
        let address = plan.cluster.coordinator_address(None);
        let coordinator = Coordinator::new(address, plan.cluster.layout())?;
        for config in &plan.nodes {
            while let Err(error) = coordinator.move_node(config.node, config.listen.peer).await {
                complain(format_args!("{error}; trying again"));
                tokio::time::sleep(POLL).await;
            }
        }
    }
    let manifest = nodes.start(plan)?;
    manifest.save(&plan.dir)?;
    let client = manifest.client()?;
    let prepare = async {
        await_health(&client).await;
        archive::begin(plan, manifest.client()?).await;
        upgrade::reach_own_level(&client).await;
        ensure_users(&client, options).await?;
        await_health(&client).await;
        await_level_copies(&client).await;
        // A copy that was slow to get level has been taken off the record meanwhile.
        await_health(&client).await;
        anyhow::Ok(())
    };
    tokio::select! {
        biased;
        exit = nodes.next_exit() => {
            return Err(anyhow!("{exit} before the cluster was ready:\n{}", exit.log_tail()));
        }
        prepared = prepare => prepared?,
    }
    Ok(manifest)
}

/// Pages that no source has, as after a restore that accepted their loss, are not waited for.
fn is_ready(database: &DatabaseStatus) -> bool {
    let is_stuck =
        |it: &CopySummary| it.pages_pending > 0 && it.pages_pending == it.pages_unrepairable;
    database.is_healthy() || (database.active.is_some() && database.copies.iter().all(is_stuck))
}

/// Seeding a large copy takes as long as it takes, so this explains itself instead of giving up.
async fn await_health(client: &Client) {
    let mut explained = Instant::now();
    loop {
        let status = client.read::<ClusterStatus>(&["status"], &()).await;
        let is_healthy = |status: &ClusterStatus| {
            let are_up = status.nodes.iter().all(|node| node.up);
            are_up && status.databases.iter().all(is_ready)
        };
        if status.as_ref().is_ok_and(is_healthy) {
            return;
        }
        if explained.elapsed() > EXPLAIN_EVERY {
            let why = match status {
                Ok(it) => cli::status::render(&Overview::new(it, Default::default()), false),
                Err(error) => format!("{error:#}"),
            };
            complain(format_args!("Still starting.\n{why}\n"));
            explained = Instant::now();
        }
        tokio::time::sleep(POLL).await;
    }
}

/// A healthy standby may still lack its last batch, which holds the accounts that were just made.
/// If clients are already writing, the copies may never be level.
async fn await_level_copies(client: &Client) {
    let is_level = |status: ClusterStatus| {
        let mut copies = status.databases.iter().flat_map(|it| &it.copies);
        copies.all(|copy| copy.lag_bytes == 0)
    };
    let deadline = Instant::now() + LEVEL_TIMEOUT;
    while Instant::now() < deadline && !(client.read(&["status"], &()).await).is_ok_and(is_level) {
        tokio::time::sleep(POLL).await;
    }
}

impl Options {
    fn user_addresses(&self) -> impl Iterator<Item = Address> + use<> {
        // With names of their own, the demo users never reset a numbered user's password.
        let demo = if self.users.is_none() {
            &DEMO_USERS[..]
        } else {
            &[]
        };
        let numbered = (0..self.users.unwrap_or(0)).map(|number| format!("user{number}"));
        (demo.iter().map(|name| name.to_string()).chain(numbered))
            .map(|name| format!("{name}@example.test").parse().expect("an address"))
    }
}

async fn ensure_users(client: &Client, options: &Options) -> anyhow::Result<()> {
    let mut addresses = options.user_addresses().peekable();
    while addresses.peek().is_some() {
        let users = TestUsers {
            addresses: addresses.by_ref().take(USERS_PER_REQUEST).collect(),
            password: options.password.clone(),
        };
        let mut tries_left = 3;
        while let Err(error) = client.change(Method::PUT, &["test-users"], &users).await {
            tries_left -= 1;
            let is_final = (error.downcast_ref::<Rejection>())
                .is_some_and(|rejection| rejection.code.is_client_error());
            if is_final || tries_left == 0 {
                return Err(error.context("cannot create the users"));
            }
            await_health(client).await;
        }
    }
    Ok(())
}

fn announce(plan: &Plan, manifest: &Manifest, options: &Options) {
    let (nodes, dir) = (&manifest.nodes, plan.dir.display());
    let (count, databases) = (nodes.len(), plan.cluster.databases);
    let mut text = format!("ready: {count} nodes and {databases} databases, in {dir}\n\n");
    for node in nodes {
        let imaps = (node.imaps).map_or(String::new(), |it| format!("   IMAPS {it}"));
        text += &format!(
            "  node {}   IMAP {}{imaps}   LMTP {}   admin {}   pid {}\n",
            node.id, node.imap, node.lmtp, node.admin, node.pid
        );
    }
    if let Some(user) = options.user_addresses().next() {
        let users = match options.users {
            None => format!("{} @example.test", DEMO_USERS.join(", ")),
            Some(count) => format!("user0 to user{} @example.test", count - 1),
        };
        let password = &options.password;
        let mut login = quote(&format!("{user}:{password}"));
        if let Some(ca) = &manifest.ca_file {
            login += &format!(" --ssl-reqd --cacert {}", quote(&ca.to_string_lossy()));
        }
        text += &format!(
            "\nUsers: {users}, with the password {password}\n\n\
             Send a message through node 1:\n  \
             swaks --protocol LMTP --server {} --from me@example.test --to {user}\n\
             Read it through node 2:\n  \
             curl --user {login} 'imap://{}/INBOX;UID=1'\n",
            nodes[0].lmtp, nodes[1].imap
        );
    }
    let program = quote(&nodes[0].command[0]);
    text += &format!("See how the copies are:\n  {program} status");
    if options.dir != Path::new(DEFAULT_DIR) {
        text += &format!(" --dir {}", quote(&dir.to_string()));
    }
    say(format_args!(
        "{text}\n\nEach node logs to {dir}/node<N>/log. Ctrl-C stops them all."
    ));
}

/// For a shell.
fn quote(word: &str) -> String {
    match (word.chars()).all(|c| c.is_ascii_alphanumeric() || "@:/._-".contains(c)) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}
