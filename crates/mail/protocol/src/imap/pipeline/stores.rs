//! A run of STORE, each to other messages. They share a commit, and each has its own MODSEQ.

use candor_mail::{Answer, Change, Changes, FlagChange, Message, ModSeq, News};
use candor_mail::{MAX_FLAG_CHANGES, Operation, UidSet, Watch};

use super::{Part, empty_news};
use crate::imap::outcome::Failure;
use crate::imap::rows::{self, Extras};
use crate::imap::selection::Selection;
use crate::imap::syntax::{Command, Store};
use crate::{MailService, Transport};

/// So many can be changed in one transaction.
const MAX_MESSAGES: u64 = 128;

/// What one STORE has done.
pub struct Stored {
    pub uids: UidSet,
    pub modseq: Option<ModSeq>,
    /// The messages that it must report though it left them as they were, if those have been read.
    pub unchanged: Option<Vec<Message>>,
    /// An earlier command of the run may have told of a change that came after this one. The client
    /// would take its own for the later, so even a silent STORE must report its messages.
    pub is_overtaken: bool,
    /// Any change after this MODSEQ may have followed the run.
    end_of_run: ModSeq,
    /// What the view has yet to take in.
    news: Option<News>,
}

/// `None` if the command is in no run, and has changed nothing yet.
pub async fn store(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    command: &Store,
) -> Result<Option<Box<Stored>>, Failure> {
    if selection.connection.may_look_ahead() && selection.connection.pipeline.may_begin_run() {
        Box::pin(change_run(selection, command)).await?;
    }
    let mut stored = match selection.connection.pipeline.parts.pop_front() {
        None => return Ok(None),
        Some(Part::Store(stored)) => stored,
        Some(_) => unreachable!("a part is left only for a command of its kind"),
    };
    let view = &selection.view;
    stored.is_overtaken = view.is_behind() || view.watch().known.0 > stored.end_of_run;
    if stored.is_overtaken {
        stored.unchanged = None;
    }
    match stored.news.take() {
        // An earlier command of the run had to ask again, and has heard all of this and more.
        Some(News::Changes(it)) if it.watch.known < selection.view.watch().known => {
            stored.unchanged = None
        }
        Some(news) => selection.view.absorb(news, &mut selection.connection.out),
        None => {}
    }
    Ok(Some(stored))
}

async fn change_run(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    first: &Store,
) -> Result<(), Failure> {
    selection.connection.look_ahead().await;
    let (changes, mut owed) = gather(selection, first);
    if changes.len() < 2 || selection.view.is_behind() {
        return Ok(());
    }
    let sets = Vec::from_iter(changes.iter().map(|it| it.uids.clone()));
    let (folder, known) = (selection.view.folder(), selection.view.watch().known.0);
    let change = match selection.checks_stores() {
        true => Change::StoreKnown {
            folder,
            changes,
            known,
        },
        false => Change::StoreEach { folder, changes },
    };
    let sending = (selection.user).send_change(change, Some(selection.view), selection.connection);
    let reply = match sending.await {
        Ok(reply) => reply,
        Err(refusal) => {
            let pipeline = &mut selection.connection.pipeline;
            return Ok(pipeline.give_up_changes(sets.len(), refusal)?);
        }
    };
    if reply.answer == Answer::Done {
        // The first command goes alone, and asks for the client, which may have left before this news.
        (selection.view).absorb_or_miss(reply.news, &mut selection.connection.out);
        selection.connection.reaches_untold_mail = true;
        return Ok(());
    }
    if reply.news.is_none() {
        (selection.view).absorb_or_miss(None, &mut selection.connection.out);
    }
    let Answer::Stored {
        modseq: last,
        conflicts: idle,
    } = reply.answer
    else {
        return Err(Failure::unexpected(reply.answer));
    };
    let last = last.unwrap_or(known);
    let mut parts = number(sets, last, &idle);
    let changed = parts.iter().filter(|it| it.modseq.is_some()).count() as u64;
    match reply.news {
        Some(News::Changes(news))
            if news.complete && news.watch.known.0 == last && last.0 == known.0 + changed =>
        {
            share_out(&news, known, &mut parts);
            owed -= UidSet::from_iter(news.flags.iter().map(|it| it.0.0));
            if let Some(messages) = read_unchanged(selection, owed, news.watch).await {
                for part in &mut parts {
                    let own = messages.iter().filter(|it| part.uids.contains(it.uid.0));
                    part.unchanged = Some(own.cloned().collect());
                }
            }
        }
        // Another session's change may hide behind any of ours. So the first command tells all in full.
        news => parts[0].news = news,
    }
    selection.connection.pipeline.parts =
        parts.into_iter().map(|it| Part::Store(it.into())).collect();
    Ok(())
}

/// The change of each command of the run, and the UIDs of those that are not silent.
fn gather(
    selection: &Selection<'_, impl Transport, impl MailService>,
    first: &Store,
) -> (Vec<FlagChange>, UidSet) {
    let later = selection
        .connection
        .waiting_commands()
        .map_while(|command| match command {
            Command::Store(store) if store.target.numbering == first.target.numbering => {
                Some(store)
            }
            _ => None,
        });
    let (mut changes, mut all, mut owed) = (Vec::new(), UidSet::new(), UidSet::new());
    for store in [first.clone()]
        .into_iter()
        .chain(later)
        .take(MAX_FLAG_CHANGES)
    {
        // The news shows only a message's last change.
        let fits = |uids: &UidSet| {
            store.unchanged_since.is_none()
                && uids.is_disjoint(&all)
                && uids.len() + all.len() <= MAX_MESSAGES
        };
        let Some(uids) = selection.view.resolve_for_good(&store.target).filter(fits) else {
            break;
        };
        all |= &uids;
        if !store.silent {
            owed |= &uids;
        }
        let Store { edit, flags, .. } = store;
        changes.push(FlagChange { uids, edit, flags });
    }
    (changes, owed)
}

/// Gives each command its MODSEQ, but for those in the places `idle`.
fn number(sets: Vec<UidSet>, last: ModSeq, idle: &UidSet) -> Vec<Stored> {
    let mut modseq = last.0 + idle.len() - sets.len() as u64;
    let part = |(uids, place)| Stored {
        uids,
        modseq: (!idle.contains(place)).then(|| {
            modseq += 1;
            ModSeq(modseq)
        }),
        unchanged: None,
        is_overtaken: false,
        end_of_run: last,
        news: None,
    };
    sets.into_iter().zip(0..).map(part).collect()
}

/// For news of nothing but the run's own changes, which came after `known`.
fn share_out(news: &Changes, mut known: ModSeq, parts: &mut [Stored]) {
    for part in parts {
        known = part.modseq.unwrap_or(known);
        let own = news.flags.iter().filter(|it| Some(it.1) == part.modseq);
        part.news = Some(News::Changes(Changes {
            flags: own.cloned().collect(),
            ..empty_news(news, known)
        }));
    }
}

/// `None` unless all could be read as they were at `watch`.
async fn read_unchanged(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    uids: UidSet,
    watch: Watch,
) -> Option<Vec<Message>> {
    if uids.is_empty() {
        return Some(Vec::new());
    }
    let (user, query) = (
        selection.user,
        rows::query(selection.view, uids, Extras::default()),
    );
    let reply = user
        .call(user.peek_request(Operation::Query(query), Some(watch)), 0)
        .await
        .ok()?;
    let is_quiet = matches!(reply.news, Some(News::Changes(it)) if it.watch.known == watch.known);
    let (messages, next) = rows::unpack(reply.answer).ok()?;
    (is_quiet && next.is_none()).then_some(messages)
}
