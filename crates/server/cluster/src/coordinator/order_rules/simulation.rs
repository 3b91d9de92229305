//! Runs the rules for one database through crashes, old disks, outages and restores of the coordinator,
//! replaced nodes and forcings. Each step is one write or one message of a real node, and a seed picks their order.
//!
//! Every restore of the coordinator is noticed. One that is not is outside the fault model.

use candor_store::Position;

use super::*;

const SEEDS: u64 = 1500;
const STEPS: usize = 300;
const ACCOUNTS: usize = 12;
const BYSTANDER: &str = "bystander";

/// A safety rule left out, to show that the simulation needs it.
#[derive(Clone, Copy, PartialEq)]
enum Sabotage {
    TrustRestartedNodes,
    SaveOnOneNode,
    ApplyUnsaved,
    TrustAnyRecord,
    ForgetAtConfirmation,
    ForgetRemovedNodes,
}

#[derive(Clone, Default)]
struct Node {
    memory: KeptOrders,
    disk: Safeguards,
    old_disk: Safeguards,
    is_down: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Saving,
    Saved,
    /// Its note is being saved.
    Applied(Commit),
}

struct Order {
    node: usize,
    begun: BegunOrder,
    stage: Stage,
    /// It must be saved before the next stage.
    entry: Safeguards,
    saved_on: BTreeSet<usize>,
}

struct World {
    random: blake3::OutputReader,
    sabotage: Option<Sabotage>,
    nodes: Vec<Node>,
    removals: usize,
    orders: Vec<Order>,
    record: Safeguards,
    backup: Safeguards,
    run: UnbrokenRun,
    is_coordinator_away: bool,
    /// Each commit, after an opening for each epoch.
    log: Vec<Commit>,
    is_in_doubt: bool,
    /// The orders that an operator has been told are in force, and has not confirmed the loss of.
    in_force: Vec<SafeguardNote>,
    /// How often an undone order was known by name, while other accounts went on.
    exact_verdicts: usize,
}

impl World {
    fn new(seed: u64, sabotage: Option<Sabotage>) -> Self {
        let mut hasher = blake3::Hasher::new();
        Self {
            random: hasher.update(&seed.to_le_bytes()).finalize_xof(),
            sabotage,
            nodes: vec![Node::default(); 3 + seed as usize % 4],
            removals: 0,
            orders: Vec::new(),
            record: Safeguards::default(),
            backup: Safeguards::default(),
            run: UnbrokenRun {
                nonce: 1,
                raft_term: 1,
            },
            is_coordinator_away: false,
            log: vec![(Epoch(1), Position(1))],
            is_in_doubt: false,
            in_force: Vec::new(),
            exact_verdicts: 0,
        }
    }

    fn below(&mut self, limit: usize) -> usize {
        let mut bytes = [0; 4];
        self.random.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % limit
    }

    fn present(&self) -> Commit {
        *self.log.last().expect("the opening stays")
    }

    fn commit_in(&mut self, epoch: Epoch) -> Commit {
        self.log.push((epoch, Position(self.present().1.0 + 1)));
        self.present()
    }

    fn lacks(&self, (epoch, position): Commit) -> bool {
        !(self.log.iter()).any(|it| it.0 == epoch && it.1 >= position)
    }

    fn step(&mut self) {
        let node = self.below(self.nodes.len());
        match self.below(102) {
            0..10 => self.begin_order(node),
            10..50 => self.advance_order(node),
            50..56 => self.hand_in(node),
            56..68 => self.learn_first_commit(node),
            68..74 => self.renew(),
            74..76 => self.nodes[node].old_disk = self.nodes[node].disk.clone(),
            76..80 => self.crash(node),
            80..88 => self.nodes[node].is_down = false,
            88..92 => self.is_coordinator_away ^= true,
            92 => self.upset_coordinator(),
            93 => _ = self.commit_in(Epoch(self.present().0.0 + 1)),
            94..97 => self.force(),
            97..100 => self.confirm(),
            _ => self.change_members(),
        }
    }

    /// A node that is down is removed, or one is added.
    fn change_members(&mut self) {
        // That takes the coordinator, and longer than any order.
        self.is_coordinator_away = false;
        self.orders.clear();
        match self.nodes.iter().position(|it| it.is_down) {
            Some(id) if self.nodes.len() > 3 => {
                self.nodes.remove(id);
                self.removals += 1;
            }
            _ if self.nodes.len() < 6 => self.nodes.push(Node::default()),
            _ => {}
        }
    }

    fn begin_order(&mut self, node: usize) {
        let safeguard = match self.below(4) {
            0 => Safeguard::NewPassword,
            1 => Safeguard::Suspension,
            2 => Safeguard::LegalHold,
            _ => Safeguard::TakenBy("renamed".into()),
        };
        let account = format!("user{}", self.below(ACCOUNTS));
        let note = SafeguardNote {
            commit: self.present(),
            ..SafeguardNote::undone_by_restore(account, safeguard)
        };
        let (id, outcome) = (self.below(usize::MAX) as u64, OrderOutcome::Open);
        let begun = BegunOrder { id, note, outcome };
        if !self.nodes[node].is_down {
            self.nodes[node].memory.unsaved.merge(&begun.entry());
            self.orders.push(Order {
                node,
                entry: begun.entry(),
                begun,
                stage: Stage::Saving,
                saved_on: BTreeSet::new(),
            });
        }
    }

    fn advance_order(&mut self, keeper: usize) {
        if self.orders.is_empty() {
            return;
        }
        let place = self.below(self.orders.len());
        let mut order = self.orders.remove(place);
        let is_saved = order.stage == Stage::Saved || self.save(&mut order, keeper);
        match order.stage {
            _ if !is_saved => {}
            Stage::Saved => {
                let commit = self.commit_in(self.present().0);
                order.entry = order.begun.clone().ended(Some(commit));
                self.nodes[order.node].memory.unsaved.merge(&order.entry);
                (order.stage, order.saved_on) = (Stage::Applied(commit), BTreeSet::new());
            }
            Stage::Saving => order.stage = Stage::Saved,
            Stage::Applied(commit) => {
                let note = order.begun.note;
                return self.in_force.push(SafeguardNote { commit, ..note });
            }
        }
        self.orders.push(order);
    }

    /// One write. Returns whether the order's entry now counts as saved.
    fn save(&mut self, order: &mut Order, keeper: usize) -> bool {
        if self.sabotage == Some(Sabotage::ApplyUnsaved) {
            return true;
        }
        if !self.is_coordinator_away {
            self.hand_in(order.node);
            return true;
        }
        let node = &mut self.nodes[keeper];
        if !node.is_down {
            node.memory.unsaved.merge(&order.entry);
            node.disk = node.memory.unsaved.clone();
            order.saved_on.insert(keeper);
        }
        let needed = match self.sabotage {
            Some(Sabotage::SaveOnOneNode) => 1,
            _ => nodes_to_save_on(self.nodes.len()),
        };
        order.saved_on.len() >= needed
    }

    fn hand_in(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        if !node.is_down && !self.is_coordinator_away {
            self.record.merge(&std::mem::take(&mut node.memory.unsaved));
            self.record.forget_older_ended_orders();
            node.disk = Safeguards::default();
        }
    }

    fn learn_first_commit(&mut self, node: usize) {
        let (present, node) = (self.present(), &mut self.nodes[node]);
        if !node.is_down && node.memory.first_commit.is_none() {
            (node.memory.first_commit, node.memory.earlier_removals) =
                (Some(present), self.removals);
        }
    }

    /// What a database in doubt may lack, beside what the record says.
    fn lacking(&self) -> Safeguards {
        match self.is_in_doubt && !self.record.is_remembered_in(self.run) {
            true => Safeguards::unknown(),
            false => Safeguards::default(),
        }
    }

    fn renew(&mut self) {
        if !self.is_coordinator_away && self.record.complete_during != Some(self.run) {
            let (present, lacking) = (self.present(), self.lacking());
            self.record.renew(self.run, present, &lacking);
        }
    }

    fn crash(&mut self, id: usize) {
        self.orders.retain(|it| it.node != id);
        let (fate, node) = (self.below(3), &mut self.nodes[id]);
        match fate {
            0 => node.disk = node.old_disk.clone(),
            1 => node.disk = Safeguards::default(),
            _ => {}
        }
        (node.memory.unsaved, node.memory.first_commit) = (node.disk.clone(), None);
        node.is_down = true;
    }

    fn upset_coordinator(&mut self) {
        match self.below(3) {
            0 => self.backup = self.record.clone(),
            1 => self.run.raft_term += 1,
            _ => (self.record, self.run.nonce) = (self.backup.clone(), self.run.nonce + 1),
        }
    }

    /// The database has been waiting, so no order is under way.
    fn force(&mut self) {
        self.is_coordinator_away = false;
        self.orders.clear();
        let mut answers = Vec::new();
        for id in 0..self.nodes.len() {
            if !self.nodes[id].is_down && self.below(8) > 0 {
                answers.push(self.nodes[id].memory.clone());
            }
        }
        if self.sabotage == Some(Sabotage::TrustRestartedNodes) {
            (answers.iter_mut()).for_each(|it| it.first_commit = Some(self.log[0]));
        }
        if self.sabotage == Some(Sabotage::TrustAnyRecord) {
            self.record.complete_during = Some(self.run);
        }
        let last_epoch = self.present().0;
        self.record.prepare_forcing(&Forcing {
            run: self.run,
            last_epoch,
            nodes: self.nodes.len(),
            removals: match self.sabotage {
                Some(Sabotage::ForgetRemovedNodes) => 0,
                _ => self.removals,
            },
            answers: &answers,
        });
        let kept = self.log.len().saturating_sub(self.below(6));
        self.log.truncate(kept.max(1));
        self.commit_in(Epoch(last_epoch.0 + 100));
        self.is_in_doubt = true;
    }

    fn undone(&self) -> Safeguards {
        let mut noted = self.record.clone();
        noted.merge(&self.lacking());
        noted.undone(|it| self.lacks(it))
    }

    fn confirm(&mut self) {
        if self.is_in_doubt && !self.is_coordinator_away {
            match self.sabotage {
                Some(Sabotage::ForgetAtConfirmation) => self.record.remove(&self.undone()),
                _ => self.record.confirm(&self.undone(), self.present()),
            }
            let in_force = std::mem::take(&mut self.in_force).into_iter();
            self.in_force = in_force.filter(|it| !self.lacks(it.commit)).collect();
            self.is_in_doubt = false;
        }
    }

    /// Gives an order that is undone and not known to be.
    fn check(&mut self) -> Result<(), SafeguardNote> {
        if !self.is_in_doubt {
            return Ok(());
        }
        let undone = self.undone();
        let is_known = |it: &SafeguardNote| match it.safeguard {
            Safeguard::LegalHold => {
                (undone.held_names()).is_none_or(|all| all.contains(&it.account))
            }
            Safeguard::TakenBy(_) => {
                (undone.taken_names()).is_none_or(|all| all.contains_key(&it.account))
            }
            _ => undone.bars_login(&it.account, LoginTarget::Older),
        };
        // A repeat may be in the log, even if its answer was lost. It then has a note with a later commit.
        let is_repeated = |old: &SafeguardNote| {
            let mut notes = self.record.notes.iter();
            notes.any(|it| it.replaces(old) && !self.lacks(it.commit))
        };
        let lost = |it: &&SafeguardNote| self.lacks(it.commit) && !is_repeated(it);
        let lost = Vec::from_iter(self.in_force.iter().filter(lost));
        if let Some(&unseen) = lost.iter().find(|it| !is_known(it)) {
            return Err(unseen.clone());
        }
        let is_exact = !lost.is_empty() && !undone.bars_login(BYSTANDER, LoginTarget::Older);
        self.exact_verdicts += usize::from(is_exact);
        Ok(())
    }
}

/// Returns the count of exact verdicts.
fn run(seed: u64, sabotage: Option<Sabotage>) -> Result<usize, SafeguardNote> {
    let mut world = World::new(seed, sabotage);
    for _ in 0..STEPS {
        world.step();
        world.check()?;
    }
    Ok(world.exact_verdicts)
}

#[test]
fn no_order_that_was_in_force_is_undone_unseen() {
    let shift = std::env::var("CANDOR_SIM_SHIFT").map_or(0, |it| it.parse().unwrap());
    let is_exact = |&seed: &u64| match run(seed, None) {
        Ok(verdicts) => verdicts > 0,
        Err(order) => panic!("seed {seed}: {order:?} was undone unseen"),
    };
    // Rules that made everybody wait would be safe too.
    let exact = (shift..shift + SEEDS).filter(is_exact).count();
    println!("{exact} of {SEEDS} runs named an order");
    assert!(
        exact as u64 > SEEDS / 20,
        "only {exact} runs named an order"
    );
}

#[test]
fn each_rule_is_needed() {
    use Sabotage::*;
    let all = [
        TrustRestartedNodes,
        SaveOnOneNode,
        ApplyUnsaved,
        TrustAnyRecord,
        ForgetAtConfirmation,
    ];
    for (number, sabotage) in all.into_iter().enumerate() {
        let is_found = (0..20 * SEEDS).any(|seed| run(seed, Some(sabotage)).is_err());
        assert!(is_found, "sabotage {number} went unnoticed");
    }
}

/// Random steps hardly ever get this far.
#[test]
fn a_removal_hides_no_order_that_only_lost_nodes_had_saved() {
    let run = |seed, sabotage| {
        let mut world = World::new(seed, sabotage);
        world.renew();
        let (nodes, keepers) = (world.nodes.len(), nodes_to_save_on(world.nodes.len()));
        (0..nodes).for_each(|id| world.learn_first_commit(id));
        (0..6).for_each(|_| _ = world.commit_in(Epoch(1)));
        world.is_coordinator_away = true;
        world.begin_order(0);
        (0..4 * nodes).for_each(|step| world.advance_order(step % keepers));
        (0..keepers).for_each(|id| world.crash(id));
        world.change_members();
        world.force();
        world.check()
    };
    assert!((0..100).all(|seed| run(seed, None).is_ok()));
    assert!((0..100).any(|seed| run(seed, Some(Sabotage::ForgetRemovedNodes)).is_err()));
}
