use serde_json::{Value, json};

use super::*;

/// Nodes 1 and 2 are dead, and share only database 0.
fn fleet(liars: &[u32]) -> Overview {
    let copy = |node: u32| {
        let lies = liars.contains(&node);
        let mut copy = json!(candor_replica::RepairCounts::default());
        let rest = json!({
            "node": node, "state": if node > 2 { "healthy" } else { "down" },
            "disk_lies": lies, "pages_detected": u8::from(lies), "pages_repaired": u8::from(lies),
            "lag_bytes": 0, "lag_ms": 0, "pages_pending": 0, "pages_unrepairable": 0,
            "pages_unconfirmed": 0, "pages_rejected": 0, "kept_log_bytes": 0, "pages": 0,
            "scrubbed_to": 0, "sweeping": false, "diverged": false, "set_aside": [],
        });
        (copy.as_object_mut().unwrap()).extend(rest.as_object().unwrap().clone());
        copy
    };
    let database = |id: u32| match id {
        0 => json!({
            "id": id, "epoch": 3, "state": "waiting", "waiting_for": [1, 2],
            "reason": "the newest mail may be on that copy alone",
            "copies": ([1, 2, 3].map(copy)), "quarantined_mailboxes": 0,
        }),
        _ => json!({
            "id": id, "epoch": 3, "state": "online", "waiting_for": [], "active": id % 50 + 101,
            "copies": ([101, 51, 1].map(|it| copy(id % 50 + it))), "quarantined_mailboxes": 0,
        }),
    };
    let node = |id| json!({"id": id, "up": id > 2, "rack": "", "draining": false});
    let status = json!({
        "page_bytes": 0, "answered_by": 3, "coordinator_reachable": true,
        "nodes": Value::from_iter((1..=150).map(node)),
        "databases": Value::from_iter((0..2400).map(database)),
    });
    Overview::new(
        serde_json::from_value(status).unwrap(),
        Supplement::default(),
    )
}

fn assert_short_and_telling(text: &str) {
    assert!(text.lines().count() <= 24, "{text}");
    for words in [
        "CRITICAL",
        "Database 0 waits",
        "Node 1 does not",
        "Node 2 does not",
        "force-activate",
    ] {
        assert!(text.contains(words), "{text}");
    }
}

#[test]
fn one_database_in_trouble_among_2400_fits_a_screen() {
    let text = render(&fleet(&[]), false);
    assert_short_and_telling(&text);
    assert!(text.lines().all(|it| it.len() <= 120), "{text}");
}

#[test]
fn lying_disks_do_not_push_the_verdict_off_the_screen() {
    let overview = fleet(&[10, 20, 30]);
    assert_short_and_telling(&render(&overview, false));
    assert!(render_with(&overview, Detail::Usual).lines().count() > 24);
    assert!(render(&overview, true).contains("The disk of node 30"));
}
