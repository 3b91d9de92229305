//! FETCH of some header fields or a preview of many messages, which is how mail apps list a folder.

use candor_mail::{Message, SummaryPart, UidSet};

use super::excerpt::{ChosenFields, locate, narrow};
use super::{Tally, answer_rows, extras, extras_of_attributes};
use crate::imap::content::{Content, LIKELY_HEADER_BYTES, structure_of};
use crate::imap::outcome::Failure;
use crate::imap::rows::{Extras, Rows};
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::summaries::column::{Column, MAX_CELL_BYTES};
use crate::imap::summaries::{Reader, Recipe};
use crate::imap::syntax::{Excerpt, Fetch, Partial, SectionText};
use crate::{MailService, Transport};

const MAX_PREVIEW_BYTES: u64 = 512;

pub enum Listed {
    /// Sorted, and in lower case.
    Fields(Vec<Vec<u8>>),
    /// The first bytes of a section.
    Preview(Excerpt),
}

impl Listed {
    /// `None` if the command wants any other of a message's bytes, or only changed messages.
    pub fn of(command: &Fetch) -> Option<Self> {
        let ([excerpt], None) = (&command.excerpts[..], command.changed_since) else {
            return None;
        };
        match (&excerpt.section.text, excerpt.partial) {
            (
                SectionText::Fields {
                    names,
                    negated: false,
                },
                _,
            ) if excerpt.section.path.is_empty() => {
                let mut names = Vec::from_iter(names.iter().map(|it| it.to_ascii_lowercase()));
                names.sort_unstable();
                Some(Self::Fields(names))
            }
            (
                SectionText::Whole | SectionText::Text,
                Some(Partial {
                    offset: 0,
                    length: ..=MAX_PREVIEW_BYTES,
                }),
            ) => (!excerpt.label.is_binary()).then(|| Self::Preview(excerpt.clone())),
            _ => None,
        }
    }

    pub async fn answer(
        self,
        selection: &mut Selection<'_, impl Transport, impl MailService>,
        command: &Fetch,
        mut uids: UidSet,
        tally: &mut Tally,
    ) -> Result<(), Failure> {
        let mut reader = Reader::new(selection, self, &uids, SummaryPart::Whole);
        while let Some(summary) = reader.next(selection.user).await? {
            let Some(column) = Column::unpack(summary) else {
                continue;
            };
            let known = column.known() & &uids;
            let Some(first) = known.min() else { continue };
            // Responses go in order, so its use ends at the first message that it lacks.
            let before = UidSet::from_iter(uids.range(..first));
            let listed =
                UidSet::from_iter(uids.range(first..).take_while(|&uid| known.contains(uid)));
            uids -= &before | &listed;
            tally.held_bytes = reader.held_bytes() + column.bytes.len();
            for (rows, column) in [
                (Rows::of(before, extras(command)), None),
                (
                    Rows::of(listed, extras_of_attributes(command)),
                    Some(&column),
                ),
            ] {
                answer_rows(selection, command, rows, column, tally).await?;
            }
        }
        let _wish = reader.into_wish(selection);
        tally.held_bytes = 0;
        answer_rows(
            selection,
            command,
            Rows::of(uids, extras(command)),
            None,
            tally,
        )
        .await
    }
}

impl Recipe for Listed {
    fn name(&self) -> String {
        match self {
            Self::Fields(names) => format!("Listed {names:?}"),
            Self::Preview(it) => format!("Preview {:?} {:?}", it.section, it.partial),
        }
    }

    fn extras(&self) -> Extras {
        Extras {
            structure: true,
            content_bytes: LIKELY_HEADER_BYTES,
            ..Extras::default()
        }
    }

    async fn cell(
        &self,
        message: &Message,
        content: &mut Content<'_, impl MailService>,
        pace: &mut Pace<'_>,
    ) -> Result<Option<Vec<u8>>, Failure> {
        let (structure, mut cell) = (structure_of(message)?, Vec::new());
        match self {
            Self::Fields(names) => {
                let mut fields = ChosenFields::new(structure.root.header, names, false);
                while pace
                    .wait_for(fields.append_next(content, &mut cell))
                    .await?
                {
                    if cell.len() > MAX_CELL_BYTES {
                        return Ok(None);
                    }
                }
            }
            Self::Preview(excerpt) => {
                let mut unread = narrow(
                    locate(excerpt, Some(&structure), message.bytes),
                    excerpt.partial,
                );
                while let Some(bytes) = pace
                    .wait_for(content.next(&mut unread, MAX_CELL_BYTES))
                    .await?
                {
                    cell.extend_from_slice(&bytes);
                }
            }
        }
        Ok(Some(cell))
    }
}
