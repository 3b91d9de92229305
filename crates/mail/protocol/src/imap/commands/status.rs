//! STATUS.

use candor_mail::{Folder, Operation, Query, Refusal};

use crate::imap::Settings;
use crate::imap::connection::Connection;
use crate::imap::names::{put_name, stored_name};
use crate::imap::outcome::{Done, Outcome};
use crate::imap::output::Output;
use crate::imap::syntax::{Name, StatusItem};
use crate::imap::user::User;
use crate::imap::view::View;
use crate::imap::{descriptions, pipeline};
use crate::{MailService, Transport};

pub async fn status(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    mut view: Option<&mut View>,
    name: Name,
    items: &[StatusItem],
) -> Outcome {
    let name = stored_name(&name, &connection.out)?;
    let needs_salt = descriptions::needs_salts(items);
    let prepared = pipeline::status(connection, user, view.as_deref_mut(), &name, needs_salt).await;
    let out = &mut connection.out;
    let found = match prepared {
        Some(found) => found,
        None => {
            let query = match needs_salt {
                true => descriptions::query(vec![name], true),
                false => Operation::Query(Query::Folder { name }),
            };
            descriptions::unpack(user.ask_watching(query, view, out).await?)?.pop()
        }
    };
    let (folder, salt) = found.ok_or(Refusal::NoSuchFolder)?;
    put_status(out, user, &connection.settings, (&folder, salt), items);
    Ok(Done::Plainly)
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
