//! `candor expiry`.

use candor_admin_api::expiry::NewExpiry;
use candor_mail::ExpiryRule;
use candor_process::say;
use reqwest::Method;

use super::client::Client;
use super::words::count;

/// No `m`, which could be minutes or months.
const UNIT_SECONDS: [(&str, u64); 3] = [("day", 24 * 3600), ("hour", 3600), ("second", 1)];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Expunge what has been in Trash or Junk for so long, in every account
    #[command(after_help = "Mail that is there when expiry is first turned on counts from then.")]
    Set {
        /// Such as 30d or 36h, or `never`
        #[arg(long, value_name = "PERIOD", value_parser = parse_period)]
        trash: Period,
        /// The same for Junk
        #[arg(long, value_name = "PERIOD", value_parser = parse_period)]
        junk: Period,
        /// Take a period of under a day
        // For trying expiry out. Off, since a slip of the unit would empty every Trash at once: journal/expiry.md.
        #[arg(long)]
        allow_short: bool,
    },
    /// Let nothing expire
    Off,
}

/// In seconds.
#[derive(Clone, Copy)]
pub struct Period(Option<u64>);

pub async fn run(client: &Client, command: Option<Command>) -> anyhow::Result<()> {
    let rule: ExpiryRule = match command {
        None => client.read(&["expiry"], &()).await?,
        Some(command) => {
            let (trash_seconds, junk_seconds, allow_short) = match command {
                Command::Set {
                    trash,
                    junk,
                    allow_short,
                } => (trash.0, junk.0, allow_short),
                Command::Off => (None, None, false),
            };
            let new = NewExpiry {
                trash_seconds,
                junk_seconds,
                allow_short,
            };
            client
                .change(Method::PUT, &["expiry"], &new)
                .await?
                .json()
                .await?
        }
    };
    for (folder, seconds) in [("Trash", rule.trash_seconds), ("Junk", rule.junk_seconds)] {
        match seconds.and_then(spell_period) {
            Some(period) => say(format_args!("{folder} expires after {period}")),
            None => say(format_args!("{folder} never expires")),
        }
    }
    Ok(())
}

fn parse_period(text: &str) -> Result<Period, &'static str> {
    let seconds = UNIT_SECONDS.iter().find_map(|(unit, seconds)| {
        text.strip_suffix(&unit[..1])?
            .parse::<u64>()
            .ok()?
            .checked_mul(*seconds)
    });
    match seconds.is_some() || text == "never" {
        true => Ok(Period(seconds)),
        false => Err("expected days, hours or seconds, such as 30d, or `never`"),
    }
}

fn spell_period(seconds: u64) -> Option<String> {
    let (unit, length) = UNIT_SECONDS
        .iter()
        .find(|it| seconds.is_multiple_of(it.1))?;
    Some(count(seconds / length, unit))
}
