//! Sieve (RFC 5228). [`Script::compile`] checks a script, and [`Script::run`] says what it wants
//! done with a message. Neither does any I/O, and both are bounded in time and memory.

mod compile;
mod date;
mod encoded;
mod html;
mod matching;
mod message;
mod notify;
mod program;
mod regex;
mod run;
mod spam;
mod syntax;
mod vacation;
mod variables;

pub use compile::extensions;
pub use message::{Folder, Message, PersonalNames, header_bytes};
pub use notify::Notification;
pub use program::{Included, Needs, Script, ScriptName};
pub use run::{Filing, MAX_REDIRECTS, Outcome, Sendings, Tracked};
pub use spam::SpamScale;
pub use vacation::Response;

pub const MAX_SCRIPT_BYTES: usize = 128 << 10;

/// Why a script is refused, or why a run of it was given up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct Error {
    pub line: u32,
    pub problem: Problem,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("{0}")]
    Invalid(String),
    #[error("the script takes too much work on this message")]
    TooCostly,
}

impl Problem {
    fn invalid(why: impl Into<String>) -> Self {
        Self::Invalid(why.into())
    }

    fn at(self, line: u32) -> Error {
        Error {
            line,
            problem: self,
        }
    }
}

fn refuse<T>(line: u32, why: impl Into<String>) -> Result<T, Error> {
    Err(Problem::invalid(why).at(line))
}

/// What a run may still do. A unit is about one byte compared, or a nanosecond or two.
struct Fuel(usize);

impl Fuel {
    /// For a command, a test or a comparison, beside its bytes.
    const STEP: usize = 16;

    fn spend(&mut self, units: usize) -> Result<(), Problem> {
        self.0 = self.0.checked_sub(units).ok_or(Problem::TooCostly)?;
        Ok(())
    }
}
