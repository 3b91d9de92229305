//! COPY and MOVE.

use candor_mail::{Answer, Change, Refusal};

use crate::imap::names::stored_name;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::spell_set;
use crate::imap::pipeline;
use crate::imap::selection::Selection;
use crate::imap::syntax::{Name, Target};
use crate::{MailService, Transport};

pub async fn copy(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    target: Target,
    to: Name,
) -> Outcome {
    let code = transfer(selection, &target, &to, false).await?;
    Ok(code.map_or(Done::Plainly, Done::With))
}

pub async fn move_to(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    target: Target,
    to: Name,
) -> Outcome {
    if selection.view.is_read_only {
        return Err(Failure::READ_ONLY);
    }
    let count = selection.view.count();
    // The client must learn the new UIDs before the EXPUNGE responses make it forget the old.
    if let Some(code) = transfer(selection, &target, &to, true).await? {
        selection.connection.count_own_change();
        let out = &mut selection.connection.out;
        out.put("* OK [").put(code).put("] Moved\r\n");
    }
    // After a move within the folder, clients look for the copies in an EXISTS that comes last.
    if selection.view.count() > count {
        selection.tell_expunges().await?;
        selection.view.tell_count(&mut selection.connection.out);
    }
    Ok(Done::Plainly)
}

/// Gives the COPYUID code, unless there was nothing to copy.
async fn transfer(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    target: &Target,
    to: &Name,
    remove: bool,
) -> Result<Option<String>, Failure> {
    let to = stored_name(to, &selection.connection.out)?;
    let answer = match pipeline::copy(selection, target, &to, remove).await? {
        Some(answer) => answer,
        None => change_alone(selection, target, to, remove).await?,
    };
    match answer {
        Answer::Copied { source, .. } if source.is_empty() => match target.has_sequence_numbers() {
            true => Err(Failure::EXPUNGED),
            false => Ok(None),
        },
        Answer::Copied {
            uid_validity,
            source,
            first,
        } => {
            let copies = match source.len() - 1 {
                0 => first.0.to_string(),
                more => format!("{}:{}", first.0, u64::from(first.0) + more),
            };
            let (validity, source) = (uid_validity.0, spell_set(&source));
            Ok(Some(format!("COPYUID {validity} {source} {copies}")))
        }
        other => Err(Failure::unexpected(other)),
    }
}

async fn change_alone(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    target: &Target,
    to: String,
    remove: bool,
) -> Result<Answer, Failure> {
    let last_told = selection.view.last_told();
    let uids = selection.uids_to_change(target).await?;
    // It may move them to Trash.
    selection.connection.reaches_untold_mail |= remove && uids.max() > Some(last_told);
    // RFC 2180 wants none copied if one is gone.
    let needs_all = target.has_sequence_numbers() && uids.len() > 1;
    if target.has_sequence_numbers() && !uids.is_disjoint(selection.view.expunged()) {
        return Err(Failure::EXPUNGED);
    }
    let folder = selection.view.folder();
    let change = match needs_all {
        true => Change::CopyAll {
            folder,
            uids,
            to,
            remove,
        },
        false => Change::Copy {
            folder,
            uids,
            to,
            remove,
        },
    };
    let answer = selection.change(change).await;
    if let Err(Failure::Refused(Refusal::NoSuchFolder)) = answer {
        // It may be the selected folder that is missing, and then creating the other is no use.
        selection.refresh().await?;
    }
    if let Err(Failure::Refused(Refusal::NoSuchMessage)) = answer {
        // A refusal brings no news, and the client must hear which are gone.
        selection.refresh().await?;
        return Err(Failure::EXPUNGED);
    }
    answer.map_err(Failure::or_try_create)
}
