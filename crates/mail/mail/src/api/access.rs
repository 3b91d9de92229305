//! What decides, beside its password, who may log in to an account.

use serde::{Deserialize, Serialize};

pub const MAX_APP_PASSWORDS: usize = 16;
pub const MAX_APP_NAME_BYTES: usize = 64;
/// From this level on, a listing counts suspensions, kicks and stops of its outbox.
pub const INCIDENTS_LEVEL: u64 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// It still takes mail, but its scripts neither run nor send.
    pub is_suspended: bool,
    pub app_passwords: Vec<AppPassword>,
    /// It is kept here so that a delivery to an account without one need not look.
    pub has_active_script: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppPassword {
    pub name: String,
    pub digest: [u8; 32],
    pub created_unix_seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccessEdit {
    /// Begins a new [`super::Incarnation`] and stops the outbox, unless the account is suspended already.
    Suspend,
    Resume,
    AddAppPassword(AppPassword),
    /// Begins a new [`super::Incarnation`].
    RevokeAppPassword {
        name: String,
    },
    /// Begins a new [`super::Incarnation`]. This and all below are `Invalid` below [`INCIDENTS_LEVEL`].
    Kick,
    /// Nothing that the account's own scripts have queued so far will be sent.
    StopOutbox,
    /// These two are a domain's own. They leave the operator's suspension in force.
    SuspendForDomain,
    ResumeForDomain,
}
