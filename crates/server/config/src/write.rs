//! From a [`Config`] to TOML, with comments for whoever edits it next.

use std::collections::BTreeSet;
use std::path::Path;

use candor_cluster::TokenHash;
use candor_tls::PairFiles;
use toml::Value;

use super::{Config, CoordinatorChoice, Etcd, MIB, Security, TlsFiles};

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
            CoordinatorChoice::Etcd(etcd) => etcd_lines(etcd),
            CoordinatorChoice::BuiltIn(address) => format!("built_in = {}\n", quoted(address)),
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
{unconfirmed_reads}{return_space}
[listen]
imap = "{imap}"
lmtp = "{lmtp}"
admin = "{admin}"
peer = "{peer}"
{imaps}{sieve}{pop3}{pop3s}{lookups}{tls}{security}
[limits]
max_message_bytes = {max_message_bytes}
imap_connections = {imap_connections}
lmtp_connections = {lmtp_connections}

{logins}
{auth}
{delivery}
{proxies}
{events}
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
# While a database has fewer than three sound copies, the others keep its log, in this share of the disk.
kept_log_percent = {kept_log_percent}

# All that follows is the same on every node, but for the admin token and the link key.

[cluster]
# These, and the ids of the first nodes, are fixed once the cluster has started.
id = "{id}"
databases = {databases}
log_mib = {log_mib}
{first_racks}# The key of the checksums: Candor opens no stored mail without it. Never change it, and keep a copy.
# It encrypts nothing. Whoever has a disk can read its mail, unless that is on dm-crypt.
storage_secret = "{storage_secret}"
peer_secret = "{peer_secret}"
admin_token = {admin_token}
{token_hashes}{link_keys}
{fleet}
[coordinator]
{coordinator}{archive}{cold}"#,
            cold = (self.cold.as_ref()).map_or(String::new(), |it| it.to_toml()),
            archive = (self.archive.as_ref()).map_or(String::new(), |it| it.to_toml()),
            node = self.node,
            data_dir = quoted(&self.data_dir.to_string_lossy()),
            cache_mib = self.cache_mib,
            faulty_disks = self.faulty_disks,
            return_space = match self.return_space {
                true => "return_space = true\n",
                false => "",
            },
            unconfirmed_reads = match self.allow_unconfirmed_reads {
                allows if allows == cluster.is_for_development() => String::new(),
                allows => format!("allow_unconfirmed_reads = {allows}\n"),
            },
            imap = listen.imap,
            imaps = (listen.imaps).map_or(String::new(), |it| format!("imaps = \"{it}\"\n")),
            pop3 = (listen.pop3).map_or(String::new(), |it| format!("pop3 = \"{it}\"\n")),
            pop3s = (listen.pop3s).map_or(String::new(), |it| format!("pop3s = \"{it}\"\n")),
            sieve = (listen.sieve).map_or(String::new(), |it| format!("sieve = \"{it}\"\n")),
            lookups = (listen.lookups).map_or(String::new(), |it| format!("lookups = \"{it}\"\n")),
            tls = tls_table(&self.tls),
            security = security_table(&self.security),
            lmtp = listen.lmtp,
            admin = listen.admin,
            peer = listen.peer,
            max_message_bytes = limits.max_message_bytes,
            imap_connections = limits.imap_connections,
            lmtp_connections = limits.lmtp_connections,
            logins = self.logins.to_toml(),
            auth = self.auth.to_toml(),
            events = events_table(&self.events),
            proxies = self.proxies.to_toml(),
            delivery = self.delivery.to_toml(),
            exact_patches = repair.exact_patches,
            newer_patches = repair.newer_patches,
            log_rebuilds = repair.log_rebuilds,
            paced = repair.paced,
            scrub_mib_per_second = repair.scrub_bytes_a_second / MIB,
            kept_log_percent = repair.kept_log_percent,
            scrub_every_seconds = repair.scrub_every.as_secs(),
            id = hex::encode(cluster.keys.cluster_id),
            databases = cluster.databases,
            log_mib = cluster.log_mib,
            first_racks = match cluster.first_racks.numbers() {
                [] => String::new(),
                numbers => format!("first_racks = {numbers:?}\n"),
            },
            fleet = cluster.fleet.to_toml(),
            storage_secret = hex::encode(cluster.keys.storage_secret),
            peer_secret = hex::encode(cluster.keys.peer_secret),
            admin_token = quoted(&cluster.keys.admin_token),
            link_keys = cluster.link_keys.to_toml(),
            token_hashes = token_lines(&cluster.token_hashes),
        );
        for (id, member) in &cluster.members {
            let (peer, admin) = (quoted(&member.peer), quoted(&member.admin));
            text += &format!("\n[[nodes]]\nid = {id}\npeer = {peer}\nadmin = {admin}\n");
            text.extend(cluster.added.get(id).map(|_| "added = true\n"));
            for (key, name) in [("rack", &member.rack), ("site", &member.site)] {
                text.extend(name.iter().map(|it| format!("{key} = {}\n", quoted(it))));
            }
        }
        text
    }
}

/// The usual settings are left out, so that the release before can read the file.
fn events_table(events: &candor_recorder::Settings) -> String {
    if *events == Default::default() {
        return "# Events go to the log and the history. For an [events] table, see docs/operating/events.md.\n".into();
    }
    let table = std::collections::BTreeMap::from([("events", events)]);
    toml::to_string(&table).expect("settings that were read from TOML can be written")
}

fn token_lines(hashes: &BTreeSet<TokenHash>) -> String {
    if hashes.is_empty() {
        return String::new();
    }
    let line = |TokenHash(holder, hash): &_| format!("    [{holder}, \"{hash}\"],\n");
    format!(
        "# Each node's token, and the operator's as 0. If `admin_token` is none of them, only it counts.\n\
         token_hashes = [\n{}]\n",
        String::from_iter(hashes.iter().map(line))
    )
}

fn path_line(name: &str, path: &Path) -> String {
    format!("{name} = {}\n", Value::from(&*path.to_string_lossy()))
}

fn pair_lines(purpose: &str, files: &PairFiles) -> String {
    path_line(&format!("{purpose}_certificate"), &files.certificate)
        + &path_line(&format!("{purpose}_key"), &files.key)
}

fn etcd_lines(etcd: &Etcd) -> String {
    let mut text = format!("etcd = {}\n", Value::from(etcd.urls.clone()));
    if !etcd.sites.is_empty() {
        text += &format!("etcd_sites = {}\n", Value::from(etcd.sites.clone()));
    }
    if let Some(files) = &etcd.tls {
        text += &path_line("etcd_ca", &files.ca);
        text.extend(files.own.iter().map(|own| pair_lines("etcd", own)));
    }
    text
}

fn tls_table(files: &TlsFiles) -> String {
    let mut text = "\n[tls]\n# PEM files, read again whenever they change.\n".to_owned();
    if let Some(mail) = &files.mail {
        text += "# For IMAP and LMTP. Put in a certificate that your users' apps trust.\n";
        text += &pair_lines("mail", mail);
    }
    if let Some(node) = &files.node {
        text += "# For peers and the admin API. `candor certify` renews it.\n";
        text += &(path_line("ca", &node.ca) + &pair_lines("node", &node.own));
    }
    for pair in &files.sni {
        text += "\n[[tls.sni]]\n";
        text += &(path_line("certificate", &pair.certificate) + &path_line("key", &pair.key));
    }
    text
}

fn security_table(security: &Security) -> String {
    let Security {
        lmtp_networks,
        lmtp_requires_tls,
        allow_cleartext_passwords,
        allow_cleartext_admin,
        cleartext_between_nodes,
    } = security;
    let lmtp_networks = Value::from(Vec::from_iter(
        lmtp_networks.iter().map(ToString::to_string),
    ));
    format!(
        r#"
[security]
# LMTP has no login, so list your own mail servers alone.
lmtp_networks = {lmtp_networks}
lmtp_requires_tls = {lmtp_requires_tls}
# Each of these shows secrets or mail to whoever can watch the network.
allow_cleartext_passwords = {allow_cleartext_passwords}
allow_cleartext_admin = {allow_cleartext_admin}
# The same on every node.
cleartext_between_nodes = {cleartext_between_nodes}
"#
    )
}
