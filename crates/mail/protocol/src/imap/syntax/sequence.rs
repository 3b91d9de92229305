use std::ops::RangeInclusive;

use candor_mail::UidSet;

use super::Parsed;
use super::cursor::Cursor;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbering {
    Sequence,
    Uid,
}

/// The messages that a command names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    pub numbering: Numbering,
    pub set: SequenceSet,
}

impl Target {
    pub fn is_by_sequence(&self) -> bool {
        self.numbering == Numbering::Sequence
    }

    /// `$` alone holds none. Like a set of UIDs, it may be empty, and drops what is expunged.
    pub fn has_sequence_numbers(&self) -> bool {
        self.is_by_sequence() && (self.set.has_star() || self.set.highest_named() > 0)
    }
}

/// A set of numbers, in a form whose cost does not depend on how the client spelled it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SequenceSet {
    /// In order, with gaps between them.
    closed: Vec<RangeInclusive<u32>>,
    /// The least `n` of all `n:*`. A lone `*` counts as the highest `n`, since both name just the
    /// last message.
    open_from: Option<u32>,
    /// Each `n` of an `n:*`, in order.
    open_starts: Vec<u32>,
    has_lone_star: bool,
    /// It holds `$`, the result that a search has saved (RFC 5182). Only the view knows that.
    has_saved: bool,
}

impl SequenceSet {
    pub(super) const ALL: Self = Self {
        closed: Vec::new(),
        open_from: Some(1),
        open_starts: Vec::new(),
        has_lone_star: false,
        has_saved: false,
    };

    pub(super) fn parse(cursor: &mut Cursor) -> Parsed<Self> {
        let mut set = Self::default();
        loop {
            match cursor.eat(b'$') {
                true => set.has_saved = true,
                false => set.add_range(cursor)?,
            }
            if !cursor.eat(b',') {
                break;
            }
        }
        set.open_starts.sort_unstable();
        set.open_starts.dedup();
        set.closed.sort_unstable_by_key(|range| *range.start());
        set.closed.dedup_by(|next, kept| {
            let touches = *next.start() <= kept.end().saturating_add(1);
            if touches {
                *kept = *kept.start()..=*kept.end().max(next.end());
            }
            touches
        });
        Ok(set)
    }

    fn add_range(&mut self, cursor: &mut Cursor) -> Parsed<()> {
        let first = number_or_star(cursor)?;
        let second = match cursor.eat(b':') {
            true => number_or_star(cursor)?,
            false => first,
        };
        if let (Some(first), Some(second)) = (first, second) {
            self.closed.push(first.min(second)..=first.max(second));
        } else {
            self.open_starts.extend(first.or(second));
            self.has_lone_star |= first.or(second).is_none();
            let from = first.or(second).unwrap_or(u32::MAX);
            self.open_from = Some(self.open_from.map_or(from, |other| other.min(from)));
        }
        Ok(())
    }

    pub fn has_saved(&self) -> bool {
        self.has_saved
    }

    pub fn has_star(&self) -> bool {
        self.open_from.is_some()
    }

    /// The highest number apart from ranges with a star, or zero.
    pub fn highest_named(&self) -> u32 {
        self.closed.last().map_or(0, |range| *range.end())
    }

    /// Each `n` that is spelled out in an `n:*`, in order.
    pub fn open_starts(&self) -> &[u32] {
        &self.open_starts
    }

    pub fn has_lone_star(&self) -> bool {
        self.has_lone_star
    }

    /// The highest number that is spelled out, or zero.
    pub fn highest_spelled(&self) -> u32 {
        self.highest_named()
            .max(self.open_starts.last().copied().unwrap_or(0))
    }

    /// The set's ranges, as far as they lie within `first..=last`, with `last` for the star.
    pub fn within(&self, first: u32, last: u32) -> impl Iterator<Item = RangeInclusive<u32>> {
        self.within_with_star(first, last, last)
    }

    pub fn within_with_star(
        &self,
        first: u32,
        last: u32,
        star: u32,
    ) -> impl Iterator<Item = RangeInclusive<u32>> {
        let open = self.open_from.map(|from| from.min(star)..=star);
        (self.closed.iter().cloned().chain(open))
            .map(move |range| first.max(*range.start())..=last.min(*range.end()))
            .filter(|range| !range.is_empty())
    }

    /// The set's numbers up to `last`, which the star stands for.
    pub fn to_bitmap(&self, last: u32) -> UidSet {
        let mut numbers = UidSet::new();
        for range in self.within(1, last) {
            numbers.insert_range(range);
        }
        numbers
    }

    pub fn contains(&self, number: u32, star: u32) -> bool {
        let index = self.closed.partition_point(|range| *range.end() < number);
        let closed = self.closed.get(index);
        closed.is_some_and(|range| range.contains(&number))
            || self.open_from.is_some_and(|from| number >= from.min(star))
    }
}

fn number_or_star(cursor: &mut Cursor) -> Parsed<Option<u32>> {
    match cursor.eat(b'*') {
        true => Ok(None),
        false => cursor.positive_number().map(Some),
    }
}
