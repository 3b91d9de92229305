//! Sends the redirects that wait in the databases that are active on this node. Each database has a
//! task of its own while any are due, so one that cannot answer holds up no other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_mail::{Answer, DueRedirect, Operation, Query};
use candor_protocol::filter::{Retries, Settings};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::HostService;

/// While new redirects keep coming, a database is asked for them this often at most.
const MIN_PAUSE: Duration = Duration::from_millis(50);
/// A database that leaves a question unanswered for longer loses the places of its waiting tries.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// One database's part in the sending.
struct Sender {
    service: HostService,
    retries: Arc<Retries<HostService>>,
    database: DatabaseId,
    /// Since when it has been asked what is due, without an answer.
    unanswered_since: Mutex<Option<Instant>>,
}

pub async fn send_due_redirects(service: HostService, settings: Settings) {
    let retries = Retries::new(service.clone(), settings);
    let mut senders = BTreeMap::<DatabaseId, (Arc<Sender>, Option<JoinHandle<()>>)>::new();
    loop {
        for database in service.host.copies().await_due_redirects().await {
            let (sender, task) = senders.entry(database).or_insert_with(|| {
                let sender = Sender {
                    service: service.clone(),
                    retries: retries.clone(),
                    database,
                    unanswered_since: Mutex::default(),
                };
                (Arc::new(sender), None)
            });
            if task.as_ref().is_none_or(JoinHandle::is_finished) {
                *task = Some(tokio::spawn(sender.clone().send_while_more_come()));
            }
        }
    }
}

impl Sender {
    async fn send_while_more_come(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            if self.begin_due_tries().await.is_none_or(|begun| begun == 0) {
                return;
            }
            tokio::time::sleep(began.elapsed().clamp(MIN_PAUSE, 10 * MIN_PAUSE)).await;
        }
    }

    /// Returns how many are new, or `None` if the database cannot be asked here.
    async fn begin_due_tries(self: &Arc<Self>) -> Option<usize> {
        let host = &self.service.host;
        let (now, mut after, mut begun) = (host.node().agreed_unix_seconds()?, None, 0);
        loop {
            let due = self.list(now, after).await?;
            after = due.last().cloned();
            if after.is_none() {
                return Some(begun);
            }
            // What an intruder may have queued stays due. It goes to INBOX if `confirm-accounts` suspends the account.
            host.calls().require_open(self.database).await.ok()?;
            for redirect in due {
                let sender = self.clone();
                let is_new = self.retries.begin(redirect, move || sender.can_send());
                begun += usize::from(is_new.await);
            }
        }
    }

    async fn list(
        &self,
        unix_seconds: u64,
        after: Option<DueRedirect>,
    ) -> Option<Vec<DueRedirect>> {
        let host = &self.service.host;
        if !host.copies().is_serving(self.database) {
            return None;
        }
        let query = Operation::Query(Query::DueRedirects {
            unix_seconds,
            after,
        });
        (self.unanswered_since.lock()).get_or_insert_with(Instant::now);
        let Ok(Answer::DueRedirects(due)) = host.calls().ask_database(self.database, query).await
        else {
            return None;
        };
        *self.unanswered_since.lock() = None;
        Some(due)
    }

    fn can_send(&self) -> bool {
        let is_silent =
            (self.unanswered_since.lock()).is_some_and(|it| it.elapsed() > ANSWER_TIMEOUT);
        !is_silent && self.service.host.copies().is_serving(self.database)
    }
}
