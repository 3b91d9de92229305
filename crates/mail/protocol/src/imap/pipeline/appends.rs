//! A run of APPEND to one folder, of short messages that have all arrived. They share a commit.
//!
//! The messages are read where they lie. Each command then leaves its own to be passed over.

use candor_mail::{Changes, ModSeq, News, Refusal, Uid, UidSet, Watch};

use super::{Part, empty_news, own_news};
use crate::imap::connection::Connection;
use crate::imap::names::stored_name;
use crate::imap::syntax::{self, Announced, Command};
use crate::intake::{Budget, Saved, Series, Target};
use crate::{MailService, Transport};

const MAX_COMMANDS: usize = 32;

/// `None` if the command is in no run, and has saved nothing yet.
pub async fn append(
    connection: &mut Connection<impl Transport>,
    service: &impl MailService,
    budget: &Budget,
    (target, message): (&Target, &Announced),
) -> Option<Result<Saved, Refusal>> {
    if !connection.pipeline.has_next()
        && is_plain(connection, message)
        && connection.pipeline.may_begin_run()
        && let Some(series) = Series::new(budget.clone(), target)
        && let Err(refusal) = save_run(connection, service, series, target, message).await
    {
        return Some(Err(refusal));
    }
    match connection.pipeline.parts.pop_front()? {
        Part::Append(saved) => Some(Ok(*saved)),
        _ => unreachable!("a part is left only for a command of its kind"),
    }
}

/// Whether it comes unasked, and is saved as it comes.
fn is_plain(connection: &Connection<impl Transport>, message: &Announced) -> bool {
    let most_bytes = (connection.settings.max_message_bytes).min(Series::MAX_BYTES as u64);
    let literal = message.literal;
    !message.is_binary && !literal.waits && (1..=most_bytes).contains(&literal.bytes)
}

async fn save_run(
    connection: &mut Connection<impl Transport>,
    service: &impl MailService,
    mut series: Series,
    target: &Target,
    first: &Announced,
) -> Result<(), Refusal> {
    connection.look_ahead_by(Series::MAX_BYTES).await;
    let messages = gather(connection, &target.folder, first);
    let count = messages.len();
    if count < 2 {
        return Ok(());
    }
    for (message, bytes) in messages {
        series
            .add(bytes, message.date_or_now(), message.flags)
            .await;
    }
    match connection.keep_alive(series.save(service, target)).await {
        Ok(saved) => {
            let parts = share_out(saved, target.watch, count as u32).into_iter();
            connection.pipeline.parts = parts.map(|it| Part::Append(it.into())).collect();
            Ok(())
        }
        Err(refusal) => connection.pipeline.give_up_changes(count, refusal),
    }
}

/// The messages of the run. Each is the only one of its command.
fn gather<'a>(
    connection: &'a Connection<impl Transport>,
    folder: &str,
    first: &Announced,
) -> Vec<(Announced, &'a [u8])> {
    let announcement = |line| match syntax::parse(line) {
        Ok(Command::Append(it)) if syntax::awaits_message(line) => {
            let is_for_folder = stored_name(&it.folder, &connection.out).ok()? == folder;
            (is_for_folder && is_plain(connection, &it.first)).then_some(it.first)
        }
        _ => None,
    };
    let (mut waiting, mut next) = (connection.waiting(), Some(first.clone()));
    let messages = std::iter::from_fn(|| {
        let message = next.take()?;
        let bytes = waiting.take_literal(message.literal.bytes as usize)?;
        waiting.take_line().filter(|rest| rest.is_empty())?;
        next = waiting.take_line().and_then(announcement);
        Some((message, bytes))
    });
    messages.take(MAX_COMMANDS).collect()
}

/// Each command tells of its own message, unless there is other news too. Then the first tells all.
fn share_out(saved: Saved, before: Option<Watch>, count: u32) -> Vec<Saved> {
    let uids = UidSet::from_iter(saved.uid.0..saved.uid.0 + count);
    let own = before.and_then(|it| own_news(&saved.news, it, count.into()));
    let own = own.filter(|it| it.added == uids && it.flags.is_empty());
    let share = |(uid, later): (u32, u32)| {
        let news = match own {
            Some(own) if later > 0 => {
                let mut news = empty_news(own, ModSeq(own.watch.known.0.0 - u64::from(later)));
                news.watch.uid_next = Uid(uid + 1);
                let added = UidSet::from([uid]);
                Some(News::Changes(Changes { added, ..news }))
            }
            Some(own) => Some(News::Changes(Changes {
                added: UidSet::from([uid]),
                ..own.clone()
            })),
            None if uid == saved.uid.0 => saved.news.clone(),
            None => None,
        };
        Saved {
            uid_validity: saved.uid_validity,
            uid: Uid(uid),
            news,
        }
    };
    uids.iter().zip((0..count).rev()).map(share).collect()
}
