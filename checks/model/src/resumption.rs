//! Whether service resumes: from a given state the faults stop, and every copy takes its turn.
//!
//! This is one fair schedule, outside the budget. It shows that no state is a trap. That the
//! product's timers find such a schedule is for the cluster simulation to show.

use crate::ackers::Change;
use crate::copy::Role;
use crate::lost_frames::{Frame, LostFrames};
use crate::moving::{JOINING, LEAVING, Stage};
use crate::network::Fate::Answered;
use crate::record::{Node, Nodes, Record};
use crate::world::World;
use crate::{Mutation, Scenario};

const ROUNDS: usize = 4;

impl World {
    /// With every copy back. And unless the coordinator may be restored, also while any one node
    /// stays dead, if the other copies are trusted.
    pub fn resumes(&self, scenario: &Scenario) -> bool {
        let scenario = &Scenario {
            is_coarse: true,
            ..scenario.clone()
        };
        let resumes_with = |alive: Nodes| {
            let calm = || Calm::new(self, scenario, alive);
            let mut lossy = Frame::ALL.into_iter().filter(|_| scenario.loses_frames);
            calm().run() && lossy.all(|kind| calm().losing(kind).run())
        };
        let all = match scenario.moves_a_copy {
            true => Stage::Closing.peers(),
            false => Nodes::ORIGINAL,
        };
        let survivors = all.iter().map(|dead| all.without(dead));
        let is_trusted = |node: Node| {
            let is_asked = self.record.active == node || self.record.ackers.has(node);
            self[node].trusted && (!is_asked || self.record.names(node, self[node].identity))
        };
        let are_trusted = |nodes: Nodes| {
            nodes
                .among(self.record.stage.copies())
                .iter()
                .all(is_trusted)
        };
        let mut enough = survivors.filter(|&it| scenario.budget.restores == 0 && are_trusted(it));
        resumes_with(all) && enough.all(resumes_with)
    }

    /// Whether the active, if one is published, can finish the move and save mail with the joining
    /// copy, while both others stay dead. The leaving copy cannot replace itself.
    pub fn rebuilds_from_its_active(&self, scenario: &Scenario) -> bool {
        let (me, stage) = (self.record.active, self.record.stage);
        let is_published = self.record.is_published() && self[me].leading() == Some(self.record);
        let is_reopening = self[me].active().is_some_and(|it| it.is_reopening);
        if !is_published || is_reopening || me == LEAVING || stage > Stage::Closing {
            return true;
        }
        let mut calm = Calm::new(self, scenario, Nodes::from_iter([me, JOINING]));
        calm.ask(me);
        for change in [Change::CloseMove, Change::FinishMove] {
            for node in [me, JOINING] {
                calm.world[node].saved = calm.world[node].saved.max(calm.world.record.stage);
            }
            calm.feed(me);
            calm.world[JOINING].has_pages |= calm.world[JOINING].trusted;
            if let Some(new) = calm.world.revised(scenario, me, change) {
                calm.world.propose(scenario, me, new);
                calm.ask(me);
            }
        }
        calm.feed(me);
        calm.serve(me)
    }

    /// Whether the active, if one serves the latest epoch, can save mail with any one acker and no
    /// swap. An acker that has restarted is excused, since only a swap lets it count again.
    pub fn saves_mail_with_each_acker(&self, scenario: &Scenario) -> bool {
        let scenario = &Scenario {
            is_coarse: true,
            ..scenario.clone()
        };
        let me = self.record.active;
        let serves = |record: &Record| self[me].is_serving() && record.epoch == self.record.epoch;
        let Some(record) = self[me].leading().filter(serves) else {
            return true;
        };
        let mut ackers = (record.ackers.iter()).filter(|&it| record.names(it, self[it].identity));
        ackers.all(|acker| {
            let mut calm = Calm::new(self, scenario, Nodes::from_iter([me, acker]));
            calm.world.deliver(scenario, me, 0);
            calm.feed(me);
            calm.world[me].committed == calm.world[me].log().end()
        })
    }
}

struct Calm<'a> {
    world: World,
    scenario: &'a Scenario,
    alive: Nodes,
    lost_frames: LostFrames,
    /// Copies that wait for a leader that has closed, and so take no part in a canvass.
    deserted: Nodes,
}

impl<'a> Calm<'a> {
    fn new(world: &World, scenario: &'a Scenario, alive: Nodes) -> Self {
        let mut world = world.clone();
        world.held.clear();
        Self {
            world,
            scenario,
            alive,
            lost_frames: LostFrames::default(),
            deserted: Nodes::default(),
        }
    }

    /// A copy that is away has closed, with its links up. Only its word frees its passives.
    fn losing(mut self, kind: Frame) -> Self {
        self.lost_frames = LostFrames::of_kind(kind);
        self.deserted = (self.alive.iter())
            .filter(|&node| self.closed_leader(node).is_some())
            .collect();
        self
    }

    fn closed_leader(&self, node: Node) -> Option<Node> {
        let leader = self.world[node].promised.1.map(|(leader, _)| leader);
        leader.filter(|&leader| !self.alive.has(leader))
    }

    fn announce_closed(&mut self) {
        for node in self.deserted.iter() {
            let leader = self.closed_leader(node);
            if leader.is_none_or(|leader| self.lost_frames.arrives(Frame::Closed, leader, node)) {
                self.deserted = self.deserted.without(node);
            }
        }
    }

    /// Whether some copy comes to save mail and answer a read, with the others caught up.
    fn run(mut self) -> bool {
        self.world.is_coordinator_full = false;
        if self.alive == Nodes::ORIGINAL {
            self.world.put_right(self.scenario);
            self.world.end_read_errors(self.scenario);
        }
        for round in 0..ROUNDS {
            if round == 0 || !self.scenario.has(Mutation::ClosedSentOnce) {
                self.announce_closed();
            }
            self.alive.iter().for_each(|node| self.ask(node));
            for me in self.alive.iter() {
                if self
                    .alive
                    .iter()
                    .all(|node| self.world[node].leading().is_none())
                {
                    self.canvass(me);
                }
                self.activate(me);
                if self.serve(me) {
                    return !self.world.has_forked && !self.world.has_read_stale;
                }
            }
        }
        false
    }

    /// A leader repeats a request that is not answered, before it gives up its epoch.
    fn tries(&self) -> usize {
        1 + usize::from(self.scenario.loses_frames)
    }

    fn ask(&mut self, me: Node) {
        self.world.ask(self.scenario, me, Answered);
    }

    fn peers(&self, me: Node, stage: Stage) -> Nodes {
        stage.peers().among(self.alive).without(me)
    }

    /// Claims an epoch only if the rule would be met, as the product does.
    fn canvass(&mut self, me: Node) {
        if self.deserted.has(me) {
            return;
        }
        let leaderless = self
            .alive
            .without(me)
            .iter()
            .filter(|&it| !self.deserted.has(it));
        let audible: Nodes = leaderless
            .filter(|&it| self.lost_frames.arrives(Frame::Leaderless, it, me))
            .collect();
        let (world, scenario) = (&self.world, self.scenario);
        let peers = self.peers(me, world.record.stage).among(audible);
        let Some(claim) = scenario.claim(
            me,
            world[me].identity,
            world.record,
            &world.standings(peers.with(me)),
        ) else {
            return;
        };
        let heard = world.standings(self.peers(me, claim.stage).among(audible).with(me));
        if scenario
            .judge(claim, world.noted_commit, &heard, &[])
            .is_some()
        {
            self.world.claim(scenario, me, peers, Answered);
        }
    }

    fn activate(&mut self, me: Node) {
        let Some(record) = self.world[me].leading() else {
            return;
        };
        let peers = self.peers(me, record.stage);
        if self.world[me].active().is_none() {
            for peer in peers.iter() {
                for _ in 0..self.tries() {
                    let frames = [Frame::Fence, Frame::Fenced];
                    if let Some(fate) = self.lost_frames.fate(frames, me, peer) {
                        self.world.fence(self.scenario, me, peer, fate);
                    }
                }
            }
            self.world.adopt(self.scenario, me);
        }
        self.ask(me);
        self.feed(me);
        for change in [Change::Publish]
            .into_iter()
            .chain(peers.iter().map(Change::AddAcker))
            .chain(peers.iter().map(Change::ReplaceAcker))
        {
            if let Some(new) = self.world.revised(self.scenario, me, change) {
                self.world.propose(self.scenario, me, new);
                self.ask(me);
                self.feed(me);
            }
        }
        // Only a published active goes on for ever without getting anywhere.
        let copy = &mut self.world[me];
        if !copy.active().is_some_and(|it| it.record.is_published()) {
            copy.change_role(Role::Idle);
        }
    }

    fn serve(&mut self, me: Node) -> bool {
        if !self.world[me].is_serving() {
            return false;
        }
        self.world.deliver(self.scenario, me, 0);
        self.world.read(self.scenario, me);
        self.feed(me);
        let copy = &self.world[me];
        self.world.is_healthy(self.alive)
            && copy.committed == copy.log().end()
            && copy.active().is_some_and(|it| it.read.is_none())
    }

    fn feed(&mut self, me: Node) {
        let Some(stage) = self.world[me].active().map(|it| it.record.stage) else {
            return;
        };
        for peer in self.peers(me, stage).iter() {
            // A passive that finds its log diverged starts again from what is committed.
            for _ in 0..1 + self.tries() {
                let world = &mut self.world;
                if !world.is_in_session(me, peer) {
                    if !self.lost_frames.arrives(Frame::Lead, me, peer) {
                        continue;
                    }
                    if !world.greet(self.scenario, me, peer) {
                        return world[me].change_role(Role::Idle);
                    }
                }
                let fate = self.lost_frames.fate([Frame::Append, Frame::Ack], me, peer);
                if let Some(fate) = fate {
                    world.ship(self.scenario, me, peer, fate);
                }
                if fate == Some(Answered) && world.is_in_session(me, peer) {
                    break;
                }
            }
        }
    }
}
