//! STORE, with CONDSTORE's UNCHANGEDSINCE.

use candor_mail::{Answer, Change, FlagChange, FlagEdit, Flags, Uid, UidSet};

use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::spell_set;
use crate::imap::pipeline;
use crate::imap::rows::{Extras, Rows};
use crate::imap::selection::Selection;
use crate::imap::syntax::{Store, Target};
use crate::imap::view::{Telling, View};
use crate::{MailService, Transport};

pub async fn store(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: Store,
) -> Outcome {
    let is_conditional = command.unchanged_since.is_some();
    selection.connection.out.enabled.condstore |= is_conditional;
    if selection.view.is_read_only {
        return Err(Failure::READ_ONLY);
    }
    let progress = |view: &View| (view.watch().known.0, view.is_behind());
    let (known, was_behind) = progress(selection.view);
    // Then the client may have been given flags that its change has overwritten since.
    let mut has_read_news_first = false;
    let mut is_silent = command.silent;
    let last_told = selection.view.last_told();
    let (uids, modseq, conflicts, unchanged) = match pipeline::store(selection, &command).await? {
        Some(stored) => {
            is_silent &= !stored.is_overtaken;
            (stored.uids, stored.modseq, UidSet::new(), stored.unchanged)
        }
        None => {
            let uids = selection.uids_to_change(&command.target).await?;
            has_read_news_first = progress(selection.view) != (known, was_behind);
            selection.connection.reaches_untold_mail |= uids.max() > Some(last_told)
                && command.edit != FlagEdit::Remove
                && command.flags.has(Flags::DELETED);
            let (folder, edit) = (selection.view.folder(), command.edit);
            let mut answer = Answer::Done;
            // The command may be late, and its client gone. So it overwrites a change that the client
            // was not told of only once that has shown that it still waits.
            if !is_conditional && selection.checks_stores() {
                let (uids, flags) = (uids.clone(), command.flags.clone());
                let changes = vec![FlagChange { uids, edit, flags }];
                answer = selection
                    .change(Change::StoreKnown {
                        folder,
                        changes,
                        known,
                    })
                    .await?;
                selection.connection.reaches_untold_mail = answer == Answer::Done;
                has_read_news_first |= answer == Answer::Done;
            }
            if answer == Answer::Done {
                let change = Change::Store {
                    folder,
                    uids: uids.clone(),
                    edit,
                    flags: command.flags,
                    unchanged_since: command.unchanged_since,
                };
                answer = selection.change(change).await?;
            }
            match answer {
                Answer::Stored { modseq, conflicts } => (uids, modseq, conflicts, None),
                other => return Err(Failure::unexpected(other)),
            }
        }
    };
    if modseq.is_some() {
        selection.connection.count_own_change();
    }
    // The news shows only a message's latest change. If another came just before ours, it may be
    // hiding behind ours, and then even a silent STORE has to give the flags.
    let is_alone = !was_behind && modseq.is_some_and(|ours| ours.0 == known.0 + 1);
    let overwrites_all = command.edit == FlagEdit::Replace && !has_read_news_first;
    let can_hide = is_silent && (is_alone || overwrites_all);
    if let Some(ours) = modseq
        && is_silent
        && is_alone
        && !selection.connection.out.enabled.condstore
    {
        selection.view.skip_rest_of(ours);
    }
    // Each of these gets a response: from the news if it changed, or else by asking.
    let mut owed = match is_silent && !is_conditional {
        true => UidSet::new(),
        false => uids.clone(),
    };
    let telling = |uid: Uid, change| {
        owed.remove(uid.0);
        match can_hide && Some(change) == modseq {
            true => Telling::WithoutFlags,
            false => Telling::InFull,
        }
    };
    let mut told = selection.catch_up_telling(telling).await;
    if told.is_ok() {
        let rows = match unchanged {
            Some(messages) => Rows::already_read(messages),
            None => Rows::of(selection.view.existing_among(owed), Extras::default()),
        };
        told = rows.tell_flags(selection).await;
    }
    // The change is saved, so nothing that fails now may make the client think otherwise.
    if let Err(Failure::Broken) = told {
        return Err(Failure::Broken);
    }
    let is_whole = uids.is_disjoint(selection.view.expunged());
    if is_conditional {
        // An expunged message counts as modified, or a client could think that it had won it.
        // The store names those that it was sent, but the change left out those that the view knew of.
        let left_out = named_expunged(selection.view, &command.target, last_told) - uids;
        Ok(modified(
            selection.view,
            &command.target,
            conflicts | left_out,
        ))
    } else if is_whole || command.silent || !command.target.is_by_sequence() {
        Ok(Done::Plainly)
    } else {
        // As RFC 2180 (4.2) has it: OK would promise a FETCH response for each message.
        Err(Failure::EXPUNGED)
    }
}

/// Those that `target` names by UID or by `$`, and of whose expunge the client has not been told.
fn named_expunged(view: &View, target: &Target, last_told: u32) -> UidSet {
    let mut named = match target.is_by_sequence() {
        true => UidSet::new(),
        false => target.set.to_bitmap(last_told),
    };
    if target.set.has_saved() {
        named |= &view.saved;
    }
    named & view.expunged()
}

/// Call it once the view has caught up. `failed` has the UIDs that the store left alone, whether or not they exist.
fn modified(view: &View, target: &Target, mut failed: UidSet) -> Done {
    // The change also named UIDs that no message has had yet. A view that is behind can't tell which.
    if !view.is_behind() {
        failed.remove_range(view.watch().uid_next.0..);
    }
    if target.is_by_sequence() {
        let numbers = failed.iter().map(|uid| view.sequence_number(Uid(uid)));
        failed = numbers.collect();
    }
    match failed.is_empty() {
        true => Done::Plainly,
        false => Done::With(format!("MODIFIED {}", spell_set(&failed))),
    }
}
