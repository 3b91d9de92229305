//! A coordinator in a process of its own, which a test can kill, pause and roll back.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering};

use candor_cluster::{BuiltInCoordinator, Coordinator, CoordinatorAddress, Layout, Secret};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tempfile::TempDir;

use crate::support::{eventually, layout};

pub const SECRET: Secret = Secret([42; 32]);

#[derive(Clone, Copy)]
pub enum Kind {
    Etcd,
    BuiltIn,
}

impl Kind {
    pub fn client(self, address: SocketAddr, layout: Layout) -> Coordinator {
        let address = match self {
            Kind::Etcd => CoordinatorAddress::Etcd {
                urls: vec![url(address)],
                tls: None,
            },
            Kind::BuiltIn => CoordinatorAddress::BuiltIn {
                address: address.to_string(),
                secret: SECRET,
            },
        };
        Coordinator::new(address, layout).unwrap()
    }

    /// On a busy disk a sync can outlast a call's patience, and no test here cuts the power.
    /// etcd's files may be too large for memory, so it is told not to sync them.
    pub fn folder(self) -> TempDir {
        let in_memory = matches!(self, Kind::BuiltIn).then(|| TempDir::new_in("/dev/shm").ok());
        (in_memory.flatten()).unwrap_or_else(|| TempDir::new().unwrap())
    }
}

pub fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}

pub struct Server {
    kind: Kind,
    pub address: SocketAddr,
    peer_address: SocketAddr,
    members: Vec<SocketAddr>,
    folder: TempDir,
    process: Option<Child>,
}

impl Server {
    pub async fn start(kind: Kind) -> Self {
        Self::start_cluster(kind, 1).await.remove(0)
    }

    pub async fn start_cluster(kind: Kind, count: usize) -> Vec<Self> {
        let members: Vec<_> = (0..count).map(|_| free_address()).collect();
        let server = |peer_address: &SocketAddr| Self {
            kind,
            address: free_address(),
            peer_address: *peer_address,
            members: members.clone(),
            folder: kind.folder(),
            process: None,
        };
        let mut servers: Vec<_> = members.iter().map(server).collect();
        servers.iter_mut().for_each(Self::spawn);
        for server in &servers {
            server.wait_until_ready().await;
        }
        servers
    }

    pub fn client(&self) -> Coordinator {
        self.kind.client(self.address, layout())
    }

    pub async fn restart(&mut self) {
        self.kill();
        self.spawn();
        self.wait_until_ready().await;
    }

    /// With SIGKILL.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn pause(&self) {
        kill_process(self.pid(), Signal::STOP).unwrap();
        waitpid(Some(self.pid()), WaitOptions::UNTRACED).unwrap();
    }

    pub fn resume(&self) {
        kill_process(self.pid(), Signal::CONT).unwrap();
    }

    pub fn back_up(&self) -> TempDir {
        let backup = TempDir::new().unwrap();
        self.pause();
        copy(&self.data(), backup.path());
        self.resume();
        backup
    }

    /// Restarts with the folder's contents as its data.
    pub async fn restore(&mut self, backup: &Path) {
        self.kill();
        fs::remove_dir_all(self.data()).unwrap();
        copy(backup, &self.data());
        self.restart().await;
    }

    fn pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().unwrap())
    }

    fn data(&self) -> PathBuf {
        self.folder.path().join("data")
    }

    fn spawn(&mut self) {
        fs::create_dir_all(self.data()).unwrap();
        let mut command = match self.kind {
            Kind::Etcd => self.etcd_command(),
            Kind::BuiltIn => self.built_in_command(),
        };
        let log = File::create(self.folder.path().join("log")).unwrap();
        let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        self.process = Some(process.unwrap_or_else(|error| {
            let program = command.get_program().display();
            panic!("cannot run {program}: {error}. These tests need Debian's etcd-server, which scripts/test installs.")
        }));
    }

    fn etcd_command(&self) -> Command {
        let member = |peer: &SocketAddr| format!("{peer}={}", url(*peer));
        let members: Vec<_> = self.members.iter().map(member).collect();
        let mut command = Command::new("etcd");
        command
            .env("ETCD_DATA_DIR", self.data())
            .env("ETCD_NAME", self.peer_address.to_string())
            .env("ETCD_INITIAL_CLUSTER", members.join(","))
            .env("ETCD_LISTEN_CLIENT_URLS", url(self.address))
            .env("ETCD_ADVERTISE_CLIENT_URLS", url(self.address))
            .env("ETCD_LISTEN_PEER_URLS", url(self.peer_address))
            .env("ETCD_INITIAL_ADVERTISE_PEER_URLS", url(self.peer_address))
            .env("ETCD_UNSAFE_NO_FSYNC", "true")
            .env("NO_PROXY", "*");
        command
    }

    fn built_in_command(&self) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args([
                "--exact",
                "server::built_in_process",
                "--ignored",
                "--nocapture",
            ])
            .env("COORDINATOR_ADDRESS", self.address.to_string())
            .env("COORDINATOR_FILE", self.data().join("coordinator"));
        command
    }

    /// Asks as another cluster, so as to leave nothing under the test's own keys.
    async fn wait_until_ready(&self) {
        let cluster_id = [0xff; 16];
        let probe = self.kind.client(
            self.address,
            Layout {
                cluster_id,
                ..layout()
            },
        );
        eventually(async || probe.check_layout().await).await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let log = fs::read_to_string(self.folder.path().join("log"));
            eprintln!("{}", log.unwrap_or_default());
        }
    }
}

#[tokio::test]
#[ignore = "the entry point of the server process that other tests start"]
async fn built_in_process() {
    let variable = std::env::var;
    if let (Ok(address), Ok(file)) = (
        variable("COORDINATOR_ADDRESS"),
        variable("COORDINATOR_FILE"),
    ) {
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        let Err(error) = BuiltInCoordinator::serve(listener, file.into(), SECRET).await;
        panic!("{error}");
    }
}

/// On a loopback address of its own, so that nothing takes the port while the server is down.
/// The port is not found by listening: a child that another test is starting would keep that socket.
fn free_address() -> SocketAddr {
    const PORT_BELOW_EPHEMERAL: u16 = 19_379;
    static NEXT: AtomicU8 = AtomicU8::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = Ipv4Addr::new(127, high, low, NEXT.fetch_add(1, Ordering::Relaxed));
    (host, PORT_BELOW_EPHEMERAL).into()
}

fn copy(from: &Path, to: &Path) {
    let mut command = Command::new("cp");
    let status = command.arg("-a").arg(from.join(".")).arg(to).status();
    assert!(status.unwrap().success());
}
