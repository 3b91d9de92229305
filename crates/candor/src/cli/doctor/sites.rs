//! Whether the sites in the config would let the cluster outlast the loss of one.

use candor_config::{Config, CoordinatorChoice, site_mistakes};

use super::{Report, Verdict};
use crate::cli::coordinator::connect;
use crate::cli::words::count;

pub async fn check(config: &Config, report: &mut Report) {
    let cluster = &config.cluster;
    if cluster.site_names().is_empty() {
        return;
    }
    // No config need list the nodes that were added, and all still list those that were removed.
    let orders = async { connect(config).ok()?.orders().await.ok() }.await;
    let known = orders.unwrap_or_default().members;
    let added = (known.added.keys()).filter_map(|&it| Some((it, known.added_member(it)?)));
    let mut members = cluster.members.clone();
    for (id, member) in added {
        let listed = members.entry(id).or_insert(member.clone());
        listed.site = listed.site.take().or(member.site);
    }
    members.retain(|id, _| !known.removed.contains(id));
    let members = Vec::from_iter(members.values());
    let mistakes = site_mistakes(&members, cluster.etcd_sites());
    let mut warnings = Vec::from_iter(mistakes.iter().map(ToString::to_string));
    let sites = std::collections::BTreeSet::from_iter(members.iter().map(|it| &it.site)).len();
    let uses_etcd = matches!(cluster.coordinator, CoordinatorChoice::Etcd(_));
    if sites == 1 {
        warnings.push("all nodes are in one site, whose loss would not be survived".into());
    } else if uses_etcd && cluster.etcd_sites().is_empty() {
        warnings.push("without etcd_sites, nothing checks that etcd would outlast a site".into());
    }
    if warnings.is_empty() {
        let sites = count(sites as u64, "site");
        let text =
            format!("{sites}; `candor status` says whether the loss of each would be survived");
        report.add("sites", Verdict::Fine(text));
    }
    (warnings.into_iter()).for_each(|it| report.add("sites", Verdict::Warning(it)));
}
