//! The view from inside: every copy's committed log is a prefix of one history, and no record joins
//! that history before two disks have synced it.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_replica::{NodeId, Replica};
use candor_store::{Epoch, LogPoint, Lsn, Position, claimed_version};

use super::timelines::{Chain, Timelines};
use super::world::{Cluster, MACHINES, PerNode};

/// A record that some copy has logged. It is known by the point at its end, which has its hash.
struct Logged {
    end: LogPoint,
    parent: LogPoint,
    synced_on: PerNode<bool>,
    on_stand_in: PerNode<bool>,
    written: Duration,
}

pub(super) struct Logs {
    logged: BTreeMap<Position, Vec<Logged>>,
    history: BTreeMap<Position, LogPoint>,
    tip: LogPoint,
    /// `history` and `tip` are the latest one's.
    pub timelines: Timelines,
    last_seen: PerNode<Option<(LogPoint, Position, Position)>>,
    is_blind: bool,
    /// A copy may have been left alone, so a stand-in can be the second disk of a commit.
    pub counts_stand_ins: bool,
}

impl Cluster {
    /// Leaves the clients' history as the only judge, to show what it can find alone.
    pub fn judge_by_clients_alone(&mut self) {
        self.logs.is_blind = true;
        self.mail_state.stop();
    }
}

impl Logs {
    pub fn new() -> Self {
        let tip = LogPoint::GENESIS;
        Self {
            logged: BTreeMap::new(),
            history: [(tip.position, tip)].into(),
            tip,
            timelines: Timelines::default(),
            last_seen: PerNode::default(),
            is_blind: false,
            counts_stand_ins: false,
        }
    }

    /// A restore has put the record that ends at `end` on every disk, after `parent`.
    pub fn note_restored(&mut self, parent: LogPoint, end: LogPoint, written: Duration) {
        self.timelines.accept(parent.last.epoch, parent.position);
        let synced_on = PerNode([true; _]);
        let logged = Logged {
            end,
            parent,
            synced_on,
            on_stand_in: PerNode::default(),
            written,
        };
        self.logged.entry(end.position).or_default().push(logged);
    }

    pub fn note_on_stand_in(&mut self, node: NodeId, end: LogPoint) {
        if let Some(logged) = self.find(end) {
            logged.on_stand_in[node] = true;
        }
    }

    /// How many nodes have ever synced the committed record that ends there, in a copy or as a stand-in.
    /// `None` if this judge cannot tell.
    pub fn disks_with(&mut self, timeline: Epoch, end: Position) -> Option<usize> {
        Some(self.holders_of(timeline, end)?.len())
    }

    pub fn holders_of(&mut self, timeline: Epoch, end: Position) -> Option<Vec<NodeId>> {
        let is_known = !self.is_blind && timeline == self.timelines.current;
        let end = *self.history.get(&end).filter(|_| is_known)?;
        let logged = self.find(end)?;
        let has_it = |&node: &NodeId| logged.synced_on[node] || logged.on_stand_in[node];
        Some(MACHINES.into_iter().filter(has_it).collect())
    }

    pub fn committed(&self) -> Position {
        self.tip.position
    }

    pub fn last_commit_written_at(&mut self) -> Duration {
        self.find(self.tip).map_or(Duration::ZERO, |it| it.written)
    }

    /// The starts of the committed records that lie wholly between two positions.
    pub fn records_between(&self, from: Position, to: Position) -> Vec<Position> {
        let ends = self.history.range(from + 1..).map(|(_, end)| end);
        ends.take_while(|end| end.position <= to)
            .map(|end| end.last.position)
            .collect()
    }

    pub fn is_committed(&self, version: Lsn) -> bool {
        let earlier = self.timelines.chains.values().map(|chain| &chain.history);
        earlier.chain([&self.history]).any(|history| {
            let record = history.range(version.position + 1..).next();
            record.is_some_and(|(_, end)| end.last == version)
        })
    }

    /// A page may go to a disk only at the version of a committed record (I3).
    pub fn check_page_write(&self, node: NodeId, image: &[u8]) {
        let version = claimed_version(image).expect("pages are written whole");
        assert!(
            self.is_committed(version) || version == Lsn::NEVER || self.is_blind,
            "uncommitted page: node {node} wrote version {version}"
        );
    }

    /// Called whenever the store may have changed. A new record needs I/O before it is applied, so
    /// none can slip by unseen.
    pub fn inspect(&mut self, node: NodeId, replica: &Replica, now: Duration) {
        let store = replica.store();
        let state = Some((store.end(), store.durable(), store.committed()));
        if self.is_blind || std::mem::replace(&mut self.last_seen[node], state) == state {
            return;
        }
        let mut parent = store.applied();
        let (mut durable, mut committed) = (parent, parent);
        for record in store
            .recent_records(parent.position)
            .expect("unapplied log is in memory")
        {
            let end = record.end();
            if self.find(end).is_none() {
                let logged = Logged {
                    end,
                    parent,
                    synced_on: PerNode::default(),
                    on_stand_in: PerNode::default(),
                    written: now,
                };
                self.logged.entry(end.position).or_default().push(logged);
            }
            if end.position <= store.durable() {
                durable = end;
            }
            if end.position <= store.committed() {
                committed = end;
            }
            parent = end;
        }
        while let Some(logged) = self.find(durable).filter(|logged| !logged.synced_on[node]) {
            logged.synced_on[node] = true;
            durable = logged.parent;
        }
        let (timeline, latest) = (store.committed_timeline(), self.timelines.current);
        if timeline < latest && self.has_later_commit(timeline, replica.status().epoch, committed) {
            return;
        }
        self.switch_to(timeline, committed);
        self.commit(node, committed, now);
        self.switch_to(timeline.max(latest), committed);
    }

    /// Whether a timeline after `timeline`, which began by the `promised` epoch, has committed `point`.
    /// A forced activation may keep records that the old timeline had cut. A copy that catches up
    /// commits them before it reaches the record that starts the new timeline.
    fn has_later_commit(&self, timeline: Epoch, promised: Epoch, point: LogPoint) -> bool {
        let earlier = (self.timelines.chains.iter()).map(|(&first, chain)| (first, &chain.history));
        earlier
            .chain([(self.timelines.current, &self.history)])
            .filter(|&(first, _)| timeline < first && first <= promised)
            .any(|(_, history)| history.get(&point.position) == Some(&point))
    }

    /// If the timeline is new, `point` lies in it.
    fn switch_to(&mut self, timeline: Epoch, mut point: LogPoint) {
        if timeline == self.timelines.current {
            return;
        }
        let (history, tip) = (std::mem::take(&mut self.history), self.tip);
        let left = std::mem::replace(&mut self.timelines.current, timeline);
        self.timelines.chains.insert(left, Chain { history, tip });
        if !self.timelines.chains.contains_key(&timeline) {
            while point.last.epoch >= timeline {
                point = self.find(point).expect("every record was seen").parent;
            }
            let written = self.find(point).map_or(Duration::ZERO, |it| it.written);
            let last = (point.last.epoch, written);
            self.timelines.note_start(timeline, point);
            while !self.timelines.fork(timeline, point, last) {
                point = self.find(point).expect("every record was seen").parent;
            }
        }
        let chain = self
            .timelines
            .chains
            .remove(&timeline)
            .expect("it is known");
        (self.history, self.tip) = (chain.history, chain.tip);
    }

    fn find(&mut self, end: LogPoint) -> Option<&mut Logged> {
        self.logged
            .get_mut(&end.position)?
            .iter_mut()
            .find(|logged| logged.end == end)
    }

    fn commit(&mut self, node: NodeId, newest: LogPoint, now: Duration) {
        let mut point = newest;
        while point.position > self.tip.position {
            self.history.insert(point.position, point);
            self.timelines.note_commit(point.position, now);
            let counts_stand_ins = self.counts_stand_ins;
            let logged = self.find(point).expect("every record was seen");
            let has_it =
                |&it: &NodeId| logged.synced_on[it] || (counts_stand_ins && logged.on_stand_in[it]);
            let disks = MACHINES.into_iter().filter(has_it).count();
            assert!(
                disks >= 2,
                "early commit: node {node} committed {} on {disks} disks",
                point.last
            );
            point = logged.parent;
        }
        let extends = newest.position > self.tip.position;
        assert!(
            self.history.get(&point.position) == Some(&point) && (!extends || point == self.tip),
            "forked log: node {node} committed {}, but {} was committed before",
            newest.last,
            self.tip.last,
        );
        if extends {
            self.tip = newest;
        }
    }
}
