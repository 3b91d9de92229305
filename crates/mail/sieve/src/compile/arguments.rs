//! Takes a call's arguments apart: tags first, in any order, and then the others in theirs.

use std::collections::VecDeque;

use crate::syntax::Argument;
use crate::{Error, refuse};

pub(super) struct Arguments<'a> {
    pub line: u32,
    name: &'a str,
    left: VecDeque<Argument<'a>>,
    /// Where the next value is: after the tag that was found last, or else at the start.
    next: usize,
}

impl<'a> Arguments<'a> {
    pub fn new(line: u32, name: &'a str, arguments: Vec<Argument<'a>>) -> Self {
        Self {
            line,
            name,
            left: arguments.into(),
            next: 0,
        }
    }

    pub fn refuse<T>(&self, why: &str) -> Result<T, Error> {
        refuse(self.line, format!("{}: {why}", self.name))
    }

    pub fn tag(&mut self, name: &str) -> bool {
        self.tagged(name, |_| Ok(())).is_ok_and(|it| it.is_some())
    }

    /// The value that follows the tag, if the tag is there.
    pub fn tagged<T>(
        &mut self,
        name: &str,
        value: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let is_wanted = |it: &Argument| matches!(it, Argument::Tag(tag) if tag == name);
        let Some(place) = self.left.iter().position(is_wanted) else {
            return Ok(None);
        };
        if !matches!(self.left[0], Argument::Tag(_)) {
            return Ok(None);
        }
        self.left.remove(place);
        self.next = place;
        let value = value(self);
        self.next = 0;
        value.map(Some)
    }

    /// The first of these tags that is there. Any other is left over, and so refused.
    pub fn one_of<T: Copy>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices
            .iter()
            .find(|(name, _)| self.tag(name))
            .map(|&(_, it)| it)
    }

    pub fn count(&self) -> usize {
        self.left.len()
    }

    pub fn string(&mut self) -> Result<String, Error> {
        match self.left.remove(self.next) {
            Some(Argument::String(text)) => Ok(text),
            other => self.unexpected(other, "a string"),
        }
    }

    pub fn list(&mut self) -> Result<Vec<String>, Error> {
        match self.left.remove(self.next) {
            Some(Argument::String(text)) => Ok(vec![text]),
            Some(Argument::List(list)) => Ok(list),
            other => self.unexpected(other, "a string or a list of strings"),
        }
    }

    pub fn number(&mut self) -> Result<u64, Error> {
        match self.left.remove(self.next) {
            Some(Argument::Number(number)) => Ok(number),
            other => self.unexpected(other, "a number"),
        }
    }

    pub fn finish(mut self) -> Result<(), Error> {
        match self.left.pop_front() {
            None => Ok(()),
            extra => self.unexpected(extra, "no more arguments"),
        }
    }

    fn unexpected<T>(&self, found: Option<Argument>, wanted: &str) -> Result<T, Error> {
        match found {
            Some(Argument::Tag(tag)) => {
                self.refuse(&format!(":{tag} is unknown, repeated or out of place"))
            }
            _ => self.refuse(&format!("expected {wanted}")),
        }
    }
}
