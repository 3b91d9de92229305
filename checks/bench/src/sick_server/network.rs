//! Hosts in network namespaces of their own, with a delay on the packets between them.
//!
//! The benchmark and its clients run in a private namespace, which routes between the hosts. What
//! one host sends to another takes a detour through a TUN device, where threads delay or lose
//! it. That needs no `netem` in the kernel. Clients reach every host without delay.

use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tun_tap::{Iface, Mode};

const IN_OWN_NETWORK: &str = "CANDOR_BENCH_IN_OWN_NETWORK";
const MTU_BYTES: usize = 9000;
/// The third bytes of the source and target addresses.
const HOST_NUMBERS_IN_PACKET: [usize; 2] = [14, 18];
const MAX_DELAYED_PACKETS: usize = 30_000;

/// Starts this program again in a new network namespace, unless that has been done.
pub fn enter_own_network() -> anyhow::Result<()> {
    let process = std::process::id().to_string();
    if std::env::var(IN_OWN_NETWORK).is_ok_and(|it| it == process) {
        return Ok(());
    }
    let error = std::process::Command::new("unshare")
        .arg("--net")
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(IN_OWN_NETWORK, process)
        .exec();
    Err(error).context("cannot run `unshare`")
}

/// What happens to the packets that a host sends to other hosts.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub extra_delay: Duration,
    pub lost_share: f64,
}

/// How long a packet takes between two hosts.
#[derive(Clone, Copy)]
pub struct Way {
    pub near: Duration,
    /// To or from a host of the far site.
    pub far: Duration,
    /// By the host's number.
    pub is_far: fn(u8) -> bool,
}

pub struct Host {
    pub address: Ipv4Addr,
    pub conditions: Arc<Mutex<Conditions>>,
    /// The namespace lasts as long as this process.
    holder: Child,
}

impl Host {
    pub async fn add(number: u8, way: Way) -> anyhow::Result<Self> {
        let mut holder = child("unshare")
            .args(["--net", "sh", "-c", "echo; exec sleep infinity"])
            .stdout(std::process::Stdio::piped())
            .spawn()?;
        let output = holder.stdout.as_mut().context("no output")?;
        (output.read_u8().await).context("cannot make a network namespace")?;
        let process = holder.id().context("no process id")?;
        let device = Iface::without_packet_info(&format!("delay{number}"), Mode::Tun)
            .context("cannot make a TUN device")?;
        let (net, table) = (format!("10.213.{number}"), 1000 + u32::from(number));
        let script = format!(
            "cd /proc/sys/net/ipv4
             echo 1 > ip_forward; echo 1 > tcp_tw_reuse
             echo 0 > conf/all/rp_filter; echo 0 > conf/delay{number}/rp_filter
             ip link add name host{number} mtu {MTU_BYTES} up type veth peer name eth0 netns {process}
             ip address add {net}.1/24 dev host{number}
             ip link set delay{number} mtu {MTU_BYTES} txqueuelen {MAX_DELAYED_PACKETS} up
             ip rule add iif host{number} table {table}
             ip route add default dev delay{number} table {table}
             nsenter --net --target {process} sh -ec '
                 ip link set lo up; ip link set eth0 mtu {MTU_BYTES} up
                 ip address add {net}.2/24 dev eth0; ip route add default via {net}.1'"
        );
        let status = Command::new("sh").args(["-ec", &script]).status().await?;
        ensure!(status.success(), "cannot set up the network");
        Ok(Self {
            address: Ipv4Addr::new(10, 213, number, 2),
            conditions: delay_packets(device, way, getrandom::u64()?),
            holder,
        })
    }

    /// Runs the program on this host, under the child's own process id.
    pub fn command(&self, launcher: &[String], program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = child("nsenter");
        let holder = self.holder.id().unwrap_or_default().to_string();
        // The scheduler shares the processors out by session.
        command.args(["--net", "--target", &holder, "setsid"]);
        command.args(launcher).arg(program);
        command
    }
}

/// It ends with the benchmark, however that ends.
fn child(program: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", program]);
    command.kill_on_drop(true);
    command
}

fn delay_packets(device: Iface, way: Way, seed: u64) -> Arc<Mutex<Conditions>> {
    let (device, conditions) = (Arc::new(device), Arc::<Mutex<Conditions>>::default());
    // A queue for each delay, so that no packet waits behind one that has farther to go.
    let queues = [(); 2].map(|()| {
        let (queue, queued) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_DELAYED_PACKETS);
        let device = device.clone();
        std::thread::spawn(move || {
            for (due, packet) in queued {
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let _ = device.send(&packet);
            }
        });
        queue
    });
    let (input, current) = (device.clone(), conditions.clone());
    std::thread::spawn(move || {
        let (mut packet, mut random) = ([0; MTU_BYTES], ChaCha8Rng::seed_from_u64(seed));
        while let Ok(length) = input.recv(&mut packet) {
            let conditions = *current.lock();
            if !random.random_bool(conditions.lost_share) {
                let [from, to] = HOST_NUMBERS_IN_PACKET.map(|it| (way.is_far)(packet[it]));
                let one_way = if from == to { way.near } else { way.far };
                let due = Instant::now() + one_way + conditions.extra_delay;
                let _ =
                    queues[usize::from(one_way != way.near)].send((due, packet[..length].to_vec()));
            }
        }
    });
    conditions
}
