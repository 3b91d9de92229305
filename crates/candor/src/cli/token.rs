//! `candor token`.

use candor_admin_api::tokens::{MadeToken, Named, ROLES, Tokens};
use candor_process::{complain, say};
use clap::builder::PossibleValuesParser;
use reqwest::Method;

use super::client::Client;
use super::words::table;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token, and print it. It takes the operator's token
    Add {
        /// Whose it is. Events name it
        name: String,
        /// read-only sees the cluster but no account. helpdesk also sees and mends accounts
        #[arg(long, value_parser = PossibleValuesParser::new(ROLES.map(|it| it.name())))]
        role: String,
        /// Limit it to this domain's accounts and aliases. It then sees nothing of the cluster
        #[arg(long)]
        domain: Option<String>,
    },
    /// List the tokens' names, roles and domains
    List,
    /// End a token, on every node
    Revoke { name: String },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Add { name, role, domain } => {
                let answer = client
                    .change(Method::POST, &["tokens"], &Named { name, role, domain })
                    .await?;
                say(answer.json::<MadeToken>().await?.token);
                complain("It cannot be shown again.");
            }
            Self::List => {
                let Tokens { tokens } = client.read(&["tokens"], &()).await?;
                let rows = tokens.into_iter().map(|it| {
                    let made =
                        jiff::Timestamp::from_second(it.created_unix_seconds).unwrap_or_default();
                    [
                        it.name,
                        it.role,
                        made.strftime("%F %T").to_string(),
                        it.domain.unwrap_or_default(),
                    ]
                });
                say(table(["NAME", "ROLE", "MADE (UTC)", "DOMAIN"], rows));
            }
            Self::Revoke { name } => {
                client
                    .change(Method::DELETE, &["tokens", &name], &())
                    .await?;
                say(format_args!("revoked {name}"));
            }
        }
        Ok(())
    }
}
