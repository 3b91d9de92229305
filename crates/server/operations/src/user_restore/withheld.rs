//! Keeps POP3 from offering restored mail that a POP3 client had deleted before a migration.
//!
//! The marks of such mail go by UIDs, and what is put back gets new ones. So the marks follow the date
//! and the size, which also finds what an earlier run has put back.

use std::collections::BTreeSet;

use candor_mail::{Address, Answer, Change, Folder, INBOX, Query};
use candor_protocol::pop3::uidls::{self, Kept, WITHHELD};

use super::comparing::outline;
use super::fenced::Fenced;
use super::reader::{Inventory, Places, Reader, unexpected};
use crate::OperationError;

/// The messages in the `shared` places have kept their UIDs.
pub(super) async fn mark_again(
    (service, user): (&Fenced, &Address),
    (then, old): (&mut Reader<'_>, &Inventory),
    (now, shared): (&mut Reader<'_>, &Places),
) -> Result<(), OperationError> {
    let old_inbox = inbox_of(old)?;
    if !old.messages.values().any(|it| it.folder == old_inbox.id) {
        return Ok(());
    }
    let withheld = read(then, old_inbox).await?.into_iter();
    let withheld = withheld.filter(|it| *it.1 == *WITHHELD);
    let gone = withheld.filter_map(|(uid, _)| old.messages.get(&(old_inbox.id.0, uid)));
    let outlines = BTreeSet::from_iter(gone.map(outline));
    if outlines.is_empty() {
        return Ok(());
    }
    let present = now.inventory(shared.clone()).await?;
    let inbox = inbox_of(&present)?;
    let before = read(now, inbox).await?;
    let mut kept = before.clone();
    for message in present.messages.values() {
        if message.folder == inbox.id && outlines.contains(&outline(message)) {
            kept.entry(message.uid).or_insert_with(|| WITHHELD.into());
        }
    }
    if kept != before {
        for (uidls, part) in uidls::encode(inbox.uid_validity, &kept)
            .into_iter()
            .zip(0..)
        {
            service
                .change(user, Change::KeepUidls { part, uidls })
                .await?;
        }
    }
    Ok(())
}

fn inbox_of(inventory: &Inventory) -> Result<&Folder, OperationError> {
    let inbox = inventory.folders.iter().find(|it| it.name == INBOX);
    inbox.ok_or_else(unexpected)
}

async fn read(reader: &mut Reader<'_>, inbox: &Folder) -> Result<Kept, OperationError> {
    let mut kept = Kept::new();
    for part in 0.. {
        let more = match reader.ask(Query::Uidls { part }).await? {
            Answer::Uidls(part) if part.is_empty() => break,
            Answer::Uidls(part) => uidls::decode(inbox.uid_validity, &part),
            _ => None,
        };
        kept.extend(more.ok_or_else(unexpected)?);
    }
    Ok(kept)
}
