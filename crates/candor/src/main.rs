//! The `candor` binary: a node, a whole cluster on one machine, and the operator's commands.

mod cli;
mod dev;
mod drill;
#[cfg(feature = "sabotage")]
mod sabotage;

use std::process::ExitCode;

use candor_process as process;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VERSION: &str = concat!(
    env!("CARGO_PKG_VERSION"),
    " (commit ",
    env!("BUILT_FROM_COMMIT"),
    ")"
);

/// The highest format level. The tests' stand-in for an earlier release has a lower one.
const LEVEL: u64 = candor_mail::LEVEL - cfg!(feature = "previous-level") as u64;

fn run() -> anyhow::Result<()> {
    let (version, level) = (VERSION.to_owned(), LEVEL);
    candor_cluster::Build { version, level }.declare();
    #[cfg(feature = "sabotage")]
    sabotage::switch_on()?;
    cli::Arguments::read()?.run()
}

fn main() -> ExitCode {
    process::abort_on_panic(candor_protocol::is_panic_contained);
    let code = match run().map_err(anyhow::Error::downcast) {
        Ok(()) => ExitCode::SUCCESS,
        Err(Ok(cli::status::CheckFailed(code))) => ExitCode::from(code),
        Err(Err(error)) => {
            process::complain(format_args!("candor: {error:#}"));
            let is_damage = error.is::<cli::verify::DamageRemains>()
                || error.is::<cli::archive::ArchiveDamaged>()
                || error.is::<cli::cold::ColdMailLost>()
                || error.is::<cli::restore::PartlyRestored>()
                || error.is::<cli::migrate::PartlySalvaged>();
            match is_damage {
                true => ExitCode::from(3),
                false => ExitCode::FAILURE,
            }
        }
    };
    process::drain_output();
    code
}
