//! Sends the redirects that wait in the databases that are active on this node.

use candor_mail::{Answer, Operation, Query};
use candor_protocol::filter::{Retries, Settings};

use crate::HostService;

pub async fn send_due_redirects(service: HostService, settings: Settings) {
    let (host, retries) = (&service.host, Retries::new(service.clone(), settings));
    loop {
        for database in host.copies().await_due_redirects().await {
            let (now, mut after) = (host.node().agreed_unix_seconds(), None);
            while let Some(unix_seconds) = now {
                let query = Operation::Query(Query::DueRedirects {
                    unix_seconds,
                    after,
                });
                let Ok(Answer::DueRedirects(due)) =
                    host.calls().ask_database(database, query).await
                else {
                    break;
                };
                after = due.last().cloned();
                // What an intruder may have queued stays due. It goes to INBOX if `confirm-accounts` suspends the account.
                if host.calls().require_open(database).await.is_err() {
                    break;
                }
                for redirect in due {
                    retries.begin(redirect).await;
                }
                if after.is_none() {
                    break;
                }
            }
        }
    }
}
