//! A fleet on separate machines, driven from many others.
//!
//! Each step is a command of its own. The drivers never talk to each other: each has its own share of
//! the accounts, so it can judge every answer alone, and the wall clock lines their records up.

mod balancer;
mod drive;
mod histogram;
mod lose;
mod record;
mod report;
mod setup;
mod watch;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use crate::cluster::Cluster;
use crate::scale::passwd_line;
use crate::sick_server::recover;
use record::Record;

const FIRST_UNUSED_ACCOUNT: usize = 1_000_000_000;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Write each server's config and certificates, and cluster.json for the other steps
    Setup(setup::Options),
    /// Print a passwd-file for `candor user import`, with accounts that no driver uses
    Accounts { count: usize },
    /// Print the fleet's state whenever it changes
    Watch(watch::Options),
    /// Wait until all is healthy, and move each database back to its preferred node
    Settle(Fleet),
    /// Fill one share of the accounts, keep up its load, and then read all its mail back
    Drive(drive::Options),
    /// Silence processes of this machine for a part of the run. On all machines of a site, that loses it
    Lose(lose::Options),
    /// Print several records as one, in JSON
    Merge {
        /// Instead, write it to this file, packed like a driver's record
        #[arg(long, value_name = "FILE")]
        record: Option<PathBuf>,
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// Print the waits in the records of all shares. Fails unless every answer was right
    Report(report::Options),
}

#[derive(clap::Args)]
pub struct Fleet {
    /// The cluster.json that `setup` or `candor dev` wrote
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
}

impl Fleet {
    fn open(&self) -> anyhow::Result<Cluster> {
        Cluster::started_by_caller(&self.cluster, tempfile::tempdir()?)
    }
}

pub async fn run(step: Step) -> anyhow::Result<bool> {
    match step {
        Step::Setup(options) => setup::run(&options)?,
        Step::Accounts { count } => {
            let mut output = BufWriter::new(std::io::stdout());
            for number in (FIRST_UNUSED_ACCOUNT..).take(count) {
                output.write_all(passwd_line(number).as_bytes())?;
            }
            output.flush()?;
        }
        Step::Watch(options) => return watch::run(&options).await,
        Step::Settle(fleet) => drop(recover(&fleet.open()?).await),
        Step::Drive(options) => return drive::run(&options).await,
        Step::Lose(options) => lose::run(&options).await?,
        Step::Merge { record, records } => {
            let all = Record::read_all(&records)?;
            match record {
                Some(path) => all.write_packed(File::create(path)?)?,
                None => all.write(std::io::stdout())?,
            }
        }
        Step::Report(options) => return report::run(&options),
    }
    Ok(true)
}
