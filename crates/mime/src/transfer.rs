//! Undoes a part's transfer encoding in pieces, which may be cut anywhere.
//!
//! The libraries' decoders give up at the first flaw, and one bad line must not hide the others.

use std::borrow::Cow;

use crate::Content;

pub struct TransferDecoder(State);

enum State {
    Plain,
    /// The bits that do not yet make a byte.
    Base64 {
        bits: u32,
        count: u32,
    },
    /// An escape that has begun.
    QuotedPrintable {
        held: Vec<u8>,
    },
}

impl TransferDecoder {
    pub fn new(content: &Content) -> Self {
        Self(match &content.encoding.to_ascii_lowercase()[..] {
            b"base64" => State::Base64 { bits: 0, count: 0 },
            b"quoted-printable" => State::QuotedPrintable { held: Vec::new() },
            _ => State::Plain,
        })
    }

    pub fn decode<'a>(&mut self, piece: &'a [u8], is_last: bool) -> Cow<'a, [u8]> {
        match &mut self.0 {
            State::Plain => piece.into(),
            State::Base64 { bits, count } => base64(piece, bits, count).into(),
            State::QuotedPrintable { held } => {
                let mut bytes = quoted_printable(piece, held);
                if is_last && held.len() > 1 {
                    bytes.append(held);
                }
                bytes.into()
            }
        }
    }
}

fn base64(piece: &[u8], bits: &mut u32, count: &mut u32) -> Vec<u8> {
    const DIGITS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    const VALUES: [Option<u8>; 256] = {
        let (mut values, mut value) = ([None; 256], 0);
        while value < DIGITS.len() {
            values[DIGITS[value] as usize] = Some(value as u8);
            value += 1;
        }
        values
    };
    let mut bytes = Vec::with_capacity(piece.len());
    for &byte in piece {
        match VALUES[usize::from(byte)] {
            Some(value) => (*bits, *count) = (*bits << 6 | u32::from(value), *count + 6),
            None if byte == b'=' => *count = 0,
            None => {}
        }
        if *count >= 8 {
            *count -= 8;
            bytes.push((*bits >> *count) as u8);
        }
    }
    bytes
}

fn quoted_printable(piece: &[u8], held: &mut Vec<u8>) -> Vec<u8> {
    const MAX_PADDING_BYTES: usize = 80;
    let digit = |byte: u8| char::from(byte).to_digit(16).map(|value| value as u8);
    let mut bytes = Vec::with_capacity(piece.len());
    for &byte in piece {
        if let [_, rest @ ..] = &held[..] {
            let is_padding = rest.first().is_none_or(u8::is_ascii_whitespace);
            match (rest.first().and_then(|&high| digit(high)), digit(byte)) {
                (Some(high), Some(low)) => {
                    bytes.push(high << 4 | low);
                    held.clear();
                    continue;
                }
                _ if is_padding && byte == b'\n' => {
                    held.clear();
                    continue;
                }
                (_, low)
                    if rest.is_empty() && low.is_some()
                        || is_padding
                            && byte.is_ascii_whitespace()
                            && rest.len() < MAX_PADDING_BYTES =>
                {
                    held.push(byte);
                    continue;
                }
                _ => bytes.append(held),
            }
        }
        match byte {
            b'=' => held.push(byte),
            _ => bytes.push(byte),
        }
    }
    bytes
}
