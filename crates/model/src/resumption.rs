//! Whether service resumes: from a given state the faults stop, and every copy takes its turn.
//!
//! This is one fair schedule, outside the budget. It shows that no state is a trap. That the
//! product's timers find such a schedule is for the cluster simulation to show.

use crate::Scenario;
use crate::ackers::Change;
use crate::copy::Role;
use crate::moving::Stage;
use crate::network::Fate::Answered;
use crate::record::{Node, Nodes};
use crate::world::World;

const ROUNDS: usize = 4;

impl World {
    /// With every copy back. And unless the coordinator may be restored or a copy moved, also with
    /// any two trusted copies, while the third stays dead.
    pub fn resumes(&self, scenario: &Scenario) -> bool {
        let scenario = &Scenario {
            is_coarse: true,
            ..scenario.clone()
        };
        let resumes_with = |alive| {
            Calm {
                world: self.clone(),
                scenario,
                alive,
            }
            .run()
        };
        if scenario.moves_a_copy {
            return resumes_with(Stage::Moving.peers());
        }
        let pairs = Nodes::ORIGINAL
            .iter()
            .map(|dead| Nodes::ORIGINAL.without(dead));
        let is_trusted = |node: Node| {
            let is_asked = self.record.active == node || self.record.ackers.has(node);
            self[node].trusted && (!is_asked || self.record.names(node, self[node].identity))
        };
        let mut enough =
            pairs.filter(|pair| scenario.budget.restores == 0 && pair.iter().all(is_trusted));
        resumes_with(Nodes::ORIGINAL) && enough.all(resumes_with)
    }
}

struct Calm<'a> {
    world: World,
    scenario: &'a Scenario,
    alive: Nodes,
}

impl Calm<'_> {
    /// Whether some copy comes to save mail and answer a read, with the others caught up.
    fn run(mut self) -> bool {
        self.world.held.clear();
        if self.alive == Nodes::ORIGINAL {
            self.world.put_right(self.scenario);
        }
        for _ in 0..ROUNDS {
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

    fn ask(&mut self, me: Node) {
        self.world.ask(self.scenario, me, Answered);
    }

    fn peers(&self, me: Node, stage: Stage) -> Nodes {
        stage.peers().among(self.alive).without(me)
    }

    /// Claims an epoch only if the rule would be met, as the product does.
    fn canvass(&mut self, me: Node) {
        let (world, scenario) = (&self.world, self.scenario);
        let peers = self.peers(me, world.record.stage);
        let claim = scenario.claim(
            me,
            world[me].identity,
            world.record,
            &world.standings(peers.with(me)),
        );
        let heard = world.standings(self.peers(me, claim.stage).with(me));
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
                self.world.fence(self.scenario, me, peer, Answered);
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
                self.world.propose(me, new);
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
            for _ in 0..2 {
                let world = &mut self.world;
                if !world.is_in_session(me, peer) && !world.greet(self.scenario, me, peer) {
                    return world[me].change_role(Role::Idle);
                }
                world.ship(self.scenario, me, peer, Answered);
                if world.is_in_session(me, peer) {
                    break;
                }
            }
        }
    }
}
