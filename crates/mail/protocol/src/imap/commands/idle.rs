//! IDLE: tells the selected folder's news as it happens, until the client says DONE.

use std::ops::ControlFlow;
use std::pin::{Pin, pin};
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Operation, Query, Refusal, Reply, Request};
use tokio::time::{Instant, sleep_until, timeout};

use crate::imap::connection::Connection;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::selection::Selection;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::{Lookout, Push, Transport};

const FIRST_RETRY: Duration = Duration::from_millis(250);
const LAST_RETRY: Duration = Duration::from_secs(8);
/// How long DONE waits for a read that is under way, which may have claimed messages as recent.
const LAST_READ_TIMEOUT: Duration = Duration::from_secs(2);
/// Balancers that were set up for Dovecot count on it, and TCP keepalives mean nothing to them.
const STILL_HERE_INTERVAL: Duration = Duration::from_secs(120);

/// News does not put off the deadline, or a client that has vanished might stay for ever.
pub async fn idle(
    connection: &mut Connection<impl Transport>,
    user: &User<impl Push>,
    view: Option<&mut View>,
    deadline: Instant,
) -> Outcome {
    connection.out.put("+ Idling\r\n");
    connection.send().await?;
    let next_line = Instant::now() + STILL_HERE_INTERVAL;
    let mut wait = Wait {
        deadline,
        next_line,
    };
    let line = match view {
        Some(view) => {
            let selection = Selection {
                connection,
                user,
                view,
            };
            push_until_line(selection, &mut wait).await?
        }
        None => match wait
            .for_line_or(connection, Box::pin(end_of_login(user)).as_mut())
            .await?
        {
            ControlFlow::Break(line) => line,
            ControlFlow::Continue(failure) => return Err(failure),
        },
    };
    match line.eq_ignore_ascii_case(b"DONE") {
        true => Ok(Done::Plainly),
        false => Err(Failure::Bad("Expected DONE")),
    }
}

/// With no folder selected, the only news is that the client has been locked out.
async fn end_of_login(user: &User<impl Push>) -> Failure {
    let mut lookout = user.service.lookout(&user.account);
    loop {
        let request = user.request(Operation::Query(Query::Nothing), None);
        match Box::pin(lookout.call(request)).await.map_err(Failure::from) {
            Ok(_) => lookout.stirred().await,
            Err(failure) if failure.ends_session() => return failure,
            Err(_) => tokio::time::sleep(LAST_RETRY).await,
        }
    }
}

struct Wait {
    deadline: Instant,
    next_line: Instant,
}

impl Wait {
    async fn for_line_or<T>(
        &mut self,
        connection: &mut Connection<impl Transport>,
        mut event: Pin<&mut impl Future<Output = T>>,
    ) -> Result<ControlFlow<Bytes, T>, Failure> {
        loop {
            tokio::select! {
                biased;
                line = connection.read_continuation(self.deadline) => return line.map(ControlFlow::Break),
                outcome = &mut event => return Ok(ControlFlow::Continue(outcome)),
                () = sleep_until(self.next_line) => {}
            }
            self.next_line = Instant::now() + STILL_HERE_INTERVAL;
            connection.out.put("* OK Still here\r\n");
            Box::pin(connection.send()).await?;
        }
    }
}

/// What is needed only now and then is boxed, since thousands of sessions wait here.
async fn push_until_line(
    mut selection: Selection<'_, impl Transport, impl Push>,
    wait: &mut Wait,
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
        if let ControlFlow::Break(line) = wait
            .for_line_or(selection.connection, pin!(stirred))
            .await?
        {
            return Ok(line);
        }
        let mut call = Box::pin(lookout.call(request(&selection)));
        let line = match wait
            .for_line_or(selection.connection, call.as_mut())
            .await?
        {
            ControlFlow::Break(line) => line,
            ControlFlow::Continue(next) => {
                reply = next;
                continue;
            }
        };
        if let Ok(Ok(last)) = Box::pin(timeout(LAST_READ_TIMEOUT, call)).await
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
