//! Variables (RFC 5229), and the lists of flags that they can hold (RFC 5232).

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::program::{FlagEdit, Modifier};
use crate::{Fuel, MAX_SCRIPT_BYTES, Problem};

/// A longer value is cut, as the RFC asks.
const MAX_VALUE_BYTES: usize = 4096;
const MAX_VARIABLES: usize = 255;
const SYSTEM_FLAGS: [&str; 5] = ["\\Seen", "\\Answered", "\\Flagged", "\\Deleted", "\\Draft"];

#[derive(Default)]
pub struct Variables {
    /// Whether the script has required them. If not, `${a}` is plain text.
    is_enabled: bool,
    named: BTreeMap<String, String>,
    captures: Vec<String>,
}

pub fn is_name(text: &str) -> bool {
    text.starts_with(|it: char| !it.is_ascii_digit()) && text.chars().all(is_in_name)
}

fn is_in_name(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

impl Variables {
    pub fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            ..Self::default()
        }
    }

    pub fn get(&self, name: &str) -> &str {
        self.named.get(name).map_or("", String::as_str)
    }

    pub fn set(&mut self, name: &str, mut value: String) -> Result<(), Problem> {
        value.truncate(value.floor_char_boundary(MAX_VALUE_BYTES));
        value.shrink_to(MAX_VALUE_BYTES);
        self.named.insert(name.into(), value);
        match self.named.len() > MAX_VARIABLES {
            true => Err(Problem::invalid(format!(
                "a script has at most {MAX_VARIABLES} variables"
            ))),
            false => Ok(()),
        }
    }

    pub fn capture(&mut self, value: &[u8], parts: &[Range<usize>]) {
        if self.is_enabled {
            let cut = |it: &Range<usize>| &value[it.start..it.end.min(it.start + MAX_VALUE_BYTES)];
            self.captures = parts
                .iter()
                .map(|it| String::from_utf8_lossy(cut(it)).into())
                .collect();
        }
    }

    pub(crate) fn expand<'a>(
        &self,
        text: &'a str,
        fuel: &mut Fuel,
    ) -> Result<Cow<'a, str>, Problem> {
        fuel.spend(Fuel::STEP + text.len())?;
        if !self.is_enabled || !text.contains('$') {
            return Ok(text.into());
        }
        let (mut expanded, mut rest) = (String::new(), text);
        while let Some((before, after)) = rest.split_once("${") {
            let (name, tail) =
                after.split_at(after.find(|it| !is_in_name(it)).unwrap_or(after.len()));
            let value;
            let is_number = !name.is_empty() && name.bytes().all(|it| it.is_ascii_digit());
            (value, rest) = match tail.strip_prefix('}') {
                Some(tail) if is_number => {
                    let capture = name
                        .parse()
                        .ok()
                        .and_then(|it: usize| self.captures.get(it));
                    (capture.map_or("", String::as_str), tail)
                }
                Some(tail) if is_name(name) => (self.get(&name.to_ascii_lowercase()), tail),
                _ => ("${", after),
            };
            fuel.spend(Fuel::STEP + value.len())?;
            expanded.extend([before, value]);
            if expanded.len() > MAX_SCRIPT_BYTES {
                return Err(Problem::invalid("variables make this string too long"));
            }
        }
        Ok((expanded + rest).into())
    }
}

impl Modifier {
    pub(crate) fn apply(self, mut value: String) -> String {
        match self {
            Self::Lower => value.make_ascii_lowercase(),
            Self::Upper => value.make_ascii_uppercase(),
            Self::LowerFirst => value.get_mut(..1).map_or((), str::make_ascii_lowercase),
            Self::UpperFirst => value.get_mut(..1).map_or((), str::make_ascii_uppercase),
            Self::QuoteWildcard => {
                value = value
                    .replace('\\', "\\\\")
                    .replace('*', "\\*")
                    .replace('?', "\\?")
            }
            Self::Length => value = value.chars().count().to_string(),
        }
        value
    }
}

/// Each flag once. Those that IMAP could not store are left out, and so are those beyond a value's length.
pub(crate) fn edit_flags(
    old: &str,
    edit: FlagEdit,
    given: &str,
    fuel: &mut Fuel,
) -> Result<String, Problem> {
    fuel.spend(Fuel::STEP * (old.len() + given.len()))?;
    let (wanted, unwanted) = match edit {
        FlagEdit::Set => (["", given], ""),
        FlagEdit::Add => ([old, given], ""),
        FlagEdit::Remove => ([old, ""], given),
    };
    let mut seen: BTreeSet<_> = unwanted.split(' ').map(str::to_ascii_lowercase).collect();
    let mut flags = String::new();
    for flag in wanted
        .iter()
        .flat_map(|it| it.split(' '))
        .filter_map(storable)
    {
        if flags.len() + flag.len() < MAX_VALUE_BYTES && seen.insert(flag.to_ascii_lowercase()) {
            flags.extend([flag, " "]);
        }
    }
    flags.pop();
    Ok(flags)
}

fn storable(flag: &str) -> Option<&str> {
    let is_in_atom = |it: u8| it.is_ascii_graphic() && !b"(){%*\"\\]".contains(&it);
    let system = SYSTEM_FLAGS
        .into_iter()
        .find(|it| it.eq_ignore_ascii_case(flag));
    system.or((!flag.is_empty() && flag.bytes().all(is_in_atom)).then_some(flag))
}
