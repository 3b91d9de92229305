//! What can go wrong with one server.

use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use super::VICTIM;
use super::network::Conditions;
use super::servers::Servers;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// No fault
    Healthy,
    /// Its disk drops, misdirects or reorders 1% of its writes
    Lies,
    /// Its disk does 100 I/Os a second
    Iops,
    /// Its disk stalls for 0.4 s in every 5
    Stalls,
    /// What it sends to other servers takes 150 ms longer
    Delay,
    /// 5% of the packets that it sends to other servers are lost
    Loss,
    /// It runs for 10 ms in every 100
    Cpu,
    /// It stands still until the end
    Pause,
    /// Its active copies lose 40,000 pages at once
    Storm,
    /// It is killed
    Kill,
}

impl Fault {
    pub fn needs_injector(self) -> bool {
        matches!(self, Self::Lies | Self::Iops | Self::Stalls | Self::Storm)
    }

    /// Starts the fault now, and ends it at that time. A storm must have been brewed.
    pub async fn cause(self, servers: &mut Servers, until: Instant) -> anyhow::Result<()> {
        let (victim, admin) = (&mut servers.victim, servers.cluster.admin(VICTIM));
        match self {
            Self::Healthy => {}
            Self::Lies => {
                let each = 0.01 / 3.0;
                let rates = json!({"drop": each, "misdirect": each, "reorder": each});
                (admin.fault(json!({"action": "rates", "rates": rates}))).await?;
            }
            Self::Iops => (admin.fault(json!({"action": "slow", "ios_per_second": 100}))).await?,
            Self::Stalls => {
                let order = json!({"action": "slow", "stall_ms": 400, "stall_every_ms": 5000});
                admin.fault(order).await?;
            }
            Self::Storm => admin.fault(json!({"action": "lose-cache"})).await?,
            Self::Delay => victim.host.conditions.lock().extra_delay = Duration::from_millis(150),
            Self::Loss => victim.host.conditions.lock().lost_share = 0.05,
            Self::Cpu => {
                while Instant::now() < until {
                    victim.signal(Signal::STOP)?;
                    // A sleep is rounded up to the next millisecond.
                    sleep(Duration::from_millis(89)).await;
                    victim.signal(Signal::CONT)?;
                    sleep(Duration::from_millis(9)).await;
                }
            }
            Self::Pause => victim.signal(Signal::STOP)?,
            Self::Kill => victim.signal(Signal::KILL)?,
        }
        sleep_until(until).await;
        if self == Self::Lies {
            let lies: u64 = admin.ledger().await?.injected.values().sum();
            ensure!(lies > 0, "the disk never lied");
        }
        match self {
            Self::Healthy | Self::Cpu => {}
            Self::Lies | Self::Iops | Self::Stalls | Self::Storm => {
                admin.fault(json!({"action": "clear"})).await?;
            }
            Self::Delay | Self::Loss => *victim.host.conditions.lock() = Conditions::default(),
            Self::Pause => victim.signal(Signal::CONT)?,
            Self::Kill => victim.restart().await?,
        }
        Ok(())
    }
}
