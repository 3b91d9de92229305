//! Looks for all of a search's strings in one pass over a message, a piece at a time.

use std::ops::Range;

use candor_mime::{
    Charset, Envelope, Field, FlatScanner, Inside, Part, Structure, TextDecoder, TransferDecoder,
    decode_header, fields, fold, fold_into,
};
use futures_util::future::BoxFuture;
use memchr::memmem::Finder;

use super::attached::{Cursor, Decoded};
use super::envelope::{spellings, spellings_of_value};
use super::gathered::Gathered;
use crate::MailService;
use crate::imap::content::{Content, Source};
use crate::imap::header::{Block, Blocks};
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;
use crate::imap::summaries::Packing;
use crate::imap::summaries::grams::GRAM_BYTES;
use crate::imap::syntax::{EnvelopeField, Place};

const PIECE_BYTES: usize = 32 * 1024;
/// An encoded message that lies in so many others is searched as one text. Each level decodes all above it again.
const MAX_ENCODED_DEPTH: usize = 4;
/// Room for the combining marks at the end of a piece, among which the next may put more.
const MARKS_BYTES: usize = 128;
/// Once folded.
const MAX_STRING_BYTES: usize = 8192;
const MAX_BYTES_OF_ALL_STRINGS: usize = 256 * 1024;
/// The most that encoded words can lengthen a string, with a margin.
const EXPANSION: usize = 12;
/// A line as long as the RFCs allow.
const LINE_BYTES: usize = 1000;
const ENVELOPE_FIELDS: [(&str, EnvelopeField); 5] = [
    ("subject", EnvelopeField::Subject),
    ("from", EnvelopeField::From),
    ("to", EnvelopeField::To),
    ("cc", EnvelopeField::Cc),
    ("bcc", EnvelopeField::Bcc),
];

pub struct Strings<'a> {
    sought: Vec<(&'a Place, Finder<'static>)>,
    longest_bytes: usize,
}

impl<'a> Strings<'a> {
    pub fn new(strings: &'a [(Place, Vec<u8>)], charset: Charset) -> Result<Self, Failure> {
        let (mut sought, mut longest_bytes, mut all_bytes) = (Vec::new(), 0, 0);
        for (index, (place, string)) in strings.iter().enumerate() {
            // One key may seek its string in the envelope and then in the header.
            let is_counted = matches!((strings[..index].last(), place),
                (Some((Place::Envelope(_), last)), Place::Field(_)) if last == string);
            let invalid = Failure::Bad("A search string is not valid in its charset");
            let string = fold(&charset.decode(string).ok_or(invalid)?);
            longest_bytes = string.len().max(longest_bytes);
            all_bytes += if is_counted { 0 } else { string.len() };
            if longest_bytes > MAX_STRING_BYTES || all_bytes > MAX_BYTES_OF_ALL_STRINGS {
                return Err(Failure::No("LIMIT", "The search strings are too long"));
            }
            sought.push((place, Finder::new(&string).into_owned()));
        }
        Ok(Self {
            sought,
            longest_bytes,
        })
    }

    pub fn get(&self, index: usize) -> (&Place, &Finder<'_>) {
        let (place, finder) = &self.sought[index];
        (place, finder)
    }

    /// Tells for each string whether the message has it. Without `content`, that is known only of
    /// those that the envelope settles.
    pub async fn look_in(
        &self,
        structure: &Structure,
        content: Option<&mut Content<'_, impl MailService>>,
        pace: &mut Pace<'_>,
    ) -> Result<Vec<Option<bool>>, Failure> {
        let is_trivial =
            |(place, finder): &(&Place, Finder)| is_in_body(place) && finder.needle().is_empty();
        let mut scan = Scan {
            strings: self,
            found: self.sought.iter().map(is_trivial).collect(),
            is_envelope_whole: structure.is_envelope_whole,
            gathered: None,
            pace,
        };
        scan.envelope(&structure.envelope).await?;
        let is_whole = content.is_some();
        if let Some(content) = content {
            scan.parts(structure, content).await?;
        }
        let is_settled = |place| {
            is_whole || (structure.is_envelope_whole && matches!(place, &Place::Envelope(_)))
        };
        let results = self.sought.iter().zip(scan.found);
        Ok(results
            .map(|((place, _), found)| (found || is_settled(place)).then_some(found))
            .collect())
    }
}

/// A cell of all that a search for any string would look at there. The same scan does both.
pub async fn gather(
    place: &Place,
    packing: Packing,
    structure: &Structure,
    content: &mut Content<'_, impl MailService>,
    pace: &mut Pace<'_>,
) -> Result<Option<Vec<u8>>, Failure> {
    let strings = &Strings {
        sought: vec![(place, Finder::new(""))],
        longest_bytes: GRAM_BYTES,
    };
    let mut scan = Scan {
        strings,
        found: vec![false],
        is_envelope_whole: structure.is_envelope_whole,
        gathered: Some(Gathered::new(packing)),
        pace,
    };
    scan.envelope(&structure.envelope).await?;
    scan.parts(structure, content).await?;
    Ok(scan.gathered.and_then(Gathered::into_cell))
}

fn is_in_body(place: &Place) -> bool {
    matches!(place, Place::Body | Place::Anywhere)
}

struct Scan<'a, 'pace> {
    strings: &'a Strings<'a>,
    found: Vec<bool>,
    /// Otherwise its fields are looked at again in the header.
    is_envelope_whole: bool,
    /// If present, it takes each text in place of the strings, which are never found.
    gathered: Option<Gathered>,
    pace: &'a mut Pace<'pace>,
}

impl Scan<'_, '_> {
    fn seeks(&self, here: impl Fn(&Place) -> bool) -> bool {
        let mut sought = self.strings.sought.iter().zip(&self.found);
        sought.any(|((place, _), found)| !found && here(place))
    }

    async fn look(&mut self, here: impl Fn(&Place) -> bool, folded: &str) -> Result<(), Failure> {
        for ((place, finder), found) in self.strings.sought.iter().zip(&mut self.found) {
            if !*found && here(place) {
                match &mut self.gathered {
                    Some(gathered) => gathered.add(folded),
                    None => *found = finder.find(folded.as_bytes()).is_some(),
                }
                self.pace.step().await?;
            }
        }
        Ok(())
    }

    async fn envelope(&mut self, envelope: &Envelope) -> Result<(), Failure> {
        for (_, field) in ENVELOPE_FIELDS {
            let here = |place: &Place| *place == Place::Envelope(field);
            if self.seeks(here)
                && let Some(text) = spellings(envelope, field)
            {
                self.look(here, &fold(&text)).await?;
            }
        }
        Ok(())
    }

    async fn parts(
        &mut self,
        structure: &Structure,
        content: &mut Content<'_, impl MailService>,
    ) -> Result<(), Failure> {
        (self.header(content, structure.root.header.clone(), true)).await?;
        if !structure.may_hide_parts() {
            for part in structure.parts() {
                (self.part(content, part, part.inside != Inside::Nothing)).await?;
                if part.content.is_encoded_message() {
                    self.encoded_message(content, Cursor::new(part, None))
                        .await?;
                }
            }
            return Ok(());
        }
        // First as it is, since some attached messages name an encoding that they do not have.
        for mut scanner in [
            FlatScanner::default(),
            FlatScanner::sparing_encoded_messages(),
        ] {
            let (mut unread, mut has_encoded_message) = (0..structure.size(), false);
            while self.seeks(is_in_body)
                && let Some(piece) = (self.pace)
                    .wait_for(content.next(&mut unread, PIECE_BYTES))
                    .await?
            {
                for flat in scanner.feed(&piece, unread.is_empty()) {
                    let is_encoded_message = flat.part.content.is_encoded_message();
                    has_encoded_message |= is_encoded_message;
                    match is_encoded_message && !flat.holds_parts {
                        true => {
                            (self.encoded_message(content, Cursor::new(&flat.part, None))).await?
                        }
                        false => self.part(content, &flat.part, flat.holds_parts).await?,
                    }
                }
                self.pace.step().await?;
            }
            if !has_encoded_message {
                break;
            }
        }
        Ok(())
    }

    fn encoded_message<'a>(
        &'a mut self,
        content: &'a mut impl Source,
        start: Cursor,
    ) -> BoxFuture<'a, Result<(), Failure>> {
        Box::pin(async move {
            if (self.decoded_parts(content, &start, FlatScanner::default())).await? {
                let scanner = FlatScanner::sparing_encoded_messages();
                self.decoded_parts(content, &start, scanner).await?;
            }
            Ok(())
        })
    }

    /// One cursor finds the parts, and another reads each after it. Says whether one is an encoded message.
    async fn decoded_parts(
        &mut self,
        content: &mut impl Source,
        start: &Cursor,
        mut scanner: FlatScanner,
    ) -> Result<bool, Failure> {
        let (mut ahead, mut behind) = (start.clone(), start.clone());
        let (mut unread, mut has_encoded_message) = (0..u64::MAX, false);
        while self.seeks(is_in_body) && !unread.is_empty() {
            let mut decoded = Decoded(&mut ahead, content);
            let piece = self
                .pace
                .wait_for(decoded.next(&mut unread, PIECE_BYTES))
                .await?;
            for flat in scanner.feed(&piece.unwrap_or_default(), unread.is_empty()) {
                let (part, is_encoded) = (&flat.part, flat.part.content.is_encoded_message());
                has_encoded_message |= is_encoded;
                let inner = (is_encoded && !flat.holds_parts && start.depth() < MAX_ENCODED_DEPTH)
                    .then(|| Cursor::new(part, Some(&behind)));
                let decoded = &mut Decoded(&mut behind, content);
                if part.header.start == 0 {
                    self.header(decoded, part.header.clone(), false).await?;
                }
                self.part(decoded, part, flat.holds_parts).await?;
                if let Some(inner) = inner {
                    self.encoded_message(content, inner).await?;
                }
            }
            self.pace.step().await?;
        }
        Ok(has_encoded_message)
    }

    /// All but the message's own header.
    async fn part(
        &mut self,
        content: &mut impl Source,
        part: &Part,
        holds_parts: bool,
    ) -> Result<(), Failure> {
        if part.header.start > 0 {
            self.header(content, part.header.clone(), false).await?;
        }
        let is_text = part.content.is_type("text") || part.content.is_type("message");
        if is_text && !holds_parts && self.seeks(is_in_body) {
            self.body(content, part).await?;
        }
        self.pace.step().await
    }

    async fn header(
        &mut self,
        content: &mut impl Source,
        header: Range<u64>,
        is_top: bool,
    ) -> Result<(), Failure> {
        let is_envelope_whole = self.is_envelope_whole;
        let here = |place: &Place| match place {
            Place::Field(_) => is_top,
            Place::Envelope(_) => is_top && !is_envelope_whole,
            Place::Body => false,
            Place::Anywhere => true,
        };
        let overlap = self.strings.longest_bytes * EXPANSION + LINE_BYTES;
        let mut blocks = Blocks::new(header);
        // The latest field, cut down to its name and its end, in case there is more of it.
        let mut latest = Vec::new();
        while self.seeks(here)
            && let Some(block) = self.pace.wait_for(blocks.next(content)).await?
        {
            let bytes = match block {
                Block::Fields(bytes) => bytes,
                Block::Rest(bytes) => {
                    // Where it is cut depends on the strings.
                    self.gathered
                        .iter_mut()
                        .for_each(|it| *it = Gathered::TooLong);
                    [&latest, &bytes[..]].concat().into()
                }
            };
            let mut last = None;
            for field in fields(&bytes) {
                self.field(&field, is_top).await?;
                last = Some(field);
            }
            if let Some(last) = last.filter(|_| blocks.has_more()) {
                let name = &last.name[..last.name.len().min(LINE_BYTES)];
                let end = &last.raw[last.raw.len().saturating_sub(overlap)..];
                latest = [name, b":", end].concat();
            }
        }
        Ok(())
    }

    async fn field(&mut self, field: &Field<'_>, is_top: bool) -> Result<(), Failure> {
        let is_named =
            |place: &Place| is_top && matches!(place, Place::Field(name) if field.is(name));
        if is_top
            && !self.is_envelope_whole
            && let Some(&(_, kind)) = ENVELOPE_FIELDS.iter().find(|(name, _)| field.is(name))
            && let here = (|place: &Place| *place == Place::Envelope(kind))
            && self.seeks(here)
            && let Some(text) = spellings_of_value(&field.value(), kind)
        {
            self.look(here, &fold(&text)).await?;
        }
        let is_anywhere = |place: &Place| *place == Place::Anywhere;
        if self.seeks(|place| is_named(place) || is_anywhere(place)) {
            let mut line = fold(&String::from_utf8_lossy(field.name)) + ": ";
            let value_start = line.len();
            // Many mail apps fold a line by putting a tab for a space.
            let value = decode_header(&field.value());
            fold_into(&mut line, &value.replace('\t', " "));
            self.look(is_named, &line[value_start..]).await?;
            self.look(is_anywhere, &line).await?;
            // And as it stands, if that differs.
            let after_name = &field.raw[field.name.len()..];
            let gap = after_name
                .iter()
                .take_while(|it| b": \t".contains(it))
                .count();
            if value.contains('\t') || (&after_name[..gap] != b": " && !value.starts_with(':')) {
                let mut line = fold(&String::from_utf8_lossy(
                    &field.raw[..field.name.len() + gap],
                ));
                let value_start = line.len();
                fold_into(&mut line, &value);
                self.look(is_named, line.get(value_start..).unwrap_or_default())
                    .await?;
                self.look(is_anywhere, &line).await?;
            }
        }
        self.pace.step().await
    }

    async fn body(&mut self, content: &mut impl Source, part: &Part) -> Result<(), Failure> {
        let mut transfer = TransferDecoder::new(&part.content);
        let charset = part.content.parameter("charset");
        let mut text = TextDecoder::new(charset.map_or(b"utf-8", |name| name));
        let (mut unread, mut window) = (part.body.clone(), String::new());
        while self.seeks(is_in_body)
            && let Some(piece) = (self.pace)
                .wait_for(content.next(&mut unread, PIECE_BYTES))
                .await?
        {
            let is_last = unread.is_empty();
            let bytes = transfer.decode(&piece, is_last);
            fold_into(&mut window, &text.decode(&bytes, is_last));
            self.look(is_in_body, &window).await?;
            // What stays is enough to hold the start of any match that the next piece ends.
            let spent = window
                .len()
                .saturating_sub(self.strings.longest_bytes + MARKS_BYTES);
            window.drain(..window.floor_char_boundary(spent));
        }
        Ok(())
    }
}
