//! IDLE: tells the selected folder's news as it happens, until the client says DONE.

use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Operation, Query, Refusal, Reply, Request};
use tokio::time::{Instant, timeout};

use crate::imap::connection::Connection;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::selection::Selection;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{Lookout, Push, Transport};

const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_secs(8);
/// How long DONE waits for a read that is under way, which may have claimed messages as recent.
const LAST_READ_PATIENCE: Duration = Duration::from_secs(2);

/// News does not put off the deadline, or a client that has vanished might stay for ever.
pub async fn idle(
    connection: &mut Connection<impl Transport>,
    user: &User<impl Push>,
    view: Option<&mut View>,
    deadline: Instant,
) -> Outcome {
    connection.out.put("+ Idling\r\n");
    connection.send().await?;
    let line = match view {
        Some(view) => {
            let selection = Selection {
                connection,
                user,
                view,
            };
            push_until_line(selection, deadline).await?
        }
        None => connection.read_continuation(deadline).await?,
    };
    match line.eq_ignore_ascii_case(b"DONE") {
        true => Ok(Done::Plainly),
        false => Err(Failure::Bad("Expected DONE")),
    }
}

/// What is needed only now and then is boxed, since thousands of sessions wait here.
async fn push_until_line(
    mut selection: Selection<'_, impl Transport, impl Push>,
    deadline: Instant,
) -> Result<Bytes, Failure> {
    let mut lookout = selection.user.service.lookout(&selection.user.account);
    // Not cut short by DONE, so that even the briefest IDLE tells all that a NOOP would.
    let mut reply = Box::pin(lookout.call(request(&selection))).await;
    let mut retry: Option<Duration> = None;
    loop {
        retry = match Box::pin(tell(&mut selection, reply)).await {
            Ok(()) => None,
            Err(failure) if failure.ends_session() => return Err(failure),
            Err(_) => Some(retry.map_or(FIRST_RETRY, |last| (last * 2).min(LAST_RETRY))),
        };
        selection.connection.send().await?;
        let is_behind = selection.view.is_behind();
        let stirred = async {
            match retry {
                None if is_behind => {}
                Some(pause) => _ = Box::pin(timeout(pause, lookout.stirred())).await,
                None => lookout.stirred().await,
            }
        };
        tokio::select! {
            biased;
            line = selection.connection.read_continuation(deadline) => return line,
            () = stirred => {}
        }
        let mut call = Box::pin(lookout.call(request(&selection)));
        let line = tokio::select! {
            biased;
            line = selection.connection.read_continuation(deadline) => line?,
            next = &mut call => {
                reply = next;
                continue;
            }
        };
        if let Ok(Ok(last)) = Box::pin(timeout(LAST_READ_PATIENCE, call)).await
            && let Some(news) = last.news
        {
            selection.view.absorb(news, &mut selection.connection.out);
        }
        return Ok(line);
    }
}

fn request(selection: &Selection<'_, impl Transport, impl Push>) -> Request {
    let query = Operation::Query(Query::Nothing);
    selection.user.request(query, Some(selection.view))
}

/// One reply's worth of news.
async fn tell(
    selection: &mut Selection<'_, impl Transport, impl Push>,
    reply: Result<Reply, Refusal>,
) -> Result<(), Failure> {
    if let Some(news) = reply?.news {
        selection.view.absorb(news, &mut selection.connection.out);
    }
    if selection.view.is_folder_gone() {
        return Err(Failure::FOLDER_GONE);
    }
    // No tagged response follows, so the client may resume from any MODSEQ that it has seen. None
    // may take it past an expunge.
    selection.tell_expunges().await?;
    selection.tell_flag_changes().await
}
