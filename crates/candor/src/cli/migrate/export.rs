//! `candor user export`.

use std::path::PathBuf;

use anyhow::bail;
use candor_admin_api::status::ClusterStatus;
use candor_mail::{Address, Namespace};
use candor_process::say;
use candor_transfer::maildir::{MaildirSource, export};
use candor_transfer::{Progress, Strictness, compare};

use super::remote;
use super::report::{Report, progress_bar, showing};
use crate::cli::client::Client;

#[derive(clap::Args)]
pub struct Export {
    address: Address,
    /// The Maildir to write. It must be missing or empty
    #[arg(value_name = "MAILDIR")]
    target: PathBuf,
}

impl Export {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let _: ClusterStatus = client.read(&["status"], &()).await?;
        let (mut account, progress) = (
            remote::account(client, 0, self.address.clone()),
            Progress::default(),
        );
        let work = async {
            let mut outcome = export(&mut account, &self.target, &progress).await?;
            outcome
                .left_out
                .extend(account.left_out_of_exports().await?);
            let strictness = Strictness {
                reads_all: false,
                copy_is_maildir: true,
            };
            let mut written = MaildirSource::new(self.target.clone());
            let comparison = compare(&mut account, &mut written, &outcome, strictness).await?;
            candor_transfer::Result::Ok((outcome, comparison))
        };
        let both = showing(&progress_bar(), &progress, work).await?;
        let report = Report::new(self.address.to_string(), Ok(both));
        say(&report);
        let (namespace, hidden) = (account.namespace().await?, account.hidden().await?.len());
        if namespace != Namespace::PLAIN {
            say(format_args!("Dovecot must serve it with {namespace}"));
        }
        if hidden > 0 {
            say(format_args!(
                "not exported: {hidden} that a migration has hidden; see `candor user hidden`"
            ));
        }
        if !report.problems.is_empty() {
            bail!(
                "{} was written, but differs from the account",
                self.target.display()
            );
        }
        if !report.left_out.is_empty() {
            bail!(
                "{} was written, without what is left out",
                self.target.display()
            );
        }
        Ok(())
    }
}
