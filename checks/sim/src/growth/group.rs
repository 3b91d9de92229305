//! One database: three real copies, and their record in the coordinator.

use std::collections::VecDeque;

use candor_disk::{
    DatabaseId, Fault, FaultOptions, FaultRates, FaultyDisk, FileKind, Filter, MemoryDisk,
};
use candor_mail::{Call, Clock, Database, HasGrown, Leaks, Output, Refusal, Reply, Stride, Ticket};
use candor_replica::{Action, Assignment, CoordinatorReply, CoordinatorRequest, DataFolderId};
use candor_replica::{Chore, ChoreId, Input, NodeId, Pacer, Replica};
use candor_store::{Config, Epoch, Identity, Interrupt, JobId, OpenMode, PAYLOAD_BYTES, PageCache};
use candor_store::{PageId, Payload, Position, ReadPages, Store};

pub(super) const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
/// Its disk loses writes of pages.
const LIAR: usize = 0;
const LOST_WRITES: f64 = 0.1;
const CACHE_BYTES: usize = 8 << 20;

pub(super) struct Group {
    config: Config,
    has_grown: HasGrown,
    stride: Stride,
    disks: [FaultyDisk<MemoryDisk>; 3],
    copies: [Option<Database>; 3],
    pub assignment: Assignment,
    inputs: VecDeque<(NodeId, Input)>,
    pub replies: Vec<(Ticket, Result<Reply, Refusal>)>,
    starts: u64,
}

pub(super) fn config(database: DatabaseId) -> Config {
    Config {
        log_bytes: 32 << 20,
        ..Config::new(database, Identity([database.0 as u8 + 1; 16]))
    }
}

/// A store by itself, with all of its log committed.
fn open_alone(config: Config, disk: &MemoryDisk) -> Store {
    let opening = Store::open(config, PageCache::new(CACHE_BYTES), OpenMode::Salvage);
    let mut store = opening.finish(disk).expect("an honest disk opens");
    store.commit(store.end().position);
    store.settle(disk);
    store
}

/// As a forcing or a restore does.
pub(super) fn begin_timeline(config: Config, disk: &MemoryDisk, epoch: Epoch) {
    let mut store = open_alone(config, disk);
    store.lead(epoch).expect("the epoch is new");
    store.commit(store.end().position);
    store.settle(disk);
    store.request_checkpoint();
    store.settle(disk);
}

impl Group {
    pub fn new(
        config: Config,
        disk: &MemoryDisk,
        has_grown: HasGrown,
        stride: Stride,
        seed: u64,
    ) -> Self {
        let options = || FaultOptions {
            track_unsynced: false,
            ..FaultOptions::simulation(seed)
        };
        let mut group = Self {
            config,
            has_grown,
            stride,
            disks: NODES.map(|_| FaultyDisk::new(disk.clone(), options())),
            copies: Default::default(),
            assignment: Assignment::new(NODES.into()),
            inputs: VecDeque::new(),
            replies: Vec::new(),
            starts: 0,
        };
        let lies = FaultRates::default().only(Filter::kinds([FileKind::Pages]));
        let lying = group.disks[LIAR].set_rates(lies.with(Fault::Drop, LOST_WRITES));
        lying.expect("it is a probability");
        group.start_dead_copies();
        group
    }

    pub fn start_dead_copies(&mut self) {
        for (index, node) in NODES.into_iter().enumerate() {
            if self.is_up(node) {
                continue;
            }
            let opening = Store::open(self.config, PageCache::new(CACHE_BYTES), OpenMode::Salvage);
            let store = opening.finish(&self.disks[index]).expect("it opens");
            self.starts += 1;
            let replica = Replica::new(node, DataFolderId(0), store, Pacer::default(), self.starts);
            for peer in NODES {
                if self.is_up(peer) {
                    (self.inputs)
                        .extend([(node, Input::PeerUp(peer)), (peer, Input::PeerUp(node))]);
                }
            }
            let database = Database::new(replica).with_stride(self.stride);
            self.copies[index] = Some(database.with_growth(self.has_grown.clone()));
        }
    }

    pub fn kill(&mut self, node: NodeId) {
        self.copies[node.0 as usize] = None;
        let is_from_it = |input: &Input| matches!(input, Input::Message(from, _) if *from == node);
        self.inputs
            .retain(|(to, input)| *to != node && !is_from_it(input));
        self.tell_all(|| Input::PeerDown(node));
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.copies[node.0 as usize].is_some()
    }

    pub fn is_healthy(&self) -> bool {
        let is_abreast = |it: &Database| it.replica().status().caught_up;
        self.assignment.ackers.len() == 2
            && (self.copies.iter()).all(|it| it.as_ref().is_some_and(is_abreast))
    }

    pub fn tell_all(&mut self, input: impl Fn() -> Input) {
        let up = NODES
            .into_iter()
            .filter(|it| self.copies[it.0 as usize].is_some());
        self.inputs.extend(up.map(|node| (node, input())));
    }

    /// So that pages are written, and the liar has some to lose.
    pub fn checkpoint(&mut self) {
        let (through, verify) = (Position(0), false);
        self.tell_all(|| Input::Chore(ChoreId(0), Chore { through, verify }));
    }

    /// As a crash would leave it, with any records that are not committed.
    pub fn honest_disk(&self) -> MemoryDisk {
        self.disks[LIAR + 1].inner().clone()
    }

    /// False if that copy is dead.
    pub fn submit(&mut self, now: Clock, node: NodeId, ticket: Ticket, call: Call) -> bool {
        let Some(copy) = &mut self.copies[node.0 as usize] else {
            return false;
        };
        copy.submit(now, ticket, call, None);
        true
    }

    /// What this causes arrives in the next round.
    pub fn run_round(&mut self, now: Clock) {
        for (node, input) in std::mem::take(&mut self.inputs) {
            if let Some(copy) = &mut self.copies[node.0 as usize]
                && (copy.wants_ticks() || !matches!(input, Input::Tick))
            {
                copy.handle(now, input);
            }
        }
        for (index, node) in NODES.into_iter().enumerate() {
            while let Some(output) = self.copies[index].as_mut().and_then(|it| it.poll(now)) {
                match output {
                    Output::Reply(ticket, result) => self.replies.push((ticket, result)),
                    Output::Broken(problem) => panic!("{problem}"),
                    Output::Action(action) => self.carry_out(node, action),
                    _ => {}
                }
            }
        }
    }

    fn carry_out(&mut self, node: NodeId, action: Action) {
        let input = match action {
            Action::Failed(error) => panic!("{error}"),
            Action::Send(to, message) if self.is_up(to) => {
                return self.inputs.push_back((to, Input::Message(node, message)));
            }
            Action::Io(id, request) => Input::Io(id, request.run(&self.disks[node.0 as usize])),
            Action::AskForConfirmed(epoch) => Input::Confirmed(epoch, Default::default()),
            Action::Coordinator(request) => {
                match request {
                    CoordinatorRequest::Swap { expected, new } if expected == self.assignment => {
                        self.assignment = new;
                    }
                    _ => {}
                }
                let (assignment, noted_commit) = (self.assignment.clone(), Default::default());
                Input::Coordinator(Some(CoordinatorReply {
                    assignment,
                    noted_commit,
                }))
            }
            _ => return,
        };
        self.inputs.push_back((node, input));
    }

    /// # Panics
    /// If its pages contradict each other, or one has no owner.
    pub fn check_pages(&self) {
        let disk = self.honest_disk();
        let (mut store, mut pages) = (open_alone(self.config, &disk), AllPages(Vec::new()));
        while pages.0.len() < store.page_count() as usize {
            let page = PageId(pages.0.len() as u32);
            match store.read(JobId(1), |it| it.read(page).copied()) {
                Ok(payload) => pages.0.push(payload),
                Err(Interrupt::Wait) => _ = store.settle(&disk),
                Err(other) => panic!("{other}"),
            }
        }
        if let Err(broken) = candor_mail::check_invariants(&mut pages, Leaks::Forbidden) {
            panic!(
                "broken invariant: mail: {broken}, in database {}",
                self.config.database
            );
        }
    }
}

struct AllPages(Vec<Payload>);

impl ReadPages for AllPages {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        Ok(self.0.get(page.0 as usize).unwrap_or(&[0; PAYLOAD_BYTES]))
    }

    fn prefetch(&mut self, _: PageId) {}
}
