//! The table of routes. Each is served, guarded and described from its one entry, so none can lack a
//! role or a scope, and the OpenAPI file cannot lack a route.

mod audit;
mod guard;
mod openapi;
mod schema;
mod scope;
mod sender;
mod signature;
mod table;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::handler::Handler;
use axum::http::Method;
use axum::routing::{MethodFilter, MethodRouter, on};
use axum::{Extension, Router, middleware};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::Admin;
pub(crate) use audit::{Subject, TransferCall, note_account, note_detail, note_further_account};
pub(crate) use guard::Holder;
use scope::Scope;
pub(crate) use signature::Encoded;
use signature::Signature;

const MAX_BODY_BYTES: usize = 2 << 20;

/// Who may call a route. Each role may do all that the earlier ones may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Anyone,
    ReadOnly,
    Helpdesk,
    Admin,
    /// For what gives out credentials, which would outlast the asker's own.
    Operator,
}

impl Role {
    pub fn name(self) -> &'static str {
        ["anyone", "read-only", "helpdesk", "admin", "operator"][self as usize]
    }
}

pub(crate) struct Route {
    about: About,
    handler: MethodRouter<Arc<Admin>>,
}

struct About {
    method: Method,
    path: &'static str,
    role: Role,
    scope: Scope,
    summary: &'static str,
    max_body_bytes: usize,
    recorded_texts: &'static [&'static str],
    records_looks: bool,
    /// These are JSON schemas.
    query: Option<fn() -> Value>,
    body: Option<fn() -> Value>,
    answer: Option<fn() -> Value>,
}

/// `line` is a method and a path. The parameters and the answer are read off the handler's type.
fn route<H, T: 'static>(
    line: &'static str,
    role: Role,
    scope: Scope,
    handler: H,
    summary: &'static str,
) -> Route
where
    H: Handler<T, Arc<Admin>> + Signature<T>,
{
    let (method, path) = line.split_once(' ').expect("a route has a method");
    let method: Method = method.parse().expect("a route's method is valid");
    let filter = MethodFilter::try_from(method.clone()).expect("a route's method is a usual one");
    let (query, answer) = H::schemas();
    Route {
        about: About {
            method,
            path,
            role,
            scope,
            summary,
            max_body_bytes: MAX_BODY_BYTES,
            recorded_texts: &[],
            records_looks: false,
            query,
            body: None,
            answer,
        },
        // The guard has read the body, within the route's limit.
        handler: on(filter, handler).layer(DefaultBodyLimit::disable()),
    }
}

impl Route {
    /// The type that the handler gives to `parse_body`.
    pub fn takes<B: DeserializeOwned>(mut self) -> Self {
        self.about.body = Some(schema::of::<B>);
        self
    }

    /// The texts of its body that its events have. They have its numbers and switches anyway.
    pub fn records(mut self, fields: &'static [&'static str]) -> Self {
        self.about.recorded_texts = fields;
        self
    }

    /// For a GET that shows private matters. A token's looks at one path leave one event a minute.
    pub fn records_looks(mut self) -> Self {
        self.about.records_looks = true;
        self
    }

    pub fn takes_up_to(mut self, bytes: usize) -> Self {
        self.about.max_body_bytes = bytes;
        self
    }

    /// For the handler's `Extension`.
    pub fn with(self, value: impl Clone + Send + Sync + 'static) -> Self {
        Self {
            handler: self.handler.layer(Extension(value)),
            ..self
        }
    }
}

impl Admin {
    pub fn into_router(self) -> Router {
        let (admin, mut router) = (Arc::new(self), Router::new());
        tokio::spawn(admin.events.clone().keep_learning_databases());
        tokio::spawn(crate::upgrade::reach_served_level(admin.clone()));
        for Route { about, handler } in table::all() {
            let (path, guard) = (
                about.path,
                Arc::new(guard::Guard::new(admin.clone(), about)),
            );
            let guard = middleware::from_fn_with_state(guard, guard::check);
            router = router.route(path, handler.route_layer(guard));
        }
        router.merge(crate::console::routes()).with_state(admin)
    }
}
