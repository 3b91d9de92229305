//! The first words of a message, as a list of messages shows them (RFC 8970).

use std::ops::Range;

use crate::{Inside, Part, TextDecoder, TransferDecoder, after_tag};

const MAX_PREVIEW_CHARS: usize = 200;
const PLAIN_SOURCE_BYTES: u64 = 8 * 1024;
/// Styles often come first.
const HTML_SOURCE_BYTES: u64 = 64 * 1024;
const MAX_ENTITY_BYTES: usize = 34;
const HIDDEN_TAGS: [&str; 3] = ["script", "style", "title"];
/// These may stand within a word.
const INLINE_TAGS: [&str; 8] = ["a", "b", "em", "font", "i", "span", "strong", "u"];

impl Part {
    /// The first text that is no attachment. Among alternatives, that is the plainest.
    pub fn previewed_part(&self) -> Option<&Part> {
        let content = &self.content;
        let is_attached = (content.disposition.as_ref())
            .is_some_and(|it| it.kind.eq_ignore_ascii_case(b"attachment"));
        let is_text = content.is("text", "plain") || content.is("text", "html");
        match &self.inside {
            _ if is_attached => None,
            Inside::Parts(parts) => parts.iter().find_map(Self::previewed_part),
            _ => (is_text && !self.body.is_empty()).then_some(self),
        }
    }

    /// The bytes of the message that [`Self::preview`] needs.
    pub fn preview_source(&self) -> Range<u64> {
        let most = match self.content.is("text", "html") {
            true => HTML_SOURCE_BYTES,
            false => PLAIN_SOURCE_BYTES,
        };
        self.body.start..self.body.start + self.body_bytes().min(most)
    }

    /// One line, without control characters.
    pub fn preview(&self, source: &[u8]) -> String {
        let is_whole = source.len() as u64 == self.body_bytes();
        let bytes = TransferDecoder::new(&self.content).decode(source, is_whole);
        let charset = self.content.parameter("charset");
        let mut text = TextDecoder::new(charset.map_or(b"utf-8", |it| it)).decode(&bytes, is_whole);
        if self.content.is("text", "html") {
            text = visible_text(&text);
        }
        let words = text.split(|it: char| it.is_whitespace() || it.is_control());
        let words = words.filter(|word| !word.chars().all(is_padding));
        let spaced = words.flat_map(|word| word.chars().chain([' ']));
        (String::from_iter(spaced.take(MAX_PREVIEW_CHARS)).trim_end()).to_owned()
    }
}

/// Characters of no width, with which newsletters fill up a preview.
fn is_padding(it: char) -> bool {
    matches!(
        it,
        '\u{ad}' | '\u{34f}' | '\u{200b}'..='\u{200d}' | '\u{feff}'
    )
}

fn visible_text(html: &str) -> String {
    let (lower, mut text, mut at) = (html.to_ascii_lowercase(), String::new(), 0);
    let after = |from: usize, mark: &str| {
        (lower[from..].find(mark)).map_or(html.len(), |it| from + it + mark.len())
    };
    while let Some(start) = html[at..].find(['<', '&']).map(|it| at + it) {
        text += &html[at..start];
        at = start + 1;
        match &lower.as_bytes()[start..] {
            [b'<', b'!', b'-', b'-', ..] => at = after(start, "-->"),
            [b'<', b'a'..=b'z' | b'/' | b'!' | b'?', ..] => {
                let closed = lower[at..].strip_prefix('/');
                let mut words =
                    (closed.unwrap_or(&lower[at..])).split(|it: char| !it.is_ascii_alphanumeric());
                let name = words.next().unwrap_or_default();
                at = html.len() - after_tag(&html.as_bytes()[at..]).len();
                if closed.is_none() && HIDDEN_TAGS.contains(&name) && !html[..at].ends_with("/>") {
                    at = after(after(at, &format!("</{name}")), ">");
                }
                text.extend((!INLINE_TAGS.contains(&name)).then_some(' '));
            }
            [b'&', rest @ ..] => {
                let name = rest.iter().take(MAX_ENTITY_BYTES);
                let bytes = name
                    .take_while(|&&it| it.is_ascii_alphanumeric() || it == b'#')
                    .count();
                at += bytes + usize::from(rest.get(bytes) == Some(&b';'));
                text += &htmlize::unescape(&html[start..at]);
            }
            _ => text.push('<'),
        }
    }
    text + &html[at..]
}
