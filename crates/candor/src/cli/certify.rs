//! `candor certify`.

use std::path::PathBuf;

use anyhow::Context;
use candor_config::Config;
use candor_config::certificates::{Certifier, DEFAULT_DAYS};
use candor_process::say;
use candor_tls::{Authority, PairFiles};

#[derive(clap::Args)]
#[command(after_help = "Example:\n  candor certify --config node2.toml --ca-key ca.key")]
pub struct Options {
    /// The node's configuration. The new certificate and key replace the files that it names
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The key of the cluster's CA
    #[arg(long, value_name = "FILE")]
    ca_key: PathBuf,
    /// The CA's certificate [default: the file of that name, but ending in .pem]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Further names or addresses by which clients reach the node
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    names: Vec<String>,
    /// How long the certificate lasts
    #[arg(long, default_value_t = DEFAULT_DAYS)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=36_500))]
    days: u32,
    /// Issue the certificate for IMAP and LMTP, instead of that for peers and the admin API
    #[arg(long)]
    mail: bool,
}

pub fn run(options: Options) -> anyhow::Result<()> {
    let config = Config::load(&options.config)?;
    let ca = PairFiles {
        certificate: (options.ca).unwrap_or_else(|| options.ca_key.with_extension("pem")),
        key: options.ca_key,
    };
    let certifier = Certifier {
        authority: &Authority::load(&ca)?,
        config: &config,
        other_names: &options.names,
        days: options.days,
    };
    let files = match options.mail {
        true => config.tls.mail.as_ref(),
        false => config.tls.node.as_ref().map(|node| &node.own),
    };
    let files = files.with_context(|| {
        let file = options.config.display();
        format!("{file} does not say where that certificate goes; name its files in [tls]")
    })?;
    match options.mail {
        true => certifier.issue_for_mail(files)?,
        false => certifier.issue_for_node(files)?,
    }
    say(format_args!(
        "wrote {} and {}\nOnce both are on its host, node {} uses them within seconds.",
        files.certificate.display(),
        files.key.display(),
        config.node
    ));
    Ok(())
}
