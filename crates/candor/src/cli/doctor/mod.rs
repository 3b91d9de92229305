//! `candor doctor` and `candor node --check`: whether a node would run well here. They change nothing.

mod disk;
mod machine;
mod network;
mod settings;
mod sites;

use std::path::{Path, PathBuf};

use anyhow::ensure;
use candor_config::Config;
use candor_process::say;
use candor_server::Preflight;

use super::words::count;

/// Where the Debian package's unit looks.
const PACKAGED_CONFIG: &str = "/etc/candor/node.toml";
const DEFAULT_DATA_DIR: &str = "/var/lib/candor";

#[derive(clap::Args)]
#[command(
    after_help = "Run it as the node's user, with its AWS_ variables. Exits with 1 if a check has FAILED."
)]
pub struct Options {
    /// Also check this config, its etcd, peers and archive [default: /etc/candor/node.toml, if it exists]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Without a config: where the mail would be kept [default: /var/lib/candor]
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    data_dir: Option<PathBuf>,
}

enum Verdict {
    Fine(String),
    /// The node would run, but worse than it could.
    Warning(String),
    Failed(String),
}

#[derive(Default)]
struct Report {
    failures: u64,
}

impl Report {
    /// Prints it at once, since the next check may hang on a dead disk.
    fn add(&mut self, subject: &str, verdict: Verdict) {
        let (word, text) = match verdict {
            Verdict::Fine(text) => ("ok", text),
            Verdict::Warning(text) => ("warning", text),
            Verdict::Failed(text) => {
                self.failures += 1;
                ("FAILED", text)
            }
        };
        say(format_args!("{word:<8}{subject:<13}{text}"));
    }
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let packaged = Some(PathBuf::from(PACKAGED_CONFIG));
    let packaged = packaged.filter(|file| options.data_dir.is_none() && file.exists());
    let mut report = Report::default();
    report.add("kernel", machine::kernel());
    match options.config.or(packaged) {
        Some(file) => {
            if let Err(error) = check_node(&file, &mut report).await {
                report.add("config", Verdict::Failed(format!("{error:#}")));
            }
        }
        None => {
            let folder = options.data_dir.unwrap_or(DEFAULT_DATA_DIR.into());
            disk::check(&folder, false, &mut report);
        }
    }
    let failures = report.failures;
    ensure!(failures == 0, "{} failed", count(failures, "check"));
    Ok(())
}

async fn check_node(file: &Path, report: &mut Report) -> anyhow::Result<()> {
    let config = Config::load(file)?;
    let preflight = Preflight::run(&config)?;
    settings::check(file, &config, &preflight.certificates, report);
    report.add("memory", machine::memory(config.cache_bytes() as u64));
    let open_files = machine::open_files(preflight.open_files_needed);
    report.add("open files", open_files);
    disk::check(&config.data_dir, config.allow_unconfirmed_reads, report);
    let (etcd, peers) = tokio::join!(network::coordinator(&config), network::peers(&config));
    report.add("coordinator", etcd);
    report.add("peers", peers);
    sites::check(&config, report).await;
    if let Some(keys) = &preflight.oauth_keys {
        let fine = Verdict::Fine("the issuer has given its keys".into());
        report.add("oauth", keys.check().await.map_or(fine, Verdict::Failed));
    }
    if let Some(archive) = &config.archive {
        report.add("archive", network::archive(&archive.url).await);
    }
    Ok(())
}

pub fn check_config(file: &Path) -> anyhow::Result<()> {
    let config = Config::load(file)?;
    Preflight::run(&config)?;
    let (file, node) = (file.display(), config.node);
    say(format_args!("{file} is a valid config for node {node}"));
    Ok(())
}
