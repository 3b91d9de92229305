//! The identifiers that tie replies to the messages that they answer.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::lexer::Lexer;

/// Mail apps trim their own lists long before this.
const MAX_REFERENCES: usize = 128;

/// A digest, since identifiers are long and are only ever compared. A forged collision gains a
/// sender nothing: anyone may name any identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MessageId(pub [u8; 8]);

impl MessageId {
    /// The valid identifiers in a field's value. Quotes, blanks and comments make no difference.
    pub fn all_in(value: &[u8]) -> impl Iterator<Item = Self> {
        let (mut lexer, mut text) = (Lexer::new(value), Vec::new());
        std::iter::from_fn(move || {
            loop {
                lexer.take_while(|byte| byte != b'<');
                lexer.next_byte()?;
                text.clear();
                read_inside(&mut lexer, &mut text);
                if lexer.eat(b'>') && text.contains(&b'@') {
                    return Some(Self(XxHash3_64::oneshot(&text).to_le_bytes()));
                }
            }
        })
    }
}

/// The first identifier in a field's value, without its brackets, quotes, blanks and comments.
/// Unlike [`MessageId::all_in`] it takes an invalid one too, as senders of unwanted mail write them.
pub fn bare_message_id(value: &[u8]) -> Vec<u8> {
    let (mut lexer, mut text) = (Lexer::new(value), Vec::new());
    read_inside(&mut lexer, &mut text);
    while lexer.eat(b'<') {
        text.clear();
        read_inside(&mut lexer, &mut text);
    }
    text
}

fn read_inside(lexer: &mut Lexer, text: &mut Vec<u8>) {
    let is_plain = |byte: u8| !byte.is_ascii_whitespace() && !b"<>(\"".contains(&byte);
    loop {
        lexer.skip_blanks();
        match lexer.peek() {
            None | Some(b'<' | b'>') => return,
            Some(b'"') => text.extend(lexer.quoted().into_iter().flatten()),
            Some(_) => text.extend_from_slice(lexer.take_while(is_plain)),
        }
    }
}

pub(crate) fn parse_references(value: &[u8]) -> Vec<MessageId> {
    let mut references = MessageId::all_in(value).collect();
    cut_references(&mut references, MAX_REFERENCES);
    references
}

/// Keeps the start of the thread, and the nearest ancestors.
pub(crate) fn cut_references(references: &mut Vec<MessageId>, limit: usize) {
    let excess = references.len().saturating_sub(limit);
    if excess > 0 {
        let first = usize::from(limit > 1);
        references.drain(first..first + excess);
        references.shrink_to_fit();
    }
}
