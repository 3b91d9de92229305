//! From a [`Config`] to TOML, with comments for whoever edits it next.

use toml::Value;

use super::{Config, CoordinatorChoice, MIB};

impl Config {
    pub fn to_toml(&self) -> String {
        let Self {
            listen,
            limits,
            repair,
            cluster,
            ..
        } = self;
        let quoted = |text: &str| Value::from(text);
        let coordinator = match &cluster.coordinator {
            CoordinatorChoice::Etcd(urls) => format!("etcd = {}", Value::from(urls.clone())),
            CoordinatorChoice::BuiltIn(address) => format!("built_in = {}", quoted(address)),
        };
        let mut text = format!(
            r#"# One Candor node. This file holds secrets: keep its mode at 0600.

node = {node}
# All that the node stores. A relative path starts at this file's folder.
data_dir = {data_dir}
# The page cache, which all the copies on this node share.
cache_mib = {cache_mib}
# Puts the fault injector between the node and its disk. For tests only.
faulty_disks = {faulty_disks}

[listen]
imap = "{imap}"
lmtp = "{lmtp}"
admin = "{admin}"
peer = "{peer}"

[limits]
max_message_bytes = {max_message_bytes}
imap_connections = {imap_connections}
lmtp_connections = {lmtp_connections}

[repair]
# Where a bad page may be repaired from: a peer's page of the same version, a peer's newer page,
# or an older page rolled forward along the log. Switch one off only to test the others.
exact_patches = {exact_patches}
newer_patches = {newer_patches}
log_rebuilds = {log_rebuilds}
# Holds background repair back whenever it would delay mail.
paced = {paced}
# The scrubber reads all that is stored, to find damage before a client does. The rate is for the
# whole disk, and 0 stops it. A pass over a copy starts no sooner than this after the last began.
scrub_mib_per_second = {scrub_mib_per_second}
scrub_every_seconds = {scrub_every_seconds}

# All that follows is the same on every node.

[cluster]
# These three, and the ids of the nodes, are fixed once the cluster has started.
id = "{id}"
databases = {databases}
log_mib = {log_mib}
peer_secret = "{peer_secret}"
admin_token = {admin_token}

[coordinator]
{coordinator}
"#,
            node = self.node,
            data_dir = quoted(&self.data_dir.to_string_lossy()),
            cache_mib = self.cache_mib,
            faulty_disks = self.faulty_disks,
            imap = listen.imap,
            lmtp = listen.lmtp,
            admin = listen.admin,
            peer = listen.peer,
            max_message_bytes = limits.max_message_bytes,
            imap_connections = limits.imap_connections,
            lmtp_connections = limits.lmtp_connections,
            exact_patches = repair.exact_patches,
            newer_patches = repair.newer_patches,
            log_rebuilds = repair.log_rebuilds,
            paced = repair.paced,
            scrub_mib_per_second = repair.scrub_bytes_a_second / MIB,
            scrub_every_seconds = repair.scrub_every.as_secs(),
            id = hex::encode(cluster.keys.cluster_id),
            databases = cluster.databases,
            log_mib = cluster.log_mib,
            peer_secret = hex::encode(cluster.keys.peer_secret),
            admin_token = quoted(&cluster.keys.admin_token),
        );
        for (id, member) in &cluster.members {
            let (peer, admin) = (quoted(&member.peer), quoted(&member.admin));
            text += &format!("\n[[nodes]]\nid = {id}\npeer = {peer}\nadmin = {admin}\n");
        }
        text
    }
}
