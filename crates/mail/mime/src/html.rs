//! Where an HTML tag ends.

use memchr::memchr;

/// What follows the tag that `html` begins in.
/// Quotes count only around an attribute's value.
pub fn after_tag(mut html: &[u8]) -> &[u8] {
    while let Some(at) = memchr::memchr2(b'>', b'=', html) {
        if html[at] == b'>' {
            return &html[at + 1..];
        }
        html = html[at + 1..].trim_ascii_start();
        let end = match html {
            [quote @ (b'"' | b'\''), value @ ..] => memchr(*quote, value).map(|at| at + 2),
            _ => (html.iter()).position(|it| it.is_ascii_whitespace() || *it == b'>'),
        };
        html = &html[end.unwrap_or(html.len())..];
    }
    &[]
}
