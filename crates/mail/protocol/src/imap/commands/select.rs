//! SELECT and EXAMINE.

use candor_mail::{Answer, Operation, Query};

use super::resync;
use crate::imap::connection::Connection;
use crate::imap::names::{announce, stored_name};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::recent::Recent;
use crate::imap::selection::Selection;
use crate::imap::syntax::Select;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};

/// SELECT does this even if the new folder can't be opened.
pub fn close(selected: &mut Option<View>, out: &mut Output) {
    if selected.take().is_some() {
        out.put("* OK [CLOSED] The previous folder is closed\r\n");
    }
}

pub async fn select(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    selected: &mut Option<View>,
    command: Select,
) -> Outcome {
    let out = &mut connection.out;
    if command.cache.is_some() && !out.enabled.qresync {
        return Err(resync::NOT_ENABLED);
    }
    out.enabled.condstore |= command.enables_condstore;
    close(selected, out);
    let name = stored_name(&command.name, out)?;
    let claims_recent = !(command.is_read_only || out.enabled.rev2);
    let recent = match claims_recent {
        true => Recent::claiming(connection.settings.grants.clone(), user.account.key()),
        false => Recent::default(),
    };
    let query = Query::OpenWithSalt {
        name,
        claims_recent,
    };
    let (mut opened, salt) = match user.ask(Operation::Query(query)).await? {
        Answer::OpenedWithSalt(opened, salt) => (opened, salt),
        other => return Err(Failure::unexpected(other)),
    };
    let mut view = View::new(&mut opened, command.is_read_only, recent, out.enabled);
    let folder = &opened.folder;
    view.tell_flag_names(out);
    view.tell_count(out);
    if out.enabled.rev2 {
        announce(out, &[], &folder.name, &command.name);
    } else if let Some(uid) = opened.first_unseen {
        out.code("UNSEEN", view.sequence_number(uid), "First unseen");
    }
    out.code("UIDVALIDITY", folder.uid_validity.0, "UIDs valid");
    out.code("UIDNEXT", folder.uid_next.0, "Next UID");
    out.put("* OK [")
        .put(user.mailbox_id(folder, salt))
        .put("] Id\r\n");
    if let Some(cache) = command.cache
        && cache.uid_validity == folder.uid_validity
        && cache.modseq != folder.highest_modseq
    {
        let selection = &mut Selection {
            connection,
            user,
            view: &mut view,
        };
        Box::pin(resync::update(selection, &cache, opened.last_expunge)).await?;
    }
    // Last, so that a client that is cut off can't have it without the changes up to it.
    connection.out.highest_modseq(folder.highest_modseq);
    connection.selected_name = folder.name.as_str().into();
    view.is_opening = false;
    *selected = Some(view);
    Ok(Done::With(match command.is_read_only {
        true => "READ-ONLY".to_owned(),
        false => "READ-WRITE".to_owned(),
    }))
}
