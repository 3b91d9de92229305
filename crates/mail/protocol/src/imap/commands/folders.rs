//! CREATE, DELETE, RENAME, SUBSCRIBE, UNSUBSCRIBE and NAMESPACE.

use candor_mail::{Answer, Change, INBOX};

use crate::imap::connection::Connection;
use crate::imap::names::{announce, put_namespace, stored_name};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::syntax::{Create, FolderChange, Name};
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};

const NO_SUCH_USE: Failure = Failure::No("USEATTR", "No folder can have that use");

pub async fn change(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    selected: &mut Option<View>,
    command: FolderChange,
) -> Outcome {
    let out = &connection.out;
    let is_as_shown =
        |name: &str, spelled: &Name| out.namespace().shown(name).as_bytes() == spelled.0;
    let (change, announcement) = match command {
        FolderChange::Create(Create { name, uses }) => {
            let spelled = without_last_separator(name, out);
            let (name, uses) = (stored_name(&spelled, out)?, uses.ok_or(NO_SUCH_USE)?);
            let announced = (!is_as_shown(&name, &spelled)).then(|| (name.clone(), spelled));
            (Change::CreateFolder { name, uses }, announced)
        }
        FolderChange::Delete(spelled) => {
            let name = stored_name(&spelled, out)?;
            let announced = (!is_as_shown(&name, &spelled)).then(|| (name.clone(), spelled));
            (Change::DeleteFolder { name }, announced)
        }
        FolderChange::Rename { from: old, to: new } => {
            let new = without_last_separator(new, out);
            let (from, to) = (stored_name(&old, out)?, stored_name(&new, out)?);
            // INBOX stays, so to the client the other folder is a new one.
            let announced = (to.clone(), if from == INBOX { new } else { old });
            (Change::RenameFolder { from, to }, Some(announced))
        }
        FolderChange::Subscribe(name) => {
            let name = stored_name(&without_last_separator(name, out), out)?;
            (Change::Subscribe { name }, None)
        }
        FolderChange::Unsubscribe(name) => {
            let name = stored_name(&without_last_separator(name, out), out)?;
            (Change::Unsubscribe { name }, None)
        }
    };
    connection.reaches_untold_mail = matches!(change, Change::DeleteFolder { .. });
    let mut attributes = &[][..];
    let answer = user.change(change, selected.as_mut(), connection).await?;
    let new_id = match answer {
        Answer::FolderCreated(id, salt) => Some(user.incarnation.new_folder_object_id(
            &user.account,
            id,
            salt,
        )),
        _ => None,
    };
    if let Answer::FolderDeleted(deleted) = answer {
        attributes = &["\\NonExistent"];
        // Other sessions that have it selected are ended, since they can't expect this.
        if selected.take_if(|view| view.folder() == deleted).is_some() {
            (connection.out).put("* OK [CLOSED] The selected folder has been deleted\r\n");
        }
    }
    if let Some((name, known_as)) = announcement {
        announce(&mut connection.out, attributes, &name, &known_as);
    }
    Ok(new_id.map_or(Done::Plainly, |id| Done::With(format!("MAILBOXID ({id})"))))
}

/// A separator at the end only says that the client means to put folders inside.
fn without_last_separator(mut name: Name, out: &Output) -> Name {
    name.0
        .pop_if(|last| char::from(*last) == out.namespace().separator());
    name
}

pub fn namespace(out: &mut Output) -> Outcome {
    put_namespace(out);
    Ok(Done::Plainly)
}
