//! POP3's names for messages, as INBOX's `dovecot-uidlist` can hold them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use candor_mail::{INBOX, Refusal, Uid};
use candor_protocol::MailService;
use candor_protocol::pop3::uidls::usual;

use super::format::{UID_LIST, parse_uidls};
use super::{Directory, UidList};
use crate::pump::off_thread;
use crate::{Account, Error, Omission, Omitted, Result};

/// After a pass. A name that is kept already stays.
pub async fn bring_uidls(
    root: PathBuf,
    account: &Account<impl MailService>,
) -> Result<Option<Omission>> {
    let text = off_thread(move || Directory::root(&root)?.read_text(UID_LIST)).await?;
    let mut kept = parse_uidls(&text.unwrap_or_default());
    if kept.is_empty() {
        return Ok(None);
    }
    let inbox = account.origins(&[INBOX.into()]).await?.pop();
    let validity = inbox
        .ok_or(Error::BadAnswer("no INBOX"))?
        .folder
        .uid_validity;
    kept.retain(|&uid, name| name.as_bytes() != usual(validity, uid));
    if kept.is_empty() {
        return Ok(None);
    }
    let before = match account.kept_uidls(validity).await {
        // The cluster's upgrade is not finished.
        Err(Error::Refused(Refusal::Invalid(why))) => {
            return Ok(Some(Omitted::Identity.of(format!("POP3's UIDLs: {why}"))));
        }
        before => before?,
    };
    kept.extend(before.clone());
    if kept != before {
        account.store_uidls(validity, &kept).await?;
    }
    Ok(None)
}

/// Gives an exported Maildir the UIDLs that a migration has stored. Dovecot prefers those to its own format.
pub async fn add_uidls(root: &Path, account: &Account<impl MailService>) -> Result<()> {
    let (path, draft) = (root.join(UID_LIST), root.join("tmp").join(UID_LIST));
    let text = fs::read_to_string(&path).map_err(Error::file(&path))?;
    let list = UidList::parse(&text).map_err(Error::file(&path))?;
    let kept = account.kept_uidls(list.validity).await?;
    if kept.is_empty() {
        return Ok(());
    }
    let with_uidl = |line: &str| {
        let (uid, rest) = line.split_once(' ')?;
        let uidl = kept.get(&Uid(uid.parse().ok()?))?;
        Some(format!("{uid} P{uidl} {rest}"))
    };
    let lines = text.split_inclusive('\n');
    let text = String::from_iter(lines.map(|it| with_uidl(it).unwrap_or_else(|| it.into())));
    let replace = || {
        fs::write(&draft, text)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(root)?.sync_all()
    };
    replace().map_err(Error::file::<io::Error>(&path))
}
