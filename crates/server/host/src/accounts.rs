//! The way in for a client's or an operator's call. `slots` finds the account's database.

use std::sync::Arc;

use candor_mail::{DefaultFolder, Refusal, Reply, Request};
use parking_lot::Mutex;

use crate::node_state::NodeState;
use crate::router::AlwaysWaiting;
use crate::router::Calls;
use crate::safeguards::OrderNotes;

/// Makes a call for an account, with the notes and checks that go with it.
pub struct Accounts {
    pub(crate) node: Arc<NodeState>,
    pub(crate) calls: Arc<Calls>,
    pub(crate) order_notes: Arc<OrderNotes>,
    pub(crate) cold: crate::Cold,
    pub(crate) default_folders: Mutex<Vec<DefaultFolder>>,
    pub(crate) domain_limits: crate::domain_limits::LimitedDomains,
}

impl Accounts {
    pub async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        self.call_for(request, AlwaysWaiting).await
    }

    /// For an order to an account that is about to be deleted. A call for it must have been answered just now.
    pub async fn call_unnoted(&self, request: Request) -> Result<Reply, Refusal> {
        let database = self.calls.database_of(&request.account);
        match (self
            .calls
            .drive_call(database, &request, false, &mut AlwaysWaiting))
        .await
        {
            Err(Refusal::Moved { .. }) => Err(Refusal::Unavailable),
            result => result,
        }
    }
}
