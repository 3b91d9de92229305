//! Checks `date` and `index` (RFC 5260), `duplicate` (RFC 7352), `ihave` (RFC 5463) and `include` (RFC 6609).

use super::{Arguments, Compiler, extensions};
use crate::program::{Command, DateTest, Duplicate, Index, Test};
use crate::{Error, ScriptName, date, variables};

const MAX_INCLUDES: usize = 64;
/// The local zone of every node, so that it does not matter which of them gets a message.
const LOCAL_ZONE: &str = "+0000";

impl Compiler {
    pub(super) fn index(&self, given: &mut Arguments) -> Result<Option<Index>, Error> {
        let Some(number) = self.option(given, ("index", "index"), Arguments::number)? else {
            return Ok(None);
        };
        let sign = if given.tag("last") { -1 } else { 1 };
        match Index::new(sign * number.try_into().unwrap_or(i32::MAX)) {
            None => given.refuse("fields are counted from 1"),
            index => Ok(index),
        }
    }

    pub(super) fn date(&mut self, given: &mut Arguments, is_of_field: bool) -> Result<Test, Error> {
        self.need(given, "date")?;
        self.needs.time |= !is_of_field;
        let matcher = self.matcher(given)?;
        let zone = match is_of_field && given.tag("originalzone") {
            true => None,
            false => given
                .tagged("zone", Arguments::string)?
                .or(Some(LOCAL_ZONE.into())),
        };
        if let Some(zone) = zone.as_ref().filter(|it| self.is_constant(it)) {
            date::parse_zone(zone).map_err(|it| it.at(given.line))?;
        }
        let index = if is_of_field {
            self.index(given)?
        } else {
            None
        };
        let field = is_of_field.then(|| given.string()).transpose()?;
        let part = given.string()?;
        if self.is_constant(&part) && date::part(&part, 0, 0).is_none() {
            return given.refuse("a date has no such part");
        }
        let (field, keys) = (field.map(|it| (it, index)), self.keys(given, matcher)?);
        Ok(Test::Date(Box::new(DateTest {
            field,
            zone,
            part,
            matcher,
            keys,
        })))
    }

    pub(super) fn duplicate(&mut self, given: &mut Arguments) -> Result<Test, Error> {
        self.need(given, "duplicate")?;
        self.needs.time = true;
        let id = given.tagged("uniqueid", Arguments::string)?;
        let field = match id {
            Some(_) => None,
            None => given.tagged("header", Arguments::string)?,
        };
        Ok(Test::Duplicate(Box::new(Duplicate {
            id,
            field: field.unwrap_or("message-id".into()),
            handle: given
                .tagged("handle", Arguments::string)?
                .unwrap_or_default(),
            seconds: given.tagged("seconds", Arguments::number)?,
            counts_from_last: given.tag("last"),
        })))
    }

    pub(super) fn ihave(&mut self, given: &mut Arguments) -> Result<Test, Error> {
        self.need(given, "ihave")?;
        // These change what strings mean, so only `require` can enable them.
        let offered = || {
            extensions(self.has_relay)
                .filter(|it| !matches!(*it, "variables" | "encoded-character"))
        };
        let wanted = given.list()?.into_iter();
        let found: Option<Vec<_>> = wanted
            .map(|name| offered().find(|it| *it == name))
            .collect();
        self.defers_errors |= found.is_none();
        found.iter().flatten().for_each(|it| self.enable(it));
        Ok(Test::Constant(found.is_some()))
    }

    pub(super) fn or_deferred<T>(
        &self,
        compiled: Result<T, Error>,
        fail: fn(String) -> T,
    ) -> Result<T, Error> {
        match compiled {
            Err(error) if self.defers_errors => Ok(fail(error.problem.to_string())),
            compiled => compiled,
        }
    }

    pub(super) fn include(&mut self, given: &mut Arguments) -> Result<Command, Error> {
        self.need(given, "include")?;
        let is_global = given.one_of(&[("global", true), ("personal", false)]);
        let (is_once, is_optional) = (given.tag("once"), given.tag("optional"));
        let name = match given.string()? {
            name if !self.is_constant(&name) => {
                return given.refuse("the name must have no variable");
            }
            name if is_global == Some(true) => ScriptName::Global(name),
            name => ScriptName::Personal(name),
        };
        self.includes.insert(name.clone());
        match self.includes.len() {
            ..=MAX_INCLUDES => Ok(Command::Include {
                name,
                is_once,
                is_optional,
            }),
            _ => given.refuse(&format!("a script includes at most {MAX_INCLUDES} others")),
        }
    }

    pub(super) fn global(&self, given: &mut Arguments) -> Result<Command, Error> {
        self.need(given, "include")?;
        self.need(given, "variables")?;
        let names = given.list()?;
        match names.iter().all(|it| variables::is_name(it)) {
            true => Ok(Command::Global(
                names.iter().map(|it| it.to_ascii_lowercase()).collect(),
            )),
            false => given.refuse("expected the names of variables"),
        }
    }
}
