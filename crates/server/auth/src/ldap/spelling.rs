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
    let has = |wanted: &str| {
        let wanted = fold(wanted);
        (values.iter()).any(|it| words(it).chain([it.as_str()]).any(|it| fold(it) == wanted))
    };
    let user = address.rsplit_once('@').map_or(address, |(user, _)| user);
    // An entry may hold the user alone, as `uid` does.
    spellings(address).iter().any(|it| has(it)) || values.iter().any(|it| fold(it) == fold(user))
}

/// The addresses in the `values` of the entry of `address`. A user alone is taken to be in its domain.
pub fn addresses_in(values: &[String], address: &str) -> Vec<String> {
    let domain = address.rsplit_once('@').map_or("", |(_, domain)| domain);
    let of_value = |value: &String| match value.contains('@') {
        true => Vec::from_iter(words(value).filter(|it| it.contains('@')).map(String::from)),
        false => vec![format!("{value}@{domain}")],
    };
    values.iter().flat_map(of_value).collect()
}

/// A value may have more than the address, as `smtp:ann@example.org` has.
fn words(value: &str) -> impl Iterator<Item = &str> {
    value.split([' ', ':', ';', ',', '<', '>'])
}

fn fold(text: &str) -> String {
    let lower = text.nfd().flat_map(char::to_lowercase).nfc();
    lower.map(|it| if it == 'ς' { 'σ' } else { it }).collect()
}
