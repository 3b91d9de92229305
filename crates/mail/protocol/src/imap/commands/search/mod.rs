//! SEARCH, SORT and THREAD. `find` picks the messages, `sort` or `thread` arranges them, and
//! `report` tells the client. A `Pace` sees to it that other users don't notice.

mod attached;
mod bounds;
mod envelope;
mod find;
mod gathered;
mod narrow;
mod recipes;
mod report;
mod sort;
mod text;
mod thread;
mod verdict;

use std::pin::pin;

use candor_mail::{ModSeq, Uid, UidSet};
use candor_mime::Charset;

use crate::contained::contain_waiting;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::syntax::{Arrangement, Key, Malformed, Returns, Search};
use crate::imap::view::View;
use crate::{MailService, Transport};
use find::{Depth, find, read_each};
use report::Report;
use text::Strings;

/// It names only the commonest of those that work.
const BAD_CHARSET: Failure = Failure::No(
    "BADCHARSET (UTF-8 US-ASCII ISO-8859-1 ISO-8859-2 ISO-8859-15 WINDOWS-1251 WINDOWS-1252 \
     KOI8-R ISO-2022-JP SHIFT_JIS EUC-JP EUC-KR GB2312 GB18030 BIG5)",
    "Unknown charset",
);

pub async fn search(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Search,
) -> Outcome {
    let result = contain_waiting(pin!(answer(selection, command))).await;
    selection.connection.hold_nothing();
    result.ok_or(Failure::Broken)?.map(|()| Done::Plainly)
}

/// For a search with SAVE, wherever it failed. The commands that the client has sent behind it must
/// not work on an older search's messages. RFC 5182 has NO empty `$` and BAD keep it, so a limit,
/// which no client can foresee, is a NO here.
pub fn fail_to_save(view: &mut View, failure: &mut Failure) {
    if let Failure::Bad(text) = *failure
        && Malformed(text).is_over_a_limit()
    {
        *failure = Failure::No("LIMIT", "The search is too large");
    }
    if !matches!(failure, Failure::Bad(_)) {
        view.saved.clear();
    }
}

/// Nothing is said until all is known, so that a failure can't pass for a shorter result.
async fn answer(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Search,
) -> Result<(), Failure> {
    let (settings, account) = (
        selection.connection.settings.clone(),
        &selection.user.account,
    );
    let mut pace = Pace::new(&settings.searches, account);
    let charset = match &command.charset {
        Some(name) => Charset::named(name).ok_or(BAD_CHARSET)?,
        None => Charset::UTF_8,
    };
    let criteria = &command.criteria;
    let strings = Strings::new(&criteria.strings, charset)?;
    let has_modseq = criteria.key.any_leaf(&|key| matches!(key, Key::Changed(_)));
    if has_modseq {
        selection.connection.out.enabled.condstore = true;
    }
    let found = find(selection, criteria, &strings, &mut pace).await? - selection.view.expunged();

    let uids = match &command.arrangement {
        Arrangement::Plain => {
            drop(pace);
            found.iter().map(Uid).collect()
        }
        Arrangement::Sorted(keys) => sort::sort(selection, found, keys, pace).await?,
        Arrangement::Threaded(threading) => {
            let tokens = thread::thread(selection, found, *threading, pace).await?;
            selection.hold(size_of_val(&tokens[..]));
            return report(selection, command).threads(&tokens).await;
        }
    };
    let is_rev2_search =
        selection.connection.out.enabled.rev2 && command.arrangement == Arrangement::Plain;
    let returns = command.returns.or(is_rev2_search.then_some(Returns::ALL));
    let is_silent = returns.is_some_and(Returns::is_silent);
    let mut modseq = None;
    if has_modseq && !is_silent {
        let pace = Pace::new(&settings.searches, account);
        modseq = highest_modseq(selection, returned(&uids, returns), pace).await?;
    }
    if returns.is_some_and(|returns| returns.save) {
        selection.view.saved = returned(&uids, returns);
    }
    selection.hold(size_of_val(&uids[..]));
    let report = report(selection, command);
    match returns {
        _ if is_silent => Ok(()),
        Some(returns) => report.extended(returns, &uids, modseq).await,
        None => report.classic(&uids, modseq).await,
    }
}

fn report<'a, T, S>(selection: &'a mut Selection<'_, T, S>, command: &'a Search) -> Report<'a, T> {
    Report {
        connection: selection.connection,
        view: selection.view,
        command,
    }
}

/// The messages that the response speaks of.
fn returned(uids: &[Uid], returns: Option<Returns>) -> UidSet {
    match returns {
        Some(returns) if returns.is_of_ends_alone() => {
            let first = uids.first().filter(|_| returns.min);
            let last = uids.last().filter(|_| returns.max);
            first.into_iter().chain(last).map(|uid| uid.0).collect()
        }
        _ => uids.iter().map(|uid| uid.0).collect(),
    }
}

async fn highest_modseq(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    uids: UidSet,
    mut pace: Pace<'_>,
) -> Result<Option<ModSeq>, Failure> {
    let mut highest = None;
    read_each(selection, uids, Depth::Row, &mut pace, |message| {
        highest = highest.max(Some(message.modseq));
        Ok(())
    })
    .await?;
    Ok(highest)
}
