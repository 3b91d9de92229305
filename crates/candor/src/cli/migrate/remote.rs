//! The cluster's mail, through the admin API.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use candor_admin_api::transfer::{Holder, MEDIA_TYPE};
use candor_mail::{Address, Answer, Refusal, Reply, Request};
use candor_protocol::MailService;
use candor_transfer::{Account, Error};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::cli::client::{Client, Rejection};

/// A quarter of the connections that one node's admin port takes, so that others still get in.
static REQUESTS: Semaphore = Semaphore::const_new(64);

#[derive(Clone)]
pub struct Remote {
    client: Arc<Client>,
    /// The place of the node that is asked first. It moves on when that one fails.
    turn: Arc<AtomicUsize>,
    holders: Arc<Mutex<BTreeMap<Address, Holder>>>,
    /// Why the last call failed, if a node said so. A `Refusal` has no room for that.
    last_failure: Arc<Mutex<Option<String>>>,
}

/// Accounts with different `turn`s prefer different nodes.
pub fn account(client: &Client, turn: usize, address: Address) -> Account<Remote> {
    Account::new(Remote::new(client, turn), address)
}

impl Remote {
    pub fn new(client: &Client, turn: usize) -> Self {
        let (client, turn) = (Arc::new(client.starting_at(turn)), Arc::default());
        Self {
            client,
            turn,
            holders: Arc::default(),
            last_failure: Arc::default(),
        }
    }

    /// Adds the node's reason to an error that says only "try again".
    pub fn explain(&self, error: Error) -> Error {
        match self.last_failure.lock().take() {
            Some(reason) => Error::Unsupported(format!("{error}: {reason}")),
            None => error,
        }
    }
}

impl MailService for Remote {
    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        let holder = self.holders.lock().get(&request.account).cloned();
        let body =
            postcard::to_stdvec(&(&request.operation, holder)).expect("a call can be encoded");
        let path = ["users", request.account.as_str(), "transfer"];
        let _permit = REQUESTS.acquire().await;
        let turn = self.turn.load(Relaxed);
        let client = self.client.starting_at(turn);
        let answer = client.exchange(&path, MEDIA_TYPE, body).await;
        let answer = answer.map_err(|error| match error.downcast::<Rejection>() {
            Ok(it) if it.code.is_client_error() => Refusal::Invalid(it.to_string()),
            failure => {
                *self.last_failure.lock() = failure.ok().map(|it| it.to_string());
                self.turn.fetch_max(turn + 1, Relaxed);
                Refusal::Unavailable
            }
        })?;
        self.last_failure.lock().take();
        let (answer, rest): (Result<Answer, Refusal>, _) = postcard::take_from_bytes(&answer)
            .map_err(|_| Refusal::Invalid("the node's answer can't be decoded".into()))?;
        if let Ok(Some(holder)) = postcard::from_bytes(rest) {
            self.holders.lock().entry(request.account).or_insert(holder);
        }
        Ok(Reply::new(answer?, None))
    }
}
