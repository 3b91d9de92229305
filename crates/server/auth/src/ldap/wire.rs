//! The three LDAP requests that a login needs, and their replies (RFC 4511), in BER.
//!
//! `ldap3` compiles the filter. Its client is not used: it panics on a malformed reply.

use std::io::{self, ErrorKind};

use bytes::BytesMut;
use ldap3::asn1::{ASNTag, write};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Of all replies to one request. That is room for about 25,000 addresses.
const MAX_REPLY_BYTES: usize = 1 << 20;
/// Entries and references, before a search's result.
const MAX_REPLIES: usize = 64;
/// A search also finds the entries that spell the address otherwise.
const MAX_ENTRIES: u8 = 16;

const BOOLEAN: u8 = 0x01;
const INTEGER: u8 = 0x02;
const STRING: u8 = 0x04;
const ENUMERATED: u8 = 0x0a;
const SEQUENCE: u8 = 0x30;
const SET: u8 = 0x31;
const BIND: u8 = 0x60;
const BIND_RESULT: u8 = 0x61;
const SEARCH: u8 = 0x63;
const SEARCH_ENTRY: u8 = 0x64;
const SEARCH_RESULT: u8 = 0x65;
const SEARCH_REFERENCE: u8 = 0x73;
const EXTENDED: u8 = 0x77;
const EXTENDED_RESULT: u8 = 0x78;
/// A bind's password, or an extended request's name.
const FIRST_CHOICE: u8 = 0x80;
const OR: u8 = 0xa1;

const VERSION: u8 = 3;
const WHOLE_SUBTREE: u8 = 2;
const START_TLS: &[u8] = b"1.3.6.1.4.1.1466.20037";
const NO_ATTRIBUTES: &[u8] = b"1.1";

pub const SUCCESS: u8 = 0;
pub const NO_PASSWORD: u8 = 48;
pub const INVALID_CREDENTIALS: u8 = 49;

pub struct Reply {
    pub code: u8,
    pub text: String,
    pub entries: Vec<Entry>,
}

pub struct Entry {
    pub name: Vec<u8>,
    /// Of all the attributes that were asked for.
    pub values: Vec<String>,
}

/// One request at a time. After an error, or a request that was dropped, it is of no more use.
pub struct Connection<S> {
    stream: S,
    last_id: u8,
}

pub fn compile_filter(text: &str) -> Option<Vec<u8>> {
    let mut bytes = BytesMut::new();
    write::encode_into(&mut bytes, ldap3::parse_filter(text).ok()?.into_structure()).ok()?;
    Some(bytes.into())
}

pub fn any_of(filters: &[Vec<u8>]) -> Vec<u8> {
    match filters {
        [filter] => filter.clone(),
        _ => element(OR, &filters.concat()),
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, last_id: 0 }
    }

    pub async fn start_tls(&mut self) -> io::Result<Reply> {
        let name = element(FIRST_CHOICE, START_TLS);
        self.ask(element(EXTENDED, &name), EXTENDED_RESULT).await
    }

    pub async fn bind(&mut self, name: &[u8], password: &[u8]) -> io::Result<Reply> {
        let fields = [
            element(INTEGER, &[VERSION]),
            element(STRING, name),
            element(FIRST_CHOICE, password),
        ];
        self.ask(element(BIND, &fields.concat()), BIND_RESULT).await
    }

    pub async fn search(
        &mut self,
        base: &str,
        filter: &[u8],
        attributes: &[&str],
    ) -> io::Result<Reply> {
        let mut wanted = Vec::from_iter(attributes.iter().map(|it| element(STRING, it.as_bytes())));
        if wanted.is_empty() {
            wanted.push(element(STRING, NO_ATTRIBUTES));
        }
        let (follows_aliases, time_limit, names_only) = (0, 0, 0);
        let fields = [
            element(STRING, base.as_bytes()),
            element(ENUMERATED, &[WHOLE_SUBTREE]),
            element(ENUMERATED, &[follows_aliases]),
            element(INTEGER, &[MAX_ENTRIES]),
            element(INTEGER, &[time_limit]),
            element(BOOLEAN, &[names_only]),
            filter.into(),
            element(SEQUENCE, &wanted.concat()),
        ];
        self.ask(element(SEARCH, &fields.concat()), SEARCH_RESULT)
            .await
    }

    async fn ask(&mut self, request: Vec<u8>, result_tag: u8) -> io::Result<Reply> {
        // Ids up to 127 have one byte, and 0 is for the server's own notices.
        self.last_id = self.last_id % 127 + 1;
        let message = [element(INTEGER, &[self.last_id]), request].concat();
        self.stream.write_all(&element(SEQUENCE, &message)).await?;
        self.stream.flush().await?;
        let (mut entries, mut room) = (Vec::new(), MAX_REPLY_BYTES);
        for _ in 0..MAX_REPLIES {
            let message = self.read_message(room).await?;
            room -= message.len();
            let mut message = &message[..];
            if expect(&mut message, INTEGER)? != [self.last_id] {
                return Err(malformed());
            }
            match take(&mut message)? {
                (SEARCH_ENTRY, entry) => entries.push(parse_entry(entry)?),
                (SEARCH_REFERENCE, _) => {}
                (tag, mut result) if tag == result_tag => {
                    let &[code] = expect(&mut result, ENUMERATED)? else {
                        return Err(malformed());
                    };
                    let _matched_name = expect(&mut result, STRING)?;
                    let text = String::from_utf8_lossy(expect(&mut result, STRING)?).into();
                    return Ok(Reply {
                        code,
                        text,
                        entries,
                    });
                }
                _ => return Err(malformed()),
            }
        }
        Err(malformed())
    }

    /// Reads no further than its end, since TLS may follow.
    async fn read_message(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut header = vec![0; 2];
        self.stream.read_exact(&mut header).await?;
        header.resize(2 + extra_length_bytes(header[1]), 0);
        self.stream.read_exact(&mut header[2..]).await?;
        let (SEQUENCE, length) = take_header(&mut &header[..])? else {
            return Err(malformed());
        };
        if length > max_bytes {
            let why = format!("the reply has over {MAX_REPLY_BYTES} bytes");
            return Err(io::Error::new(ErrorKind::InvalidData, why));
        }
        let mut message = vec![0; length];
        self.stream.read_exact(&mut message).await?;
        Ok(message)
    }
}

fn parse_entry(mut bytes: &[u8]) -> io::Result<Entry> {
    let (name, mut values) = (expect(&mut bytes, STRING)?.into(), Vec::new());
    let mut attributes = expect(&mut bytes, SEQUENCE)?;
    while !attributes.is_empty() {
        let mut attribute = expect(&mut attributes, SEQUENCE)?;
        let _type = expect(&mut attribute, STRING)?;
        let mut set = expect(&mut attribute, SET)?;
        while !set.is_empty() {
            values.push(String::from_utf8_lossy(expect(&mut set, STRING)?).into());
        }
    }
    Ok(Entry { name, values })
}

fn element(tag: u8, content: &[u8]) -> Vec<u8> {
    match content.len() {
        length @ ..0x80 => [&[tag, length as u8], content].concat(),
        length => [&[tag, 0x84], &(length as u32).to_be_bytes()[..], content].concat(),
    }
}

fn extra_length_bytes(first: u8) -> usize {
    first.saturating_sub(0x80).into()
}

fn take_header(bytes: &mut &[u8]) -> io::Result<(u8, usize)> {
    let Some(&[tag, first]) = bytes.split_off(..2) else {
        return Err(malformed());
    };
    match (first, bytes.split_off(..extra_length_bytes(first))) {
        (..=0x7f, _) => Ok((tag, first.into())),
        (0x81..=0x84, Some(digits)) => {
            let length = (digits.iter()).fold(0, |sum, &digit| sum << 8 | usize::from(digit));
            Ok((tag, length))
        }
        _ => Err(malformed()),
    }
}

fn take<'a>(bytes: &mut &'a [u8]) -> io::Result<(u8, &'a [u8])> {
    let (tag, length) = take_header(bytes)?;
    Ok((tag, bytes.split_off(..length).ok_or_else(malformed)?))
}

fn expect<'a>(bytes: &mut &'a [u8], wanted: u8) -> io::Result<&'a [u8]> {
    let (tag, content) = take(bytes)?;
    (tag == wanted).then_some(content).ok_or_else(malformed)
}

fn malformed() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the reply is not the expected LDAP")
}
