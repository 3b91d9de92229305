use std::time::Duration;

use candor_mail::{
    Answer, CallId, Change, CommitPoint, Era, HoldId, Operation, Refusal, Reply, Request,
};
use candor_replica::NodeId;
use candor_store::{Epoch, Position};

use crate::call::{FIRST_RETRY_PAUSE, MAX_WAIT_BEHIND};
use crate::{CALL_TIMEOUT, Client, Event, Links, PendingCall, Route, Step};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const TRY_AGAIN: Step = Step::Done(Err(Refusal::Unavailable));
const IN_DOUBT: Step = Step::Done(Err(Refusal::InDoubt));

/// Node 3, which has sent one change to node 1.
struct Sender {
    route: Route,
    call: PendingCall,
    first: CallId,
    now: Duration,
}

impl Sender {
    fn new() -> Self {
        let mut route = Route::new(NODES[2], 7, NODES.to_vec());
        let (call, step) = route.begin(Duration::ZERO, &change());
        Self {
            route,
            call,
            first: sent_to(1, step),
            now: Duration::ZERO,
        }
    }

    fn step(&mut self, event: Event) -> Step {
        let links = Links {
            nodes: &NODES,
            is_up: &|_| true,
            is_suspect: &|_| false,
        };
        self.route.step(&mut self.call, self.now, event, links)
    }

    fn refuse(&mut self, refusal: Refusal) -> Step {
        self.step(Event::Answer(Err(refusal)))
    }

    fn wake(&mut self) -> Step {
        self.now = self.call.wake_at();
        self.step(Event::Timer)
    }

    fn next_change(&mut self, to: u32) -> CallId {
        sent_to(to, self.route.begin(self.now, &change()).1)
    }
}

fn change() -> Request {
    Request {
        account: "ada@example.org".parse().unwrap(),
        incarnation: None,
        operation: Operation::Change(Change::DeleteAccount),
        watch: None,
    }
}

fn done() -> Reply {
    Reply::new(Answer::Done, None)
}

fn not_active(try_instead: u32, has_run: bool) -> Refusal {
    Refusal::NotActive {
        try_instead: Some(NodeId(try_instead)),
        has_run,
    }
}

#[track_caller]
fn sent_to(node: u32, step: Step) -> CallId {
    match step {
        Step::Send(way, id) if way.to == NodeId(node) => id,
        step => panic!("{step:?}"),
    }
}

#[test]
fn a_change_follows_a_hint_under_the_same_number_and_the_next_goes_straight_there() {
    let mut sender = Sender::new();
    assert_eq!(sender.refuse(not_active(3, false)), Step::Wait);
    assert_eq!(sender.step(Event::Timer), Step::Wait);
    let again = sent_to(3, sender.wake());
    assert_eq!(sender.now, FIRST_RETRY_PAUSE);
    assert_eq!((again.number, again.is_retry), (sender.first.number, true));
    assert_eq!(sender.next_change(1).settled_below, sender.first.number);

    sender.step(Event::Answer(Ok(done())));
    assert_eq!(sender.next_change(3).settled_below, sender.first.number + 1);
}

#[test]
fn news_of_another_active_ends_the_wait_for_a_silent_one() {
    let mut sender = Sender::new();
    assert_eq!(sender.step(Event::ActiveChanged), Step::Wait);
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    assert!(sent_to(2, sender.step(Event::ActiveChanged)).is_retry);
}

#[test]
fn an_old_actives_late_answer_does_not_undo_news_of_its_successor() {
    let mut sender = Sender::new();
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    sender.step(Event::Answer(Ok(done())));
    assert_eq!(sender.route.active(), NodeId(2));
}

#[test]
fn a_change_enters_a_new_era_only_if_no_earlier_sending_can_have_been_applied() {
    let mut sender = Sender::new();
    let again = sent_to(1, sender.refuse(Refusal::NewEra(Era(5))));
    assert_eq!((again.era, again.is_retry), (Era(5), false));

    sender.step(Event::NoAnswer);
    sent_to(2, sender.wake());
    assert_eq!(sender.refuse(Refusal::NewEra(Era(6))), IN_DOUBT);
    assert_eq!(sender.next_change(1).era, Era(6));
}

#[test]
fn an_overtaken_change_goes_again_with_the_new_position_but_only_while_its_client_waits() {
    let mut sender = Sender::new();
    let point = CommitPoint {
        epoch: Epoch(1),
        position: Position(900),
    };
    let again = sent_to(1, sender.refuse(Refusal::Overtaken(point, HoldId(4))));
    assert_eq!((again.seen, again.number), (point, sender.first.number));
    assert_eq!(again.hold, Some(HoldId(4)));
    // Another active may have a hold of the same number.
    sender.step(Event::NoAnswer);
    assert_eq!(sent_to(2, sender.wake()).hold, None);

    sender.now = CALL_TIMEOUT;
    assert_eq!(
        sender.refuse(Refusal::Overtaken(point, HoldId(4))),
        IN_DOUBT
    );
}

#[test]
fn a_change_names_the_position_of_the_last_reply_so_a_quiet_mailbox_needs_one_round_trip() {
    let (mut sender, mut reply) = (Sender::new(), done());
    reply.committed.position = Position(900);
    sender.step(Event::Answer(Ok(reply.clone())));
    assert_eq!(sender.next_change(1).seen, reply.committed);
}

#[test]
fn an_unanswered_change_is_given_up_at_its_deadline_and_counts_as_settled() {
    let mut sender = Sender::new();
    assert_eq!(sender.wake(), IN_DOUBT);
    assert_eq!(sender.now, CALL_TIMEOUT);
    assert_eq!(sender.next_change(1).settled_below, sender.first.number + 1);
}

#[test]
fn a_change_is_waited_for_as_long_as_it_advances_also_across_a_failover() {
    let mut sender = Sender::new();
    for _ in 0..5 {
        sender.now += CALL_TIMEOUT / 2;
        let again = sent_to(1, sender.refuse(Refusal::Advancing));
        assert_eq!((again.number, again.is_retry), (sender.first.number, true));
    }
    let last_progress = sender.now;
    sender.refuse(not_active(2, true));
    sent_to(2, sender.wake());
    assert_eq!(sender.wake(), IN_DOUBT);
    assert_eq!(sender.now, last_progress + CALL_TIMEOUT);
}

#[test]
fn a_change_is_refused_outright_only_if_no_sending_can_have_run() {
    for (first, outcome) in [
        (Event::Answer(Err(not_active(2, false))), TRY_AGAIN),
        (Event::Answer(Err(not_active(2, true))), IN_DOUBT),
        (Event::NoAnswer, IN_DOUBT),
    ] {
        let mut sender = Sender::new();
        sender.step(first);
        sent_to(2, sender.wake());
        sender.now = CALL_TIMEOUT - Duration::from_secs(1);
        assert_eq!(sender.refuse(Refusal::NotBegun), outcome);
    }
    let mut sender = Sender::new();
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    sent_to(2, sender.step(Event::ActiveChanged));
    assert_eq!(sender.refuse(Refusal::NoRoom), IN_DOUBT);
}

#[test]
fn a_long_change_that_has_ended_for_lack_of_room_is_refused_outright() {
    let mut sender = Sender::new();
    sent_to(1, sender.refuse(Refusal::Advancing));
    let outcome = sender.refuse(Refusal::FoundNoRoom);
    assert_eq!(outcome, Step::Done(Err(Refusal::NoRoom)));
}

#[test]
fn a_retry_that_a_receipt_calls_busy_is_not_in_doubt() {
    let mut sender = Sender::new();
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    sent_to(2, sender.step(Event::ActiveChanged));
    assert_eq!(sender.refuse(Refusal::FoundBusy), TRY_AGAIN);
}

#[test]
fn a_change_that_others_overtake_again_and_again_is_refused_before_it_is_in_doubt() {
    let mut sender = Sender::new();
    let overtaken = || Refusal::Overtaken(Default::default(), Default::default());
    for _ in 0..6 {
        sent_to(1, sender.refuse(overtaken()));
        sender.now += Duration::from_millis(1300);
    }
    assert_eq!(sender.refuse(overtaken()), TRY_AGAIN);
}

#[test]
fn a_call_waits_behind_a_long_change_for_minutes_and_is_then_refused_outright() {
    let mut sender = Sender::new();
    while sender.now < MAX_WAIT_BEHIND {
        assert!(!sent_to(1, sender.refuse(Refusal::Behind)).is_retry);
        assert_eq!(sender.call.wake_at(), sender.now + CALL_TIMEOUT);
        sender.now += CALL_TIMEOUT / 2;
    }
    assert_eq!(sender.refuse(Refusal::Behind), TRY_AGAIN);
}

#[test]
fn a_change_that_only_waited_is_refused_outright_after_a_switchover_too() {
    let mut sender = Sender::new();
    sent_to(1, sender.refuse(Refusal::Behind));
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    sent_to(2, sender.step(Event::ActiveChanged));
    while sender.now < MAX_WAIT_BEHIND {
        sent_to(2, sender.refuse(Refusal::Behind));
        sender.now += CALL_TIMEOUT / 2;
    }
    let last = sent_to(2, sender.refuse(Refusal::Behind));
    assert_eq!(last.hold, Some(candor_mail::HoldId::LAST_SENDING));
    let outcome = sender.refuse(Refusal::FoundBusy);
    assert_eq!(outcome, TRY_AGAIN, "its session ends");
}

#[test]
fn it_stays_in_doubt_if_the_active_writes_no_receipt() {
    let mut sender = Sender::new();
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    sent_to(2, sender.step(Event::ActiveChanged));
    while sender.now < MAX_WAIT_BEHIND + CALL_TIMEOUT {
        sent_to(2, sender.refuse(Refusal::Behind));
        sender.now += CALL_TIMEOUT / 2;
    }
    assert_eq!(sender.refuse(Refusal::Behind), IN_DOUBT);
}

#[test]
fn a_call_that_came_too_early_to_the_new_active_does_not_sit_out_its_pause() {
    let mut sender = Sender::new();
    sender.refuse(not_active(2, false));
    sent_to(2, sender.wake());
    sender.refuse(not_active(2, false));
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    sent_to(2, sender.step(Event::ActiveChanged));
    assert_eq!(sender.step(Event::ActiveChanged), Step::Wait);
}

impl Sender {
    /// Whether a mail server and a person are refused, at that second and with so many copies in reach.
    fn is_out(&mut self, second: u64, in_reach: u32) -> [bool; 2] {
        let links = Links {
            nodes: &NODES,
            is_up: &|node| node.0 + in_reach > 3,
            is_suspect: &|_| false,
        };
        let now = Duration::from_secs(second);
        self.route.suspect_outage(now, links);
        [Client::MailServer, Client::Person].map(|it| self.route.is_out_for(it, now, links))
    }
}

#[test]
fn a_database_is_out_after_a_whole_wait_and_sooner_for_mail_if_no_failover_can_help() {
    for (in_reach, is_hopeless) in [(1, true), (2, false)] {
        let mut sender = Sender::new();
        assert_eq!(sender.is_out(0, in_reach), [false; 2]);
        assert_eq!(sender.is_out(2, in_reach), [false; 2]);
        sender.refuse(not_active(2, false));
        assert_eq!(sender.is_out(3, in_reach), [is_hopeless, false]);
        assert_eq!(sender.is_out(10, in_reach), [true; 2]);
    }
}

#[test]
fn clients_wait_again_once_a_copy_is_back_or_an_epoch_has_begun() {
    let mut sender = Sender::new();
    sender.is_out(0, 1);
    assert_eq!(sender.is_out(20, 2), [false; 2]);
    assert_eq!(sender.is_out(30, 2), [true; 2]);
    sender.route.heard_of(Epoch(2), Some(NodeId(2)));
    assert_eq!(sender.is_out(31, 2), [false; 2]);
}

#[test]
fn probing_ends_with_any_answer_of_an_active_or_when_nobody_asks() {
    let mut sender = Sender::new();
    sender.is_out(0, 1);
    assert!(sender.route.probes_again(Duration::from_secs(59)));
    assert!(!sender.route.probes_again(Duration::from_secs(60)));
    sender.is_out(100, 1);
    sender.refuse(Refusal::Behind);
    assert_eq!(sender.is_out(120, 1), [false; 2]);
    assert!(!sender.route.probes_again(Duration::from_secs(120)));
}
