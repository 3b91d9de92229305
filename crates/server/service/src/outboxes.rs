//! Sends the redirects that wait in the databases that are active on this node.

use std::time::Duration;

use candor_mail::{Answer, Operation, Query};
use candor_protocol::filter::{Settings, retry_redirects};

use crate::HostService;

/// What stays due is in a mailbox that takes no change just now.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub async fn send_due_redirects(service: HostService, settings: Settings) {
    let host = &service.host;
    loop {
        let mut has_failed = false;
        for database in host.await_due_redirects().await {
            let (now, mut after) = (host.agreed_unix_seconds(), None);
            while let Some(unix_seconds) = now {
                let query = Operation::Query(Query::DueRedirects {
                    unix_seconds,
                    after,
                });
                let Ok(Answer::DueRedirects(mut due)) = host.ask_database(database, query).await
                else {
                    has_failed = true;
                    break;
                };
                has_failed |= retry_redirects(&service, &settings, &due).await.is_err();
                after = due.pop();
                if after.is_none() {
                    break;
                }
            }
        }
        if has_failed {
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}
