//! LIST's wildcards, matched in one pass over the name whatever the pattern.

use candor_mail::SEPARATOR;

/// An automaton in which state `n` means that `n` of the pattern's plain bytes have matched.
/// It is in many states at once, kept as bits, so it never has to go back.
pub struct Pattern {
    /// For each 64 states.
    words: Vec<Word>,
    last_state: usize,
}

struct Word {
    /// For each byte, the states that it leads into.
    entered_by: [u64; 256],
    /// The states that last through any byte, and through any but the separator.
    star: u64,
    percent: u64,
}

impl Pattern {
    pub fn new(pattern: &str) -> Self {
        let last_state = pattern.bytes().filter(|byte| !b"*%".contains(byte)).count();
        let empty = |_| Word {
            entered_by: [0; 256],
            star: 0,
            percent: 0,
        };
        let mut words: Vec<Word> = (0..=last_state / 64).map(empty).collect();
        let mut state = 0;
        for byte in pattern.bytes() {
            state += usize::from(!b"*%".contains(&byte));
            let word = &mut words[state / 64];
            *match byte {
                b'*' => &mut word.star,
                b'%' => &mut word.percent,
                _ => &mut word.entered_by[usize::from(byte)],
            } |= 1 << (state % 64);
        }
        Self { words, last_state }
    }

    pub fn matches(&self, name: &str) -> bool {
        if name.len() < self.last_state {
            return false;
        }
        let mut states = vec![0_u64; self.words.len()];
        states[0] = 1;
        for byte in name.bytes() {
            let mut carry = 0;
            for (states, word) in states.iter_mut().zip(&self.words) {
                let lasting = match char::from(byte) {
                    SEPARATOR => word.star,
                    _ => word.star | word.percent,
                };
                let entered = (*states << 1 | carry) & word.entered_by[usize::from(byte)];
                carry = *states >> 63;
                *states = entered | *states & lasting;
            }
        }
        states[self.last_state / 64] >> (self.last_state % 64) & 1 == 1
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::Pattern;

    fn by_definition(pattern: &[u8], name: &[u8]) -> bool {
        match (pattern, name) {
            ([], _) => name.is_empty(),
            ([b'*' | b'%', rest @ ..], _) if by_definition(rest, name) => true,
            ([b'%', ..], [b'/', ..]) | (_, []) => false,
            ([b'*' | b'%', ..], [_, name @ ..]) => by_definition(pattern, name),
            ([a, rest @ ..], [b, name @ ..]) => a == b && by_definition(rest, name),
        }
    }

    proptest! {
        #[test]
        fn matching_follows_the_definition(
            start in "x{0,130}", pattern in "[ab/*%]{0,6}", name in "[ab/]{0,6}",
        ) {
            let (pattern, name) = (format!("{start}{pattern}"), format!("{start}{name}"));
            let expected = by_definition(pattern.as_bytes(), name.as_bytes());
            prop_assert_eq!(Pattern::new(&pattern).matches(&name), expected);
        }
    }

    #[test]
    fn a_pattern_made_for_backtracking_gets_its_answer() {
        let pattern = Pattern::new(&format!("{}b", "*a%".repeat(400)));
        assert!(!pattern.matches(&"a".repeat(1000)));
        assert!(pattern.matches(&format!("{}b", "a".repeat(1000))));
    }
}
