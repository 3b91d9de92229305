//! A node's record, and then a peer's credential, which is the input's last 32 bytes.
//!
//! Whatever the record says, each process must come to rest after a few writes. Once admitted, it
//! must be the only one whom peers let in.

use std::net::SocketAddr;
use std::time::Duration;

use candor_cluster::fuzzing::{Credential, Record, State, Step, decide, exchange_credentials};
use candor_cluster::{Applicant, NodeRecord, Process, Roster};
use candor_replica::{DataFolderId, NodeId};
use tokio::io::{join, sink};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::rigs::sessions::block_on;

const NODE: NodeId = NodeId(1);
const CREDENTIAL_BYTES: usize = 32;
const MAX_WRITES: usize = 2;

pub fn run(input: &[u8]) {
    let (json, credential) = input.split_at(input.len().saturating_sub(CREDENTIAL_BYTES));
    let Ok(record) = NodeRecord::decode("key", json) else {
        return;
    };
    assert!(!record.to_string().is_empty());
    let roster = roster_with(&record);
    let mut stream = join(credential, sink());
    if let Ok(terms) = block_on(exchange_credentials(&mut stream, &roster, NODE)) {
        let shown = terms.credential;
        assert!(shown.generation == 0 || port_key_in(&record) == Some(shown.port_key));
        assert_eq!(shown.address, shown_by(&record, 0).address);
    }
    for (port, port_key, folder_key) in [(1, 1, 1), (1, 2, 1), (1, 2, 2), (2, 2, 1), (2, 2, 2)] {
        let me = applicant(port, port_key, folder_key);
        let admitted = [1, record.generation.max(1), u64::MAX].map(|generation| State::Admitted {
            generation,
            address: at(port),
        });
        for state in admitted.into_iter().chain([State::Applying]) {
            apply(&me, state, record.clone());
            apply(&me, state, NodeRecord::moved(Some(&record), at(2)));
        }
    }
}

/// The second look comes after any challenge has run out.
fn apply(me: &Applicant, mut state: State, mut record: NodeRecord) {
    let start = Instant::now();
    for now in [start, start + Duration::from_secs(60)] {
        for writes in 0.. {
            assert!(writes <= MAX_WRITES, "it keeps writing {record:?}");
            assert_eq!(NodeRecord::decode("key", &record.encode()).unwrap(), record);
            match decide(me, &mut state, Some(&record), now) {
                Step::Wait => break,
                Step::Write(new) => record = new,
                Step::Refuse(refusal) => return assert!(!refusal.to_string().is_empty()),
            }
        }
    }
    assert!(matches!(state, State::Admitted { .. }), "it waits for good");
    assert!(record.generation > 0 && !record.challenged);
    let (roster, own) = (roster_with(&record), me.process.port_key);
    assert!(roster.allows(NODE, shown_by(&record, own)));
    assert!(!roster.allows(NODE, shown_by(&record, own + 1)));
}

fn roster_with(record: &NodeRecord) -> Roster {
    let roster = Roster::default();
    roster.note(NODE, record);
    roster
}

fn port_key_in(record: &NodeRecord) -> Option<u64> {
    record.process.as_ref().map(|process| process.port_key)
}

fn shown_by(record: &NodeRecord, port_key: u64) -> Credential {
    Credential::new(record.generation, Some(record.address), port_key)
}

fn at(port: u16) -> SocketAddr {
    ([10, 0, 0, 1], port).into()
}

fn applicant(port: u16, port_key: u64, folder_key: u64) -> Applicant {
    Applicant {
        node: NODE,
        process: Process {
            host: "mail1".into(),
            pid: 7,
            data_dir: "/data".into(),
            folder: DataFolderId(1),
            port_key,
            folder_key,
        },
        address: watch::channel(Some(at(port))).1,
        listens_at: Box::new(move |address| address == at(port)),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let moved = NodeRecord::moved(None, at(1));
    let running = NodeRecord {
        process: Some(applicant(1, 1, 1).process),
        ..moved.clone()
    };
    let challenged = NodeRecord {
        challenged: true,
        ..running.clone()
    };
    let seed = |record: NodeRecord| {
        let shown = shown_by(&record, 1);
        let words = [shown.generation, shown.address, shown.port_key, 0].map(u64::to_le_bytes);
        [&record.encode(), words.as_flattened()].concat()
    };
    [moved, running, challenged].map(seed).into()
}
