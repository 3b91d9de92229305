//! What comes before every handler: the token, its role, the parameters, and the event.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::RequestExt;
use axum::extract::{Path, Query, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use candor_events::timings::{self, Operation};
use candor_events::{Client, Event, EventId, Kind, Outcome, clipped};
use candor_mail::Address;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::sender::Sender;
use super::{About, Role};
use crate::connection::Connection;
use crate::events::history::NAME_LOOKUP_TIMEOUT;
use crate::{Admin, ApiError};

const TRANSFER_EVENT_INTERVAL: Duration = Duration::from_secs(60);

/// In a response, a kind of call that one command makes thousands of times for an account. Each kind
/// leaves one event a minute.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TransferCall {
    Reading,
    Copying,
}

/// Whose token a request came with.
#[derive(Clone)]
pub(crate) struct Holder {
    pub name: String,
    pub role: Role,
}

/// In a response, the account that it was about, if the path does not name it.
#[derive(Clone)]
pub(crate) struct Subject(pub Address);

#[derive(Default)]
struct NotedAccounts {
    /// Its first address, and its name.
    account: OnceLock<(Address, Address)>,
    /// Each gets an event of its own.
    further: Mutex<Vec<Address>>,
}

tokio::task_local! {
    static NOTED_ACCOUNTS: Arc<NotedAccounts>;
}

/// Makes this request's event that account's, even if the client leaves before the answer.
pub(crate) fn note_account(first_address: &Address, name: &Address) {
    _ = NOTED_ACCOUNTS.try_with(|it| it.account.set((first_address.clone(), name.clone())));
}

/// For a request that changes several accounts: puts its event into this one's history too.
pub(crate) fn note_further_account(first_address: &Address) {
    _ = NOTED_ACCOUNTS.try_with(|it| it.further.lock().push(first_address.clone()));
}

pub(super) struct Guard {
    admin: Arc<Admin>,
    about: About,
    parameters: Vec<String>,
    /// When the last event was, by token, path and kind of call.
    recorded: Mutex<BTreeMap<(String, String, TransferCall), Instant>>,
}

pub(super) async fn check(
    State(guard): State<Arc<Guard>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let about = &guard.about;
    if about.role == Role::Anyone {
        // Browsers and load balancers add parameters of their own to the others.
        if about.path.starts_with("/v1/") {
            guard.check_parameters(&request)?;
        }
        return Ok(next.run(request).await);
    }
    let header = request.headers().get(AUTHORIZATION);
    let token = match header.and_then(|header| header.to_str().ok()?.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => token.to_owned(),
        _ => return Err(ApiError::BadToken),
    };
    let (holder, is_unrevoked) = guard.admin.last_known_holder(&token, about.role).await?;
    let connection = request.extensions().get::<Connection>().cloned();
    let connection = connection.expect("`serve` gives each request its client");
    let parts = request
        .extract_parts::<Path<BTreeMap<String, String>>>()
        .await;
    let mut action = Action {
        guard: &guard,
        account: parts.ok().and_then(|it| it.get("address")?.parse().ok()),
        path: clipped(crate::tokens::without_secret(request.uri().path()).as_bytes()).into(),
        client: Client {
            protocol: "admin",
            address: connection.address(),
            ..Client::default()
        },
        token: holder.name.clone(),
        status: None,
        transfer_call: None,
        noted: Arc::default(),
    };
    let began = Instant::now();
    let allowed = is_unrevoked.and_then(|()| guard.check_role(&holder, action.account.as_ref()));
    let response = match allowed.and_then(|()| guard.check_parameters(&request)) {
        Ok(()) => {
            request.extensions_mut().insert(holder);
            let sender = Sender {
                admin: guard.admin.clone(),
                connection,
                token,
                role: about.role,
            };
            let work = async {
                match about.method {
                    Method::GET => Ok(next.run(request).await),
                    _ => sender.run(request, about.max_body_bytes, next).await,
                }
            };
            (NOTED_ACCOUNTS.scope(action.noted.clone(), work).await).into_response()
        }
        Err(error) => error.into_response(),
    };
    if let Some(Subject(account)) = response.extensions().get() {
        action.account = Some(account.clone());
    }
    action.transfer_call = response.extensions().get().copied();
    action.status = Some(response.status());
    timings::note(Operation::Admin, action.outcome(), began.elapsed());
    // A refusal can come before the handler has found out whose name the address is.
    if about.method != Method::GET
        && action.outcome() == Outcome::Refused
        && let (None, Some(name)) = (action.noted.account.get(), &action.account)
    {
        let lookup = timeout(NAME_LOOKUP_TIMEOUT, guard.admin.first_address(name));
        _ = NOTED_ACCOUNTS.scope(action.noted.clone(), lookup).await;
    }
    Ok(response)
}

impl Guard {
    pub fn new(admin: Arc<Admin>, about: About) -> Self {
        Self {
            admin,
            parameters: about.parameters().keys().cloned().collect(),
            about,
            recorded: Mutex::default(),
        }
    }

    fn check_role(&self, holder: &Holder, account: Option<&Address>) -> Result<(), ApiError> {
        // A master user's password opens every account.
        let is_master = account.is_some_and(|it| self.admin.master_users.contains(it));
        let needed = match is_master && self.about.method != Method::GET {
            true => self.about.role.max(Role::Admin),
            false => self.about.role,
        };
        match needed {
            _ if holder.role >= needed => Ok(()),
            Role::Operator => Err(ApiError::NotOperator(holder.name.clone())),
            _ => Err(ApiError::BeyondRole {
                needed: needed.name(),
                held: holder.role.name(),
            }),
        }
    }

    fn check_parameters(&self, request: &Request) -> Result<(), ApiError> {
        let given = Query::<Vec<(String, String)>>::try_from_uri(request.uri());
        let Query(given) = given.map_err(|it| ApiError::BadRequest(it.body_text()))?;
        let Some((name, _)) = given.iter().find(|it| !self.parameters.contains(&it.0)) else {
            return Ok(());
        };
        let known = if self.parameters.is_empty() {
            "none".into()
        } else {
            self.parameters.join(", ")
        };
        let name = clipped(name.as_bytes());
        Err(ApiError::BadRequest(format!(
            "unknown parameter {name:?}; this route takes {known}"
        )))
    }

    fn is_repeat(&self, token: &str, path: &str, call: TransferCall) -> bool {
        let (mut recorded, key) = (self.recorded.lock(), (token.into(), path.into(), call));
        let is_fresh = |time: &Instant| time.elapsed() < TRANSFER_EVENT_INTERVAL;
        let is_repeat = recorded.get(&key).is_some_and(is_fresh);
        if !is_repeat {
            recorded.retain(|_, it| is_fresh(it));
            recorded.insert(key, Instant::now());
        }
        is_repeat
    }
}

/// It is recorded as it is dropped, so also if the client leaves before the answer.
struct Action<'a> {
    guard: &'a Guard,
    account: Option<Address>,
    path: String,
    client: Client,
    token: String,
    status: Option<StatusCode>,
    transfer_call: Option<TransferCall>,
    noted: Arc<NotedAccounts>,
}

impl Action<'_> {
    fn outcome(&self) -> Outcome {
        match self.status {
            Some(status) if status.is_success() => Outcome::Ok,
            Some(status) if status.is_client_error() => Outcome::Refused,
            _ if self.guard.about.method == Method::GET => Outcome::TryAgain,
            _ => Outcome::InDoubt,
        }
    }
}

impl Drop for Action<'_> {
    fn drop(&mut self) {
        let about = &self.guard.about;
        let is_repeat = |call| self.guard.is_repeat(&self.token, &self.path, call);
        if about.method == Method::GET || self.transfer_call.is_some_and(is_repeat) {
            return;
        }
        if let Some((first_address, name)) = self.noted.account.get() {
            self.account = Some(first_address.clone());
            self.client.account_name = (name != first_address).then(|| name.as_str().into());
        }
        let record = |account: Option<&Address>| {
            candor_events::record(Event {
                id: EventId::draw(),
                account: account.map(Address::as_str),
                client: &self.client,
                outcome: self.outcome(),
                reason: None,
                kind: Kind::Admin {
                    action: about.summary,
                    method: about.method.as_str(),
                    path: &self.path,
                    status: self.status.map(|it| it.as_u16()),
                    token: &self.token,
                },
            })
        };
        record(self.account.as_ref());
        self.noted.further.lock().iter().map(Some).for_each(record);
    }
}
