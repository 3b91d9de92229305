use super::cursor::Cursor;
use super::resync::{self, ChangedSince};
use super::{Malformed, Numbering, Parsed, Target};

const MAX_EXCERPTS: usize = 256;
const MAX_FIELD_NAMES: usize = 256;
const MAX_FIELD_NAMES_IN_ALL: usize = 1024;
const MAX_PART_DEPTH: usize = 100;
const TOO_MANY_FIELDS: Malformed = Malformed("[LIMIT] Too many header fields");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub target: Target,
    /// Each at most once.
    pub attributes: Vec<Attribute>,
    pub excerpts: Vec<Excerpt>,
    pub changed_since: Option<ChangedSince>,
}

/// An item that needs none of the message's own bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attribute {
    Uid,
    Flags,
    ModSeq,
    InternalDate,
    SaveDate,
    EmailId,
    ThreadId,
    Size,
    Envelope,
    Body,
    BodyStructure,
}

/// An item that is some of the message's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub label: Label,
    pub section: Section,
    pub partial: Option<Partial>,
    pub marks_seen: bool,
}

/// How the response must name an excerpt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Label {
    Body,
    Fixed(&'static str),
    Binary,
    BinarySize,
    Preview,
}

impl Label {
    pub fn is_binary(self) -> bool {
        matches!(self, Self::Binary | Self::BinarySize)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Section {
    pub path: Vec<u32>,
    pub text: SectionText,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SectionText {
    Whole,
    Header,
    Fields { names: Vec<Vec<u8>>, negated: bool },
    Text,
    Mime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partial {
    pub offset: u64,
    pub length: u64,
}

impl Fetch {
    pub(super) fn parse(cursor: &mut Cursor, target: Target) -> Parsed<Self> {
        use Attribute::*;

        let mut fetch = Self {
            target,
            attributes: Vec::new(),
            excerpts: Vec::new(),
            changed_since: None,
        };
        if fetch.target.numbering == Numbering::Uid {
            fetch.add(&[Uid]);
        }
        if cursor.peek() == Some(b'(') {
            cursor.each_in_list(|cursor| fetch.add_item(cursor))?;
        } else if cursor.eat_text("FAST") {
            fetch.add(&[Flags, InternalDate, Size]);
        } else if cursor.eat_text("ALL") {
            fetch.add(&[Flags, InternalDate, Size, Envelope]);
        } else if cursor.eat_text("FULL") {
            fetch.add(&[Flags, InternalDate, Size, Envelope, Body]);
        } else {
            fetch.add_item(cursor)?;
        }
        fetch.changed_since = resync::changed_since(cursor, fetch.target.numbering)?;
        if fetch.changed_since.is_some() {
            fetch.add(&[ModSeq]);
        }
        Ok(fetch)
    }

    fn add(&mut self, attributes: &[Attribute]) {
        for attribute in attributes {
            if !self.attributes.contains(attribute) {
                self.attributes.push(*attribute);
            }
        }
    }

    fn add_item(&mut self, cursor: &mut Cursor) -> Parsed<()> {
        let fixed = |label, text, marks_seen| Excerpt {
            label: Label::Fixed(label),
            section: Section {
                path: Vec::new(),
                text,
            },
            partial: None,
            marks_seen,
        };
        let excerpt = match cursor.keyword().as_bytes() {
            b"RFC822" => fixed("RFC822", SectionText::Whole, true),
            b"RFC822.HEADER" => fixed("RFC822.HEADER", SectionText::Header, false),
            b"RFC822.TEXT" => fixed("RFC822.TEXT", SectionText::Text, true),
            b"BODY" if cursor.peek() == Some(b'[') => excerpt(cursor, Label::Body, true)?,
            b"BODY.PEEK" => excerpt(cursor, Label::Body, false)?,
            b"BINARY" => excerpt(cursor, Label::Binary, true)?,
            b"BINARY.PEEK" => excerpt(cursor, Label::Binary, false)?,
            b"BINARY.SIZE" => excerpt(cursor, Label::BinarySize, false)?,
            b"PREVIEW" => {
                // It allows NIL for a preview that is not at hand, but each is made at once.
                cursor.eat_text(" (LAZY)");
                // Each would hold its own copy of a part's description.
                if self.excerpts.iter().any(|it| it.label == Label::Preview) {
                    return Ok(());
                }
                Excerpt {
                    label: Label::Preview,
                    ..fixed("", SectionText::Whole, false)
                }
            }
            word => return attribute(word).map(|attribute| self.add(&[attribute])),
        };
        if self.excerpts.len() == MAX_EXCERPTS {
            return Err(Malformed("[LIMIT] Too many sections"));
        }
        self.excerpts.push(excerpt);
        let names = self.excerpts.iter().map(|it| match &it.section.text {
            SectionText::Fields { names, .. } => names.len(),
            _ => 0,
        });
        match names.sum() {
            ..=MAX_FIELD_NAMES_IN_ALL => Ok(()),
            _ => Err(TOO_MANY_FIELDS),
        }
    }
}

fn attribute(word: &[u8]) -> Parsed<Attribute> {
    Ok(match word {
        b"UID" => Attribute::Uid,
        b"FLAGS" => Attribute::Flags,
        b"MODSEQ" => Attribute::ModSeq,
        b"INTERNALDATE" => Attribute::InternalDate,
        b"EMAILID" => Attribute::EmailId,
        b"THREADID" => Attribute::ThreadId,
        b"SAVEDATE" => Attribute::SaveDate,
        b"RFC822.SIZE" => Attribute::Size,
        b"ENVELOPE" => Attribute::Envelope,
        b"BODY" => Attribute::Body,
        b"BODYSTRUCTURE" => Attribute::BodyStructure,
        _ => return Err(Malformed("Unknown FETCH item")),
    })
}

fn excerpt(cursor: &mut Cursor, label: Label, marks_seen: bool) -> Parsed<Excerpt> {
    cursor.expect(b'[', "Expected a section in brackets")?;
    let section = section(cursor)?;
    cursor.expect(b']', "Expected a closing bracket")?;
    if label.is_binary() && section.text != SectionText::Whole {
        return Err(Malformed("BINARY takes only the numbers of a part"));
    }
    let has_partial = label != Label::BinarySize && cursor.eat(b'<');
    let partial = has_partial.then(|| partial(cursor)).transpose()?;
    Ok(Excerpt {
        label,
        section,
        partial,
        marks_seen,
    })
}

fn partial(cursor: &mut Cursor) -> Parsed<Partial> {
    const SHAPE: &str = "A partial range looks like <0.1024>";
    let offset = cursor.number()?;
    cursor.expect(b'.', SHAPE)?;
    let length = cursor.positive_number()?;
    cursor.expect(b'>', SHAPE)?;
    Ok(Partial { offset, length })
}

fn section(cursor: &mut Cursor) -> Parsed<Section> {
    let mut path = Vec::new();
    let mut has_text = cursor.peek() != Some(b']');
    while has_text && cursor.at_digit() {
        if path.len() == MAX_PART_DEPTH {
            return Err(Malformed("The section is nested too deeply"));
        }
        path.push(cursor.positive_number()?);
        has_text = cursor.eat(b'.');
    }
    let text = match has_text.then(|| cursor.keyword()) {
        None => SectionText::Whole,
        Some(word) => match word.as_bytes() {
            b"HEADER" => SectionText::Header,
            b"HEADER.FIELDS" => fields(cursor, false)?,
            b"HEADER.FIELDS.NOT" => fields(cursor, true)?,
            b"TEXT" => SectionText::Text,
            b"MIME" if !path.is_empty() => SectionText::Mime,
            _ => return Err(Malformed("Unknown section")),
        },
    };
    Ok(Section { path, text })
}

fn fields(cursor: &mut Cursor, negated: bool) -> Parsed<SectionText> {
    cursor.space()?;
    let mut names = Vec::new();
    cursor.each_in_list(|cursor| {
        if names.len() == MAX_FIELD_NAMES {
            return Err(TOO_MANY_FIELDS);
        }
        names.push(cursor.string()?.into_owned());
        Ok(())
    })?;
    Ok(SectionText::Fields { names, negated })
}
