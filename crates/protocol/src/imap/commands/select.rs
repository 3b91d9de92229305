//! SELECT and EXAMINE.

use candor_mail::{Answer, Operation, Query};

use super::stored_name;
use crate::MailService;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::syntax::Name;
use crate::imap::user::User;
use crate::imap::view::View;

pub async fn select(
    out: &mut Output,
    user: &User<impl MailService>,
    selected: &mut Option<View>,
    name: Name,
    is_read_only: bool,
) -> Outcome {
    // Even if the new folder can't be opened.
    if selected.take().is_some() {
        out.put("* OK [CLOSED] The previous folder is closed\r\n");
    }
    let name = stored_name(&name)?;
    let opened = match user.ask(Operation::Query(Query::Open { name })).await? {
        Answer::Opened(opened) => opened,
        other => return Err(Failure::unexpected(other)),
    };
    let view = View::new(opened.uids, opened.keywords, opened.watch, is_read_only);
    view.tell_flag_names(out);
    out.put("* ").number(view.count()).put(" EXISTS\r\n");
    out.put("* 0 RECENT\r\n");
    let mut put_code = |name: &str, value: u32, text: &str| {
        out.put("* OK [").put(name).put(" ").number(value);
        out.put("] ").put(text).put("\r\n");
    };
    if let Some(uid) = opened.first_unseen {
        put_code("UNSEEN", view.sequence_number(uid), "First unseen");
    }
    put_code("UIDVALIDITY", opened.folder.uid_validity.0, "UIDs valid");
    put_code("UIDNEXT", opened.folder.uid_next.0, "Next UID");
    *selected = Some(view);
    Ok(Done::With(match is_read_only {
        true => "READ-ONLY".to_owned(),
        false => "READ-WRITE".to_owned(),
    }))
}
