use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_ADDRESS_BYTES: usize = 320;
/// The signs for kelvin, angstrom and ohm. In lower case they are ordinary letters, so an address
/// that another system holds to be new would name an existing account here.
const FALSE_CAPITALS: [char; 3] = ['\u{212a}', '\u{212b}', '\u{2126}'];

/// Names an account. Case does not matter, so it is kept in lower case.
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
    pub fn as_str(&self) -> &str {
        &self.0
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
        let lower = text.to_lowercase();
        let (user, domain) = lower.rsplit_once('@').ok_or(BadAddress)?;
        let is_odd = |c: char| c.is_control() || c.is_whitespace() || c == '<' || c == '>';
        let is_sound = !user.is_empty()
            && !domain.is_empty()
            && lower.len() <= MAX_ADDRESS_BYTES
            && !lower.contains(is_odd)
            && !text.contains(FALSE_CAPITALS);
        is_sound.then_some(Self(lower)).ok_or(BadAddress)
    }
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
