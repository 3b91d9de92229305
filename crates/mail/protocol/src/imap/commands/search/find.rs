//! Finds the messages that match, in stages: whole sets, summaries, rows, stored envelopes, and the messages'
//! text. Each stage looks only at the messages that those before it could not decide.

use candor_mail::{Answer, Message, ModSeq, PIECE_BYTES, Query, Refusal, UidSet};

use super::bounds::{Bounds, Known, Marks};
use super::narrow::{Narrowing, is_changeable};
use super::text::Strings;
use super::verdict::{Facts, Stars, Text};
use crate::imap::content::{Content, LIKELY_HEADER_BYTES, find_missed_parts, structure_of};
use crate::imap::further_items::{FurtherItems, WantedItems};
use crate::imap::outcome::Failure;
use crate::imap::rows::{Extras, Rows};
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::summaries;
use crate::imap::syntax::{Criteria, Key, Place};
use crate::imap::view::View;
use crate::{MailService, Transport};

/// Few enough that nobody notices waiting behind them at the store.
const BATCH_MESSAGES: u32 = 128;
/// Judging them takes less than the round trips that would spare it.
const FEW_ROWS: u64 = 512;

/// How much of a message must be read. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Row,
    Envelope,
    Header,
    Body,
}

impl Depth {
    /// None if whole sets decide the key.
    fn of(leaf: &Key, criteria: &Criteria) -> Option<Self> {
        Some(match leaf {
            leaf if Bounds::decide(leaf) => return None,
            Key::Sent(..) => Self::Envelope,
            Key::Contains(index) => match criteria.strings[*index].0 {
                Place::Envelope(_) => Self::Envelope,
                Place::Field(_) => Self::Header,
                Place::Body | Place::Anywhere => Self::Body,
            },
            _ => Self::Row,
        })
    }

    pub fn extras(self) -> Extras {
        Extras {
            structure: self > Self::Row,
            content_bytes: match self {
                Self::Row | Self::Envelope => 0,
                Self::Header => LIKELY_HEADER_BYTES,
                Self::Body => PIECE_BYTES as u64,
            },
            ..Extras::default()
        }
    }
}

pub async fn find(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    criteria: &Criteria,
    strings: &Strings<'_>,
    pace: &mut Pace<'_>,
) -> Result<UidSet, Failure> {
    let key = &criteria.key;
    let is_needed = |depth| key.any_leaf(&|leaf| Depth::of(leaf, criteria) == Some(depth));
    // One pass over the text settles the strings of header and body alike.
    let text = [Depth::Body, Depth::Header]
        .into_iter()
        .find(|&it| is_needed(it));
    // An envelope that lacks some of its header's text leaves a message undecided.
    let text = text.or(is_needed(Depth::Envelope).then_some(Depth::Header));
    let stored = [Depth::Row, Depth::Envelope].into_iter();
    let mut depths = stored.filter(|&it| is_needed(it)).chain(text);
    let first = depths.next();
    let (mut found, mut rows) = start(selection, criteria, strings, first, pace).await?;
    let mut depth = first.unwrap_or(Depth::Row);
    let wanted = WantedItems {
        save_dates: key.any_leaf(&|leaf| matches!(leaf, Key::Saved(..) | Key::HasSaveDate)),
        email_ids: key.any_leaf(&|leaf| matches!(leaf, Key::EmailId(Some(_)))),
    };
    let stars = Stars::of(selection.view);
    loop {
        let mut undecided = UidSet::new();
        // With an index to go by, the store passes over most messages for nothing.
        if depth > Depth::Row || all_changed_since(key) == ModSeq::default() {
            rows = rows.in_batches_of(BATCH_MESSAGES);
        }
        while let Some(mut messages) = pace.wait_for(rows.next(selection)).await? {
            let further = match wanted.is_any() {
                true => {
                    pace.wait_for(FurtherItems::read(selection, &mut messages, wanted))
                        .await?
                }
                false => FurtherItems::default(),
            };
            for mut message in messages {
                pace.check_client(selection.connection).await?;
                let text = match read(selection, &mut message, depth, strings, pace).await {
                    Err(Failure::Refused(Refusal::NoSuchMessage)) => continue,
                    text => text?,
                };
                let facts = Facts {
                    message: &message,
                    further: &further,
                    sequence_number: selection.view.sequence_number(message.uid),
                    view: selection.view,
                    stars,
                    text: text.as_ref(),
                };
                match facts.verdict(key) {
                    Some(true) => _ = found.insert(message.uid.0),
                    Some(false) => {}
                    None => _ = undecided.insert(message.uid.0),
                }
                pace.step().await?;
            }
        }
        let Some(deeper) = depths.next().filter(|_| !undecided.is_empty()) else {
            return Ok(found);
        };
        depth = deeper;
        rows = Rows::of(undecided, depth.extras());
    }
}

/// Brings the view up to date. Gives the messages that surely match, and the rows of the doubtful.
async fn start(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    criteria: &Criteria,
    strings: &Strings<'_>,
    depth: Option<Depth>,
    pace: &mut Pace<'_>,
) -> Result<(UidSet, Rows), Failure> {
    let (key, mut known) = (&criteria.key, Known::default());
    let extras = Extras {
        changed_since: all_changed_since(key),
        ..depth.unwrap_or(Depth::Row).extras()
    };
    let is_worth_narrowing = |selection: &Selection<'_, _, _>, messages: u64| {
        let has_one_batch = !key.any_leaf(&|leaf| Depth::of(leaf, criteria) > Some(Depth::Row))
            && messages <= FEW_ROWS;
        extras.changed_since == ModSeq::default()
            && !has_one_batch
            && summaries::pay_for(selection, messages)
    };
    let uses_marks = key.any_leaf(&Marks::cover);
    let choose = |view: &View| Bounds::of(key, view, &known).possible;
    if !uses_marks
        && depth.is_some()
        && !is_worth_narrowing(selection, choose(selection.view).len())
    {
        let guess = selection.view.lookahead();
        let rows = pace
            .wait_for(Rows::fresh(selection, choose, guess, extras))
            .await?;
        return Ok((UidSet::new(), rows));
    }
    let query = |view: &View| match uses_marks {
        true => Query::Marked {
            folder: view.folder(),
        },
        false => Query::Nothing,
    };
    known.marks = match pace.wait_for(selection.settled_query(query)).await? {
        Answer::Marked { unseen, deleted } => Some(Marks { unseen, deleted }),
        Answer::Done if !uses_marks => None,
        other => return Err(Failure::unexpected(other)),
    };
    let mut bounds = Bounds::of(key, selection.view, &known);
    let mut narrowed = bounds.undecided();
    let mut leaves = Bounds::open_leaves(key);
    leaves.sort_by_key(|leaf| Depth::of(leaf, criteria));
    for leaf in leaves {
        let mut uids = bounds.undecided();
        if !is_worth_narrowing(selection, uids.len()) {
            break;
        }
        uids.optimize();
        let narrowing = Narrowing {
            selection,
            pace,
            uids: &uids,
        };
        known
            .leaves
            .push((leaf, Box::pin(narrowing.by(leaf, strings)).await?));
        let closer = Bounds::of(key, selection.view, &known);
        bounds.certain |= closer.certain & &uids;
        bounds.possible -= uids - closer.possible;
    }
    // Each key was asked at its own moment, and a message that has gone fails them all. So unless
    // one key is the whole search, a message that has changed meanwhile is judged by its row.
    if (known.leaves.iter()).any(|&(leaf, _)| is_changeable(leaf) && leaf != key) {
        narrowed.optimize();
        let narrowing = Narrowing {
            selection,
            pace,
            uids: &narrowed,
        };
        let outdated = Box::pin(narrowing.outdated()).await?;
        bounds.certain -= &outdated;
        bounds.possible |= outdated;
    }
    let rows = Rows::of(bounds.undecided(), extras);
    Ok((bounds.certain, rows))
}

/// Lets the store use its index of changes.
fn all_changed_since(key: &Key) -> ModSeq {
    match key {
        Key::Changed(modseq) => ModSeq(modseq.0.saturating_sub(1)),
        Key::And(keys) => keys.iter().map(all_changed_since).max().unwrap_or_default(),
        _ => ModSeq::default(),
    }
}

async fn read(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    message: &mut Message,
    depth: Depth,
    strings: &Strings<'_>,
    pace: &mut Pace<'_>,
) -> Result<Option<Text>, Failure> {
    if depth == Depth::Row {
        return Ok(None);
    }
    if depth == Depth::Body {
        (pace.wait_for(find_missed_parts(
            selection.user,
            selection.view.folder(),
            message,
        )))
        .await?;
    }
    let structure = structure_of(message)?;
    let mut content = Content::new(selection.user, selection.view.folder(), message);
    let content = (depth > Depth::Envelope).then_some(&mut content);
    let has_string = strings.look_in(&structure, content, pace).await?;
    Ok(Some(Text::new(&structure, has_string)))
}

/// Shows `visit` each of the messages that still exists, in order.
pub async fn read_each(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    uids: UidSet,
    depth: Depth,
    pace: &mut Pace<'_>,
    mut visit: impl FnMut(Message) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let mut rows = Rows::of(uids, depth.extras()).in_batches_of(BATCH_MESSAGES);
    while let Some(messages) = pace.wait_for(rows.next(selection)).await? {
        pace.check_client(selection.connection).await?;
        for message in messages {
            visit(message)?;
            pace.step().await?;
        }
    }
    Ok(())
}
