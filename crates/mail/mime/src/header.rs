use std::borrow::Cow;

use memchr::{memchr, memchr_iter};

/// One field of a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// Empty if the line has no colon.
    pub name: &'a [u8],
    /// All its lines as they are in the message, with their line endings.
    pub raw: &'a [u8],
    folded_value: &'a [u8],
}

impl<'a> Field<'a> {
    pub fn is(&self, name: impl AsRef<[u8]>) -> bool {
        !self.name.is_empty() && self.name.eq_ignore_ascii_case(name.as_ref())
    }

    /// Unfolded, but not decoded.
    pub fn value(&self) -> Cow<'a, [u8]> {
        let value = without_line_ending(self.folded_value).trim_ascii_start();
        if memchr(b'\n', value).is_none() {
            return Cow::Borrowed(value);
        }
        let lines = value.split_inclusive(|&byte| byte == b'\n');
        Cow::Owned(lines.flat_map(without_line_ending).copied().collect())
    }
}

/// The fields of a header, up to the first empty line.
pub fn fields(mut header: &[u8]) -> impl Iterator<Item = Field<'_>> {
    std::iter::from_fn(move || {
        if matches!(header, [] | [b'\n', ..] | [b'\r', b'\n', ..]) {
            return None;
        }
        let end = memchr_iter(b'\n', header)
            .map(|at| at + 1)
            .find(|&next| !is_continuation(&header[next..]))
            .unwrap_or(header.len());
        let raw;
        (raw, header) = header.split_at(end);
        let (name, folded_value) = split_field(raw).unwrap_or((&[], raw));
        Some(Field {
            name,
            raw,
            folded_value,
        })
    })
}

/// The name, and all that follows the colon.
pub(crate) fn split_field(field: &[u8]) -> Option<(&[u8], &[u8])> {
    let colon = memchr::memchr2(b':', b'\n', field).filter(|&at| field[at] == b':')?;
    Some((field[..colon].trim_ascii_end(), &field[colon + 1..]))
}

pub(crate) fn is_continuation(line: &[u8]) -> bool {
    matches!(line, [b' ' | b'\t', ..])
}

pub(crate) fn without_line_ending(line: &[u8]) -> &[u8] {
    match line {
        [text @ .., b'\r', b'\n'] | [text @ .., b'\n'] => text,
        text => text,
    }
}
