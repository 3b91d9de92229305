//! What goes into a hosted copy, and what it asks for in turn.

use candor_replica::Input;
use candor_store::StoreError;

use crate::peers::Asker;
use crate::wire::Question;

/// Something for a copy to deal with.
pub(crate) enum Work {
    Input(Input),
    /// For one opening alone.
    Result(u64, Input),
    /// The same, with the number of the request to the coordinator that it answers.
    Answer(u64, u64, Input),
    Question(Question, Asker),
}

pub(crate) enum Need {
    Nothing,
    Ticks,
    /// The copy has failed, and its last request has ended.
    Reopening(StoreError),
}
