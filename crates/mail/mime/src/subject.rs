//! The base subject of RFC 5256, section 2.1, in time linear in the subject's length.

use crate::{decode_header, fold, squeeze};

/// A subject without the marks that replies, forwards and mailing lists add to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BaseSubject {
    /// Decoded and folded.
    pub text: String,
    /// Or a forward.
    pub is_reply: bool,
}

impl BaseSubject {
    pub fn of(value: &[u8]) -> Self {
        let subject = squeeze(&fold(&decode_header(value)));
        let (mut text, mut is_reply) = (subject.as_str(), false);
        while let Some(shorter) = without_reply_mark(text) {
            (text, is_reply) = (shorter.trim_matches(' '), true);
        }
        Self {
            text: without_tags(text).to_owned(),
            is_reply,
        }
    }
}

fn without_reply_mark(text: &str) -> Option<&str> {
    text.strip_suffix("(FWD)").or_else(|| {
        let text = without_tags(text);
        after_reply_word(text).or_else(|| text.strip_prefix("[FWD:")?.strip_suffix(']'))
    })
}

/// As in `Re:` and `Fwd[2]:`.
fn after_reply_word(text: &str) -> Option<&str> {
    let mut words = ["RE", "FWD", "FW"].into_iter();
    let rest = words.find_map(|word| text.strip_prefix(word))?;
    let rest = rest.trim_start_matches(' ');
    after_tag(rest).unwrap_or(rest).strip_prefix(':')
}

/// A subject that is nothing but tags keeps the last.
fn without_tags(mut text: &str) -> &str {
    while let Some(rest) = after_tag(text).filter(|rest| !rest.is_empty()) {
        text = rest;
    }
    text
}

/// As in `[list]`.
fn after_tag(text: &str) -> Option<&str> {
    let inside = text.strip_prefix('[')?;
    let rest = inside[inside.find(['[', ']'])?..].strip_prefix(']')?;
    Some(rest.trim_start_matches(' '))
}
