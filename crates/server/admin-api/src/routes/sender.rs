//! The sender of a request that changes something. It is checked before the request is begun, and
//! again before each change that the request sends to a database or to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use candor_cluster::requester::{Effect, Requester, on_behalf_of};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::time::timeout;

use super::Role;
use crate::connection::Connection;
use crate::{Admin, ApiError};

const BODY_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Sender {
    pub admin: Arc<Admin>,
    pub connection: Connection,
    pub token: String,
    /// What the route demands.
    pub role: Role,
}

/// The request still has its body afterwards.
pub(super) async fn read_body(
    request: Request,
    max_bytes: usize,
) -> Result<(Request, Bytes), ApiError> {
    let (head, body) = request.into_parts();
    let body = (timeout(BODY_TIMEOUT, to_bytes(body, max_bytes)).await)
        .map_err(|_| ApiError::SlowBody(BODY_TIMEOUT.as_secs()))?
        .map_err(|_| ApiError::LongBody(max_bytes))?;
    Ok((Request::from_parts(head, Body::from(body.clone())), body))
}

impl Sender {
    pub async fn run(self, request: Request, next: Next) -> Result<Response, ApiError> {
        self.check(Effect::MayUndoLaterWork).await?;
        Ok(on_behalf_of(Arc::new(self), next.run(request)).await)
    }

    async fn check(&self, effect: Effect) -> Result<(), ApiError> {
        let awake = self.admin.host().copies().surely_awake();
        if !self.connection.is_there(effect, awake).await {
            return Err(ApiError::SenderSilent);
        }
        // Last, since the wait above can take seconds.
        self.admin.holder_of(&self.token, self.role).await.map(drop)
    }
}

impl Requester for Sender {
    fn still_wants(&self, effect: Effect) -> BoxFuture<'_, bool> {
        self.check(effect).map(|it| it.is_ok()).boxed()
    }
}
