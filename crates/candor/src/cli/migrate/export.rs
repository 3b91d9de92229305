//! `candor user export`.

use std::path::PathBuf;

use anyhow::bail;
use candor_mail::{AccountPart, Address, Gap};
use candor_process::say;
use candor_transfer::maildir::{Draft, MaildirSource};
use candor_transfer::{Omission, Omitted, Progress, Strictness, compare};

use super::parts::Parts;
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
        let (mut account, progress) = (
            remote::account(client, 0, self.address.clone()),
            Progress::default(),
        );
        let work = async {
            let draft = Draft::begin(&self.target)?;
            let mut parts = Parts::begin(account.clone()).await?;
            let outcome = draft.write_folders(&mut account, &progress).await?;
            let strictness = Strictness {
                reads_all: false,
                copy_is_maildir: true,
            };
            let mut written = MaildirSource::new(draft.path().into());
            written.namespace = Some(account.namespace().await?);
            let comparison = compare(&mut account, &mut written, &outcome, strictness).await?;
            for &part in AccountPart::ALL {
                parts.add(part, &draft).await?;
            }
            draft.publish().await?;
            candor_transfer::Result::Ok((outcome, comparison, parts.gaps))
        };
        let (mut outcome, comparison, gaps) = showing(&progress_bar(), &progress, work).await?;
        let (failures, advice): (Vec<_>, Vec<_>) = gaps.into_iter().partition(Gap::is_failure);
        outcome
            .left_out
            .extend(failures.into_iter().map(|it| Omission {
                kind: Omitted::Content,
                what: it.what,
            }));
        let report = Report::new(self.address.to_string(), Ok((outcome, comparison)));
        say(&report);
        advice.iter().for_each(say);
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
