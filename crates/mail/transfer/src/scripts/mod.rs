//! Brings an account's Sieve scripts along.
//!
//! | the source's script | before the cut-over | after it |
//! |---|---|---|
//! | is missing here | is stored | is stored, and made active only if none is |
//! | differs from the one here | replaces it | is left out |
//! | does not compile here | is left out, and if it is the active one, none is active | is left out |
//! | is gone, while one here has its name | that one is renamed, so that nothing includes it | nothing changes |

mod export;
mod files;
mod server;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use candor_mail::{Answer, Change, INBOX, MAX_SCRIPT_NAME_BYTES, Query, ScriptEdit, ScriptRefusal};
use candor_protocol::MailService;

use crate::{Account, Error, Omission, Omitted, Result};
pub use export::{EXPORTED_HOME, ExportedScripts};

/// Well above Candor's own limit, so that that is the one which is reported.
const MAX_SOURCE_SCRIPTS: usize = 256;
/// In the name of a script that is kept only since it may be the last copy.
const RETIRED_MARK: &str = " (not from the source";
/// Leaves room for that mark and a number.
const RETIRED_STEM_BYTES: usize = MAX_SCRIPT_NAME_BYTES - 32;

#[derive(Debug, Default)]
pub struct SourceScripts {
    pub sources: BTreeMap<String, Bytes>,
    pub active: Option<String>,
    pub left_out: Vec<Omission>,
    /// The source has scripts of these names too. What has such a name here may be a mended one.
    names_left_out: BTreeSet<String>,
}

impl SourceScripts {
    pub fn leave_out(&mut self, name: &str, why: impl std::fmt::Display) {
        self.sources.remove(name);
        self.names_left_out.insert(name.into());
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

/// The names that `name` may get when it is retired, in their order.
fn retired_names(name: &str) -> impl Iterator<Item = String> {
    let end = (0..=RETIRED_STEM_BYTES).rfind(|&it| name.is_char_boundary(it));
    let stem = &name[..end.unwrap_or(0)];
    (1..).map(move |number| match number {
        1 => format!("{stem}{RETIRED_MARK})"),
        _ => format!("{stem}{RETIRED_MARK} {number})"),
    })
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
                Answer::Script(Err(_)) if !is_cut_over => {
                    self.recall_script(&name, &source).await?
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
        if may_activate && here.active != name {
            let failure = "a script that was stored cannot be made active";
            (self.edit_scripts(ScriptEdit::Activate { name }, failure)).await?;
        }
        match is_cut_over {
            true => Ok(()),
            false => self.retire_scripts(here.names, scripts).await,
        }
    }

    /// Renames those of `names` that the source lacks. An `include` would still run them.
    async fn retire_scripts(&self, mut names: Vec<String>, source: &SourceScripts) -> Result<()> {
        for from in names.clone() {
            let is_at_source =
                source.sources.contains_key(&from) || source.names_left_out.contains(&from);
            if is_at_source || from.contains(RETIRED_MARK) {
                continue;
            }
            let to = retired_names(&from).find(|it| !names.contains(it));
            let to = to.expect("there is no end to them");
            names.push(to.clone());
            let failure = "a script that the source lacks cannot be renamed";
            (self.edit_scripts(ScriptEdit::Rename { from, to }, failure)).await?;
        }
        Ok(())
    }

    /// A script that the source lacked only for a while gets its name back, and so takes no room twice.
    async fn recall_script(&self, name: &str, source: &Bytes) -> Result<()> {
        let from = retired_names(name).next().expect("there is no end to them");
        let retired = self.query(Query::Script { name: from.clone() }).await?;
        if matches!(retired, Answer::Script(Ok(it)) if it == source) {
            let to = name.into();
            // If this is refused, the script is stored afresh.
            (self.change(Change::EditScripts(ScriptEdit::Rename { from, to }))).await?;
        }
        Ok(())
    }

    async fn edit_scripts(&self, edit: ScriptEdit, failure: &'static str) -> Result<()> {
        match self.change(Change::EditScripts(edit)).await? {
            Answer::Script(Ok(_)) => Ok(()),
            _ => Err(Error::BadAnswer(failure)),
        }
    }
}
