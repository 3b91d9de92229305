//! Overload that is spread over many databases makes no long queue for any one of them.

use std::sync::Arc;
use std::time::Duration;

use super::{Figures, judge};
use crate::cluster::user_address;
use crate::pressure::people::{DeliveryPercent, People};
use crate::pressure::target::{self, Target};

const USERS: usize = 6000;
/// Enough to keep the cluster busy, and too few to be refused.
const FEW_SENDERS: u64 = 128;
/// The senders connect in this time, and the logs and caches fill.
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// The length of the control and of the case
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Each offers its next message as soon as it has an answer
    #[arg(long, default_value_t = 3000)]
    senders: u64,
    /// The control has 6
    #[arg(long, default_value_t = 240)]
    databases: u32,
    #[command(flatten)]
    target: target::Options,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let (control, keeps_rate) = overload(&options, 6).await?;
    let (case, keeps_rate_too) = overload(&options, options.databases).await?;
    Ok(judge("p99", [control.p99_ms, case.p99_ms], ..=2.0) && keeps_rate && keeps_rate_too)
}

/// Also gives whether the senders got nearly as much saved as a few would.
async fn overload(options: &Options, databases: u32) -> anyhow::Result<(Figures, bool)> {
    let dev = format!("--databases {databases}");
    let target = Arc::new(Target::start_with(&options.target, USERS, &dev).await?);
    let addresses = (0..USERS).map(user_address).collect();
    let people = People::gather(&target, addresses, DeliveryPercent(100), 0).await?;
    let length = Duration::from_secs(options.seconds);
    let measure = async |senders| {
        let began = tokio::time::Instant::now() + WARM_UP;
        let mut samples = people.closed_loop(senders, WARM_UP + length).await?;
        samples.retain(|it| (began..began + length).contains(&it.ended));
        let label = format!("{databases} databases, {senders} senders");
        anyhow::Ok(Figures::print(&label, &samples, length))
    };
    let capacity = measure(FEW_SENDERS).await?;
    let figures = measure(options.senders).await?;
    people.audit().await?;
    let keeps_rate = judge("saved", [capacity.a_second, figures.a_second], 0.9..);
    Ok((figures, keeps_rate))
}
