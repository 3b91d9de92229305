//! Listing and ending an account's sessions: journal/a-stolen-account.md.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use candor_login::{Session, SessionsOf};
use candor_mail::{AccessEdit, Address, Change, INCIDENTS_LEVEL};
use candor_replica::NodeId;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::routes::{Holder, note_account};
use crate::{Admin, ApiError, Shared};

/// Long enough for a failover. After that the nodes are asked without the account's database.
const DATABASE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
pub struct OpenSessions {
    /// Oldest first, by each node's own clock.
    pub sessions: Vec<OpenSession>,
    /// The nodes whose sessions are missing here.
    pub unanswered: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct OpenSession {
    pub node: NodeId,
    pub protocol: String,
    pub client: String,
    pub since: Timestamp,
    /// A master user's sessions are those in other accounts too.
    pub account: Address,
    pub app: Option<String>,
    pub master: Option<Address>,
}

#[derive(Serialize, Deserialize)]
pub struct Kicked {
    pub ended: u64,
}

impl Admin {
    async fn sessions_of(&self, name: Address) -> Result<SessionsOf, ApiError> {
        let (address, id) = match timeout(DATABASE_TIMEOUT, self.account_named(&name)).await {
            Ok(Ok(account)) => {
                note_account(&account.first_address, account.name());
                (
                    account.first_address,
                    Some(account.profile.incarnation.account_id()),
                )
            }
            Ok(Err(ApiError::Refused(refusal))) if refusal.is_temporary() => (name, None),
            Ok(Err(error)) => return Err(error),
            Err(_) => (name, None),
        };
        Ok(SessionsOf { address, id })
    }

    /// Whether the database now refuses the earlier logins, on whichever node their sessions are.
    async fn outdate_logins(&self, of: &SessionsOf) -> bool {
        if of.id.is_none() || self.host().node().level() < INCIDENTS_LEVEL {
            return false;
        }
        let kick = self.change(&of.address, Change::EditAccess(AccessEdit::Kick));
        timeout(DATABASE_TIMEOUT, kick)
            .await
            .is_ok_and(|it| it.is_ok())
    }
}

/// A master user is one of the operator's staff.
fn may_see(holder: &Holder, session: &Session) -> bool {
    holder.domain.is_none() || session.master.is_none()
}

pub(crate) async fn list(
    State(admin): Shared,
    Extension(holder): Extension<Holder>,
    Path(address): Path<String>,
) -> Result<Json<OpenSessions>, ApiError> {
    let of = admin.sessions_of(address.parse()?).await?;
    let (answers, unanswered) = admin.events.sessions(of).await;
    let mut sessions = Vec::new();
    for (node, found) in answers {
        let found = found.into_iter().filter(|it| may_see(&holder, it));
        sessions.extend(found.map(|it| OpenSession {
            node,
            protocol: it.protocol,
            client: it.client.to_string(),
            since: Timestamp::from_second(it.since_unix_seconds.cast_signed()).unwrap_or_default(),
            account: it.account,
            app: it.app,
            master: it.master,
        }));
    }
    sessions.sort_by_key(|it| it.since);
    Ok(Json(OpenSessions {
        sessions,
        unanswered,
    }))
}

pub(crate) async fn kick(
    State(admin): Shared,
    Extension(holder): Extension<Holder>,
    Path(address): Path<String>,
) -> Result<Json<Kicked>, ApiError> {
    let of = admin.sessions_of(address.parse()?).await?;
    // The nodes come first, since they could not count a session that the database has ended in IDLE.
    let (sessions, unanswered) = admin.events.kick(of.clone()).await;
    let is_counted = |it: &&Session| may_see(&holder, it);
    let ended = sessions.iter().filter(is_counted).count() as u64;
    let is_saved = admin.outdate_logins(&of).await;
    match unanswered.is_empty() {
        true => Ok(Json(Kicked { ended })),
        false => Err(ApiError::KickIncomplete {
            ended,
            unanswered,
            is_saved,
        }),
    }
}
