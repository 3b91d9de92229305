//! `candor database put-back`.

use anyhow::ensure;
use bytesize::ByteSize;
use candor_mail::Address;
use candor_operations::user_restore::set_aside::{
    AccountReport, PutBack, PutBackReport, SetAsideCopies,
};
use candor_process::say;

use super::client::Client;
use super::words::{count, name_nodes};

#[derive(clap::Args)]
#[command(
    after_help = "The messages get new UIDs. Nothing is removed, and it can safely be run twice."
)]
pub struct Arguments {
    /// The database's number
    database: u32,
    /// Only this account
    #[arg(long, value_name = "ADDRESS")]
    user: Option<Address>,
    /// Show what would be put back, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Also put back older messages, which the database had too and has deleted or given up since
    // Recovers a message that was given up for a lost page. Off, since most such mail was deleted on
    // purpose. Give it with --user. Nothing was measured: journal/putting-mail-back.md.
    #[arg(long)]
    with_deleted: bool,
    /// Also put back the messages of which nothing tells whether they were lost or deleted
    // Loses nothing, but may return deleted mail. Off, since only the operator can weigh that. Give it
    // unless such mail must stay away. Nothing was measured: journal/bugs/put-back-guessed.md.
    #[arg(long)]
    with_undecided: bool,
    /// Leave those messages out, and exit with 0 all the same
    // Returns no deleted mail, but may give up lost mail. Off for that reason. Give it once their
    // user does not want them. Nothing was measured: journal/bugs/put-back-guessed.md.
    #[arg(long, conflicts_with_all = ["with_undecided", "with_deleted"])]
    without_undecided: bool,
    /// The account was added since, but for the same person
    // Fills an account that had to be made again. Off, since the address may have a new owner. Give
    // it once you know that it is one person. Nothing was measured: journal/putting-mail-back.md.
    #[arg(long, requires = "user")]
    same_owner: bool,
    /// Exit with 0 though settings, folders, flags or the places of messages differ from the copy's
    // Lets the command end once the operator has seen to each difference. Off, since a forcing may have
    // undone those settings. Nothing was measured: journal/bugs/put-back-named-no-lost-setting.md.
    #[arg(long)]
    accept_differences: bool,
}

impl Arguments {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let id = self.database.to_string();
        let path = ["databases", &id, "set-aside"];
        let SetAsideCopies { copies, silent } = client.read(&path, &()).await?;
        if !silent.is_empty() {
            say(format_args!(
                "PROBLEM: not asked, for want of an answer: {}",
                name_nodes(&silent)
            ));
        }
        ensure!(
            !copies.is_empty(),
            "no node that answers has set aside a copy of database {id}"
        );
        let (mut messages, mut problems, mut differences) = (0, silent.len() as u64, 0);
        for copy in copies {
            say(format_args!("From {}, on node {}:", copy.path, copy.node));
            let mut order = PutBack {
                copy,
                user: self.user.clone(),
                after: None,
                dry_run: self.dry_run,
                with_deleted: self.with_deleted,
                same_owner: self.same_owner,
                with_undecided: (self.with_undecided || self.without_undecided)
                    .then_some(self.with_undecided),
            };
            loop {
                let report = client.run_chore_with(&path, &order).await;
                let PutBackReport {
                    accounts,
                    next,
                    damage,
                } = match report {
                    Ok(report) => report,
                    // The other copies may still be read.
                    Err(error) => {
                        problems += 1;
                        break say(format_args!("  PROBLEM: {error:#}"));
                    }
                };
                for account in &accounts {
                    say(describe(account));
                    messages += account.messages;
                    differences += account.differences.len();
                    problems += u64::from(account.problem.is_some());
                }
                order.after = next;
                if order.after.is_none() {
                    if let Some(damage) = damage {
                        problems += 1;
                        say(format_args!("  PROBLEM: {damage}"));
                    }
                    break;
                }
            }
        }
        let verb = if self.dry_run { "Would put" } else { "Put" };
        say(format_args!("{verb} back {}", count(messages, "message")));
        ensure!(
            problems == 0,
            "some mail may not be back, so keep the copies: see each PROBLEM above"
        );
        ensure!(
            differences == 0 || self.accept_differences,
            "some settings, folders or flags differ from a copy's. Set again what was undone, or tell those users, and then add --accept-differences"
        );
        Ok(())
    }
}

fn describe(account: &AccountReport) -> String {
    let (messages, bytes) = (count(account.messages, "message"), ByteSize(account.bytes));
    let mut line = format!("  {}: {messages} ({bytes})", account.address);
    if account.deleted > 0 {
        line += &format!("; {} left out as deleted since", account.deleted);
    }
    if account.undecided > 0 {
        line += &format!("; {} left out as undecided", account.undecided);
    }
    if account.failed > 0 {
        line += &format!("; {} could not be read", account.failed);
    }
    for name in &account.scripts {
        line += &format!("; the Sieve script {name:?}, not made active");
    }
    if !account.differences.is_empty() {
        line += &format!(
            "; DIFFERENT in the copy: {}",
            account.differences.join(", ")
        );
    }
    if let Some(problem) = &account.problem {
        line += &format!("; PROBLEM: {problem}");
    }
    line
}
