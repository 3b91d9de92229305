//! Preparing an inbox for a run, and reading it back at the end.

use anyhow::Context;
use tokio::time::timeout;

use super::{Items, Knowing, RETRY_TIMEOUT, Users, fetch};
use crate::load::UserId;
use crate::mixes::connections::Pause;

const AUDITED_AT_ONCE: usize = 50;

impl Users {
    /// It follows the first deliveries. After a cold start, a new inbox does not begin at 1.
    pub async fn learn_first_uid(&self, user: UserId) -> anyhow::Result<()> {
        let (user, command) = (&self.all[user.0], ["FETCH 1 (UID)".into()]);
        let asking = self.converse(user, Knowing::Everything, &command);
        let (_, responses) = timeout(RETRY_TIMEOUT, asking).await??;
        user.sessions.close_idle();
        let (first, _) = responses.iter().find_map(fetch::read).context("no UID")?;
        user.mailbox.lock().start_at(first);
        Ok(())
    }

    /// Copies all of a quiet inbox into itself. It follows [`Self::connect`].
    pub async fn double_inbox(&self, user: UserId) -> anyhow::Result<()> {
        let (user, mut pause) = (&self.all[user.0], Pause::default());
        let mut session = user.sessions.take().context("no session")?;
        let copying = async {
            loop {
                match session.imap.exchange("COPY 1:* INBOX").await {
                    // A `COPY` that is refused has copied nothing. The next count checks that.
                    Err(error) if error.to_string().contains("NO [UNAVAILABLE]") => {
                        self.doors.pause_after(error, &mut pause).await;
                    }
                    outcome => return outcome,
                }
            }
        };
        timeout(RETRY_TIMEOUT, copying).await??;
        user.sessions.keep(session);
        user.mailbox.lock().double();
        (self.converse(user, Knowing::Everything, &[]).await).map(drop)
    }

    /// Once all is quiet: reads every byte and flag of the inbox, on a new connection.
    pub async fn audit(&self, user: UserId) -> anyhow::Result<()> {
        self.audit_with(user, Items::Everything).await
    }

    /// The same, but it only lists the messages that [`Self::double_inbox`] made.
    pub async fn audit_deliveries(&self, user: UserId) -> anyhow::Result<()> {
        self.audit_with(user, Items::Summary).await
    }

    async fn audit_with(&self, user: UserId, of_copies: Items) -> anyhow::Result<()> {
        let user = &self.all[user.0];
        user.sessions.close_idle();
        let work = async {
            // Nobody knows whether an expunge that timed out has happened.
            let unfinished = user.mailbox.lock().unfinished_expunges();
            for uid in unfinished {
                timeout(RETRY_TIMEOUT, self.expunge(user, uid)).await??;
            }
            timeout(RETRY_TIMEOUT, self.converse(user, Knowing::Everything, &[])).await??;
            let session = user.sessions.take().context("no session")?;
            let uids = user.mailbox.lock().begin_audit(session.imap.exists())?;
            user.sessions.keep(session);
            let (copies, delivered): (Vec<_>, _) =
                (uids.into_iter()).partition(|&uid| user.mailbox.lock().is_copy(uid));
            for (items, uids) in [(Items::Everything, delivered), (of_copies, copies)] {
                for some in uids.chunks(AUDITED_AT_ONCE) {
                    timeout(RETRY_TIMEOUT, self.fetch(user, items, some)).await??;
                }
            }
            user.sessions.close_idle();
            user.mailbox.lock().end_audit()
        };
        work.await
            .with_context(|| format!("the audit of {}", user.address))
    }
}
