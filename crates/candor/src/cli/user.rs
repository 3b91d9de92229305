//! `candor user`.

use std::io::{self, IsTerminal};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use candor_admin_api::names::rename::NewName;
use candor_admin_api::transfer::SpecialUses;
use candor_admin_api::users::{NewPassword, NewQuota, NewUser, User};
use candor_login::EXTERNAL;
use candor_mail::Address;
use candor_process::say;
use reqwest::Method;

use super::client::Client;
use super::import::Import;
use super::migrate::{DecidePop3, Export, Hidden, Salvage, ShowOrSetNamespace, Unhide};
use super::stolen_account;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an account
    Add {
        address: Address,
        #[command(flatten)]
        password: Password,
        /// The most mail that it may hold, such as 500MB or 2GiB
        #[arg(long, value_name = "SIZE", default_value = "none", value_parser = parse_quota)]
        quota: Quota,
    },
    /// Create the accounts of a Dovecot passwd-file, with their password hashes and quotas
    Import(Import),
    /// Write an account's mail as a Maildir, which Dovecot serves with the same UIDs
    Export(Export),
    /// Export all that can be verified of a quarantined mailbox, and list what cannot
    Salvage(Salvage),
    /// List the mail that a migration has hidden, because its source no longer had it
    Hidden(Hidden),
    /// Put back the mail that a migration has hidden
    Unhide(Unhide),
    /// Show or change the prefix and the separator with which apps see an account's folders
    Namespace(ShowOrSetNamespace),
    /// Say which migrated mail the source's POP3 had hidden, so that POP3 serves the account
    Pop3(DecidePop3),
    /// Say what a folder is for, in place of what it was for so far
    SpecialUse {
        address: Address,
        folder: String,
        #[arg(value_name = "USE", required = true)]
        #[arg(value_parser = ["archive", "drafts", "junk", "sent", "trash", "none"])]
        uses: Vec<String>,
    },
    /// Show or replace the folders that accounts get when they are created
    DefaultFolders(super::default_folders::Options),
    /// Print every address, one a line
    List(super::user_list::Options),
    /// Print the addresses that contain some text, one a line
    Find {
        /// Its case does not matter
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        text: String,
        #[command(flatten)]
        options: super::user_list::Options,
    },
    /// Print a line of JSON with each account's messages, bytes and quota, for billing
    Usage(super::user_usage::Options),
    /// Show an account's deliveries, logins, deletions and other events, from all nodes
    History {
        address: Address,
        #[command(flatten)]
        options: super::history::Options,
    },
    /// Show an account's database, usage and quota
    Show {
        address: Address,
        /// Print the admin API's answer
        #[arg(long)]
        json: bool,
    },
    /// Change a password, and end the account's open sessions
    Passwd {
        address: Address,
        #[command(flatten)]
        password: Password,
    },
    /// Change a quota. Mail that is already there stays
    Quota {
        address: Address,
        /// Such as 500MB or 2GiB, or `none`
        #[arg(value_name = "SIZE", value_parser = parse_quota)]
        quota: Quota,
    },
    /// Refuse an account's logins, and end its open sessions. It still takes mail, but its script does not run
    Suspend { address: Address },
    /// Let a suspended account log in again
    Resume { address: Address },
    /// List an account's open IMAP, POP3 and ManageSieve sessions, on all nodes
    Sessions {
        address: Address,
        /// Print a line of JSON for each
        #[arg(long)]
        json: bool,
    },
    /// End an account's sessions, on all nodes. Whoever knows its password can log in again
    Kick { address: Address },
    /// Show an account's Sieve script, or switch it off
    #[command(subcommand)]
    Script(stolen_account::Script),
    /// Passwords for single devices, beside the account's own
    #[command(subcommand)]
    AppPassword(super::app_password::Command),
    /// From the archive, put back the messages that an account had then and has no longer
    #[command(
        after_help = "They get new UIDs, in their old order. Nothing else changes, except that a deleted \
    folder or account is made again. It can safely be run twice."
    )]
    Restore {
        address: Address,
        /// Such as 2027-01-05T09:30:00Z
        #[arg(long, value_name = "TIME", value_parser = candor_operations::user_restore::parse_time)]
        at: candor_archive::UnixMs,
        /// The address was deleted and added again since, but for the same person
        // Restores across a deletion of the account. Off, since the address may have a new owner,
        // who would get the former one's mail. Give it once you know that it is one person. Nothing
        // was measured: journal/bugs/user-restore-opened-mail-to-the-wrong-person.md.
        #[arg(long)]
        same_owner: bool,
    },
    /// Give an account another name to log in with. Mail for the old one still reaches it
    #[command(
        after_help = "Its open sessions end. Its mail, UIDs and passwords stay. It can safely be run twice."
    )]
    Rename { address: Address, to: Address },
    /// Delete an account and all its mail. Only `user restore` brings them back, from an archive
    Delete { address: Address },
}

#[derive(clap::Args)]
pub struct Password {
    /// Without this, it is asked for, or read from standard input
    #[arg(long)]
    password: Option<String>,
    /// Instead, a hash as Dovecot stores it, such as '{SHA512-CRYPT}$6$...'
    #[arg(long, conflicts_with = "password")]
    hash: Option<String>,
    /// Instead, no password here: LDAP or an OAuth token lets the user in
    #[arg(long, conflicts_with_all = ["password", "hash"])]
    external: bool,
}

#[derive(Clone, Copy)]
pub struct Quota(pub Option<u64>);

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Add {
                address,
                password,
                quota,
            } => {
                let NewPassword {
                    password,
                    password_hash,
                } = password.obtain()?;
                let user = NewUser {
                    address,
                    password,
                    password_hash,
                    quota_bytes: quota.0,
                };
                client.change(Method::POST, &["users"], &user).await?;
                say(format_args!("added {}", user.address));
            }
            Self::Import(import) => import.run(client).await?,
            Self::Salvage(salvage) => salvage.run(client).await?,
            Self::Export(export) => export.run(client).await?,
            Self::Hidden(hidden) => hidden.run(client).await?,
            Self::Unhide(unhide) => unhide.run(client).await?,
            Self::Namespace(namespace) => namespace.run(client).await?,
            Self::Pop3(pop3) => pop3.run(client).await?,
            Self::SpecialUse {
                address,
                folder,
                mut uses,
            } => {
                let path = ["users", address.as_str(), "special-use"];
                let done = format!("{folder} of {address} is for: {}", uses.join(", "));
                uses.retain(|it| it != "none");
                (client.change(Method::PUT, &path, &SpecialUses { folder, uses })).await?;
                say(done);
            }
            Self::DefaultFolders(options) => options.run(client).await?,
            Self::List(options) => options.run(client, None).await?,
            Self::Find { text, options } => options.run(client, Some(text)).await?,
            Self::Usage(options) => options.run(client).await?,
            Self::History { address, options } => options.run(client, Some(&address)).await?,
            Self::Show { address, json } => show(client, &address, json).await?,
            Self::Passwd { address, password } => {
                let path = ["users", address.as_str(), "password"];
                let password = password.obtain()?;
                (client.change(Method::PUT, &path, &password)).await?;
                say(format_args!("changed the password of {address}"));
                stolen_account::mention_active_script(client, &address).await;
            }
            Self::Quota { address, quota } => {
                let path = ["users", address.as_str(), "quota"];
                let quota_bytes = quota.0;
                (client.change(Method::PUT, &path, &NewQuota { quota_bytes })).await?;
                say(format_args!("the quota of {address} is {}", size(quota.0)));
            }
            Self::Suspend { address } => {
                let path = ["users", address.as_str(), "suspend"];
                client.change(Method::POST, &path, &()).await?;
                say(format_args!("suspended {address}"));
                stolen_account::mention_active_script(client, &address).await;
            }
            Self::Resume { address } => {
                let path = ["users", address.as_str(), "resume"];
                client.change(Method::POST, &path, &()).await?;
                say(format_args!("resumed {address}"));
                stolen_account::mention_active_script(client, &address).await;
            }
            Self::Sessions { address, json } => {
                stolen_account::list_sessions(client, &address, json).await?
            }
            Self::Kick { address } => stolen_account::kick(client, &address).await?,
            Self::Script(command) => command.run(client).await?,
            Self::AppPassword(command) => command.run(client).await?,
            Self::Restore {
                address,
                at,
                same_owner,
            } => super::restore::user(client, &address, at, same_owner).await?,
            Self::Rename { address, to } => {
                let (path, new) = (["users", address.as_str(), "rename"], NewName { to });
                client.change(Method::POST, &path, &new).await?;
                say(format_args!("renamed {address} to {}", new.to));
            }
            Self::Delete { address } => {
                let path = ["users", address.as_str()];
                client.change(Method::DELETE, &path, &()).await?;
                say(format_args!("deleted {address}"));
            }
        }
        Ok(())
    }
}

async fn show(client: &Client, address: &Address, json: bool) -> anyhow::Result<()> {
    let user: User = client.read(&["users", address.as_str()], &()).await?;
    let (address, database) = (&user.address, user.database);
    let first =
        (user.first_address.as_ref()).map_or(String::new(), |it| format!("\nat first  {it}"));
    match (user.messages, user.bytes) {
        _ if json => say(serde_json::to_string_pretty(&user)?),
        (Some(messages), Some(bytes)) => say(format_args!(
            "address   {address}{first}\ndatabase  {database}\nmessages  {messages}\n\
             size      {}\nquota     {}{}{}",
            ByteSize(bytes),
            size(user.quota_bytes),
            if user.suspended == Some(true) {
                "\nlogins    suspended"
            } else {
                ""
            },
            if user.is_script_restrained {
                "\nscript    active, but drops and sends nothing: see `candor user script show`"
            } else if user.has_active_script == Some(true) {
                "\nscript    active"
            } else {
                ""
            }
        )),
        _ => bail!("{address} belongs in database {database}, which does not answer just now"),
    }
    Ok(())
}

impl Password {
    fn obtain(self) -> anyhow::Result<NewPassword> {
        let hash = self.hash.or(self.external.then(|| EXTERNAL.into()));
        let password = match (self.password, &hash) {
            (None, None) => Some(ask_for_password()?),
            (password, _) => password,
        };
        Ok(NewPassword {
            password,
            password_hash: hash,
        })
    }
}

fn ask_for_password() -> anyhow::Result<String> {
    if !io::stdin().is_terminal() {
        let line = candor_text::read_first_line(io::stdin().lock());
        return (line.context("cannot read the password from standard input")?)
            .context("give --password, or a line on standard input");
    }
    let password = rpassword::prompt_password("Password: ")?;
    if password != rpassword::prompt_password("Again: ")? {
        bail!("the passwords differ");
    }
    Ok(password)
}

pub fn parse_quota(text: &str) -> Result<Quota, &'static str> {
    match text.parse() {
        Ok(ByteSize(bytes)) => Ok(Quota(Some(bytes))),
        Err(_) if text == "none" => Ok(Quota(None)),
        Err(_) => Err("expected a size such as 500MB or 2GiB, or `none`"),
    }
}

fn size(bytes: Option<u64>) -> String {
    bytes.map_or("none".into(), |bytes| ByteSize(bytes).to_string())
}
