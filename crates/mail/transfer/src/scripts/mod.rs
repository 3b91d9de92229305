//! Brings an account's Sieve scripts along.
//!
//! | the source's script | before the cut-over | after it |
//! |---|---|---|
//! | is missing here | is stored | is stored, and made active only if none is |
//! | differs from the one here | replaces it | is left out |
//! | does not compile here | is left out, and if it is the active one, none is active | is left out |

mod files;
mod server;

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_mail::{Answer, Change, INBOX, Query, ScriptEdit, ScriptRefusal};
use candor_protocol::MailService;

use crate::{Account, Error, Omission, Omitted, Result};

/// Well above Candor's own limit, so that that is the one which is reported.
const MAX_SOURCE_SCRIPTS: usize = 256;

#[derive(Debug, Default)]
pub struct SourceScripts {
    pub sources: BTreeMap<String, Bytes>,
    pub active: Option<String>,
    pub left_out: Vec<Omission>,
}

impl SourceScripts {
    pub fn leave_out(&mut self, name: &str, why: impl std::fmt::Display) {
        self.sources.remove(name);
        let role = if self.active.as_deref() == Some(name) {
            "active"
        } else {
            "inactive"
        };
        (self.left_out)
            .push(Omitted::Content.of(format!("the {role} Sieve script {name:?}: {why}")));
    }
}

fn check_count(scripts: usize) -> Result<()> {
    match scripts {
        ..=MAX_SOURCE_SCRIPTS => Ok(()),
        _ => Err(Error::Unsupported(
            "the source has too many Sieve scripts".into(),
        )),
    }
}

impl<S: MailService> Account<S> {
    /// They must have been checked. It deletes none.
    pub async fn put_scripts(&self, scripts: &mut SourceScripts) -> Result<()> {
        let inbox = self.origins(&[INBOX.into()]).await?.pop();
        let is_cut_over = inbox
            .and_then(|it| it.transfer)
            .is_some_and(|it| it.is_cut_over);
        let mut all = Vec::from_iter(scripts.sources.clone());
        // If there are too many, the active one is not among those that find no room.
        all.sort_by_key(|it| scripts.active.as_ref() != Some(&it.0));
        let mut has_stored_active = false;
        for (name, source) in all {
            match self.query(Query::Script { name: name.clone() }).await? {
                Answer::Script(Ok(here)) if here == source => continue,
                Answer::Script(Ok(_)) if is_cut_over => {
                    let what = format!(
                        "the source's Sieve script {name:?}, since the account is cut over with another"
                    );
                    scripts.left_out.push(Omitted::Unwanted.of(what));
                    continue;
                }
                _ => {}
            }
            let put = ScriptEdit::Put {
                name: name.clone(),
                source,
            };
            match self.change(Change::EditScripts(put)).await? {
                Answer::Script(Err(ScriptRefusal::TooMany)) => {
                    scripts.leave_out(&name, "the account has too many")
                }
                Answer::Script(Err(_)) => {
                    scripts.leave_out(&name, "its name or its length is not allowed")
                }
                _ => has_stored_active |= scripts.active == Some(name),
            }
        }
        let name = scripts
            .active
            .clone()
            .filter(|it| scripts.sources.contains_key(it));
        let Answer::Scripts(here) = self.query(Query::Scripts).await? else {
            return Err(Error::BadAnswer("no scripts"));
        };
        let may_activate = !is_cut_over || (has_stored_active && here.active.is_none());
        if !may_activate || here.active == name {
            return Ok(());
        }
        match self
            .change(Change::EditScripts(ScriptEdit::Activate { name }))
            .await?
        {
            Answer::Script(Ok(_)) => Ok(()),
            _ => Err(Error::BadAnswer(
                "a script that was stored cannot be made active",
            )),
        }
    }
}
