//! What is left of the wishes of a script that its owner may have replaced.

use candor_sieve::Outcome;

/// The message is filed or kept, is not marked as deleted, and causes no mail but the site's own.
/// Returns whether that changed anything.
pub(super) fn apply(outcome: &mut Outcome, first_flags: &[String], is_of_site: bool) -> bool {
    let wished = outcome.clone();
    let outer = &wished.outside_personal;
    (outcome.redirects).retain(|it| is_of_site && outer.redirected_to.contains(it));
    (outcome.notifications).retain(|it| is_of_site && outer.notifies(&it.to));
    outcome
        .response
        .take_if(|_| !(is_of_site && outer.has_response));
    outcome.rejection = None;
    if outcome.filings.is_empty() && outcome.keep.is_none() {
        outcome.keep = Some(first_flags.to_vec());
    }
    let of_filings = outcome.filings.iter_mut().map(|it| &mut it.flags);
    for flags in of_filings.chain(&mut outcome.keep) {
        flags.retain(|it| !it.eq_ignore_ascii_case("\\Deleted"));
    }
    *outcome != wished
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sites_own_redirects_stay() {
        for (is_of_site, left) in [(true, &["journal@a.test"][..]), (false, &[])] {
            let mut outcome = Outcome {
                redirects: vec!["thief@a.test".into(), "journal@a.test".into()],
                ..Outcome::default()
            };
            outcome.outside_personal.redirected_to = vec!["journal@a.test".into()];
            assert!(apply(&mut outcome, &[], is_of_site));
            assert_eq!(outcome.redirects, left);
        }
    }
}
