//! LIST, LSUB, CREATE and STATUS.

use std::collections::HashSet;

use candor_mail::{Answer, Change, INBOX, Operation, Query, SEPARATOR};

use super::stored_name;
use crate::MailService;
use crate::imap::connection::{Connection, Stream};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::pattern::Pattern;
use crate::imap::syntax::{List, Name, StatusItem, utf7};
use crate::imap::user::User;
use crate::imap::view::View;

/// For LSUB, every folder counts as subscribed.
pub async fn list(
    connection: &mut Connection<impl Stream>,
    user: &User<impl MailService>,
    mut view: Option<&mut View>,
    command: List,
) -> Outcome {
    let (Name(reference), Name(pattern)) = (command.reference, command.pattern);
    let verb = if command.is_lsub { "LSUB" } else { "LIST" };
    if pattern.is_empty() {
        put_entry(&mut connection.out, verb, "\\Noselect", "");
        return Ok(Done::Plainly);
    }
    let pattern = stored_name(&Name([reference, pattern].concat()))?;
    let has_inbox = Pattern::new(&pattern.to_ascii_uppercase()).matches(INBOX);
    let pattern = Pattern::new(&pattern);
    // A folder's children need not follow it directly, so its line must wait for the end.
    let (mut matches, mut parents, mut after) = (Vec::new(), HashSet::new(), None);
    loop {
        let query = Operation::Query(Query::Folders { after });
        let answer = user.ask_watching(query, view.take(), &mut connection.out);
        let folders = match answer.await? {
            Answer::Folders(folders) => folders,
            other => return Err(Failure::unexpected(other)),
        };
        let Some(last) = folders.last() else { break };
        after = Some(last.name.clone());
        for name in folders.into_iter().map(|folder| folder.name) {
            if let Some((parent, _)) = name.rsplit_once(SEPARATOR) {
                parents.insert(parent.to_owned());
            }
            if pattern.matches(&name) || has_inbox && name == INBOX {
                matches.push(name);
            }
        }
    }
    for name in matches {
        let attribute = match parents.contains(&name) {
            true => "\\HasChildren",
            false => "\\HasNoChildren",
        };
        connection.make_room().await?;
        put_entry(&mut connection.out, verb, attribute, &name);
    }
    Ok(Done::Plainly)
}

fn put_entry(out: &mut Output, verb: &str, attribute: &str, name: &str) {
    out.put(format!("* {verb} ({attribute}) \"{SEPARATOR}\" "));
    put_name(out, utf7::encode(name).as_bytes());
    out.put("\r\n");
}

fn put_name(out: &mut Output, name: &[u8]) {
    // Some clients would take a bare NIL for the absence of a name.
    match name.eq_ignore_ascii_case(b"NIL") {
        true => out.string(name),
        false => out.atom_or_string(name),
    };
}

pub async fn create(
    out: &mut Output,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    name: Name,
) -> Outcome {
    let mut name = stored_name(&name)?;
    // A separator at the end only says that the client means to put folders inside.
    if name.ends_with(SEPARATOR) {
        name.pop();
    }
    let change = Operation::Change(Change::CreateFolder { name });
    user.ask_watching(change, view, out).await?;
    Ok(Done::Plainly)
}

pub async fn status(
    out: &mut Output,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    name: Name,
    items: &[StatusItem],
) -> Outcome {
    let name = stored_name(&name)?;
    let query = Operation::Query(Query::Folder { name });
    let folder = match user.ask_watching(query, view, out).await? {
        Answer::Folder(folder) => folder,
        other => return Err(Failure::unexpected(other)),
    };
    put_name(out.put("* STATUS "), utf7::encode(&folder.name).as_bytes());
    let mut gap = " (";
    for item in items {
        let (label, value) = match item {
            StatusItem::Messages => ("MESSAGES ", folder.messages),
            StatusItem::Recent => ("RECENT ", folder.recent),
            StatusItem::UidNext => ("UIDNEXT ", folder.uid_next.0),
            StatusItem::UidValidity => ("UIDVALIDITY ", folder.uid_validity.0),
            StatusItem::Unseen => ("UNSEEN ", folder.unseen),
        };
        out.put(gap).put(label).number(value);
        gap = " ";
    }
    out.put(")\r\n");
    Ok(Done::Plainly)
}
