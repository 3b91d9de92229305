//! The stored form: a version byte, then a message, all in postcard.
//!
//! ```text
//! message = Envelope part
//! part    = Frame Content (nothing | part... | message)
//! ```
//!
//! The recursion is ours and not serde's, so that it has a limit.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Envelope, Inside, MAX_DEPTH, Part, Structure};

/// No structure from a [`crate::Scanner`] encodes to more, whatever prefix it is given.
pub const MAX_ENCODED_BYTES: usize = 250_000;
/// Four integers of ten bytes, and the shape.
pub(crate) const MAX_FRAME_BYTES: usize = 46;
/// The layout is the same in both. In this one the envelope may lack some of the header's text.
const VERSION_OF_ANY_ENVELOPE: u8 = 1;
const VERSION_OF_WHOLE_ENVELOPE: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadStructure {
    #[error("a message's stored structure has version {0}, which this release can't read")]
    Version(u8),
    #[error("a message's stored structure is malformed")]
    Malformed,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    start: u64,
    header_bytes: u64,
    body_bytes: u64,
    lines: u64,
    shape: Shape,
}

#[derive(Serialize, Deserialize)]
enum Shape {
    Nothing,
    Parts(u32),
    Message,
}

impl Structure {
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(512);
        output.push(match self.is_envelope_whole {
            true => VERSION_OF_WHOLE_ENVELOPE,
            false => VERSION_OF_ANY_ENVELOPE,
        });
        put_message(self, &mut output);
        output.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, BadStructure> {
        let mut structure = Self::decode_as_stored(bytes)?;
        structure.root.update();
        Ok(structure)
    }

    /// Whether a stored structure lacks parts that a scan of its message would find now. Releases up to
    /// 0.4.0 read no encoded boundary. The answer is quick for a structure that has none.
    pub fn needs_another_scan(bytes: &[u8]) -> bool {
        let ends_the_name =
            |at: usize| bytes[at.saturating_sub(8)..at].eq_ignore_ascii_case(b"boundary");
        let is_unread =
            |it: &Part| it.hides_its_body() && it.content.parameter("boundary*").is_some();
        memchr::memchr_iter(b'*', bytes).any(ends_the_name)
            && Self::decode_as_stored(bytes).is_ok_and(|it| it.parts().any(is_unread))
    }

    fn decode_as_stored(bytes: &[u8]) -> Result<Self, BadStructure> {
        let mut input = after_version(bytes)?;
        let structure = take_message(&mut input, 1).filter(|_| input.is_empty());
        Ok(Self {
            is_envelope_whole: bytes[0] == VERSION_OF_WHOLE_ENVELOPE,
            ..structure.ok_or(BadStructure::Malformed)?
        })
    }
}

impl Envelope {
    /// That of a stored structure, whose parts are not looked at.
    pub fn decode(structure: &[u8]) -> Result<Self, BadStructure> {
        take(&mut after_version(structure)?).ok_or(BadStructure::Malformed)
    }
}

fn after_version(bytes: &[u8]) -> Result<&[u8], BadStructure> {
    match bytes.split_first() {
        Some((&(VERSION_OF_ANY_ENVELOPE | VERSION_OF_WHOLE_ENVELOPE), rest)) => Ok(rest),
        Some((&version, _)) => Err(BadStructure::Version(version)),
        None => Err(BadStructure::Malformed),
    }
}

pub(crate) fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("plain data can be counted")
}

fn put(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("plain data can be written to memory");
}

fn put_message(message: &Structure, output: &mut Vec<u8>) {
    put(&message.envelope, output);
    put_part(&message.root, output);
}

fn put_part(part: &Part, output: &mut Vec<u8>) {
    let frame = Frame {
        start: part.header.start,
        header_bytes: part.header.end - part.header.start,
        body_bytes: part.body_bytes(),
        lines: part.lines,
        shape: match &part.inside {
            Inside::Nothing => Shape::Nothing,
            Inside::Parts(parts) => Shape::Parts(parts.len() as u32),
            Inside::Message(_) => Shape::Message,
        },
    };
    put(&(frame, &part.content), output);
    match &part.inside {
        Inside::Nothing => {}
        Inside::Parts(parts) => parts.iter().for_each(|part| put_part(part, output)),
        Inside::Message(message) => put_message(message, output),
    }
}

fn take<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

fn take_message(input: &mut &[u8], depth: usize) -> Option<Structure> {
    Some(Structure {
        envelope: take(input)?,
        root: take_part(input, depth)?,
        is_envelope_whole: false,
    })
}

fn take_part(input: &mut &[u8], depth: usize) -> Option<Part> {
    if depth > MAX_DEPTH {
        return None;
    }
    let (frame, content): (Frame, _) = take(input)?;
    let body_start = frame.start.checked_add(frame.header_bytes)?;
    Some(Part {
        header: frame.start..body_start,
        body: body_start..body_start.checked_add(frame.body_bytes)?,
        lines: frame.lines,
        content,
        inside: match frame.shape {
            Shape::Nothing => Inside::Nothing,
            Shape::Parts(0) => return None,
            Shape::Parts(count) => {
                let parts = (0..count).map(|_| take_part(input, depth + 1));
                Inside::Parts(parts.collect::<Option<_>>()?)
            }
            Shape::Message => Inside::Message(Box::new(take_message(input, depth + 1)?)),
        },
    })
}
