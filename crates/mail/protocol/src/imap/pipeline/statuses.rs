//! A run of STATUS.

use candor_mail::{Answer, Folder, MAX_DESCRIBED, Operation, Query, Refusal, canonical_name};

use super::Part;
use crate::imap::connection::Connection;
use crate::imap::names::stored_name;
use crate::imap::syntax::Command;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};

/// `None` if the command is in no run.
pub async fn status(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    name: &str,
) -> Option<Result<Folder, Refusal>> {
    if connection.may_look_ahead() && connection.pipeline.may_begin_run() {
        Box::pin(read_run(connection, user, view, name)).await;
    }
    match connection.pipeline.parts.pop_front()? {
        Part::Status(folder) => Some(folder.ok_or(Refusal::NoSuchFolder)),
        _ => unreachable!("a part is left only for a command of its kind"),
    }
}

async fn read_run(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    mut view: Option<&mut View>,
    first: &str,
) {
    connection.look_ahead().await;
    let later = connection
        .waiting_commands()
        .map_while(|command| match command {
            Command::Status(name, _) => stored_name(&name, &connection.out).ok(),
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
    let query = Operation::Query(Query::Folders {
        names: names.clone(),
    });
    let answer = user.ask_watching(query, view.as_deref_mut(), &mut connection.out);
    let Ok(Answer::Folders(folders)) = answer.await else {
        return connection.pipeline.give_up_run(names.len());
    };
    let mut folders = folders.into_iter().peekable();
    let part = |name: &String| Part::Status(folders.next_if(|it| it.name == canonical_name(name)));
    connection.pipeline.parts = names.iter().map(part).collect();
    connection.pipeline.read_at = view.map(|it| it.watch());
}
