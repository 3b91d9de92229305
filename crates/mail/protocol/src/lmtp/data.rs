//! Undoes dot-stuffing (RFC 5321 section 4.5.2). Only CRLF ends a line: if a dot after a bare LF
//! could end the message, a sender could smuggle commands past the relay in front of us.

use std::sync::LazyLock;

use memchr::memmem::Finder;

const END: &[u8] = b".\r\n";
static DOT_AT_LINE_START: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"\r\n."));

#[derive(Default)]
pub(super) struct Unstuffer {
    is_within_line: bool,
}

#[derive(Default)]
pub(super) struct Unstuffed {
    /// This many bytes at the start of the input are now message.
    pub message_bytes: usize,
    /// The bytes after these must be given again, with more. Before the end they are at most two.
    pub used: usize,
    pub has_ended: bool,
}

impl Unstuffer {
    pub fn unstuff(&mut self, input: &mut [u8]) -> Unstuffed {
        let mut done = Unstuffed::default();
        loop {
            let rest = &input[done.used..];
            if matches!(rest, [] | [b'\r']) {
                return done;
            }
            if !self.is_within_line && rest[0] == b'.' {
                if rest.starts_with(END) {
                    done.used += END.len();
                    done.has_ended = true;
                    return done;
                }
                if END.starts_with(rest) {
                    return done;
                }
                done.used += 1;
            }
            let rest = &input[done.used..];
            let text = match DOT_AT_LINE_START.find(rest) {
                Some(at) => &rest[..at + 2],
                None => rest.strip_suffix(b"\r").unwrap_or(rest),
            };
            self.is_within_line = !text.ends_with(b"\r\n");
            let length = text.len();
            if done.used != done.message_bytes {
                input.copy_within(done.used..done.used + length, done.message_bytes);
            }
            done.used += length;
            done.message_bytes += length;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The message and what follows it, if it ends.
    fn read(wire: &[u8], step: usize) -> Option<(Vec<u8>, Vec<u8>)> {
        let mut unstuffer = Unstuffer::default();
        let (mut message, mut buffer) = (Vec::new(), Vec::new());
        let mut chunks = wire.chunks(step);
        loop {
            buffer.extend(chunks.next()?);
            let done = unstuffer.unstuff(&mut buffer);
            message.extend(&buffer[..done.message_bytes]);
            buffer.drain(..done.used);
            if done.has_ended {
                buffer.extend(chunks.flatten());
                return Some((message, buffer));
            }
            assert!(buffer.len() <= 2);
        }
    }

    fn read_line_by_line(mut wire: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let mut message = Vec::new();
        loop {
            let line;
            (line, wire) = wire.split_at(wire.windows(2).position(|it| it == b"\r\n")? + 2);
            if line == b".\r\n" {
                return Some((message, wire.to_vec()));
            }
            message.extend(line.strip_prefix(b".").unwrap_or(line));
        }
    }

    #[test]
    fn only_a_dot_between_two_crlfs_ends_a_message() {
        for (wire, message) in [
            (".\r\n", ""),
            ("..\r\n.\r\n", ".\r\n"),
            (".a\r\n..b\r\n.\r\n", "a\r\n.b\r\n"),
            ("a\n.\n\n.\r\n\r.\r\n.\r\n", "a\n.\n\n.\r\n\r.\r\n"),
            ("a\r\n.\nb\r\n.\r\r\n.\r\n", "a\r\n\nb\r\n\r\r\n"),
        ] {
            for step in 1..=wire.len() {
                let expected = Some((message.into(), Vec::new()));
                assert_eq!(read(wire.as_bytes(), step), expected, "{wire:?} by {step}");
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]
        #[test]
        fn any_split_reads_as_whole_lines_do(wire in "(\r\n|\r\n|[.\r\na]){0,40}", step in 1..50usize) {
            prop_assert_eq!(read(wire.as_bytes(), step), read_line_by_line(wire.as_bytes()));
        }
    }
}
