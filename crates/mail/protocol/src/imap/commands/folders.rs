//! CREATE, DELETE, RENAME, SUBSCRIBE, UNSUBSCRIBE and NAMESPACE.

use candor_mail::{Answer, Change, INBOX, SEPARATOR};

use crate::imap::connection::Connection;
use crate::imap::names::{announce, stored_name};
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
    let enabled = connection.out.enabled;
    let stored = |name: &Name| stored_name(name, enabled);
    let mut make = async |change| user.change(change, selected.as_mut(), connection).await;
    match command {
        FolderChange::Create(Create { name, uses }) => {
            let spelled = without_last_separator(name);
            let (name, uses) = (stored(&spelled)?, uses.ok_or(NO_SUCH_USE)?);
            make(Change::CreateFolder {
                name: name.clone(),
                uses,
            })
            .await?;
            if name.as_bytes() != spelled.0 {
                announce(&mut connection.out, &[], &name, &spelled);
            }
        }
        FolderChange::Delete(spelled) => {
            let name = stored(&spelled)?;
            let deleted = match make(Change::DeleteFolder { name: name.clone() }).await? {
                Answer::FolderDeleted(folder) => folder,
                other => return Err(Failure::unexpected(other)),
            };
            // Other sessions that have it selected are ended, since they can't expect this.
            if selected.take_if(|view| view.folder() == deleted).is_some() {
                (connection.out).put("* OK [CLOSED] The selected folder has been deleted\r\n");
            }
            if name.as_bytes() != spelled.0 {
                announce(&mut connection.out, &["\\NonExistent"], &name, &spelled);
            }
        }
        FolderChange::Rename { from: old, to: new } => {
            let new = without_last_separator(new);
            let (from, to) = (stored(&old)?, stored(&new)?);
            // INBOX stays, so to the client the other folder is a new one.
            let known_as = if from == INBOX { new } else { old };
            make(Change::RenameFolder {
                from,
                to: to.clone(),
            })
            .await?;
            announce(&mut connection.out, &[], &to, &known_as);
        }
        FolderChange::Subscribe(name) => {
            let name = stored(&without_last_separator(name))?;
            make(Change::Subscribe { name }).await?;
        }
        FolderChange::Unsubscribe(name) => {
            let name = stored(&without_last_separator(name))?;
            make(Change::Unsubscribe { name }).await?;
        }
    }
    Ok(Done::Plainly)
}

/// A separator at the end only says that the client means to put folders inside.
fn without_last_separator(mut name: Name) -> Name {
    name.0.pop_if(|last| char::from(*last) == SEPARATOR);
    name
}

/// There is only the user's own.
pub fn namespace(out: &mut Output) -> Outcome {
    out.put(format!("* NAMESPACE ((\"\" \"{SEPARATOR}\")) NIL NIL\r\n"));
    Ok(Done::Plainly)
}
