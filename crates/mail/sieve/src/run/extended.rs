//! Runs `date`, `duplicate`, `include`, `spamtest` and `:regex`.

use std::borrow::Cow;

use super::{End, Run};
use crate::matching::{Comparator, Matcher};
use crate::program::{DateTest, Duplicate, Index, Source};
use crate::regex::Regex;
use crate::vacation::DAY_SECONDS;
use crate::variables::Variables;
use crate::{Error, Fuel, Problem, ScriptName, date};

const MAX_INCLUDE_DEPTH: usize = 9;
const MAX_TRACKED: usize = 8;
/// Less than a variable holds, since the values of different messages are equal once they are cut.
const MAX_TRACKED_BYTES: usize = 4000;
const USUAL_TRACKED_SECONDS: u64 = DAY_SECONDS / 2;
const MAX_TRACKED_SECONDS: u64 = 7 * DAY_SECONDS;

/// An id that counts as seen once the message has been saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tracked {
    /// With its handle.
    pub id: String,
    pub seconds: u64,
    /// Otherwise a duplicate does not put off its expiry.
    pub counts_from_last: bool,
}

impl<'a> Run<'a> {
    /// They hold in a personal script, and in all that it includes.
    pub(super) fn personal_names(&self) -> Option<crate::PersonalNames<'a>> {
        self.message
            .personal_names
            .filter(|_| self.is_in_personal())
    }

    pub(super) fn is_in_personal(&self) -> bool {
        self.running
            .iter()
            .any(|it| matches!(it, ScriptName::Personal(_)))
    }

    pub(super) fn include(
        &mut self,
        name: &ScriptName,
        is_once: bool,
        is_optional: bool,
    ) -> Result<End, Problem> {
        let (ScriptName::Personal(text) | ScriptName::Global(text)) = name;
        let all = self.message.included;
        self.fuel
            .spend((Fuel::STEP + text.len()) * (8 + all.len()))?;
        let fail =
            |why: &dyn ToString| Problem::Invalid(format!("include {text:?}: {}", why.to_string()));
        let (name, script) = match all.iter().find(|it| it.0 == *name) {
            _ if is_once && self.begun.contains(&name) => return Ok(End::OfScript),
            None if is_optional => return Ok(End::OfScript),
            None => return Err(fail(&"there is no such script")),
            _ if self.running.contains(&name) => return Err(fail(&"it includes itself")),
            _ if self.running.len() == MAX_INCLUDE_DEPTH => {
                return Err(fail(&"it is nested too deeply"));
            }
            Some((name, script)) => (name, script.as_ref().map_err(|it| fail(it))?),
        };
        if !self.begun.contains(&name) {
            self.begun.push(name);
        }
        self.running.push(name);
        let outer = self
            .variables
            .switch_to(Variables::new(script.has_variables));
        let used_captures = std::mem::replace(&mut self.uses_captures, script.uses_captures);
        let end = self.block(&script.commands).map_err(|error| match error {
            Error {
                problem: Problem::TooCostly,
                ..
            } => Problem::TooCostly,
            error => fail(&error),
        })?;
        self.uses_captures = used_captures;
        self.variables.switch_to(outer);
        self.running.pop();
        Ok(end.break_value().unwrap_or(End::OfScript))
    }

    pub(super) fn date(&mut self, test: &DateTest) -> Result<bool, Problem> {
        let time = match &test.field {
            None => Some((self.message.unix_seconds as i64, 0)),
            Some((name, index)) => self.field_value(name, *index)?.and_then(|value| {
                // As in `Received`.
                let text = value.rsplit(|&it| it == b';').next()?;
                candor_mime::parse_date(text).map(|it| (it.unix_seconds, it.zone_minutes.into()))
            }),
        };
        let zone = self.expand_optional(&test.zone)?;
        let zone = zone.as_deref().map(date::parse_zone).transpose()?;
        let part = self.expand(&test.part)?;
        let value = time.and_then(|(seconds, own)| date::part(&part, seconds, zone.unwrap_or(own)));
        let values = Vec::from_iter(value.map(|it| it.into_bytes().into()));
        self.any_matches(Source::Header, values, test.matcher, &test.keys)
    }

    pub(super) fn is_duplicate(&mut self, test: &Duplicate) -> Result<bool, Problem> {
        let id = match &test.id {
            Some(id) => Some(self.expand(id)?.into_bytes()),
            None => self.field_value(&test.field, None)?,
        };
        let id = id.and_then(|it| String::from_utf8(it).ok());
        let seconds = test
            .seconds
            .unwrap_or(USUAL_TRACKED_SECONDS)
            .min(MAX_TRACKED_SECONDS);
        // Different messages could share an id that is empty, or was not decoded whole.
        let is_telling = |it: &String| !it.is_empty() && !it.contains(char::REPLACEMENT_CHARACTER);
        let Some(id) = id.filter(|it| seconds > 0 && is_telling(it)) else {
            return Ok(false);
        };
        let id = [self.expand(&test.handle)?, id].join("\0");
        if id.len() > MAX_TRACKED_BYTES {
            return Ok(false);
        }
        let is_duplicate = self.message.duplicates.contains(&id);
        let (tracked, counts_from_last) = (&mut self.outcome.tracked, test.counts_from_last);
        if tracked.iter().all(|it| it.id != id) {
            tracked.push(Tracked {
                id,
                seconds,
                counts_from_last,
            });
        }
        match tracked.len() {
            ..=MAX_TRACKED => Ok(is_duplicate),
            _ => Err(Problem::Invalid(format!(
                "a message is tracked by at most {MAX_TRACKED} ids"
            ))),
        }
    }

    /// `None` if the message has not been tested.
    pub(super) fn spam_score(&mut self, is_percent: bool) -> Result<Option<u8>, Problem> {
        let Some(scale) = self.message.spam_scale else {
            return Ok(None);
        };
        let value = self.field_value(&scale.header, None)?;
        let score = |certainty| {
            if is_percent {
                100.0 * certainty
            } else {
                1.0 + 9.0 * certainty
            }
        };
        // The narrower type rounds the 28.999... that 2.9 comes to.
        Ok(value
            .and_then(|it| scale.certainty(&it))
            .map(|it| score(it) as f32 as u8))
    }

    pub(super) fn any_regex_matches(
        &mut self,
        values: &[Cow<[u8]>],
        matcher: Matcher,
        keys: &[Cow<str>],
        sets_captures: bool,
    ) -> Result<bool, Problem> {
        let (mut values, mut is_found) = (values, false);
        for key in keys {
            if values.is_empty() {
                break;
            }
            let mut regex =
                Regex::new(key, matcher.comparator != Comparator::Octet, &mut self.fuel)?;
            for (place, value) in values.iter().enumerate() {
                if !regex.is_in(value, &mut self.fuel)? {
                    continue;
                }
                if !(sets_captures && self.uses_captures) {
                    return Ok(true);
                }
                self.variables
                    .capture(value, regex.captures(value, &mut self.fuel)?);
                // The first value that matches sets the variables, by whichever key.
                (values, is_found) = (&values[..place], true);
                break;
            }
        }
        Ok(is_found)
    }

    /// Of the first field with that name, unless there is an index.
    fn field_value(
        &mut self,
        name: &str,
        index: Option<Index>,
    ) -> Result<Option<Vec<u8>>, Problem> {
        let names = [self.expand(name)?.into()];
        let mut values = self.field_values(Source::Header, &names, index.or(Index::new(1)))?;
        Ok(values.pop().map(Cow::into_owned))
    }
}
