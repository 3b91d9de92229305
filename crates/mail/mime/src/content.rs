use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::lexer::Lexer;
use crate::parameters::{self, Parameter};

/// RFC 6838 allows no longer type or subtype.
const MAX_NAME_BYTES: usize = 127;
const DEFAULT_CHARSET: &str = "us-ascii";
const MAX_LANGUAGES: usize = 32;

/// What a part's `Content-` fields say, with the defaults filled in. Values are unfolded but not
/// decoded, and keep their case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub media_type: Bytes,
    pub subtype: Bytes,
    pub parameters: Vec<Parameter>,
    pub id: Option<Bytes>,
    pub description: Option<Bytes>,
    pub encoding: Bytes,
    pub md5: Option<Bytes>,
    pub disposition: Option<Disposition>,
    pub languages: Vec<Bytes>,
    pub location: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disposition {
    pub kind: Bytes,
    pub parameters: Vec<Parameter>,
}

/// The values that a [`Content`] is made from.
#[derive(Default)]
pub(crate) struct ContentFields {
    version: Option<Vec<u8>>,
    content_type: Option<Vec<u8>>,
    id: Option<Vec<u8>>,
    description: Option<Vec<u8>>,
    encoding: Option<Vec<u8>>,
    md5: Option<Vec<u8>>,
    disposition: Option<Vec<u8>>,
    language: Option<Vec<u8>>,
    location: Option<Vec<u8>>,
}

impl ContentFields {
    /// Where the value goes of the field that has this name in lower case.
    pub fn slot(&mut self, name: &[u8]) -> Option<&mut Option<Vec<u8>>> {
        Some(match name {
            b"mime-version" => &mut self.version,
            b"content-type" => &mut self.content_type,
            b"content-id" => &mut self.id,
            b"content-description" => &mut self.description,
            b"content-transfer-encoding" => &mut self.encoding,
            b"content-md5" => &mut self.md5,
            b"content-disposition" => &mut self.disposition,
            b"content-language" => &mut self.language,
            b"content-location" => &mut self.location,
            _ => return None,
        })
    }

    /// Whether the type is so long that its boundary or its charset may have been passed over.
    pub fn may_be_cut(&self, long_bytes: usize) -> bool {
        self.content_type.as_ref().is_some_and(|value| {
            value.len() >= long_bytes
                || memchr::memchr_iter(b';', value).count() > parameters::MAX_PARAMETERS
        })
    }

    /// A message that does not claim to be MIME has no content fields, but must still be readable.
    pub fn of_whole_message(self) -> Self {
        match (&self.version, &self.content_type) {
            (None, None) => Self {
                encoding: self.encoding,
                ..Self::default()
            },
            _ => self,
        }
    }

    pub fn parse(self, is_in_digest: bool) -> Content {
        let mut content = match &self.content_type {
            None if is_in_digest => Content::of(b"message", b"rfc822"),
            value => value.as_deref().and_then(parse_type).unwrap_or_default(),
        };
        let encoding = self.encoding.as_deref();
        if let Some(encoding) = encoding.and_then(|value| name(&mut Lexer::new(value))) {
            content.encoding = encoding;
        }
        Content {
            id: self.id.map(Bytes::from),
            description: self.description.map(Bytes::from),
            md5: self.md5.map(Bytes::from),
            disposition: self.disposition.as_deref().and_then(parse_disposition),
            languages: parse_languages(&self.language.unwrap_or_default()),
            location: self.location.map(Bytes::from),
            ..content
        }
    }
}

impl Content {
    pub fn is(&self, media_type: &str, subtype: &str) -> bool {
        self.is_type(media_type) && self.subtype.eq_ignore_ascii_case(subtype.as_bytes())
    }

    pub fn is_type(&self, media_type: &str) -> bool {
        self.media_type.eq_ignore_ascii_case(media_type.as_bytes())
    }

    /// Whether it is an attached message whose parts show only once it is decoded.
    pub fn is_encoded_message(&self) -> bool {
        let is = |name: &str| self.encoding.eq_ignore_ascii_case(name.as_bytes());
        (self.is("message", "rfc822") || self.is("message", "global"))
            && (is("base64") || is("quoted-printable"))
    }

    pub fn parameter(&self, name: &str) -> Option<&Bytes> {
        let mut parameters = self.parameters.iter();
        let found = parameters.find(|it| it.name.eq_ignore_ascii_case(name.as_bytes()))?;
        Some(&found.value)
    }

    /// A multipart's, in whichever form it is written.
    pub(crate) fn boundary(&self) -> Option<Vec<u8>> {
        let plain = self.parameter("boundary").map(|it| it.to_vec());
        let encoded = || self.parameter("boundary*").map(|it| parameters::decode(it));
        plain.or_else(encoded).filter(|_| self.is_type("multipart"))
    }

    pub(crate) fn of(media_type: &'static [u8], subtype: &'static [u8]) -> Self {
        Self {
            media_type: media_type.into(),
            subtype: subtype.into(),
            parameters: Vec::new(),
            id: None,
            description: None,
            encoding: "7bit".into(),
            md5: None,
            disposition: None,
            languages: Vec::new(),
            location: None,
        }
    }

    /// Only what it takes to read the body. That is at most about 530 bytes.
    pub(crate) fn essentials(self) -> Self {
        let is_essential = |parameter: &Parameter| {
            parameter.name.eq_ignore_ascii_case(b"charset")
                && parameter.value.len() <= MAX_NAME_BYTES
        };
        let mut essentials = Self {
            media_type: self.media_type,
            subtype: self.subtype,
            parameters: Vec::from_iter(self.parameters.into_iter().find(is_essential)),
            encoding: self.encoding,
            ..Self::of(b"", b"")
        };
        essentials.settle_charset();
        essentials
    }

    /// Gives a text a plain `charset`, which is the only form that most mail apps read.
    pub(crate) fn settle_charset(&mut self) {
        if !self.is_type("text") {
            return;
        }
        let encoded = self.parameter("charset*").map(|it| parameters::decode(it));
        let encoded = encoded.filter(|it| (1..=MAX_NAME_BYTES).contains(&it.len()));
        let value = encoded.map_or(DEFAULT_CHARSET.into(), Bytes::from);
        let mut parameters = self.parameters.iter_mut();
        match parameters.find(|it| it.name.eq_ignore_ascii_case(b"charset")) {
            // Earlier releases stored the default beside an encoded charset.
            Some(plain) if plain.value == DEFAULT_CHARSET => plain.value = value,
            Some(_) => {}
            None => self.parameters.push(Parameter {
                name: "charset".into(),
                value,
            }),
        }
    }

    /// For a multipart's body that is taken for plain text.
    pub(crate) fn as_plain_text(&self) -> Self {
        let mut text = Self {
            parameters: self.parameters.clone(),
            encoding: self.encoding.clone(),
            ..Self::default()
        };
        text.settle_charset();
        text.essentials()
    }
}

impl Default for Content {
    fn default() -> Self {
        let mut content = Self::of(b"text", b"plain");
        content.settle_charset();
        content
    }
}

fn name(lexer: &mut Lexer) -> Option<Bytes> {
    let token = lexer.token();
    let is_sound = (1..=MAX_NAME_BYTES).contains(&token.len());
    is_sound.then(|| Bytes::copy_from_slice(token))
}

fn parse_type(value: &[u8]) -> Option<Content> {
    let mut lexer = Lexer::new(value);
    let mut content = Content {
        media_type: name(&mut lexer).filter(|_| lexer.eat(b'/'))?,
        subtype: name(&mut lexer)?,
        parameters: parameters::parse(lexer),
        ..Content::of(b"", b"")
    };
    content.settle_charset();
    Some(content)
}

fn parse_disposition(value: &[u8]) -> Option<Disposition> {
    let mut lexer = Lexer::new(value);
    Some(Disposition {
        kind: name(&mut lexer)?,
        parameters: parameters::parse(lexer),
    })
}

fn parse_languages(value: &[u8]) -> Vec<Bytes> {
    let mut lexer = Lexer::new(value);
    let next = || name(&mut lexer).inspect(|_| _ = lexer.eat(b','));
    std::iter::from_fn(next).take(MAX_LANGUAGES).collect()
}
