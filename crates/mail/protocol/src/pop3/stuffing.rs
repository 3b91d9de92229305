//! Turns a message, in any pieces, into the lines of a response.

pub(super) struct Stuffer {
    /// Of the body. The header always goes whole.
    lines_left: u64,
    is_in_body: bool,
    /// Of the present line, so far.
    line_bytes: usize,
    ends_in_cr: bool,
}

impl Stuffer {
    pub fn new(body_lines: u64) -> Self {
        Self {
            lines_left: body_lines,
            is_in_body: false,
            line_bytes: 0,
            ends_in_cr: false,
        }
    }

    pub fn is_done(&self) -> bool {
        self.is_in_body && self.lines_left == 0
    }

    /// A bare LF becomes CRLF. Clients differ on whether it ends a line, and so on what a dot after it means.
    pub fn write(&mut self, mut bytes: &[u8], out: &mut Vec<u8>) {
        while !bytes.is_empty() && !self.is_done() {
            let end = memchr::memchr(b'\n', bytes);
            let text = &bytes[..end.unwrap_or(bytes.len())];
            if self.line_bytes == 0 && text.starts_with(b".") {
                out.push(b'.');
            }
            out.extend_from_slice(text);
            self.line_bytes += text.len();
            self.ends_in_cr = text.last().map_or(self.ends_in_cr, |&it| it == b'\r');
            let Some(end) = end else { return };
            self.end_line(out);
            bytes = &bytes[end + 1..];
        }
    }

    pub fn finish(mut self, out: &mut Vec<u8>) {
        if self.line_bytes > 0 {
            self.end_line(out);
        }
        out.extend_from_slice(b".\r\n");
    }

    fn end_line(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&b"\r\n"[usize::from(self.ends_in_cr)..]);
        self.lines_left -= u64::from(self.is_in_body);
        self.is_in_body |= self.line_bytes == usize::from(self.ends_in_cr);
        (self.line_bytes, self.ends_in_cr) = (0, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_response_does_not_depend_on_the_pieces() {
        let message = b".A: b\r\n\r\n.\r\nx\n.\n..y\r.z";
        for (lines, expected) in [
            (0, ""),
            (1, "..\r\n"),
            (u64::MAX, "..\r\nx\r\n..\r\n...y\r.z\r\n"),
        ] {
            for piece_bytes in 1..=message.len() {
                let (mut stuffer, mut out) = (Stuffer::new(lines), Vec::new());
                message
                    .chunks(piece_bytes)
                    .for_each(|it| stuffer.write(it, &mut out));
                stuffer.finish(&mut out);
                assert_eq!(out, format!("..A: b\r\n\r\n{expected}.\r\n").as_bytes());
            }
        }
    }
}
