//! What the operator says about the source's `pop3_deleted_flag`, to a pass or with `candor user pop3`.

use anyhow::Context;
use candor_mail::Address;
use candor_process::say;
use candor_transfer::Withheld;

use super::remote;
use crate::cli::client::Client;
use crate::cli::words::count;

#[derive(clap::Args)]
#[group(id = "pop3_statement", multiple = false)]
pub struct Pop3Statement {
    /// The source's POP3 hid the messages with this keyword, as Dovecot's pop3_deleted_flag does
    #[arg(long, value_name = "KEYWORD", value_parser = parse_keyword)]
    pop3_deleted_flag: Option<String>,
    /// The source's POP3 hid no message, or the source had no POP3
    #[arg(long)]
    pop3_hid_nothing: bool,
}

#[derive(clap::Args)]
pub struct DecidePop3 {
    address: Address,
    #[command(flatten)]
    statement: Pop3Statement,
}

fn parse_keyword(text: &str) -> Result<String, &'static str> {
    match text.is_empty() || text.starts_with('\\') || text.contains(char::is_whitespace) {
        true => Err("give one IMAP keyword, such as $POP3Deleted, in single quotes"),
        false => Ok(text.into()),
    }
}

impl Pop3Statement {
    pub fn withheld(&self) -> Option<Withheld> {
        let by_keyword = self.pop3_deleted_flag.clone().map(Withheld::WithKeyword);
        by_keyword.or(self.pop3_hid_nothing.then_some(Withheld::Nothing))
    }
}

impl DecidePop3 {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let withheld = (self.statement.withheld())
            .context("give --pop3-deleted-flag or --pop3-hid-nothing")?;
        let account = remote::account(client, 0, self.address);
        let messages = account.withhold(&withheld).await?.messages;
        say(format_args!(
            "POP3 leaves out {}",
            count(messages as u64, "message")
        ));
        Ok(())
    }
}
