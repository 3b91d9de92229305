//! A script that has been checked.

use crate::matching::Matcher;

#[derive(Debug)]
pub struct Script {
    pub(crate) commands: Block,
    pub(crate) has_variables: bool,
    pub needs: Needs,
    /// The memory that it takes, on the high side.
    pub bytes: usize,
}

/// What a run must be given, beside the envelope and the header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    /// To search, or to redirect.
    pub body: bool,
    pub folders: bool,
}

/// Each command with its line.
pub(crate) type Block = Vec<(u32, Command)>;

#[derive(Debug)]
pub(crate) enum Command {
    /// The first branch whose test holds. An `else` has a test that always does.
    If(Vec<(u32, Test, Block)>),
    Stop,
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
    Length,
}

#[derive(Debug)]
pub(crate) struct Vacation {
    pub days: Option<u64>,
    pub subject: Option<String>,
    pub from: Option<String>,
    pub addresses: Vec<String>,
    pub is_mime: bool,
    pub handle: Option<String>,
    pub reason: String,
}

#[derive(Debug)]
pub(crate) enum Test {
    Constant(bool),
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
        matcher: Matcher,
        keys: Vec<String>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Source {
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
