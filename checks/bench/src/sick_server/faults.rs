//! What can go wrong with one server.

use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use super::VICTIM;
use super::network::Conditions;
use super::servers::Servers;
use crate::mixes::connections::Doors;

pub const DISKS: u32 = 4;
const DYING_DISK: u32 = 1;
const LYING_DISK: u32 = 3;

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
    /// Of its four disks, one dies and one lies as above. It goes with no other fault
    Disks,
    /// Its site, one of three, is lost with etcd's leader, and returns for the last third. It takes
    /// 6, 9 or more nodes, and puts them in sites for all the faults
    Site,
}

fn order_to_lie() -> Value {
    let each = 0.01 / 3.0;
    json!({"action": "rates", "rates": {"drop": each, "misdirect": each, "reorder": each}})
}

impl Fault {
    pub fn needs_injector(self) -> bool {
        matches!(
            self,
            Self::Lies | Self::Iops | Self::Stalls | Self::Storm | Self::Disks
        )
    }

    pub fn spares(self, disk: Option<u32>) -> bool {
        self == Self::Disks && !matches!(disk, Some(DYING_DISK | LYING_DISK))
    }

    /// Starts the fault now, and ends it at that time. A storm must have been brewed.
    pub async fn cause(
        self,
        servers: &mut Servers,
        doors: &Doors,
        until: Instant,
    ) -> anyhow::Result<()> {
        let (victim, admin) = (&mut servers.victim, servers.cluster.admin(VICTIM));
        match self {
            Self::Healthy => {}
            Self::Site => return super::site::lose_and_bring_back(servers, doors, until).await,
            Self::Lies => admin.fault(order_to_lie()).await?,
            Self::Disks => {
                let rates = json!({"read-error": 1, "write-error": 1, "sync-error": 1});
                let order_to_die = json!({"action": "rates", "rates": rates});
                admin.fault_on_disk(DYING_DISK, order_to_die).await?;
                admin.fault_on_disk(LYING_DISK, order_to_lie()).await?;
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
        let ledger = match self {
            Self::Lies => Some(admin.ledger().await?),
            Self::Disks => Some(admin.ledger_of_disk(LYING_DISK).await?),
            _ => None,
        };
        if let Some(ledger) = ledger {
            let lies: u64 = ledger.injected.values().sum();
            ensure!(lies > 0, "the disk never lied");
        }
        match self {
            Self::Healthy | Self::Cpu | Self::Disks | Self::Site => {}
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
