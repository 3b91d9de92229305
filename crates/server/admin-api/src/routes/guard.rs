//! What comes before every handler: the token, its scope and its role, the parameters, and the event.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::RequestExt;
use axum::body::Bytes;
use axum::extract::{Path, Query, Request, State};
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use candor_events::timings::{self, Operation};
use candor_events::{Client, Outcome, clipped};
use candor_mail::Address;
use tokio::time::timeout;

use super::audit::{Action, Audit};
use super::scope::DomainCheck;
use super::sender::{Sender, read_body};
use super::{About, Role};
use crate::connection::Connection;
use crate::events::history::NAME_LOOKUP_TIMEOUT;
use crate::{Admin, ApiError};

/// Whose token a request came with.
#[derive(Clone)]
pub(crate) struct Holder {
    pub name: String,
    pub role: Role,
    /// It reaches nothing outside this one.
    pub domain: Option<String>,
}

pub(super) struct Guard {
    admin: Arc<Admin>,
    about: About,
    parameters: Vec<String>,
    audit: Audit,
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
    let parts = parts.map(|it| it.0).unwrap_or_default();
    // A domain's token cannot write into another domain's histories, or have its names looked up.
    let account = (parts
        .get("address")
        .and_then(|it| it.parse::<Address>().ok()))
    .filter(|it| holder.domain.as_ref().is_none_or(|own| it.domain() == own));
    let client = Client {
        protocol: "admin",
        address: connection.address(),
        ..Client::default()
    };
    let mut action = Action::begin(
        (about, &guard.audit),
        request.uri().path(),
        account.clone(),
        client,
        holder.clone(),
    );
    let began = Instant::now();
    let work = async {
        is_unrevoked?;
        let domain_check = (holder.domain.as_ref())
            .map(|it| DomainCheck::begin(&guard.admin, about, it, &parts, &mut request))
            .transpose()?;
        guard.check_role(&holder, account.as_ref())?;
        guard.check_parameters(&request)?;
        request.extensions_mut().insert(holder.clone());
        // The body is read first, since a client can choose it as late as it likes.
        let (request, body) = match about.method {
            Method::GET => (request, Bytes::new()),
            _ => read_body(request, about.max_body_bytes).await?,
        };
        guard.audit.note_request(&body);
        if let Some(check) = domain_check {
            check.finish(&body).await?;
        }
        let sender = Sender {
            admin: guard.admin.clone(),
            connection,
            token,
            role: about.role,
        };
        match about.method {
            Method::GET => Ok(next.run(request).await),
            _ => sender.run(request, next).await,
        }
    };
    let response = action.taking_notes(work).await.into_response();
    action.note_response(&response);
    timings::note(Operation::Admin, action.outcome(), began.elapsed());
    // A refusal can come before the handler has found out whose name the address is.
    if about.method != Method::GET
        && action.outcome() == Outcome::Refused
        && let Some(name) = action.unresolved_name()
    {
        let lookup = timeout(NAME_LOOKUP_TIMEOUT, guard.admin.first_address(name));
        _ = action.taking_notes(lookup).await;
    }
    Ok(response)
}

impl Guard {
    pub fn new(admin: Arc<Admin>, about: About) -> Self {
        Self {
            admin,
            parameters: about.parameters().keys().cloned().collect(),
            audit: Audit::new(&about),
            about,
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
}
