//! An account's Sieve scripts.

use bytes::Bytes;
use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{accounts, aliases, directory, disk_space, limits, restraint};
use crate::job::{Result, Stop};
use crate::schema::{Listing, keys, level, records};
use crate::{
    AccountId, Address, Answer, MAX_SCRIPT_BYTES, MAX_SCRIPT_NAME_BYTES, MAX_SCRIPTS,
    SCRIPT_EDITS_LEVEL, ScriptEdit, ScriptRefusal, Scripts,
};

/// Of an account with neither a quota nor an active script, it reads only the listing.
pub(crate) fn recipient(
    pages: &mut dyn ReadPages,
    address: &Address,
    behind: Option<AccountId>,
    timeline: Epoch,
) -> Result<Answer> {
    let listing = aliases::look_up(pages, address, behind, timeline)?;
    if let Some(alias) = listing.alias {
        return Ok(Answer::Alias(alias));
    }
    let mut quota = None;
    // Beside a long change the usage is not known, and the delivery itself finds out about room.
    if listing.account.quota_bytes.is_some()
        && !Mailbox::open_for_delivery(pages, address, Some(&listing))?
            .header
            .has_long_change
    {
        quota = accounts::quota(pages, address)?;
    }
    let script = running(pages, address, &listing)?;
    let is_restrained = script.is_some() && listing.are_scripts_restrained(pages, timeline)?;
    let answer = match behind.is_some() || listing.naming.has_aliases {
        true => Answer::NamedRecipient {
            quota,
            script,
            identity: Box::new((
                listing.incarnation(timeline).without_login(),
                listing.naming.name,
            )),
            namespace: listing.namespace,
        },
        false => Answer::Recipient {
            quota,
            script,
            namespace: listing.namespace,
        },
    };
    Ok(match is_restrained {
        true => Answer::RestrainedRecipient(Box::new(answer)),
        false => answer,
    })
}

/// Whether mail for the address goes to its INBOX as it is.
pub(crate) fn require_plain_recipient(
    pages: &mut dyn ReadPages,
    address: &Address,
    timeline: Epoch,
) -> Result<()> {
    let is_plain = super::doubt::are_confirmed(pages, timeline)?
        && matches!(
            recipient(pages, address, None, timeline)?,
            Answer::Recipient { script: None, .. }
        );
    match is_plain {
        true => Ok(()),
        false => Err(crate::Refusal::NoSuchAccount.into()),
    }
}

/// A suspended account's script does not run, since an intruder's could forward or destroy its mail.
pub(crate) fn running(
    pages: &mut dyn ReadPages,
    address: &Address,
    listing: &Listing,
) -> Result<Option<Bytes>> {
    if !listing.access.has_active_script || listing.access.is_suspended {
        return Ok(None);
    }
    let mailbox = Mailbox::open_for_delivery(pages, address, Some(listing))?;
    match mailbox.scripts(pages)?.active {
        Some(name) => records::require(pages, mailbox.tree()?, &keys::script(&name)).map(Some),
        None => Ok(None),
    }
}

/// As RFC 5804 has it.
fn is_name(name: &str) -> bool {
    let is_odd = |it: char| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
    (1..=MAX_SCRIPT_NAME_BYTES).contains(&name.len()) && !name.contains(is_odd)
}

impl Scripts {
    /// Why the edit can't be made, if it can't.
    fn refusal_of(&self, edit: &ScriptEdit) -> Option<ScriptRefusal> {
        use {ScriptEdit::*, ScriptRefusal::*};
        let has = |name| self.names.contains(name);
        Some(match edit {
            Put { name, .. } | Rename { to: name, .. } if !is_name(name) => BadName,
            Put { source, .. } if source.len() > MAX_SCRIPT_BYTES => TooLong,
            Put { name, .. } if !has(name) && self.names.len() >= MAX_SCRIPTS => TooMany,
            Activate { name: Some(name) } | Delete { name } | Rename { from: name, .. }
                if !has(name) =>
            {
                NoSuchScript
            }
            Delete { name } if self.active.as_ref() == Some(name) => IsActive,
            Rename { to, .. } if has(to) => Exists,
            _ => return None,
        })
    }
}

impl Mailbox<'_> {
    pub fn scripts(&self, pages: &mut dyn ReadPages) -> Result<Scripts> {
        let Some(tree) = self.tree else {
            return Ok(Scripts::default());
        };
        let scripts: Scripts = records::get(pages, tree, keys::SCRIPTS)?.unwrap_or_default();
        match scripts
            .names
            .iter()
            .chain(&scripts.active)
            .all(|it| is_name(it))
        {
            true => Ok(scripts),
            false => Err(Stop::broken("a script has a name that none can have")),
        }
    }

    pub fn script(&self, pages: &mut dyn ReadPages, name: &str) -> Result<Option<Bytes>> {
        match self.tree {
            Some(tree) if is_name(name) => records::get(pages, tree, &keys::script(name)),
            _ => Ok(None),
        }
    }

    pub fn require_script_edits(&self, pages: &mut dyn ReadPages, known: u32) -> Result<()> {
        match level::allows(pages, SCRIPT_EDITS_LEVEL)? && self.header.script_edits == known {
            true => Ok(()),
            false => Err(crate::Refusal::Unavailable.into()),
        }
    }

    pub fn edit_scripts(
        mut self,
        pages: &mut dyn WritePages,
        address: &Address,
        edit: &ScriptEdit,
        timeline: Epoch,
    ) -> Result<Answer> {
        let mut scripts = self.scripts(pages)?;
        if let Some(refusal) = scripts.refusal_of(edit) {
            return Ok(Answer::Script(Err(refusal)));
        }
        let tree = self.ensure_tree(pages)?;
        if level::allows(pages, SCRIPT_EDITS_LEVEL)? {
            self.header.script_edits = self.header.script_edits.wrapping_add(1);
            self.save(pages)?;
        }
        match edit {
            ScriptEdit::Put { name, source } => {
                disk_space::require(pages, limits::stored_bytes(source.len() as u64))?;
                records::put(pages, tree, &keys::script(name), source)?;
                if !scripts.names.contains(name) {
                    scripts.names.push(name.clone());
                }
            }
            ScriptEdit::Activate { name } => {
                let mut listing = directory::require(pages, address)?;
                listing.access.has_active_script = name.is_some();
                directory::put(pages, address, &listing)?;
                scripts.active.clone_from(name);
            }
            ScriptEdit::Delete { name } => {
                records::delete(pages, tree, &keys::script(name))?;
                scripts.names.retain(|it| it != name);
            }
            ScriptEdit::Rename { from, to } => {
                let source: Bytes = records::require(pages, tree, &keys::script(from))?;
                records::delete(pages, tree, &keys::script(from))?;
                records::put(pages, tree, &keys::script(to), &source)?;
                let mentions = scripts.names.iter_mut().chain(&mut scripts.active);
                mentions
                    .filter(|it| *it == from)
                    .for_each(|it| it.clone_from(to));
            }
        }
        records::put(pages, tree, keys::SCRIPTS, &scripts)?;
        // Without an active script, the site's may include any.
        let has_chosen_what_runs = match edit {
            ScriptEdit::Put { name, .. } => scripts.active.is_none_or(|it| it == *name),
            ScriptEdit::Activate { name } => name.is_some(),
            ScriptEdit::Delete { .. } | ScriptEdit::Rename { .. } => false,
        };
        if has_chosen_what_runs {
            restraint::end(pages, address, timeline)?;
        }
        Ok(Answer::Script(Ok(Bytes::new())))
    }
}
