//! Checks `notify` and its tests (RFC 5435).

use super::{Arguments, Compiler};
use crate::Error;
use crate::notify::{Mailto, is_mailto};
use crate::program::{Command, Notify, Test};

impl Compiler {
    pub(super) fn notify(&self, given: &mut Arguments) -> Result<Command, Error> {
        self.need(given, "enotify")?;
        // The method mailto has no options.
        given.tagged("options", Arguments::list)?;
        let notify = Notify {
            from: given.tagged("from", Arguments::string)?,
            importance: given.tagged("importance", Arguments::string)?,
            message: given.tagged("message", Arguments::string)?,
            method: given.string()?,
        };
        let is_wrong = |it: &str| self.is_constant(it) && !matches!(it, "1" | "2" | "3");
        if notify.importance.as_deref().is_some_and(is_wrong) {
            return given.refuse("expected an importance of \"1\", \"2\" or \"3\"");
        }
        // A script may name another method, behind a test of whether that is valid.
        if self.is_constant(&notify.method)
            && is_mailto(&notify.method)
            && let Err(why) = Mailto::parse(&notify.method)
        {
            return given.refuse(why);
        }
        Ok(match self.has_relay {
            true => Command::Notify(notify.into()),
            false => Command::LeaveOutNotification,
        })
    }

    pub(super) fn valid_notify_method(&self, given: &mut Arguments) -> Result<Test, Error> {
        self.need(given, "enotify")?;
        let test = Test::ValidNotifyMethods(given.list()?);
        Ok(self.if_relay(test))
    }

    pub(super) fn notify_capability(&self, given: &mut Arguments) -> Result<Test, Error> {
        self.need(given, "enotify")?;
        let matcher = self.matcher(given)?;
        let test = Test::NotifyCapability {
            method: given.string()?,
            capability: given.string()?,
            matcher,
            keys: self.keys(given, matcher)?,
        };
        Ok(self.if_relay(test))
    }

    fn if_relay(&self, test: Test) -> Test {
        match self.has_relay {
            true => test,
            false => Test::Constant(false),
        }
    }
}
