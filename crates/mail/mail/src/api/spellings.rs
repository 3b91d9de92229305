//! Postfix folds case in full, so to it `weiß@` and `weiss@` are one address. To Candor they are two.
//!
//! An address that folding changes has a *spelling note*: an alias record at a hidden address that
//! follows from the folded form, so that it moves and is restored like any other. It names the
//! spelling and no account, and is never removed: journal/spelling-notes.md.

use candor_store::Epoch;
use unicode_normalization::UnicodeNormalization;

use super::{AccountId, Address, Alias, FolderId};

/// From this level on, every address that needs a note has one.
pub const SPELLING_NOTES_LEVEL: u64 = 6;
const NOTES_DOMAIN: &str = "@spellings.invalid";
/// Its capital is `I`, and yet folding leaves it alone.
const DOTLESS_I: char = 'ı';

/// Unicode's full case folding, in the decomposed form.
fn fold_case(text: &str) -> String {
    let mut folded = String::new();
    for letter in text.nfd() {
        match letter {
            DOTLESS_I => folded.push(letter),
            _ => folded.extend(letter.to_uppercase().flat_map(char::to_lowercase)),
        }
    }
    folded.nfd().collect()
}

impl Address {
    /// The spelling under which Postfix asks for it. `None` if that is too long for an address.
    pub fn folded(&self) -> Option<Self> {
        fold_case(self.as_str()).parse().ok()
    }

    pub fn needs_spelling_note(&self) -> bool {
        !self.as_str().is_ascii() && self.folded().as_ref() != Some(self)
    }

    /// False only if no other address folds as this one does. All that folds to ASCII has `s` or `f`,
    /// and a domain keeps none of those letters but `ß`.
    pub fn may_have_other_spellings(&self) -> bool {
        let (user, domain) = self.as_str().rsplit_once('@').unwrap_or_default();
        !self.as_str().is_ascii() || user.contains(['s', 'f']) || domain.contains("ss")
    }

    /// Where the notes of the addresses that fold like this one are. They fill these from the first on.
    pub fn spelling_notes(&self) -> impl Iterator<Item = Self> + use<> {
        let hash = blake3::hash(fold_case(self.as_str()).as_bytes()).to_hex();
        (0u32..).map(move |number| {
            (format!("{hash:.32}.{number}{NOTES_DOMAIN}").parse()).expect("it is an address")
        })
    }

    pub fn is_of_spelling_note(&self) -> bool {
        self.as_str().ends_with(NOTES_DOMAIN)
    }
}

impl Alias {
    /// No account has this id, so no mail or login follows it as an alias.
    pub fn spelling_note(spelling: Address) -> Self {
        Self {
            account: spelling,
            id: AccountId {
                inbox: FolderId(0),
                created_in: Epoch(0),
            },
            claimed_at: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(user: &str) -> Address {
        format!("{user}@x.test").parse().unwrap()
    }

    #[test]
    fn each_kind_of_folded_letter_is_noted_under_the_key_that_postfix_asks_for() {
        for (key, user) in [
            ("ար\u{565}\u{582}իկ", "ար\u{587}իկ"),
            ("5\u{3bc}m.weiss", "5\u{b5}m.WEIẞ"),
            ("\u{3c9}\u{3b9}δή", "\u{1ff3}δή"),
            ("fifi", "\u{fb01}fi"),
            ("ss.ss.ss.ss.ss.ss.ss", "ß.ss.ß.ſs.ß.ß.ß"),
        ] {
            let (key, user) = (address(key), address(user));
            assert!(
                user.needs_spelling_note() && !key.needs_spelling_note(),
                "{user}"
            );
            assert_eq!(user.spelling_notes().next(), key.spelling_notes().next());
        }
        for user in ["ali", "müller", "ışık", "νίκος", "\u{ab70}"] {
            assert!(!address(user).needs_spelling_note(), "{user}");
        }
    }

    #[test]
    fn no_letter_folds_to_a_key_whose_notes_are_not_looked_for() {
        // No later letter folds to anything but its lower case.
        for letter in '\u{80}'..='\u{fb17}' {
            for text in [format!("a{letter}@x.org"), format!("a@x{letter}.org")] {
                if let Ok(address) = text.parse::<Address>()
                    && address.needs_spelling_note()
                {
                    assert!(
                        address.folded().unwrap().may_have_other_spellings(),
                        "{address}"
                    );
                }
            }
        }
    }
}
