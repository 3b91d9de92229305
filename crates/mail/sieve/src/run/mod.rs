//! The interpreter. It only collects actions, so a run that fails has done nothing.

mod body;
mod conditions;
mod extended;
mod notify;

use std::borrow::Cow;
use std::ops::ControlFlow;

use candor_mime::{Field, FlatPart};

use crate::message::mailbox;
use crate::program::{Block, Command, FLAGS_VARIABLE, FlagEdit, Vacation};
use crate::variables::{Variables, edit_flags};
use crate::{
    Error, Fuel, MAX_SCRIPT_BYTES, Message, Notification, Problem, Response, Script, ScriptName,
};
pub use extended::Tracked;

pub const MAX_REDIRECTS: usize = 4;
const MAX_FILINGS: usize = 32;
/// For the names and flags of all filings together.
const MAX_FILING_BYTES: usize = 64 << 10;
/// What a string takes beside its text.
const STRING_BYTES: usize = 48;
/// A message with more `Received` fields is taken to be in a loop.
const MAX_HOPS: usize = 50;
/// After more deliveries a message goes on to one address only, so that a ring of accounts can't multiply it.
const MAX_BRANCHING_DELIVERIES: usize = 4;

/// With nothing in it, the message is discarded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The flags with which the message is kept, if it is.
    pub keep: Option<Vec<String>>,
    pub filings: Vec<Filing>,
    /// So many of them came before the last `keep`. An implicit one counts as the first action.
    pub filings_before_keep: usize,
    /// Each is fit for an SMTP command.
    pub redirects: Vec<String>,
    /// Some redirect was left out, since it would loop or multiply. The message is kept instead.
    pub has_loop: bool,
    /// If present, there is nothing else but notifications.
    pub rejection: Option<String>,
    pub response: Option<Response>,
    /// No two are for one address.
    pub notifications: Vec<Notification>,
    /// Why some notification was left out.
    pub unsent_notification: Option<&'static str>,
    /// What `vacation` has taken for the addresses of others. It is right unless [`Message::aliases`] lacked one.
    pub possible_aliases: Vec<String>,
    /// What `duplicate` has asked for. The outcome holds only if [`Message::duplicates`] was right about each.
    pub tracked: Vec<Tracked>,
    /// What was asked for while no included personal script was running.
    pub outside_personal: Sendings,
}

/// Some of an outcome's redirects, notifications and response.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sendings {
    pub redirected_to: Vec<String>,
    pub has_response: bool,
    notified: Vec<String>,
}

impl Sendings {
    pub fn notifies(&self, address: &str) -> bool {
        self.notified
            .iter()
            .any(|it| it.eq_ignore_ascii_case(address))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filing {
    pub folder: String,
    pub flags: Vec<String>,
    pub creates: bool,
    /// For a folder that is created.
    pub special_use: Option<String>,
}

impl Filing {
    fn bytes(&self) -> usize {
        let strings = self
            .flags
            .iter()
            .chain([&self.folder])
            .chain(&self.special_use);
        strings.map(|it| STRING_BYTES + it.len()).sum()
    }
}

struct Run<'a> {
    message: &'a Message<'a>,
    fields: Vec<Field<'a>>,
    raw_body: Option<&'a [u8]>,
    parts: Option<Vec<FlatPart>>,
    encoded_messages: Option<Vec<FlatPart>>,
    variables: Variables,
    fuel: Fuel,
    outcome: Outcome,
    keeps_implicitly: bool,
    has_vacation: bool,
    uses_captures: bool,
    /// The included scripts that are running, and all that have been begun.
    running: Vec<&'a ScriptName>,
    begun: Vec<&'a ScriptName>,
}

/// How far a command ends the run.
#[derive(PartialEq)]
enum End {
    OfScript,
    OfAll,
}

impl Script {
    /// `fuel` bounds the work: a unit is about one byte compared. After an error, keep the message.
    pub fn run(&self, message: &Message, fuel: usize) -> Result<Outcome, Error> {
        let mut run = Run {
            message,
            fields: message.fields().collect(),
            raw_body: message.raw_body(),
            parts: None,
            encoded_messages: None,
            variables: Variables::new(self.has_variables),
            fuel: Fuel(fuel),
            outcome: Outcome::default(),
            keeps_implicitly: true,
            has_vacation: false,
            uses_captures: self.uses_captures,
            running: Vec::new(),
            begun: Vec::new(),
        };
        (run.fuel.spend(Fuel::STEP * run.fields.len())).map_err(|it| it.at(1))?;
        if !message.flags.is_empty() {
            (run.variables.set(FLAGS_VARIABLE, message.flags.join(" "))).map_err(|it| it.at(1))?;
        }
        _ = run.block(&self.commands)?;
        if (run.keeps_implicitly || run.outcome.has_loop) && run.outcome.keep.is_none() {
            let line = self.commands.last().map_or(1, |&(line, _)| line);
            run.outcome.keep = Some(run.flags(&None).map_err(|it| it.at(line))?);
        }
        Ok(run.outcome)
    }
}

impl Run<'_> {
    fn block(&mut self, block: &Block) -> Result<ControlFlow<End>, Error> {
        for (line, command) in block {
            match command {
                Command::Stop => return Ok(ControlFlow::Break(End::OfAll)),
                Command::Return => return Ok(ControlFlow::Break(End::OfScript)),
                Command::Include {
                    name,
                    is_once,
                    is_optional,
                } => {
                    if self
                        .include(name, *is_once, *is_optional)
                        .map_err(|it| it.at(*line))?
                        == End::OfAll
                    {
                        return Ok(ControlFlow::Break(End::OfAll));
                    }
                }
                Command::If(branches) => {
                    for (line, test, block) in branches {
                        if self.test(test).map_err(|it| it.at(*line))? {
                            if let end @ ControlFlow::Break(_) = self.block(block)? {
                                return Ok(end);
                            }
                            break;
                        }
                    }
                }
                action => (self.act(action).and_then(|()| self.check_actions()))
                    .map_err(|it| it.at(*line))?,
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn act(&mut self, command: &Command) -> Result<(), Problem> {
        self.fuel.spend(Fuel::STEP)?;
        match command {
            Command::If(_) | Command::Stop | Command::Return | Command::Include { .. } => {
                unreachable!("a block runs these itself")
            }
            Command::Fail(why) => {
                return Err(Problem::Invalid(format!(
                    "{:.200}",
                    self.expand(why)?.replace(char::is_control, " ")
                )));
            }
            Command::Global(names) => {
                for name in names {
                    self.fuel.spend(4 * Fuel::STEP + name.len())?;
                    self.variables.declare_global(name)?;
                }
            }
            Command::Discard => self.keeps_implicitly = false,
            Command::Keep { flags } => {
                self.outcome.keep = Some(self.flags(flags)?);
                self.outcome.filings_before_keep = self.outcome.filings.len();
            }
            Command::FileInto {
                folder,
                flags,
                special_use,
                copies,
                creates,
            } => {
                let special_use = self.expand_optional(special_use)?;
                self.fuel.spend(Fuel::STEP * self.message.folders.len())?;
                let special = (special_use.as_ref())
                    .and_then(|wanted| self.message.folders.iter().find(|it| it.has_use(wanted)));
                let folder = match (special, self.personal_names()) {
                    (Some(special), _) => special.name.clone(),
                    (None, Some(names)) => (names.translate)(&self.expand(folder)?),
                    (None, None) => self.expand(folder)?,
                };
                let Outcome {
                    filings,
                    filings_before_keep,
                    ..
                } = &mut self.outcome;
                let earlier = filings.iter().position(|it| it.folder == folder).map(|at| {
                    *filings_before_keep -= usize::from(at < *filings_before_keep);
                    filings.remove(at)
                });
                let creates = *creates || earlier.is_some_and(|it| it.creates);
                let flags = self.flags(flags)?;
                self.outcome.filings.push(Filing {
                    folder,
                    flags,
                    creates,
                    special_use,
                });
                let bytes: usize = self.outcome.filings.iter().map(Filing::bytes).sum();
                if bytes > MAX_FILING_BYTES {
                    return Err(Problem::invalid("these folders and flags are too long"));
                }
                self.fuel.spend(bytes / Fuel::STEP)?;
                self.keeps_implicitly &= copies;
            }
            Command::Redirect { address, copies } => {
                self.redirect(address)?;
                self.keeps_implicitly &= copies;
            }
            Command::Reject(reason) => {
                let reason = self.expand(reason)?;
                if self.outcome.rejection.replace(reason).is_some() {
                    return Err(Problem::invalid("a message can be rejected only once"));
                }
                self.keeps_implicitly = false;
            }
            Command::Vacation(vacation) => self.vacation(vacation)?,
            Command::Notify(notify) => self.notify(notify)?,
            Command::LeaveOutNotification => {
                self.outcome.unsent_notification = Some("this server has no relay")
            }
            Command::Set {
                name,
                value,
                modifiers,
            } => {
                let value =
                    (modifiers.iter()).fold(self.expand(value)?, |value, it| it.apply(value));
                self.fuel.spend(value.len() * modifiers.len())?;
                self.variables.set(name, value)?;
            }
            Command::Flags {
                edit,
                variable,
                flags,
            } => {
                let given = self.expand_all(flags)?.join(" ");
                let flags =
                    edit_flags(self.variables.get(variable), *edit, &given, &mut self.fuel)?;
                self.variables.set(variable, flags)?;
            }
        }
        Ok(())
    }

    fn check_actions(&self) -> Result<(), Problem> {
        let Outcome {
            keep,
            filings,
            redirects,
            rejection,
            has_loop,
            ..
        } = &self.outcome;
        let accepts = keep.is_some()
            || !filings.is_empty()
            || !redirects.is_empty()
            || *has_loop
            || self.has_vacation;
        Err(Problem::Invalid(if rejection.is_some() && accepts {
            "a message that is rejected cannot be filed, redirected or answered too".into()
        } else if filings.len() > MAX_FILINGS {
            format!("a message goes to at most {MAX_FILINGS} folders")
        } else if redirects.len() > MAX_REDIRECTS {
            format!("a message is redirected to at most {MAX_REDIRECTS} addresses")
        } else {
            return Ok(());
        }))
    }

    fn redirect(&mut self, address: &str) -> Result<(), Problem> {
        let address = mailbox(&self.expand(address)?)
            .ok_or_else(|| Problem::invalid("redirect: this is no address"))?;
        if !self.outcome.redirects.contains(&address) {
            self.redirect_anew(address.clone())?;
        }
        let is_outer = !self.is_in_personal() && self.outcome.redirects.contains(&address);
        let outer = &mut self.outcome.outside_personal.redirected_to;
        if is_outer && !outer.contains(&address) {
            outer.push(address);
        }
        Ok(())
    }

    fn redirect_anew(&mut self, address: String) -> Result<(), Problem> {
        self.fuel.spend(Fuel::STEP * self.fields.len())?;
        let named = |name| self.fields.iter().filter(move |it| it.is(name));
        let mut deliveries = Vec::new();
        for field in named("delivered-to") {
            self.fuel.spend(4 * field.raw.len())?;
            deliveries.push(field.value());
        }
        let own = (deliveries.iter()).filter(|it| self.message.is_for_account(it));
        // The trace of this delivery names the account once.
        let is_loop = match own.count() {
            0 | 1 => false,
            // A server that notes deliveries bounces mail for an address that has had it.
            2 if self.message.is_noted_by_server(&mut self.fuel)? => {
                (deliveries.iter()).any(|it| it.eq_ignore_ascii_case(address.as_bytes()))
            }
            _ => true,
        };
        // Such a server's note and our trace are of one delivery.
        deliveries.dedup_by(|one, other| one.eq_ignore_ascii_case(other));
        let multiplies =
            !self.outcome.redirects.is_empty() && deliveries.len() > MAX_BRANCHING_DELIVERIES;
        match is_loop || multiplies || named("received").count() > MAX_HOPS {
            true => self.outcome.has_loop = true,
            false => self.outcome.redirects.push(address),
        }
        Ok(())
    }

    fn vacation(&mut self, given: &Vacation) -> Result<(), Problem> {
        if std::mem::replace(&mut self.has_vacation, true) {
            return Err(Problem::invalid("a message can be answered only once"));
        }
        let header_bytes: usize = self.fields.iter().map(|it| it.raw.len()).sum();
        // From the strings as they are written, so that a variable does not make each response new.
        let implied = || {
            let [subject, from] =
                [&given.subject, &given.from].map(|it| it.as_deref().unwrap_or_default());
            [subject, from, &given.reason].join("\0")
        };
        let vacation = Vacation {
            subject: self.expand_optional(&given.subject)?,
            from: self.expand_optional(&given.from)?,
            addresses: self
                .expand_all(&given.addresses)?
                .into_iter()
                .map(Cow::into_owned)
                .collect(),
            handle: Some(self.expand_optional(&given.handle)?.unwrap_or_else(implied)),
            reason: self.expand(&given.reason)?,
            ..*given
        };
        let aliases = (vacation.addresses.iter()).map(|it| it.matches('@').count().max(1));
        let alias_bytes: usize = vacation.addresses.iter().map(String::len).sum();
        (self.fuel).spend(header_bytes * (Fuel::STEP + aliases.sum::<usize>()))?;
        self.fuel.spend(Fuel::STEP * alias_bytes)?;
        self.outcome.response =
            vacation.respond(self.message, &mut self.outcome.possible_aliases)?;
        self.outcome.outside_personal.has_response =
            self.outcome.response.is_some() && !self.is_in_personal();
        Ok(())
    }

    /// Those that an action names, or else the message's.
    fn flags(&mut self, named: &Option<Vec<String>>) -> Result<Vec<String>, Problem> {
        let given = match named {
            Some(flags) => self.expand_all(flags)?.join(" "),
            None => self.variables.get(FLAGS_VARIABLE).into(),
        };
        let flags = edit_flags("", FlagEdit::Set, &given, &mut self.fuel)?;
        Ok(flags.split_whitespace().map(String::from).collect())
    }

    fn expand(&mut self, text: &str) -> Result<String, Problem> {
        Ok(self.variables.expand(text, &mut self.fuel)?.into())
    }

    fn expand_optional(&mut self, text: &Option<String>) -> Result<Option<String>, Problem> {
        text.as_ref().map(|it| self.expand(it)).transpose()
    }

    fn expand_all<'t>(&mut self, texts: &'t [String]) -> Result<Vec<Cow<'t, str>>, Problem> {
        let (mut list, mut bytes) = (Vec::with_capacity(texts.len()), 0);
        for text in texts {
            let text = self.variables.expand(text, &mut self.fuel)?;
            bytes += text.len();
            if bytes > 2 * MAX_SCRIPT_BYTES {
                return Err(Problem::invalid("variables make this list too long"));
            }
            list.push(text);
        }
        Ok(list)
    }
}
