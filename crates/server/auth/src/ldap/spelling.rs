//! Where Candor and a directory disagree on which spellings are one address.

use unicode_normalization::UnicodeNormalization;

/// The address, and the same with its domain in Punycode if that differs. `mail` holds only ASCII.
pub fn spellings(address: &str) -> Vec<String> {
    let in_punycode = address.rsplit_once('@').and_then(|(user, domain)| {
        let encoded = idna::domain_to_ascii(domain).ok()?;
        // Otherwise it would be another account's.
        (idna::domain_to_unicode(&encoded).0 == domain).then(|| format!("{user}@{encoded}"))
    });
    let other = in_punycode.filter(|it| it != address);
    [address.to_owned()].into_iter().chain(other).collect()
}

/// The attributes that the filter compares with the address, or a part of it.
pub fn compared_attributes(filter: &str) -> Vec<&str> {
    let items = (filter.split(['(', ')'])).filter(|it| it.contains("%u") || it.contains("%n"));
    let names = items.filter_map(|it| it.split(['=', ':', '~', '<', '>']).next());
    names.filter(|it| !it.is_empty()).collect()
}

/// Whether an entry with these `values` spells the address as Candor does. A directory also takes
/// full-width letters, `ß` for `ss` and more, and to Candor each of those is another account.
pub fn is_spelled_alike(address: &str, values: &[String]) -> bool {
    if address.is_ascii() && values.iter().all(|it| it.is_ascii()) {
        return true;
    }
    let has = |part: &str| values.iter().any(|it| fold(it).contains(&fold(part)));
    let user = address.rsplit_once('@').map_or(address, |(user, _)| user);
    // An entry may hold the user alone, as `uid` does.
    spellings(address).iter().any(|it| has(it)) || values.iter().any(|it| fold(it) == fold(user))
}

fn fold(text: &str) -> String {
    let lower = text.nfd().flat_map(char::to_lowercase).nfc();
    lower.map(|it| if it == 'ς' { 'σ' } else { it }).collect()
}
