//! STATUS.

use candor_mail::{Answer, Folder, Operation, Query, Refusal};

use crate::imap::Settings;
use crate::imap::connection::Connection;
use crate::imap::names::{put_name, stored_name};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::pipeline;
use crate::imap::syntax::{Name, StatusItem};
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};

pub async fn status(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    mut view: Option<&mut View>,
    name: Name,
    items: &[StatusItem],
) -> Outcome {
    let name = stored_name(&name, &connection.out)?;
    if needs_salts(user, items) {
        let query = Operation::Query(Query::FoldersWithSalts { names: vec![name] });
        let out = &mut connection.out;
        let mut found = with_salts(user.ask_watching(query, view, out).await?)?;
        let (folder, salt) = found.pop().ok_or(Refusal::NoSuchFolder)?;
        put_status(out, user, &connection.settings, (&folder, salt), items);
        return Ok(Done::Plainly);
    }
    let prepared = pipeline::status(connection, user, view.as_deref_mut(), &name).await;
    let (query, out) = (
        Operation::Query(Query::Folder { name }),
        &mut connection.out,
    );
    let folder = match prepared {
        Some(folder) => folder?,
        None => match user.ask_watching(query, view, out).await? {
            Answer::Folder(folder) => folder,
            other => return Err(Failure::unexpected(other)),
        },
    };
    put_status(out, user, &connection.settings, (&folder, 0), items);
    Ok(Done::Plainly)
}

pub fn needs_salts(user: &User<impl MailService>, items: &[StatusItem]) -> bool {
    user.has_folder_salts() && items.iter().any(|it| matches!(it, StatusItem::MailboxId))
}

/// A salt that was not asked for is zero.
pub fn with_salts(answer: Answer) -> Result<Vec<(Folder, u64)>, Failure> {
    match answer {
        Answer::Folders(folders) => Ok(folders.into_iter().map(|it| (it, 0)).collect()),
        Answer::FoldersWithSalts(folders, salts) => Ok(folders.into_iter().zip(salts).collect()),
        other => Err(Failure::unexpected(other)),
    }
}

pub fn put_status(
    out: &mut Output,
    user: &User<impl MailService>,
    settings: &Settings,
    (folder, salt): (&Folder, u64),
    items: &[StatusItem],
) {
    put_name(out.put("* STATUS "), &folder.name);
    let mut gap = " (";
    for item in items {
        out.put(std::mem::replace(&mut gap, " "));
        let (label, value) = match item {
            StatusItem::MailboxId => {
                out.put(user.mailbox_id(folder, salt));
                continue;
            }
            StatusItem::AppendLimit => ("APPENDLIMIT ", settings.max_message_bytes),
            StatusItem::Messages => ("MESSAGES ", folder.messages.into()),
            StatusItem::Recent => ("RECENT ", folder.recent.into()),
            StatusItem::UidNext => ("UIDNEXT ", folder.uid_next.0.into()),
            StatusItem::UidValidity => ("UIDVALIDITY ", folder.uid_validity.0.into()),
            StatusItem::Unseen => ("UNSEEN ", folder.unseen.into()),
            StatusItem::Deleted => ("DELETED ", folder.deleted.into()),
            StatusItem::Size => ("SIZE ", folder.bytes),
            StatusItem::HighestModSeq => {
                out.enabled.condstore = true;
                ("HIGHESTMODSEQ ", folder.highest_modseq.0)
            }
        };
        out.put(label).number(value);
    }
    out.put(")\r\n");
}
