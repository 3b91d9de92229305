//! The text that HTML shows.

use candor_mime::after_tag;
use memchr::{memchr, memmem};

/// As in Pigeonhole, a tag leaves a space, and a comment nothing.
pub(crate) fn without_tags(mut html: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(html.len());
    while let Some(at) = memchr(b'<', html) {
        text.extend(&html[..at]);
        html = &html[at + 1..];
        if html.starts_with(b"!--") {
            html = split(html, b"-->").1;
        } else if let Some(data) = html.strip_prefix(b"![CDATA[") {
            let (inside, rest) = split(data, b"]]>");
            text.extend(inside);
            html = rest;
        } else if let [b'a'..=b'z' | b'A'..=b'Z' | b'/' | b'!' | b'?', ..] = html {
            html = after_hidden_content(html);
            if text.last().is_some_and(|it| !b" \n".contains(it)) {
                text.push(b' ');
            }
        } else {
            text.push(b'<');
        }
    }
    text.extend(html);
    text
}

/// What comes before and after `end`.
fn split<'a>(html: &'a [u8], end: &[u8]) -> (&'a [u8], &'a [u8]) {
    memmem::find(html, end).map_or((html, &[]), |at| (&html[..at], &html[at + end.len()..]))
}

/// Passes over the tag whose name begins `html`, and over a script or style sheet that it opens.
fn after_hidden_content(html: &[u8]) -> &[u8] {
    let rest = after_tag(html);
    let is_empty = html[..html.len() - rest.len()].ends_with(b"/>");
    let hidden = ["script", "style"]
        .into_iter()
        .find(|it| is_named(html, it));
    let Some(name) = hidden.filter(|_| !is_empty) else {
        return rest;
    };
    let mut ends = memmem::find_iter(rest, b"</").map(|at| &rest[at + 2..]);
    ends.find(|it| is_named(it, name)).map_or(&[], after_tag)
}

fn is_named(tag: &[u8], name: &str) -> bool {
    tag.split_at_checked(name.len())
        .is_some_and(|(found, rest)| {
            let ends = |it: &u8| it.is_ascii_whitespace() || b"/>".contains(it);
            found.eq_ignore_ascii_case(name.as_bytes()) && rest.first().is_some_and(ends)
        })
}
