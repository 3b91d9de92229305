//! What both kinds of coordinator promise.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_cluster::{Coordinator, CoordinatorError, Layout};
use candor_disk::DatabaseId;
use candor_replica::{Assignment, NodeId};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::proxy::Proxy;
use crate::server::{Kind, Server};
use crate::support::*;

macro_rules! on_both {
    ($($test:ident,)*) => {$(
        mod $test {
            #[tokio::test]
            async fn etcd() {
                super::$test(super::Kind::Etcd).await;
            }

            #[tokio::test]
            async fn built_in() {
                super::$test(super::Kind::BuiltIn).await;
            }
        }
    )*};
}

on_both! {
    a_swap_replies_with_the_record_after_the_attempt,
    racing_swaps_have_one_winner,
    the_first_layout_stays,
    clusters_share_a_server_without_meeting,
    notes_only_rise_and_count_only_from_the_databases_nodes,
    notes_count_from_the_present_copies_after_a_move,
    racing_notes_are_all_kept,
    notes_fit_for_the_most_databases,
    a_note_of_a_later_timeline_replaces_a_higher_one,
    a_watch_lists_everything_and_then_each_change,
    an_idle_watch_stays_open_until_it_is_dropped,
    acknowledged_swaps_survive_a_kill,
    calls_fail_in_time_while_it_is_down,
    calls_fail_in_time_while_it_is_paused,
    a_watch_outlasts_a_stall_but_not_a_restore,
    silently_dead_connections_are_replaced,
    a_restored_backup_shows_in_reads_and_watches,
    a_wiped_coordinator_needs_no_bootstrap,
}

async fn a_swap_replies_with_the_record_after_the_attempt(kind: Kind) {
    let server = Server::start(kind).await;
    let client = server.client();
    let (old, new) = (initial(FIRST), claimed(&initial(FIRST), 1));
    // The record is still absent here. The repeat is harmless.
    assert_eq!(swap(&client, &old, &new).await, new);
    assert_eq!(swap(&client, &old, &new).await, new);
    assert_eq!(swap(&client, &old, &claimed(&old, 2)).await, new);
    // After a restore, two different records can have the same version.
    let twin = claimed(&old, 3);
    assert_eq!(swap(&client, &twin, &claimed(&twin, 4)).await, new);
    assert_eq!(swap(&client, &new, &new).await, new);
    assert_eq!(read(&client, SECOND).await, initial(SECOND));
    let unknown = try_read(&client, DatabaseId(65_536)).await;
    assert!(matches!(unknown, Err(CoordinatorError::UnknownDatabase(_))));
}

async fn racing_swaps_have_one_winner(kind: Kind) {
    let server = Server::start(kind).await;
    let clients: Vec<_> = (0..8).map(|_| server.client()).collect();
    let mut record = initial(FIRST);
    for round in 0..30 {
        let mut swaps = JoinSet::new();
        for (client, epoch) in clients.iter().cloned().zip(round * 8 + 1..) {
            let (old, new) = (record.clone(), claimed(&record, epoch));
            swaps.spawn(async move { (swap(&client, &old, &new).await, new) });
        }
        let results = swaps.join_all().await;
        record = read(&clients[0], FIRST).await;
        assert!(results.iter().all(|(reply, _)| *reply == record));
        assert_eq!(
            results.iter().filter(|(reply, new)| reply == new).count(),
            1
        );
    }
}

async fn the_first_layout_stays(kind: Kind) {
    let server = Server::start(kind).await;
    server.client().check_layout().await.unwrap();
    let other = kind.client(
        server.address,
        Layout {
            databases: 6,
            ..layout()
        },
    );
    let result = other.check_layout().await;
    assert!(
        matches!(result, Err(CoordinatorError::LayoutMismatch { stored }) if stored == layout())
    );
    server.client().check_layout().await.unwrap();
}

async fn clusters_share_a_server_without_meeting(kind: Kind) {
    let server = Server::start(kind).await;
    let cluster_id = [2; 16];
    let (ours, theirs) = (
        server.client(),
        kind.client(
            server.address,
            Layout {
                cluster_id,
                ..layout()
            },
        ),
    );
    advance(&theirs).await;
    read(&ours, SECOND).await;
    let mut watch = ours.watch();
    assert_eq!(next(&mut watch).await.0, SECOND);
    advance(&theirs).await;
    note(&theirs, 1, &[(FIRST, 5)]).await;
    theirs.check_layout().await.unwrap();
    ours.check_layout().await.unwrap();
    assert_eq!(noted(&ours, FIRST).await, 0);
    assert_eq!(next(&mut watch).await, (FIRST, initial(FIRST)));
}

async fn notes_only_rise_and_count_only_from_the_databases_nodes(kind: Kind) {
    let server = Server::start(kind).await;
    let client = server.client();
    note(&client, 1, &[(FIRST, 10)]).await;
    note(&client, 2, &[(FIRST, u64::MAX - 1), (SECOND, 7)]).await;
    note(&client, 3, &[(FIRST, 20)]).await;
    note(&client, 4, &[(FIRST, u64::MAX)]).await;
    // As node 2 would after a restart with an old disk.
    note(&server.client(), 2, &[(FIRST, 1), (DatabaseId(2), 1)]).await;
    assert_eq!(noted(&client, FIRST).await, u64::MAX - 1);
    assert_eq!(noted(&client, SECOND).await, 7);
    let request = swap_request(&initial(FIRST), &claimed(&initial(FIRST), 1));
    // The swap succeeds, and then fails.
    for _ in 0..2 {
        let reply = client.ask(FIRST, request.clone()).await.unwrap();
        assert_eq!(reply.noted_commit, commit_at(u64::MAX - 1));
    }
}

async fn notes_count_from_the_present_copies_after_a_move(kind: Kind) {
    let server = Server::start(kind).await;
    let (client, first) = (server.client(), initial(FIRST));
    note(&client, 3, &[(FIRST, 10)]).await;
    note(&client, 4, &[(FIRST, 20)]).await;
    assert_eq!(noted(&client, FIRST).await, 10);
    let mut moved = claimed(&first, 1);
    moved.copies = [1, 2, 4].map(NodeId).into();
    moved.ackers = vec![NodeId(4)];
    let reply = client.ask(FIRST, swap_request(&first, &moved)).await;
    assert_eq!(reply.unwrap().noted_commit, commit_at(20));
    assert_eq!(noted(&client, FIRST).await, 20);
}

async fn racing_notes_are_all_kept(kind: Kind) {
    let server = Server::start(kind).await;
    let client = server.client();
    // Node 1 is the first choice of every fourth database.
    let databases = [0, 4, 8, 12].map(DatabaseId);
    let mut notes = JoinSet::new();
    for database in databases {
        let client = client.clone();
        notes.spawn(async move { note(&client, 1, &[(database, 9)]).await });
    }
    notes.join_all().await;
    for database in databases {
        assert_eq!(noted(&client, database).await, 9);
    }
}

async fn a_note_of_a_later_timeline_replaces_a_higher_one(kind: Kind) {
    let server = Server::start(kind).await;
    let client = server.client();
    let forced = candor_replica::NotedCommit {
        timeline: candor_store::Epoch(1 << 30),
        unix_seconds: 1_800_000_000,
        ..commit_at(5)
    };
    note(&client, 1, &[(FIRST, 9)]).await;
    let commits = BTreeMap::from([(FIRST, forced)]);
    client.note_commits(NodeId(1), &commits).await.unwrap();
    for node in [1, 2] {
        note(&client, node, &[(FIRST, 10)]).await;
    }
    assert_eq!(try_read(&client, FIRST).await.unwrap().noted_commit, forced);
}

async fn notes_fit_for_the_most_databases(kind: Kind) {
    let server = Server::start(kind).await;
    let client = server.client();
    for node in 1..=3 {
        let position = (1 << 40) + u64::from(node);
        let commits: Vec<_> = layout().database_ids().map(|id| (id, position)).collect();
        note(&client, node, &commits).await;
    }
    assert_eq!(noted(&client, FIRST).await, (1 << 40) + 3);
}

async fn a_watch_lists_everything_and_then_each_change(kind: Kind) {
    let server = Server::start(kind).await;
    let client = server.client();
    create(&client, 0..2100).await;
    let mut watch = client.watch();
    let mut listed = BTreeSet::from([next(&mut watch).await.0]);
    // The list has several pages, and is stuck in the first while these happen.
    let changes = [advance(&client).await, advance(&client).await];
    for _ in 1..2100 {
        let (database, record) = next(&mut watch).await;
        assert_eq!(record, initial(database));
        assert!(listed.insert(database));
    }
    for change in changes {
        assert_eq!(next(&mut watch).await, (FIRST, change));
    }
}

async fn an_idle_watch_stays_open_until_it_is_dropped(kind: Kind) {
    let server = Server::start(kind).await;
    let proxy = Proxy::start(server.address).await;
    read(&server.client(), FIRST).await;
    let client = kind.client(proxy.address, layout());
    let mut watch = client.watch();
    next(&mut watch).await;
    // A watch that took quiet for death would list the record again.
    assert!(timeout(Duration::from_secs(4), watch.recv()).await.is_err());
    assert!(client.is_reachable());
    assert_eq!(proxy.open_connections(), 1);
    drop(watch);
    until(|| proxy.open_connections() == 0).await;
}

async fn acknowledged_swaps_survive_a_kill(kind: Kind) {
    let mut server = Server::start(kind).await;
    let client = server.client();
    note(&client, 1, &[(FIRST, 77)]).await;
    for _ in 0..3 {
        let (writer, mut record) = (client.clone(), advance(&client).await);
        let (mut watch, enough) = (client.watch(), record.version + 10);
        let swaps = tokio::spawn(async move {
            while let Ok(reply) = writer
                .ask(FIRST, swap_request(&record, &claimed(&record, 1)))
                .await
            {
                record = reply.assignment;
            }
            record.version
        });
        while next(&mut watch).await.1.version < enough {}
        server.kill();
        let acknowledged = swaps.await.unwrap();
        server.restart().await;
        let version = read(&client, FIRST).await.version;
        assert!((acknowledged.max(enough)..=acknowledged + 1).contains(&version));
    }
    assert_eq!(noted(&client, FIRST).await, 77);
}

async fn assert_every_call_fails(client: &Coordinator) {
    let commits = BTreeMap::from([(FIRST, commit_at(1))]);
    tokio::join!(
        assert_unavailable(try_read(client, FIRST)),
        assert_unavailable(client.check_layout()),
        assert_unavailable(client.note_commits(NodeId(1), &commits)),
    );
    assert!(!client.is_reachable());
}

async fn calls_fail_in_time_while_it_is_down(kind: Kind) {
    let mut server = Server::start(kind).await;
    let (client, latecomer) = (server.client(), server.client());
    let record = advance(&client).await;
    assert!(client.is_reachable());
    server.kill();
    let mut watch = latecomer.watch();
    assert_every_call_fails(&client).await;
    assert_every_call_fails(&latecomer).await;
    server.restart().await;
    assert_eq!(read(&client, FIRST).await, record);
    assert!(client.is_reachable());
    assert_eq!(next(&mut watch).await, (FIRST, record));
}

async fn calls_fail_in_time_while_it_is_paused(kind: Kind) {
    let server = Server::start(kind).await;
    let (client, watcher) = (server.client(), server.client());
    let record = advance(&client).await;
    let mut watch = watcher.watch();
    next(&mut watch).await;
    assert!(watcher.is_reachable());
    server.pause();
    assert_every_call_fails(&client).await;
    assert_every_call_fails(&server.client()).await;
    until(|| !watcher.is_reachable()).await;
    server.resume();
    // The abandoned calls' late answers must not be taken for these.
    assert_eq!(read(&client, SECOND).await, initial(SECOND));
    assert_eq!(read(&client, FIRST).await, record);
    wait_for(&mut watch, FIRST, &advance(&client).await).await;
    assert!(watcher.is_reachable());
}

async fn a_watch_outlasts_a_stall_but_not_a_restore(kind: Kind) {
    let mut server = Server::start(kind).await;
    let (client, watcher) = (server.client(), server.client());
    let old = advance(&client).await;
    let backup = server.back_up();
    let mut watch = watcher.watch();
    let mut breaks_at = async |wanted: &Assignment| loop {
        let (_, record, breaks) = timeout(LONG, watch.recv()).await.unwrap().unwrap();
        if record == *wanted {
            break breaks;
        }
    };
    let first = breaks_at(&old).await;
    server.pause();
    until(|| !watcher.is_reachable()).await;
    server.resume();
    assert_eq!(breaks_at(&advance(&client).await).await, first);
    server.restore(backup.path()).await;
    assert!(breaks_at(&old).await > first);
}

async fn silently_dead_connections_are_replaced(kind: Kind) {
    let server = Server::start(kind).await;
    let proxy = Proxy::start(server.address).await;
    let [client, watcher] = [(); 2].map(|()| kind.client(proxy.address, layout()));
    create(&client, 0..8).await;
    let mut watch = watcher.watch();
    next(&mut watch).await;
    proxy.silence_open_connections();
    assert_unavailable(try_read(&client, FIRST)).await;
    wait_for(&mut watch, FIRST, &advance(&client).await).await;
}

async fn a_restored_backup_shows_in_reads_and_watches(kind: Kind) {
    let mut server = Server::start(kind).await;
    let client = server.client();
    let old = advance(&client).await;
    let backup = server.back_up();
    let mut watch = client.watch();
    for _ in 0..5 {
        wait_for(&mut watch, FIRST, &advance(&client).await).await;
    }
    let lost = read(&client, FIRST).await;
    server.restore(backup.path()).await;
    wait_for(&mut watch, FIRST, &old).await;
    assert_eq!(swap(&client, &lost, &claimed(&lost, 99)).await, old);
    // This change has a revision that the watch has seen before.
    wait_for(&mut watch, FIRST, &advance(&client).await).await;
}

async fn a_wiped_coordinator_needs_no_bootstrap(kind: Kind) {
    let mut server = Server::start(kind).await;
    let client = server.client();
    let lost = advance(&client).await;
    note(&client, 1, &[(FIRST, 77)]).await;
    let mut watch = client.watch();
    wait_for(&mut watch, FIRST, &lost).await;
    server.restore(TempDir::new().unwrap().path()).await;
    assert_eq!(
        swap(&client, &lost, &claimed(&lost, 99)).await,
        initial(FIRST)
    );
    wait_for(&mut watch, FIRST, &initial(FIRST)).await;
    assert_eq!(noted(&client, FIRST).await, 0);
    note(&client, 1, &[(FIRST, 77)]).await;
    assert_eq!(noted(&client, FIRST).await, 77);
}
