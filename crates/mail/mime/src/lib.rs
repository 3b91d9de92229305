//! The structure of a message, found once as it streams in.
//!
//! A [`Scanner`] makes the [`Structure`] that is stored beside a message, so that IMAP can list
//! and cut it without parsing it again. Any bytes at all have a structure. Where the RFCs leave
//! room, we do as Dovecot does, because that is what mail apps are tested against.

mod address;
mod charset;
mod codec;
mod collation;
mod content;
mod date;
mod decoder;
mod encoder;
mod envelope;
mod header;
mod html;
mod iso_2022;
mod jis_x_0213;
mod lexer;
mod message_id;
mod parameters;
mod preview;
mod rare_charsets;
mod scanner;
mod structure;
mod subject;
mod text;
mod transfer;

pub use address::{
    Address, parse_list as parse_addresses, parse_whole_list as parse_all_addresses,
};
pub use charset::{Charset, TextDecoder};
pub use codec::{BadStructure, MAX_ENCODED_BYTES};
pub use collation::{UNICODE_VERSIONS, fold, fold_into, squeeze};
pub use content::{Content, Disposition};
pub use date::{Date, format_date, parse_date};
pub use decoder::{Decoder, Stretch, UnknownEncoding};
pub use encoder::Encoder;
pub use envelope::Envelope;
pub use header::{Field, fields};
pub use html::after_tag;
pub use lexer::keywords;
pub use message_id::{MessageId, bare_message_id};
pub use parameters::Parameter;
pub use scanner::{FlatPart, FlatScanner, MAX_DEPTH, Scanner};
pub use structure::{Inside, Part, Section, Structure};
pub use subject::BaseSubject;
pub use text::decode_header;
pub use transfer::TransferDecoder;
