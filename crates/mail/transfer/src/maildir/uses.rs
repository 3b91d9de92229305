//! The special uses of an exported account. Dovecot keeps those in its config, and ignores this file.
//!
//! A line has a folder's directory, a tab, and its uses with spaces between them. A folder without a
//! line has the use that its name gives it. So one that is renamed later takes no use along.

use std::collections::BTreeMap;

use candor_mail::Uses;
use candor_protocol::imap::spelling::USES;

use crate::SourceFolder;
use crate::source::MAX_NAMES;

pub(super) const SPECIAL_USES: &str = "candor-special-uses";

/// By name, the uses of the folders that might get others if only their names counted.
pub(crate) fn not_told_by_names(folders: &[SourceFolder]) -> BTreeMap<String, Uses> {
    let claims = |it: &SourceFolder| it.uses.with(Uses::usual_for(&it.name));
    let claimants = |uses| folders.iter().filter(|it| claims(it).has(uses)).count();
    let contested =
        (USES.iter().filter(|it| claimants(it.0) > 1)).fold(Uses::NONE, |all, it| all.with(it.0));
    let untold = (folders.iter())
        .filter(|it| it.uses != Uses::usual_for(&it.name) || it.uses.has(contested));
    untold.map(|it| (it.name.clone(), it.uses)).collect()
}

pub(super) fn spell(directory: &str, uses: Uses) -> String {
    let words = USES.iter().filter(|it| uses.has(it.0)).map(|it| it.1);
    format!("{directory}\t{}\n", Vec::from_iter(words).join(" "))
}

/// By directory. A word that it does not know gives no use, so damage lets no mail expire.
pub fn parse_uses(text: &str) -> BTreeMap<&str, Uses> {
    let uses_in = |words: &str| {
        let named = USES
            .iter()
            .filter(|it| words.split(' ').any(|word| word == it.1));
        named.fold(Uses::NONE, |all, it| all.with(it.0))
    };
    let lines = text
        .lines()
        .take(MAX_NAMES)
        .map(|it| it.split_once('\t').unwrap_or((it, "")));
    lines
        .map(|(directory, words)| (directory, uses_in(words)))
        .collect()
}
