//! What only etcd has: several members, compaction, and operators who edit its keys.

use std::collections::BTreeSet;
use std::pin::pin;

use base64::prelude::{BASE64_STANDARD, Engine};
use candor_cluster::{Coordinator, CoordinatorAddress, CoordinatorError};
use candor_replica::Assignment;
use futures_util::FutureExt;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::server::{Kind, Server, url};
use crate::support::*;

const FIRST_KEY: &str = "/candor/01010101010101010101010101010101/databases/0";
const FIRST_VALUE: &str = concat!(
    r#"{"format":1,"assignment":{"version":1,"epoch":0,"candidate":1,"claimant":0,"published_epoch":0,"#,
    r#""active":1,"ackers":[2,3],"members":{},"copies":[1,2,3],"doubted":false}}"#
);

async fn http(server: &Server, method_and_path: &str, body: &str) -> String {
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    let length = body.len();
    let request = format!("{method_and_path} HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

/// Through etcd's JSON gateway, which shares no code with our client.
async fn gateway(server: &Server, call: &str, body: Value) -> Value {
    let response = http(server, &format!("POST /v3/kv/{call}"), &body.to_string()).await;
    serde_json::from_str(&response).unwrap()
}

async fn put(server: &Server, key: &str, value: &str) -> Value {
    let [key, value] = [key, value].map(|text| BASE64_STANDARD.encode(text));
    gateway(server, "put", json!({ "key": key, "value": value })).await
}

async fn get(server: &Server, key: &str) -> String {
    let found = gateway(
        server,
        "range",
        json!({ "key": BASE64_STANDARD.encode(key) }),
    )
    .await;
    assert_eq!(found["count"], "1");
    // The gateway leaves out a value that is empty.
    let value = BASE64_STANDARD.decode(found["kvs"][0]["value"].as_str().unwrap_or_default());
    String::from_utf8(value.unwrap()).unwrap()
}

async fn metric(server: &Server, prefix: &str) -> u64 {
    let metrics = http(server, "GET /metrics", "").await;
    let line = metrics.lines().find(|line| line.starts_with(prefix));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

fn client_of(members: &[Server]) -> Coordinator {
    let urls = members.iter().map(|member| url(member.address)).collect();
    Coordinator::new(CoordinatorAddress::Etcd { urls, tls: None }, layout()).unwrap()
}

/// With the leader last, so that losing the first causes no election.
async fn three_members() -> Vec<Server> {
    let mut members = Server::start_cluster(Kind::Etcd, 3).await;
    for index in 0..2 {
        if metric(&members[index], "etcd_server_is_leader").await == 1 {
            members.swap(index, 2);
        }
    }
    members
}

#[test]
fn unusable_urls_are_refused() {
    for urls in [
        &[][..],
        &["host:2379"],
        &["https://host:2379"],
        &["http://a:1", "http://a b:1"],
    ] {
        let listed = urls.iter().map(|url| url.to_string()).collect();
        let address = CoordinatorAddress::Etcd {
            urls: listed,
            tls: None,
        };
        let result = Coordinator::new(address, layout());
        assert!(
            matches!(result, Err(CoordinatorError::BadAddress { .. })),
            "{urls:?}"
        );
    }
}

#[tokio::test]
async fn an_operator_can_read_the_records() {
    let server = Server::start(Kind::Etcd).await;
    read(&server.client(), FIRST).await;
    note(&server.client(), 2, &[(FIRST, 4096)]).await;
    assert_eq!(get(&server, FIRST_KEY).await, FIRST_VALUE);
    let notes = get(&server, &FIRST_KEY.replace("databases/0", "commits/2")).await;
    assert_eq!(
        notes,
        r#"{"format":1,"commits":[{"unix_seconds":0,"timeline":0,"positions":{"0":4096}}]}"#
    );
}

#[tokio::test]
async fn a_swap_takes_one_round_trip_whether_it_wins_or_not() {
    const TRANSACTIONS: &str = r#"grpc_server_started_total{grpc_method="Txn""#;
    let server = Server::start(Kind::Etcd).await;
    let client = server.client();
    let old = read(&client, FIRST).await;
    let before = metric(&server, TRANSACTIONS).await;
    for epoch in [1, 2] {
        assert_eq!(
            swap(&client, &old, &claimed(&old, epoch)).await,
            claimed(&old, 1)
        );
    }
    assert_eq!(metric(&server, TRANSACTIONS).await, before + 2);
}

#[tokio::test]
async fn an_equal_record_in_another_spelling_is_swapped() {
    let server = Server::start(Kind::Etcd).await;
    let sorted: Value = serde_json::from_str(FIRST_VALUE).unwrap();
    put(&server, FIRST_KEY, &format!("{sorted:#}\n")).await;
    let new = claimed(&initial(FIRST), 1);
    assert_eq!(swap(&server.client(), &initial(FIRST), &new).await, new);
}

#[tokio::test]
async fn an_unreadable_record_is_reported_kept_and_hides_no_other() {
    let server = Server::start(Kind::Etcd).await;
    let client = server.client();
    read(&client, SECOND).await;
    let later_format = FIRST_VALUE.replace(r#""format":1"#, r#""format":2"#);
    for value in [
        "",
        "{}",
        &later_format,
        &FIRST_VALUE.replace("[1,2,3]", "[]"),
    ] {
        put(&server, FIRST_KEY, value).await;
        let request = swap_request(&initial(FIRST), &claimed(&initial(FIRST), 1));
        let result = client.ask(FIRST, request).await;
        assert!(matches!(result, Err(CoordinatorError::BadRecord { key, .. }) if key == FIRST_KEY));
        assert_eq!(get(&server, FIRST_KEY).await, value);
        assert_eq!(next(&mut client.watch()).await.0, SECOND);
    }
}

#[tokio::test]
async fn a_compaction_under_a_watch_makes_it_list_again() {
    let server = Server::start(Kind::Etcd).await;
    let client = server.client();
    create(&client, 0..1100).await;
    let mut watch = client.watch();
    let mut listed = BTreeSet::from([next(&mut watch).await.0]);
    let revision = &put(&server, "/other", "").await["header"]["revision"];
    gateway(
        &server,
        "compaction",
        json!({ "revision": revision, "physical": true }),
    )
    .await;
    let mut events = 1;
    while listed.len() < 1100 {
        listed.insert(next(&mut watch).await.0);
        events += 1;
    }
    assert!(events > 1100, "the list was meant to break");
}

#[tokio::test]
async fn a_dead_or_hung_member_fails_no_call() {
    let faults: [fn(&mut Server); 2] = [Server::kill, |member| member.pause()];
    for fault in faults {
        let mut members = three_members().await;
        let (client, watcher) = (client_of(&members), client_of(&members));
        advance(&client).await;
        let mut watch = watcher.watch();
        next(&mut watch).await;
        fault(&mut members[0]);
        advance(&client_of(&members)).await;
        wait_for(&mut watch, FIRST, &advance(&client).await).await;
    }
}

#[tokio::test]
async fn losing_the_leader_loses_no_swap() {
    let mut members = three_members().await;
    members.reverse();
    let client = client_of(&members);
    let record = advance(&client).await;
    members[0].pause();
    let reply = eventually(async || try_read(&client, FIRST).await).await;
    assert_eq!(reply.assignment, record);
}

#[tokio::test]
async fn a_swap_that_went_to_a_dead_leader_ends_with_the_election() {
    // An election may outlast a call, so it can take several tries. A lost swap never succeeds.
    eventually(async || {
        let members = three_members().await;
        let client = client_of(&members);
        let old = eventually(async || try_read(&client, FIRST).await)
            .await
            .assignment;
        members[2].pause();
        // The others still follow it, for a second or more.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        client
            .ask(FIRST, swap_request(&old, &claimed(&old, 1)))
            .await
    })
    .await;
}

#[tokio::test]
async fn a_member_without_a_quorum_answers_no_read() {
    let mut members = three_members().await;
    let (client, watcher) = (client_of(&members[2..]), client_of(&members[2..]));
    advance(&client).await;
    let mut watch = watcher.watch();
    next(&mut watch).await;
    members[..2].iter_mut().for_each(Server::kill);
    assert_unavailable(try_read(&client, FIRST)).await;
    until(|| !watcher.is_reachable()).await;
}

#[tokio::test]
async fn old_values_are_dropped_unless_others_use_etcd_too() {
    const COMPACTED_TO: &str = "etcd_debugging_mvcc_compact_revision";
    for foreign_key in ["/a", "/candor0", "z"] {
        let server = Server::start(Kind::Etcd).await;
        let client = server.client();
        let mut record = advance(&client).await;
        assert!(client.compact(5).await.unwrap());
        for _ in 0..20 {
            record = advance(&client).await;
        }
        for _ in 0..2 {
            assert!(client.compact(5).await.unwrap());
        }
        let compacted_to = metric(&server, COMPACTED_TO).await;
        assert!(compacted_to > 15, "{compacted_to}");
        assert_eq!(next(&mut client.watch()).await, (FIRST, record));

        put(&server, foreign_key, "").await;
        assert!(!client.compact(0).await.unwrap());
        assert_eq!(metric(&server, COMPACTED_TO).await, compacted_to);
    }
}

#[tokio::test]
async fn files_that_go_back_are_noticed_by_one_node_for_all_and_a_restart_is_not() {
    let mut server = Server::start(Kind::Etcd).await;
    let client = server.client();
    client.declare_restore().await.unwrap();
    let first = read(&client, FIRST).await;
    let mut record = Assignment {
        doubted: false,
        ..claimed(&first, 1)
    };
    let request = swap_request(&first, &record);
    client.ask(FIRST, request).await.unwrap();
    server.restart().await;
    let found = eventually(async || try_read(&client, FIRST).await).await;
    assert_eq!(found.assignment, record);

    let (backup, backed_up) = (server.back_up(), record.clone());
    for epoch in 2..10 {
        let next = claimed(&record, epoch);
        let request = swap_request(&record, &next);
        record = client.ask(FIRST, request).await.unwrap().assignment;
    }
    server.restore(backup.path()).await;
    let found = eventually(async || try_read(&client, FIRST).await).await;
    assert!(found.assignment.doubted && found.assignment.epoch == backed_up.epoch);
    // A deposed active would expect just what is stored.
    let request = swap_request(&backed_up, &claimed(&backed_up, 2));
    let answer = server.client().ask(FIRST, request).await.unwrap();
    assert_eq!(answer.assignment, found.assignment);
}

#[tokio::test]
async fn an_older_revision_is_believed_though_others_make_up_for_it_at_once() {
    const TXNS: &str = r#"grpc_server_handled_total{grpc_code="OK",grpc_method="Txn""#;
    // On a busy machine the read may run out of time.
    let found = eventually(async || {
        let mut server = Server::start(Kind::Etcd).await;
        let client = server.client();
        client.declare_restore().await.unwrap();
        let first = read(&client, FIRST).await;
        let record = Assignment {
            doubted: false,
            ..claimed(&first, 1)
        };
        swap(&client, &first, &record).await;
        let backup = server.back_up();
        advance(&client).await;
        advance(&client).await;
        server.restore(backup.path()).await;
        // This connects, and does not look for a restore.
        eventually(async || client.domain("example.test").await).await;

        let (before, mut reading) = (metric(&server, TXNS).await, pin!(try_read(&client, FIRST)));
        assert!(reading.as_mut().now_or_never().is_none());
        let is_answered = async || (metric(&server, TXNS).await > before).then_some(());
        eventually(async || is_answered().await.ok_or(TXNS)).await;
        for _ in 0..3 {
            put(&server, "/another-user", "").await;
        }
        reading.await
    });
    assert!(found.await.assignment.doubted);
}

#[tokio::test]
async fn the_raft_index_is_stored_only_after_a_change() {
    const KEY: &str = "/candor/01010101010101010101010101010101/generation";
    const RAFT_INDEX: &str = "etcd_server_proposals_applied_total";
    const LOOKS: &str = r#"grpc_server_handled_total{grpc_code="OK",grpc_method="Status""#;
    let server = Server::start(Kind::Etcd).await;
    let (client, looker) = (server.client(), server.client());
    let reach = async |name, least| {
        let look = async || (metric(&server, name).await >= least).then_some(());
        eventually(async || look().await.ok_or(name)).await;
    };
    let after_some_looks = async || {
        reach(LOOKS, metric(&server, LOOKS).await + 4).await;
        get(&server, KEY).await
    };
    tokio::spawn(async move { looker.keep_looking_for_restores().await });
    reach(RAFT_INDEX, 128).await;
    let filled = after_some_looks().await;

    // Like the trial writes of an idle cluster.
    let key = BASE64_STANDARD.encode("/candor/absent");
    let compare = json!({ "key": key, "target": "VERSION", "version": 1 });
    let trial = json!({ "compare": [compare], "success": [{ "requestPut": { "key": key } }] });
    for _ in 0..40 {
        gateway(&server, "txn", trial.clone()).await;
    }
    assert_eq!(after_some_looks().await, filled);

    advance(&client).await;
    assert_ne!(after_some_looks().await, filled);
}
