//! Three hosts in one process, with one database. The active has no link to the far node.

use std::collections::BTreeMap;
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use candor_cluster::{
    Applicant, BuiltInCoordinator, Coordinator, CoordinatorAddress, Lane, Layout, Process, Roster,
    Secret,
};
use candor_disk::{DatabaseId, MemoryDisk};
use candor_mail::{Account, Address, Answer, Change, Operation, Query, Request};
use candor_replica::{Chore, NodeId, RepairSettings};
use candor_store::Position;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::peers::Asker;
use crate::push::interests::SPARE_INTERESTS;
use crate::push::{Recipient, Word};
use crate::wire::{Frame, Response};
use crate::{Host, HostSettings, Lookout};

const DATABASE: DatabaseId = DatabaseId(0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const SECRET: Secret = Secret([7; 32]);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

pub(crate) struct Rig {
    active: Host,
    pub near: Host,
    far: Host,
    _folder: TempDir,
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

impl Rig {
    pub async fn start() -> Self {
        static DECLARED: Once = Once::new();
        let (version, level) = (String::new(), candor_mail::LEVEL);
        DECLARED.call_once(|| candor_cluster::Build { version, level }.declare());
        let folder = TempDir::new().unwrap();
        let (listener, address) = listen().await;
        let file = folder.path().join("coordinator");
        tokio::spawn(BuiltInCoordinator::serve(listener, file, SECRET));
        let layout = Layout {
            cluster_id: [1; 16],
            added: Default::default(),
            secret_fingerprint: [2; 16],
            racks: Default::default(),
            nodes: NODES.into(),
            databases: 1,
            log_bytes: 32 << 20,
        };
        let listeners = [listen().await, listen().await, listen().await];
        let addresses = listeners.iter().map(|(_, address)| address.clone());
        let peers: BTreeMap<_, _> = NODES.into_iter().zip(addresses).collect();
        let mut nodes = NODES.into_iter();
        let [near, active, far] = listeners.map(|(listener, _)| {
            let (me, mut peers) = (nodes.next().unwrap(), peers.clone());
            if me == NODES[1] {
                peers.remove(&NODES[2]);
            }
            let roster = Roster::default();
            let settings = HostSettings {
                level,
                restore: None,
                return_space: false,
                retire_disk_after: Duration::MAX,
                tidy_up: || (),
                sessions: candor_threads::Pool::current(),
                roster: roster.clone(),
                identify_folder: Arc::new(|| Ok(candor_replica::DataFolderId(0))),
                me,
                layout: layout.clone(),
                peers,
                secret: SECRET,
                keyring: Default::default(),
                storage_secret: candor_cluster::StorageSecret([8; 32]),
                tls: None,
                cache_bytes: 8 << 20,
                repair: RepairSettings::default(),
                data_folder: folder.path().join(me.to_string()),
            };
            let (address, secret) = (address.clone(), SECRET);
            let address = CoordinatorAddress::BuiltIn { address, secret };
            let coordinator = Coordinator::new(address, layout.clone()).unwrap();
            let applicant = Applicant {
                node: me,
                process: Process {
                    host: String::new(),
                    pid: 0,
                    data_dir: String::new(),
                    folder: candor_replica::DataFolderId(0),
                    port_key: me.0.into(),
                    folder_key: 0,
                },
                address: tokio::sync::watch::channel(listener.local_addr().ok()).1,
                listens_at: Box::new(|_| true),
            };
            tokio::spawn(applicant.run(coordinator.clone(), roster));
            let attach: crate::AttachDisk = Box::new(|_, _| {
                (
                    Arc::new(MemoryDisk::new()),
                    Box::new(|_| Ok(candor_replica::DataFolderId(0))),
                )
            });
            Host::start(settings, attach, listener, coordinator).unwrap()
        });
        // A first activation must hear from every copy, so it falls to the node in the middle.
        let handed_over = async {
            while near.node().assignment(DATABASE).and_then(|it| it.serving()) != Some(active.me())
            {
                near.steering().switchover(DATABASE, active.me());
                sleep(POLL).await;
            }
        };
        timeout(TEST_TIMEOUT, handed_over).await.unwrap();
        let account = Account {
            password_hash: "hash".into(),
            quota_bytes: None,
        };
        let creation = Change::CreateAccounts(vec![(user(0), account)]);
        let creation = request(0, Operation::Change(creation));
        far.accounts().call(creation).await.unwrap();
        Self {
            active,
            near,
            far,
            _folder: folder,
        }
    }
}

fn user(number: usize) -> Address {
    format!("user{number}@example.test").parse().unwrap()
}

fn request(number: usize, operation: Operation) -> Request {
    Request {
        account: user(number),
        incarnation: None,
        operation,
        watch: None,
    }
}

async fn set_quota(host: Host, bytes: u64) {
    let change = Operation::Change(Change::SetQuota { bytes: Some(bytes) });
    host.accounts().call(request(0, change)).await.unwrap();
}

async fn quota(lookout: &mut Lookout) -> Option<u64> {
    let reply = lookout.call(request(0, Operation::Query(Query::Account)));
    match reply.await.unwrap().answer {
        Answer::Account(account, _) => account.quota_bytes,
        other => panic!("{other:?}"),
    }
}

/// It has read the account, and has nothing more to hear of the cluster's start.
async fn settled_lookout(host: &Host) -> Lookout {
    let mut lookout = host.calls().lookout(&user(0));
    quota(&mut lookout).await;
    while timeout(30 * POLL, lookout.stirred()).await.is_ok() {
        quota(&mut lookout).await;
    }
    lookout
}

async fn assert_stirred(lookout: &mut Lookout) {
    (timeout(TEST_TIMEOUT, lookout.stirred()).await).expect("a wake-up was lost");
}

/// On a runtime with one thread, the queue stays full until the caller next waits.
fn fill_queue(from: &Host, to: NodeId) {
    let harmless = Frame::Respond(0, Response::Nothing).encode().first;
    for padding in [1 << 20, 1 << 10, 0] {
        let frame = Bytes::from([&harmless[..], &vec![0; padding]].concat());
        while from.peers().links.send(to, Lane::Calls, frame.clone()) {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_change_that_races_a_read_is_either_seen_or_hinted_at() {
    let rig = Rig::start().await;
    for (host, first) in [(&rig.active, 0), (&rig.near, 1000), (&rig.far, 2000)] {
        let mut lookout = host.calls().lookout(&user(0));
        for bytes in first..first + 200 {
            let change = tokio::spawn(set_quota(rig.near.clone(), bytes));
            for _ in 0..bytes % 50 * 10 {
                tokio::task::yield_now().await;
            }
            while quota(&mut lookout).await != Some(bytes) {
                assert_stirred(&mut lookout).await;
            }
            change.await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_hint_that_finds_a_queue_full_is_made_up_for() {
    let rig = Rig::start().await;
    let hint = Word::Hint(DATABASE, user(0).key());
    for (idler, congested, hop) in [
        (&rig.near, &rig.active, &rig.near),
        (&rig.far, &rig.active, &rig.near),
        (&rig.far, &rig.near, &rig.far),
    ] {
        let mut lookout = settled_lookout(idler).await;
        let (node, hop) = (idler.me(), hop.me());
        fill_queue(congested, hop);
        congested.peers().tell(Recipient { node, hop }, hint);
        assert_stirred(&mut lookout).await;
    }
}

#[tokio::test]
async fn a_session_whose_interest_is_dropped_among_leftovers_reads_again() {
    let rig = Rig::start().await;
    let mut lookout = settled_lookout(&rig.far).await;
    for number in 1..2 * SPARE_INTERESTS {
        let query = request(number, Operation::Query(Query::Quarantined));
        rig.far
            .calls()
            .lookout(&user(number))
            .call(query)
            .await
            .unwrap();
    }
    assert!(rig.active.copies().interests() < SPARE_INTERESTS);
    assert_stirred(&mut lookout).await;
}

#[tokio::test]
async fn a_response_that_finds_a_queue_full_ends_the_wait_for_it() {
    let rig = Rig::start().await;
    let endless = Chore {
        through: Position(u64::MAX),
        verify: false,
    };
    let (near, active) = (rig.near.clone(), rig.active.me());
    let waiting = tokio::spawn(async move { near.peers().chore(active, DATABASE, endless).await });
    sleep(30 * POLL).await;
    assert!(!waiting.is_finished());
    fill_queue(&rig.active, rig.near.me());
    let asker = Asker::Peer(rig.near.me(), 0);
    rig.active.peers().respond(asker, Response::Nothing);
    // The chore itself gives up only after 30 s.
    let ended = timeout(Duration::from_secs(20), waiting).await;
    assert!(ended.unwrap().unwrap().is_none());
}

#[tokio::test]
async fn idle_passives_replace_an_active_that_closed_without_a_word() {
    let rig = Rig::start().await;
    sleep(Duration::from_secs(2)).await;
    rig.active
        .copies()
        .get(&DATABASE)
        .unwrap()
        .close("a test closed it".into());
    let serving = || {
        rig.near
            .node()
            .assignment(DATABASE)
            .and_then(|it| it.serving())
    };
    let replaced = async {
        while serving().is_none_or(|node| node == rig.active.me()) {
            sleep(POLL).await;
        }
    };
    timeout(TEST_TIMEOUT, replaced).await.unwrap();
}
