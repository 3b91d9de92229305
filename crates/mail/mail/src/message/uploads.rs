//! The pieces of long messages.
//!
//! An upload is a draft in the account's tree until a message claims it. Its pieces are committed
//! like any change, so they survive a failover. They are invisible, so they need not wait for a long
//! change. Its sender keeps renewing it, so the uploads of a node that has died soon go.

use candor_store::WritePages;
use candor_tree::value::{self, CHUNK_BYTES, Value};
use candor_tree::{Progress, Tree, TreeError};

use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::job::bad_records::BadRecords;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::stop::{increase, reduce};
use crate::job::{Result, Stop, Time};
use crate::schema::{Charge, keys, records};
use crate::{Address, PIECE_BYTES, Refusal, UPLOAD_LEASE, UploadId};

pub(crate) const KEPT_SECONDS: u64 = UPLOAD_LEASE.as_secs();
/// Of one account. Two of the largest batches fit, and one job can look at them all.
const MAX_OPEN_UPLOADS: usize = 1100;

pub(crate) fn add_piece(
    pages: &mut dyn WritePages,
    address: &Address,
    upload: UploadId,
    offset: u64,
    piece: &[u8],
    mail_bytes: u64,
    now: Time,
) -> Result<()> {
    if !(1..=PIECE_BYTES).contains(&piece.len()) {
        return Err(Stop::invalid("a piece of an upload is empty or too long"));
    }
    let mut mailbox = Mailbox::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?;
    // A long change may have half changed the usage, which must not bounce mail.
    if !mailbox.header.has_long_change {
        mailbox.require_room(Charge {
            mail_bytes,
            overhead_bytes: 0,
        })?;
    }
    let (end, limit) = (
        offset.saturating_add(piece.len() as u64),
        mailbox.open_upload_limit(),
    );
    if end > limit {
        return Err(Stop::over_limit(format!(
            "an upload has at most {limit} bytes"
        )));
    }
    let tree = mailbox.ensure_tree(pages)?;
    require_share(pages, tree, upload, limit - end)?;
    disk_space::require(pages, piece.len() as u64)?;
    extend(pages, tree, upload, offset, piece, now)
}

/// Refuses while the account's other open uploads hold more than `bytes`. They will end or expire.
///
/// They are added up each time, since a counter would go wrong when the list of drafts is lost.
fn require_share(
    pages: &mut dyn WritePages,
    tree: Tree,
    upload: UploadId,
    mut bytes: u64,
) -> Result<()> {
    let mut others = value::open_drafts(pages, Value::new(tree, keys::UPLOADS))?;
    others.retain(|key| key[..] != keys::upload(upload)[..]);
    if others.len() >= MAX_OPEN_UPLOADS {
        return Err(Refusal::Unavailable.into());
    }
    for key in &others {
        let length = Value::new(tree, key).length(pages)?.unwrap_or(0);
        bytes = bytes.checked_sub(length).ok_or(Refusal::Unavailable)?;
    }
    Ok(())
}

pub(crate) fn renew(
    pages: &mut dyn WritePages,
    address: &Address,
    upload: UploadId,
    now: Time,
) -> Result<()> {
    let mailbox = Mailbox::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?;
    if let Some(tree) = mailbox.tree {
        Value::new(tree, &keys::upload(upload)).renew(pages, now.stamp())?;
    }
    Ok(())
}

pub(crate) fn extend(
    pages: &mut dyn WritePages,
    tree: Tree,
    upload: UploadId,
    offset: u64,
    piece: &[u8],
    now: Time,
) -> Result<()> {
    let key = keys::upload(upload);
    write_chunks(pages, Value::new(tree, &key), offset, piece, now.stamp()).map_err(explain)
}

/// A sender that got no answer to its append cannot know whether a message has the upload.
pub(crate) fn abandon(
    pages: &mut dyn WritePages,
    address: &Address,
    upload: UploadId,
) -> Result<()> {
    let mailbox = Mailbox::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?;
    if let Some(tree) = mailbox.tree
        && tree.get(pages, &keys::upload_users(upload))?.is_none()
    {
        Value::new(tree, &keys::upload(upload)).discard(pages)?;
    }
    Ok(())
}

/// For an upload that has lost a page. Returns whether it is gone: false if a message has it.
pub(crate) fn discard_if_open(
    pages: &mut dyn WritePages,
    address: &Address,
    key: &[u8],
) -> Result<bool> {
    let Some(tree) = Mailbox::find(pages, address)?.and_then(|it| it.tree) else {
        return Ok(false);
    };
    let upload = Value::new(tree, key);
    // One that no message has looks finished if the list of drafts was lost.
    if upload.is_open(pages)? || tree.get(pages, &keys::record_of(key))?.is_none() {
        upload.discard(pages)?;
        return Ok(true);
    }
    Ok(upload.is_discarded(pages)?)
}

/// More than one message may claim an upload, as when an account is a recipient twice.
pub(crate) fn claim(
    pages: &mut dyn WritePages,
    tree: Tree,
    upload: UploadId,
    bytes: u64,
) -> Result<()> {
    let finished = Value::new(tree, &keys::upload(upload)).finish(pages, bytes);
    finished.map_err(explain)?;
    let key = keys::upload_users(upload);
    let users: u64 = records::get(pages, tree, &key)?.unwrap_or(0);
    records::put(pages, tree, &key, &increase(users, 1)?)
}

pub(crate) fn release(pages: &mut dyn WritePages, tree: Tree, upload: UploadId) -> Result<()> {
    let key = keys::upload_users(upload);
    let users = reduce(records::require(pages, tree, &key)?, 1)?;
    if users > 0 {
        return records::put(pages, tree, &key, &users);
    }
    Value::new(tree, &keys::upload(upload)).discard(pages)?;
    records::delete(pages, tree, &key)
}

/// Frees some of the values that were discarded, and of the uploads that were forgotten.
pub(crate) fn reclaim(pages: &mut WriteMeter, now: Time, bad: &mut BadRecords) -> Result<Progress> {
    let older_than = now.stamp_before(KEPT_SECONDS);
    // Chunk by chunk, because only a value's next chunk is passed over if its leaf is damaged.
    while !pages.is_spent() {
        if value::reclaim_chosen_drafts(pages, older_than, 1, |key| bad.begin(key))?
            == Progress::Done
        {
            return Ok(Progress::Done);
        }
        pages.charge(CHANGE_WORK);
    }
    Ok(Progress::More)
}

pub(crate) fn write_chunks(
    pages: &mut dyn WritePages,
    value: Value,
    mut offset: u64,
    bytes: &[u8],
    stamp: u64,
) -> std::result::Result<(), TreeError> {
    for chunk in bytes.chunks(CHUNK_BYTES) {
        value.write_chunk(pages, offset, chunk, stamp)?;
        offset += chunk.len() as u64;
    }
    Ok(())
}

/// The pieces have been reclaimed, or the list of drafts was lost, which closes every upload.
/// Sending the message again will work.
fn explain(error: TreeError) -> Stop {
    match error {
        TreeError::DraftGone | TreeError::Gap { .. } | TreeError::Conflict => {
            Refusal::Unavailable.into()
        }
        TreeError::WrongLength { expected, stored } if stored < expected => {
            Refusal::Unavailable.into()
        }
        TreeError::WrongLength { .. } => Stop::invalid("the upload holds more bytes than these"),
        other => other.into(),
    }
}
