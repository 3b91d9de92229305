use std::io;
use std::path::PathBuf;

use candor_mail::Refusal;

pub type Result<T> = std::result::Result<T, Error>;

/// Why one account was not copied. No folder is left half done and open.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the connection to the source failed: {0}")]
    Connection(io::Error),
    #[error("the source broke the protocol: {0}")]
    Protocol(String),
    #[error("the source refused {command}: {answer}")]
    SourceRefused {
        command: &'static str,
        answer: String,
    },
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("the source changed its UIDVALIDITY from {from} to {to} while it was being read")]
    ValidityChanged { from: u32, to: u32 },
    #[error("{0}")]
    Unsupported(String),
    /// Found before anything was changed.
    #[error("refused, and nothing was changed: {}", .0.join("; "))]
    Clashes(Vec<String>),
    /// Found in a folder's listing, before that folder was changed.
    #[error("{0}. --replace copies the folder afresh")]
    Diverged(String),
    #[error("Candor answered: {0}")]
    Refused(Refusal),
    #[error(
        "no holder of cold mail has one of its messages. `candor user salvage` writes all the others, and names it"
    )]
    ObjectLost,
    #[error("Candor's answer makes no sense: {0}")]
    BadAnswer(&'static str),
    #[error("folder {name:?}: {problem}")]
    InFolder { name: String, problem: Box<Error> },
}

// With `#[from]` a chain of errors would tell each cause twice.
impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl Error {
    pub(crate) fn protocol(what: impl Into<String>) -> Self {
        Self::Protocol(what.into())
    }

    pub(crate) fn file<P: ToString>(path: impl Into<PathBuf>) -> impl FnOnce(P) -> Self {
        |problem| Self::File {
            path: path.into(),
            problem: problem.to_string(),
        }
    }

    pub(crate) fn in_folder(name: &str) -> impl FnOnce(Self) -> Self {
        |problem| Self::InFolder {
            name: name.to_owned(),
            problem: problem.into(),
        }
    }
}
