use std::ops::Range;

use crate::{Content, Envelope};

/// A message: the whole one, or one that it encloses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Structure {
    pub envelope: Envelope,
    /// Its header is the message's header.
    pub root: Part,
    /// The envelope is known to have all of the header's subjects and addresses. It is never known
    /// of an enclosed message.
    pub is_envelope_whole: bool,
}

/// All offsets count from the start of the outermost message.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Part {
    /// With the empty line that ends it, if there is one.
    pub header: Range<u64>,
    pub body: Range<u64>,
    /// The number of line feeds in the body.
    pub lines: u64,
    pub content: Content,
    pub inside: Inside,
}

/// At most [`crate::MAX_DEPTH`] parts deep, so it is safe to recurse.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Inside {
    #[default]
    Nothing,
    /// Never empty: IMAP can't describe a multipart without parts, so such a one gets its whole body as one.
    Parts(Vec<Part>),
    /// Of `message/rfc822`, and of `message/global`, which IMAP4rev1 describes as a plain part.
    Message(Box<Structure>),
}

/// What follows the part numbers in an IMAP section.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    /// Nothing follows: a part's body, or the whole message if there are no numbers.
    Whole,
    Header,
    Text,
    Mime,
}

impl Structure {
    pub fn size(&self) -> u64 {
        self.root.body.end - self.root.header.start
    }

    /// The part that IMAP's numbers name. They count from 1. No numbers name the root.
    pub fn part(&self, numbers: &[u32]) -> Option<&Part> {
        let mut part = &self.root;
        for (level, number) in numbers.iter().enumerate() {
            let index = number.checked_sub(1)? as usize;
            let mut is_root = level == 0;
            if let (Inside::Message(message), false) = (&part.inside, is_root) {
                (part, is_root) = (&message.root, true);
            }
            part = match &part.inside {
                Inside::Parts(parts) => parts.get(index)?,
                // A message that is not a multipart is its own part 1.
                _ if is_root && index == 0 => part,
                // Some mail apps ask for a plain part's part 1, and mean the part.
                Inside::Nothing if index == 0 && level + 1 == numbers.len() => part,
                _ => return None,
            };
        }
        Some(part)
    }

    /// Where a section lies, if it exists.
    pub fn section(&self, numbers: &[u32], section: Section) -> Option<Range<u64>> {
        let part = self.part(numbers)?;
        let message_root = match &part.inside {
            _ if numbers.is_empty() => Some(part),
            Inside::Message(message) => Some(&message.root),
            _ => None,
        };
        Some(match section {
            Section::Whole if numbers.is_empty() => part.header.start..part.body.end,
            Section::Whole => part.body.clone(),
            Section::Mime => part.header.clone(),
            Section::Header => message_root?.header.clone(),
            Section::Text => message_root?.body.clone(),
        })
    }

    /// Every part in the order of the message, those of enclosed messages too.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        let mut waiting = vec![&self.root];
        std::iter::from_fn(move || {
            let part = waiting.pop()?;
            match &part.inside {
                Inside::Nothing => {}
                Inside::Parts(parts) => waiting.extend(parts.iter().rev()),
                Inside::Message(message) => waiting.push(&message.root),
            }
            Some(part)
        })
    }

    /// Whether a limit may have left parts out, which a [`crate::FlatScanner`] then finds. No limit
    /// is reached with fewer parts than this.
    pub fn may_hide_parts(&self) -> bool {
        self.parts().nth(crate::MAX_DEPTH - 1).is_some()
    }

    /// The structure once whole header lines, `bytes` long, are put in front of the message.
    /// They must be of kinds that neither the envelope nor the content is made from.
    pub fn with_prefix(&self, bytes: u64) -> Self {
        let mut moved = self.clone();
        moved.root.shift(bytes);
        moved.root.header.start = self.root.header.start;
        moved
    }
}

impl Part {
    pub fn body_bytes(&self) -> u64 {
        self.body.end - self.body.start
    }

    /// Whether it is a multipart with a body that is in none of its parts, since its boundary was never found.
    pub(crate) fn hides_its_body(&self) -> bool {
        let is_empty = |it: &Part| it.header.start == self.body.end && it.inside == Inside::Nothing;
        let has_no_part =
            matches!(&self.inside, Inside::Parts(parts) if parts.iter().all(is_empty));
        has_no_part && !self.body.is_empty()
    }

    /// The one part of a multipart that would otherwise hide its body.
    pub(crate) fn body_as_text(&self) -> Part {
        Part {
            header: self.body.start..self.body.start,
            body: self.body.clone(),
            lines: self.lines,
            content: self.content.as_plain_text(),
            inside: Inside::Nothing,
        }
    }

    /// Brings a part that an earlier release has stored up to date, as far as that needs none of the message.
    pub(crate) fn update(&mut self) {
        self.content.settle_charset();
        if self.hides_its_body() {
            self.inside = Inside::Parts(vec![self.body_as_text()]);
        }
        match &mut self.inside {
            Inside::Nothing => {}
            Inside::Parts(parts) => parts.iter_mut().for_each(Part::update),
            Inside::Message(message) => message.root.update(),
        }
    }

    fn shift(&mut self, bytes: u64) {
        for range in [&mut self.header, &mut self.body] {
            *range = range.start.saturating_add(bytes)..range.end.saturating_add(bytes);
        }
        match &mut self.inside {
            Inside::Nothing => {}
            Inside::Parts(parts) => parts.iter_mut().for_each(|part| part.shift(bytes)),
            Inside::Message(message) => message.root.shift(bytes),
        }
    }
}
