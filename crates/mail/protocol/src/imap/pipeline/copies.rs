//! A run of UID COPY, or of UID MOVE, of rising UIDs to one other folder. They share a commit.
//!
//! Sequence numbers make no run, since the news that a command tells may change their meaning.

use candor_mail::{Answer, Change, Changes, Expunged, ModSeq, News, Uid, UidSet, Watch};

use super::{Part, empty_news, own_news};
use crate::imap::names::stored_name;
use crate::imap::outcome::Failure;
use crate::imap::selection::Selection;
use crate::imap::syntax::{Command, Target};
use crate::{MailService, Transport};

/// So many usually fit in one transaction, even if each has a page of its own.
const MAX_COMMANDS: usize = 32;
const MAX_MESSAGES: u64 = 128;

/// `None` if the command is in no run, and has changed nothing yet.
pub async fn copy(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    target: &Target,
    to: &str,
    remove: bool,
) -> Result<Option<Answer>, Failure> {
    if selection.connection.may_look_ahead() && selection.connection.pipeline.may_begin_run() {
        Box::pin(change_run(selection, target, to, remove)).await?;
    }
    let (answer, news) = match selection.connection.pipeline.parts.pop_front() {
        None => return Ok(None),
        Some(Part::Copy(part)) => *part,
        Some(_) => unreachable!("a part is left only for a command of its kind"),
    };
    // The last command has the reply's own news.
    if news.is_some() || !selection.connection.pipeline.has_next() {
        (selection.view).absorb_or_miss(news, &mut selection.connection.out);
    }
    Ok(Some(answer))
}

async fn change_run(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    first: &Target,
    to: &str,
    remove: bool,
) -> Result<(), Failure> {
    selection.connection.look_ahead().await;
    let sets = gather(selection, first, to, remove);
    if sets.len() < 2 || selection.view.is_behind() {
        return Ok(());
    }
    let before = selection.view.watch();
    let change = Change::CopyEach {
        folder: before.folder,
        sets: sets.clone(),
        to: to.to_owned(),
        remove,
    };
    let sending = (selection.user).send_change(change, Some(selection.view), selection.connection);
    let (result, pipeline) = (sending.await, &mut selection.connection.pipeline);
    let reply = match result {
        Ok(reply) => reply,
        Err(refusal) => return Ok(pipeline.give_up_changes(sets.len(), refusal)?),
    };
    let Answer::Copied {
        uid_validity,
        source,
        first: mut next,
    } = reply.answer
    else {
        return Err(Failure::unexpected(reply.answer));
    };
    let sources = Vec::from_iter(sets.into_iter().map(|uids| uids & &source));
    let news = share_out(reply.news, before, &sources, remove);
    for (source, news) in sources.into_iter().zip(news) {
        let first = next;
        next = Uid(first.0.saturating_add(source.len() as u32));
        let answer = Answer::Copied {
            uid_validity,
            source,
            first,
        };
        pipeline.parts.push_back(Part::Copy((answer, news).into()));
    }
    Ok(())
}

/// The UIDs of each command of the run.
fn gather(
    selection: &Selection<'_, impl Transport, impl MailService>,
    first: &Target,
    to: &str,
    remove: bool,
) -> Vec<UidSet> {
    let connection = &*selection.connection;
    let later = (connection.waiting_commands()).map_while(|command| match (command, remove) {
        (Command::Copy(target, name), false) | (Command::Move(target, name), true) => {
            (stored_name(&name, &connection.out).ok()? == to).then_some(target)
        }
        _ => None,
    });
    let (mut sets, mut highest, mut messages) = (Vec::new(), None, 0);
    for target in [first.clone()].into_iter().chain(later).take(MAX_COMMANDS) {
        let fits = |uids: &UidSet| {
            !target.is_by_sequence()
                && (uids.is_empty() || uids.min() > highest)
                && messages + uids.len() <= MAX_MESSAGES
        };
        let Some(uids) = selection.view.resolve_for_good(&target).filter(fits) else {
            break;
        };
        (highest, messages) = (highest.max(uids.max()), messages + uids.len());
        sets.push(uids);
    }
    sets
}

/// Each move tells of its own expunges, which must follow its COPYUID. The last command tells the rest.
fn share_out(
    news: Option<News>,
    before: Watch,
    sources: &[UidSet],
    remove: bool,
) -> Vec<Option<News>> {
    let moves = sources.iter().filter(|it| !it.is_empty()).count() as u64;
    let (own, mut known) = (own_news(&news, before, moves), before.known.0);
    let mut of_move = |source: &UidSet| {
        known = ModSeq(known.0 + u64::from(!source.is_empty()));
        News::Changes(Changes {
            added: UidSet::new(),
            first_recent: before.uid_next,
            expunged: Expunged::These(source.clone()),
            flags: Vec::new(),
            complete: true,
            // No MODSEQ may be told that lies beyond another session's untold change.
            watch: own.map_or(before, |own| empty_news(own, known).watch),
        })
    };
    let earlier = sources[..sources.len() - 1].iter();
    let mut shares = Vec::from_iter(earlier.map(|it| remove.then(|| of_move(it))));
    shares.push(news);
    shares
}
