//! A run of STATUS.

use candor_mail::{Folder, MAX_DESCRIBED, canonical_name};

use super::Part;
use crate::imap::connection::Connection;
use crate::imap::descriptions;
use crate::imap::names::stored_name;
use crate::imap::syntax::Command;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};

/// The folder and its salt, if there is such a folder. `None` if the command is in no run.
pub async fn status(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    name: &str,
    needs_salt: bool,
) -> Option<Option<(Folder, u64)>> {
    if connection.may_look_ahead() && connection.pipeline.may_begin_run() {
        Box::pin(read_run(connection, user, view, name, needs_salt)).await;
    }
    match connection.pipeline.parts.pop_front()? {
        Part::Status(found) => Some(found),
        _ => unreachable!("a part is left only for a command of its kind"),
    }
}

async fn read_run(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    mut view: Option<&mut View>,
    first: &str,
    mut needs_salts: bool,
) {
    connection.look_ahead().await;
    let later = connection
        .waiting_commands()
        .map_while(|command| match command {
            Command::Status(name, items) => {
                needs_salts |= descriptions::needs_salts(&items);
                stored_name(&name, &connection.out).ok()
            }
            _ => None,
        });
    let names = Vec::from_iter(
        [first.to_owned()]
            .into_iter()
            .chain(later)
            .take(MAX_DESCRIBED),
    );
    if names.len() == 1 {
        return;
    }
    let query = descriptions::query(names.clone(), needs_salts);
    let answer = user.ask_watching(query, view.as_deref_mut(), &mut connection.out);
    let Ok(Ok(folders)) = answer.await.map(descriptions::unpack) else {
        return connection.pipeline.give_up_run(names.len());
    };
    let mut folders = folders.into_iter().peekable();
    let part =
        |name: &String| Part::Status(folders.next_if(|it| it.0.name == canonical_name(name)));
    connection.pipeline.parts = names.iter().map(part).collect();
    connection.pipeline.read_at = view.map(|it| it.watch());
}
