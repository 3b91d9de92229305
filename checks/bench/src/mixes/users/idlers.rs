//! Sessions that only idle, while other sessions change their inboxes.

use std::convert::Infallible;

use anyhow::Context;
use tokio::sync::watch;

use super::Users;
use crate::load::UserId;
use crate::mixes::connections::Pause;

const MAX_RECONNECT_PAUSE_MS: u64 = 10_000;

impl Users {
    /// Publishes how many messages the session has been told of, and connects again whenever it breaks.
    pub async fn idle(
        &self,
        user: UserId,
        told: watch::Sender<Option<u32>>,
    ) -> anyhow::Result<Infallible> {
        let user = &self.all[user.0];
        loop {
            let asked = user.mailbox.lock().now();
            let until_wrong = async {
                let mut session = self.doors.session(user.door, &user.address).await?;
                session.idle().await?;
                loop {
                    if let Err(wrong) = user.mailbox.lock().check_count(asked, session.exists()) {
                        return Ok(wrong);
                    }
                    told.send_replace(Some(session.exists()));
                    session.hear().await?;
                }
            };
            match until_wrong.await {
                Ok(wrong) => return Err(wrong).context(format!("an idler of {}", user.address)),
                Err(broken) => self.doors.pause_after(broken, &mut Pause::default()).await,
            }
            told.send_replace(None);
            // Mail apps do not all come back in the same moment.
            let pause_ms = getrandom::u64()? % MAX_RECONNECT_PAUSE_MS;
            tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        }
    }

    /// After [`Self::audit`].
    pub fn message_count(&self, user: UserId) -> u32 {
        self.all[user.0].mailbox.lock().count()
    }
}
