use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

const MAX_ADDRESS_BYTES: usize = 320;
const ANYONE: &str = "anyone@invalid";
const PUNYCODE_PREFIX: &str = "xn--";
/// The signs for kelvin, angstrom and ohm. In lower case they are ordinary letters, so an address
/// that another system holds to be new would name an existing account here.
const FALSE_CAPITALS: [char; 3] = ['\u{212a}', '\u{212b}', '\u{2126}'];

/// Names an account. Case, Unicode form and the encoding of an international domain do not matter.
/// Parsing is the only way to make one, and gives the one spelling that is hashed, stored and compared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

/// One of 65,536. A table maps slots to databases, and moving slots is how a fleet will grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub u16);

/// Stands for an address where it does no harm if two should ever share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountKey(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an address looks like user@example.org, with no spaces, in at most 320 bytes")]
pub struct BadAddress;

impl Address {
    /// For a request about a whole database.
    pub fn anyone() -> Self {
        Self(ANYONE.to_owned())
    }

    pub(crate) fn is_anyone(&self) -> bool {
        self.0 == ANYONE
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn domain(&self) -> &str {
        self.0.rsplit_once('@').map_or("", |it| it.1)
    }

    /// Some part of an address, spelled as it would be in one.
    pub fn fold(text: &str) -> String {
        fold(text)
    }

    /// This must never change: it decides where existing accounts are looked for.
    pub fn slot(&self) -> Slot {
        Slot(twox_hash::XxHash3_64::oneshot(self.0.as_bytes()) as u16)
    }

    pub fn key(&self) -> AccountKey {
        AccountKey(twox_hash::XxHash3_64::oneshot(self.0.as_bytes()))
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        if text.len() > MAX_ADDRESS_BYTES || text.contains(FALSE_CAPITALS) {
            return Err(BadAddress);
        }
        let address = canonical(text).ok_or(BadAddress)?;
        let is_odd = |c: char| c.is_control() || c.is_whitespace() || c == '<' || c == '>';
        // It is parsed again whenever it is read from a page or a link, and must not change then.
        let is_stable = address == text || canonical(&address).as_ref() == Some(&address);
        let is_sound = is_stable && address.len() <= MAX_ADDRESS_BYTES && !address.contains(is_odd);
        is_sound.then_some(Self(address)).ok_or(BadAddress)
    }
}

/// `None` unless the text has a user and a domain.
fn canonical(text: &str) -> Option<String> {
    let (user, domain) = text.rsplit_once('@')?;
    if user.is_empty() || domain.is_empty() {
        return None;
    }
    let lower = text.to_ascii_lowercase();
    if text.is_ascii() && !lower.contains(PUNYCODE_PREFIX) {
        return Some(lower);
    }
    // A domain that IDNA rejects is only folded, so that its accounts can still be named.
    let (decoded, validity) = idna::domain_to_unicode(domain);
    let domain = validity.map_or(domain, |()| &decoded);
    Some(format!("{}@{}", fold(user), fold(domain)))
}

/// Lower case, in Unicode's composed form. A capital sigma has two lower cases, and writers and
/// libraries disagree on where each belongs. So all become one, which is the final form at a word's end.
fn fold(text: &str) -> String {
    let mut chars = Vec::from_iter(text.nfd().flat_map(char::to_lowercase).nfc());
    for at in 0..chars.len() {
        if matches!(chars[at], 'σ' | 'ς') {
            let is_letter = |c: Option<&char>| c.is_some_and(|c| c.is_alphabetic());
            let ends_word = is_letter(chars[..at].last()) && !is_letter(chars.get(at + 1));
            chars[at] = if ends_word { 'ς' } else { 'σ' };
        }
    }
    String::from_iter(chars)
}

impl TryFrom<String> for Address {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
