//! Sends the redirects that wait in the databases that are active on this node.

use candor_mail::{Answer, Operation, Query};
use candor_protocol::filter::{Retries, Settings};

use crate::HostService;

pub async fn send_due_redirects(service: HostService, settings: Settings) {
    let (host, retries) = (&service.host, Retries::new(service.clone(), settings));
    loop {
        for database in host.await_due_redirects().await {
            let (now, mut after) = (host.agreed_unix_seconds(), None);
            while let Some(unix_seconds) = now {
                let query = Operation::Query(Query::DueRedirects {
                    unix_seconds,
                    after,
                });
                let Ok(Answer::DueRedirects(due)) = host.ask_database(database, query).await else {
                    break;
                };
                after = due.last().cloned();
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
