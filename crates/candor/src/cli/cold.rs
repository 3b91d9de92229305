//! `candor cold`.

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use candor_admin_api::cold::{ColdStatus, ColdUsage};
use candor_admin_api::status::ClusterStatus;
use candor_archive::{History, UnixMs};
use candor_cold::{Coverage, Findings};
use candor_disk::Disk;
use candor_mail::{Address, Answer, ColdAnswer, ColdQuery, Query};
use candor_operations::later_orders::{RestoredPages, ask};
use candor_process::say;
use candor_store::Config;

use super::client::Client;
use super::words::{count, name_nodes};

const EXIT_CODES: &str = "Exit codes:
  0  both holders have every object, perhaps after mending
  1  a holder or a database could not be read
  2  bad usage
  3  no holder has some object";
/// For a command that reads the archive, and not its cold mail.
pub const UNCHECKED: &str = "NOT CHECKED: the bodies of cold mail, which lie under cold/ in the archive. \
    `candor cold verify` checks them on a running cluster";

const NEEDS_STORE: &str = "A cluster that is restored from it also needs the old cold store, as its own \
    or under `former` in [cold]";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what is hot and cold, each holder's health, and the last full check
    Status,
    /// Do all the cooling that is due now, and wait for it
    Pass,
    /// Read every object from both holders, and mend it from the other. It fills an emptied cold store
    #[command(after_help = EXIT_CODES)]
    Verify,
    /// Count what each holder has, and how much of that no message names any more
    Usage,
}

#[derive(Debug, thiserror::Error)]
#[error("no holder can supply {}: see `candor cold status`", count(*.0, "message"))]
pub struct ColdMailLost(u64);

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Status => {}
            Self::Pass => {
                _ = client
                    .run_chore::<serde_json::Value>(&["cold", "pass"])
                    .await?
            }
            Self::Usage => {
                show_usage(&client.run_chore(&["cold", "usage"]).await?);
                return Ok(());
            }
            Self::Verify => {
                let found: Findings = client.run_chore(&["cold", "verify"]).await?;
                let Findings {
                    objects,
                    bad,
                    repaired,
                    unrepairable,
                } = found;
                say(format_args!(
                    "{}: {bad} bad, {repaired} repaired, {unrepairable} unrepairable",
                    count(objects, "object")
                ));
                ensure!(unrepairable == 0, ColdMailLost(unrepairable));
                return Ok(());
            }
        }
        let status: ClusterStatus = client.read(&["status"], &()).await?;
        let cold = (status.cold)
            .context("that node has no cold store; see [cold] in its configuration")?;
        show(&cold, status.databases.len());
        Ok(())
    }
}

fn show(cold: &ColdStatus, databases: usize) {
    let census = &cold.census;
    let messages = |number, bytes| format!("{}, {}", count(number, "message"), ByteSize(bytes));
    say(format_args!(
        "all mail    {}, in {} of {databases} databases",
        ByteSize(census.mail_bytes),
        cold.databases_counted
    ));
    say(format_args!(
        "cold        {}; {} in each holder",
        messages(census.messages, census.bytes),
        ByteSize(census.object_bytes)
    ));
    say(format_args!(
        "settling    {}",
        messages(census.settling_messages, census.settling_bytes)
    ));
    say(format_args!(
        "under way   {}, through {}",
        count(cold.walks as u64, "walk"),
        count(cold.accounts_walked, "account")
    ));
    match &cold.last_full_check {
        Some(time) => say(format_args!("checked     all, since {time}")),
        None => say(format_args!(
            "checked     {} of {databases} databases",
            cold.databases_checked
        )),
    }
    if cold.stores_differ {
        say("The nodes do NOT ALL HAVE THE SAME COLD STORE, so no check counts");
    }
    if cold.databases_settling > 0 {
        say(format_args!(
            "What was copied for {} is read again after `settle_seconds`. Keep the former holder until then",
            count(cold.databases_settling as u64, "database")
        ));
    }
    for it in &cold.holders {
        let site = (it.site.as_ref()).map_or(String::new(), |it| format!(", in site {it}"));
        let failing = (it.problem.as_ref()).map_or(String::new(), |why| {
            format!("; FAILS for {}: {why}", name_nodes(&it.failing_for))
        });
        say(format_args!(
            "{} {}{site}: {} found{failing}",
            it.role,
            it.url,
            count(it.bad_objects, "bad object")
        ));
    }
    for it in &cold.stalls {
        say(format_args!(
            "database {} waits: {}",
            it.database, it.problem
        ));
    }
    for it in &cold.lost {
        say(format_args!("LOST: {} of {}", it.object, it.account));
    }
    if let more @ 1.. = cold.lost_messages.saturating_sub(cold.lost.len() as u64) {
        say(format_args!("LOST: {more} more"));
    }
}

fn show_usage(usage: &ColdUsage) {
    for it in &usage.holders {
        say(format_args!(
            "{} {}: {}{}, {}, of which {} unreferenced",
            it.role,
            it.url,
            if it.is_estimate { "about " } else { "" },
            count(it.objects, "object"),
            ByteSize(it.bytes),
            ByteSize(it.unreferenced_bytes)
        ));
    }
}

/// It says so if the archive may lack objects of the mail that existed `at` that time.
pub async fn has_cold_mail(history: &History, at: UnixMs) -> anyhow::Result<bool> {
    match Coverage::read(history).await? {
        Coverage::NoSign => return Ok(false),
        Coverage::Unproven => tell_unproven(),
        Coverage::Since(since) if at < since => say(format_args!(
            "MAY LACK COLD MAIL: this archive may never have got the bodies of cold mail that was \
             deleted before {since}. {NEEDS_STORE}"
        )),
        Coverage::Since(_) => {}
    }
    Ok(true)
}

fn tell_unproven() {
    say(format_args!(
        "MAY LACK COLD MAIL: this archive was still being given the bodies of cold mail. {NEEDS_STORE}"
    ));
}

/// The archive's URL, if a cluster that is restored from it needs its objects. It says so.
pub async fn former_holder(history: &History, at: UnixMs) -> anyhow::Result<Option<String>> {
    Ok(has_cold_mail(history, at)
        .await?
        .then(|| tell_former(history)))
}

/// The same, for an archive without a sign of cold mail. The restored pages have the last word.
pub fn former_holder_for(history: &History, copy: &dyn Disk, config: Config) -> Option<String> {
    let query = || Query::Cold(ColdQuery::HasCooled);
    let answer = RestoredPages::new(copy, config).read(|it| ask(it, &Address::anyone(), query()));
    matches!(answer, Some(Answer::Cold(it)) if *it == ColdAnswer::HasCooled(true)).then(|| {
        tell_unproven();
        tell_former(history)
    })
}

fn tell_former(history: &History) -> String {
    let url = history.bucket().url();
    say(format_args!(
        "NOT COPIED OR CHECKED: the bodies of cold mail, which stay under cold/ in {url}.\n\
         The new cluster depends on that, as a former holder, until `candor cold verify` has filled its \
         own: see docs/operating/cold-mail.md"
    ));
    url
}
