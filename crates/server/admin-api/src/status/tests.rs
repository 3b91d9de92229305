use std::time::Duration;

use candor_host::{CopyReport, NodeReport};
use candor_replica::{CopyStatus, PassiveStatus, RoleName, WaitReason, Waiting};
use candor_store::{Epoch, Position};
use serde_json::json;

use super::CopyState::{CatchingUp, Down, Healthy, Repairing, Seeding};
use super::*;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn copy(role: RoleName, epoch: u32) -> CopyStatus {
    CopyStatus {
        role,
        epoch: Epoch(epoch),
        caught_up: true,
        seeding: false,
        log_end: Position(9000),
        applied: Position(9000),
        counts: Default::default(),
        pages_unrepairable: 0,
        pages_unconfirmed: 0,
        pages_rejected: 0,
        kept_log: Default::default(),
        sweeping: false,
        scrubbed: (0, 0),
        verified: None,
        disk_lies: false,
        pages_pending: 0,
        waiting: None,
        unproven_watch: None,
        loss: None,
        diverged: Vec::new(),
        disk_trouble: None,
        room: Ok(u64::MAX),
        passives: Vec::new(),
    }
}

pub(crate) fn active(epoch: u32, passives: &[u32]) -> CopyStatus {
    let feed = |&node| PassiveStatus {
        node: NodeId(node),
        lag_bytes: 100,
        lag: Duration::from_millis(2),
        is_acker: true,
    };
    CopyStatus {
        passives: passives.iter().map(feed).collect(),
        ..copy(RoleName::Active, epoch)
    }
}

pub(crate) fn passive(of: u32, epoch: u32) -> CopyStatus {
    copy(RoleName::Passive { of: NodeId(of) }, epoch)
}

fn waiting(mut copy: CopyStatus, reason: WaitReason, nodes: &[u32]) -> CopyStatus {
    let nodes = nodes.iter().copied().map(NodeId).collect();
    copy.waiting = Some(Waiting { reason, nodes });
    copy
}

fn conclude_reports(reports: [Option<CopyReport>; 3]) -> DatabaseStatus {
    let reports = NODES.into_iter().zip(reports).filter_map(|(node, report)| {
        let copies = [(DatabaseId(0), report?)].into();
        let quarantines = Default::default();
        Some((
            node,
            NodeReport {
                disks: Vec::new(),
                build: Default::default(),
                level: 0,
                set_aside: Vec::new(),
                read_path: Default::default(),
                space: None,
                no_vote: None,
                unsettled: Vec::new(),
                copies,
                quarantines,
            },
        ))
    });
    Survey::new(reports.collect()).conclude(DatabaseId(0), &NODES, Epoch(77))
}

pub(crate) fn conclude(copies: [Option<CopyStatus>; 3]) -> DatabaseStatus {
    conclude_reports(copies.map(|copy| copy.map(Box::new).map(CopyReport::Open)))
}

fn states(status: &DatabaseStatus) -> Vec<CopyState> {
    status.copies.iter().map(|copy| copy.state).collect()
}

#[test]
fn a_sound_database_has_the_published_shape() {
    let status = conclude([active(3, &[2, 3]), passive(1, 3), passive(1, 3)].map(Some));
    assert!(status.is_healthy());
    let mut found = serde_json::to_value(status).unwrap();
    found["copies"] = found["copies"][1].take();
    let expected = json!({
        "id": 0, "epoch": 3, "active": 1, "preferred": null,
        "state": "online", "waiting_for": [], "reason": null,
        "short_of_room": null,
        "copies": {"node": 2, "state": "healthy", "lag_bytes": 100, "lag_ms": 2, "problem": null,
                   "pages_detected": 0, "pages_repaired": 0, "pages_pending": 0,
                   "pages_given_up": 0,
                   "pages_unrepairable": 0, "from_patches": 0, "from_newer_patches": 0,
                   "from_log": 0, "from_archive": 0, "sources_refused": 0, "log_holes_found": 0,
                   "log_holes_filled": 0, "hedged_reads": 0, "hedged_pages": 0,
                   "scrub_passes": 0, "scrubbed_to": 0, "pages": 0,
                   "verified_to": null, "sweeping": false, "disk_lies": false,
                   "pages_unconfirmed": 0, "pages_rejected": 0,
                   "kept_log_bytes": 0, "kept_log_alarm": null,
                   "diverged": false, "set_aside": [], "disk": 1},
        "quarantined_mailboxes": 0,
    });
    assert_eq!(found, expected);
}

#[test]
fn passives_of_a_dead_active_are_neither_online_nor_healthy() {
    let status = conclude([None, Some(passive(1, 3)), Some(passive(1, 3))]);
    assert_eq!(
        (status.state, status.active),
        (DatabaseState::Activating, None)
    );
    assert_eq!(states(&status), [Down, CatchingUp, CatchingUp]);
}

#[test]
fn an_active_of_an_older_epoch_does_not_count() {
    let status = conclude([active(3, &[2, 3]), active(4, &[3]), passive(2, 4)].map(Some));
    assert_eq!((status.active, status.epoch), (Some(NodeId(2)), Epoch(4)));
    assert_eq!(states(&status), [CatchingUp, Healthy, Healthy]);

    let candidate = copy(RoleName::Activating, 4);
    let status = conclude([Some(active(3, &[2, 3])), Some(candidate), None]);
    assert_eq!(
        (status.state, status.active),
        (DatabaseState::Activating, None)
    );
}

#[test]
fn a_waiting_database_says_for_whom() {
    let alone = waiting(active(3, &[]), WaitReason::NoSecondCopy, &[2, 3]);
    let status = conclude([Some(alone), None, None]);
    assert_eq!(
        (status.state, status.active),
        (DatabaseState::Waiting, None)
    );
    assert_eq!(status.waiting_for, NODES[1..]);

    let stale = copy(RoleName::Leaderless, 3);
    let old = waiting(stale.clone(), WaitReason::MayHoldNewestMail, &[3]);
    let status = conclude([Some(old), Some(stale), None]);
    assert_eq!(status.waiting_for, [NodeId(3)]);
    assert_eq!(
        status.reason,
        Some(WaitReason::MayHoldNewestMail.to_string())
    );

    let status = conclude([None, None, None]);
    assert_eq!(
        (status.state, status.epoch),
        (DatabaseState::Waiting, Epoch(77))
    );
    assert_eq!(status.waiting_for, NODES);
}

#[test]
fn a_cut_off_copy_that_waits_does_not_make_the_database_wait() {
    let cut_off = waiting(
        copy(RoleName::Leaderless, 3),
        WaitReason::NoSecondCopy,
        &[1],
    );
    let status = conclude([active(3, &[2]), passive(1, 3), cut_off].map(Some));
    assert_eq!(status.state, DatabaseState::Online);
    assert_eq!(states(&status), [Healthy, Healthy, CatchingUp]);
}

#[test]
fn a_passive_is_healthy_only_if_it_and_the_active_both_say_so() {
    type Edit = fn(&mut Vec<PassiveStatus>, &mut CopyStatus);
    let cases: [(Edit, CopyState); 10] = [
        (|_, _| {}, Healthy),
        (|_, copy| copy.sweeping = true, Healthy),
        (|feeds, _| feeds.clear(), CatchingUp),
        (|feeds, _| feeds[0].is_acker = false, CatchingUp),
        (|feeds, _| feeds[0].lag = Duration::from_secs(5), CatchingUp),
        (|feeds, _| feeds[0].lag_bytes = 1 << 30, CatchingUp),
        (|_, copy| copy.caught_up = false, CatchingUp),
        (|_, copy| copy.pages_pending = 1, Repairing),
        (|_, copy| copy.seeding = true, Seeding),
        (|_, copy| copy.disk_trouble = Some("full".into()), Down),
    ];
    for (index, (edit, expected)) in cases.into_iter().enumerate() {
        let (mut active, mut passive) = (active(3, &[2]), passive(1, 3));
        edit(&mut active.passives, &mut passive);
        let status = conclude([Some(active), Some(passive), None]);
        assert_eq!(states(&status), [Healthy, expected, Down], "case {index}");
    }
}

#[test]
fn a_closed_copy_is_down_and_says_why() {
    let status = conclude_reports([Some(CopyReport::Closed("no root".into())), None, None]);
    assert_eq!(status.copies[0].state, Down);
    assert_eq!(status.copies[0].problem.as_deref(), Some("no root"));
}

#[test]
fn an_active_is_not_believed_if_the_record_names_a_later_one() {
    let report = CopyReport::Open(Box::new(active(4, &[2, 3])));
    let mut status = conclude_reports([Some(report), None, None]);
    let mut record = candor_replica::Assignment::new(NODES.into());
    for (epoch, state) in [(4, DatabaseState::Online), (5, DatabaseState::Waiting)] {
        (record.epoch, record.published_epoch) = (Epoch(epoch), Epoch(epoch));
        Survey::new([].into()).doubt_deposed_active(&mut status, &record);
        assert_eq!(status.state, state);
    }
}
