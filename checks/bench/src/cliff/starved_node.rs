//! While one node is dead, mail needs the disks of the others. One of them shares its core with busy
//! loops, and must spend what time it gets on its copies, not on its clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::time::sleep;

use super::{Figures, judge};
use crate::cluster::user_address;
use crate::pressure::people::{DeliveryPercent, People};
use crate::pressure::target::{self, Target};

const STARVED: u32 = 3;
const DEAD: u32 = 4;
const USERS: usize = 500;
/// Few enough that a ninth of a core can keep their copies.
const OTHERS_A_SECOND: f64 = 50.0;
const CONNECTIONS: usize = 2000;
/// For the failovers, and for the starved node to be noticed.
const SETTLING: Duration = Duration::from_secs(4);
/// In this time it must have shed its clients.
const ONSET: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// The length of the control and of the case
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The busy loops on the starved node's core
    #[arg(long, default_value_t = 8)]
    loops: usize,
    /// Its clients' operations a second. They come whatever its `/readyz` says
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    target: target::Options,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let length = Duration::from_secs(options.seconds);
    let target = Target::start_with(&options.target, 2 * USERS, "--nodes 4 --databases 12").await?;
    let (healthy, starved) = (target.through(&[1, 2])?, target.through(&[STARVED])?);
    let (healthy, starved) = (Arc::new(healthy), Arc::new(starved.with_farewells()));
    let others = (0..USERS).map(user_address).collect();
    let others = People::gather(&healthy, others, DeliveryPercent(100), 0).await?;
    let clients = (USERS..2 * USERS).map(user_address).collect();
    let clients = People::gather(&starved, clients, DeliveryPercent(30), 2).await?;

    let cluster = target.cluster();
    cluster.node(DEAD).kill()?;
    let core = last_core()?;
    cluster.node(STARVED).confine_to(&core)?;
    let loops = BusyLoops::start(options.loops, core);
    let mail = async |length| others.open_loop(OTHERS_A_SECOND, length, CONNECTIONS).await;
    mail(SETTLING).await?;
    let control = Figures::print("others, without its clients", &mail(length).await?, length);
    let readiness = async {
        sleep(length / 2).await;
        cluster.admin(STARVED).is_ready().await
    };
    let own = clients.open_loop(options.rate.into(), ONSET + length, CONNECTIONS);
    let case = async {
        let (first, later) = (mail(ONSET), async {
            sleep(ONSET).await;
            mail(length).await
        });
        tokio::try_join!(first, later)
    };
    let ((first, case), own, is_ready) = tokio::try_join!(case, own, readiness)?;
    Figures::print("others, as its clients come", &first, ONSET);
    let case = Figures::print("others, with its clients", &case, length);
    Figures::print("its own clients", &own, ONSET + length);
    println!("its /readyz {}", if is_ready { "is OK" } else { "fails" });

    drop(loops);
    others.audit().await?;
    clients.audit_through(&healthy).await?;
    let is_quick = judge("others' p99", [control.p99_ms, case.p99_ms], ..=2.0);
    Ok(is_quick && case.failed == 0 && !is_ready)
}

fn last_core() -> anyhow::Result<CpuSet> {
    let (allowed, mut one) = (sched_getaffinity(None)?, CpuSet::new());
    let last = (0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core));
    one.set(last.context("no core is allowed")?);
    Ok(one)
}

/// They run until this is dropped.
struct BusyLoops(Arc<AtomicBool>);

impl BusyLoops {
    fn start(count: usize, core: CpuSet) -> Self {
        let has_ended = Arc::new(AtomicBool::new(false));
        for has_ended in std::iter::repeat_n(has_ended.clone(), count) {
            std::thread::spawn(move || {
                sched_setaffinity(None, &core).expect("this process may use that core");
                while !has_ended.load(Relaxed) {}
            });
        }
        Self(has_ended)
    }
}

impl Drop for BusyLoops {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
