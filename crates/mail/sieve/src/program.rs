//! A script that has been checked.

use std::sync::Arc;

use crate::Error;
use crate::matching::Matcher;

#[derive(Debug)]
pub struct Script {
    pub(crate) commands: Block,
    pub(crate) has_variables: bool,
    /// Whether some string may name a part of a match, as `${1}` does.
    pub(crate) uses_captures: bool,
    /// Those that it may include, each once. A run needs what they need, too.
    pub includes: Vec<ScriptName>,
    pub needs: Needs,
    /// The memory that it takes, on the high side.
    pub bytes: usize,
}

/// What a run must be given, beside the envelope and the header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    /// To search, or to redirect.
    pub body: bool,
    pub redirects: bool,
    pub folders: bool,
    pub time: bool,
}

impl Needs {
    pub fn with(self, more: Self) -> Self {
        Self {
            body: self.body || more.body,
            redirects: self.redirects || more.redirects,
            folders: self.folders || more.folders,
            time: self.time || more.time,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ScriptName {
    /// One of the account's own.
    Personal(String),
    /// One of the site's.
    Global(String),
}

/// A script that exists, for another to include.
pub type Included = (ScriptName, Result<Arc<Script>, Error>);

/// Each command with its line.
pub(crate) type Block = Vec<(u32, Command)>;

#[derive(Debug)]
pub(crate) enum Command {
    /// The first branch whose test holds. An `else` has a test that always does.
    If(Vec<(u32, Test, Block)>),
    Stop,
    Return,
    Include {
        name: ScriptName,
        is_once: bool,
        is_optional: bool,
    },
    Global(Vec<String>),
    /// Ends the run with this error.
    Fail(String),
    Discard,
    Keep {
        flags: Option<Vec<String>>,
    },
    FileInto {
        folder: String,
        flags: Option<Vec<String>>,
        special_use: Option<String>,
        copies: bool,
        creates: bool,
    },
    Redirect {
        address: String,
        copies: bool,
    },
    Reject(String),
    Vacation(Box<Vacation>),
    Notify(Box<Notify>),
    /// A `notify` on a server that has no relay.
    LeaveOutNotification,
    /// The modifiers are in the order in which they apply.
    Set {
        name: String,
        value: String,
        modifiers: Vec<Modifier>,
    },
    Flags {
        edit: FlagEdit,
        variable: String,
        flags: Vec<String>,
    },
}

/// The variable that holds a message's flags. No script can name it.
pub(crate) const FLAGS_VARIABLE: &str = "";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum FlagEdit {
    Set,
    Add,
    Remove,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Modifier {
    Lower,
    Upper,
    LowerFirst,
    UpperFirst,
    QuoteWildcard,
    QuoteRegex,
    EncodeUrl,
    Length,
}

#[derive(Debug)]
pub(crate) struct Vacation {
    pub seconds: Option<u64>,
    pub subject: Option<String>,
    pub from: Option<String>,
    pub addresses: Vec<String>,
    pub is_mime: bool,
    pub handle: Option<String>,
    pub reason: String,
}

#[derive(Debug)]
pub(crate) struct Notify {
    pub from: Option<String>,
    pub importance: Option<String>,
    pub message: Option<String>,
    pub method: String,
}

#[derive(Debug)]
pub(crate) enum Test {
    ValidNotifyMethods(Vec<String>),
    /// Whether the recipient of a notification is online, which for mail is always "maybe".
    NotifyCapability {
        method: String,
        capability: String,
        matcher: Matcher,
        keys: Vec<String>,
    },
    Constant(bool),
    Fail(String),
    Date(Box<DateTest>),
    Duplicate(Box<Duplicate>),
    Not(Box<Test>),
    AllOf(Vec<Test>),
    AnyOf(Vec<Test>),
    Exists(Vec<String>),
    SizeOver(u64),
    SizeUnder(u64),
    MailboxExists(Vec<String>),
    SpecialUseExists {
        folder: Option<String>,
        uses: Vec<String>,
    },
    /// `names` says which values the source gives: fields, envelope parts, variables or types.
    Compare {
        source: Source,
        names: Vec<String>,
        index: Option<Index>,
        matcher: Matcher,
        keys: Vec<String>,
    },
}

/// Picks one of the fields that a test names. The first is 1, and the last -1.
pub(crate) type Index = std::num::NonZeroI32;

#[derive(Debug)]
pub(crate) struct DateTest {
    /// Absent for the present time.
    pub field: Option<(String, Option<Index>)>,
    /// Absent for the field's own.
    pub zone: Option<String>,
    pub part: String,
    pub matcher: Matcher,
    pub keys: Vec<String>,
}

#[derive(Debug)]
pub(crate) struct Duplicate {
    pub handle: String,
    /// The name of the field that has the id, unless that is given.
    pub field: String,
    pub id: Option<String>,
    pub seconds: Option<u64>,
    pub counts_from_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Source {
    Environment,
    Spam { is_percent: bool },
    Header,
    Address(AddressPart),
    Envelope(AddressPart),
    Strings,
    Flags,
    RawBody,
    BodyText,
    BodyContent,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum AddressPart {
    All,
    LocalPart,
    Domain,
    User,
    Detail,
}
