//! Keeps a long read's next call in flight, while the session works through the last reply.

use candor_mail::{News, Operation, PIECE_BYTES, Query, Refusal, Reply, Watch};
use tokio::task::JoinHandle;

use super::user::User;
use crate::MailService;

/// It has a task of its own, so that it goes on while the session waits for its client. Dropping it
/// ends the call, and loses nothing: it claims no \Recent.
pub struct ReadAhead {
    task: JoinHandle<Result<Box<Reply>, Refusal>>,
    watch: Option<Watch>,
}

impl ReadAhead {
    /// What its owner must count as held meanwhile.
    pub const HELD_BYTES: usize = PIECE_BYTES;

    /// `None` unless the node and the account have memory to spare.
    pub async fn start(
        user: &User<impl MailService>,
        query: Query,
        watch: Option<Watch>,
    ) -> Option<Self> {
        if !user.reader().may_read_ahead() {
            return None;
        }
        let (user, request) = (
            user.clone(),
            user.peek_request(Operation::Query(query), watch),
        );
        let task = tokio::spawn(async move { user.call(request, 0).await.map(Box::new) });
        // A new task runs only once this one gives way.
        let ahead = Self { task, watch };
        tokio::task::yield_now().await;
        Some(ahead)
    }

    /// `watch` is the session's, as it is now. `None` means that the session must ask again: it has
    /// heard other news meanwhile, or must claim new messages.
    pub async fn reply(mut self, watch: Option<Watch>) -> Option<Result<Box<Reply>, Refusal>> {
        if watch != self.watch {
            return None;
        }
        let reply = (&mut self.task).await.ok()?;
        let has_arrivals = matches!(reply.as_ref().map(|it| &it.news), Ok(Some(News::Changes(it))) if !it.added.is_empty());
        (!has_arrivals || watch.is_none_or(|it| !it.claims_recent)).then_some(reply)
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.task.abort();
    }
}
