//! An active stops, and leaves word of its last commit (`active/stopping.rs`).

use crate::Sight::TwoStartAfterAStop;
use crate::record::{Node, Record};
use crate::world::World;
use crate::{Budget, Mutation, Scenario};

/// Its process lives on for as long as the search likes, as a paused one may.
pub const CLEAN_STOP_AND_LIAR: Scenario = Scenario {
    name: "a clean stop and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 1,
        lies: 1,
        stops: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    sights: &[TwoStartAfterAStop],
    ..Scenario::PLAIN
};

pub const CLEAN_STOP_AND_RESTORE: Scenario = Scenario {
    name: "a clean stop and a restore",
    budget: Budget {
        lies: 0,
        restarts: 1,
        restores: 1,
        ..CLEAN_STOP_AND_LIAR.budget
    },
    ..CLEAN_STOP_AND_LIAR
};

impl World {
    pub(crate) fn may_stop(&self, me: Node) -> bool {
        let is_sure =
            (self[me].active()).is_some_and(|it| it.record.is_published() && !it.is_in_doubt);
        self.left.stops > 0 && is_sure && self[me].proposal.is_none()
    }

    pub(crate) fn stop(&mut self, scenario: &Scenario, me: Node) {
        self.left.stops -= 1;
        let committed = self[me].committed;
        if let Some(active) = self[me].active_mut() {
            active.has_stopped = !scenario.has(Mutation::CommitAfterStop);
            let last = match scenario.has(Mutation::StopWithoutPosition) {
                true => active.opened,
                false => committed.max(active.opened),
            };
            let word = Record {
                stopped_at: last,
                ..active.record.successor()
            };
            self.propose(scenario, me, word);
        }
    }

    /// A candidate may go on, and could not without the word.
    pub(crate) fn rests_on_word(&self, scenario: &Scenario, me: Node) -> bool {
        let crate::copy::Role::Candidate(candidate) = &self[me].role else {
            return false;
        };
        let others = (0..).map(Node).zip(candidate.heard);
        let mut heard = Vec::from_iter(others.filter_map(|(node, its)| Some((node, its?))));
        heard.push((me, self[me].standing()));
        let permits = |claim| scenario.judge(claim, 0, &heard, &[]).is_some();
        permits(candidate.claim)
            && !permits(Record {
                stopped_at: 0,
                ..candidate.claim
            })
    }

    /// Service resumes only once the stopping processes have ended.
    pub(crate) fn after_exits(&self, scenario: &Scenario) -> Self {
        let mut world = self.clone();
        for (me, copy) in (0..).map(Node).zip(&self.copies) {
            if copy.active().is_some_and(|it| it.has_stopped) {
                world.restart(scenario, me, copy.real_disk());
            }
        }
        world
    }
}
