//! Makes a cell of the folded texts that a scan looks at.

use crate::imap::summaries::Packing;
use crate::imap::summaries::column::MAX_CELL_BYTES;
use crate::imap::summaries::grams::Grams;

/// It is in no UTF-8, so no string is found across two texts.
const TEXT_START: u8 = 0xff;

pub enum Gathered {
    Texts(Vec<u8>),
    Grams(Grams),
    /// The message gets no cell.
    TooLong,
}

impl Gathered {
    pub fn new(packing: Packing) -> Self {
        match packing {
            Packing::Column => Self::Texts(Vec::new()),
            Packing::Grams => Self::Grams(Grams::default()),
        }
    }

    pub fn add(&mut self, folded: &str) {
        match self {
            Self::Texts(cell) if cell.len() + folded.len() < MAX_CELL_BYTES => {
                cell.push(TEXT_START);
                cell.extend_from_slice(folded.as_bytes());
            }
            Self::Grams(grams) => grams.add(folded),
            _ => *self = Self::TooLong,
        }
    }

    pub fn into_cell(self) -> Option<Vec<u8>> {
        match self {
            Self::Texts(cell) => Some(cell),
            Self::Grams(grams) => Some(grams.into_cell()),
            Self::TooLong => None,
        }
    }
}
