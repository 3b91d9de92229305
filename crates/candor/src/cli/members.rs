//! `candor node add`.

use std::net::IpAddr;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use candor_admin_api::members::Added;
use candor_config::Config;
use candor_config::certificates;
use candor_process::files;
use candor_process::say;
use candor_tls::{Authority, PairFiles};
use reqwest::Method;

use super::client::Target;
use super::init::{Host, parse_host};
use super::listeners::{self, host_of};
use crate::dev::{DEFAULT_DIR, Manifest};

#[derive(clap::Args)]
#[command(after_help = "Example:\n  candor node add mail7=r2 --config node1.toml --ca-key ca.key")]
pub struct Add {
    /// The new host, as for `candor init`. Its other settings are those of --config
    #[arg(value_name = "HOST[:PORT][=RACK][@SITE]", value_parser = parse_host)]
    host: Host,
    /// The IP address to listen at. Needed if HOST is a name, and the node of --config listens at one address
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// The key of the cluster's CA. Its certificate lies beside it, ending in .pem
    #[arg(long, value_name = "FILE")]
    ca_key: Option<PathBuf>,
    /// Where the node keeps its mail [default: `nodeN`, beside the folder that --config names]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Where to write nodeN.toml and nodeN-tls. With --dir, they go into that folder
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    #[command(flatten)]
    target: Target,
}

impl Add {
    pub async fn run(self) -> anyhow::Result<()> {
        let (model, dev_dir) = match self.target.config() {
            Some(file) => (absolute(file)?, None),
            None => {
                let dir = absolute(self.target.dir().unwrap_or(DEFAULT_DIR.as_ref()))?;
                let manifest = Manifest::load(&dir).context("give --config, or --dir")?;
                let first = manifest.nodes.first().context("the cluster has no nodes")?;
                (first.config.clone(), Some(dir))
            }
        };
        let mut model = match dev_dir {
            Some(_) => Config::load(&model)?,
            None => Config::load_as_written(&model)?,
        };
        listeners::move_addresses(&self.host, self.listen, &mut model)?;
        let certificate_note = match has_public_certificates(&model) {
            true => {
                "\nIts mail certificate is from the cluster's CA, which mail apps do not know. Give it your public ones, in [tls]."
            }
            false => "",
        };
        let ca = match model.tls.node {
            Some(_) => Some(self.authority(dev_dir.as_deref())?),
            None => None,
        };
        let (client, member) = (
            self.target.operators_client(self.ca_key.as_deref())?,
            self.host.member(),
        );
        let answer = client.change(Method::POST, &["nodes"], &member).await?;
        let Added {
            id,
            nodes,
            token,
            link_key,
            link_public_keys,
        } = answer.json().await?;

        let mut others = nodes.iter().filter(|(other, _)| **other != id);
        let shares_host =
            dev_dir.is_some() || others.any(|(_, it)| host_of(it) == host_of(&member));
        let name = format!("node{id}");
        let (folder, file, tls, data_dir) = match dev_dir.map(|dir| dir.join(&name)) {
            Some(it) => (
                it.clone(),
                "config.toml".into(),
                "tls".into(),
                it.join("data"),
            ),
            None => {
                let (file, tls) = (format!("{name}.toml"), format!("{name}-tls"));
                (self.out, file, tls, model.data_dir.with_file_name(&name))
            }
        };
        let first = model.cluster.layout().nodes;
        let mut config = model;
        listeners::move_ports(&self.host, &mut config, shares_host)?;
        config.node = id;
        config.data_dir = self.data_dir.unwrap_or(data_dir);
        if ca.is_some() {
            config.tls = certificates::tls_files(Path::new(&tls));
        }
        config.cluster.added = nodes
            .keys()
            .copied()
            .filter(|it| !first.contains(it))
            .collect();
        config.cluster.members = nodes;
        config.cluster.link_keys.own = link_key;
        config.cluster.link_keys.public = link_public_keys;
        if let Some(token) = token {
            config.cluster.keys.admin_token = token.admin_token;
            config.cluster.token_hashes = token.token_hashes;
        }
        let file = folder.join(file);
        let write = || {
            ensure!(!file.exists(), "it exists");
            std::fs::create_dir_all(&folder)?;
            if let Some(ca) = &ca {
                certificates::equip(&config, ca, &folder.join(&tls), &[])?;
            }
            anyhow::Ok(files::create_private(&file, &config.to_toml())?)
        };
        let file = file.display();
        write()
            .with_context(|| format!("node {id} is in the cluster, but {file} was not written"))?;
        let addresses = listeners::describe(&config.listen);
        let with = ca.map_or(String::new(), |_| format!(", with its folder {tls},"));
        say(format_args!(
            "Node {id} is in the cluster. Put {file}{with} on its host, and run there:\n    \
             candor node --config FILE\n\
             If the config names other files by relative paths, put those beside it too.\n\
             It gets copies by `candor rebalance`, or when others are drained or rebuilt.\n\
             It listens at: {addresses}.{certificate_note}"
        ));
        Ok(())
    }

    /// Checked before the cluster is changed.
    fn authority(&self, dev_dir: Option<&Path>) -> anyhow::Result<PairFiles> {
        let given = self.ca_key.clone().map(|key| PairFiles {
            certificate: key.with_extension("pem"),
            key,
        });
        let files = given.or(dev_dir.map(certificates::authority_files));
        let files = files.context("the node needs a certificate; give --ca-key")?;
        Authority::load(&files)?;
        Ok(files)
    }
}

/// Whether the operator has replaced or added to the mail certificate that Candor issued.
fn has_public_certificates(config: &Config) -> bool {
    let folder = config.tls.node.as_ref().and_then(|it| it.ca.parent());
    folder.is_some_and(|it| {
        !config.tls.sni.is_empty() || config.tls.mail != certificates::tls_files(it).mail
    })
}
