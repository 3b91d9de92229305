//! From an answer to its reply.

use candor_store::{Epoch, ReadPages};

use crate::account::directory;
use crate::account::mailbox::Mailbox;
use crate::folder::validity;
use crate::job::{Result, Stop};
use crate::{Answer, News, Refusal, Reply, Request};

/// Adds the news. `opened` saves looking the mailbox up again.
pub(crate) fn reply(
    pages: &mut dyn ReadPages,
    request: &Request,
    opened: Option<Mailbox>,
    timeline: Epoch,
    mut answer: Answer,
) -> Result<Reply> {
    validity::update(pages, &request.account, timeline, &mut answer)?;
    let Some(watch) = request.watch else {
        return Ok(Reply::new(answer, None));
    };
    let mailbox = opened.map_or_else(|| Mailbox::open_beside(pages, &request.account, None), Ok);
    let news = match mailbox.and_then(|mailbox| mailbox.changes(pages, watch)) {
        Err(Stop::Refused(Refusal::NoSuchAccount | Refusal::NoSuchFolder)) => News::FolderGone,
        changes => News::Changes(changes?),
    };
    Ok(Reply::new(answer, Some(news)))
}

/// For a change that has been made, which nothing may refuse any more. If a transfer has closed the
/// watched folder, its news must wait.
pub(crate) fn repeat(
    pages: &mut dyn ReadPages,
    request: &Request,
    timeline: Epoch,
    answer: Answer,
) -> Result<Reply> {
    match reply(pages, request, None, timeline, answer.clone()) {
        Err(Stop::Refused(Refusal::Unavailable)) => without_news(pages, request, timeline, answer),
        reply => reply,
    }
}

pub(crate) fn without_news(
    pages: &mut dyn ReadPages,
    request: &Request,
    timeline: Epoch,
    mut answer: Answer,
) -> Result<Reply> {
    // A receipt may outlast its account's listing, without which its UIDVALIDITY is not known.
    if matches!(answer, Answer::Appended { .. } | Answer::Copied { .. })
        && request.incarnation.is_some_and(|it| it.is_of_login())
        && directory::find(pages, &request.account)?.is_none()
    {
        return Err(Refusal::InDoubt.into());
    }
    validity::update(pages, &request.account, timeline, &mut answer)?;
    Ok(Reply::new(answer, None))
}
