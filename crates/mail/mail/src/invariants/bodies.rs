//! A mailbox's stored messages and uploads, against the entries that refer to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_store::ReadPages;
use candor_tree::value::Value;
use candor_tree::{KeyRange, Tree};

use super::{Drafts, all_keys};
use crate::UploadId;
use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::message::copies;
use crate::schema::keys::{self, Part};
use crate::schema::{Entry, StoredId, StoredMessage, Task, records};

pub(super) fn check(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    task: Option<&Task>,
    entries: &[Entry],
) -> Result<()> {
    let tree = mailbox.tree()?;
    let mut by_stored = BTreeMap::<u64, Vec<&Entry>>::new();
    for entry in entries {
        by_stored.entry(entry.stored.0).or_default().push(entry);
    }
    let mut users = BTreeMap::<[u8; 16], u64>::new();
    for (&id, entries) in &by_stored {
        ensure!(
            id <= mailbox.header.last_stored.0,
            "a body's id was given out",
            id
        );
        if let Some(upload) = check_stored(pages, tree, StoredId(id), entries)? {
            *users.entry(upload.0).or_default() += 1;
        }
    }
    for key in all_keys(pages, tree, keys::every::stored())? {
        let is_used = by_stored.contains_key(&u64::from_be_bytes(keys::parse_id(&key)?));
        let is_chunk = keys::value_of(&key).is_some();
        ensure!(is_used || is_chunk, "a body is in some folder", key);
    }
    for key in all_keys(pages, tree, keys::every::copy_counts())? {
        let first = u64::from_be_bytes(keys::parse_id(&key[1..])?) * keys::COPY_CHUNK_IDS;
        for (count, id) in records::require::<Bytes>(pages, tree, &key)?
            .into_iter()
            .zip(first..)
        {
            ensure!(
                count == 0 || by_stored.contains_key(&id),
                "a counted copy exists",
                id
            );
        }
    }

    let mut counted = BTreeMap::new();
    for key in all_keys(pages, tree, KeyRange::prefix(keys::UPLOADS))? {
        if keys::value_of(&key).is_none() {
            counted.insert(keys::parse_id(&key)?, records::require(pages, tree, &key)?);
        }
    }
    // A batch claims its uploads before it stores their messages.
    let is_counted = match task {
        Some(Task::Append(_)) => (users.iter()).all(|(id, users)| counted.get(id) >= Some(users)),
        _ => counted == users,
    };
    ensure!(is_counted, "an upload counts its users", (counted, users));
    Ok(())
}

/// Returns the upload that it uses, if any.
fn check_stored(
    pages: &mut dyn ReadPages,
    tree: Tree,
    id: StoredId,
    entries: &[&Entry],
) -> Result<Option<UploadId>> {
    let stored: StoredMessage = records::require(pages, tree, &keys::stored(id, Part::Record))?;
    let copies = u64::from(copies::of(pages, tree, id)?);
    ensure!(
        stored.references > 0,
        "a record keeps the last reference",
        id.0
    );
    let counts = (
        stored.references.saturating_add(copies),
        entries.len() as u64,
    );
    ensure!(
        counts.0 == counts.1,
        "a body counts its entries",
        (id.0, counts)
    );

    let mut length = |key: &[u8]| -> Result<u64> {
        let value = Value::new(tree, key);
        ensure!(
            !value.is_discarded(pages)?,
            "a body is not being freed",
            key
        );
        Ok(value.length(pages)?.unwrap_or(0))
    };
    let structure = length(&keys::stored(id, Part::Structure))?;
    let mut packed = length(&keys::stored(id, Part::LastPiece))?;
    if let Some(tail) = &stored.tail {
        ensure!(tail.from == packed, "a tail follows its last piece", id.0);
        packed += tail.length();
    }
    if let Some((upload, _)) = stored.uploaded {
        packed += length(&keys::upload(upload))?;
    }
    if let Some(cooling) = stored.cooling {
        let whole = (cooling.hot_packed_bytes).saturating_add(cooling.object.bytes);
        let in_pages = if cooling.is_cold {
            cooling.hot_packed_bytes
        } else {
            whole
        };
        ensure!(
            packed == in_pages,
            "an object has the rest of its body",
            id.0
        );
        let has_pieces =
            stored.uploaded.is_some() || stored.tail.as_ref().is_none_or(|it| it.from > 0);
        ensure!(
            !(cooling.is_cold && has_pieces),
            "a cold body has only a tail",
            id.0
        );
        packed = whole;
    }
    let unpacked = candor_pack::unpacked_bytes(&stored.blocks, packed);
    let found = (
        unpacked.map(|it| it + stored.prefix.len() as u64),
        structure,
    );
    for entry in entries {
        let told = (Some(entry.bytes), u64::from(entry.structure_bytes));
        ensure!(
            told == found,
            "a body is as long as its entry says",
            (id.0, told, found)
        );
    }
    Ok(stored.uploaded.map(|(upload, _)| upload))
}

/// Otherwise nothing would ever free them.
pub(super) fn check_values_are_used(
    pages: &mut dyn ReadPages,
    tree: Tree,
    drafts: &Drafts,
) -> Result<()> {
    for key in all_keys(pages, tree, KeyRange::all())? {
        let Some(value) = keys::value_of(&key) else {
            continue;
        };
        let is_used = tree.get(pages, &keys::record_of(value))?.is_some();
        let is_draft = drafts.contains(&(tree.root(), value.to_vec()));
        ensure!(
            is_used || is_draft,
            "a large value has a record, or is a draft",
            value
        );
    }
    Ok(())
}
