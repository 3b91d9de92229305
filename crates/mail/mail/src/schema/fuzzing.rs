//! The way in for the fuzzer of stored records.

use bytes::Bytes;
use candor_store::Epoch;

use super::records::Stored;
use super::*;
use crate::{Era, FolderId, Owner, Scripts};

/// Reads the bytes as each stored type, and tells how many took them.
///
/// # Panics
/// If a record that was read does not survive being written and read again.
pub fn read_as_every_record(bytes: &[u8]) -> usize {
    macro_rules! count {
        ($($type:ty),*) => { 0 $(+ usize::from(is_read::<$type>(bytes)))* };
    }
    count! {
        u64, Era, FolderId, Bytes, Vec<String>, Vec<(u32, u32)>, Vec<Run>, (Epoch, FolderId),
        Listing, Highest, Former, Owner, Header, Named, FolderState, StoredMessage, Scripts, Note,
        Past, Left, Intent, Advance, Entry, Queued, Receipt, crate::SlotTable, StandIn, Hidden,
        summaries::StoredSummary, tails::Stream, tails::Fragment, tails::PageUsers,
        Served, FlagChunk, ChunkGroup, Holding, Conversion, Arrivals,
        message_index::IndexRoot, message_index::Indexed
    }
}

fn is_read<T: Stored>(bytes: &[u8]) -> bool {
    let Ok(record) = T::decode(bytes) else {
        return false;
    };
    let (name, mut written, mut again) = (std::any::type_name::<T>(), Vec::new(), Vec::new());
    record.encode(&mut written);
    let reread = T::decode(&written).unwrap_or_else(|error| panic!("a written {name} {error}"));
    reread.encode(&mut again);
    assert_eq!(again, written, "{name}");
    true
}
