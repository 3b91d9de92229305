//! `candor user app-password`.

use candor_admin_api::access::{AppPasswords, MadeAppPassword, NewAppPassword};
use candor_mail::Address;
use candor_process::say;
use reqwest::Method;

use super::client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make up a password for one device, and print it. It cannot be shown again
    Add { address: Address, name: String },
    /// Print when each was made, and its name
    List { address: Address },
    /// Revoke one, and end the account's open sessions
    Revoke { address: Address, name: String },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Add { address, name } => {
                let path = ["users", address.as_str(), "app-passwords"];
                let new = NewAppPassword { name };
                let made = client.change(Method::POST, &path, &new).await?;
                let MadeAppPassword { password } = made.json().await?;
                say(password);
            }
            Self::List { address } => {
                let path = ["users", address.as_str(), "app-passwords"];
                let AppPasswords { app_passwords } = client.read(&path, &()).await?;
                for it in app_passwords {
                    let created =
                        jiff::Timestamp::from_second(it.created_unix_seconds.try_into()?)?;
                    say(format_args!("{created}  {}", it.name));
                }
            }
            Self::Revoke { address, name } => {
                let path = ["users", address.as_str(), "app-passwords", &name];
                client.change(Method::DELETE, &path, &()).await?;
                say(format_args!("revoked {name} of {address}"));
            }
        }
        Ok(())
    }
}
