//! The command line.

mod alias;
mod app_password;
pub mod archive;
mod certify;
pub mod client;
pub mod cold;
mod consent;
mod coordinator;
mod database;
mod default_folders;
mod disk_orders;
mod doctor;
mod domain;
mod doubt;
mod expiry;
mod fault;
mod fleet;
mod grow;
mod history;
mod hold;
mod import;
mod incidents;
mod init;
mod listeners;
mod members;
mod message;
pub mod migrate;
mod moves;
mod node;
mod put_back;
mod quarantine;
mod removal;
pub mod restore;
mod restore_plan;
mod restored_growth;
mod restored_level;
mod sites;
pub mod status;
mod stolen_account;
mod token;
pub mod upgrade;
mod user;
mod user_list;
mod user_usage;
pub mod verify;
mod watching;
pub mod words;

use std::path::PathBuf;

use candor_admin_api::incidents::DEFAULT_LIMIT;
use candor_admin_api::status::DatabaseStatus;
use candor_admin_api::switchover::Switchover;
use candor_host::MAX_INCIDENTS;
use candor_process::say;
use candor_replica::NodeId;
use candor_server as server;
use clap::builder::RangedU64ValueParser;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use clap_complete::Shell;
use reqwest::Method;

use crate::dev;
use crate::drill;
use client::Target;

/// A replicated mail store that stays correct when disks lie
#[derive(Parser)]
#[command(
    name = "candor",
    version = crate::VERSION,
    after_help = "Start with `candor drill` or `candor dev`.\n\n\
                  Exit codes: 0 done, 1 failed, 2 bad usage, 3 `verify` found damage that remains.\n\
                  CANDOR_LOG sets what a node logs, for example to `debug`."
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// On a terminal, do not ask before anything is destroyed
    #[arg(long, short, global = true, display_order = 900)]
    yes: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine, to try it or to test against it
    Dev(dev::Options),
    /// Watch disks lie and mail survive, in a throwaway cluster. Takes about a minute
    Drill(drill::Options),
    /// Write the configuration and certificates for each host of a new cluster
    Init(init::Options),
    /// Issue or renew a node's certificate
    Certify(certify::Options),
    /// Check this host: its kernel and disks, and a node's config, etcd and peers
    Doctor(doctor::Options),
    /// Run one node, or manage the nodes
    #[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
    Node {
        /// A file that `candor init` wrote
        #[arg(long, value_name = "FILE", required = true)]
        config: Option<PathBuf>,
        /// Only check the config and the files that it names
        #[arg(long)]
        check: bool,
        #[command(subcommand)]
        command: Option<node::Command>,
    },
    /// Say whether mail flows and is safe, and show what is wrong
    Status(status::Options),
    /// Show each node's rack and load, and the copies that are moving
    Fleet {
        /// Print the admin API's answer instead of a table
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Even out the copies and the actives over the nodes, while mail flows
    Rebalance(fleet::Order),
    /// Go on without a lost site, or use it again
    Site {
        #[command(subcommand)]
        command: sites::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Show where an upgrade stands, or finish it
    Upgrade {
        #[command(subcommand)]
        command: Option<upgrade::Command>,
        #[command(flatten)]
        target: Target,
    },
    /// List the faults that the disks were caught in, and how each was repaired
    #[command(after_help = incidents::KINDS)]
    Incidents {
        /// How many, from the newest back
        #[arg(long, value_name = "N", default_value_t = DEFAULT_LIMIT)]
        #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_INCIDENTS as u64))]
        limit: usize,
        /// Print the admin API's answer instead of a table
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Read every page of every copy from its disk, and repair what is bad
    #[command(after_help = verify::EXIT_CODES)]
    Verify {
        /// The databases' numbers [default: all]
        #[arg(value_name = "DATABASE")]
        databases: Vec<u32>,
        /// Print the results as JSON, at the end
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Flush or verify the archive
    Archive {
        #[command(subcommand)]
        command: archive::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Show, hasten or verify the cooling of old mail into object stores
    Cold {
        #[command(subcommand)]
        command: cold::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Make a new cluster from an archive, as it is or as it was at some time
    Restore(restore::Options),
    /// Make a node's disk lie. Only for a node that was started with faulty disks
    Fault(fault::Options),
    /// Tell the cluster about its coordinator
    Coordinator {
        #[command(subcommand)]
        command: coordinator::Command,
    },
    /// Manage databases
    Database {
        #[command(subcommand)]
        command: database::Command,
        #[command(flatten)]
        target: Target,
    },
    /// List, add or retire the nodes' disks
    Disk {
        #[command(subcommand)]
        command: disk_orders::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Manage accounts
    User {
        #[command(subcommand)]
        command: user::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Show a domain's totals, or set its limits
    Domain {
        #[command(subcommand)]
        command: domain::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Manage the further addresses of accounts
    Alias {
        #[command(subcommand)]
        command: alias::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Place or release a legal hold, or export the deleted mail that it has kept
    Hold {
        #[command(subcommand)]
        command: hold::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Find a message in all accounts, withdraw it from them, or put it back
    Message {
        #[command(subcommand)]
        command: message::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Show or set how long mail stays in Trash and Junk
    Expiry {
        #[command(subcommand)]
        command: Option<expiry::Command>,
        #[command(flatten)]
        target: Target,
    },
    /// Show what operators did to the cluster, and the failed logins that name no account
    History {
        #[command(flatten)]
        options: history::Options,
        #[command(flatten)]
        target: Target,
    },
    /// Make, list or revoke tokens with a role
    Token {
        #[command(subcommand)]
        command: token::Command,
        #[command(flatten)]
        target: Target,
    },
    /// Copy accounts in from an IMAP server or a Maildir, keeping their UIDs
    Migrate(migrate::Options),
    /// Make another copy of a database the active one. Clients see only a pause
    Switchover {
        /// The database's number
        database: u32,
        /// The node that takes over, and is preferred from then on [default: one with a healthy passive]
        #[arg(long, value_name = "NODE")]
        to: Option<u32>,
        #[command(flatten)]
        target: Target,
    },
    /// Print the script with which a shell completes these commands
    Completions { shell: Shell },
}

impl Arguments {
    /// Exits on bad usage, and fails if the operator thinks better of it.
    pub fn read() -> anyhow::Result<Self> {
        let matches = Self::command().get_matches();
        let arguments = Self::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
        if !arguments.yes {
            consent::ask(&matches)?;
        }
        Ok(arguments)
    }

    pub fn run(self) -> anyhow::Result<()> {
        // What these write holds mail, hashes or addresses.
        if let Command::Node { command: None, .. } | Command::Dev(_) | Command::Restore(_) =
            self.command
        {
            candor_process::files::create_privately();
        }
        let mut builder = match self.command {
            Command::Node {
                config: Some(config),
                check: false,
                command: None,
            } => return server::run(&config),
            Command::Drill(_) | Command::Migrate(_) => tokio::runtime::Builder::new_multi_thread(),
            _ => tokio::runtime::Builder::new_current_thread(),
        };
        let runtime = builder.enable_all().build()?;
        let outcome = runtime.block_on(self.command.run());
        // All that was acknowledged is on disk, so there is nothing to wait for.
        runtime.shutdown_background();
        outcome
    }
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Dev(options) => dev::run(options).await,
            Self::Drill(options) => drill::run(options).await,
            Self::Init(options) => init::run(options).await,
            Self::Certify(options) => certify::run(options),
            Self::Node {
                command: Some(command),
                ..
            } => command.run().await,
            Self::Node { config, .. } => doctor::check_config(&config.unwrap_or_default()),
            Self::Doctor(options) => doctor::run(options).await,
            Self::Completions { shell } => print_completions(shell),
            Self::Status(options) => status::run(options).await,
            Self::Disk { command, target } => command.run(&target.client()?).await,
            Self::Fleet { json, target } => fleet::show(&target.client()?, json).await,
            Self::Upgrade { command, target } => upgrade::run(&target.client()?, command).await,
            Self::Site { command, target } => command.run(&target.client()?).await,
            Self::Rebalance(order) => order.rebalance().await,
            Self::Incidents {
                limit,
                json,
                target,
            } => incidents::run(&target.client()?, limit, json).await,
            Self::Verify {
                databases,
                json,
                target,
            } => verify::run(&target.client()?, &databases, json).await,
            Self::Cold { command, target } => command.run(&target.client()?).await,
            Self::Archive { command, target } => command.run(&target).await,
            Self::Restore(options) => restore::run(options).await,
            Self::Coordinator { command } => command.run().await,
            Self::Fault(options) => fault::run(options).await,
            Self::Database { command, target } => command.run(&target.client()?).await,
            Self::User { command, target } => command.run(&target.client()?).await,
            Self::Domain { command, target } => command.run(&target.client()?).await,
            Self::Alias { command, target } => command.run(&target.client()?).await,
            Self::Hold { command, target } => command.run(&target.client()?).await,
            Self::Message { command, target } => command.run(&target.client()?).await,
            Self::Expiry { command, target } => expiry::run(&target.client()?, command).await,
            Self::History { options, target } => options.run(&target.client()?, None).await,
            Self::Token { command, target } => command.run(&target.operators_client(None)?).await,
            Self::Migrate(options) => migrate::run(options).await,
            Self::Switchover {
                database,
                to,
                target,
            } => switchover(&target, database, to.map(NodeId)).await,
        }
    }
}

fn print_completions(shell: Shell) -> anyhow::Result<()> {
    // The library panics if its reader goes away.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "candor", &mut script);
    say(String::from_utf8(script)?.trim_end());
    Ok(())
}

async fn switchover(target: &Target, database: u32, to: Option<NodeId>) -> anyhow::Result<()> {
    let path = ["databases", &database.to_string(), "switchover"];
    let client = target.client()?;
    let answer = (client.change(Method::POST, &path, &Switchover { to })).await?;
    let DatabaseStatus { active, epoch, .. } = answer.json().await?;
    match active {
        Some(node) => say(format_args!(
            "database {database} is online on node {node}, in epoch {epoch}"
        )),
        None => say(format_args!(
            "database {database} has moved, and is already moving on. An active does not stay in a far site or on a sick node"
        )),
    }
    Ok(())
}
