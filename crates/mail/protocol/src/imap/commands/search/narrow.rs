//! Decides single keys for many messages at once: flags at the store, and the rest from summaries.

use candor_mail::{Answer, FlagTest, Query, SummaryPart, UidSet};
use memchr::memmem::Finder;

use super::bounds::Bounds;
use super::recipes::{Fact, TextIn};
use super::text::Strings;
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::summaries::column::Column;
use crate::imap::summaries::grams::Probe;
use crate::imap::summaries::{Reader, Recipe, ask_without_news};
use crate::imap::syntax::{Key, Place, SortKey};
use crate::{MailService, Transport};

pub struct Narrowing<'a, 's, 'p, T, S> {
    pub selection: &'a mut Selection<'s, T, S>,
    pub pace: &'a mut Pace<'p>,
    /// The result speaks only of these.
    pub uids: &'a UidSet,
}

impl<T: Transport, S: MailService> Narrowing<'_, '_, '_, T, S> {
    pub async fn by(self, leaf: &Key, strings: &Strings<'_>) -> Result<Bounds, Failure> {
        let size = Fact::Rank(SortKey::Size);
        match *leaf {
            Key::Flag(bit) => self.by_flags(FlagTest::System(bit)).await,
            Key::Keyword(ref name) => self.by_flags(FlagTest::Keyword(name.clone())).await,
            Key::Changed(modseq) => self.by_flags(FlagTest::ChangedFrom(modseq)).await,
            Key::Larger(bytes) => self.by_number(size, &|it| it > bytes.to_be_bytes()).await,
            Key::Smaller(bytes) => self.by_number(size, &|it| it < bytes.to_be_bytes()).await,
            Key::Arrived(relation, day) => {
                self.by_number(Fact::DayArrived, &|it| {
                    relation.holds(it, day.ordered_bytes())
                })
                .await
            }
            Key::Sent(relation, day) => {
                self.by_number(Fact::DaySent, &|it| relation.holds(it, day.ordered_bytes()))
                    .await
            }
            Key::Contains(index) => match strings.get(index) {
                (Place::Body | Place::Anywhere, string) => self.by_index(string).await,
                (place, string) => {
                    self.by_column(TextIn(place.clone()), |it| containing(it, string))
                        .await
                }
            },
            _ => Ok(Bounds::unknown(self.uids)),
        }
    }

    /// The messages that have changed or gone since the view was brought up to date.
    pub async fn outdated(self) -> Result<UidSet, Failure> {
        let (uids, (modseq, _)) = (self.uids, self.selection.view.watch().known);
        let unchanged = self.by_flags(FlagTest::UnchangedSince(modseq)).await?;
        Ok(uids - unchanged.certain)
    }

    async fn by_flags(self, test: FlagTest) -> Result<Bounds, Failure> {
        let (mut found, mut unread) = (UidSet::new(), self.uids.clone());
        while !unread.is_empty() {
            let query = Query::Matching {
                folder: self.selection.view.folder(),
                uids: unread.clone(),
                test: test.clone(),
            };
            match self
                .pace
                .wait_for(ask_without_news(self.selection.user, query))
                .await?
            {
                Answer::Matching { uids, next } => {
                    found |= uids;
                    unread.remove_range(..=next.map_or(u32::MAX, |it| it.0 - 1));
                }
                other => return Err(Failure::unexpected(other)),
            }
        }
        Ok(Bounds::exactly(found))
    }

    async fn by_number(
        self,
        fact: Fact,
        test: &(dyn Fn([u8; 8]) -> bool + Sync),
    ) -> Result<Bounds, Failure> {
        let matching = |column: &Column| {
            let passes = |(uid, cell): (u32, std::ops::Range<usize>)| {
                column.bytes[cell].try_into().is_ok_and(test).then_some(uid)
            };
            column.cells().filter_map(passes).collect()
        };
        self.by_column(fact, matching).await
    }

    async fn by_column(
        self,
        recipe: impl Recipe,
        matching: impl Fn(&Column) -> UidSet,
    ) -> Result<Bounds, Failure> {
        let mut bounds = Bounds::unknown(self.uids);
        let mut reader = Reader::new(self.selection, recipe, self.uids, SummaryPart::Whole);
        while let Some(summary) = self.pace.wait_for(reader.next(self.selection.user)).await? {
            if let Some(column) = Column::unpack(summary) {
                bounds.certain |= matching(&column);
                bounds.possible -= column.known();
            }
        }
        self.pace.wishes.extend(reader.into_wish(self.selection));
        bounds.certain &= self.uids;
        bounds.possible |= &bounds.certain;
        Ok(bounds)
    }

    async fn by_index(self, string: &Finder<'_>) -> Result<Bounds, Failure> {
        let (mut bounds, mut candidates) = (Bounds::unknown(self.uids), UidSet::new());
        let Some(probe) = Probe::of(string.needle()) else {
            return Ok(bounds);
        };
        let part = SummaryPart::HeadAndStripes(probe.stripes());
        let mut reader = Reader::new(self.selection, TextIn(Place::Anywhere), self.uids, part);
        while let Some(summary) = self.pace.wait_for(reader.next(self.selection.user)).await? {
            if let Some(more) = probe.candidates(&summary) {
                candidates |= more;
                bounds.possible -= summary.uids;
            }
        }
        self.pace.wishes.extend(reader.into_wish(self.selection));
        bounds.possible |= candidates & self.uids;
        Ok(bounds)
    }
}

/// Whether another session can change what the key says of a message.
pub fn is_changeable(leaf: &Key) -> bool {
    matches!(leaf, Key::Flag(_) | Key::Keyword(_) | Key::Changed(_))
}

/// One search goes through all the cells. An empty string is in each message that has the field.
fn containing(column: &Column, string: &Finder) -> UidSet {
    let (mut found, mut next_match) = (UidSet::new(), 0);
    for (uid, cell) in column.cells().filter(|(_, cell)| !cell.is_empty()) {
        if next_match < cell.start {
            let Some(at) = string.find(&column.bytes[cell.start..]) else {
                break;
            };
            next_match = cell.start + at;
        }
        if next_match + string.needle().len() <= cell.end {
            found.insert(uid);
        }
    }
    found
}
