//! `candor user export`.

use std::path::PathBuf;

use anyhow::bail;
use candor_admin_api::status::ClusterStatus;
use candor_mail::{Address, Namespace};
use candor_process::say;
use candor_protocol::pop3::uidls::KEPT_UIDLS_LEVEL;
use candor_transfer::maildir::{MaildirSource, add_to_inbox, add_uidls, export};
use candor_transfer::{Progress, Strictness, Unsent, compare};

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
        let status: ClusterStatus = client.read(&["status"], &()).await?;
        let (mut account, progress) = (
            remote::account(client, 0, self.address.clone()),
            Progress::default(),
        );
        let work = async {
            let mut unsent = Vec::new();
            for queued in account.outbox().await? {
                unsent.extend(account.unsent(queued).await?);
            }
            let mut outcome = export(&mut account, &self.target, &progress).await?;
            if may_have_uidls(&status) {
                add_uidls(&self.target, &account).await?;
            }
            outcome
                .left_out
                .extend(account.left_out_of_exports().await?);
            let strictness = Strictness {
                reads_all: false,
                copy_is_maildir: true,
            };
            let mut written = MaildirSource::new(self.target.clone());
            written.namespace = Some(account.namespace().await?);
            let comparison = compare(&mut account, &mut written, &outcome, strictness).await?;
            for it in Unsent::without_duplicates(unsent) {
                add_to_inbox(&self.target, &it)?;
                outcome.left_out.insert(it.omission());
            }
            candor_transfer::Result::Ok((outcome, comparison))
        };
        let both = showing(&progress_bar(), &progress, work).await?;
        let report = Report::new(self.address.to_string(), Ok(both));
        say(&report);
        let (namespace, hidden) = (account.namespace().await?, account.hidden().await?);
        if namespace != Namespace::PLAIN {
            say(format_args!("Dovecot must serve it with {namespace}"));
        }
        tell_of_hidden(&hidden);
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

pub(super) fn may_have_uidls(status: &ClusterStatus) -> bool {
    (status.nodes.iter()).any(|it| it.level >= Some(KEPT_UIDLS_LEVEL))
}

pub(super) fn tell_of_hidden(hidden: &[candor_mail::HiddenMessage]) {
    let kept = hidden.iter().filter(|it| it.id.is_kept_by_hold()).count();
    if kept > 0 {
        say(format_args!(
            "not exported: {kept} that a legal hold has kept; see `candor hold export`"
        ));
    }
    let messages = hidden.len() - kept;
    if messages > 0 {
        say(format_args!(
            "not exported: {messages} that a migration has hidden; see `candor user hidden`"
        ));
    }
}
