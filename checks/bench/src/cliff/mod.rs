//! Days on which service once fell far more than the fault or the load called for.
//!
//! Each runs its control in the same run and judges the ratio, so a busy machine can run it too.

mod crowds;
mod many_databases;
mod newsletter;
mod starved_node;
mod waiting_databases;

use std::ops::RangeBounds;
use std::time::Duration;

use crate::load::Latencies;
use crate::pressure::people::{Outcome, Sample};

#[derive(clap::Subcommand)]
pub enum Cliff {
    /// Two of eight nodes are dead. The databases that they do not share should get their mail
    WaitingDatabases(waiting_databases::Options),
    /// Far too many senders. Saved mail should wait no longer with 240 databases than with 6
    ManyDatabases(many_databases::Options),
    /// A newsletter with many recipients a message should delay other users no more than with one
    Newsletter(newsletter::Options),
    /// Two disks lose many pages, and I/Os are scarce. Their repair should hardly delay other mail
    Storm(crate::storm::Options),
    /// One of four nodes is dead, and one is short of processor time. Its clients should delay no others
    StarvedNode(starved_node::Options),
    /// 12,000 clients reconnect to one node. That should delay no others, and get no node suspected
    Reconnect(crowds::ReconnectOptions),
    /// 100 users search, sync, flag and expunge all their mail at once. That should delay no others
    LargeCommands(crowds::CommandOptions),
}

/// Returns whether the aim was met. A wrong answer is an error.
pub async fn run(cliff: Cliff) -> anyhow::Result<bool> {
    let is_met = match cliff {
        Cliff::WaitingDatabases(options) => waiting_databases::run(options).await?,
        Cliff::ManyDatabases(options) => many_databases::run(options).await?,
        Cliff::Newsletter(options) => newsletter::run(options).await?,
        // It reports wrong answers itself.
        Cliff::Storm(options) => return crate::storm::run(options).await,
        Cliff::StarvedNode(options) => starved_node::run(options).await?,
        Cliff::Reconnect(options) => crowds::reconnect(options).await?,
        Cliff::LargeCommands(options) => crowds::large_commands(options).await?,
    };
    println!("every answer was right");
    Ok(is_met)
}

/// Prints how a figure compares with the control's, and returns whether that is within the aim.
fn judge(
    figure: &str,
    [control, case]: [f64; 2],
    aim: impl RangeBounds<f64> + std::fmt::Debug,
) -> bool {
    let is_met = aim.contains(&(case / control));
    let verdict = if is_met { "ok" } else { "FAIL" };
    println!(
        "{figure}: {:.2} times the control's, aim {aim:?}: {verdict}",
        case / control
    );
    is_met
}

/// Of the operations that succeeded.
struct Figures {
    a_second: f64,
    p99_ms: f64,
    failed: usize,
}

impl Figures {
    fn print(label: &str, samples: &[Sample], length: Duration) -> Self {
        let good = samples.iter().filter(|it| it.outcome == Outcome::Good);
        let waits = Latencies::new(good.map(|it| it.ended - it.intended));
        let figures = Self {
            a_second: waits.count() as f64 / length.as_secs_f64(),
            p99_ms: waits.quantile(0.99),
            failed: samples.len() - waits.count(),
        };
        println!(
            "{label:28} {:6.0} good a second, {} not; ms p50 {:.1}, p90 {:.1}, p99 {:.1}, most {:.1}",
            figures.a_second,
            figures.failed,
            waits.quantile(0.5),
            waits.quantile(0.9),
            figures.p99_ms,
            waits.quantile(1.0),
        );
        figures
    }
}
