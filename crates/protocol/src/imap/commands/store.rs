use candor_mail::{Answer, Change, FlagEdit, Uid, UidSet};

use crate::MailService;
use crate::imap::connection::Stream;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::rows::{Extras, Rows};
use crate::imap::selection::Selection;
use crate::imap::syntax::Store;

pub async fn store(
    selection: &mut Selection<'_, impl Stream, impl MailService>,
    command: Store,
) -> Outcome {
    if selection.view.is_read_only {
        return Err(Failure::READ_ONLY);
    }
    let uids = selection.uids_to_change(&command.target).await?;
    let (known, was_behind) = (selection.view.watch().known.0, selection.view.is_behind());
    let change = Change::Store {
        folder: selection.view.folder(),
        uids: uids.clone(),
        edit: command.edit,
        flags: command.flags,
        unchanged_since: None,
    };
    let modseq = match selection.change(change).await? {
        Answer::Stored { modseq, .. } => modseq,
        other => return Err(Failure::unexpected(other)),
    };
    let told = if command.silent {
        // The news shows only a message's latest change. If another came just before ours, it
        // may be hiding behind ours, and then even a silent STORE has to give the flags.
        let is_alone = !was_behind && modseq.is_some_and(|ours| ours.0 == known.0 + 1);
        let can_hide = is_alone || command.edit == FlagEdit::Replace;
        let is_told =
            |uid: Uid, change| !(can_hide && Some(change) == modseq && uids.contains(uid.0));
        selection.catch_up_telling(is_told).await
    } else {
        tell_all(selection, &uids).await
    };
    // The change is saved, so nothing that fails now may make the client think otherwise.
    if let Err(Failure::Broken) = told {
        return Err(Failure::Broken);
    }
    let expunged = uids.intersection_len(selection.view.expunged());
    if command.silent || expunged == 0 || !command.target.is_by_sequence() {
        Ok(Done::Plainly)
    } else if expunged == uids.len() {
        Err(Failure::EXPUNGED)
    } else {
        Ok(Done::With("EXPUNGEISSUED".to_owned()))
    }
}

/// Gives the flags of each of `uids` once: from the news if they changed, or else by asking.
async fn tell_all(
    selection: &mut Selection<'_, impl Stream, impl MailService>,
    uids: &UidSet,
) -> Result<(), Failure> {
    let mut untold = uids.clone();
    let note = |uid: Uid, _| {
        untold.remove(uid.0);
        true
    };
    selection.catch_up_telling(note).await?;
    let mut rows = Rows::of(selection.view.existing_among(untold), Extras::default());
    while let Some(messages) = rows.next(selection).await? {
        for message in messages {
            let out = &mut selection.connection.out;
            selection.view.tell_flags(message.uid, &message.flags, out);
            selection.view.note_flags_told(message.uid);
        }
    }
    Ok(())
}
