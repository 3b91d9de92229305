//! The assertion that [`crate::Replica::check_invariants`] is made of.

/// Takes the copy's context, a condition, and the rule in words.
macro_rules! invariant {
    ($cx:expr, $holds:expr, $rule:literal) => {
        assert!($holds, "broken invariant: on node {}: {}", $cx.me, $rule)
    };
}

pub(crate) use invariant;
