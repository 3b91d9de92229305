//! Address lists (RFC 5322 section 3.4), with the obsolete forms and the usual mistakes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::encoded_bytes;
use crate::lexer::Lexer;

pub(crate) const MAX_ADDRESSES: usize = 2000;
/// IMAP takes an absent mailbox or host for a group's mark, so something must stand in.
const MISSING_MAILBOX: &str = "MISSING_MAILBOX";
const MISSING_HOST: &str = "MISSING_DOMAIN";

/// In IMAP's form. With no host, it starts the group named by `mailbox`. With no mailbox either,
/// it ends the group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub name: Option<Bytes>,
    pub route: Option<Bytes>,
    pub mailbox: Option<Bytes>,
    pub host: Option<Bytes>,
}

impl Address {
    /// Without the word that stands in for a missing one.
    pub fn given_mailbox(&self) -> Option<&[u8]> {
        (self.mailbox.as_deref()).filter(|&mailbox| mailbox != MISSING_MAILBOX.as_bytes())
    }

    /// Without the word that stands in for a missing one.
    pub fn given_host(&self) -> Option<&[u8]> {
        (self.host.as_deref()).filter(|&host| host != MISSING_HOST.as_bytes())
    }

    fn new(name: Vec<u8>, route: Vec<u8>, mailbox: Vec<u8>, host: Vec<u8>) -> Self {
        let present = |text: Vec<u8>| (!text.is_empty()).then(|| Bytes::from(text));
        Self {
            name: present(name),
            route: present(route),
            mailbox: present(mailbox).or(Some(MISSING_MAILBOX.into())),
            host: present(host).or(Some(MISSING_HOST.into())),
        }
    }
}

/// A run of atoms and quoted strings. Only what follows tells whether it is a name or a mailbox.
#[derive(Default)]
struct Words {
    /// With one space between words.
    phrase: Vec<u8>,
    /// Without the blanks next to dots.
    dotted: Vec<u8>,
    is_quoted: bool,
    comment: Option<Vec<u8>>,
}

/// Reads the unfolded value of a field that lists addresses, up to the 2,000th.
pub fn parse_list(value: &[u8]) -> Vec<Address> {
    parse_up_to(value, MAX_ADDRESSES)
}

/// The same to its end, for a caller that bounds the value.
pub fn parse_whole_list(value: &[u8]) -> Vec<Address> {
    parse_up_to(value, usize::MAX)
}

fn parse_up_to(value: &[u8], limit: usize) -> Vec<Address> {
    let mut lexer = Lexer::new(value);
    let mut list = Vec::new();
    let mut is_in_group = false;
    while lexer.peek().is_some() && list.len() < limit {
        let first = words(&mut lexer);
        match lexer.next_byte() {
            Some(b':') if !is_in_group => {
                is_in_group = true;
                list.push(Address {
                    mailbox: Some(first.phrase.into()),
                    ..Address::default()
                });
            }
            Some(b'<') => list.push(bracketed(&mut lexer, first.phrase)),
            Some(b'@') => {
                let comment = lexer.skip_blanks().or(first.comment);
                let host = host(&mut lexer);
                list.push(if lexer.eat(b'<') {
                    // An address used as a name, and not quoted.
                    bracketed(&mut lexer, [first.phrase, host.phrase].join(&b'@'))
                } else {
                    let name = host.comment.or(comment).unwrap_or_default();
                    Address::new(name, Vec::new(), first.dotted, host.dotted)
                });
            }
            separator => {
                list.extend(without_host(first));
                if separator == Some(b';') && std::mem::take(&mut is_in_group) {
                    list.push(Address::default());
                }
            }
        }
    }
    close_group(&mut list);
    list
}

/// Keeps the addresses that encode within `limit` bytes.
pub(crate) fn cut_list(list: &mut Vec<Address>, limit: usize) {
    let mut bytes = 0;
    list.retain(|address| {
        bytes += encoded_bytes(address);
        bytes <= limit
    });
    close_group(list);
    list.shrink_to_fit();
}

fn close_group(list: &mut Vec<Address>) {
    let last_mark = list.iter().rfind(|address| address.host.is_none());
    if last_mark.is_some_and(|mark| mark.mailbox.is_some()) {
        list.push(Address::default());
    }
}

fn without_host(words: Words) -> Option<Address> {
    if words.phrase.is_empty() {
        return None;
    }
    let (name, mailbox) = if words.is_quoted || words.dotted.contains(&b' ') {
        (words.phrase, Vec::new())
    } else {
        (words.comment.unwrap_or_default(), words.dotted)
    };
    Some(Address::new(name, Vec::new(), mailbox, Vec::new()))
}

/// What follows a `<`.
fn bracketed(lexer: &mut Lexer, name: Vec<u8>) -> Address {
    let route = route(lexer);
    let mailbox = words(lexer).dotted;
    let host = lexer.eat(b'@').then(|| host(lexer).dotted);
    lexer.take_while(|byte| !b">,;".contains(&byte));
    lexer.eat(b'>');
    Address::new(name, route, mailbox, host.unwrap_or_default())
}

/// As in `<@relay,@relay:user@host>`.
fn route(lexer: &mut Lexer) -> Vec<u8> {
    lexer.skip_blanks();
    let mut ahead = lexer.clone();
    if ahead.peek() == Some(b'@') {
        let mut route = ahead.take_while(|byte| !b":<>".contains(&byte)).to_vec();
        if ahead.eat(b':') {
            *lexer = ahead;
            route.retain(|byte| !byte.is_ascii_whitespace());
            return route;
        }
    }
    Vec::new()
}

fn host(lexer: &mut Lexer) -> Words {
    lexer.skip_blanks();
    if lexer.peek() != Some(b'[') {
        return words_while(lexer, |so_far, next| {
            so_far.is_empty() || so_far.ends_with(b".") || next == b'.'
        });
    }
    let mut literal = lexer.take_while(|byte| !b"]>,".contains(&byte)).to_vec();
    literal.extend(lexer.eat(b']').then_some(b']'));
    Words {
        phrase: literal.clone(),
        dotted: literal,
        is_quoted: false,
        comment: lexer.skip_blanks(),
    }
}

fn words(lexer: &mut Lexer) -> Words {
    words_while(lexer, |_, _| true)
}

/// `goes_on` is given the text so far, and the first byte of the next word.
fn words_while(lexer: &mut Lexer, goes_on: impl Fn(&[u8], u8) -> bool) -> Words {
    let is_blank = |byte: u8| byte.is_ascii_whitespace() || byte == b'(';
    let is_special = |byte: u8| b"<>@,;:".contains(&byte);
    let mut words = Words::default();
    loop {
        let is_spaced = lexer.peek().is_some_and(is_blank) && !words.phrase.is_empty();
        words.comment = lexer.skip_blanks();
        let next = lexer.peek();
        let Some(next) = next.filter(|&next| !is_special(next) && goes_on(&words.dotted, next))
        else {
            return words;
        };
        if !words.phrase.is_empty() {
            words.phrase.push(b' ');
        }
        if is_spaced && next != b'.' && !words.dotted.ends_with(b".") {
            words.dotted.push(b' ');
        }
        let quoted = lexer.quoted();
        words.is_quoted |= quoted.is_some();
        let word = quoted.as_deref().unwrap_or_else(|| {
            lexer.take_while(|byte| !is_blank(byte) && !is_special(byte) && byte != b'"')
        });
        words.phrase.extend(word);
        words.dotted.extend(word);
    }
}
