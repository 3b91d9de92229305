//! What decides, beside its password, who may log in to an account.

use serde::{Deserialize, Serialize};

pub const MAX_APP_PASSWORDS: usize = 16;
pub const MAX_APP_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// It still takes mail.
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
    /// Begins a new [`super::Incarnation`], unless the account is suspended already.
    Suspend,
    Resume,
    AddAppPassword(AppPassword),
    /// Begins a new [`super::Incarnation`].
    RevokeAppPassword {
        name: String,
    },
}
