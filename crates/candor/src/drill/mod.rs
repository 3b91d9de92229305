//! `candor drill`: makes the disks of a throwaway cluster lie, and shows what becomes of the mail.

mod acts;
mod clients;
mod stage;
mod tally;

use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpListener};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use candor_config::{ArchiveOptions, COPIES, Listen};
use candor_process::{StopSignals, random_bytes, say};
use indicatif::{HumanBytes, ProgressBar};

use crate::cli::verify;
use crate::cli::words::count;
use crate::dev::{self, Ending, Manifest};
use acts::ACTS;
use clients::{Clients, USERS};
use stage::Stage;

const DATABASES: u32 = 3;
const CACHE_MIB: u64 = 4;
const FIRST_MESSAGES_A_USER: u32 = 25;
const PORTS: u16 = COPIES as u16 * (Listen::PORTS + 1) + 1;
/// At a terminal, somebody is reading along.
const TIME_TO_READ: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
#[command(
    after_help = "Needs about 2 GB in the temporary folder (TMPDIR) while it runs.\n\
    Fails if any answer was wrong, any page stayed bad, or a fault took no effect."
)]
pub struct Options {
    /// Use the 13 ports from here up [default: any that are free]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Leave the cluster's folder behind, with its logs and its record of faults
    #[arg(long)]
    keep: bool,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    // Before there is anything to clean up.
    let signals = StopSignals::catch()?;
    let base_port = options.base_port.map_or_else(find_free_ports, Ok)?;
    let mut folder = tempfile::TempDir::with_prefix("candor-drill-")
        .context("cannot make a temporary folder")?;
    folder.disable_cleanup(options.keep);
    say(format_args!(
        "A disk lies when it says that it has stored something, and has not.\n\
         This drill makes disks lie under a real cluster, while clients check every byte.\n\n\
         Starting {COPIES} nodes in {}.\n\
         Each has a copy of all {DATABASES} databases, kept in pages of {} KiB. Its cache has only {CACHE_MIB} MiB,\n\
         so reads reach the disk, and it scrubs for unread damage more often than usual.",
        folder.path().display(),
        candor_store::PAGE_BYTES >> 10,
    ));
    let cluster = dev::Options {
        disks: None,
        racks: None,
        sites: None,
        fleet: Default::default(),
        dir: folder.path().to_owned(),
        nodes: None,
        databases: Some(DATABASES),
        base_port,
        users: Some(USERS),
        password: hex::encode(random_bytes::<12>()),
        cache_mib: CACHE_MIB,
        etcd: Vec::new(),
        etcd_paths: Default::default(),
        tls: false,
        faulty_disks: true,
        return_space: false,
        cold: Default::default(),
        archive: ArchiveOptions {
            archive: Some(format!(
                "file://{}/archive",
                std::path::absolute(folder.path())?.display()
            )),
            archive_key: None,
        },
    };
    let ending = dev::run_during(&cluster, signals, async |nodes, _, manifest| {
        tokio::select! {
            biased;
            exit = nodes.next_exit() => bail!("{exit}:\n{}", exit.log_tail()),
            outcome = perform(manifest, &cluster.password) => outcome,
        }
    })
    .await;
    if options.keep {
        say(format_args!("Kept {}", folder.path().display()));
    }
    match ending? {
        Ending::Finished => Ok(()),
        Ending::Interrupted => bail!("the drill was interrupted"),
    }
}

async fn perform(manifest: &Manifest, password: &str) -> anyhow::Result<()> {
    let started = Instant::now();
    let stage = Stage::new(manifest).await?;
    let clients = Clients::new(manifest, password);
    let loading = clients.deliver(FIRST_MESSAGES_A_USER);
    let (messages, bytes) = step("delivering mail", loading).await?;
    stage.checkpoint().await?;
    say(format_args!(
        "\nDelivered {} ({}) to {USERS} users over LMTP.\n\
         From now on all {USERS} keep reading their mail over IMAP, through all nodes.",
        count(messages, "message"),
        HumanBytes(bytes),
    ));

    let (mut failures, mut caught, mut checked) = (Vec::new(), 0, 0);
    let acts = async {
        for (number, act) in (1..).zip(&ACTS) {
            say(format_args!(
                "\nAct {number} of {}: {}",
                ACTS.len(),
                act.title
            ));
            act.story
                .lines()
                .for_each(|line| say(format_args!("  {line}")));
            let_people_read().await;
            let tally = act.play(&stage, &clients).await?;
            say(format_args!("\n{tally}"));
            failures.extend(tally.failures().map(|it| format!("in act {number}, {it}")));
            caught += tally.caught();
            checked += tally.reading.checked;
            let_people_read().await;
        }
        anyhow::Ok(())
    };
    clients.while_browsing(acts).await?;

    say("\nFinale: all the mail once more, then every page of every copy (`candor verify`)");
    step(
        "reading all the mail",
        clients.read_since(&Default::default()),
    )
    .await?;
    let reading = clients.take_reading();
    checked += reading.checked;
    say(format_args!("clients: {reading}"));
    failures.extend(reading.failure().map(|it| format!("in the finale, {it}")));
    if let Err(error) = verify::run(&manifest.client()?, &[], false).await {
        failures.push(format!("in the finale, {error:#}"));
    }
    if !failures.is_empty() {
        bail!("the drill FAILED:\n  {}", failures.join("\n  "));
    }
    say(format_args!(
        "\nPASSED in {} s: {} caught and repaired. None of {} was lost,\n\
         and all {} were right, byte for byte.\n\
         To try faults of your own: `candor dev --faulty-disks`, then `candor fault --help`.",
        started.elapsed().as_secs(),
        count(caught, "bad page"),
        count(clients.delivered().total(), "message"),
        count(checked, "read"),
    ));
    Ok(())
}

/// Shows a spinner meanwhile, if there is a terminal.
async fn step<T>(what: &'static str, work: impl Future<Output = T>) -> T {
    let spinner = ProgressBar::new_spinner().with_message(what);
    spinner.enable_steady_tick(Duration::from_millis(100));
    let outcome = work.await;
    spinner.finish_and_clear();
    outcome
}

async fn let_people_read() {
    if std::io::stdout().is_terminal() {
        tokio::time::sleep(TIME_TO_READ).await;
    }
}

/// Below the ports that the system hands to outgoing connections, so that they stay free.
fn find_free_ports() -> anyhow::Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (0..100)
        .map(|_| 20_000 + u16::from_le_bytes(random_bytes()) % 12_000)
        .find(|&base| (base..base + PORTS).all(is_free))
        .context("found no free ports; name some with --base-port")
}
