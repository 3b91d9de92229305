//! FETCH. A batch of rows is read, marked seen if need be, and answered message by message.

mod binary;
mod cold;
mod excerpt;
mod listed;
mod seen;
mod structure;

use candor_mail::{Message, ModSeq, Query, Refusal, UidSet};
use candor_mime::Structure;

use super::resync;
use crate::contained::contain_waiting;
use crate::imap::content::{Content, envelope_of, find_missed_parts, structure_of};
use crate::imap::enabled::Enabled;
use crate::imap::further_items::{FurtherItems, WantedItems};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::{Mark, Output};
use crate::imap::pipeline;
use crate::imap::rows::{Extras, Rows, held_bytes};
use crate::imap::selection::{OUT_OF_RANGE, Selection};
use crate::imap::summaries::{self, column::Column};
use crate::imap::syntax::{Attribute, Fetch, Numbering, date};
use crate::imap::view::View;
use crate::{MailService, Transport, pace};
use listed::Listed;

pub async fn fetch(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Fetch,
) -> Outcome {
    let answering = std::pin::pin!(answer_all(selection, command));
    contain_waiting(answering).await.ok_or(Failure::Broken)?
}

async fn answer_all(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Fetch,
) -> Outcome {
    let target = &command.target;
    let prepared = pipeline::fetch(selection, command, extras).await;
    let mut extras = extras(command);
    let enabled = &mut selection.connection.out.enabled;
    let vanished_since = command.changed_since.filter(|since| since.with_vanished);
    if vanished_since.is_some() && !enabled.qresync {
        return Err(resync::NOT_ENABLED);
    }
    enabled.condstore |= command.attributes.contains(&Attribute::ModSeq);
    if let Some(since) = vanished_since {
        Box::pin(resync::tell_vanished(
            selection,
            &target.set,
            since.modseq,
            None,
        ))
        .await?;
    }
    if command.excerpts.is_empty() && command.attributes.contains(&Attribute::Flags) {
        // The client may have its MODSEQ from another connection.
        if selection.view.flags_known(extras.changed_since) != extras.changed_since {
            selection.refresh().await?;
        }
        extras.changed_since = selection.view.flags_known(extras.changed_since);
    }
    let mut tally = Tally::default();
    if let Some(messages) = prepared {
        tally.missing = selection.view.resolve(target).len() * u64::from(target.is_by_sequence());
        answer_rows(
            selection,
            command,
            Rows::already_read(messages),
            None,
            &mut tally,
        )
        .await?;
        return tally.outcome();
    }
    let listed = Listed::of(command)
        .filter(|_| summaries::pay_for(selection, selection.view.resolve(target).len()));
    if target.has_sequence_numbers() {
        if !selection.view.is_in_range(target) {
            // The client may have heard of new mail on another of its connections.
            selection.refresh().await?;
        }
        if !selection.view.is_in_range(target) {
            return Err(OUT_OF_RANGE);
        }
        // An expunged message is not among those that have changed.
        tally.missing =
            selection.view.resolve(target).len() * u64::from(command.changed_since.is_none());
    } else if listed.is_some() {
        selection.settled_query(|_| Query::Nothing).await?;
    }
    if let Some(listed) = listed {
        let uids = selection.view.resolve(target);
        Box::pin(listed.answer(selection, command, uids, &mut tally)).await?;
        return tally.outcome();
    }
    let rows = if target.has_sequence_numbers() {
        Rows::of(selection.view.resolve(target), extras)
    } else {
        let guess = selection.view.lookahead_for(&target.set);
        let choose = |view: &View| match command.changed_since {
            // Ranges stay small, however scattered the folder's UIDs are.
            Some(_) if !target.set.has_saved() => target.set.to_bitmap(view.star(Numbering::Uid)),
            _ => view.resolve(target),
        };
        Rows::fresh(selection, choose, guess, extras).await?
    };
    answer_rows(selection, command, rows, None, &mut tally).await?;
    tally.outcome()
}

#[derive(Default)]
struct Tally {
    /// Of the messages that were named by sequence number, those that have not been answered.
    missing: u64,
    has_undecodable: bool,
    /// No holder has some cold message.
    has_lost: bool,
    /// What the command keeps in memory besides its rows.
    held_bytes: usize,
}

impl Tally {
    fn outcome(self) -> Outcome {
        match self.missing {
            _ if self.has_lost => Err(Refusal::ObjectLost.into()),
            _ if self.has_undecodable => Err(binary::UNKNOWN_ENCODING),
            0 => Ok(Done::Plainly),
            _ => Err(Failure::EXPUNGED),
        }
    }
}

/// A column has the command's only excerpt, for all of the rows.
async fn answer_rows(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Fetch,
    mut rows: Rows,
    column: Option<&Column>,
    tally: &mut Tally,
) -> Result<(), Failure> {
    let extras = extras(command);
    let cells =
        column.map(|it| Vec::from_iter(it.cells().map(|(uid, cell)| (uid, &it.bytes[cell]))));
    let mut cells = cells.unwrap_or_default().into_iter();
    let out = &mut selection.connection.out;
    let label = column.map(|_| out.spell(|out| excerpt::put_label(out, &command.excerpts[0])));
    let marks_seen =
        !selection.view.is_read_only && command.excerpts.iter().any(|excerpt| excerpt.marks_seen);
    while let Some(mut messages) = rows.next(selection).await? {
        if column.is_none() && command.excerpts.iter().any(excerpt::needs_parts)
            || shows_parts(command)
        {
            let mut lost = Vec::new();
            for message in &mut messages {
                match find_missed_parts(selection.user, selection.view.folder(), message).await {
                    Err(Failure::Refused(Refusal::ObjectLost)) => lost.push(message.uid),
                    found => found?,
                }
            }
            messages.retain(|it| !lost.contains(&it.uid));
            tally.has_lost |= !lost.is_empty();
        }
        if command.excerpts.iter().any(|it| it.label.is_binary()) {
            let dropped = binary::drop_undecodable(&mut messages, &command.excerpts);
            tally.has_undecodable |= Box::pin(dropped).await?;
        }
        if column.is_none() && selection.user.service.may_have_cold_mail() {
            let (user, folder) = (selection.user, selection.view.folder());
            let secured = cold::secure(user, folder, &mut messages, &command.excerpts, marks_seen);
            tally.has_lost |= Box::pin(secured).await?;
        }
        let wanted = WantedItems {
            save_dates: command.attributes.contains(&Attribute::SaveDate),
            email_ids: command.attributes.contains(&Attribute::EmailId),
        };
        let further = match wanted.is_any() {
            true => Box::pin(FurtherItems::read(selection, &mut messages, wanted)).await?,
            false => FurtherItems::default(),
        };
        let with_rows =
            |rows: &[Message]| tally.held_bytes + rows.iter().map(held_bytes).sum::<usize>();
        let newly_seen = match marks_seen {
            true => {
                let queued_bytes = with_rows(&messages);
                // This may wait for the client.
                selection.hold(queued_bytes);
                let reader = selection.user.reader();
                let mut marking = Box::pin(seen::mark_seen(selection, &mut messages));
                let marked = reader.count_if_long(marking.as_mut(), queued_bytes).await;
                marked.ok_or(Failure::Broken)??
            }
            false => UidSet::new(),
        };
        let mut queued_bytes = with_rows(&messages);
        for mut message in messages {
            queued_bytes -= held_bytes(&message);
            if extras.structure || !command.excerpts.is_empty() {
                let bytes = queued_bytes + message.structure.len();
                selection.connection.hold(bytes, selection.user.reader());
                pace::spend(message.structure.len()).await;
            } else {
                selection.hold(queued_bytes);
            }
            let is_newly_seen = newly_seen.contains(message.uid.0);
            let cell = cells.find(|it| it.0 == message.uid.0).map(|it| it.1);
            pace::spend(cell.map_or(0, <[u8]>::len)).await;
            let cell =
                (label.as_deref().zip(cell)).map(|(label, bytes)| excerpt::Known { label, bytes });
            (selection.connection)
                .make_room_holding(message.content.bytes.len())
                .await?;
            let row = begin_row(
                selection,
                command,
                &mut message,
                &further,
                cell,
                is_newly_seen,
            )?;
            let (uid, has_flags) = (message.uid, row.has_flags);
            // Most rows have no excerpt, and are spared the making of that large future.
            if command.excerpts.is_empty()
                || put_excerpts(selection, command, message, row, cell).await?
            {
                selection.connection.out.put(")\r\n");
                if has_flags {
                    selection.view.note_flags_told(uid);
                }
                tally.missing = tally.missing.saturating_sub(1);
            }
        }
        selection.connection.hold_nothing();
    }
    Ok(())
}

fn shows_parts(command: &Fetch) -> bool {
    (command.attributes.iter()).any(|it| matches!(it, Attribute::Body | Attribute::BodyStructure))
}

fn extras_of_attributes(command: &Fetch) -> Extras {
    Extras {
        structure: command.attributes.contains(&Attribute::Envelope) || shows_parts(command),
        content_bytes: 0,
        changed_since: (command.changed_since).map_or(ModSeq(0), |since| since.modseq),
    }
}

fn extras(command: &Fetch) -> Extras {
    let (mut extras, excerpts) = (extras_of_attributes(command), &command.excerpts);
    extras.structure |= excerpts.iter().any(excerpt::needs_structure);
    extras.content_bytes = excerpts
        .iter()
        .map(excerpt::likely_reach)
        .max()
        .unwrap_or(0);
    extras
}

/// A response that has all but its excerpts and its end.
struct Row {
    start: Mark,
    /// What must come before another item.
    gap: &'static str,
    has_flags: bool,
    sources: Vec<excerpt::Source>,
}

fn begin_row(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Fetch,
    message: &mut Message,
    further: &FurtherItems,
    cell: Option<excerpt::Known<'_>>,
    is_newly_seen: bool,
) -> Result<Row, Failure> {
    let (connection, view) = (&mut *selection.connection, &mut *selection.view);
    let needs_parts = shows_parts(command)
        || cell.is_none() && command.excerpts.iter().any(excerpt::needs_structure);
    let structure = (needs_parts.then(|| structure_of(message))).transpose()?;
    let has_flags = is_newly_seen || command.attributes.contains(&Attribute::Flags);
    // This response then stands in for an unsolicited one, and needs the items of one.
    let is_news = is_newly_seen || has_flags && view.has_untold_flags(message.uid);
    let Enabled {
        rev2, condstore, ..
    } = connection.out.enabled;
    let added = [
        (Attribute::Uid, rev2 || condstore),
        (Attribute::Flags, true),
        (Attribute::ModSeq, condstore),
    ];
    let added = added.into_iter().filter_map(|(attribute, is_due)| {
        (is_news && is_due && !command.attributes.contains(&attribute)).then_some(attribute)
    });
    if has_flags {
        view.freshen(message);
        view.announce_keywords(&message.flags, &mut connection.out);
    }
    let start = connection.out.mark();
    let attributes = command.attributes.iter().copied().chain(added);
    let gap = begin_response(
        &mut connection.out,
        attributes,
        view,
        message,
        further,
        structure.as_ref(),
    )?;
    let source_of = |it| excerpt::Source::of(it, structure.as_ref(), message.bytes);
    Ok(Row {
        start,
        gap,
        has_flags,
        sources: Vec::from_iter(command.excerpts.iter().map(source_of)),
    })
}

/// False if the message was expunged meanwhile. The whole row has then been taken back.
async fn put_excerpts(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Fetch,
    mut message: Message,
    row: Row,
    cell: Option<excerpt::Known<'_>>,
) -> Result<bool, Failure> {
    let Selection {
        connection,
        user,
        view,
    } = selection;
    let (start, mut gap) = (row.start, row.gap);
    let mut content = Content::new(user, view.folder(), &mut message);
    for (excerpt, source) in command.excerpts.iter().zip(row.sources) {
        connection.out.put(gap);
        gap = " ";
        if let Some(cell) = cell {
            excerpt::put_known(&mut connection.out, excerpt, cell);
            continue;
        }
        let bookmarks = &mut view.bookmarks;
        let put = excerpt::put(
            connection,
            &mut content,
            bookmarks,
            excerpt,
            source,
            &message,
        );
        if let Err(failure) = put.await {
            // Once part of a literal has gone, only closing the connection can say that it failed.
            return match failure {
                _ if !connection.out.retract(start) => Err(Failure::Broken),
                Failure::Refused(Refusal::NoSuchMessage) => Ok(false),
                failure => Err(failure),
            };
        }
    }
    Ok(true)
}

/// Gives what must come before another item. If it fails, it has put nothing.
fn begin_response(
    out: &mut Output,
    attributes: impl Iterator<Item = Attribute> + Clone,
    view: &View,
    message: &Message,
    further: &FurtherItems,
    structure: Option<&Structure>,
) -> Result<&'static str, Failure> {
    let lacks_envelope =
        structure.is_none() && attributes.clone().any(|it| it == Attribute::Envelope);
    let alone = lacks_envelope.then(|| envelope_of(message)).transpose()?;
    let structure = || structure.expect("`shows_parts` asks for it");
    let envelope = || alone.as_ref().unwrap_or_else(|| &structure().envelope);
    out.put("* ").number(view.sequence_number(message.uid));
    let mut gap = " FETCH (";
    for attribute in attributes {
        out.put(std::mem::replace(&mut gap, " "));
        match attribute {
            Attribute::Uid => _ = out.put("UID ").number(message.uid.0),
            Attribute::Flags => {
                _ = out.flags_item(&message.flags, view.recent().contains(message.uid.0))
            }
            Attribute::ModSeq => _ = out.modseq_item(message.modseq),
            Attribute::InternalDate => {
                _ = out.put("INTERNALDATE ").string(date::spell(message.date))
            }
            Attribute::SaveDate => {
                _ = out
                    .put("SAVEDATE ")
                    .string_or_nil(further.save_date(message.uid).map(date::spell))
            }
            Attribute::EmailId => {
                let id = further
                    .email_id(message.uid)
                    .expect("a message without one is left out");
                out.put(format!("EMAILID ({id})"));
            }
            Attribute::ThreadId => _ = out.put("THREADID NIL"),
            Attribute::Size => _ = out.put("RFC822.SIZE ").number(message.bytes),
            Attribute::Envelope => structure::put_envelope(out.put("ENVELOPE "), envelope()),
            Attribute::Body => structure::put_part(out.put("BODY "), &structure().root, false),
            Attribute::BodyStructure => {
                structure::put_part(out.put("BODYSTRUCTURE "), &structure().root, true);
            }
        }
    }
    Ok(gap)
}
