//! LIST's wildcards, matched in one pass over a name, whatever the patterns and however many.

use candor_mail::{INBOX, SEPARATOR};

use super::levels::Levels;

/// In all of a command's patterns, each with its reference and one more. It bounds the automaton
/// at 270 KB, and the work for one byte of a name at 128 steps.
pub const MAX_PATTERN_BYTES: usize = 8192;

/// An automaton with a state for the start of each pattern, and one for each plain byte in it.
/// It is in many states at once, kept as bits, so it never has to go back.
#[derive(Default)]
pub struct Patterns {
    /// For each 64 states.
    words: Vec<Word>,
    states: usize,
    start: Option<String>,
}

#[derive(Clone)]
struct Word {
    /// For each byte, the states that it leads into.
    entered_by: [u64; 256],
    /// The states that last through any byte, and through any but the separator.
    star: u64,
    percent: u64,
    first: u64,
    last: u64,
}

impl Patterns {
    pub fn add(&mut self, pattern: &str) {
        let mut own = pattern.split(['*', '%']).next().unwrap_or_default();
        // In any mixture of cases, this may be the start of INBOX.
        if (INBOX.get(..own.len())).is_some_and(|it| it.eq_ignore_ascii_case(own)) {
            own = shared_start(own, INBOX);
        }
        self.start = Some(shared_start(self.start.as_deref().unwrap_or(own), own).to_owned());

        let mut bit = self.add_state();
        self.last_word().first |= bit;
        for byte in pattern.bytes() {
            match byte {
                b'*' => self.last_word().star |= bit,
                b'%' => self.last_word().percent |= bit,
                _ => {
                    bit = self.add_state();
                    self.last_word().entered_by[usize::from(byte)] |= bit;
                }
            }
        }
        self.last_word().last |= bit;
    }

    /// Every name that matches starts with this.
    pub fn start(&self) -> &str {
        self.start.as_deref().unwrap_or_default()
    }

    /// Gives its bit in the last word.
    fn add_state(&mut self) -> u64 {
        if self.states.is_multiple_of(64) {
            self.words.push(Word {
                entered_by: [0; 256],
                star: 0,
                percent: 0,
                first: 0,
                last: 0,
            });
        }
        self.states += 1;
        1 << ((self.states - 1) % 64)
    }

    fn last_word(&mut self) -> &mut Word {
        self.words.last_mut().expect("a state has been added")
    }

    /// Which of the name and its ancestors match some pattern.
    pub fn matching_levels(&self, name: &str) -> Levels {
        let mut states: Vec<u64> = self.words.iter().map(|word| word.first).collect();
        let mut matching = Levels::NONE;
        for (level, part) in name.split(SEPARATOR).enumerate() {
            let has_no_case = level == 0 && part == INBOX;
            let separator = (level > 0).then_some(SEPARATOR as u8);
            for byte in separator.into_iter().chain(part.bytes()) {
                let other_case = if has_no_case { byte | 0x20 } else { byte };
                if !self.advance(&mut states, byte, other_case) {
                    return matching;
                }
            }
            if (states.iter().zip(&self.words)).any(|(states, word)| states & word.last != 0) {
                matching = matching.with(level);
            }
        }
        matching
    }

    /// False if no state is left.
    fn advance(&self, states: &mut [u64], byte: u8, other_case: u8) -> bool {
        let (mut carry, mut any) = (0, 0);
        for (states, word) in states.iter_mut().zip(&self.words) {
            let lasting = match char::from(byte) {
                SEPARATOR => word.star,
                _ => word.star | word.percent,
            };
            let [entered, other] = [byte, other_case].map(|it| word.entered_by[usize::from(it)]);
            let entered = (*states << 1 | carry) & (entered | other);
            carry = *states >> 63;
            *states = entered | *states & lasting;
            any |= *states;
        }
        any != 0
    }
}

fn shared_start<'a>(one: &'a str, other: &str) -> &'a str {
    let shared = one.chars().zip(other.chars()).take_while(|(a, b)| a == b);
    &one[..shared.map(|(it, _)| it.len_utf8()).sum()]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::Patterns;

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
        fn matching_follows_the_definition_at_every_level(
            start in "x{0,130}",
            ends in prop::collection::vec("[ab/*%]{0,6}", 0..4),
            name in "[ab/]{0,6}",
        ) {
            let texts: Vec<_> = ends.iter().map(|end| format!("{start}{end}")).collect();
            let mut patterns = Patterns::default();
            texts.iter().for_each(|text| patterns.add(text));
            let name = format!("{start}{name}");
            let matching = patterns.matching_levels(&name);
            let ends = name.match_indices('/').map(|(end, _)| end).chain([name.len()]);
            for (level, end) in ends.enumerate() {
                let ancestor = &name.as_bytes()[..end];
                let matches = |text: &String| by_definition(text.as_bytes(), ancestor);
                prop_assert_eq!(matching.has(level), texts.iter().any(matches));
            }
        }
    }

    #[test]
    fn a_pattern_made_for_backtracking_gets_its_answer() {
        let mut patterns = Patterns::default();
        patterns.add(&format!("{}b", "*a%".repeat(400)));
        let matches = |name: String| patterns.matching_levels(&name).has(0);
        assert!(!matches("a".repeat(1000)));
        assert!(matches(format!("{}b", "a".repeat(1000))));
    }
}
