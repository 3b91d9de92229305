use super::*;
use crate::standing::Standing;

#[test]
fn a_candidate_that_is_refused_does_not_claim_again_at_once() {
    let (mut cx, epoch) = (Context::of_new_copy(), Epoch(1));
    let claim = Assignment {
        epoch,
        ..Assignment::new([0, 1, 2].map(NodeId).into())
    };
    let mut role = Role::Candidate(Box::new(Candidate::new(&cx, claim)));
    role.receive(&mut cx, NodeId(2), Message::Superseded { epoch });
    assert!(matches!(role, Role::Leaderless(_)));
    assert!(!cx.standing().willing);
    cx.now += UNWILLING_FOR;
    assert!(cx.standing().willing);
}

/// What the copy sends when it is next advanced, two seconds on.
fn sent_later(role: &mut Role, cx: &mut Context) -> Vec<Message> {
    cx.actions.clear();
    cx.now += Duration::from_secs(2);
    role.advance(cx);
    let sent = cx.actions.drain(..).filter_map(|action| match action {
        crate::Action::Send(_, message) => Some(message),
        _ => None,
    });
    sent.collect()
}

#[test]
fn a_fenced_copy_that_is_never_greeted_offers_to_follow() {
    let (mut cx, leader) = (Context::of_new_copy(), NodeId(1));
    cx.up.insert(leader);
    let mut role = Role::Leaderless(Canvass::new(&cx));
    role.receive(
        &mut cx,
        leader,
        Message::Fence {
            epoch: Epoch(1),
            claimant: InstanceId(1),
        },
    );
    let sent = sent_later(&mut role, &mut cx);
    assert!(matches!(sent[..], [Message::Follow { .. }]), "{sent:?}");
}

#[test]
fn a_passive_warns_of_an_old_record_until_its_leader_answers() {
    let (mut cx, leader) = (Context::of_new_copy(), NodeId(1));
    cx.up.insert(leader);
    cx.highest_version = 9;
    let mut role = Role::Leaderless(Canvass::new(&cx));
    role.receive(
        &mut cx,
        leader,
        Message::Lead {
            epoch: Epoch(1),
            claimant: InstanceId(1),
        },
    );
    role.observe(&mut cx, &Assignment::new([0, 1, 2].map(NodeId).into()));
    let is_warning = |message: &Message| matches!(message, Message::CoordinatorBehind);
    assert!(sent_later(&mut role, &mut cx).iter().any(is_warning));
    role.receive(&mut cx, leader, Message::WillCheckCoordinator);
    assert!(!sent_later(&mut role, &mut cx).iter().any(is_warning));
}

#[test]
fn an_epoch_is_promised_to_one_instance_on_one_node() {
    let (mut cx, epoch) = (Context::of_new_copy(), Epoch(5));
    cx.up.extend([NodeId(1), NodeId(2)]);
    let mut role = Role::Leaderless(Canvass::new(&cx));
    let mut obeys = |node, claimant| {
        let claimant = InstanceId(claimant);
        role.receive(&mut cx, NodeId(node), Message::Fence { epoch, claimant });
        let answer = cx.actions.pop_back();
        matches!(answer, Some(crate::Action::Send(_, Message::Fenced { .. })))
    };
    assert!(obeys(1, 7));
    assert!(!obeys(2, 8), "another node");
    assert!(!obeys(1, 9), "another process of the same node");
    assert!(obeys(1, 7));
}

#[test]
fn a_passive_leaves_a_leader_that_keeps_saying_that_it_never_led() {
    let (mut cx, leader) = (Context::of_new_copy(), NodeId(1));
    cx.up.insert(leader);
    let mut role = Role::Leaderless(Canvass::new(&cx));
    role.receive(
        &mut cx,
        leader,
        Message::Lead {
            epoch: Epoch(17),
            claimant: InstanceId(1),
        },
    );
    let forgetful = || {
        Message::Leaderless(Standing {
            promised: Epoch(15),
            ..Standing::default()
        })
    };
    role.receive(&mut cx, leader, forgetful());
    assert!(matches!(role, Role::Passive(_)));
    cx.now += STRAGGLERS_END_AFTER;
    role.receive(&mut cx, leader, forgetful());
    assert!(matches!(role, Role::Leaderless(_)));
}
