//! Checks a script's tests.

use std::cmp::Ordering;

use super::{Arguments, Compiler};
use crate::Error;
use crate::matching::{Comparator, MatchType, Matcher, Relation};
use crate::program::{AddressPart, FLAGS_VARIABLE, Source, Test};
use crate::regex::Pattern;
use crate::syntax::Call;

impl Compiler {
    pub(super) fn test(&mut self, call: Call) -> Result<Test, Error> {
        let test = self.known_test(call);
        self.or_deferred(test, Test::Fail)
    }

    fn known_test(&mut self, call: Call) -> Result<Test, Error> {
        let mut arguments = Arguments::new(call.line, &call.name, call.arguments);
        let given = &mut arguments;
        let mut inner =
            (call.tests.into_iter().map(|it| self.test(it))).collect::<Result<Vec<_>, _>>()?;
        let test = match &*call.name {
            "allof" if call.has_test_list => Test::AllOf(inner),
            "anyof" if call.has_test_list => Test::AnyOf(inner),
            "allof" | "anyof" => return given.refuse("expected tests in parentheses"),
            "not" => match inner.pop() {
                Some(test) if !call.has_test_list => Test::Not(test.into()),
                _ => return given.refuse("expected one test"),
            },
            _ if !inner.is_empty() => return given.refuse("no other test can follow it"),
            "true" => Test::Constant(true),
            "false" => Test::Constant(false),
            "exists" => Test::Exists(given.list()?),
            "size" if given.tag("over") => Test::SizeOver(given.number()?),
            "size" if given.tag("under") => Test::SizeUnder(given.number()?),
            "size" => return given.refuse("expected :over or :under"),
            "mailboxexists" => {
                self.need(given, "mailbox")?;
                self.needs.folders = true;
                Test::MailboxExists(given.list()?)
            }
            "specialuse_exists" => {
                self.need(given, "special-use")?;
                self.needs.folders = true;
                let folder = (given.count() == 2).then(|| given.string()).transpose()?;
                Test::SpecialUseExists {
                    folder,
                    uses: given.list()?,
                }
            }
            "date" => self.date(given, true)?,
            "currentdate" => self.date(given, false)?,
            "duplicate" => self.duplicate(given)?,
            "valid_notify_method" => self.valid_notify_method(given)?,
            "notify_method_capability" => self.notify_capability(given)?,
            "ihave" => self.ihave(given)?,
            name => self.comparison(name, given)?,
        };
        arguments.finish().map(|()| test)
    }

    fn comparison(&mut self, name: &str, given: &mut Arguments) -> Result<Test, Error> {
        let matcher = self.matcher(given)?;
        let index = match name {
            "header" | "address" => self.index(given)?,
            _ => None,
        };
        let (source, names) = match name {
            "environment" => {
                self.need(given, "environment")?;
                (Source::Environment, vec![given.string()?])
            }
            "spamtest" => {
                self.need(given, "spamtest")?;
                let is_percent = self.switch(given, ("percent", "spamtestplus"))?;
                (Source::Spam { is_percent }, Vec::new())
            }
            "header" => (Source::Header, given.list()?),
            "address" => (Source::Address(self.address_part(given)?), given.list()?),
            "envelope" => {
                self.need(given, "envelope")?;
                let (part, names) = (self.address_part(given)?, given.list()?);
                let is_known =
                    |it: &str| it.eq_ignore_ascii_case("from") || it.eq_ignore_ascii_case("to");
                if names.iter().any(|it| self.is_constant(it) && !is_known(it)) {
                    return given.refuse("expected \"from\" or \"to\"");
                }
                (Source::Envelope(part), names)
            }
            "string" => {
                self.need(given, "variables")?;
                (Source::Strings, given.list()?)
            }
            "hasflag" => {
                self.need(given, "imap4flags")?;
                let names = match given.count() {
                    2 => (given.list()?.iter().map(|it| self.variable(given, it)))
                        .collect::<Result<_, _>>()?,
                    _ => vec![FLAGS_VARIABLE.into()],
                };
                (Source::Flags, names)
            }
            "body" => {
                self.need(given, "body")?;
                self.needs.body = true;
                match given.tagged("content", Arguments::list)? {
                    Some(types) => (Source::BodyContent, types),
                    None => {
                        let source =
                            given.one_of(&[("raw", Source::RawBody), ("text", Source::BodyText)]);
                        (source.unwrap_or(Source::BodyText), vec!["text".into()])
                    }
                }
            }
            _ => return given.refuse("there is no such test"),
        };
        Ok(Test::Compare {
            source,
            names,
            index,
            matcher,
            keys: self.keys(given, matcher)?,
        })
    }

    pub(super) fn keys(
        &self,
        given: &mut Arguments,
        matcher: Matcher,
    ) -> Result<Vec<String>, Error> {
        let keys = given.list()?;
        if let MatchType::Regex = matcher.kind {
            for key in keys.iter().filter(|it| self.is_constant(it)) {
                Pattern::parse(key, false).map_err(|it| it.at(given.line))?;
            }
        }
        Ok(keys)
    }

    fn address_part(&self, given: &mut Arguments) -> Result<AddressPart, Error> {
        let part = given.one_of(&[
            ("all", AddressPart::All),
            ("localpart", AddressPart::LocalPart),
            ("domain", AddressPart::Domain),
            ("user", AddressPart::User),
            ("detail", AddressPart::Detail),
        ]);
        if let Some(AddressPart::User | AddressPart::Detail) = part {
            self.need(given, "subaddress")?;
        }
        Ok(part.unwrap_or(AddressPart::All))
    }

    pub(super) fn matcher(&self, given: &mut Arguments) -> Result<Matcher, Error> {
        let named = given.tagged("comparator", Arguments::string)?;
        let comparator = match named.map(|it| it.to_ascii_lowercase()).as_deref() {
            None | Some("i;ascii-casemap") => Comparator::AsciiCasemap,
            Some("i;octet") => Comparator::Octet,
            Some("i;ascii-numeric") => {
                self.need(given, "comparator-i;ascii-numeric")?;
                Comparator::AsciiNumeric
            }
            Some(_) => return given.refuse("there is no such comparator"),
        };
        let plain = [
            ("is", MatchType::Is),
            ("contains", MatchType::Contains),
            ("matches", MatchType::Matches),
        ];
        let kind = if let Some(kind) = given.one_of(&plain) {
            kind
        } else if self.switch(given, ("regex", "regex"))? {
            MatchType::Regex
        } else if let Some(relation) = self.option(given, ("value", "relational"), relation)? {
            MatchType::Value(relation)
        } else {
            (self.option(given, ("count", "relational"), relation)?)
                .map_or(MatchType::Is, MatchType::Count)
        };
        match (comparator, kind) {
            (
                Comparator::AsciiNumeric,
                MatchType::Contains | MatchType::Matches | MatchType::Regex,
            ) => given.refuse("i;ascii-numeric cannot compare parts of a value"),
            _ => Ok(Matcher { comparator, kind }),
        }
    }
}

fn relation(given: &mut Arguments) -> Result<Relation, Error> {
    Ok(match given.string()?.to_ascii_lowercase().as_str() {
        "gt" => Ordering::is_gt,
        "ge" => Ordering::is_ge,
        "lt" => Ordering::is_lt,
        "le" => Ordering::is_le,
        "eq" => Ordering::is_eq,
        "ne" => Ordering::is_ne,
        _ => return given.refuse("expected gt, ge, lt, le, eq or ne"),
    })
}
