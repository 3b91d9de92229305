//! What a copy is and knows, whatever role it has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use candor_disk::{Cause, DiskError};
use candor_store::sabotage::Sabotage;
use candor_store::{
    Epoch, Finding, IoId, JobId, LogError, Position, ReadErrorTimer, ReadId, Record, Store,
};
use roaring::RoaringBitmap;
use smallvec::SmallVec;

use crate::coordinator::Coordinator;
use crate::dismissed::Dismissals;
use crate::failover::PendingForce;
use crate::health::LogWrite;
use crate::invariant::invariant;
use crate::joining::Verification;
use crate::repair::{Cases, Pacer};
use crate::space::Footprint;
use crate::stand_in::LogHolders;
use crate::standing::Standing;
use crate::vouch::Quorum;
use crate::{
    Action, DataFolderId, Health, InstanceId, Message, NoRoom, NodeId, NodeInfo, NotedCommit,
    Notice, Placement, Room, SpaceGauge, Suspicion,
};

/// How many committed epochs a standing lists. A copy that is further behind cannot be a candidate.
pub(crate) const EPOCHS_LISTED: usize = 64;
const MAX_LOG_READS: usize = 16;
/// About how much log goes into one message.
pub(crate) const BATCH_BYTES: u64 = 512 << 10;

/// Who is waiting for a read of the log.
#[derive(Clone, Copy)]
pub(crate) enum Reader {
    Feed(NodeId),
    /// A third disk that lacks committed log.
    Gap,
    Peer(NodeId),
    /// A peer that has a hole in its own log.
    MendingPeer(NodeId),
    /// This copy, to join its own islands to its log.
    Itself,
}

pub(crate) struct Context {
    pub me: NodeId,
    pub instance: InstanceId,
    pub folder: DataFolderId,
    /// The cluster came from an archive, so this database never begins anew.
    pub was_restored: bool,
    /// The node may have set a copy of this database aside, which repair can read.
    pub has_set_aside: bool,
    pub store: Store,
    pub coordinator: Coordinator,
    pub quorum: Quorum,
    pub pacer: Pacer,
    pub space: SpaceGauge,
    pub health: Health,
    /// As `health` last told them.
    pub suspects: BTreeMap<NodeId, Suspicion>,
    pub suspected_since: BTreeMap<NodeId, Duration>,
    /// The write that is being timed, with its requests to the log and the twin.
    pub log_write: Option<(SmallVec<[IoId; 3]>, LogWrite)>,
    /// As the gauge last heard it.
    footprint: Footprint,
    pub cases: Cases,
    pub holders: LogHolders,
    /// As of the last patrol.
    pub disk_lies: bool,
    /// As of the last patrol: [`Health::far_nodes`].
    pub far_nodes: std::sync::Arc<BTreeSet<NodeId>>,
    /// The other two copies have the log up to here. It is zero unless both are known to be sound.
    pub sound_through: Position,
    /// How far an active's node has its log in `stand-in/`, while that can take the twin's place.
    pub saved_in_own_files: Option<Position>,
    /// A seed is about to discard the ring, whose log must be in segments first.
    pub saves_ring: bool,
    /// As of the last patrol.
    pub cannot_keep_last_source: bool,
    pub now: Duration,
    pub up: BTreeSet<NodeId>,
    /// All of the cluster's.
    pub nodes: Arc<[NodeInfo]>,
    pub sites: crate::Sites,
    /// The cluster's format level, as far as the node knows it.
    pub level: u64,
    pub actions: VecDeque<Action>,
    /// No epoch below this is obeyed, and this one only from the instance named. It is taken from the
    /// coordinator at start, never from the disk alone (I7).
    promised: (Epoch, Option<(NodeId, InstanceId)>),
    pub highest_version: u64,
    /// The latest that the coordinator, the node's disk or a peer has told of.
    pub placement: Placement,
    /// The number of the one on the node's disk.
    pub saved_placement: u64,
    pub verification: Verification,
    /// The log that it had caught up with, if that was not known to be committed when it began.
    pub verified_short_of: Option<Position>,
    /// The move that `verification` belongs to.
    pub verified_move: u64,
    /// The pages that it may join without: no source has them, and the active has lost just these.
    pub lost_everywhere: RoaringBitmap,
    pub dismissals: Dismissals,
    pub trusted: bool,
    /// The highest that a published leader has named. It may lie beyond this log, so it stays out of
    /// the root: after a power cut the disk would be blamed for log that it never had.
    pub told_commit: NotedCommit,
    pub unwilling_until: Duration,
    pub stopping: Option<crate::Stopping>,
    /// An operator's order to activate whatever is missing.
    pub force: Option<PendingForce>,
    /// It has dropped the tail of a diverged log from memory, so its standing no longer shows that.
    pub hides_divergence: bool,
    /// With whether the request is a short one: see [`crate::disk_waits`].
    pub io_started: BTreeMap<IoId, (Duration, bool)>,
    /// The slowest request that has ended since this copy began trying to activate.
    pub slowest_since_claim: Duration,
    pub log_reads: BTreeMap<ReadId, (Reader, Position)>,
    /// Of reads of the log whose failure would be taken to mean that the records are gone.
    pub log_read_errors: ReadErrorTimer,
    next_id: u64,
    /// Random for each instance.
    pub nonce: u64,
}

impl Context {
    pub fn new(me: NodeId, folder: DataFolderId, store: Store, pacer: Pacer, nonce: u64) -> Self {
        pacer.space().forget_files(store.config().database);
        Self {
            space: pacer.space(),
            health: pacer.health(),
            suspects: BTreeMap::new(),
            suspected_since: BTreeMap::new(),
            log_write: None,
            footprint: Footprint::default(),
            pacer,
            cases: Cases::default(),
            holders: LogHolders::default(),
            disk_lies: false,
            far_nodes: Default::default(),
            sound_through: Position(0),
            saved_in_own_files: None,
            saves_ring: false,
            cannot_keep_last_source: false,
            me,
            instance: match Sabotage::IdentifyByName.is_on() {
                true => InstanceId::default(),
                false => InstanceId(nonce),
            },
            folder,
            was_restored: false,
            has_set_aside: false,
            promised: (store.end().last.epoch, None),
            highest_version: store.end().mark,
            placement: Placement::default(),
            saved_placement: 0,
            verification: Verification::default(),
            verified_short_of: None,
            verified_move: 0,
            lost_everywhere: RoaringBitmap::new(),
            dismissals: Dismissals::default(),
            store,
            coordinator: Coordinator::default(),
            quorum: Quorum::default(),
            now: Duration::ZERO,
            up: BTreeSet::new(),
            nodes: Arc::new([]),
            sites: Default::default(),
            level: 0,
            actions: VecDeque::new(),
            trusted: Sabotage::TrustRestartedDisk.is_on(),
            told_commit: NotedCommit::default(),
            unwilling_until: Duration::ZERO,
            stopping: None,
            force: None,
            hides_divergence: false,
            io_started: BTreeMap::new(),
            slowest_since_claim: Duration::ZERO,
            log_reads: BTreeMap::new(),
            log_read_errors: ReadErrorTimer::default(),
            next_id: 0,
            nonce,
        }
    }

    pub fn next_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn new_job(&mut self) -> JobId {
        JobId(self.next_id())
    }

    pub fn since(&self, then: Duration) -> Duration {
        self.now.saturating_sub(then)
    }

    pub fn promised(&self) -> Epoch {
        self.promised.0
    }

    /// The node that has the latest promise.
    pub fn leader(&self) -> Option<NodeId> {
        self.promised.1.map(|(node, _)| node)
    }

    /// Promises `epoch` to one instance on `node`, unless that would break an earlier promise.
    pub fn promise(&mut self, epoch: Epoch, node: NodeId, claimant: InstanceId) -> bool {
        let ((promised, to), leader) = (self.promised, (node, claimant));
        let is_free = to.is_none_or(|to| to == leader) || Sabotage::PromiseTwice.is_on();
        let keeps = epoch > promised || (epoch == promised && is_free);
        if keeps {
            self.promised = (epoch, Some(leader));
        }
        keeps
    }

    /// Promises the epoch after that one, to whoever has claimed it.
    pub fn renounce(&mut self, epoch: Epoch) {
        if self.promised() <= epoch {
            self.promised = (Epoch(epoch.0.saturating_add(1)), None);
        }
    }

    pub fn has_promised(&self, epoch: Epoch, leader: (NodeId, InstanceId)) -> bool {
        self.promised == (epoch, Some(leader))
    }

    pub fn check_invariants(&self) {
        invariant!(
            self,
            self.store.end().last.epoch <= self.promised(),
            "the log has no epoch beyond the promised one"
        );
        invariant!(
            self,
            self.log_reads.len() <= MAX_LOG_READS,
            "reads of the log are bounded"
        );
        invariant!(
            self,
            self.actions.is_empty(),
            "every action has been handed out"
        );
        if let Some(known) = &self.coordinator.known {
            invariant!(
                self,
                known.epoch <= self.promised() && known.version <= self.highest_version,
                "the coordinator's last answer has been taken in"
            );
        }
        self.coordinator.check_invariants(self);
    }

    /// The other copies, a joining one included.
    pub fn peers(&self) -> Vec<NodeId> {
        self.hosts().filter(|&node| node != self.me).collect()
    }

    pub fn is_peer(&self, node: NodeId) -> bool {
        node != self.me && self.hosts().any(|host| host == node)
    }

    /// Nobody, until the coordinator has answered.
    fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.coordinator.known.iter().flat_map(|known| {
            let joining = known.moving.map(|it| it.joining);
            let feeders = known.copies.iter().filter(|_| known.is_joining(self.me));
            let others = joining.into_iter().chain(feeders.copied());
            (self.placement.voters()).chain(others.filter(|&it| !self.placement.has_voter(it)))
        })
    }

    pub fn recall_placement(&mut self, placement: &Placement) {
        if placement.number > self.placement.number {
            self.placement.clone_from(placement);
        }
    }

    /// Whether the node is slow, so that nothing should wait for it that another can do.
    pub fn suspects(&self, node: NodeId) -> bool {
        self.suspects.contains_key(&node)
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if self.up.contains(&to) {
            self.actions.push_back(Action::Send(to, message));
        }
    }

    pub fn broadcast(&mut self, message: &Message) {
        for peer in self.peers() {
            self.send(peer, message.clone());
        }
    }

    pub fn notice(&mut self, notice: Notice) {
        self.actions.push_back(Action::Notice(notice));
    }

    pub fn report(&mut self, finding: Finding) {
        self.notice(Notice::Finding(finding));
    }

    /// Whether a seed's pages are still pending. Each bad page has a case, so any others are a seed's.
    pub fn lacks_seeded_pages(&self) -> bool {
        self.store.pending().len() > self.cases.len() as u64
    }

    /// As the active it would have to fetch most of what is read.
    pub fn is_filling(&self) -> bool {
        self.store.is_seeding() || self.lacks_seeded_pages()
    }

    /// Whether the other copies may count on this one for every page, if it is caught up (I9).
    pub fn is_sound(&self) -> bool {
        self.store.is_complete() && self.disk_works()
    }

    /// Why this copy should be given no more data, whatever the gauge says.
    pub fn no_room(&self) -> Option<NoRoom> {
        let is_refused = |error: &DiskError| error.cause == Cause::NoSpace;
        (self.store.refused_write().is_some_and(is_refused))
            .then_some(NoRoom::DiskFull)
            .or(self.cannot_keep_last_source.then_some(NoRoom::LastSource))
    }

    pub fn room(&self) -> Room {
        self.no_room()
            .map_or_else(|| self.space.room(self.store.config().database), Err)
    }

    pub fn note_footprint(&mut self) {
        self.plan_twin();
        let footprint = Footprint::of(&self.store);
        if std::mem::replace(&mut self.footprint, footprint) != footprint
            && (self.space).note_footprint(self.store.config().database, footprint)
        {
            self.actions.push_back(Action::SampleSpace);
        }
    }

    /// A truncated log has lost its blocks. It needs them again, so new mail must not get them.
    pub fn note_truncation(&mut self, error: Option<&DiskError>) {
        if error.is_some_and(|it| it.cause == Cause::Truncated) {
            self.space.forget_files(self.store.config().database);
            self.actions.push_back(Action::SampleSpace);
        }
    }

    /// A write that the disk keeps refusing, or that it hangs.
    pub fn disk_trouble(&self) -> Option<String> {
        (!self.disk_works()).then(|| {
            (self.store.refused_write())
                .map_or("the disk does not answer".into(), ToString::to_string)
        })
    }

    pub fn standing(&self) -> Standing {
        let store = &self.store;
        let mut runs = store.runs_from(Position::START);
        let committed_runs = runs.partition_point(|run| run.end < store.committed());
        runs.drain(..committed_runs.saturating_sub(EPOCHS_LISTED));
        let ids = store.epoch_ids();
        let ids = &ids[..ids.partition_point(|id| id.position() < store.committed())];
        Standing {
            ids: ids[ids.len().saturating_sub(EPOCHS_LISTED)..].to_vec(),
            instance: self.instance,
            folder: self.folder,
            promised: self.promised(),
            version: self.highest_version.max(store.end().mark),
            trusted: self.trusted,
            disk_works: self.disk_works(),
            disk_lags: self.disk_lags(),
            disk_wait: self.disk_wait(),
            disk_lies: self.disk_lies,
            has_unread: store.unread().is_some(),
            willing: self.now >= self.unwilling_until
                && self.stopping.is_none()
                && !store.is_seeding(),
            is_filling: self.is_filling(),
            has_pending_pages: !store.pending().is_empty(),
            runs,
            islands: store.islands().to_vec(),
            log_start: match store.is_refilling() {
                true => Standing::REFILLING,
                false => store.log_start(),
            },
            committed: store.committed(),
            known_commit: store.known_commit(),
            told_commit: self.told_commit,
            timeline: store.timeline(),
            placement: self.placement.clone(),
            voters: self.quorum.voters.clone(),
        }
    }

    /// Starts a read of the log, unless too many are under way.
    pub fn read_log(&mut self, reader: Reader, from: Position) -> Option<ReadId> {
        if self.log_reads.len() >= MAX_LOG_READS {
            return None;
        }
        let id = ReadId(self.next_id());
        self.log_reads.insert(id, (reader, from));
        self.store.read_log(id, from, BATCH_BYTES);
        Some(id)
    }

    /// A peer's records, up to the first that is not sound.
    pub fn parse(&self, records: Vec<Bytes>) -> impl Iterator<Item = Record> + use<> {
        let identity = self.store.config().identity;
        (records.into_iter()).map_while(move |mut bytes| Record::take(&mut bytes, identity).ok())
    }

    /// Appends as many of the records as there is room for.
    pub fn append(&mut self, records: &mut VecDeque<Record>) -> Result<(), LogError> {
        while let Some(record) = records.front() {
            let epoch = self.promised();
            if record.lsn().epoch < epoch && !self.store.mark_if_empty(epoch) {
                break;
            }
            match self.store.append(record.clone()) {
                Ok(()) => drop(records.pop_front()),
                Err(LogError::NoRoom) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn cut(&mut self, at: Position) -> Result<(), LogError> {
        let bytes = self.store.end().position - at;
        self.store.cut(at)?;
        if bytes > 0 {
            self.notice(Notice::Cut { at, bytes });
        }
        Ok(())
    }
}

#[cfg(test)]
impl Context {
    /// Node 0's, with an empty store.
    pub fn of_new_copy() -> Self {
        use candor_disk::{DatabaseId, MemoryDisk};
        use candor_store::{Config, Identity, OpenMode, PageCache};

        let config = Config {
            has_twin: true,
            ..Config::new(DatabaseId(0), Identity([1; 16]))
        };
        let opening = Store::open(config, PageCache::new(1 << 20), OpenMode::Create);
        let store = opening.finish(&MemoryDisk::new()).unwrap();
        Self::new(NodeId(0), DataFolderId(0), store, Pacer::default(), 0)
    }
}
