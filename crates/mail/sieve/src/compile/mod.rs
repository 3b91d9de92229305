//! Checks a script's commands against the extensions that it has required.

mod arguments;
mod conditions;
mod extended;
mod notify;

use std::collections::BTreeSet;

use crate::message::mailbox;
use crate::program::{Block, Command, FLAGS_VARIABLE, FlagEdit, Modifier, Test, Vacation};
use crate::syntax::{self, Argument, Call};
use crate::vacation::DAY_SECONDS;
use crate::{Error, MAX_SCRIPT_BYTES, Needs, Script, ScriptName, encoded, refuse, variables};
use arguments::Arguments;

const EXTENSIONS: [&str; 28] = [
    "body",
    "comparator-i;ascii-casemap",
    "comparator-i;ascii-numeric",
    "comparator-i;octet",
    "copy",
    "date",
    "duplicate",
    "encoded-character",
    "enotify",
    "envelope",
    "environment",
    "ereject",
    "fileinto",
    "ihave",
    "imap4flags",
    "include",
    "index",
    "mailbox",
    "regex",
    "reject",
    "relational",
    "spamtest",
    "spamtestplus",
    "special-use",
    "subaddress",
    "vacation",
    "vacation-seconds",
    "variables",
];
const NO_RELAY: &str = "this server has no relay, so it cannot send mail";

/// Those that are offered. Without a relay, nothing can be sent.
pub fn extensions(has_relay: bool) -> impl Iterator<Item = &'static str> {
    EXTENSIONS
        .into_iter()
        .filter(move |it| has_relay || !(it.starts_with("vacation") || *it == "enotify"))
}

struct Compiler {
    has_relay: bool,
    required: Vec<&'static str>,
    needs: Needs,
    includes: BTreeSet<ScriptName>,
    /// After an `ihave` that fails, what can't be compiled is an error only if it is reached.
    defers_errors: bool,
}

impl Script {
    pub fn compile(source: &[u8], has_relay: bool) -> Result<Self, Error> {
        if source.len() > MAX_SCRIPT_BYTES {
            return refuse(1, format!("a script has at most {MAX_SCRIPT_BYTES} bytes"));
        }
        let line_at = |at| 1 + memchr::memchr_iter(b'\n', &source[..at]).count() as u32;
        let text = match (str::from_utf8(source), memchr::memchr(0, source)) {
            // Some editors begin a file with a byte order mark.
            (Ok(text), None) => text.strip_prefix('\u{feff}').unwrap_or(text),
            (Ok(_), Some(at)) => return refuse(line_at(at), "a script has no NUL"),
            (Err(error), _) => return refuse(line_at(error.valid_up_to()), "this is not UTF-8"),
        };
        let mut compiler = Compiler {
            has_relay,
            required: Vec::new(),
            needs: Needs::default(),
            includes: BTreeSet::new(),
            defers_errors: false,
        };
        let calls = syntax::parse(text)?;
        let bytes = 2 * source.len() + compiled_bytes(&calls);
        let mut calls = calls.into_iter().peekable();
        while let Some(call) = calls.next_if(|it| it.name == "require") {
            compiler.require(call)?;
        }
        let mut calls = Vec::from_iter(calls);
        let is_encoded = compiler.required.contains(&"encoded-character");
        if is_encoded {
            encoded::decode_strings(&mut calls)?;
        }
        let is_capture = |it: &str| it.starts_with(|it: char| it.is_ascii_digit());
        Ok(Self {
            commands: compiler.block(calls.into_iter())?,
            uses_captures: is_encoded || text.split("${").skip(1).any(is_capture),
            includes: Vec::from_iter(compiler.includes),
            has_variables: compiler.required.contains(&"variables"),
            needs: compiler.needs,
            bytes,
        })
    }
}

/// Without the text of their strings. A list has room for four items at least, and for twice its own at most.
fn compiled_bytes(calls: &[Call]) -> usize {
    const CALL_BYTES: usize = 2 * size_of::<(u32, Command)>();
    const STRING_BYTES: usize = 64;
    let strings = |argument: &Argument| match argument {
        Argument::List(list) => list.len() + 1,
        _ => 1,
    };
    let bytes = |call: &Call| {
        STRING_BYTES * call.arguments.iter().map(strings).sum::<usize>()
            + compiled_bytes(&call.tests)
            + compiled_bytes(call.block.as_deref().unwrap_or_default())
    };
    match calls.len() {
        0 => 0,
        count => CALL_BYTES * count.max(2) + calls.iter().map(bytes).sum::<usize>(),
    }
}

/// For a command that has neither a test nor a block.
fn check_simple(call: &Call) -> Result<(), Error> {
    match call.tests.is_empty() && call.block.is_none() {
        true => Ok(()),
        false => refuse(call.line, format!("{}: expected ';'", call.name)),
    }
}

impl Compiler {
    fn require(&mut self, call: Call) -> Result<(), Error> {
        check_simple(&call)?;
        let mut given = Arguments::new(call.line, &call.name, call.arguments);
        for name in given.list()? {
            match extensions(self.has_relay).find(|it| *it == name) {
                Some(known) => self.enable(known),
                // Without a relay its notifications are left out, and the script's other rules still run.
                None if name == "enotify" => self.enable("enotify"),
                None if matches!(&*name, "vacation" | "vacation-seconds") => {
                    return given.refuse(NO_RELAY);
                }
                None => return given.refuse(&format!("the extension {name:.64} is not supported")),
            }
        }
        given.finish()
    }

    fn enable(&mut self, extension: &'static str) {
        if !self.required.contains(&extension) {
            self.required.push(extension);
        }
        match extension {
            "vacation-seconds" => self.enable("vacation"),
            "spamtestplus" => self.enable("spamtest"),
            _ => {}
        }
    }

    fn need(&self, given: &Arguments, extension: &str) -> Result<(), Error> {
        match self.required.contains(&extension) {
            true => Ok(()),
            false => given.refuse(&format!("this needs require \"{extension}\"")),
        }
    }

    /// A tag that belongs to an extension.
    fn option<'a, T>(
        &self,
        given: &mut Arguments<'a>,
        (tag, extension): (&str, &str),
        value: impl FnOnce(&mut Arguments<'a>) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        given.tagged(tag, |given| {
            self.need(given, extension).and_then(|()| value(given))
        })
    }

    fn switch(&self, given: &mut Arguments, tag: (&str, &str)) -> Result<bool, Error> {
        Ok(self.option(given, tag, |_| Ok(()))?.is_some())
    }

    /// Whether the string is known before the script runs.
    fn is_constant(&self, text: &str) -> bool {
        !(self.required.contains(&"variables") && text.contains("${"))
    }

    fn check_address(&self, given: &Arguments, text: &str) -> Result<(), Error> {
        match self.is_constant(text) && mailbox(text).is_none() {
            true => given.refuse("expected one mail address"),
            false => Ok(()),
        }
    }

    fn variable(&self, given: &Arguments, name: &str) -> Result<String, Error> {
        self.need(given, "variables")?;
        let is_global = self.required.contains(&"include") && variables::is_global_name(name);
        match is_global || variables::is_name(name) {
            true => Ok(name.to_ascii_lowercase()),
            false => given.refuse("expected the name of a variable"),
        }
    }

    fn block<'a>(&mut self, calls: impl Iterator<Item = Call<'a>>) -> Result<Block, Error> {
        let (mut block, mut may_branch) = (Block::new(), false);
        for call in calls {
            let (line, goes_on) = (call.line, matches!(&*call.name, "if" | "elsif"));
            match (&*call.name, block.last_mut()) {
                ("if", _) => block.push((line, Command::If(vec![self.branch(call)?]))),
                ("elsif" | "else", Some((_, Command::If(branches)))) if may_branch => {
                    branches.push(self.branch(call)?)
                }
                ("elsif" | "else", _) => {
                    return refuse(line, format!("{} must follow if or elsif", call.name));
                }
                _ => {
                    let command = self.command(call);
                    block.push((line, self.or_deferred(command, Command::Fail)?))
                }
            }
            may_branch = goes_on;
        }
        Ok(block)
    }

    fn branch(&mut self, mut call: Call) -> Result<(u32, Test, Block), Error> {
        let given = Arguments::new(call.line, &call.name, call.arguments);
        let test = match (call.name == "else", call.tests.pop()) {
            (true, None) => Test::Constant(true),
            (false, Some(test)) if !call.has_test_list => self.test(test)?,
            (true, _) => return given.refuse("expected no test"),
            (false, _) => return given.refuse("expected one test"),
        };
        let Some(block) = call.block else {
            return given.refuse("expected a block");
        };
        given.finish()?;
        Ok((call.line, test, self.block(block.into_iter())?))
    }

    fn command(&mut self, call: Call) -> Result<Command, Error> {
        const COPY: (&str, &str) = ("copy", "copy");
        const FLAGS: (&str, &str) = ("flags", "imap4flags");
        check_simple(&call)?;
        let mut arguments = Arguments::new(call.line, &call.name, call.arguments);
        let given = &mut arguments;
        if let "fileinto" | "reject" | "ereject" | "vacation" = &*call.name {
            self.need(given, &call.name)?;
        }
        let command = match &*call.name {
            "stop" => Command::Stop,
            "discard" => Command::Discard,
            "keep" => Command::Keep {
                flags: self.option(given, FLAGS, Arguments::list)?,
            },
            "fileinto" => {
                let special_use =
                    self.option(given, ("specialuse", "special-use"), Arguments::string)?;
                self.needs.folders |= special_use.is_some();
                Command::FileInto {
                    special_use,
                    flags: self.option(given, FLAGS, Arguments::list)?,
                    copies: self.switch(given, COPY)?,
                    creates: self.switch(given, ("create", "mailbox"))?,
                    folder: given.string()?,
                }
            }
            "redirect" if !self.has_relay => return given.refuse(NO_RELAY),
            "redirect" => {
                let (copies, address) = (self.switch(given, COPY)?, given.string()?);
                self.check_address(given, &address)?;
                (self.needs.body, self.needs.redirects) = (true, true);
                Command::Redirect { address, copies }
            }
            "reject" | "ereject" => Command::Reject(given.string()?),
            "vacation" => Command::Vacation(self.vacation(given)?.into()),
            "notify" => self.notify(given)?,
            "set" => self.set(given)?,
            "setflag" => self.flags(given, FlagEdit::Set)?,
            "addflag" => self.flags(given, FlagEdit::Add)?,
            "removeflag" => self.flags(given, FlagEdit::Remove)?,
            "include" => self.include(given)?,
            "return" => self.need(given, "include").map(|()| Command::Return)?,
            "global" => self.global(given)?,
            "error" => Command::Fail(self.need(given, "ihave").and_then(|()| given.string())?),
            "require" => return given.refuse("it must come before all other commands"),
            _ => return given.refuse("there is no such command"),
        };
        arguments.finish().map(|()| command)
    }

    fn vacation(&self, given: &mut Arguments) -> Result<Vacation, Error> {
        let vacation = Vacation {
            seconds: match given.tagged("days", Arguments::number)? {
                Some(days) => Some(days.max(1).saturating_mul(DAY_SECONDS)),
                None => self.option(given, ("seconds", "vacation-seconds"), Arguments::number)?,
            },
            subject: given.tagged("subject", Arguments::string)?,
            from: given.tagged("from", Arguments::string)?,
            addresses: given
                .tagged("addresses", Arguments::list)?
                .unwrap_or_default(),
            is_mime: given.tag("mime"),
            handle: given.tagged("handle", Arguments::string)?,
            reason: given.string()?,
        };
        if let Some(from) = &vacation.from {
            self.check_address(given, from)?;
        }
        Ok(vacation)
    }

    fn set(&self, given: &mut Arguments) -> Result<Command, Error> {
        let quotings = [
            ("quotewildcard", Modifier::QuoteWildcard),
            ("quoteregex", Modifier::QuoteRegex),
        ];
        let by_precedence: [&[_]; 5] = [
            &[("lower", Modifier::Lower), ("upper", Modifier::Upper)],
            &[
                ("lowerfirst", Modifier::LowerFirst),
                ("upperfirst", Modifier::UpperFirst),
            ],
            &quotings[..1 + usize::from(self.required.contains(&"regex"))],
            &[("encodeurl", Modifier::EncodeUrl)]
                [..usize::from(self.required.contains(&"enotify"))],
            &[("length", Modifier::Length)],
        ];
        let modifiers = by_precedence
            .iter()
            .filter_map(|it| given.one_of(it))
            .collect();
        let name = given.string()?;
        Ok(Command::Set {
            modifiers,
            name: self.variable(given, &name)?,
            value: given.string()?,
        })
    }

    fn flags(&self, given: &mut Arguments, edit: FlagEdit) -> Result<Command, Error> {
        self.need(given, "imap4flags")?;
        let variable = match given.count() {
            2 => given
                .string()
                .and_then(|name| self.variable(given, &name))?,
            _ => FLAGS_VARIABLE.into(),
        };
        Ok(Command::Flags {
            edit,
            variable,
            flags: given.list()?,
        })
    }
}
