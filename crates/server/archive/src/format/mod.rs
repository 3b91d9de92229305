//! The objects. No log or page is ever changed, and each object can be checked alone.
//!
//! ```text
//! histories/<cluster>                          the layout, and the storage secret under the key
//! <cluster>/description                        the same again
//! <cluster>/label-1, label-2                   the archive's id, and its owner's claim
//! <cluster>/marks/<node>                       how far that node's uploads are complete
//! <cluster>/set-aside/<id>/..                  what `candor archive resume` found to be another cluster's
//! <cluster>/db<N>/<timeline>/log/<shard>/<start>-<end>-<time>     a segment of the log
//!                           /tails/<start>-<end>-<time>           log that may have been committed
//!                           /sets/<from>-<through>-<time>-<kind>  a page set's manifest
//!                           /packs/<time>-<random>                pages, and parts of the index
//!                           /damaged/<time>-<random>              a scrub found that pack damaged
//!                           /clock                                only its date is read
//!                           /scrubbed                             when it was last read back
//! ```

mod description;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod names;
pub(crate) mod note;
mod page_set;
mod seal;
mod segment;

pub(crate) use description::Refusal;
pub use description::{Description, Key};
pub use names::UnixMs;
pub(crate) use names::{PackName, SegmentName, SetKind, SetName, shard_of};
pub(crate) use page_set::{Index, Location, Manifest, PAGE_BLOCK_BYTES, Pack, RANGE_PAGES, Stored};
pub(crate) use seal::Seal;
pub(crate) use segment::{Delay, LOG_BLOCK_BYTES, Mark, Segment, Trailer};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Flaw;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it can be encoded")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Flaw> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Flaw::Inconsistent),
    }
}
