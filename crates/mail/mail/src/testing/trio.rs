//! Three copies on disks in memory, with a perfect network and a clock that only tests move.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use candor_disk::{Buffer, DatabaseId, Disk, FileKind, MemoryDisk};
use candor_disk::{Fault, FaultOptions, FaultyDisk, Rule};
use candor_replica::{
    Action, Assignment, Chore, ChoreId, ChoreReport, CoordinatorReply, CoordinatorRequest,
    DataFolderId,
};
use candor_replica::{Input, Message, NodeId, Pacer, RepairSettings, Replica, TICK};
use candor_store::{Config, Identity, OpenMode, PAGE_BYTES, PageCache, PageId, Store};

use crate::tests::support::address;
use crate::*;

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const VERIFY: ChoreId = ChoreId(1);
const RUN_UNTIL_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Trio {
    pub now: Duration,
    pub scrubs: bool,
    pub fails_notes: bool,
    /// It gets no log, and so falls behind. Restarts and losses leave it alone.
    pub laggard: Option<NodeId>,
    pub changed: Vec<AccountKey>,
    pub has_grown: HasGrown,
    /// Of the verifications that have ended.
    pub verified: Vec<ChoreReport>,
    /// While it is `None`, an internal error fails the test.
    pub problems: Option<Vec<String>>,
    config: Config,
    disks: [FaultyDisk<MemoryDisk>; 3],
    copies: BTreeMap<NodeId, Database>,
    assignment: Assignment,
    inputs: VecDeque<(NodeId, Input)>,
    replies: BTreeMap<Ticket, Result<Reply, Refusal>>,
    numbers: u64,
    era: Era,
    seen: CommitPoint,
    /// It is submitted the moment that a copy starts to serve.
    ambush: Option<Call>,
}

impl Trio {
    pub fn new() -> Self {
        let mut trio = Self {
            now: Duration::ZERO,
            scrubs: false,
            fails_notes: false,
            laggard: None,
            changed: Vec::new(),
            has_grown: HasGrown::default(),
            verified: Vec::new(),
            problems: None,
            config: Config {
                log_bytes: 32 << 20,
                ..Config::new(DatabaseId(0), Identity([1; 16]))
            },
            disks: NODES.map(|_| {
                let options = FaultOptions {
                    track_unsynced: false,
                    ..FaultOptions::simulation(0)
                };
                FaultyDisk::new(MemoryDisk::new(), options)
            }),
            copies: BTreeMap::new(),
            assignment: Assignment::new(NODES.into()),
            inputs: VecDeque::new(),
            replies: BTreeMap::new(),
            numbers: 0,
            era: Era::default(),
            seen: CommitPoint::default(),
            ambush: None,
        };
        trio.start_all(OpenMode::Create);
        trio
    }

    fn start_all(&mut self, mode: OpenMode) {
        for node in self.all_but_the_laggard() {
            let opening = Store::open(self.config, PageCache::new(8 << 20), mode);
            let store = opening.finish(&self.disks[node.0 as usize]).unwrap();
            // As if the log had long been recycled.
            let pacer = Pacer::default();
            pacer.set(RepairSettings {
                log_rebuilds: false,
                scrub_every: Duration::from_secs(1),
                ..RepairSettings::default()
            });
            self.numbers += 1;
            let replica = Replica::new(node, DataFolderId(0), store, pacer, self.numbers);
            self.copies.insert(
                node,
                Database::new(replica).with_growth(self.has_grown.clone()),
            );
            let peers = NODES.into_iter().filter(|&peer| peer != node);
            self.inputs
                .extend(peers.map(|peer| (node, Input::PeerUp(peer))));
        }
        self.run_until(|trio| {
            (trio.copies.iter())
                .all(|(&node, it)| it.replica().status().caught_up || trio.laggard == Some(node))
        });
    }

    /// Before the first change. It holds until the copies restart.
    pub fn set_level(&mut self, level: u64) {
        let level = Arc::new(std::sync::atomic::AtomicU64::new(level));
        let copies = std::mem::take(&mut self.copies).into_iter();
        self.copies = copies
            .map(|(node, copy)| (node, copy.with_cluster_level(level.clone())))
            .collect();
    }

    /// Leaves every page on the disks, and none in memory.
    pub fn restart(&mut self) {
        self.stop_all();
        self.start_all(OpenMode::Existing);
    }

    fn stop_all(&mut self) {
        let through = self.active().replica().store().end().position;
        for node in NODES {
            let chore = Chore {
                through,
                verify: false,
            };
            self.inputs
                .push_back((node, Input::Chore(ChoreId(0), chore)));
        }
        self.run_for(Duration::from_secs(1));
        self.copies.retain(|&node, _| Some(node) == self.laggard);
    }

    pub fn start_verifying(&mut self) {
        let (through, verify) = (self.active().replica().store().applied().position, true);
        let chore = |node| (node, Input::Chore(VERIFY, Chore { through, verify }));
        self.inputs.extend(NODES.map(chore));
    }

    fn all_but_the_laggard(&self) -> Vec<NodeId> {
        Vec::from_iter(NODES.into_iter().filter(|&it| Some(it) != self.laggard))
    }

    pub fn read_page(&self, page: PageId) -> Arc<Buffer> {
        let (file, mut image) = (
            self.config.file(FileKind::Pages),
            [Buffer::zeroed(PAGE_BYTES)],
        );
        self.disks[0].read(file, offset(page), &mut image).unwrap();
        let [image] = image;
        image.into()
    }

    pub fn write_page(&self, node: NodeId, page: PageId, image: &Arc<Buffer>) {
        let (file, disk) = (
            self.config.file(FileKind::Pages),
            &self.disks[node.0 as usize],
        );
        disk.write(file, offset(page), std::slice::from_ref(image))
            .unwrap();
    }

    pub fn set_unreadable(&self, node: NodeId, page: Option<PageId>) {
        let disk = &self.disks[node.0 as usize];
        disk.clear_script();
        if let Some(at) = page.map(offset) {
            let rule = Rule::new(Fault::ReadError, self.config.file(FileKind::Pages));
            disk.script(rule.touching(at..at + 1).times(u64::MAX));
        }
    }

    /// Garbles the pages on every disk, and returns what they held.
    pub fn lose(&mut self, pages: &[PageId]) -> Vec<Arc<Buffer>> {
        self.restart_with(pages, &Buffer::padded(&[0x5a; PAGE_BYTES]).into())
    }

    /// Puts the image in place of the pages on every disk, and returns what they held.
    pub fn restart_with(&mut self, pages: &[PageId], image: &Arc<Buffer>) -> Vec<Arc<Buffer>> {
        self.stop_all();
        let images = pages.iter().map(|&page| self.read_page(page)).collect();
        for node in self.all_but_the_laggard() {
            (pages.iter()).for_each(|&page| self.write_page(node, page, image));
        }
        self.start_all(OpenMode::Existing);
        images
    }

    pub fn kill(&mut self, node: NodeId) {
        self.copies.remove(&node);
        self.inputs
            .extend(NODES.map(|peer| (peer, Input::PeerDown(node))));
    }

    /// A dead copy's node is back, and the copy does not answer yet.
    pub fn link(&mut self, node: NodeId) {
        self.inputs
            .extend(NODES.map(|peer| (peer, Input::PeerUp(node))));
    }

    fn serving(&self) -> Option<NodeId> {
        let mut copies = self.copies.iter();
        copies.find_map(|(&node, copy)| copy.replica().serving().map(|_| node))
    }

    pub fn active_node(&self) -> NodeId {
        self.serving().expect("no copy serves")
    }

    pub fn active(&self) -> &Database {
        &self.copies[&self.active_node()]
    }

    pub fn active_mut(&mut self) -> &mut Database {
        self.copies.get_mut(&self.active_node()).unwrap()
    }

    pub fn pending_pages(&self) -> u64 {
        (self.copies.values())
            .map(|copy| copy.replica().store().pending().len())
            .sum()
    }

    pub fn new_call(&mut self, who: &str, operation: Operation) -> Call {
        self.numbers += 1;
        let id = CallId {
            origin: NodeId(0),
            run: 0,
            number: self.numbers,
            settled_below: 0,
            is_retry: false,
            era: self.era,
            seen: self.seen,
            hold: None,
        };
        let (account, watch) = (address(who), None);
        let request = Request {
            account,
            incarnation: None,
            operation,
            watch,
        };
        Call { id, request }
    }

    /// Confirms the call if it is overtaken, as a router would: once for another change, and once for its own reservation.
    pub fn call(&mut self, mut call: Call) -> Result<Answer, Refusal> {
        for _ in 0..2 {
            match self.send(call.clone()) {
                Err(Refusal::Overtaken(seen, hold)) => {
                    (call.id.seen, call.id.hold) = (seen, Some(hold));
                }
                result => return result,
            }
        }
        self.send(call)
    }

    /// The call reaches the active, or the next one, before that has done anything else.
    pub fn send(&mut self, call: Call) -> Result<Answer, Refusal> {
        let ticket = Ticket(call.id.number);
        self.ambush = Some(call);
        self.settle();
        self.run_until(|trio| trio.replies.contains_key(&ticket));
        let reply = self.replies.remove(&ticket).unwrap()?;
        self.seen = reply.committed;
        Ok(reply.answer)
    }

    /// The calls reach the active at one moment. No time passes.
    pub fn submit_together(&mut self, calls: &[&Call]) {
        self.submit_and_run(calls);
        self.settle();
    }

    /// The same, but the other copies hear nothing yet.
    pub fn submit_and_run(&mut self, calls: &[&Call]) {
        let (node, clock) = (self.active_node(), self.clock());
        let active = self.copies.get_mut(&node).expect("it serves");
        for &call in calls {
            active.submit(clock, Ticket(call.id.number), call.clone(), None);
        }
        while let Some(output) = self.copies.get_mut(&node).and_then(|it| it.poll(clock)) {
            self.carry_out(node, output);
        }
    }

    pub fn take_answer(&mut self, call: &Call) -> Option<Result<Answer, Refusal>> {
        let reply = self.replies.remove(&Ticket(call.id.number))?;
        Some(reply.map(|reply| reply.answer))
    }

    /// The active stands still for `time`, with the call under way.
    pub fn call_and_freeze(&mut self, call: Call, time: Duration) -> Result<Reply, Refusal> {
        let ticket = Ticket(call.id.number);
        self.ambush = Some(call);
        self.settle_until(|trio| trio.ambush.is_none());
        self.now += time;
        self.tick_active();
        self.replies.remove(&ticket).expect("it has no answer")
    }

    pub fn tick_active(&mut self) {
        self.tell_active(Input::Tick);
    }

    pub fn tell_active(&mut self, input: Input) {
        self.inputs.push_front((self.active_node(), input));
        self.settle();
    }

    /// Kills the active once it has committed the first of the change's transactions.
    pub fn begin_and_crash(&mut self, who: &str, change: Change) {
        let (node, end) = (self.active_node(), self.active().replica().store().end());
        self.seen = self.active().commit_point();
        self.ambush = Some(self.new_call(who, Operation::Change(change)));
        self.settle_until(|trio| trio.active().replica().store().applied().position > end.position);
        self.kill(node);
        self.run_until(|trio| trio.serving().is_some());
    }

    pub fn ask(&mut self, who: &str, query: Query) -> Result<Answer, Refusal> {
        let call = self.new_call(who, Operation::Query(query));
        self.call(call)
    }

    pub fn change(&mut self, who: &str, change: Change) -> Result<Answer, Refusal> {
        let mut call = self.new_call(who, Operation::Change(change));
        match self.call(call.clone()) {
            Err(Refusal::NewEra(era)) => {
                (self.era, call.id.era) = (era, era);
                self.call(call)
            }
            result => result,
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.tick();
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let end = self.now + RUN_UNTIL_TIMEOUT;
        while !is_done(self) {
            assert!(self.now < end, "it never happened");
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        for (&node, copy) in &self.copies {
            self.inputs
                .extend(copy.wants_ticks().then_some((node, Input::Tick)));
            self.inputs
                .extend(self.scrubs.then_some((node, Input::Patrol)));
        }
        self.settle();
    }

    fn settle(&mut self) {
        self.settle_until(|_| false);
    }

    fn clock(&self) -> Clock {
        Clock {
            monotonic: self.now,
            unix_seconds: 1_700_000_000 + self.now.as_secs(),
        }
    }

    pub fn settle_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let clock = self.clock();
        while !is_done(self) {
            for node in NODES {
                while let Some(copy) = self.copies.get_mut(&node) {
                    if let Some(call) = self.ambush.take_if(|_| copy.replica().serving().is_some())
                    {
                        copy.submit(clock, Ticket(call.id.number), call, None);
                    }
                    match copy.poll(clock) {
                        Some(output) => self.carry_out(node, output),
                        None => break,
                    }
                }
            }
            let Some((node, input)) = self.inputs.pop_front() else {
                return;
            };
            if let Some(copy) = self.copies.get_mut(&node) {
                copy.handle(clock, input);
            }
        }
    }

    fn carry_out(&mut self, node: NodeId, output: Output) {
        let input = match output {
            Output::Reply(ticket, result) => return drop(self.replies.insert(ticket, result)),
            Output::Changed(account) => return self.changed.push(account),
            Output::Action(Action::ChoreDone(VERIFY, report)) => {
                return self.verified.extend(report);
            }
            Output::Broken(problem) => {
                return self.problems.as_mut().expect(&problem).push(problem);
            }
            Output::Action(Action::Failed(error)) => panic!("{error}"),
            Output::Action(Action::Io(id, request)) => (
                node,
                Input::Io(id, request.run(&self.disks[node.0 as usize])),
            ),
            Output::Action(Action::Send(to, message))
                if self.laggard == Some(to)
                    && matches!(message, Message::Append(_) | Message::Log { .. }) =>
            {
                return;
            }
            Output::Action(Action::Send(to, message)) => (to, Input::Message(node, message)),
            Output::Action(Action::Coordinator(request)) => {
                if let CoordinatorRequest::Swap { expected, new } = request
                    && expected == self.assignment
                {
                    self.assignment = new;
                }
                let reply = CoordinatorReply {
                    assignment: self.assignment.clone(),
                    noted_commit: Default::default(),
                };
                (node, Input::Coordinator(Some(reply)))
            }
            Output::Action(Action::AskForConfirmed(epoch)) => {
                (node, Input::Confirmed(epoch, Default::default()))
            }
            Output::Action(Action::Note(writer, commit)) => {
                (node, Input::Noted(writer, commit, !self.fails_notes))
            }
            // No disk forgets here, so a stand-in need not keep its files from one request to the next.
            Output::Action(Action::AskStandIn(to, request)) => {
                let identity = self.copies[&node].replica().store().config().identity;
                let mut stand_in =
                    candor_replica::StandIn::new(Arc::default(), identity, <_>::default());
                let answers = stand_in.handle(vec![(node, request)]).answers.into_iter();
                return (self.inputs).extend(answers.map(|(_, it)| (node, Input::StandIn(to, it))));
            }
            Output::Action(_) | Output::Renewed(..) => return,
        };
        self.inputs.push_back(input);
    }
}

fn offset(page: PageId) -> u64 {
    u64::from(page.0) * PAGE_BYTES as u64
}
