use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

use candor_cluster::{Coordinator, CoordinatorError, Layout};
use candor_disk::DatabaseId;
use candor_replica::{Assignment, CoordinatorReply, CoordinatorRequest, NodeId, NotedCommit};
use candor_store::{Epoch, Position};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// Only a hang takes this long.
pub const LONG: Duration = Duration::from_secs(30);
/// Its copies are on nodes 1, 2 and 3.
pub const FIRST: DatabaseId = DatabaseId(0);
pub const SECOND: DatabaseId = DatabaseId(1);

pub type Watch = mpsc::Receiver<(DatabaseId, Assignment, u64)>;

pub fn layout() -> Layout {
    Layout {
        cluster_id: [1; 16],
        added: Default::default(),
        secret_fingerprint: [2; 16],
        racks: Default::default(),
        nodes: (1..=4).map(NodeId).collect(),
        databases: 65_536,
        log_bytes: 32 << 20,
    }
}

pub fn initial(database: DatabaseId) -> Assignment {
    Assignment::new(layout().copies(database))
}

pub fn claimed(record: &Assignment, epoch: u32) -> Assignment {
    Assignment {
        version: record.version + 1,
        epoch: Epoch(epoch),
        ..record.clone()
    }
}

pub fn swap_request(expected: &Assignment, new: &Assignment) -> CoordinatorRequest {
    let (expected, new) = (expected.clone(), new.clone());
    CoordinatorRequest::Swap { expected, new }
}

pub async fn try_read(
    client: &Coordinator,
    database: DatabaseId,
) -> Result<CoordinatorReply, CoordinatorError> {
    client.ask(database, CoordinatorRequest::Read).await
}

pub async fn read(client: &Coordinator, database: DatabaseId) -> Assignment {
    try_read(client, database).await.unwrap().assignment
}

pub async fn noted(client: &Coordinator, database: DatabaseId) -> u64 {
    try_read(client, database)
        .await
        .unwrap()
        .noted_commit
        .position
        .0
}

pub async fn swap(client: &Coordinator, expected: &Assignment, new: &Assignment) -> Assignment {
    let reply = client.ask(FIRST, swap_request(expected, new)).await;
    reply.unwrap().assignment
}

/// Claims the first database's next epoch.
pub async fn advance(client: &Coordinator) -> Assignment {
    let old = read(client, FIRST).await;
    let new = claimed(&old, old.epoch.0 + 1);
    assert_eq!(swap(client, &old, &new).await, new);
    new
}

pub fn commit_at(position: u64) -> NotedCommit {
    NotedCommit {
        position: Position(position),
        ..NotedCommit::default()
    }
}

pub async fn note(client: &Coordinator, node: u32, commits: &[(DatabaseId, u64)]) {
    let commits = commits
        .iter()
        .map(|&(database, position)| (database, commit_at(position)));
    client
        .note_commits(NodeId(node), &BTreeMap::from_iter(commits))
        .await
        .unwrap();
}

pub async fn create(client: &Coordinator, databases: Range<u32>) {
    let mut reads = JoinSet::new();
    for database in databases.map(DatabaseId) {
        if reads.len() == 64 {
            reads.join_next().await.unwrap().unwrap();
        }
        let client = client.clone();
        reads.spawn(async move { read(&client, database).await });
    }
    reads.join_all().await;
}

pub async fn next(watch: &mut Watch) -> (DatabaseId, Assignment) {
    let event = timeout(LONG, watch.recv()).await;
    let (database, record, _) = event.expect("the watch delivers").expect("the watch lasts");
    (database, record)
}

/// Skips other events, since a watch may repeat itself.
pub async fn wait_for(watch: &mut Watch, database: DatabaseId, record: &Assignment) {
    let arrival = async { while next(watch).await != (database, record.clone()) {} };
    timeout(LONG, arrival).await.expect("the record arrives");
}

pub async fn eventually<T, E: Debug>(mut attempt: impl AsyncFnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + LONG;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "still failing: {error:?}"),
        }
        sleep(Duration::from_millis(20)).await;
    }
}

pub async fn until(condition: impl Fn() -> bool) {
    eventually(async || condition().then_some(()).ok_or("the condition is false")).await;
}

/// The limit is the promised 1.5 s, and a second more for a busy machine.
pub async fn assert_unavailable<T: Debug>(call: impl Future<Output = Result<T, CoordinatorError>>) {
    let result = timeout(Duration::from_millis(2500), call).await;
    assert!(
        matches!(result, Ok(Err(CoordinatorError::Unavailable(_)))),
        "{result:?}"
    );
}
