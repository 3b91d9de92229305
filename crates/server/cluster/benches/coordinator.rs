//! The latency of reads and swaps, one at a time, among 1,000 databases.
//!
//! It times the built-in coordinator, or etcd if given its URLs:
//! `cargo bench -p candor-cluster --bench coordinator -- http://127.0.0.1:2379`.
//! It leaves its keys behind, so use an etcd that is only for tests.

use std::error::Error;
use std::time::Instant;

use candor_cluster::{BuiltInCoordinator, Coordinator, CoordinatorAddress, Layout, Secret};
use candor_replica::{CoordinatorRequest, NodeId};
use tokio::net::TcpListener;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let urls: Vec<_> = std::env::args()
        .filter(|argument| argument.starts_with("http"))
        .collect();
    let folder = tempfile::tempdir()?;
    let address = if urls.is_empty() {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (address, secret) = (listener.local_addr()?.to_string(), Secret([0; 32]));
        let file = folder.path().join("coordinator");
        tokio::spawn(BuiltInCoordinator::serve(listener, file, secret.clone()));
        CoordinatorAddress::BuiltIn { address, secret }
    } else {
        CoordinatorAddress::Etcd { urls, tls: None }
    };
    let layout = Layout {
        cluster_id: [0; 16],
        added: Default::default(),
        secret_fingerprint: [2; 16],
        racks: Default::default(),
        nodes: (1..=3).map(NodeId).collect(),
        databases: 1000,
        log_bytes: 32 << 20,
    };
    let coordinator = Coordinator::new(address, layout.clone())?;
    for database in layout.database_ids() {
        coordinator.ask(database, CoordinatorRequest::Read).await?;
    }
    let (mut reads, mut swaps) = (Vec::new(), Vec::new());
    for database in layout.database_ids() {
        let start = Instant::now();
        let expected = coordinator
            .ask(database, CoordinatorRequest::Read)
            .await?
            .assignment;
        reads.push(start.elapsed());
        let mut new = expected.clone();
        new.version += 1;
        let start = Instant::now();
        coordinator
            .ask(database, CoordinatorRequest::Swap { expected, new })
            .await?;
        swaps.push(start.elapsed());
    }
    for (name, mut times) in [("read", reads), ("swap", swaps)] {
        times.sort();
        let [median, slow] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{name}: median {median:.2?}, 99th percentile {slow:.2?}");
    }
    Ok(())
}
