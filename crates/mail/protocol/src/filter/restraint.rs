//! What is left of the wishes of a script that its owner may have replaced.

use candor_sieve::Outcome;

/// The message is filed or kept, is not marked as deleted, and causes no mail. Returns whether that changed anything.
pub(super) fn apply(outcome: &mut Outcome, first_flags: &[String]) -> bool {
    let wished = outcome.clone();
    outcome.redirects.clear();
    outcome.notifications.clear();
    (outcome.rejection, outcome.response) = (None, None);
    if outcome.filings.is_empty() && outcome.keep.is_none() {
        outcome.keep = Some(first_flags.to_vec());
    }
    let of_filings = outcome.filings.iter_mut().map(|it| &mut it.flags);
    for flags in of_filings.chain(&mut outcome.keep) {
        flags.retain(|it| !it.eq_ignore_ascii_case("\\Deleted"));
    }
    *outcome != wished
}
