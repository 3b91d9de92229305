use super::*;
use crate::Move;
use crate::message::{Session, Witness};

/// An active that has been shown the older record returned, and has heard from an acker since.
fn with_proof() -> (Context, Active, Assignment) {
    let (mut cx, epoch) = (Context::of_new_copy(), Epoch(1));
    let old = Assignment::new([0, 1, 2].map(NodeId).into());
    let own = Assignment {
        epoch,
        published_epoch: epoch,
        ..old.successor()
    };
    cx.store.lead(epoch).unwrap();
    cx.coordinator.known = Some(own.clone());
    let mut active = Active::new(&cx, own);
    assert!(!puts_back(&mut cx, &mut active, &old));
    active.proven = active.dispatch.probe();
    (cx, active, old)
}

fn ack(session: Session, probe: u64) -> Ack {
    Ack {
        session,
        durable: Position::START,
        probe,
        caught_up: true,
        disk_works: true,
        disk_wait: Default::default(),
        disk_lies: false,
        room: Ok(0),
        is_sound: true,
        is_filling: false,
        verified_for: None,
        is_verified_short: false,
        placement: 0,
    }
}

fn puts_back(cx: &mut Context, active: &mut Active, shown: &Assignment) -> bool {
    cx.coordinator.withdraw();
    cx.coordinator.known = Some(shown.clone());
    active.revise(cx);
    cx.coordinator.proposal().is_some()
}

#[track_caller]
fn assert_needs_a_new_proof(cx: &mut Context, active: &mut Active, shown: &Assignment) {
    assert!(!puts_back(cx, active, shown));
    active.proven = active.dispatch.probe();
    assert!(puts_back(cx, active, shown));
}

#[test]
fn only_an_acker_that_counts_is_a_witness_and_only_in_its_session() {
    let (mut cx, mut active, _) = with_proof();
    let (node, session) = (NodeId(1), Session(7));
    active.feeds.get_mut(&node).unwrap().ack = Some(ack(session, 0));
    let is_heard = |active: &Active, cx: &Context, node, session| {
        let proof = active.hear_witness(cx, Witness { node, session });
        proof.is_some_and(|proof| active.is_proven(proof))
    };
    assert!(!is_heard(&active, &cx, node, session));
    active.ackers.jointly_held = Position::START;
    (active.ackers.marks).insert(node, (InstanceId::default(), Position::START));
    assert!(is_heard(&active, &cx, node, session));
    assert!(!is_heard(&active, &cx, node, Session(6)));
    assert!(!is_heard(&active, &cx, NodeId(2), session));
    cx.coordinator.propose(Assignment {
        ackers: vec![NodeId(2)],
        ..active.assignment.successor()
    });
    assert!(!is_heard(&active, &cx, node, session));
}

#[test]
fn a_passive_that_is_being_taken_off_the_record_is_not_shown_as_an_acker() {
    let ((mut cx, mut active, _), node) = (with_proof(), NodeId(1));
    let feed = active.feeds.get_mut(&node).unwrap();
    feed.ack = Some(ack(Session(7), 0));
    let without = active.assignment.successor();
    active.assignment.ackers = vec![node];
    (active.assignment).enrol(node, feed.follower.0, feed.follower.1);
    for (proposal, is_acker) in [(active.assignment.successor(), true), (without, false)] {
        cx.coordinator.withdraw();
        cx.coordinator.propose(proposal);
        assert_eq!(active.passives(&cx)[0].is_acker, is_acker);
    }
}

#[test]
fn the_same_old_record_needs_a_new_proof_after_the_own_one_was_put_back() {
    let (mut cx, mut active, old) = with_proof();
    assert!(puts_back(&mut cx, &mut active, &old));
    let put_back = cx.coordinator.proposal().unwrap().clone();
    active.swapped(&mut cx, put_back);
    assert_needs_a_new_proof(&mut cx, &mut active, &old);
}

#[test]
fn the_same_old_record_needs_a_new_proof_after_the_own_one_came_back_by_itself() {
    let (mut cx, mut active, old) = with_proof();
    let own = active.assignment.clone();
    assert!(!puts_back(&mut cx, &mut active, &own));
    assert_needs_a_new_proof(&mut cx, &mut active, &old);
}

#[test]
fn no_acker_starts_to_count_while_the_record_is_in_doubt() {
    let (mut cx, mut active, _) = with_proof();
    for node in [1, 2].map(NodeId) {
        active.assignment.enrol(node, cx.instance, cx.folder);
    }
    for generation in [1, 0] {
        cx.coordinator.known = Some(active.assignment.clone().as_of(generation));
        active.mark_ackers(&mut cx);
        assert_eq!(active.ackers.marks.is_empty(), generation == 1);
    }
}

#[test]
fn the_word_of_every_copy_includes_the_new_one_of_a_closing_move() {
    let (mut cx, active, old) = with_proof();
    let (leaving, joining) = (NodeId(2), NodeId(3));
    let own = Assignment {
        closing: Some(Move { leaving, joining }),
        ..active.assignment
    };
    let mut active = Active::new(&cx, own);
    active.mover.has_tried_to_finish = true;
    for node in [1, 2, 3].map(NodeId) {
        assert!(!puts_back(&mut cx, &mut active, &old));
        let echo = ack(Session(7), active.dispatch.probe());
        active.feeds.get_mut(&node).unwrap().ack = Some(echo);
    }
    assert!(puts_back(&mut cx, &mut active, &old));
}
