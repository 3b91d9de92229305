//! Comparators and match types (RFC 4790, RFC 5231).

use std::cmp::Ordering;
use std::ops::Range;

use memchr::memmem;

use crate::{Fuel, Problem};

/// Such a value is searched where it lies, which beats making folded copies.
const SHORT_VALUE_BYTES: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct Matcher {
    pub comparator: Comparator,
    pub kind: MatchType,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Comparator {
    Octet,
    AsciiCasemap,
    AsciiNumeric,
}

#[derive(Clone, Copy, Debug)]
pub enum MatchType {
    Is,
    Contains,
    Matches,
    Regex,
    Value(Relation),
    Count(Relation),
}

pub type Relation = fn(Ordering) -> bool;

impl Matcher {
    /// After a `:matches` that holds, `captures` has the whole value and then each wildcard's part.
    pub(crate) fn holds(
        self,
        value: &[u8],
        key: &[u8],
        captures: &mut Vec<Range<usize>>,
        fuel: &mut Fuel,
    ) -> Result<bool, Problem> {
        fuel.spend(Fuel::STEP + value.len() + key.len())?;
        let comparator = self.comparator;
        Ok(match self.kind {
            MatchType::Is => comparator.order(value, key).is_eq(),
            MatchType::Value(relation) | MatchType::Count(relation) => {
                relation(comparator.order(value, key))
            }
            MatchType::Contains if comparator == Comparator::Octet => {
                memmem::find(value, key).is_some()
            }
            MatchType::Contains if value.len() <= SHORT_VALUE_BYTES && !key.is_empty() => {
                fuel.spend(value.len() * key.len().min(value.len()) / 8)?;
                value
                    .windows(key.len())
                    .any(|it| it.eq_ignore_ascii_case(key))
            }
            MatchType::Contains => {
                memmem::find(&value.to_ascii_uppercase(), &key.to_ascii_uppercase()).is_some()
            }
            MatchType::Regex => unreachable!("a regular expression is built once for all values"),
            MatchType::Matches => comparator.matches(value, key, captures, fuel)?,
        })
    }
}

impl Comparator {
    fn order(self, value: &[u8], key: &[u8]) -> Ordering {
        match self {
            Self::Octet => value.cmp(key),
            Self::AsciiCasemap => (value.iter().map(u8::to_ascii_uppercase))
                .cmp(key.iter().map(u8::to_ascii_uppercase)),
            Self::AsciiNumeric => numeric_rank(value).cmp(&numeric_rank(key)),
        }
    }

    /// Each `*` takes as little as it can, so only the latest one ever has to take more.
    fn matches(
        self,
        value: &[u8],
        pattern: &[u8],
        captures: &mut Vec<Range<usize>>,
        fuel: &mut Fuel,
    ) -> Result<bool, Problem> {
        let is_same = |a: &u8, b: &u8| a == b || (self != Self::Octet && a.eq_ignore_ascii_case(b));
        let (mut at, mut rest, mut latest_star) = (0, pattern, None);
        captures.clear();
        captures.push(0..value.len());
        loop {
            fuel.spend(2)?;
            match (rest, value.get(at)) {
                ([], None) => return Ok(true),
                ([b'*', after @ ..], _) => {
                    (latest_star, rest) = (Some((captures.len(), after)), after);
                    captures.push(at..at);
                }
                ([b'?', after @ ..], Some(_)) => {
                    captures.push(at..at + 1);
                    (at, rest) = (at + 1, after);
                }
                ([b'\\', wanted, after @ ..], Some(byte)) if is_same(wanted, byte) => {
                    (at, rest) = (at + 1, after)
                }
                ([wanted, after @ ..], Some(byte)) if *wanted != b'\\' && is_same(wanted, byte) => {
                    (at, rest) = (at + 1, after)
                }
                _ => match latest_star {
                    Some((star, after)) if captures[star].end < value.len() => {
                        captures.truncate(star + 1);
                        captures[star].end += 1;
                        (at, rest) = (captures[star].end, after);
                    }
                    _ => return Ok(false),
                },
            }
        }
    }
}

/// What starts with no digit is infinite.
fn numeric_rank(text: &[u8]) -> (usize, &[u8]) {
    let digits = &text[..text.iter().take_while(|it| it.is_ascii_digit()).count()];
    let significant = &digits[digits.iter().take_while(|&&it| it == b'0').count()..];
    match digits {
        [] => (usize::MAX, digits),
        _ => (significant.len(), significant),
    }
}
