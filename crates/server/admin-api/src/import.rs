//! Accounts from a Dovecot passwd-file, or from a part of one.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_login::passwd_file::{Defaults, PasswdFile};
use candor_mail::Address;
use candor_text::Text;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{ApiError, Shared};

/// Even if every password has to be hashed, a request takes under a minute.
pub const MAX_ENTRIES: usize = 500;
const AT_ONCE: usize = 64;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lines {
    pub text: String,
    #[serde(default)]
    pub defaults: Defaults,
}

/// It accounts for every entry. Sending the same lines again is harmless.
#[derive(Default, Serialize, Deserialize)]
pub struct Imported {
    pub created: usize,
    /// These were left as they are.
    pub existing: Vec<Address>,
    /// Their database did not answer, so these may or may not have been created.
    pub unsure: Vec<Address>,
    pub ignored_fields: Vec<String>,
}

/// Does nothing if any line is bad.
pub(super) async fn run(State(admin): Shared, body: Bytes) -> Result<Json<Imported>, ApiError> {
    let lines: Lines = parse_body(&body)?;
    let text = Text::decode(lines.text.as_bytes());
    let file = PasswdFile::parse(&text, &lines.defaults);
    if file.entries.len() + file.bad_lines.len() > MAX_ENTRIES {
        let rule = format!("nothing was imported: send at most {MAX_ENTRIES} accounts at once");
        return Err(ApiError::BadRequest(rule));
    }
    if !file.bad_lines.is_empty() {
        let bad = Vec::from_iter(file.bad_lines.iter().map(ToString::to_string)).join("; ");
        return Err(ApiError::BadRequest(format!("nothing was imported: {bad}")));
    }
    let mut imported = Imported {
        ignored_fields: file.ignored.into_iter().map(String::from).collect(),
        ..Imported::default()
    };
    let (admin, mut creations) = (&admin, Vec::new());
    for entry in file.entries {
        creations.push(async move {
            let outcome = admin
                .create(&entry.address, entry.secret, entry.quota_bytes)
                .await;
            (entry.address, outcome)
        });
    }
    let mut outcomes = stream::iter(creations).buffer_unordered(AT_ONCE);
    while let Some((address, outcome)) = outcomes.next().await {
        match outcome {
            Ok(true) => imported.created += 1,
            Ok(false) => imported.existing.push(address),
            Err(_) => imported.unsure.push(address),
        }
    }
    Ok(Json(imported))
}
