//! Everything that may happen next.

use crate::Scenario;
use crate::ackers::Change;
use crate::copy::Role;
use crate::disk::Disk;
use crate::moving::{JOINING, Stage};
use crate::network::Fate;
use crate::record::{Node, Nodes, Record};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// After a canvass of those copies.
    Claim(Node, Nodes, Fate),
    Fence(Node, Node, Fate),
    Adopt(Node),
    Greet(Node, Node),
    Ship(Node, Node, Fate),
    Propose(Node, Change),
    Ask(Node, Fate),
    Deliver(Node),
    Read(Node),
    /// A read that comes by way of a passive, with its word.
    WitnessedRead(Node, Node),
    NoteCommit(Node),
    VerifyPages,
    SavePlacement(Nodes),
    Retire(Node),
    Release(usize),
    Restart(Node, Disk),
    Lie(Node, Disk),
    Misread(Node, Disk),
    Restore(Record),
    FillCoordinator,
    /// True if its folder is a copy of the first one's.
    StartTwin(Node, bool),
    SwitchTwins(Node),
    ClaimTogether(Node),
    Unmount(Node),
    Remount(Node),
    Stop(Node),
    StartWithout(Node),
}

impl World {
    pub fn steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        let nodes = if scenario.moves_a_copy {
            Stage::Closing
        } else {
            Stage::Before
        }
        .peers();
        for me in nodes.iter() {
            self.claims(me, nodes, steps);
            self.leading_steps(scenario, me, steps);
            self.identity_steps(me, steps);
            steps.extend(self.may_stop(me).then_some(Step::Stop(me)));
            steps.extend(
                self.may_start_without(scenario, me)
                    .then_some(Step::StartWithout(me)),
            );
            // A candidate reads the notes as it claims, so it is too late for one after that.
            let may_note = scenario.notes_commits && self.record.is_published();
            if may_note && self[me].committed > self.noted_commit {
                steps.push(Step::NoteCommit(me));
            }
            if self.left.restarts > 0 {
                steps.extend(self.honest_disks(me).map(|disk| Step::Restart(me, disk)));
            }
            if self.left.misreads > 0 {
                steps.extend(self.misread_disks(me).map(|disk| Step::Misread(me, disk)));
            }
            let is_overlap = self.is_coordinator_harmed || self.are_others_harmed(me);
            if self.left.lies > 0 && (scenario.liars_overlap || !is_overlap) {
                steps.extend(self.lying_disks(me).map(|disk| Step::Lie(me, disk)));
            }
        }
        if scenario.coordinator_fills && self.may_fill_coordinator() {
            steps.push(Step::FillCoordinator);
        }
        steps.extend((0..self.held.len()).map(Step::Release));
        if scenario.liars_overlap || self.copies.iter().all(|copy| !copy.is_harmed) {
            let may = |it: &Record| !(scenario.keeps_lone_moves && self.forgets_lone_move(*it));
            steps.extend(self.backups.iter().copied().filter(may).map(Step::Restore));
        }
        if scenario.moves_a_copy {
            self.moving_steps(scenario, steps);
        }
    }

    fn claims(&self, me: Node, nodes: Nodes, steps: &mut Vec<Step>) {
        if self.left.claims == 0 || self.awaits_coordinator(me) {
            return;
        }
        // A canvass changes the claim only if a copy has seen more than the coordinator holds.
        let knows_more = |&node: &Node| {
            let its = self[node].standing();
            its.version > self.record.version
                || its.promised > self.record.epoch
                || its.stage > self.record.stage
        };
        let peers = nodes.without(me).iter().filter(knows_more);
        for node in peers.chain([me]) {
            let canvassed = Nodes::from_iter([node]);
            // A claim whose answer is lost is one whose answer is held for ever.
            let fates = Fate::possible(self.left.coordinator_delays)
                .filter(|&fate| fate != Fate::AnswerLost);
            steps.extend(fates.map(|fate| Step::Claim(me, canvassed, fate)));
        }
    }

    fn leading_steps(&self, scenario: &Scenario, me: Node, steps: &mut Vec<Step>) {
        let copy = &self[me];
        let Some(record) = copy.leading() else { return };
        let peers = record.stage.peers().without(me);
        let fates = || {
            Fate::possible(self.left.delays)
                .filter(|&fate| !(scenario.is_coarse && fate == Fate::AnswerLost))
        };
        if let Role::Candidate(candidate) = &copy.role {
            for peer in peers
                .iter()
                .filter(|peer| candidate.heard[peer.index()].is_none())
            {
                steps.extend(fates().map(|fate| Step::Fence(me, peer, fate)));
            }
            return steps.push(Step::Adopt(me));
        }
        for peer in peers.iter() {
            match self.is_in_session(me, peer) {
                true => steps.extend(fates().map(|fate| Step::Ship(me, peer, fate))),
                false => steps.push(Step::Greet(me, peer)),
            }
        }
        let of_ackers = (peers.iter().filter(|_| self.left.acker_changes > 0))
            .flat_map(|peer| [Change::AddAcker(peer), Change::DropAcker(peer)]);
        // Twins could replace each other for ever. A restart allows one replacement, which is free.
        let replaced = (peers.iter()).filter(|_| self.left.acker_changes > 0 || !self.has_twins());
        let changes = of_ackers.chain(replaced.map(Change::ReplaceAcker)).chain([
            Change::Publish,
            Change::CloseMove,
            Change::FinishMove,
            Change::ReopenMove,
        ]);
        let allowed = changes.filter(|&change| self.revised(scenario, me, change).is_some());
        steps.extend(allowed.map(|change| Step::Propose(me, change)));
        // A read that shows a later epoch only stops the active, as silence does.
        let may_put_back =
            record.is_published() && record != self.record && record.epoch >= self.record.epoch;
        if !self.awaits_coordinator(me) && (copy.proposal.is_some() || may_put_back) {
            steps.extend(
                Fate::possible(self.left.coordinator_delays).map(|fate| Step::Ask(me, fate)),
            );
        }
        if copy.is_serving() && self.left.deliveries > 0 {
            steps.push(Step::Deliver(me));
        }
        // A read that finds everything cannot go wrong, whenever it is answered.
        if copy.is_serving() && self.is_behind(me) {
            steps.push(Step::Read(me));
            let witnesses = peers.iter().filter(|&peer| self.is_in_session(me, peer));
            steps.extend(witnesses.map(|peer| Step::WitnessedRead(me, peer)));
        }
    }

    pub fn take(&mut self, scenario: &Scenario, step: Step) {
        match step {
            Step::Claim(me, canvassed, fate) => {
                self.left.claims -= 1;
                self.claim(scenario, me, canvassed, fate);
            }
            Step::Fence(me, peer, fate) => self.fence(scenario, me, peer, fate),
            Step::Adopt(me) => self.adopt(scenario, me),
            Step::Greet(me, peer) => {
                if self.greet(scenario, me, peer) && scenario.is_coarse {
                    self.ship(scenario, me, peer, Fate::Answered);
                }
            }
            Step::Ship(me, peer, fate) => {
                self.ship(scenario, me, peer, fate);
                self.vouch_for_watch(scenario, me, peer);
            }
            Step::Propose(me, change) => {
                let is_of_ackers = matches!(change, Change::AddAcker(_) | Change::DropAcker(_))
                    || (matches!(change, Change::ReplaceAcker(_)) && self.has_twins());
                self.left.acker_changes -= u8::from(is_of_ackers);
                if let Some(new) = self.revised(scenario, me, change) {
                    self.propose(
                        scenario,
                        me,
                        self.after_trial_write(scenario, me, change, new),
                    );
                }
            }
            Step::Ask(me, fate) => self.ask(scenario, me, fate),
            Step::Deliver(me) => {
                self.deliver(scenario, me, self.left.deliveries);
                self.left.deliveries -= 1;
            }
            Step::Read(me) => self.read(scenario, me),
            Step::WitnessedRead(me, peer) => self.witnessed_read(scenario, me, peer),
            Step::NoteCommit(me) => self.noted_commit = self[me].committed,
            Step::VerifyPages => self[JOINING].has_pages = true,
            Step::SavePlacement(nodes) => nodes
                .iter()
                .for_each(|me| self[me].saved = self.record.stage),
            Step::Retire(me) => self.retire(scenario, me),
            Step::Release(index) => self.release(scenario, index),
            Step::Restart(me, disk) => {
                self.left.restarts -= 1;
                self.restart(scenario, me, disk);
            }
            Step::Misread(me, disk) => {
                self.left.misreads -= 1;
                self.misread(scenario, me, disk);
            }
            Step::Lie(me, disk) => {
                self.left.lies -= 1;
                self.lie(scenario, me, disk);
            }
            Step::StartTwin(me, is_clone) => {
                self.left.twins -= 1;
                self.start_twin(scenario, me, is_clone);
            }
            Step::SwitchTwins(me) => self.switch_twins(me),
            Step::ClaimTogether(me) => {
                self.left.claims -= 1;
                self.claim_together(scenario, me);
            }
            Step::Unmount(me) => {
                self.left.new_folders -= 1;
                self.change_folder(scenario, me);
            }
            Step::Remount(me) => {
                self.left.remounts -= 1;
                self.change_folder(scenario, me);
            }
            Step::Stop(me) => self.stop(scenario, me),
            Step::StartWithout(absent) => self.start_without(absent),
            Step::FillCoordinator => self.is_coordinator_full = true,
            Step::Restore(backup) => {
                self.left.restores -= 1;
                self.restore(scenario, backup);
            }
        }
        self.is_coordinator_harmed =
            self.is_coordinator_harmed && !self.is_healthy(Stage::Closing.peers());
        self.compress(scenario);
    }
}
