//! Every decision about the orders that a forcing or a restore must not undo in silence: journal/safeguards.md.
//!
//! Nothing here has a clock, a file or a link. A node gathers the inputs, and so does `simulation`.
//!
//! | when | what decides |
//! |---|---|
//! | An order begins or ends | [`BegunOrder::entry`], [`BegunOrder::ended`], [`nodes_to_save_on`] |
//! | The coordinator has been down or gone back | [`Safeguards::may_have_gone_back`], [`Safeguards::renew`] |
//! | A database is about to be forced | [`Safeguards::prepare_forcing`] |
//! | It has been forced or restored | [`Safeguards::undone`], and on that [`Safeguards::bars_login`], [`Safeguards::taken_names`] and [`Safeguards::held_names`] |
//! | Its accounts are confirmed | [`Safeguards::confirm`] |

#[cfg(test)]
mod simulation;

use std::collections::{BTreeMap, BTreeSet};

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::safeguards::Commit;
use super::{BegunOrder, OrderOutcome, Safeguard, SafeguardNote, Safeguards, UnbrokenRun};

/// Each name that a forcing has taken from an account, with that account's first address.
pub type TakenNames = BTreeMap<String, String>;

/// What a node tells a forcing of one database.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeptOrders {
    /// Those that the coordinator has yet to take.
    pub unsaved: Safeguards,
    /// The first that this process has seen. It may have started on an old or empty disk, and so have
    /// forgotten any order up to there.
    pub first_commit: Option<Commit>,
    /// How many nodes it knew to be removed before that commit.
    #[serde(default)]
    pub earlier_removals: usize,
}

pub struct Forcing<'a> {
    pub run: UnbrokenRun,
    /// The last in which the database can have applied an order.
    pub last_epoch: Epoch,
    /// How many nodes may have saved orders in the coordinator's place. Zero if none may.
    pub nodes: usize,
    /// How many others have ever been removed.
    pub removals: usize,
    pub answers: &'a [KeptOrders],
}

/// The account behind a name that somebody logs in to.
#[derive(Clone, Copy, PartialEq)]
pub enum LoginTarget {
    /// A rename has given the name to an account of another address.
    Elsewhere,
    /// It was added in the present timeline of a database that has gone back once.
    New,
    Older,
}

/// While the coordinator is away, an order must be saved on so many of the nodes.
pub fn nodes_to_save_on(nodes: usize) -> usize {
    nodes / 2 + 1
}

impl BegunOrder {
    /// It must be saved before the order is applied.
    pub fn entry(&self) -> Safeguards {
        Safeguards {
            begun: vec![self.clone()],
            ..Safeguards::default()
        }
    }

    /// `commit` includes the order, and is absent if that was refused. One whose fate is unknown stays open.
    pub fn ended(mut self, commit: Option<Commit>) -> Safeguards {
        self.outcome = commit.map_or(OrderOutcome::Refused, |_| OrderOutcome::Noted);
        let mut entry = self.entry();
        let note = commit.map(|commit| SafeguardNote {
            commit,
            ..self.note
        });
        entry.notes.extend(note);
        entry
    }
}

impl Forcing<'_> {
    /// An order can lie hidden on a majority that is silent or has forgotten it.
    fn hidden_orders(&self) -> Safeguards {
        if self.nodes == 0 {
            return Safeguards::default();
        }
        let since = |it: &KeptOrders| Some((it.first_commit?, it.earlier_removals));
        let mut memories = Vec::from_iter(self.answers.iter().filter_map(since));
        memories.sort();
        // Those that remember must be in every majority, also of the nodes that were removed since.
        let is_enough = |&(&(_, earlier_removals), remembering): &(&(Commit, usize), usize)| {
            let nodes = self.nodes + self.removals.saturating_sub(earlier_removals);
            remembering + nodes_to_save_on(nodes) > nodes
        };
        match memories.iter().zip(1..).find(is_enough) {
            Some((&(commit, _), _)) => Safeguards::incomplete_up_to(commit),
            None => Safeguards::unknown(),
        }
    }
}

impl Safeguards {
    fn incomplete_up_to(commit: Commit) -> Self {
        Self {
            dropped: vec![commit],
            ..Self::default()
        }
    }

    /// Whether the coordinator may have lost writes since the record was renewed. Only a process that
    /// has watched it since then can rule that out. `first_run` is the first that this one saw.
    pub fn may_have_gone_back(
        &self,
        first_run: UnbrokenRun,
        run: UnbrokenRun,
        has_forgotten: bool,
    ) -> bool {
        self.complete_during.map_or(has_forgotten, |noted| {
            [first_run.nonce, run.nonce] != [noted.nonce; 2]
                || first_run.raft_term > noted.raft_term
        })
    }

    /// `present` was read after `run`. `lacking` is what a database in doubt may have lost before.
    pub fn renew(&mut self, run: UnbrokenRun, present: Commit, lacking: &Self) {
        self.merge(lacking);
        self.merge(&Self::incomplete_up_to(present));
        self.complete_during = Some(run);
    }

    /// The nodes must have answered before the record is read, since they hand their notes in meanwhile.
    pub fn prepare_forcing(&mut self, forcing: &Forcing) {
        (forcing.answers.iter()).for_each(|it| self.merge(&it.unsaved));
        self.merge(&forcing.hidden_orders());
        self.give_up_open_orders(forcing.last_epoch);
        if self.complete_during != Some(forcing.run) {
            self.merge(&Self::unknown());
        }
    }

    /// An operator has dealt with the undone orders. Their notes and marks also stood for earlier orders,
    /// which the log still has, and which the next forcing may undo.
    pub fn confirm(&mut self, undone: &Self, present: Commit) {
        self.remove(undone);
        if !(undone.notes.is_empty() && undone.is_complete()) {
            self.merge(&Self::incomplete_up_to(present));
        }
    }

    /// Those that [`Self::undone`] asks about.
    pub fn commits(&self) -> impl Iterator<Item = Commit> {
        let noted = self.notes.iter().map(|it| it.commit);
        noted.chain(self.dropped.iter().copied())
    }

    /// What a log lacks.
    pub fn undone(mut self, is_missing: impl Fn(Commit) -> bool) -> Self {
        // The forcing has made notes of those that it may have undone.
        self.begun.clear();
        (self.notes).retain(|it| !it.is_lifted && is_missing(it.commit));
        self.dropped.retain(|&it| is_missing(it));
        self
    }

    /// Of undone orders: whether there are no others.
    pub fn is_complete(&self) -> bool {
        self.dropped.is_empty()
    }

    /// Of undone orders: whether the name may lack one that locked somebody out, or took mail out of sight.
    pub fn bars_login(&self, name: &str, target: LoginTarget) -> bool {
        // Even an account that was added since may have got its old password, from a file or a restore.
        let locks_out = |it: &SafeguardNote| match it.safeguard {
            Safeguard::LegalHold => false,
            _ if it.safeguard.is_of_rename() => false,
            Safeguard::Suspension if !it.is_for_name() => true,
            _ => target != LoginTarget::Elsewhere,
        };
        self.all_notes()
            .any(|it| it.account == name && locks_out(it))
            || (target == LoginTarget::Older
                && (!self.is_complete() || self.withdrawals().next().is_some()))
    }

    /// Of undone orders: the withdrawals. Any account may show such a message again.
    pub fn withdrawals(&self) -> impl Iterator<Item = &str> {
        self.all_notes().filter_map(|note| match &note.safeguard {
            Safeguard::Withdrawal(order) => Some(order.as_str()),
            _ => None,
        })
    }

    /// Of undone orders. `None` if any name may have gone back to an earlier owner.
    pub fn taken_names(&self) -> Option<TakenNames> {
        let taken = self.all_notes().filter_map(|note| match &note.safeguard {
            Safeguard::TakenBy(account) => Some((note.account.clone(), account.clone())),
            _ => None,
        });
        self.is_complete().then(|| taken.collect())
    }

    /// Of undone orders: the addresses that may lack a legal hold. `None` if any may.
    pub fn held_names(&self) -> Option<BTreeSet<String>> {
        let holds = (self.all_notes())
            .filter(|it| matches!(it.safeguard, Safeguard::LegalHold | Safeguard::Unknown));
        let names = holds.flat_map(|it| it.name.iter().chain([&it.account]));
        (self.is_complete() && !self.may_lack_holds).then(|| names.cloned().collect())
    }
}
