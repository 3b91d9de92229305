//! How a command ends.

use candor_mail::{Answer, Refusal};

use super::output::Output;
use super::syntax::Malformed;

pub type Outcome = Result<Done, Failure>;

/// A tagged OK.
pub enum Done {
    Plainly,
    /// With a response code, given without its brackets.
    With(String),
}

#[derive(Debug)]
pub enum Failure {
    Bad(&'static str),
    /// A response code, and words for people.
    No(&'static str, &'static str),
    Refused(Refusal),
    /// The session ends, and says why.
    Bye(&'static str),
    /// The session ends, and nothing more can be said.
    Broken,
}

impl Failure {
    pub const READ_ONLY: Self = Self::No("CANNOT", "The folder was opened read-only");
    pub const EXPUNGED: Self = Self::No("EXPUNGEISSUED", "Some of the messages have been deleted");
    pub const NEEDS_TLS: Self = Self::No("PRIVACYREQUIRED", "A password may be sent only over TLS");
    pub const FOLDER_GONE: Self = Self::Bye("The selected folder has been deleted");
    pub const IN_DOUBT: &str = "[UNAVAILABLE] It is not known whether the change was made";
    pub const TOKEN_EXPIRED: Self = Self::Bye("[EXPIRED] The token has expired; log in again");

    /// For an answer of the wrong kind, which only a faulty peer can cause.
    pub fn unexpected(_: Answer) -> Self {
        tracing::error!("the store answered another question than it was asked");
        Self::Refused(Refusal::Unavailable)
    }

    /// For a command that puts messages into a folder that it names.
    pub fn or_try_create(self) -> Self {
        match self {
            Self::Refused(Refusal::NoSuchFolder) => Self::No("TRYCREATE", "No such folder"),
            other => other,
        }
    }

    pub fn ends_session(&self) -> bool {
        matches!(self, Self::Bye(_) | Self::Broken)
    }
}

impl From<Malformed> for Failure {
    fn from(Malformed(text): Malformed) -> Self {
        Self::Bad(text)
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NoSuchAccount => Self::Bye("The account has been deleted"),
            Refusal::PasswordChanged => Self::Bye("[EXPIRED] The password has been changed"),
            Refusal::Suspended => Self::Bye("[CONTACTADMIN] The account has been suspended"),
            Refusal::Kicked => Self::Bye("An administrator has ended the session; log in again"),
            Refusal::NewTimeline => {
                Self::Bye("[UNAVAILABLE] UIDVALIDITY has changed; log in again")
            }
            // NO would say that nothing has happened.
            Refusal::InDoubt => Self::Bye(Self::IN_DOUBT),
            other => Self::Refused(other),
        }
    }
}

fn code_of(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::NotActive { .. }
        | Refusal::Unavailable
        | Refusal::NoRoom
        | Refusal::Busy
        | Refusal::AccountsInDoubt
        | Refusal::InDoubt
        | Refusal::Advancing
        | Refusal::NotBegun
        | Refusal::FoundNoRoom
        | Refusal::FoundBusy
        | Refusal::ObjectLost
        | Refusal::Behind
        | Refusal::Repairing
        | Refusal::Moved { .. }
        | Refusal::StaleHandover
        | Refusal::NewEra(_)
        | Refusal::Overtaken(..)
        | Refusal::NewTimeline => "UNAVAILABLE",
        Refusal::NoSuchAccount | Refusal::NoSuchFolder => "NONEXISTENT",
        Refusal::PasswordChanged | Refusal::Kicked => "EXPIRED",
        Refusal::Suspended => "CONTACTADMIN",
        Refusal::FolderExists => "ALREADYEXISTS",
        Refusal::OnlyParent => "HASCHILDREN",
        Refusal::NoSuchMessage => "EXPUNGEISSUED",
        Refusal::OverQuota => "OVERQUOTA",
        Refusal::Invalid(_) => "CANNOT",
        Refusal::OverLimit(_) => "LIMIT",
    }
}

/// Puts the last line of a command's responses.
pub fn put_completion(out: &mut Output, tag: &[u8], outcome: &Outcome) {
    match outcome {
        Ok(Done::Plainly) => out.put(tag).put(" OK Done"),
        Ok(Done::With(code)) => out.put(tag).put(" OK [").put(code).put("] Done"),
        Err(Failure::Bad(text)) => out.put(tag).put(" BAD ").put(text),
        Err(Failure::No(code, text)) => out.put(tag).put(" NO [").put(code).put("] ").put(text),
        Err(Failure::Refused(refusal)) => {
            out.put(tag).put(" NO [").put(code_of(refusal)).put("] ");
            out.prose(&refusal.to_string())
        }
        Err(Failure::Bye(text)) => out.put("* BYE ").put(text),
        Err(Failure::Broken) => return,
    }
    .put("\r\n");
}
