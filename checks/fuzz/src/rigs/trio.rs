//! Three live copies of a mail database, on disks in memory, whose messages can be stepped through.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use candor_disk::{DatabaseId, MemoryDisk};
use candor_mail::{Call, Change, Clock, Database, Operation, Output, Refusal, Reply, Ticket};
use candor_replica::{
    Action, Assignment, Chore, ChoreId, CoordinatorReply, CoordinatorRequest, DataFolderId,
};
use candor_replica::{Input, Message, NodeId, PATROL, Pacer, Replica, TICK};
use candor_store::{Config, OpenMode, PageCache, Position, Store};

use crate::samples::{self, ANN, INBOX_ID, UNIX_SECONDS};

pub const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
/// Long enough for any call to be answered, if only with "try again".
const PATIENCE_TICKS: usize = 240;
/// Forged messages may rightly start long work, such as a check of a huge database.
const MAX_OUTPUTS: usize = 20_000;

/// Disks on which Ann has a mailbox of several pages, a long message and an unfinished upload.
pub static WITH_MAIL: LazyLock<([MemoryDisk; 3], Assignment)> = LazyLock::new(|| {
    let mut trio = Trio::start(Default::default(), Assignment::new(NODES.into()));
    let mut changes = samples::first_changes();
    changes.extend([samples::append(&[b'x'; 40_000], 0), samples::upload()]);
    changes.extend((0..4).map(|_| samples::double_inbox()));
    changes.push(Change::Expunge {
        folder: INBOX_ID,
        uids: Some((8..30).collect()),
    });
    for (number, change) in (0..).zip(changes) {
        let request = samples::request(ANN, Operation::Change(change));
        trio.call(samples::call(number, request)).unwrap().unwrap();
    }
    trio.tick(4);
    for node in NODES {
        trio.chore(node, false);
    }
    (trio.disks, trio.assignment)
});

pub fn config() -> Config {
    Config {
        log_bytes: 32 << 20,
        ..Config::new(DatabaseId(0), super::sealed::IDENTITY)
    }
}

pub struct Trio {
    pub disks: [MemoryDisk; 3],
    pub assignment: Assignment,
    /// Sender, receiver and message, the oldest first.
    pub in_flight: VecDeque<(NodeId, NodeId, Message)>,
    pub sent: Vec<Message>,
    /// What the copies have reported that only damage or a bug explains.
    pub troubles: Vec<String>,
    /// Each node has its own.
    pub pacers: [Pacer; 3],
    copies: [Option<Database>; 3],
    replies: Vec<Result<Reply, Refusal>>,
    now: Duration,
    outputs: usize,
}

impl Trio {
    /// The copies have yet to hear from each other.
    pub fn start(disks: [MemoryDisk; 3], assignment: Assignment) -> Self {
        let mut trio = Self {
            disks,
            assignment,
            in_flight: VecDeque::new(),
            sent: Vec::new(),
            troubles: Vec::new(),
            pacers: Default::default(),
            copies: Default::default(),
            replies: Vec::new(),
            now: Duration::ZERO,
            outputs: 0,
        };
        for node in NODES {
            trio.restart(node);
        }
        trio
    }

    /// One copy serves, and the others follow it.
    pub fn with_mail() -> Self {
        let (disks, assignment) = WITH_MAIL.clone();
        let mut trio = Self::start(disks, assignment);
        assert!(trio.tick_until(|trio| trio.serving().is_some()));
        trio
    }

    pub fn stop(&mut self, node: NodeId) {
        self.copies[node.0 as usize] = None;
        self.in_flight
            .retain(|(from, to, _)| ![*from, *to].contains(&node));
        for peer in NODES {
            self.give(peer, Input::PeerDown(node));
        }
    }

    /// A copy whose disk is beyond use stays stopped.
    pub fn restart(&mut self, node: NodeId) {
        self.stop(node);
        let opening = Store::open(config(), PageCache::new(4 << 20), OpenMode::Salvage);
        let Ok(store) = opening.finish(&self.disks[node.0 as usize]) else {
            return;
        };
        let replica = Replica::new(
            node,
            DataFolderId(0),
            store,
            self.pacers[node.0 as usize].clone(),
            self.outputs as u64,
        );
        self.copies[node.0 as usize] = Some(Database::new(replica));
        for peer in NODES {
            if peer != node && self.copies[peer.0 as usize].is_some() {
                self.give(node, Input::PeerUp(peer));
                self.give(peer, Input::PeerUp(node));
            }
        }
    }

    pub fn reassign(&mut self, assignment: Assignment) {
        self.assignment = assignment;
        for node in NODES {
            self.give(node, Input::AssignmentSeen { version: u64::MAX });
        }
    }

    pub fn chore(&mut self, node: NodeId, verify: bool) {
        let chore = Chore {
            through: Position(0),
            verify,
        };
        self.give(node, Input::Chore(ChoreId(0), chore));
    }

    fn serving(&self) -> Option<NodeId> {
        let serves = |copy: &Database| copy.replica().serving().is_some();
        (NODES.into_iter()).find(|node| self.copies[node.0 as usize].as_ref().is_some_and(serves))
    }

    /// Gives the call to the copy that serves, if one does.
    pub fn submit(&mut self, call: Call) {
        let (clock, node) = (self.clock(), self.serving().unwrap_or(NODES[0]));
        if let Some(copy) = &mut self.copies[node.0 as usize] {
            copy.submit(clock, Ticket(0), call, None);
            self.drive(node);
        }
    }

    /// Confirms the call once if it is overtaken, as a router would.
    pub fn call(&mut self, mut call: Call) -> Option<Result<Reply, Refusal>> {
        match self.send(call.clone()) {
            Some(Err(Refusal::Overtaken(seen, hold))) => {
                (call.id.seen, call.id.hold) = (seen, Some(hold));
                self.send(call)
            }
            result => result,
        }
    }

    fn send(&mut self, call: Call) -> Option<Result<Reply, Refusal>> {
        self.outputs = 0;
        self.tick_until(|trio| trio.serving().is_some());
        self.submit(call);
        self.tick_until(|trio| !trio.replies.is_empty());
        assert!(self.replies.len() <= 1, "a call has several replies");
        self.replies.pop()
    }

    fn tick_until(&mut self, is_done: impl Fn(&Self) -> bool) -> bool {
        self.deliver(usize::MAX);
        (0..PATIENCE_TICKS).any(|_| {
            is_done(self) || {
                self.tick(1);
                false
            }
        })
    }

    /// Lets time pass, and delivers everything meanwhile.
    pub fn tick(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.deliver(usize::MAX);
            self.wait(TICK);
        }
        self.deliver(usize::MAX);
    }

    /// Lets enough time pass for the work that is put off: tidying, and the search for owners.
    pub fn rest(&mut self) {
        for _ in 0..8 {
            self.wait(10 * TICK);
            self.deliver(usize::MAX);
        }
    }

    /// Lets time pass, and delivers nothing.
    pub fn wait(&mut self, time: Duration) {
        let patrols = |now: Duration| now.as_millis() / PATROL.as_millis();
        let is_patrol = patrols(self.now + time) > patrols(self.now);
        self.now += time;
        for node in NODES {
            self.give(node, Input::Tick);
            if is_patrol {
                self.give(node, Input::Patrol);
            }
        }
    }

    pub fn deliver(&mut self, count: usize) {
        for _ in 0..count {
            let Some((from, to, message)) = self.in_flight.pop_front() else {
                return;
            };
            self.give(to, Input::Message(from, message));
        }
    }

    /// Checks what an operator could ask of each copy at any time.
    pub fn inspect(&self) {
        for copy in self.copies.iter().flatten() {
            let status = copy.replica().status();
            assert!(status.applied <= status.log_end);
            copy.wants_ticks();
        }
    }

    pub fn give(&mut self, node: NodeId, input: Input) {
        let clock = self.clock();
        if let Some(Some(copy)) = self.copies.get_mut(node.0 as usize) {
            copy.handle(clock, input);
            self.drive(node);
        }
    }

    fn clock(&self) -> Clock {
        Clock {
            monotonic: self.now,
            unix_seconds: UNIX_SECONDS.into(),
        }
    }

    /// The disk and the coordinator answer at once. Only messages wait.
    fn drive(&mut self, node: NodeId) {
        let (clock, index) = (self.clock(), node.0 as usize);
        let mut copy = self.copies[index].take().expect("it has just had input");
        while self.outputs < MAX_OUTPUTS
            && let Some(output) = copy.poll(clock)
        {
            self.outputs += 1;
            match output {
                Output::Reply(_, reply) => self.replies.push(reply),
                Output::Broken(problem) => self.troubles.push(problem),
                Output::Action(Action::Failed(error)) => self.troubles.push(error.to_string()),
                Output::Action(Action::Notice(notice)) if notice.is_trouble() => {
                    self.troubles.push(notice.to_string());
                }
                Output::Action(Action::Io(id, request)) => {
                    copy.handle(clock, Input::Io(id, request.run(&self.disks[index])));
                }
                Output::Action(Action::Send(to, message)) => {
                    self.sent.push(message.clone());
                    self.in_flight.push_back((node, to, message));
                }
                Output::Action(Action::Coordinator(request)) => {
                    copy.handle(clock, Input::Coordinator(Some(self.coordinate(request))));
                }
                Output::Action(Action::AskForConfirmed(epoch)) => {
                    copy.handle(clock, Input::Confirmed(epoch, Default::default()))
                }
                Output::Action(_) | Output::Changed(_) | Output::Renewed(..) => {}
            }
        }
        self.copies[index] = Some(copy);
    }

    fn coordinate(&mut self, request: CoordinatorRequest) -> CoordinatorReply {
        if let CoordinatorRequest::Swap { expected, new } = request
            && expected == self.assignment
        {
            self.assignment = new;
        }
        CoordinatorReply {
            assignment: self.assignment.clone(),
            noted_commit: Default::default(),
        }
    }
}
