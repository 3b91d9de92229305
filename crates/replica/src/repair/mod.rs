//! Getting pending pages from the other copies, and supplying theirs.
//!
//! Any copy may be a source, trusted or not: the store checks each patch against its own log (I8).

mod fetcher;
mod source;

pub(crate) use fetcher::Fetcher;
pub(crate) use source::Source;

/// The most pages in one request.
const BATCH_PAGES: usize = 32;
