//! `candor fault`.

use candor_admin_api::faults::{FaultAction, FaultLedger, FileName};
use candor_disk::{DatabaseId, Fault, Slowness};
use candor_process::say;
use candor_replica::NodeId;
use clap::ArgAction;
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use reqwest::Method;

use super::client::Target;
use super::words::{count, table};

#[derive(clap::Args)]
#[command(after_help = "Examples, against `candor dev --faulty-disks`:
  candor fault --node 2 rates drop=0.01 tear=0.01 --files pages
  candor fault --node 2 slow --stall-ms 1000 --stall-every-ms 5000
  candor fault --node 2 show
  candor fault --node 2 clear

Pages reach the disk at checkpoints, up to a minute after the mail. `candor verify` forces one.")]
pub struct Options {
    /// The node whose disk is meant
    #[arg(long, value_name = "N")]
    node: u32,
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the ledger: the faults injected, and what is wrong on the disk now
    Show {
        /// Name each damaged page or block
        #[arg(long)]
        list: bool,
        /// Print the admin API's answer instead of a table
        #[arg(long)]
        json: bool,
    },
    #[command(flatten)]
    Order(Order),
}

#[derive(clap::Subcommand)]
enum Order {
    /// Strike calls to the disk at random. Replaces the earlier rates
    Rates {
        /// Such as drop=0.01. The faults are those of `script`
        #[arg(required = true, value_name = "FAULT=CHANCE", value_parser = parse_rate)]
        rates: Vec<(Fault, f64)>,
        #[command(flatten)]
        scope: Scope,
    },
    /// Strike the next calls that touch one file, or one page
    Script {
        #[arg(value_parser = scripted_faults())]
        fault: Fault,
        #[command(flatten)]
        place: Place,
        /// Only a call that touches this page. All of that call is struck
        #[arg(long)]
        page: Option<u32>,
        /// How many calls
        #[arg(long, default_value_t = 1)]
        times: u64,
    },
    /// Make every read, write and sync slow. Replaces the earlier slowness
    Slow(SlowOptions),
    /// End all rates, scripts and slowness, and let held-back writes land. The damage stays
    Clear,
    /// From now on, writes read back fine but stay in the controller's cache
    StartCacheFault(Scope),
    /// Lose every write since start-cache-fault, all at once
    LoseCache,
    /// Flip one bit on the disk, now
    FlipBit {
        #[command(flatten)]
        place: Place,
        /// The byte's place in the file
        #[arg(long)]
        offset: u64,
    },
    /// Make every write fail for lack of space, or stop that
    Full {
        #[arg(value_name = "on|off", action = ArgAction::Set, hide_possible_values = true)]
        #[arg(value_parser = BoolishValueParser::new())]
        on: bool,
    },
    /// Empty the node's own page cache, so that its next reads reach the disk
    DropPageCache,
}

#[derive(clap::Args)]
#[group(required = true)]
struct SlowOptions {
    /// Add this much to each call
    #[arg(long, value_name = "MS")]
    delay_ms: Option<u64>,
    /// Add a random time to each call, up to this much
    #[arg(long, value_name = "MS")]
    random_delay_ms: Option<u64>,
    /// Let this many calls through each second, and queue the rest
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    ios_per_second: Option<u32>,
    /// Stop for this long, now and then again and again
    #[arg(long, value_name = "MS", requires = "stall_every_ms")]
    stall_ms: Option<u64>,
    /// From the start of one stall to the start of the next
    #[arg(long, value_name = "MS", requires = "stall_ms")]
    stall_every_ms: Option<u64>,
}

#[derive(clap::Args)]
struct Scope {
    /// Only these files [default: all]
    #[arg(long, value_name = "FILE,..", value_delimiter = ',')]
    files: Vec<FileName>,
    /// Only these databases [default: all]
    #[arg(long, value_name = "N,..", value_delimiter = ',')]
    databases: Vec<u32>,
}

#[derive(clap::Args)]
struct Place {
    /// The database's number
    #[arg(long, value_name = "N")]
    database: u32,
    /// Which of its files
    #[arg(long, default_value = "pages")]
    file: FileName,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let node = NodeId(options.node);
    let client = options.target.client()?.only(node).await?;
    match options.command {
        Command::Show { list, json } => {
            let query = [("list", u8::from(list))];
            let answer: serde_json::Value = client.read(&["faults"], &query).await?;
            match json {
                true => say(format_args!("{answer:#}")),
                false => say(render(&serde_json::from_value(answer)?)),
            }
        }
        Command::Order(order) => {
            let (action, outcome) = order.into_action();
            client.change(Method::POST, &["faults"], &action).await?;
            say(format_args!("node {node}: {outcome}"));
        }
    }
    Ok(())
}

impl Order {
    /// With what to say once it is done.
    fn into_action(self) -> (FaultAction, &'static str) {
        let ids = |numbers: Vec<u32>| numbers.into_iter().map(DatabaseId).collect();
        match self {
            Self::Rates { rates, scope } => (
                FaultAction::Rates {
                    rates: rates.into_iter().collect(),
                    files: scope.files,
                    databases: ids(scope.databases),
                },
                "the disk fails at these rates until `clear`",
            ),
            Self::Script {
                fault,
                place,
                page,
                times,
            } => (
                FaultAction::Script {
                    fault,
                    database: DatabaseId(place.database),
                    file: place.file,
                    page,
                    times,
                },
                "the fault waits for a call that it can strike",
            ),
            Self::Slow(options) => (
                FaultAction::Slow(Slowness {
                    delay_ms: options.delay_ms.unwrap_or(0),
                    random_delay_ms: options.random_delay_ms.unwrap_or(0),
                    ios_per_second: options.ios_per_second.unwrap_or(0),
                    stall_ms: options.stall_ms.unwrap_or(0),
                    stall_every_ms: options.stall_every_ms.unwrap_or(0),
                }),
                "the disk is slow until `clear`",
            ),
            Self::Clear => (
                FaultAction::Clear {},
                "rates, scripts and slowness have ended",
            ),
            Self::StartCacheFault(scope) => (
                FaultAction::StartCacheFault {
                    files: scope.files,
                    databases: ids(scope.databases),
                },
                "writes stay in the faulty cache until `lose-cache`",
            ),
            Self::LoseCache => (
                FaultAction::LoseCache {},
                "whatever the faulty cache held is lost",
            ),
            Self::FlipBit { place, offset } => (
                FaultAction::FlipBit {
                    database: DatabaseId(place.database),
                    file: place.file,
                    offset,
                },
                "the bit is flipped",
            ),
            Self::Full { on: true } => (FaultAction::Full { on: true }, "the disk is full"),
            Self::Full { on: false } => (FaultAction::Full { on: false }, "the disk has room"),
            Self::DropPageCache => (FaultAction::DropPageCache {}, "the page cache is empty"),
        }
    }
}

fn scripted_faults() -> impl TypedValueParser<Value = Fault> {
    let faults = Fault::ALL.into_iter().filter(|&it| it != Fault::LostCache);
    PossibleValuesParser::new(faults.map(Fault::name)).try_map(|name| name.parse::<Fault>())
}

fn parse_rate(text: &str) -> Result<(Fault, f64), String> {
    let (name, chance) = text
        .split_once('=')
        .ok_or("expected a rate like drop=0.01")?;
    let chance = chance.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    let fault = name.parse::<Fault>().map_err(|error| error.to_string())?;
    Ok((fault, chance.ok_or("a chance lies between 0 and 1")?))
}

fn render(ledger: &FaultLedger) -> String {
    let struck = ledger.injected.iter().filter(|(_, times)| **times > 0);
    let rows: Vec<_> = struck
        .map(|(fault, times)| {
            let effective = ledger.effective.get(fault).unwrap_or(&0);
            [fault.to_string(), times.to_string(), effective.to_string()]
        })
        .collect();
    let mut text = match rows.is_empty() {
        true => "No faults were injected since the node started.".to_owned(),
        false => table(["FAULT", "INJECTED", "TOOK EFFECT"], rows),
    };
    text += &format!(
        "\n\nWrong on the disk now: {} ({} in all files)\nHeld by a faulty cache: {}",
        count(ledger.damaged_pages, "page"),
        count(ledger.damaged_blocks, "block"),
        count(ledger.pages_at_stake, "page"),
    );
    if let Some(places) = ledger.damaged.as_ref().filter(|it| !it.is_empty()) {
        let rows = places.iter().map(|place| {
            let spot = match (place.page, place.offset) {
                (Some(page), _) => format!("page {page}"),
                (None, offset) => format!("byte {}", offset.unwrap_or(0)),
            };
            [place.database.to_string(), place.file.to_string(), spot]
        });
        text += &format!("\n\n{}", table(["DATABASE", "FILE", "PLACE"], rows));
    }
    text
}
