mod access;
mod ids;

pub use access::{Interrupt, MAX_JOB_PAGES, ReadPages, WritePages};
pub use ids::PageId;

pub const PAGE_BYTES: usize = 16 * 1024;
pub const PAYLOAD_BYTES: usize = PAGE_BYTES - 64;
pub type Payload = [u8; PAYLOAD_BYTES];
