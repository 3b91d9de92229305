//! `candor domain`.

use anyhow::Context;
use bytesize::ByteSize;
use candor_admin_api::domains::Domain;
use candor_cluster::DomainLimits;
use candor_process::say;
use reqwest::Method;

use super::client::Client;
use super::user::{Quota, parse_quota};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a domain's accounts, mail and quotas in all, and its limits
    Show {
        domain: String,
        /// Print the admin API's answer
        #[arg(long)]
        json: bool,
    },
    /// Set a domain's limits. What is already there stays
    Limit {
        domain: String,
        /// The most accounts that it may have, or none
        #[arg(long, value_name = "N", value_parser = parse_count)]
        accounts: Count,
        /// The most that their quotas may add up to, such as 500GB, or none
        #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
        quotas: Quota,
    },
}

#[derive(Clone)]
pub struct Count(Option<u64>);

fn parse_count(text: &str) -> Result<Count, &'static str> {
    match text.parse() {
        Ok(count) => Ok(Count(Some(count))),
        Err(_) if text == "none" => Ok(Count(None)),
        Err(_) => Err("give a number, or none"),
    }
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Show { domain, json } => {
                let answer = client.read_at_length(&["domains", &domain], &()).await?;
                let domain: Domain = answer.json().await?;
                say(match json {
                    true => serde_json::to_string_pretty(&domain)?,
                    false => describe(&domain),
                });
                (domain.limits.map(drop))
                    .context("the coordinator does not answer, so the limits are not known")
            }
            Self::Limit {
                domain,
                accounts,
                quotas,
            } => {
                let limits = DomainLimits {
                    max_accounts: accounts.0,
                    max_quota_bytes: quotas.0,
                };
                let path = ["domains", &domain, "limits"];
                client.change(Method::PUT, &path, &limits).await?;
                say(format_args!("the limits of {domain} are set"));
                Ok(())
            }
        }
    }
}

fn describe(it: &Domain) -> String {
    let limits = it.limits.unwrap_or_default();
    let of = |limit: Option<String>| limit.map(|it| format!(" of {it}")).unwrap_or_default();
    format!(
        "domain:   {}\naccounts: {}{} ({} suspended)\nquotas:   {}{} ({} without one)\nmessages: {}\nsize:     {}",
        it.domain,
        it.accounts,
        of(limits.max_accounts.map(|it| it.to_string())),
        it.suspended_accounts,
        ByteSize(it.quota_bytes),
        of(limits.max_quota_bytes.map(|it| ByteSize(it).to_string())),
        it.accounts_without_quota,
        it.messages,
        ByteSize(it.bytes),
    )
}
