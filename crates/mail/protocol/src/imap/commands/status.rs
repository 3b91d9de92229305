//! STATUS.

use candor_mail::{Answer, Folder, Operation, Query};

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
    put_status(out, user, &connection.settings, &folder, items);
    Ok(Done::Plainly)
}

pub fn put_status(
    out: &mut Output,
    user: &User<impl MailService>,
    settings: &Settings,
    folder: &Folder,
    items: &[StatusItem],
) {
    put_name(out.put("* STATUS "), &folder.name);
    let mut gap = " (";
    for item in items {
        out.put(std::mem::replace(&mut gap, " "));
        let (label, value) = match item {
            StatusItem::MailboxId => {
                out.put(user.mailbox_id(folder));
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
