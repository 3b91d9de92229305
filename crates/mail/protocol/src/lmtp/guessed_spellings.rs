//! Guesses what Postfix may have folded to a key, for addresses that lack their spelling note
//! because a forcing has undone it. That misses rare mixtures.

use std::sync::LazyLock;

/// Each spelling costs a look-up, and a stranger chooses the key.
const MAX_MIXED_SPELLINGS: usize = 32;
/// No later letter folds to anything but its lower case.
const LAST_FOLDED_LETTER: char = '\u{fb17}';
/// Folding leaves the first alone. Candor takes the second for the letter that it folds to.
const NOT_FOLDED_APART: [char; 2] = ['ı', 'ς'];

struct Folding {
    letter: String,
    folded: String,
}

/// Those of the lower-case letters that Postfix changes.
static FOLDINGS: LazyLock<Vec<Folding>> = LazyLock::new(|| {
    let letters = ('\u{80}'..=LAST_FOLDED_LETTER)
        .filter(|&it| it.to_lowercase().eq([it]) && !NOT_FOLDED_APART.contains(&it));
    let foldings = letters.filter_map(|letter| {
        let folded = || letter.to_uppercase().flat_map(char::to_lowercase);
        (!folded().eq([letter])).then(|| Folding {
            letter: letter.into(),
            folded: folded().collect(),
        })
    });
    foldings.collect()
});

impl Folding {
    /// Ordinary spelling has it beside its folded form. The others are a typeface's variants, such as `ﬁ`.
    fn is_ordinary(&self) -> bool {
        let is_several = self.folded.chars().count() > 1;
        matches!(&*self.letter, "ß" | "µ") || (is_several && !self.folded.is_ascii())
    }
}

/// The key, and then addresses that Postfix may have folded to it: mixtures of the ordinary letters,
/// those with fewer first, and then each letter in all its places before the domain.
pub(super) fn guesses(key: String) -> Vec<String> {
    let foldings = Vec::from_iter(FOLDINGS.iter().filter(|it| key.contains(&it.folded)));
    let mut found = mixed_spellings(key.clone(), &foldings);
    let (user, domain) = key.split_at(key.rfind('@').unwrap_or(0));
    for Folding { letter, folded } in foldings {
        let spelling = user.replace(folded, letter) + domain;
        if !found.contains(&spelling) {
            found.push(spelling);
        }
    }
    found
}

fn mixed_spellings(key: String, foldings: &[&Folding]) -> Vec<String> {
    let (mut found, mut next) = (vec![key], 0);
    while let Some(address) = found.get(next).cloned() {
        for Folding { letter, folded } in foldings.iter().filter(|it| it.is_ordinary()) {
            let places = address
                .char_indices()
                .filter(|&(at, _)| address[at..].starts_with(folded));
            for (at, _) in places {
                if found.len() == MAX_MIXED_SPELLINGS {
                    return found;
                }
                let other = [&address[..at], letter, &address[at + folded.len()..]].concat();
                if !found.contains(&other) {
                    found.push(other);
                }
            }
        }
        next += 1;
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_folded_letter_is_found() {
        for (key, user) in [
            ("ար\u{565}\u{582}իկ", "ար\u{587}իկ"),
            ("5\u{3bc}m.weiss", "5\u{b5}m.weiß"),
            ("\u{3c9}\u{3b9}δή", "\u{1ff3}δή"),
            ("fifi", "\u{fb01}\u{fb01}"),
            ("ss.ss.ss.ss.ss.ss.ss", "ß.ß.ß.ß.ß.ß.ß"),
        ] {
            let found = guesses(format!("{key}@x.test"));
            assert!(found.contains(&format!("{user}@x.test")), "{user}");
        }
    }

    #[test]
    fn a_key_without_such_letters_costs_one_look_up() {
        assert_eq!(guesses("ali@first.test".into()), ["ali@first.test"]);
    }
}
