//! Who has asked for the work of the present task.
//!
//! An operator's request can outlive its sender's patience, or its sender's token. So the few places
//! where a change leaves a node ask [`is_still_wanted`] first, and no handler has to remember that.

use std::sync::Arc;

use futures_util::future::BoxFuture;

/// What a change could do if it ran late.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    OnlyAdds,
    MayUndoLaterWork,
}

#[derive(Debug, thiserror::Error)]
#[error("the request's sender has left, or its token is no longer known to be valid")]
pub struct NotWanted;

pub trait Requester: Send + Sync {
    /// Whether it still waits for the answer, and still has the right to ask.
    fn still_wants(&self, effect: Effect) -> BoxFuture<'_, bool>;
}

tokio::task_local! {
    static REQUESTER: Option<Arc<dyn Requester>>;
}

fn present() -> Option<Arc<dyn Requester>> {
    REQUESTER.try_with(Clone::clone).ok().flatten()
}

pub fn on_behalf_of<F: Future>(
    requester: Arc<dyn Requester>,
    work: F,
) -> impl Future<Output = F::Output> {
    REQUESTER.scope(Some(requester), work)
}

/// For a request's work that is to run in another task.
pub fn inherited<F: Future>(work: F) -> impl Future<Output = F::Output> {
    REQUESTER.scope(present(), work)
}

/// True for a node's own work.
pub async fn is_still_wanted(effect: Effect) -> bool {
    match present() {
        Some(requester) => requester.still_wants(effect).await,
        None => true,
    }
}
