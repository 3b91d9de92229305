//! `candor user namespace`.

use candor_admin_api::status::ClusterStatus;
use candor_mail::{Address, BadNamespace, Namespace};
use candor_process::say;

use super::remote;
use crate::cli::client::Client;

#[derive(clap::Args)]
pub struct NamespaceOptions {
    /// What apps see between the levels of a folder's name, as `separator` in Dovecot
    #[arg(long, value_name = "CHAR")]
    pub separator: Option<char>,
    /// What they see before each name but INBOX, such as `INBOX.` [default: nothing]
    #[arg(long, requires = "separator")]
    prefix: Option<String>,
}

#[derive(clap::Args)]
#[command(
    after_help = "A change ends the account's sessions. Its apps may take every folder for a \
    new one, and its Sieve scripts must use the new names."
)]
pub struct ShowOrSetNamespace {
    address: Address,
    #[command(flatten)]
    options: NamespaceOptions,
}

impl NamespaceOptions {
    pub fn namespace(&self) -> Result<Option<Namespace>, BadNamespace> {
        let prefix = self.prefix.as_deref().unwrap_or_default();
        (self.separator.map(|it| Namespace::new(prefix, it))).transpose()
    }
}

impl ShowOrSetNamespace {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let _: ClusterStatus = client.read(&["status"], &()).await?;
        let account = remote::account(client, 0, self.address);
        if let Some(namespace) = self.options.namespace()? {
            account.set_namespace(namespace).await?;
        }
        say(account.namespace().await?);
        Ok(())
    }
}
