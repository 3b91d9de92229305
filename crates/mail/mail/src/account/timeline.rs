//! The record with which a timeline opens: its floor of UIDVALIDITYs, and the orders that a restore undid.
//!
//! The record lies among the receipts, and once more in the graveyard, since either tree may be made
//! anew. The orders lie in the graveyard until the accounts are confirmed.

use bytes::Bytes;
use candor_store::{Epoch, Interrupt, ReadPages, WritePages};
use candor_tree::KeyRange;

use crate::account::{doubt, graveyard};
use crate::folder::validity::lift;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::request::receipts;
use crate::schema::{TimelineRecord, level, records};
use crate::{FolderId, ORDERS_PIECE_BYTES, ORDERS_ROW_BYTES, Refusal, TIMELINE_RECORD_LEVEL};
use crate::{TimelineReport, TimelineStep, UidValidity, ValidityMark};

/// In both trees.
const RECORD: &[u8] = &[40];
const ORDERS: u8 = 41;
const ROWS_PER_PIECE: u64 = (ORDERS_PIECE_BYTES / ORDERS_ROW_BYTES) as u64;

/// The latest, which may be that of an earlier timeline.
fn read(pages: &mut dyn ReadPages) -> Result<Option<TimelineRecord>> {
    match records::get(pages, receipts::TREE, RECORD) {
        Err(Stop::Interrupted(Interrupt::Damaged(_))) => {
            records::get(pages, graveyard::TREE, RECORD)
        }
        Ok(None) => Ok(unless_damaged(records::get(pages, graveyard::TREE, RECORD))?.flatten()),
        found => found,
    }
}

/// No earlier timeline has shown a higher value. A database's first timeline has none, and reads nothing.
pub(crate) fn floor(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<Option<UidValidity>> {
    if timeline == Epoch(0) {
        return Ok(None);
    }
    let record = read(pages)?.filter(|it| it.timeline == timeline);
    Ok(record.and_then(|it| it.floor))
}

fn is_open(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<bool> {
    Ok(doubt::are_confirmed(pages, timeline)?
        || read(pages)?.is_some_and(|it| it.timeline == timeline))
}

pub(crate) fn report(
    pages: &mut dyn ReadPages,
    timeline: Epoch,
    piece: Option<u32>,
) -> Result<TimelineReport> {
    let order_bytes = read(pages)?.and_then(|it| it.order_bytes);
    let mut orders = Vec::new();
    if let Some((piece, length)) = piece.zip(order_bytes) {
        let first = u64::from(piece) * ROWS_PER_PIECE;
        let end = length.div_ceil(ORDERS_ROW_BYTES as u64);
        for row in first..end.min(first + ROWS_PER_PIECE) {
            let found = records::get::<Bytes>(pages, graveyard::TREE, &row_key(row));
            match unless_damaged(found)?.flatten() {
                Some(bytes) => orders.extend(bytes),
                None => break,
            }
        }
    }
    Ok(TimelineReport {
        timeline,
        is_open: is_open(pages, timeline)?,
        order_bytes,
        orders: orders.into(),
    })
}

/// `meant` is the timeline for which the sender has gathered the step's facts.
pub(crate) fn take(
    pages: &mut dyn WritePages,
    meant: Epoch,
    step: &TimelineStep,
    timeline: Epoch,
) -> Result<()> {
    if !level::allows(pages, TIMELINE_RECORD_LEVEL)? {
        return Err(Stop::invalid("run `candor upgrade finish` first"));
    }
    if meant != timeline {
        return Err(Refusal::Unavailable.into());
    }
    match *step {
        _ if is_open(pages, timeline)? => Ok(()),
        TimelineStep::KeepOrders { piece, ref bytes } => keep_orders(pages, piece, bytes),
        TimelineStep::Open { mark, order_bytes } => open(pages, timeline, mark, order_bytes),
    }
}

fn keep_orders(pages: &mut dyn WritePages, piece: u32, bytes: &Bytes) -> Result<()> {
    if bytes.len() > ORDERS_PIECE_BYTES {
        return Err(Stop::over_limit("a piece of the undone orders is too long"));
    }
    let rows = u64::from(piece) * ROWS_PER_PIECE..;
    for (chunk, row) in bytes.chunks(ORDERS_ROW_BYTES).zip(rows) {
        // No login waits for a damaged page here. The list then reads as lost.
        if is_readable(pages, &row_key(row))? {
            let chunk = bytes.slice_ref(chunk);
            records::put(pages, graveyard::TREE, &row_key(row), &chunk)?;
        }
    }
    Ok(())
}

fn open(
    pages: &mut dyn WritePages,
    timeline: Epoch,
    mark: ValidityMark,
    order_bytes: Option<u64>,
) -> Result<()> {
    let earlier = read(pages)?;
    // The cluster may have lost its mark since then.
    let carried = earlier.and_then(|it| {
        let added = lift(timeline).saturating_sub(lift(it.timeline));
        Some(it.floor?.0.saturating_add(added))
    });
    let marked = (mark.0 > 0).then(|| mark.floor_in(timeline).0);
    let floor = carried.max(marked).map(|it| it.min(u32::MAX - 1));
    let record = TimelineRecord {
        timeline,
        floor: floor.map(UidValidity),
        order_bytes: order_bytes.or(earlier.and_then(|it| it.order_bytes)),
    };
    // Accounts that are added, here or after a move, begin above every raised folder.
    if let Some(floor) = floor
        && is_readable(pages, graveyard::HIGHEST_FOLDER)?
    {
        graveyard::bury(pages, None, FolderId(floor + 1), timeline)?;
    }
    save(pages, &record)
}

/// When the accounts are confirmed.
pub(crate) fn forget_orders(pages: &mut dyn WritePages) -> Result<()> {
    let Some(mut record) = read(pages)?.filter(|it| it.order_bytes.is_some()) else {
        return Ok(());
    };
    let all = KeyRange::prefix(&[ORDERS]);
    let rows = unless_damaged(records::keys(pages, graveyard::TREE, all, usize::MAX))?;
    for key in rows.unwrap_or_default() {
        records::delete(pages, graveyard::TREE, &key)?;
    }
    record.order_bytes = None;
    save(pages, &record)
}

fn save(pages: &mut dyn WritePages, record: &TimelineRecord) -> Result<()> {
    if is_readable(pages, RECORD)? {
        records::put(pages, graveyard::TREE, RECORD, record)?;
    }
    records::put(pages, receipts::TREE, RECORD, record)
}

fn is_readable(pages: &mut dyn ReadPages, key: &[u8]) -> Result<bool> {
    let first = records::first_key(pages, graveyard::TREE, KeyRange::prefix(key));
    Ok(unless_damaged(first)?.is_some())
}

fn row_key(row: u64) -> Vec<u8> {
    [&[ORDERS][..], &row.to_be_bytes()].concat()
}
