//! The `\Seen` that a FETCH sets.

use candor_mail::{Answer, Change, FlagEdit, Flags, Message, Query, Refusal, UidSet};

use crate::imap::outcome::Failure;
use crate::imap::rows::{self, Extras};
use crate::imap::selection::Selection;
use crate::{MailService, Transport};

/// Only the messages that are about to be sent are marked, so that a download that breaks off
/// leaves the others unread. Gives those that were unseen, and brings their flags up to date.
pub async fn mark_seen(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    messages: &mut [Message],
) -> Result<UidSet, Failure> {
    let unseen = messages.iter().filter(|it| !it.flags.has(Flags::SEEN));
    // Someone may have marked one as unread after this command's client had left.
    let connection = &mut *selection.connection;
    connection.reaches_untold_mail =
        (unseen.clone()).any(|it| connection.may_have_missed_change(it));
    let uids: UidSet = unseen.map(|message| message.uid.0).collect();
    if !uids.is_empty() {
        let change = Change::Store {
            folder: selection.view.folder(),
            uids: uids.clone(),
            edit: FlagEdit::Add,
            flags: Flags {
                system: Flags::SEEN,
                keywords: Vec::new(),
            },
            unchanged_since: None,
        };
        let storing =
            (selection.user).change_in_fetch(change, selection.view, selection.connection);
        let stored = match Box::pin(storing).await {
            Err(Refusal::NoSuchFolder) => Err(Failure::FOLDER_GONE),
            // A FETCH that fails promises nothing about the flag, and repeating it does no harm.
            Err(Refusal::InDoubt) => Err(Refusal::Unavailable.into()),
            result => result.map_err(Failure::from),
        };
        // A read-only mailbox still gives out its intact mail, which then stays unseen.
        if let Err(Failure::Refused(Refusal::Unavailable)) = stored
            && selection.query(Query::Quarantined).await? == Answer::Quarantined(true)
        {
            return Ok(UidSet::new());
        }
        if let Answer::Stored {
            modseq: Some(_), ..
        } = stored?
        {
            selection.connection.count_own_change();
        }
        update_flags(selection, messages).await?;
    }
    Ok(uids)
}

/// Flags and their MODSEQ are only ever taken from the database together. The change's news has them,
/// unless it was incomplete.
async fn update_flags(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    messages: &mut [Message],
) -> Result<(), Failure> {
    let mut unread = UidSet::new();
    for message in &mut *messages {
        selection.view.freshen(message);
        if !message.flags.has(Flags::SEEN) {
            unread.insert(message.uid.0);
        }
    }
    while !unread.is_empty() {
        let query = rows::query(selection.view, unread.clone(), Extras::default());
        let (rows, next) = rows::unpack(selection.query(query).await?)?;
        for row in rows {
            if let Ok(at) = messages.binary_search_by_key(&row.uid, |it| it.uid) {
                (messages[at].modseq, messages[at].flags) = (row.modseq, row.flags);
            }
        }
        unread.remove_range(..next.map_or(u32::MAX, |it| it.0));
    }
    Ok(())
}
