//! The sites, as this node sees them.

use prometheus_client::registry::Registry;

use crate::Admin;
use crate::metrics::gauges;

pub(super) fn add(registry: &mut Registry, admin: &Admin) {
    let (host, overseer) = (admin.host(), &admin.overseer);
    let is_own = gauges(registry, "node_site", "Whether this node is in that site");
    let all = gauges(registry, "site_nodes", "Nodes in the site");
    let up = gauges(registry, "site_nodes_up", "Those that this node hears");
    let is_gone = gauges(registry, "site_gone", "Whether the site was declared gone");
    for (name, nodes) in overseer.sites() {
        let labels = vec![("site", name.clone())];
        is_own(&labels, nodes.contains(&host.me()).into());
        all(&labels, nodes.len() as f64);
        up(
            &labels,
            nodes.iter().filter(|&&it| host.peers().is_up(it)).count() as f64,
        );
        is_gone(&labels, overseer.is_site_gone(&name).into());
    }
}
