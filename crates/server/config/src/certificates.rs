//! Issuing a cluster's certificates, for `candor init`, `candor certify` and `candor dev --tls`.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use candor_cluster::certified_name;
use candor_process::files;
use candor_process::random_bytes;
use candor_tls::{Authority, Issued, PairFiles};

use crate::{Config, NodeFiles, TlsFiles};

pub const DEFAULT_DAYS: u32 = 730;
const CA_DAYS: u32 = 20 * 365;
const DAY: Duration = Duration::from_secs(24 * 3600);

/// The cluster's CA, which no node needs.
pub fn authority_files(folder: &Path) -> PairFiles {
    pair_files(folder, "ca")
}

/// One node's files.
pub fn tls_files(folder: &Path) -> TlsFiles {
    TlsFiles {
        sni: Vec::new(),
        mail: Some(pair_files(folder, "mail")),
        node: Some(NodeFiles {
            ca: folder.join("ca.pem"),
            own: pair_files(folder, "node"),
        }),
    }
}

fn pair_files(folder: &Path, stem: &str) -> PairFiles {
    PairFiles {
        certificate: folder.join(format!("{stem}.pem")),
        key: folder.join(format!("{stem}.key")),
    }
}

pub fn create_authority(files: &PairFiles) -> anyhow::Result<()> {
    // No two have one name, so that a file can hold both while one replaces the other.
    let title = format!("Candor CA {}", hex::encode(random_bytes::<8>()));
    save(&Authority::generate(&title, validity(CA_DAYS))?, files)
}

pub struct Certifier<'a> {
    pub authority: &'a Authority,
    pub config: &'a Config,
    /// By which clients reach the node, besides the host of its admin address.
    pub other_names: &'a [String],
    pub days: u32,
}

/// Writes every file of [`tls_files`].
pub fn equip(
    config: &Config,
    ca: &PairFiles,
    folder: &Path,
    other_names: &[String],
) -> anyhow::Result<()> {
    let certifier = Certifier {
        authority: &Authority::load(ca)?,
        config,
        other_names,
        days: DEFAULT_DAYS,
    };
    let copy = || {
        std::fs::create_dir_all(folder)?;
        files::replace_private(
            &folder.join("ca.pem"),
            &candor_text::read_settings(&ca.certificate)?,
        )
    };
    copy().with_context(|| format!("cannot write to {}", folder.display()))?;
    certifier.issue_for_node(&pair_files(folder, "node"))?;
    certifier.issue_for_mail(&pair_files(folder, "mail"))
}

impl Certifier<'_> {
    pub fn issue_for_node(&self, files: &PairFiles) -> anyhow::Result<()> {
        let Config { node, cluster, .. } = self.config;
        let mut names = self.host_names();
        names.push(certified_name(cluster.keys.cluster_id, *node));
        self.issue(&format!("Candor node {node}"), names, files)
    }

    /// It lacks the node's own name, so no peer accepts it.
    pub fn issue_for_mail(&self, files: &PairFiles) -> anyhow::Result<()> {
        let title = format!("Candor mail {}", self.config.node);
        self.issue(&title, self.host_names(), files)
    }

    fn issue(&self, title: &str, names: Vec<String>, files: &PairFiles) -> anyhow::Result<()> {
        let issued = self.authority.issue(title, names, validity(self.days))?;
        save(&issued, files)
    }

    fn host_names(&self) -> Vec<String> {
        let admin = &self.config.cluster.members[&self.config.node].admin;
        let (host, _) = admin.rsplit_once(':').expect("it was checked for a port");
        [
            &[host.trim_matches(['[', ']']).to_owned()],
            self.other_names,
        ]
        .concat()
    }
}

/// It starts a day early, for clients whose clocks are behind.
fn validity(days: u32) -> Range<SystemTime> {
    let now = SystemTime::now();
    now - DAY..now + DAY * days
}

fn save(issued: &Issued, pair: &PairFiles) -> anyhow::Result<()> {
    for (file, text) in [
        (&pair.key, &issued.key),
        (&pair.certificate, &issued.certificate),
    ] {
        files::replace_private(file, text)
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(())
}
