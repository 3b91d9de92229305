//! Variables (RFC 5229), and the lists of flags that they can hold (RFC 5232).

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::program::{FLAGS_VARIABLE, FlagEdit, Modifier};
use crate::{Fuel, MAX_SCRIPT_BYTES, Problem};

/// A longer value is cut, as the RFC asks.
const MAX_VALUE_BYTES: usize = 4096;
const MAX_VARIABLES: usize = 255;
const GLOBAL_PREFIX: &str = "global.";
const SYSTEM_FLAGS: [&str; 5] = ["\\Seen", "\\Answered", "\\Flagged", "\\Deleted", "\\Draft"];

#[derive(Default)]
pub struct Variables {
    /// Whether the script has required them. If not, `${a}` is plain text.
    is_enabled: bool,
    named: BTreeMap<String, String>,
    /// Those that all scripts of a run share (RFC 6609), and the message's flags.
    shared: BTreeMap<String, String>,
    /// The shared ones that this script names without `global.`.
    declared: BTreeSet<String>,
    /// A last `None` stands for further ones, which are not known.
    captures: Vec<Option<String>>,
}

pub fn is_name(text: &str) -> bool {
    text.starts_with(|it: char| !it.is_ascii_digit()) && text.chars().all(is_in_name)
}

pub fn is_global_name(text: &str) -> bool {
    (text.to_ascii_lowercase().strip_prefix(GLOBAL_PREFIX)).is_some_and(is_name)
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

    /// Changes to the variables of another script, and returns those of this one.
    pub fn switch_to(&mut self, mut other: Self) -> Self {
        other.shared = std::mem::take(&mut self.shared);
        std::mem::replace(self, other)
    }

    pub fn declare_global(&mut self, name: &str) -> Result<(), Problem> {
        if self.named.contains_key(name) {
            return Err(Problem::invalid(format!(
                "global: {name} is in use already"
            )));
        }
        self.declared.insert(name.into());
        Ok(())
    }

    fn shared_name<'n>(&self, name: &'n str) -> Option<&'n str> {
        let is_shared = name == FLAGS_VARIABLE || self.declared.contains(name);
        name.strip_prefix(GLOBAL_PREFIX)
            .or(is_shared.then_some(name))
    }

    pub fn get(&self, name: &str) -> &str {
        let value = match self.shared_name(name) {
            Some(name) => self.shared.get(name),
            None => self.named.get(name),
        };
        value.map_or("", String::as_str)
    }

    pub fn set(&mut self, name: &str, mut value: String) -> Result<(), Problem> {
        value.truncate(value.floor_char_boundary(MAX_VALUE_BYTES));
        value.shrink_to(MAX_VALUE_BYTES);
        let (all, name) = match self.shared_name(name) {
            Some(name) => (&mut self.shared, name),
            None => (&mut self.named, name),
        };
        all.insert(name.into(), value);
        match all.len() > MAX_VARIABLES {
            true => Err(Problem::invalid(format!(
                "a script has at most {MAX_VARIABLES} variables"
            ))),
            false => Ok(()),
        }
    }

    pub fn capture(&mut self, value: &[u8], parts: impl IntoIterator<Item = Option<Range<usize>>>) {
        if self.is_enabled {
            let cut = |it: Range<usize>| &value[it.start..it.end.min(it.start + MAX_VALUE_BYTES)];
            self.captures = parts
                .into_iter()
                .map(|it| Some(String::from_utf8_lossy(cut(it?)).into()))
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
            let (name, tail) = after.split_at(
                after
                    .find(|it| !is_in_name(it) && it != '.')
                    .unwrap_or(after.len()),
            );
            let value;
            let is_number = !name.is_empty() && name.bytes().all(|it| it.is_ascii_digit());
            (value, rest) = match tail.strip_prefix('}') {
                Some(tail) if is_number => {
                    let capture = self.captures.get(name.parse().unwrap_or(usize::MAX));
                    match (capture, self.captures.last()) {
                        (Some(Some(capture)), _) => (capture.as_str(), tail),
                        (_, Some(None)) => {
                            return Err(Problem::invalid(
                                "so late a group of a regular expression is not kept",
                            ));
                        }
                        _ => ("", tail),
                    }
                }
                Some(tail) if is_name(name) || is_global_name(name) => {
                    (self.get(&name.to_ascii_lowercase()), tail)
                }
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
            Self::QuoteRegex => {
                let quoted = |it| ["\\^$.[]|()*+?{}".contains(it).then_some('\\'), Some(it)];
                value = value.chars().flat_map(quoted).flatten().collect()
            }
            Self::EncodeUrl => value = crate::notify::encode_for_url(&value),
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
