/// The announcement of a counted string: `{12}`, or `{12+}` if the client sends it unasked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Literal {
    pub bytes: u64,
    /// The client waits for the server's `+` before it sends the bytes.
    pub waits: bool,
}

impl Literal {
    /// Reads what stands between the braces. An absurd length is still a length: the bytes that
    /// follow it must not be taken for commands.
    pub(super) fn from_inside(inside: &[u8]) -> Option<Self> {
        let digits = inside.strip_suffix(b"+").unwrap_or(inside);
        let append = |sum: u64, digit: &u8| {
            sum.saturating_mul(10)
                .saturating_add(u64::from(digit - b'0'))
        };
        (!digits.is_empty() && digits.iter().all(u8::is_ascii_digit)).then(|| Self {
            bytes: digits.iter().fold(0, append),
            waits: digits.len() == inside.len(),
        })
    }

    /// The literal that a line, given without its line break, announces.
    pub fn ending(line: &[u8]) -> Option<Self> {
        let open = line.strip_suffix(b"}")?;
        Self::from_inside(&open[memchr::memrchr(b'{', open)? + 1..])
    }
}
