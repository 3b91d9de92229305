//! A run of FETCH that change nothing, and ask for the same of each message.

use candor_mail::{Message, Uid, UidSet};

use super::Part;
use crate::imap::rows::{self, Extras};
use crate::imap::selection::Selection;
use crate::imap::syntax::{Command, Fetch};
use crate::{MailService, Transport};

const MAX_COMMANDS: usize = 128;
/// A reply holds the lowest UIDs. So a run that goes downwards is of use only if all of it fits.
const MAX_UNORDERED_DOWNLOADS: usize = 8;
/// A message that several commands name counts for each.
const MAX_MESSAGES: u64 = 1024;

/// The command's messages that exist. `None` if it is in no run.
pub async fn fetch(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Fetch,
    extras_of: fn(&Fetch) -> Extras,
) -> Option<Vec<Message>> {
    if selection.connection.may_look_ahead() && selection.connection.pipeline.may_begin_run() {
        Box::pin(read_run(selection, command, extras_of)).await;
    }
    match selection.connection.pipeline.parts.pop_front()? {
        Part::Fetch(messages) => Some(messages),
        _ => unreachable!("a part is left only for a command of its kind"),
    }
}

async fn read_run(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    first: &Fetch,
    extras_of: fn(&Fetch) -> Extras,
) {
    if selection.view.is_behind() || !selection.user.reader().may_read_ahead() {
        return;
    }
    selection.connection.look_ahead().await;
    let (sets, all) = gather(selection, first, extras_of);
    if sets.len() < 2 {
        return;
    }
    let query = rows::query(selection.view, all, extras_of(first));
    let answer = selection.query(query).await.and_then(rows::unpack);
    let pipeline = &mut selection.connection.pipeline;
    if let (Ok((messages, next)), false) = (answer, selection.view.is_behind()) {
        let is_whole = |uids: &&UidSet| next.is_none_or(|next| uids.max() < Some(next.0));
        let find = |uid| messages.binary_search_by_key(&Uid(uid), |it| it.uid).ok();
        let part = |uids: &UidSet| {
            Part::Fetch(
                uids.iter()
                    .filter_map(find)
                    .map(|at| messages[at].clone())
                    .collect(),
            )
        };
        pipeline.parts = sets.iter().take_while(is_whole).map(part).collect();
        pipeline.read_at = Some(selection.view.watch());
    }
    if !pipeline.has_next() {
        pipeline.give_up_run(sets.len());
    }
}

/// The UIDs of each command of the run, and those of all.
fn gather(
    selection: &Selection<'_, impl Transport, impl MailService>,
    first: &Fetch,
    extras_of: fn(&Fetch) -> Extras,
) -> (Vec<UidSet>, UidSet) {
    let (view, extras) = (&*selection.view, extras_of(first));
    let uids_of = |fetch: &Fetch| {
        let fits = fetch.changed_since.is_none()
            && fetch.target.numbering == first.target.numbering
            && (view.is_read_only || fetch.excerpts.iter().all(|it| !it.marks_seen))
            && extras_of(fetch) == extras;
        fits.then(|| view.resolve_for_good(&fetch.target))?
    };
    let later = selection
        .connection
        .waiting_commands()
        .map(|command| match command {
            Command::Fetch(fetch) => uids_of(&fetch),
            _ => None,
        });
    let (mut sets, mut all, mut messages, mut most) = (Vec::new(), UidSet::new(), 0, MAX_COMMANDS);
    for uids in [uids_of(first)].into_iter().chain(later).map_while(|it| it) {
        messages += uids.len();
        if extras.content_bytes > 0 && !uids.is_empty() && uids.min() < all.max() {
            most = MAX_UNORDERED_DOWNLOADS;
        }
        if messages > MAX_MESSAGES || sets.len() >= most {
            break;
        }
        all |= &uids;
        sets.push(uids);
    }
    (sets, all)
}
