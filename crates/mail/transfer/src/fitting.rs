//! Gives each of a source's folders a name that Candor can store. Every pass must come to the same ones.

use std::collections::BTreeSet;

use candor_mail::{
    INBOX, MAX_LEVELS, SEPARATOR, UidValidity, canonical_name, check_name, mended_name,
};
use candor_protocol::imap::spelling::utf7;

use crate::maildir::is_stray_byte;
use crate::{Omitted, SourceFolder, Survey};

/// Leaves room for what tells it from other names.
const SHORTENED_NAME_BYTES: usize = 950;

/// A canonical name, with `_` for what is odd. One that is too long is cut, and ends in a hash of the whole.
pub(crate) fn fitted_name(name: &str) -> String {
    let name = mended_name(&name.replace(is_stray_byte, "_"));
    if check_name(&name).is_ok() {
        return name;
    }
    let levels =
        name[..name.floor_char_boundary(SHORTENED_NAME_BYTES)].splitn(MAX_LEVELS, SEPARATOR);
    let levels = Vec::from_iter(levels.map(|it| it.replace(SEPARATOR, "_")));
    let hash = blake3::hash(name.as_bytes()).to_hex();
    canonical_name(&format!(
        "{}-{hash:.8}",
        levels.join(&SEPARATOR.to_string())
    ))
}

/// Without what has told a folder apart from its namesakes.
pub(crate) fn shared_name(name: &str, validity: UidValidity) -> &str {
    name.trim_end_matches(&format!(" ({})", validity.0))
}

impl Survey {
    /// Of folders that would have one name, it stays with the one that the source spells so, or else the
    /// oldest. The others get their UIDVALIDITY after it.
    pub(crate) fn tell_namesakes_apart(&mut self) {
        let rank = |it: &SourceFolder| {
            let last = it.name.rsplit(SEPARATOR).next().unwrap_or_default();
            let is_as_spelled = match &*it.name {
                INBOX => ["", INBOX].contains(&&*it.source_name),
                _ => it.source_name.ends_with(&utf7::encode(last)),
            };
            (!is_as_spelled, it.uid_validity.0, it.source_name.clone())
        };
        let mut places = Vec::from_iter(0..self.folders.len());
        places.sort_by_cached_key(|&it| rank(&self.folders[it]));
        let mut all = BTreeSet::from_iter(self.folders.iter().map(|it| it.name.clone()));
        let mut taken = BTreeSet::new();
        for place in places {
            let SourceFolder {
                mut name,
                source_name,
                uid_validity,
                ..
            } = self.folders[place].clone();
            if taken.insert(name.clone()) {
                continue;
            }
            if self.subscriptions.contains(&name) {
                self.subscriptions
                    .insert(fitted_name(&format!("{name} ({})", uid_validity.0)));
            }
            while !all.insert(name.clone()) {
                name = fitted_name(&format!("{name} ({})", uid_validity.0));
            }
            let shared = &self.folders[place].name;
            let what = format!(
                "the name {shared:?} for {source_name:?}, since another folder has it. That is {name:?} here"
            );
            self.left_out.insert(Omitted::Identity.of(what));
            self.folders[place].name = name;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_and_deep_names_are_fitted_and_stay_apart() {
        for name in [
            "é".repeat(2000),
            "a/".repeat(70),
            "a/".repeat(2000),
            "/".repeat(3000),
        ] {
            let [one, other] = ["x", "y"].map(|end| fitted_name(&(name.clone() + end)));
            assert_eq!(check_name(&one), Ok(()));
            assert_ne!(one, other);
        }
    }
}
