//! The rest of the cluster: who leads, what is committed, and how the subject catches up.

use candor_store::{LogError, LogPoint, MapBuilder, OpenMode, Position, Record};
use rand::RngExt;

use super::Path;
use super::honest::Honest;
use super::jobs::record_in_history;
use super::world::World;
use crate::chance::spread;

pub(super) enum Leader {
    Subject,
    Peer(Box<Honest>),
    /// The subject leads as soon as it has the whole log.
    Vacant,
}

impl World {
    /// Ends the epoch. Some of its uncommitted records live on, and the rest are cut.
    pub fn elect(&mut self) {
        self.subject.follow();
        let (committed, end) = (self.history.committed, self.history.end().position);
        let kept = self.history.some_boundary(&mut self.random, committed, end);
        self.history.cut(kept);
        self.drop_divergent_tail();
        self.leader = match self.random.random_bool(self.swarm.follower_share) {
            true => Leader::Peer(Box::new(self.start_peer())),
            false => Leader::Vacant,
        };
    }

    fn start_peer(&mut self) -> Honest {
        let (config, disk) = (self.swarm.config, self.witness.disk.clone());
        let mut peer = Honest::open(config, disk, OpenMode::Existing).expect("an honest disk");
        let (committed, end) = (self.history.committed, self.history.end().position);
        assert_eq!(peer.store.end().position, committed, "lost data");
        peer.store.commit(committed);
        peer.settle();
        for record in self.history.records(committed..end) {
            peer.append(record, committed);
        }
        let epoch = self.history.fresh_epoch();
        peer.store.lead(epoch).expect("it has the whole log");
        let model = self.history.newest_model().clone();
        record_in_history(&mut self.history, &peer.store, model);
        peer.settle();
        peer
    }

    /// Where the subject's log parts from the true one.
    pub fn common_point(&self) -> LogPoint {
        let applied = self.subject.applied();
        let tail = self.subject.recent_records(applied.position);
        let points = tail.expect("unapplied records are kept").map(Record::end);
        let shared = points.take_while(|&point| self.history.has(point));
        shared.last().unwrap_or(applied)
    }

    pub fn drop_divergent_tail(&mut self) {
        let common = self.common_point();
        if common != self.subject.end() {
            let cut = self.subject.cut(common.position);
            cut.expect("it is uncommitted");
            self.totals.hit(Path::TailCut);
        }
    }

    pub fn commit(&mut self) {
        let durable = match &self.leader {
            Leader::Subject => self.subject.durable(),
            Leader::Peer(peer) => peer.store.durable(),
            Leader::Vacant => return,
        };
        let before = self.history.committed;
        let committed = match self.random.random() {
            true => durable.max(before),
            false => (self.history).some_boundary(&mut self.random, before, durable),
        };
        self.history.committed = committed;
        for record in self.history.records(before..committed) {
            self.witness.append(record, committed);
        }
        if let Leader::Peer(peer) = &mut self.leader {
            peer.store.commit(committed);
            peer.settle();
        } else {
            self.subject.commit(committed);
        }
    }

    /// Gives a subject that does not lead some of what it lacks.
    pub fn follow(&mut self) {
        if matches!(self.leader, Leader::Subject) || self.subject.is_seeding() {
            return;
        }
        let (next, committed) = (self.subject.end().position, self.history.committed);
        if self.random.random_bool(0.3) {
            self.subject.commit(committed);
        }
        let is_out_of_reach = next < self.witness.store.log_start();
        if next < committed && (is_out_of_reach || self.random.random_ratio(1, 2000)) {
            return self.seed();
        }
        if next == self.history.end().position {
            self.subject.confirm_log_end();
            return self.lead_if_vacant();
        }
        if !self.subject.has_room_to_append() {
            return;
        }
        let bytes = spread(&mut self.random, 1 << 10, 1 << 20).into();
        let records = match next < committed {
            true => self.witness.read_log(next, bytes),
            false => self.history.records(next..next + bytes).to_vec(),
        };
        for record in records {
            match self.subject.append(record) {
                Ok(()) => self.totals.hit(Path::RecordFollowed),
                Err(LogError::NoRoom) => break,
                Err(error) => panic!("wrong log: a true record was refused: {error}"),
            }
        }
    }

    /// A salvaged copy takes any bytes in its page file as a sign that something was committed,
    /// even if a misdirected write put them there.
    pub fn doubts_empty_log(&self) -> bool {
        self.subject.known_commit() == Position::START + 1
            && self.history.committed == Position::START
            && self.evidence.salvaged_with_pages
    }

    fn lead_if_vacant(&mut self) {
        if !matches!(self.leader, Leader::Vacant) {
            return;
        }
        match self.subject.lead(self.history.fresh_epoch()) {
            Ok(()) => {
                let model = self.history.newest_model().clone();
                record_in_history(&mut self.history, &self.subject, model);
                self.subject.commit(self.history.committed);
                self.leader = Leader::Subject;
            }
            Err(LogError::NoRoom) => {}
            Err(LogError::LostTail { .. }) if self.doubts_empty_log() => {
                self.leader = Leader::Peer(Box::new(self.start_peer()));
            }
            Err(error) => panic!("false alarm: with the whole log, {error}"),
        }
    }

    fn seed(&mut self) {
        let mut builder = MapBuilder::default();
        for part in self.witness.store.map_image().into_parts() {
            builder.add(part).expect("an honest map");
        }
        let image = builder.finish().expect("a whole map");
        let skipped = self.subject.checkpoint().position..image.point().position;
        (self.evidence.outdated).extend(self.history.pages_changed(skipped));
        self.subject.seed(image).expect("it follows");
        self.totals.hit(Path::Seeded);
    }
}
