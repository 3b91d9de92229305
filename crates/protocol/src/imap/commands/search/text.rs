//! Looks for all of a search's strings in one pass over a message, a window at a time.

use std::ops::Range;

use candor_mime::{Field, Inside, Part, Structure, decode_body, decode_header, fields};
use memchr::memmem::Finder;

use crate::MailService;
use crate::imap::content::Content;
use crate::imap::header::{Block, Blocks};
use crate::imap::outcome::Failure;
use crate::imap::syntax::Place;

const WINDOW_BYTES: usize = 64 * 1024;
const MAX_STRING_BYTES: usize = 4096;
/// The most that a charset and a transfer encoding together can lengthen a string, with a margin.
const EXPANSION: usize = 12;
/// A line as long as the RFCs allow.
const LINE_BYTES: usize = 1000;

pub struct Strings<'a> {
    sought: Vec<(&'a Place, Finder<'static>)>,
    /// Windows share this many undecoded bytes, so that any match lies wholly in one of them.
    overlap: usize,
}

impl<'a> Strings<'a> {
    pub fn new(strings: &'a [(Place, Vec<u8>)]) -> Result<Self, Failure> {
        let longest = strings.iter().map(|(_, string)| string.len()).max();
        if longest > Some(MAX_STRING_BYTES) {
            return Err(Failure::No("LIMIT", "A search string is too long"));
        }
        let mut sought = Vec::new();
        for (place, string) in strings {
            let string = str::from_utf8(string)
                .map_err(|_| Failure::Bad("A search string is not valid UTF-8"))?;
            sought.push((place, Finder::new(&string.to_uppercase()).into_owned()));
        }
        Ok(Self {
            sought,
            overlap: longest.unwrap_or(0) * EXPANSION + LINE_BYTES,
        })
    }

    pub fn reach_header(&self) -> bool {
        self.sought.iter().any(|(place, _)| **place != Place::Body)
    }

    pub fn reach_body(&self) -> bool {
        self.sought.iter().any(|(place, _)| is_in_body(place))
    }

    /// Tells for each string whether the message has it.
    pub async fn look_in(
        &self,
        structure: &Structure,
        content: &mut Content<'_, impl MailService>,
    ) -> Result<Vec<bool>, Failure> {
        let is_trivial =
            |(place, finder): &(&Place, Finder)| is_in_body(place) && finder.needle().is_empty();
        let mut pass = Pass {
            strings: self,
            found: self.sought.iter().map(is_trivial).collect(),
        };
        for (index, part) in structure.parts().enumerate() {
            pass.header(content, part.header.clone(), index == 0)
                .await?;
            let is_text = part.content.is_type("text") || part.content.is_type("message");
            if is_text && part.inside == Inside::Nothing {
                pass.body(content, part).await?;
            }
        }
        Ok(pass.found)
    }
}

fn is_in_body(place: &Place) -> bool {
    matches!(place, Place::Body | Place::Anywhere)
}

struct Pass<'a> {
    strings: &'a Strings<'a>,
    found: Vec<bool>,
}

impl Pass<'_> {
    fn seeks(&self, here: impl Fn(&Place) -> bool) -> bool {
        let mut sought = self.strings.sought.iter().zip(&self.found);
        sought.any(|((place, _), found)| !found && here(place))
    }

    fn look(&mut self, here: impl Fn(&Place) -> bool, text: impl FnOnce() -> String) {
        if !self.seeks(&here) {
            return;
        }
        let text = text().to_uppercase();
        for ((place, finder), found) in self.strings.sought.iter().zip(&mut self.found) {
            *found = *found || here(place) && finder.find(text.as_bytes()).is_some();
        }
    }

    async fn header(
        &mut self,
        content: &mut Content<'_, impl MailService>,
        header: Range<u64>,
        is_top: bool,
    ) -> Result<(), Failure> {
        let here = |place: &Place| match place {
            Place::Field(_) => is_top,
            Place::Body => false,
            Place::Anywhere => true,
        };
        let mut blocks = Blocks::new(header);
        // The latest field, cut down to its name and its end, in case there is more of it.
        let mut latest = Vec::new();
        while self.seeks(here)
            && let Some(block) = blocks.next(content).await?
        {
            let bytes = match block {
                Block::Fields(bytes) => bytes,
                Block::Rest(bytes) => [&latest, &bytes[..]].concat().into(),
            };
            let last = fields(&bytes).inspect(|field| self.field(field, is_top));
            if let Some(last) = last.last().filter(|_| blocks.has_more()) {
                let name = &last.name[..last.name.len().min(LINE_BYTES)];
                let end = &last.raw[last.raw.len().saturating_sub(self.strings.overlap)..];
                latest = [name, b":", end].concat();
            }
        }
        Ok(())
    }

    fn field(&mut self, field: &Field, is_top: bool) {
        let value = || decode_header(&field.value());
        let is_named = |place: &Place| matches!(place, Place::Field(name) if field.is(name));
        self.look(|place| is_top && is_named(place), value);
        self.look(
            |place| *place == Place::Anywhere,
            || format!("{}: {}", String::from_utf8_lossy(field.name), value()),
        );
    }

    async fn body(
        &mut self,
        content: &mut Content<'_, impl MailService>,
        part: &Part,
    ) -> Result<(), Failure> {
        let is_base64 = part.content.encoding.eq_ignore_ascii_case(b"base64");
        let is_digit = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/=".contains(byte);
        let (mut unread, mut window) = (part.body.clone(), Vec::new());
        while self.seeks(is_in_body)
            && let Some(piece) = content.next(&mut unread, WINDOW_BYTES).await?
        {
            match is_base64 {
                true => window.extend(piece.iter().copied().filter(is_digit)),
                false => window.extend_from_slice(&piece),
            }
            self.look(is_in_body, || decode_body(&part.content, &window));
            // The next window must start where decoding can: at a line, if there are lines, or
            // else at a whole group of base64 digits that is also a whole character of UTF-16.
            let aligned = window.len().saturating_sub(self.strings.overlap) / 8 * 8;
            let near = aligned.saturating_sub(LINE_BYTES);
            let line_feed = memchr::memrchr(b'\n', &window[near..aligned]);
            window.drain(..line_feed.map_or(aligned, |offset| near + offset + 1));
            if !unread.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}
