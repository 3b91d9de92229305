use super::*;
use crate::status::Survey;
use crate::status::tests::{active, conclude, passive};
use crate::status::{CopyState, NodeStatus};

const NODES: u32 = 150;

fn healthy_fleet() -> ClusterStatus {
    let node = |id| NodeStatus {
        up: true,
        ..NodeStatus::of(&Survey::new(BTreeMap::new()), NodeId(id), None)
    };
    let database = |id: u32| {
        let mut database = conclude([active(3, &[2, 3]), passive(1, 3), passive(1, 3)].map(Some));
        for (copy, rank) in database.copies.iter_mut().zip(0..) {
            copy.node = NodeId((id + rank) % NODES + 1);
        }
        (database.id, database.active) = (DatabaseId(id), Some(database.copies[0].node));
        database
    };
    ClusterStatus {
        may_lack_databases: false,
        page_bytes: 0,
        answered_by: NodeId(1),
        coordinator_reachable: true,
        coordinator_problem: None,
        coordinator_warnings: Vec::new(),
        nodes: (1..=NODES).map(node).collect(),
        databases: (0..2400).map(database).collect(),
        archive: None,
        sites: Vec::new(),
        cold: None,
    }
}

fn after(trouble: impl FnOnce(&mut ClusterStatus)) -> Overview {
    let mut status = healthy_fleet();
    trouble(&mut status);
    let json = serde_json::to_vec(&Overview::new(status, Supplement::default())).unwrap();
    assert!(json.len() < 100_000, "{} bytes", json.len());
    serde_json::from_slice(&json).unwrap()
}

fn kinds(overview: &Overview) -> Vec<ProblemKind> {
    overview.problems.iter().map(|it| it.kind).collect()
}

#[test]
fn repaired_pages_are_told_of_and_leave_the_verdict_alone() {
    let overview = after(|status| {
        let counts = &mut status.databases[0].copies[1].counts;
        (counts.pages_detected, counts.pages_repaired) = (5, 5);
    });
    assert_eq!(
        (overview.verdict, kinds(&overview)),
        (Verdict::Ok, vec![ProblemKind::BadPages])
    );
    let node = &overview.nodes[1];
    assert_eq!(
        (
            node.copies,
            node.actives,
            node.disks[0].pages.pages_repaired
        ),
        (48, 16, 5)
    );
    assert!(overview.worst_databases.is_empty());
}

#[test]
fn a_dead_node_is_one_problem_however_many_copies_it_has() {
    let overview = after(|status| {
        status.nodes[6].up = false;
        let copies = status.databases.iter_mut().flat_map(|it| &mut it.copies);
        (copies.filter(|it| it.node == NodeId(7))).for_each(|it| it.state = CopyState::Down);
    });
    assert_eq!(
        (overview.verdict, kinds(&overview)),
        (Verdict::Attention, vec![ProblemKind::NodeDown])
    );
    assert_eq!(overview.problems[0].databases.len(), 48);
}

#[test]
fn the_worst_comes_first_and_only_the_liar_is_named() {
    let overview = after(|status| {
        status.databases[0].copies[2].disk_lies = true;
        status.databases[2000].state = DatabaseState::Activating;
    });
    assert_eq!(overview.verdict, Verdict::Critical);
    assert_eq!(
        kinds(&overview),
        [ProblemKind::DatabaseOffline, ProblemKind::DiskLies]
    );
    let liars = overview.nodes.iter().filter(|it| it.disks[0].lies);
    assert_eq!(Vec::from_iter(liars.map(|it| it.id)), [NodeId(3)]);
    assert_eq!(overview.worst_databases[0].id, DatabaseId(2000));
}

#[test]
fn it_stays_small_when_every_database_is_offline() {
    let overview = after(|status| {
        (status.databases.iter_mut()).for_each(|it| it.state = DatabaseState::Activating)
    });
    assert_eq!(
        (overview.problem_count, overview.problems.len()),
        (2400, 50)
    );
    assert_eq!(overview.problem_counts[&ProblemKind::DatabaseOffline], 2400);
}

#[test]
fn only_a_database_that_is_offline_at_both_looks_is_critical() {
    let verdict = |second: DatabaseState| {
        let overview = after(|status| {
            let mut later = healthy_fleet();
            later.databases[7].state = second;
            let later = std::cell::Cell::new(Some(later.databases.swap_remove(7)));
            status.databases[7].state = DatabaseState::Activating;
            second_look::take_recovered(&mut status.databases, |_| later.take().unwrap());
        });
        overview.verdict
    };
    assert_eq!(verdict(DatabaseState::Online), Verdict::Ok);
    assert_eq!(verdict(DatabaseState::Waiting), Verdict::Critical);
}

#[test]
fn the_database_with_the_fewest_healthy_copies_is_listed_first() {
    let overview = after(|status| {
        for database in &mut status.databases[..48] {
            database.copies[1].state = CopyState::Down;
        }
        status.databases[40].copies[2].state = CopyState::Down;
    });
    assert_eq!(overview.worst_databases[0].id, DatabaseId(40));
}

#[test]
fn the_second_look_takes_no_word_of_an_earlier_epoch() {
    let overview = after(|status| {
        status.databases[7].state = DatabaseState::Activating;
        status.databases[7].epoch.0 += 1;
        second_look::take_recovered(&mut status.databases, |_| {
            healthy_fleet().databases.swap_remove(7)
        });
    });
    assert_eq!(overview.verdict, Verdict::Critical);
}

#[test]
fn an_internal_error_needs_attention() {
    let troubles = serde_json::from_str(r#"{"broken_databases": [3]}"#).unwrap();
    let supplement = Supplement {
        troubles: [(NodeId(2), troubles)].into(),
        ..Supplement::default()
    };
    let overview = Overview::new(healthy_fleet(), supplement);
    assert_eq!(overview.verdict, Verdict::Attention);
    assert_eq!(overview.problems[0].databases, [DatabaseId(3)]);
}

#[test]
fn pages_are_not_said_to_be_all_repaired_while_one_is_pending() {
    let overview = after(|status| {
        let copy = &mut status.databases[0].copies[1];
        (
            copy.counts.pages_detected,
            copy.counts.pages_repaired,
            copy.pages_pending,
        ) = (5, 5, 1);
    });
    let texts = String::from_iter(overview.problems.into_iter().map(|it| it.text));
    assert!(
        texts.contains("5 bad pages caught, 1 still to repair"),
        "{texts}"
    );
}
