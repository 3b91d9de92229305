//! What a migration brings beside mail: Sieve scripts, and POP3's UIDLs.

use std::path::PathBuf;

use candor_admin_api::scripts::{CheckScript, ScriptChecked};
use candor_transfer::imap::{Credentials, Server};
use candor_transfer::maildir::{bring_uidls, lists_withheld};
use candor_transfer::{
    Account, Error, Omission, Outcome, Pop3Source, Result, SourceScripts, Withheld,
};

use super::from::{Entry, Protection};
use super::pop3::Pop3Statement;
use super::remote::Remote;
use crate::cli::client::Client;

#[derive(clap::Args)]
pub struct ExtraOptions {
    /// Bring Sieve scripts too, from sieve://HOST[:PORT], or from home:PATH with %u, %n and %d
    #[arg(long, value_name = "URL")]
    scripts_from: Option<String>,
    /// Keep the UIDLs of pop3://HOST[:PORT] or pop3s://HOST[:PORT]. Those of Dovecot's default format stay anyway
    #[arg(long, value_name = "URL", conflicts_with = "pop3_statement")]
    uidls_from: Option<String>,
    #[command(flatten)]
    pop3_statement: Pop3Statement,
}

pub struct Extras {
    scripts: Option<ScriptOrigin>,
    pop3: Option<Server>,
    withheld: Option<Withheld>,
    client: Client,
}

enum ScriptOrigin {
    Server(Server),
    Home(String),
}

impl Extras {
    pub fn new(
        options: &ExtraOptions,
        protection: Protection,
        client: Client,
    ) -> anyhow::Result<Self> {
        let scripts = options
            .scripts_from
            .as_ref()
            .map(|url| match url.strip_prefix("home:") {
                Some(pattern) => Ok(ScriptOrigin::Home(pattern.into())),
                None => {
                    let rule = "--scripts-from takes sieve://HOST[:PORT] or home:PATH";
                    (protection.server(url, &[("sieve", 4190)], rule)).map(ScriptOrigin::Server)
                }
            });
        let pop3 = options.uidls_from.as_ref().map(|url| {
            let rule = "--uidls-from takes pop3://HOST[:PORT] or pop3s://HOST[:PORT]";
            protection.server(url, &[("pop3", 110), ("pop3s", 995)], rule)
        });
        Ok(Self {
            scripts: scripts.transpose()?,
            pop3: pop3.transpose()?,
            withheld: options.pop3_statement.withheld(),
            client,
        })
    }

    pub fn has_scripts(&self) -> bool {
        self.scripts.is_some()
    }

    pub fn needs_password(&self) -> bool {
        self.pop3.is_some() || matches!(self.scripts, Some(ScriptOrigin::Server(_)))
    }

    pub fn home_pattern(&self) -> Option<&str> {
        match &self.scripts {
            Some(ScriptOrigin::Home(pattern)) => Some(pattern),
            _ => None,
        }
    }

    /// Gives what it has left out.
    pub async fn bring_scripts(
        &self,
        entry: &Entry,
        credentials: &Credentials,
        account: &Account<Remote>,
        is_dry_run: bool,
    ) -> Result<Vec<Omission>> {
        let mut scripts = match &self.scripts {
            Some(ScriptOrigin::Server(server)) => {
                SourceScripts::from_server(server, credentials).await
            }
            Some(ScriptOrigin::Home(pattern)) => {
                SourceScripts::from_home(entry.maildir(pattern)).await
            }
            None => return Ok(Vec::new()),
        }
        .map_err(concerning("Sieve scripts"))?;
        self.check(&mut scripts).await?;
        if !is_dry_run {
            account.put_scripts(&mut scripts).await?;
        }
        Ok(scripts.left_out)
    }

    pub fn asks_pop3(&self) -> bool {
        self.pop3.is_some()
    }

    /// Brings the UIDLs, and keeps from POP3 what the source's did not offer.
    pub async fn bring_pop3(
        &self,
        (maildir, credentials): (Option<PathBuf>, &Credentials),
        account: &Account<Remote>,
        is_dry_run: bool,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let is_listed = match maildir {
            Some(maildir) if is_dry_run => lists_withheld(maildir).await?,
            Some(maildir) => bring_uidls(maildir, account).await?,
            None => false,
        };
        outcome.is_pop3_undecided &= !is_listed && self.pop3.is_none() && self.withheld.is_none();
        if let Some(server) = &self.pop3 {
            let keep = async {
                let mut source = Pop3Source::connect(server, credentials).await?;
                match is_dry_run {
                    true => source.names().await.map(|_| Vec::new()),
                    false => account.keep_uidls(&mut source).await,
                }
            };
            (outcome.left_out).extend(keep.await.map_err(concerning("UIDLs"))?);
        } else if !is_dry_run {
            let withheld = match &self.withheld {
                Some(stated) => stated,
                None if is_listed => &Withheld::AsListed,
                None => &Withheld::Unknown,
            };
            outcome.is_pop3_undecided = account.withhold(withheld).await?.is_undecided;
        }
        Ok(())
    }

    /// A node does that, since it depends on the node's settings.
    async fn check(&self, scripts: &mut SourceScripts) -> Result<()> {
        for (name, source) in scripts.sources.clone() {
            let Ok(source) = String::from_utf8(source.into()) else {
                scripts.leave_out(&name, "it is not UTF-8");
                continue;
            };
            let checked = self
                .client
                .run_chore_with(&["scripts", "check"], &CheckScript { source })
                .await;
            let ScriptChecked { problem } = checked.map_err(|it| {
                Error::Unsupported(format!("cannot have a script checked: {it:#}"))
            })?;
            if let Some(problem) = problem {
                scripts.leave_out(&name, problem.replace(char::is_control, " "));
            }
        }
        Ok(())
    }
}

fn concerning(what: &str) -> impl Fn(Error) -> Error {
    move |error| Error::Unsupported(format!("{what}: {error}"))
}
