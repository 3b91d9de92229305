//! What searching, sorting and threading keep of each message.

use candor_mail::{Message, SummaryPart, Uid, UidSet};

use super::envelope::sent;
use super::find::{Depth, read_each};
use super::text::gather;
use super::{sort, thread};
use crate::imap::content::{Content, envelope_of, structure_of};
use crate::imap::outcome::Failure;
use crate::imap::rows::Extras;
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::summaries::column::Column;
use crate::imap::summaries::{Packing, Reader, Recipe};
use crate::imap::syntax::date::Day;
use crate::imap::syntax::{Place, SortKey};
use crate::{MailService, Transport};

/// Raise it with any change to how a `Date` field is read. Summaries without such dates stay in use.
const SENT_DATE_VERSION: u8 = 2;

/// What a message's row and envelope tell.
#[derive(Clone, Copy, Debug)]
pub enum Fact {
    /// Bytes that order as the key does, rising.
    Rank(SortKey),
    /// These two order likewise. A message without a date has an empty cell.
    DayArrived,
    DaySent,
    Thread,
}

impl Fact {
    fn depth(self) -> Depth {
        match self {
            Self::Rank(SortKey::Arrival | SortKey::Size) | Self::DayArrived => Depth::Row,
            _ => Depth::Envelope,
        }
    }

    fn of(self, message: &Message) -> Result<Vec<u8>, Failure> {
        let envelope = match self.depth() {
            Depth::Row => Default::default(),
            _ => envelope_of(message)?,
        };
        let day = |date| Day::of(date).ordered_bytes().to_vec();
        Ok(match self {
            Self::Rank(key) => sort::rank(key, message, &envelope),
            Self::DayArrived => day(message.date),
            Self::DaySent => sent(&envelope).map(day).unwrap_or_default(),
            Self::Thread => thread::cell(message, envelope),
        })
    }

    /// Shows `visit` the cell of each of the messages that still exists, in no particular order.
    pub async fn read_each(
        self,
        selection: &mut Selection<'_, impl Transport, impl MailService>,
        mut uids: UidSet,
        pace: &mut Pace<'_>,
        mut visit: impl FnMut(Uid, &[u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut reader = Reader::new(selection, self, &uids, SummaryPart::Whole);
        while let Some(summary) = pace.wait_for(reader.next(selection.user)).await? {
            let Some(column) = Column::unpack(summary) else {
                continue;
            };
            let are_all_wanted = column.uids.is_subset(&uids);
            for (uid, cell) in column
                .cells()
                .filter(|it| are_all_wanted || uids.contains(it.0))
            {
                visit(Uid(uid), &column.bytes[cell])?;
            }
            uids -= column.known();
        }
        pace.wishes.extend(reader.into_wish(selection));
        read_each(selection, uids, self.depth(), pace, |message| {
            visit(message.uid, &self.of(&message)?)
        })
        .await
    }
}

impl Recipe for Fact {
    fn name(&self) -> String {
        match self {
            Self::Rank(SortKey::Date) | Self::DaySent | Self::Thread => {
                format!("{self:?} {SENT_DATE_VERSION}")
            }
            _ => format!("{self:?}"),
        }
    }

    fn extras(&self) -> Extras {
        self.depth().extras()
    }

    async fn cell(
        &self,
        message: &Message,
        _: &mut Content<'_, impl MailService>,
        _: &mut Pace<'_>,
    ) -> Result<Option<Vec<u8>>, Failure> {
        self.of(message).map(Some)
    }
}

/// All the text that a search looks at in a place. Of [`Place::Anywhere`], only its grams.
pub struct TextIn(pub Place);

impl Recipe for TextIn {
    fn name(&self) -> String {
        match &self.0 {
            Place::Field(name) => format!("Field {}", name.to_ascii_lowercase().escape_ascii()),
            place => format!("{place:?}"),
        }
    }

    fn extras(&self) -> Extras {
        // The envelope of old mail is not known to be whole.
        match self.packing() {
            Packing::Column => Depth::Header.extras(),
            Packing::Grams => Depth::Body.extras(),
        }
    }

    fn packing(&self) -> Packing {
        match self.0 {
            Place::Envelope(_) | Place::Field(_) => Packing::Column,
            Place::Body | Place::Anywhere => Packing::Grams,
        }
    }

    async fn cell(
        &self,
        message: &Message,
        content: &mut Content<'_, impl MailService>,
        pace: &mut Pace<'_>,
    ) -> Result<Option<Vec<u8>>, Failure> {
        gather(
            &self.0,
            self.packing(),
            &structure_of(message)?,
            content,
            pace,
        )
        .await
    }
}
