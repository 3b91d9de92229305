//! A panic ends the node, unless it is in work on one message or script that shares no state. A mail
//! server would otherwise bring that message to each node in turn.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_panic_inside_the_work_is_contained() {
        assert_eq!(contain(is_panic_contained), Some(true));
        assert_eq!(contain(|| panic!("a parser's mistake")), None::<()>);
        assert!(!is_panic_contained());
    }
}
