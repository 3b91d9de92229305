//! Several changes of flags in one transaction, with one receipt.

use candor_store::WritePages;
use candor_tree::Progress;

use crate::account::mailbox::Mailbox;
use crate::job::meter::Meter;
use crate::job::{Result, Stop, Stride};
use crate::schema::{Advance, Edit, Plan};
use crate::{Answer, FlagChange, FolderId, MAX_FLAG_CHANGES, ModSeq, UidSet};

const TOO_MUCH: &str = "too many changes of flags for one transaction";

/// False if they would change a message that has come or changed after `known`, or if there are too many to tell.
pub(super) fn changes_only_known(
    pages: &mut dyn WritePages,
    mailbox: &Mailbox,
    folder: FolderId,
    changes: &[FlagChange],
    known: ModSeq,
) -> Result<bool> {
    let folder = Mailbox {
        skips: 0,
        ..*mailbox
    }
    .folder(pages, folder)?;
    if folder.highest_modseq <= known {
        return Ok(true);
    }
    for change in changes.iter().take(MAX_FLAG_CHANGES) {
        let edit = Edit::new(change.edit, &change.flags)?;
        let (found, unread) =
            mailbox.matching(pages, &folder, &change.uids, &|flags, modseq| {
                // Trying many keywords on each message would take too long.
                modseq > known && (edit.work() > 0 || edit.apply(flags).is_some())
            })?;
        if !found.is_empty() || unread.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A refusal undoes the whole transaction.
pub(super) fn apply(
    pages: &mut dyn WritePages,
    mut mailbox: Mailbox,
    folder: FolderId,
    changes: &[FlagChange],
    stride: Stride,
) -> Result<Answer> {
    if changes.len() > MAX_FLAG_CHANGES {
        return Err(Stop::over_limit(TOO_MUCH));
    }
    let pages = &mut Meter::with_stride(pages, stride);
    let (mut last, mut idle) = (None, UidSet::new());
    for (change, place) in changes.iter().zip(0..) {
        let (edit, mut advance) = (Edit::new(change.edit, &change.flags)?, Advance::default());
        let plan = Plan::store(pages, &mailbox, folder, &change.uids, edit, None)?;
        if plan.step(pages, &mut mailbox, &mut advance)? == Progress::More {
            return Err(Stop::over_limit(TOO_MUCH));
        }
        match plan.answer(pages, &mailbox, advance)? {
            Answer::Stored {
                modseq: Some(modseq),
                ..
            } => last = Some(modseq),
            _ => _ = idle.insert(place),
        }
    }
    Ok(Answer::Stored {
        modseq: last,
        conflicts: idle,
    })
}
