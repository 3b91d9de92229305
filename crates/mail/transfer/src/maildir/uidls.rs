//! POP3's names for messages, as INBOX's `dovecot-uidlist` can hold them.

use std::fs;
use std::path::PathBuf;

use candor_mail::{INBOX, Uid};
use candor_protocol::MailService;
use candor_protocol::pop3::uidls::{UNDECIDED, WITHHELD, decode, usual};

use super::format::{UID_LIST, parse_uidls};
use super::survey::survey;
use super::{Directory, Draft, UidList};
use crate::pump::off_thread;
use crate::{Account, Error, Excluded, Result};

/// The messages that POP3 does not offer, in the form of one part of the stored UIDLs. Dovecot ignores it.
const WITHHELD_LIST: &str = "candor-pop3-withheld";

/// INBOX's list of UIDs, and any list of the messages that POP3 withheld.
async fn read_lists(root: PathBuf) -> Result<(String, Option<Vec<u8>>)> {
    let read = move || {
        let root = Directory::root(&root)?;
        Result::Ok((list_of_inbox(&root)?, root.read(WITHHELD_LIST)?))
    };
    let (text, withheld) = off_thread(read).await?;
    let text = text.unwrap_or_default();
    // Another server may have renumbered the Maildir since the export.
    let first_line = UidList::parse(&text).map(|it| format!("1 {}\n", it.validity.0));
    let withheld =
        withheld.filter(|list| first_line.is_ok_and(|it| list.starts_with(it.as_bytes())));
    Ok((text, withheld))
}

/// Whether the Maildir lists all that POP3 withheld, as Candor's own exports do.
pub async fn lists_withheld(root: PathBuf) -> Result<bool> {
    let (text, withheld) = read_lists(root).await?;
    let withheld = withheld.zip(UidList::parse(&text).ok());
    let withheld = withheld.and_then(|(list, uids)| decode(uids.validity, &list));
    Ok(withheld.is_some_and(|it| !it.contains_key(&UNDECIDED)))
}

/// After a pass. A name that is kept already stays. Tells whether the Maildir lists all that POP3 withheld.
pub async fn bring_uidls(root: PathBuf, account: &Account<impl MailService>) -> Result<bool> {
    let (text, withheld) = read_lists(root).await?;
    let mut kept = parse_uidls(&text);
    if kept.is_empty() {
        return Ok(false);
    }
    let inbox = account.origins(&[INBOX.into()]).await?.pop();
    let validity = inbox
        .ok_or(Error::BadAnswer("no INBOX"))?
        .folder
        .uid_validity;
    kept.retain(|&uid, name| name.as_bytes() != usual(validity, uid));
    let mut withheld = withheld.and_then(|list| decode(validity, &list));
    let is_complete = (withheld.as_mut()).is_some_and(|it| it.remove(&UNDECIDED).is_none());
    kept.extend(withheld.unwrap_or_default());
    if kept.is_empty() {
        return Ok(false);
    }
    let before = account.kept_uidls(validity).await?;
    kept.extend(before.clone());
    if kept != before {
        account.store_uidls(validity, &kept).await?;
    }
    Ok(is_complete)
}

/// INBOX may have a directory of its own.
fn list_of_inbox(root: &Directory) -> Result<Option<String>> {
    let folders = survey(root, &Excluded::default(), None)?.folders;
    let inbox = folders.iter().find(|it| it.name == INBOX);
    inbox.map_or(Ok(None), |it| {
        root.descend(&it.source_name)?.read_text(UID_LIST)
    })
}

/// Writes down the UIDL that each message of INBOX has here. Dovecot prefers those to its own format,
/// which may be another than the usual one. Returns whether POP3 is told to withhold any message.
pub async fn add_uidls(draft: &Draft, account: &Account<impl MailService>) -> Result<bool> {
    let (path, next) = (
        draft.path().join(UID_LIST),
        draft.path().join("tmp").join(UID_LIST),
    );
    let text = fs::read_to_string(&path).map_err(Error::file(&path))?;
    let validity = UidList::parse(&text).map_err(Error::file(&path))?.validity;
    let kept = account.kept_uidls(validity).await?;
    let with_uidl = |line: &str| {
        let (uid, name) = line.split_once(" :")?;
        let uid = Uid(uid.parse().ok()?);
        let usual = usual(validity, uid);
        let own = kept.get(&uid).filter(|it| ***it != *WITHHELD);
        let uidl = own.map_or(&usual[..], |it| it.as_bytes());
        Some(format!("{} P{} :{name}", uid.0, str::from_utf8(uidl).ok()?))
    };
    let lines = text.split_inclusive('\n');
    let text = String::from_iter(lines.map(|it| with_uidl(it).unwrap_or_else(|| it.into())));
    // A salvage goes on if this fails, so the list must stay whole.
    (fs::write(&next, text).and_then(|()| fs::rename(&next, &path))).map_err(Error::file(&path))?;
    let withheld = kept.iter().filter(|it| **it.1 == *WITHHELD);
    let mut lines = String::from_iter(withheld.map(|(uid, _)| format!("{} \n", uid.0)));
    if !lines.is_empty() {
        // Otherwise the list would pass for complete.
        if let Some(end) = kept.get(&UNDECIDED) {
            lines += &format!("{} {end}\n", UNDECIDED.0);
        }
        let path = draft.path().join(WITHHELD_LIST);
        fs::write(&path, format!("1 {}\n{lines}", validity.0)).map_err(Error::file(&path))?;
    }
    Ok(!lines.is_empty())
}
