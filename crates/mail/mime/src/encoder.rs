//! Puts a message's binary parts into base64, so that every mail app can be given them.

use std::mem;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::Scanner;
use crate::decoder::is_encoding;
use crate::header::{is_continuation, split_field, without_line_ending};

/// Longer lines are taken in fragments. It is more than any boundary needs.
const MAX_HELD_BYTES: usize = 4096;
/// They make a line of 76 characters.
const BYTES_PER_LINE: usize = 57;

/// Takes a message in slices of any size, in bounded memory. All else in it stays as it is.
#[derive(Default)]
pub struct Encoder {
    scanner: Scanner,
    line: Vec<u8>,
    is_mid_line: bool,
    /// The field that says `binary`. Only the end of its header tells whether to replace it.
    label: Vec<u8>,
    is_just_past_label: bool,
    body: Option<Body>,
}

/// The body that is being encoded.
#[derive(Default)]
struct Body {
    unwritten: Vec<u8>,
    /// Of the last line. If a boundary follows, it is the boundary's.
    ending: Vec<u8>,
}

impl Encoder {
    pub fn feed(&mut self, bytes: &[u8], output: &mut Vec<u8>) {
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.line.extend_from_slice(line);
            match self.line[..] {
                [.., b'\n'] => self.take_line(output),
                [.., b'\r'] if self.line.len() > MAX_HELD_BYTES => {
                    self.line.pop();
                    self.take_line(output);
                    self.line.push(b'\r');
                }
                _ if self.line.len() > MAX_HELD_BYTES => self.take_line(output),
                _ => {}
            }
        }
    }

    pub fn finish(mut self, output: &mut Vec<u8>) {
        if !self.line.is_empty() {
            self.take_line(output);
        }
        output.append(&mut self.label);
        if let Some(mut body) = self.body {
            body.add(b"", output);
            body.finish(output);
        }
    }

    fn take_line(&mut self, output: &mut Vec<u8>) {
        let mut line = mem::take(&mut self.line);
        let is_start = !mem::replace(&mut self.is_mid_line, !line.ends_with(b"\n"));
        let is_boundary = is_start && self.scanner.is_boundary(&line);
        let starts_header_line = is_start && self.scanner.is_in_header();
        let follows_label = mem::take(&mut self.is_just_past_label);
        self.scanner.feed(&line);
        if is_boundary || (follows_label && is_continuation(&line)) {
            output.append(&mut self.label);
            if let Some(body) = self.body.take() {
                body.finish(output);
            }
        } else if let Some(body) = &mut self.body {
            body.add(&line, output);
            line.clear();
        } else if starts_header_line && self.label.is_empty() {
            if !self.is_mid_line && says_binary(&line) {
                self.label.append(&mut line);
                self.is_just_past_label = true;
            }
        } else if starts_header_line && without_line_ending(&line).is_empty() {
            if self.scanner.is_in_binary_body() {
                self.label = b"Content-Transfer-Encoding: base64\r\n".into();
                self.body = Some(Body::default());
            }
            output.append(&mut self.label);
        }
        output.append(&mut line);
        self.line = line;
    }
}

fn says_binary(line: &[u8]) -> bool {
    split_field(line).is_some_and(|(name, value)| {
        is_encoding(name) && value.trim_ascii().eq_ignore_ascii_case(b"binary")
    })
}

impl Body {
    fn add(&mut self, line: &[u8], output: &mut Vec<u8>) {
        let text = without_line_ending(line);
        self.unwritten.append(&mut self.ending);
        self.unwritten.extend_from_slice(text);
        self.ending.extend_from_slice(&line[text.len()..]);
        // Something always stays, so that `finish` ends the last line.
        let ready = self.unwritten.len().saturating_sub(1) / BYTES_PER_LINE * BYTES_PER_LINE;
        for bytes in self.unwritten[..ready].chunks(BYTES_PER_LINE) {
            put_line(bytes, output);
        }
        self.unwritten.drain(..ready);
    }

    fn finish(self, output: &mut Vec<u8>) {
        put_line(&self.unwritten, output);
    }
}

fn put_line(bytes: &[u8], output: &mut Vec<u8>) {
    let mut line = [0; BYTES_PER_LINE / 3 * 4];
    let length = (STANDARD.encode_slice(bytes, &mut line)).expect("a line's bytes fit in a line");
    output.extend_from_slice(&line[..length]);
    output.extend(b"\r\n");
}
