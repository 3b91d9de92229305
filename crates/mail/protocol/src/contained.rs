//! A panic ends the node, unless it is in work on one message or script that shares no state. A mail
//! server would otherwise bring that message to each node in turn.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::Poll;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// For the panic hook: whether this thread's panic will be caught.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// `None` if the work has panicked. The caller must then drop all that it could change.
pub(crate) fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let before = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(before);
    result.ok()
}

/// The same for work that waits. It must pass its calls to the store through [`uncontained`].
pub(crate) fn contain_waiting<F: Future>(
    mut work: Pin<&mut F>,
) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |context| {
        contain(|| work.as_mut().poll(context).map(Some)).unwrap_or(Poll::Ready(None))
    })
}

/// For work that does share state. A panic in it ends the node, whoever has called it.
pub(crate) fn uncontained<F: Future>(mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        let before = IS_CONTAINED.replace(false);
        let result = work.as_mut().poll(context);
        IS_CONTAINED.set(before);
        result
    })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    #[test]
    fn only_a_panic_inside_the_work_is_contained() {
        assert_eq!(contain(is_panic_contained), Some(true));
        assert_eq!(contain(|| panic!("a parser's mistake")), None::<()>);
        assert!(!is_panic_contained());
    }

    #[tokio::test]
    async fn work_that_waits_is_contained_but_for_its_calls_to_the_store() {
        let mut seen = Vec::new();
        let work = async {
            tokio::task::yield_now().await;
            seen.push(uncontained(pin!(async { is_panic_contained() })).await);
            seen.push(is_panic_contained());
            panic!("a decoder's mistake")
        };
        assert_eq!(contain_waiting(pin!(work)).await, None::<()>);
        assert_eq!(seen, [false, true]);
    }
}
