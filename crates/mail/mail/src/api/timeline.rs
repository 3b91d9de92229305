//! What a timeline inherits from those before it: journal/timeline-record.md.

use bytes::Bytes;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::ValidityMark;

pub const TIMELINE_RECORD_LEVEL: u64 = 6;
/// The undone orders travel in pieces of this size, but for the last.
pub const ORDERS_PIECE_BYTES: usize = 64 * ORDERS_ROW_BYTES;
pub(crate) const ORDERS_ROW_BYTES: usize = 2048;

pub const OPERATORS_WORD_LEVEL: u64 = 7;

/// What an operator may say after a forcing or a restore, beside confirming the accounts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Word {
    /// The database's accounts are right, but it may lack addresses.
    Open,
    /// The scripts of all the database's accounts may drop and send mail again.
    AllowAllScripts,
    /// Those of the request's account may.
    AllowScript,
}

/// Each is answered `Done`. It changes nothing once the timeline is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TimelineStep {
    /// The list of the orders that a restore has undone. Its bytes mean nothing to the database.
    KeepOrders { piece: u32, bytes: Bytes },
    /// Writes the record. Without `order_bytes`, it keeps the list that the timeline before had.
    Open {
        mark: ValidityMark,
        order_bytes: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineReport {
    pub timeline: Epoch,
    /// It has its record, or needs none since its accounts have been confirmed.
    pub is_open: bool,
    /// The length of the list of undone orders, if there is one.
    pub order_bytes: Option<u64>,
    /// The piece of that list that was asked for. It is cut short if a page of it is lost.
    pub orders: Bytes,
}
