//! The event of a request: who has asked for what, about which account, and how it ended.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::http::{Method, StatusCode};
use axum::response::Response;
use candor_events::{Client, Event, EventId, Kind, Outcome, clipped};
use candor_mail::Address;
use parking_lot::Mutex;
use serde_json::{Map, Value};

use super::{About, Holder};
use crate::tokens::without_secret;

const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
const MAX_RECORDED_ITEMS: usize = 16;

/// In a response, a kind of call that one command makes thousands of times for an account. Each kind
/// leaves one event a minute.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum TransferCall {
    Reading,
    Copying,
}

/// In a response, the account that it was about, if the path does not name it.
#[derive(Clone)]
pub(crate) struct Subject(pub Address);

#[derive(Default)]
struct Notes {
    /// Its first address, and its name.
    account: OnceLock<(Address, Address)>,
    /// Each gets an event of its own.
    further_accounts: Mutex<Vec<Address>>,
    request: Mutex<Map<String, Value>>,
}

tokio::task_local! {
    static NOTES: Arc<Notes>;
}

/// Makes this request's event that account's, even if the client leaves before the answer.
pub(crate) fn note_account(first_address: &Address, name: &Address) {
    _ = NOTES.try_with(|it| it.account.set((first_address.clone(), name.clone())));
}

/// For a request that changes several accounts: puts its event into this one's history too.
pub(crate) fn note_further_account(first_address: &Address) {
    _ = NOTES.try_with(|it| it.further_accounts.lock().push(first_address.clone()));
}

/// Adds a field to the `request` of this request's event.
pub(crate) fn note_detail(name: &str, value: impl Into<Value>) {
    _ = NOTES.try_with(|it| it.request.lock().insert(name.into(), value.into()));
}

/// What one route's events have in common.
pub(super) struct Audit {
    /// Of the body: every number and switch, and the texts that the route names. Other texts may be secret.
    fields: Vec<String>,
    repeats: Mutex<Repeats>,
}

/// The token, the path, the kind of call and the status.
type RepeatKey = (String, String, Option<TransferCall>, Option<StatusCode>);

#[derive(Default)]
struct Repeats {
    last_recorded: HashMap<RepeatKey, Instant>,
    /// Old entries are dropped whenever the table has doubled.
    entries_after_pruning: usize,
}

impl Repeats {
    fn is_repeat(&mut self, key: RepeatKey) -> bool {
        let is_fresh = |time: &Instant| time.elapsed() < REPEAT_INTERVAL;
        if self.last_recorded.get(&key).is_some_and(is_fresh) {
            return true;
        }
        if self.last_recorded.len() > 2 * self.entries_after_pruning {
            self.last_recorded.retain(|_, it| is_fresh(it));
            self.entries_after_pruning = self.last_recorded.len();
        }
        self.last_recorded.insert(key, Instant::now());
        false
    }
}

impl Audit {
    pub fn new(about: &About) -> Self {
        let schema = about.body.map(|it| it()).unwrap_or_default();
        let is_recorded = |(name, field): &(&String, &Value)| {
            let kind = &field.pointer("/anyOf/0").unwrap_or(field)["type"];
            matches!(kind.as_str(), Some("integer" | "number" | "boolean"))
                || about.recorded_texts.contains(&name.as_str())
        };
        let fields = schema["properties"].as_object().into_iter().flatten();
        Self {
            fields: fields.filter(is_recorded).map(|it| it.0.clone()).collect(),
            repeats: Mutex::default(),
        }
    }

    /// A body that cannot be parsed is left for the handler to refuse.
    pub fn note_request(&self, body: &[u8]) {
        if self.fields.is_empty() {
            return;
        }
        let body: Value = serde_json::from_slice(body).unwrap_or_default();
        for name in &self.fields {
            match body.get(name) {
                Some(Value::Array(all)) => note_detail(
                    name,
                    Value::from_iter(all.iter().take(MAX_RECORDED_ITEMS).map(shortened)),
                ),
                Some(value) => note_detail(name, shortened(value)),
                None => {}
            }
        }
    }
}

fn shortened(value: &Value) -> Value {
    match value {
        Value::String(text) => clipped(without_secret(text).as_bytes()).into(),
        Value::Array(_) | Value::Object(_) => "...".into(),
        plain => plain.clone(),
    }
}

/// It is recorded as it is dropped, so also if the client leaves before the answer.
pub(super) struct Action<'a> {
    about: &'a About,
    audit: &'a Audit,
    account: Option<Address>,
    path: String,
    client: Client,
    holder: Holder,
    status: Option<StatusCode>,
    transfer_call: Option<TransferCall>,
    notes: Arc<Notes>,
}

impl<'a> Action<'a> {
    pub fn begin(
        (about, audit): (&'a About, &'a Audit),
        path: &str,
        account: Option<Address>,
        client: Client,
        holder: Holder,
    ) -> Self {
        Self {
            about,
            audit,
            account,
            path: clipped(without_secret(path).as_bytes()).into(),
            client,
            holder,
            status: None,
            transfer_call: None,
            notes: Arc::default(),
        }
    }

    pub fn taking_notes<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        NOTES.scope(self.notes.clone(), work)
    }

    pub fn note_response(&mut self, response: &Response) {
        if let Some(Subject(account)) = response.extensions().get() {
            self.account = Some(account.clone());
        }
        self.transfer_call = response.extensions().get().copied();
        self.status = Some(response.status());
    }

    /// The address, unless the handler has found out whose name it is.
    pub fn unresolved_name(&self) -> Option<&Address> {
        (self.account.as_ref()).filter(|_| self.notes.account.get().is_none())
    }

    pub fn outcome(&self) -> Outcome {
        match self.status {
            Some(status) if status.is_success() => Outcome::Ok,
            Some(status) if status.is_client_error() => Outcome::Refused,
            _ if self.about.method == Method::GET => Outcome::TryAgain,
            _ => Outcome::InDoubt,
        }
    }

    fn is_repeat(&self) -> bool {
        let key = (
            self.holder.name.clone(),
            self.path.clone(),
            self.transfer_call,
            self.status,
        );
        self.audit.repeats.lock().is_repeat(key)
    }

    fn record(&self, account: Option<&Address>) {
        candor_events::record(Event {
            id: EventId::draw(),
            account: account.map(Address::as_str),
            client: &self.client,
            outcome: self.outcome(),
            reason: None,
            kind: Kind::Admin {
                action: self.about.summary,
                method: self.about.method.as_str(),
                path: &self.path,
                request: &self.notes.request.lock(),
                status: self.status.map(|it| it.as_u16()),
                token: &self.holder.name,
                token_domain: self.holder.domain.as_deref(),
            },
        })
    }
}

impl Drop for Action<'_> {
    fn drop(&mut self) {
        if self.about.method == Method::GET {
            // A look is no event of the account's, or reading a history would change it.
            if self.about.records_looks && !self.is_repeat() {
                if let Some(account) = &self.account {
                    (self.notes.request.lock()).insert("address".into(), account.as_str().into());
                }
                self.record(None);
            }
            return;
        }
        if self.transfer_call.is_some() && self.is_repeat() {
            return;
        }
        if let Some((first_address, name)) = self.notes.account.get() {
            self.account = Some(first_address.clone());
            self.client.account_name = (name != first_address).then(|| name.as_str().into());
        }
        self.record(self.account.as_ref());
        for account in self.notes.further_accounts.lock().iter() {
            self.record(Some(account));
        }
    }
}
