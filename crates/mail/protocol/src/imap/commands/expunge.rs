//! EXPUNGE and CLOSE.

use candor_mail::{Answer, Change, Refusal, UidSet, Watch};

use crate::imap::connection::Connection;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::selection::Selection;
use crate::imap::syntax::Target;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{MailService, Transport};

/// The EXPUNGE responses come from the news, like those for any other session's expunges.
pub async fn expunge(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    target: Option<Target>,
) -> Outcome {
    if selection.view.is_read_only {
        return Err(Failure::READ_ONLY);
    }
    // Before any news that it takes to understand the set.
    let known = selection.view.watch();
    let uids = match target {
        Some(target) => Some(selection.uids_to_change(&target).await?),
        None => None,
    };
    let [checked, unchecked] = changes(known, uids);
    let view = Some(&mut *selection.view);
    match Box::pin((selection.user).destroy(checked, unchecked, view, selection.connection)).await {
        Ok(answer) => {
            if matches!(answer, Answer::Expunged(uids) if !uids.is_empty()) {
                selection.connection.count_own_change();
            }
            Ok(Done::Plainly)
        }
        Err(Refusal::NoSuchFolder) => Err(Failure::FOLDER_GONE),
        Err(refusal) => Err(refusal.into()),
    }
}

/// For [`User::destroy`].
fn changes(watch: Watch, uids: Option<UidSet>) -> [Change; 2] {
    let (folder, known) = (watch.folder, watch.known.0);
    let checked = Change::ExpungeKnown {
        folder,
        uids: uids.clone(),
        known,
    };
    [checked, Change::Expunge { folder, uids }]
}

/// If this fails, the folder stays selected, so that the client can try again.
pub async fn close(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    selected: &mut Option<View>,
) -> Outcome {
    if let Some(view) = selected.as_ref().filter(|view| !view.is_read_only) {
        let [checked, unchecked] = changes(view.watch(), None);
        match Box::pin(user.destroy(checked, unchecked, None, connection)).await {
            Ok(_) | Err(Refusal::NoSuchFolder) => {}
            Err(refusal) => return Err(refusal.into()),
        }
    }
    *selected = None;
    Ok(Done::Plainly)
}
