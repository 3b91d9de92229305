//! Undoes a part's transfer encoding for a search, which takes an unknown one for none.

use std::borrow::Cow;

use crate::{Content, Decoder};

#[derive(Clone)]
pub struct TransferDecoder(Decoder);

impl TransferDecoder {
    pub fn new(content: &Content) -> Self {
        Self(Decoder::of(content).unwrap_or_default())
    }

    pub fn decode<'a>(&mut self, piece: &'a [u8], is_last: bool) -> Cow<'a, [u8]> {
        if self.0.is_plain() {
            return piece.into();
        }
        let mut bytes = Vec::new();
        self.0.feed(piece, &mut bytes);
        if is_last {
            std::mem::take(&mut self.0).finish(&mut bytes);
        }
        bytes.into()
    }
}
