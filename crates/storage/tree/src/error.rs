use candor_store::{Interrupt, JobError, PageId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TreeError {
    #[error(transparent)]
    Interrupted(#[from] Interrupt),
    #[error("page {page} is malformed: {what}")]
    Malformed { page: PageId, what: &'static str },
    #[error("a key of {length} bytes is over the limit of {limit}")]
    KeyTooLong { length: usize, limit: usize },
    #[error("a value or chunk of {length} bytes is over the limit of {limit}")]
    ValueTooLong { length: usize, limit: usize },
    #[error("the database has reached its largest size")]
    Full,
    #[error("page {page} cannot be freed, because it is not allocated")]
    NotAllocated { page: PageId },
    #[error("no value is stored under this key")]
    NoSuchValue,
    #[error("different bytes are already stored under this key")]
    Conflict,
    #[error("a chunk at offset {offset} would leave a gap after the {stored} bytes stored so far")]
    Gap { offset: u64, stored: u64 },
    #[error("the value should have {expected} bytes, but {stored} are stored")]
    WrongLength { expected: u64, stored: u64 },
    #[error("the draft was never started, or has been discarded or reclaimed")]
    DraftGone,
}

pub(crate) type Result<T> = std::result::Result<T, TreeError>;

pub(crate) fn malformed(page: PageId, what: &'static str) -> TreeError {
    TreeError::Malformed { page, what }
}

/// For a read that the work can do without: a page that is waiting for repair gives `None`.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(TreeError::Interrupted(Interrupt::Damaged(_))) => Ok(None),
        other => other.map(Some),
    }
}

pub(crate) fn check_key_length(key: &[u8], limit: usize) -> Result<()> {
    match key.len() {
        length if length > limit => Err(TreeError::KeyTooLong { length, limit }),
        _ => Ok(()),
    }
}

pub(crate) fn check_value_length(value: &[u8], limit: usize) -> Result<()> {
    match value.len() {
        length if length > limit => Err(TreeError::ValueTooLong { length, limit }),
        _ => Ok(()),
    }
}

impl JobError for TreeError {
    fn interrupt(&self) -> Option<&Interrupt> {
        match self {
            Self::Interrupted(interrupt) => Some(interrupt),
            _ => None,
        }
    }
}
