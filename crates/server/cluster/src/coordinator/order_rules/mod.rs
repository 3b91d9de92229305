//! Every decision about the list of orders that a forcing or a restore has undone: journal/safeguards.md.
//!
//! Nothing here has a clock, a file or a link. A node gathers the inputs.
//!
//! | when | what decides |
//! |---|---|
//! | An order begins or ends | [`BegunOrder::entry`], [`BegunOrder::ended`], [`nodes_to_save_on`] |
//! | The coordinator has been down or gone back | [`Safeguards::may_have_gone_back`], [`Safeguards::renew`] |
//! | A database is about to be forced | [`Safeguards::prepare_forcing`] |
//! | It has been forced or restored | [`Safeguards::undone`], and on that the [`Story`] of each address |
//! | Its accounts are confirmed | [`Safeguards::confirm`] |

mod story;

use candor_store::Epoch;

use super::safeguards::Commit;
use super::{BegunOrder, OrderOutcome, Safeguard, SafeguardNote, Safeguards, UnbrokenRun};

pub use story::{PresentAccount, Story};

pub struct Forcing<'a> {
    pub run: UnbrokenRun,
    /// The last in which the database can have applied an order.
    pub last_epoch: Epoch,
    /// What each node that answers has saved, and the coordinator has yet to take.
    pub answers: &'a [Safeguards],
}

/// While the coordinator is away, an order waits a moment for so many of the nodes to save it.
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
        (forcing.answers.iter()).for_each(|it| self.merge(it));
        self.give_up_open_orders(forcing.last_epoch);
        if self.complete_during != Some(forcing.run) {
            self.merge(&Self::unknown());
        }
    }

    /// An operator has dealt with the undone orders. Their notes and marks also stood for earlier orders,
    /// which the log still has, and which the next forcing may undo.
    pub fn confirm(&mut self, undone: &Self, present: Commit) {
        self.remove(undone);
        (self.notes).retain(|it| it.holder().is_none() || !present.0.starts_timeline(it.commit.0));
        if !(undone.notes.is_empty() && undone.dropped.is_empty()) {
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
        let is_kept = |it: &mut SafeguardNote| it.holder().is_some() && !is_missing(it.commit);
        self.kept_holders = self.notes.extract_if(.., is_kept).collect();
        (self.notes).retain(|it| !it.is_lifted && is_missing(it.commit));
        self.dropped.retain(|&it| is_missing(it));
        self
    }

    /// Of undone orders: the withdrawals. Any account may show such a message again.
    pub fn withdrawals(&self) -> impl Iterator<Item = &str> {
        self.all_notes().filter_map(|note| match &note.safeguard {
            Safeguard::Withdrawal(order) => Some(order.as_str()),
            _ => None,
        })
    }
}
