//! `candor site`, and what `candor init` and `candor status` say of sites.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{bail, ensure};
use candor_admin_api::coordinator::{Vouch, Vouched};
use candor_admin_api::fleet::FleetStatus;
use candor_admin_api::status::{ClusterStatus, DatabaseState, DatabaseStatus, SiteStatus};
use candor_config::{COPIES, Cluster, check_site_name};
use candor_operations::forcing::ForceActivate;
use candor_operations::survey::MoveStage;
use candor_process::say;
use candor_replica::NodeId;
use reqwest::Method;

use super::client::Client;
use super::database::{force_each, with_known_loss};
use super::watching::poll;
use super::words::{count, name_nodes};

const POLL_EVERY: Duration = Duration::from_millis(500);
/// Votes and a failover take a moment. What still waits after so many looks needs more.
const LOOKS_BEFORE_STUCK: u32 = 10;
/// If no database has changed for so many looks, and no order would help, the command ends.
const LOOKS_BEFORE_GIVING_UP: u32 = 120;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Go on without a site that will not be back soon. Its copies are rebuilt in the others
    Gone {
        #[arg(value_parser = check_site_name)]
        site: String,
        /// Show progress until every database is online. It goes on if this is interrupted
        #[arg(long)]
        wait: bool,
        /// Go on even if too few nodes can vote, or nothing proves that a last copy has all its mail
        #[arg(long, requires = "wait")]
        accept_data_loss: bool,
    },
    /// Use such a site again. Copies return to it by themselves
    Back {
        #[arg(value_parser = check_site_name)]
        site: String,
    },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (method, site, outcome) = match &self {
            Self::Gone { site, .. } => (
                Method::POST,
                site,
                "is gone. Its copies are being rebuilt elsewhere",
            ),
            Self::Back { site } => (Method::DELETE, site, "is in use again. Copies return to it"),
        };
        client.change(method, &["sites", site, "gone"], &()).await?;
        say(format_args!(
            "Site {site} {outcome}: `candor fleet` shows how far that is."
        ));
        match &self {
            Self::Gone {
                wait: true,
                accept_data_loss,
                ..
            } => await_service(client, site, *accept_data_loss).await,
            _ => Ok(()),
        }
    }
}

/// Until every database is online, or those that are not cannot go on by themselves.
async fn await_service(client: &Client, gone: &str, accepts_loss: bool) -> anyhow::Result<()> {
    let (mut told, mut looks_since_order) = (0, 0);
    let mut unchanged = BTreeMap::new();
    loop {
        tokio::time::sleep(POLL_EVERY).await;
        let read = async || client.read(&["status"], &()).await;
        let status: ClusterStatus = poll("The rebuilding", read).await?;
        status.all_databases()?;
        let offline = (status.databases.iter()).filter(|it| it.state != DatabaseState::Online);
        let offline = Vec::from_iter(offline);
        if offline.is_empty() {
            say("Every database is online.");
            // One that serves alone needs votes for its second copy too.
            return vouch_if_needed(client, accepts_loss).await.map(drop);
        }
        if std::mem::replace(&mut told, offline.len()) != offline.len() {
            say(format_args!(
                "Still offline: {}.",
                count(told as u64, "database")
            ));
        }
        unchanged = count_unchanged_looks(&offline, &unchanged);
        looks_since_order += 1;
        if looks_since_order < LOOKS_BEFORE_STUCK {
            continue;
        }
        if let Some(site) = (status.sites.iter()).find(|it| it.nodes_up == 0 && it.needs_operator) {
            let name = &site.name;
            bail!(
                "site {name} does not answer either, and mail waits for it. Bring it back, or run \
                 `candor site gone {name} --wait`"
            );
        }
        if vouch_if_needed(client, accepts_loss).await? {
            looks_since_order = 0;
        } else if are_all_stuck(client, &status, &offline, gone, &unchanged).await? {
            force_last_copies(client, &status, &offline, accepts_loss).await?;
            looks_since_order = 0;
        } else if unchanged.values().all(|it| it.1 >= LOOKS_BEFORE_GIVING_UP) {
            let databases = count(offline.len() as u64, "database");
            bail!(
                "nothing changes for {databases}, and `candor status` says why. All others are online"
            );
        }
    }
}

/// For each database, why it is offline, and for how many looks that has been so.
type Unchanged = BTreeMap<u32, (Option<String>, u32)>;

fn count_unchanged_looks(offline: &[&DatabaseStatus], before: &Unchanged) -> Unchanged {
    let count = |database: &&DatabaseStatus| {
        let same = (before.get(&database.id.0)).filter(|it| it.0 == database.reason);
        let looks = same.map_or(0, |it| it.1 + 1);
        (database.id.0, (database.reason.clone(), looks))
    };
    offline.iter().map(count).collect()
}

/// Returns whether any database lacked votes.
async fn vouch_if_needed(client: &Client, accept_data_loss: bool) -> anyhow::Result<bool> {
    let order = Vouch { accept_data_loss };
    let answer = client.change(Method::POST, &["coordinator", "vouch"], &order);
    let Vouched { waiting, .. } = answer.await?.json().await?;
    if !waiting.is_empty() {
        let databases = count(waiting.len() as u64, "database");
        ensure!(
            accept_data_loss,
            "too few nodes are left to vote for {databases}. To go on all the same, run this \
             again with --accept-data-loss: docs/operating/sites.md says what that risks"
        );
        say(format_args!(
            "Going on without the missing votes for {databases}."
        ));
    }
    Ok(!waiting.is_empty())
}

/// Whether each waits with one copy and gets no other, or has long waited with two.
async fn are_all_stuck(
    client: &Client,
    status: &ClusterStatus,
    offline: &[&DatabaseStatus],
    gone: &str,
    unchanged: &Unchanged,
) -> anyhow::Result<bool> {
    let is_left = |node: NodeId| {
        (status.nodes.iter()).any(|it| it.id == node && it.up && it.site.as_deref() != Some(gone))
    };
    let fleet: FleetStatus = client.read(&["fleet"], &()).await?;
    Ok(offline.iter().all(|database| {
        // A rebuild does not get on without an active, so its new copy does not count.
        let unseeded = (fleet.moves.iter())
            .find(|it| it.database == database.id && it.status.stage == MoveStage::Seeding)
            .map(|it| it.status.to);
        let copies =
            (database.copies.iter()).filter(|it| is_left(it.node) && Some(it.node) != unseeded);
        let is_blocked = || fleet.blocked.iter().any(|it| it.database == database.id);
        database.state == DatabaseState::Waiting
            && match copies.count() {
                0 | 1 => unseeded.is_some() || is_blocked(),
                _ => unchanged[&database.id.0].1 >= LOOKS_BEFORE_STUCK,
            }
    }))
}

/// Never while a node is down that may have their newest mail as a stand-in. And never one that is known
/// to lack mail: the operator's word may have been meant for the votes, and the copy may be quite empty.
async fn force_last_copies(
    client: &Client,
    status: &ClusterStatus,
    stuck: &[&DatabaseStatus],
    accept_data_loss: bool,
) -> anyhow::Result<()> {
    let given_up = Vec::from_iter(status.nodes_of_gone_sites());
    let down = (status.nodes.iter()).filter(|it| !it.up && !given_up.contains(&it.id));
    let down = Vec::from_iter(down.map(|it| it.id));
    let databases = count(stuck.len() as u64, "database");
    ensure!(
        down.is_empty(),
        "{databases} cannot go on, and may need what is on {}. Start what is down, and run this \
         again. If that is lost too, see docs/operating/sites.md. All others are online",
        name_nodes(&down)
    );
    let mut unproved = Vec::from_iter(stuck.iter().map(|it| it.id.0));
    let with_loss = with_known_loss(client, &unproved).await?;
    unproved.retain(|it| !with_loss.contains(it));
    let order = ForceActivate {
        accept_data_loss,
        without_archive: false,
    };
    force_each(client, unproved.clone(), &order).await?;
    ensure!(
        accept_data_loss || unproved.is_empty(),
        "nothing proves that the last copy of {} has all confirmed mail. To force it on, with new \
         UIDVALIDITYs, run this again with --accept-data-loss",
        count(unproved.len() as u64, "database")
    );
    ensure!(
        with_loss.is_empty(),
        "the last copy lacks confirmed mail in databases {with_loss:?}, so they were not forced on. \
         Are the disks mounted? If neither they nor the site can be brought back, see `candor database \
         force-activate --all`. All others are online"
    );
    Ok(())
}

/// As `candor init` takes them.
pub fn place(rack: &str, site: Option<&str>) -> String {
    site.map_or(rack.to_owned(), |site| format!("{rack}@{site}"))
}

/// One line of the status. None without sites.
pub fn summary(sites: &[SiteStatus]) -> Option<String> {
    let describe = |site: &SiteStatus| {
        let state = match (site.gone, site.nodes_up, site.loss_is_survived) {
            (true, ..) => "gone",
            (_, 0, _) => "DOWN",
            (_, _, true) if site.needs_operator => "could be lost (mail would wait for you)",
            (_, _, true) => "could be lost",
            (_, _, false) => "NEEDED",
        };
        format!("{} {state}", site.name)
    };
    let states = Vec::from_iter(sites.iter().map(describe));
    (!sites.is_empty()).then(|| format!("Sites: {}", states.join(", ")))
}

/// What a new cluster's sites are good for. None without sites.
pub fn promise(cluster: &Cluster) -> Option<String> {
    let promise = match cluster.site_names().len() {
        0 => return None,
        1 => {
            return Some(
                "All nodes are in one site, so the cluster would not survive its loss.".into(),
            );
        }
        COPIES.. => {
            "If any one site is lost, the others go on by themselves, with all confirmed mail."
        }
        _ => TWO_SITES,
    };
    let etcd = match cluster.etcd_sites() {
        [] => {
            "\nThat holds only if no site has half of etcd's members. Give --etcd-sites to have it checked."
        }
        _ => "",
    };
    Some(format!("{promise}{etcd}"))
}

const TWO_SITES: &str = "Every message is saved in both sites, so losing either loses none. But all mail then waits, until you \
    run `candor site gone`.\nGive both \
    sites as many nodes, and read docs/operating/sites.md.";
