//! Runs a script's tests.

use std::borrow::Cow;

use candor_mime::{Field, FlatScanner};
use memchr::memmem;

use super::{Run, body};
use crate::matching::{MatchType, Matcher};
use crate::message::{addresses, spaced_value};
use crate::program::{AddressPart, Index, Source, Test};
use crate::{Fuel, Message, Problem};

/// Parsing addresses is slower than comparing.
const UNITS_PER_PARSED_BYTE: usize = 8;
const UNITS_PER_FIELD: usize = 2;
/// As far as the decoder looks for the end of an encoded word.
const MAX_UNITS_PER_WORD: usize = 1024;

const ENVIRONMENT: [(&str, &str); 4] = [
    ("name", "Candor"),
    ("version", env!("CARGO_PKG_VERSION")),
    ("location", "MS"),
    ("phase", "during"),
];

type Values<'a> = Vec<Cow<'a, [u8]>>;

/// Only names of the same length are compared.
fn lookup_units(fields: &[Field], name: &str) -> usize {
    let alike = fields.iter().filter(|it| it.name.len() == name.len());
    UNITS_PER_FIELD * fields.len() + alike.count() * name.len()
}

fn encoded_word_units(value: &[u8]) -> usize {
    let mut ends = memmem::find_iter(value, b"?=").peekable();
    let units = |start| {
        while ends.next_if(|&end| end <= start).is_some() {}
        MAX_UNITS_PER_WORD.min(ends.peek().unwrap_or(&value.len()) - start)
    };
    memmem::find_iter(value, b"=?").map(units).sum()
}

fn owned<'a>(text: &str) -> Cow<'a, [u8]> {
    Cow::Owned(text.into())
}

fn decoded<'a>(field: &Field<'a>, fuel: &mut Fuel) -> Result<Cow<'a, [u8]>, Problem> {
    fuel.spend(Fuel::STEP + UNITS_PER_PARSED_BYTE * field.raw.len())?;
    Ok(match spaced_value(field) {
        Cow::Borrowed(plain) if plain.is_ascii() && !plain.contains(&b'=') => {
            plain.trim_ascii().into()
        }
        value => {
            fuel.spend(encoded_word_units(&value))?;
            owned(candor_mime::decode_header(&value).trim_ascii())
        }
    })
}

fn add_addresses<'a>(
    field: &Field<'a>,
    part: AddressPart,
    message: &Message,
    fuel: &mut Fuel,
    values: &mut Values<'a>,
) -> Result<(), Problem> {
    fuel.spend(Fuel::STEP + 4 * UNITS_PER_PARSED_BYTE * field.raw.len())?;
    let mut addresses = addresses(&field.value()).peekable();
    // What is no address can still be compared as a whole.
    if addresses.peek().is_none() && part == AddressPart::All {
        values.push(field.value());
    }
    values.extend(addresses.filter_map(|it| part.of(&it, message).map(owned)));
    Ok(())
}

impl<'a> Run<'a> {
    pub(super) fn test(&mut self, test: &Test) -> Result<bool, Problem> {
        self.fuel.spend(Fuel::STEP)?;
        let folders = (self.personal_names()).map_or(self.message.folders, |it| it.folders);
        Ok(match test {
            Test::Constant(holds) => *holds,
            Test::Fail(why) => return Err(Problem::invalid(why)),
            Test::Date(test) => self.date(test)?,
            Test::Duplicate(test) => self.is_duplicate(test)?,
            Test::ValidNotifyMethods(methods) => self.are_valid_methods(methods)?,
            Test::NotifyCapability {
                method,
                capability,
                matcher,
                keys,
            } => self.has_capability([method, capability], *matcher, keys)?,
            Test::Not(test) => !self.test(test)?,
            Test::AllOf(tests) => !self.any_is(false, tests)?,
            Test::AnyOf(tests) => self.any_is(true, tests)?,
            Test::SizeOver(bytes) => self.message.bytes > *bytes,
            Test::SizeUnder(bytes) => self.message.bytes < *bytes,
            Test::Exists(names) => {
                for name in self.expand_all(names)? {
                    self.fuel.spend(lookup_units(&self.fields, &name))?;
                    if !self.fields.iter().any(|it| it.is(&*name)) {
                        return Ok(false);
                    }
                }
                true
            }
            Test::MailboxExists(names) => {
                self.fuel.spend(Fuel::STEP * names.len() * folders.len())?;
                (self.expand_all(names)?.iter())
                    .map(|name| self.message.folder_name(name))
                    .all(|name| folders.iter().any(|it| it.is_named(&name)))
            }
            Test::SpecialUseExists { folder, uses } => {
                self.fuel.spend(Fuel::STEP * uses.len() * folders.len())?;
                let name = (self.expand_optional(folder)?).map(|it| self.message.folder_name(&it));
                let meant = folders
                    .iter()
                    .filter(|it| name.as_ref().is_none_or(|name| it.is_named(name)));
                (self.expand_all(uses)?.iter())
                    .all(|wanted| meant.clone().any(|it| it.has_use(wanted)))
            }
            Test::Compare {
                source,
                names,
                index,
                matcher,
                keys,
            } => {
                let values = self.values(*source, names, *index, *matcher)?;
                self.any_matches(*source, values, *matcher, keys)?
            }
        })
    }

    fn any_is(&mut self, wanted: bool, tests: &[Test]) -> Result<bool, Problem> {
        for test in tests {
            if self.test(test)? == wanted {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn values(
        &mut self,
        source: Source,
        names: &[String],
        index: Option<Index>,
        matcher: Matcher,
    ) -> Result<Values<'a>, Problem> {
        let (names, mut values) = (self.expand_all(names)?, Values::new());
        match source {
            Source::Header | Source::Address(_) => {
                values = self.field_values(source, &names, index)?
            }
            Source::RawBody => values.extend(self.raw_body.map(Cow::from)),
            Source::BodyText | Source::BodyContent => {
                self.add_parts(source, &names, &mut values)?
            }
            Source::Spam { is_percent } => {
                let untested = (!matches!(matcher.kind, MatchType::Count(_))).then_some(0);
                let score = self.spam_score(is_percent)?.or(untested);
                values.extend(score.map(|it| owned(&it.to_string())));
            }
            _ => names
                .iter()
                .try_for_each(|name| self.add_values(source, name, &mut values))?,
        }
        Ok(values)
    }

    pub(super) fn any_matches(
        &mut self,
        source: Source,
        mut values: Values,
        matcher: Matcher,
        keys: &[String],
    ) -> Result<bool, Problem> {
        let mut keys = self.expand_all(keys)?;
        if let MatchType::Count(_) = matcher.kind {
            let counts_empty = !matches!(source, Source::Strings | Source::Envelope(_));
            let count = values
                .iter()
                .filter(|it| counts_empty || !it.is_empty())
                .count();
            values = vec![count.to_string().into_bytes().into()];
        }
        if source == Source::Flags {
            let bytes: usize = keys.iter().map(|it| it.len()).sum();
            self.fuel.spend(Fuel::STEP * bytes)?;
            keys = keys
                .iter()
                .flat_map(|it| it.split_whitespace())
                .map(|it| it.to_owned().into())
                .collect();
        }
        let is_body = matches!(
            source,
            Source::RawBody | Source::BodyText | Source::BodyContent
        );
        if let MatchType::Regex = matcher.kind {
            return self.any_regex_matches(&values, matcher, &keys, !is_body);
        }
        let mut captures = Vec::new();
        for value in &values {
            for key in &keys {
                if matcher.holds(value, key.as_bytes(), &mut captures, &mut self.fuel)? {
                    if !captures.is_empty() && !is_body {
                        self.fuel.spend(Fuel::STEP * captures.len())?;
                        self.variables
                            .capture(value, captures.into_iter().map(Some));
                    }
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub(super) fn field_values(
        &mut self,
        source: Source,
        names: &[Cow<str>],
        index: Option<Index>,
    ) -> Result<Values<'a>, Problem> {
        let (message, fuel, mut values) = (self.message, &mut self.fuel, Values::new());
        for name in names {
            fuel.spend(lookup_units(&self.fields, name))?;
        }
        let mut add = |field| match source {
            Source::Address(part) => add_addresses(field, part, message, fuel, &mut values),
            _ => decoded(field, fuel).map(|it| values.push(it)),
        };
        let mut named =
            (names.iter()).flat_map(|name| self.fields.iter().filter(move |it| it.is(&**name)));
        match index.map(|it| (it.is_positive(), it.unsigned_abs().get() as usize - 1)) {
            None => named.try_for_each(add)?,
            Some((true, skipped)) => named.nth(skipped).map_or(Ok(()), &mut add)?,
            Some((false, skipped)) => named.nth_back(skipped).map_or(Ok(()), &mut add)?,
        }
        Ok(values)
    }

    fn add_values(
        &mut self,
        source: Source,
        name: &str,
        values: &mut Values<'a>,
    ) -> Result<(), Problem> {
        let (message, fuel) = (self.message, &mut self.fuel);
        let part_of = |part: AddressPart, address: &str| part.of(address, message).map(owned);
        match source {
            Source::Environment => {
                let item = ENVIRONMENT.iter().find(|it| it.0 == name);
                values.extend(item.map(|it| owned(it.1)));
            }
            Source::Envelope(part) if name.eq_ignore_ascii_case("from") => {
                let is_quoted = message.sender.starts_with('"');
                let unquoted = is_quoted
                    .then(|| addresses(message.sender.as_bytes()).next())
                    .flatten();
                values.extend(part_of(part, unquoted.as_deref().unwrap_or(message.sender)))
            }
            Source::Envelope(part) if name.eq_ignore_ascii_case("to") => {
                values.extend(part_of(part, message.recipient))
            }
            Source::Strings => values.push(owned(name)),
            Source::Flags => {
                let flags = self.variables.get(name);
                fuel.spend(Fuel::STEP * flags.len())?;
                values.extend(flags.split_whitespace().map(owned));
            }
            _ => {}
        }
        Ok(())
    }

    fn add_parts(
        &mut self,
        source: Source,
        types: &[Cow<str>],
        values: &mut Values<'a>,
    ) -> Result<(), Problem> {
        let parts = match &self.parts {
            Some(parts) => parts,
            None => self
                .parts
                .insert(self.message.parts(FlatScanner::default(), &mut self.fuel)?),
        };
        let fuel = &mut self.fuel;
        values.extend(body::values(self.message, parts, source, types, fuel)?);
        if parts.iter().any(|it| it.part.content.is_encoded_message()) {
            let encoded = match &self.encoded_messages {
                Some(encoded) => encoded,
                None => (self.encoded_messages).insert(body::encoded_messages(self.message, fuel)?),
            };
            let attached = body::values_of_attached(self.message, encoded, source, types, fuel)?;
            values.extend(attached.into_iter().map(Cow::from));
        }
        Ok(())
    }
}
