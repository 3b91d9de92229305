//! Whether the coordinator answers and takes writes, judged from how requests end.

use super::CoordinatorError;
use super::backend::Transaction;

/// `compact` needs a revision. A member that is not defragmented raises the alarm again.
const MAKE_ROOM: &str = "etcd is out of space: as its root, run `etcdctl compact --physical \
    $(etcdctl get / -w fields | awk '/Revision/ {print $3; exit}')`, \
    `etcdctl defrag --cluster --command-timeout 10m` and `etcdctl alarm disarm`";

/// A failed write alone does not tell a dead coordinator from a full one. The next read does.
///
/// | was | read works | read fails | write works | write fails |
/// |---|---|---|---|---|
/// | `Down` | `Up` | `Down` | `Up` | `Down` |
/// | `Up` | `Up` | `Down` | `Up` | `WriteFailed` |
/// | `WriteFailed` | `ReadOnly` | `Down` | `Up` | `WriteFailed` |
/// | `ReadOnly` | `ReadOnly` | `Down` | `Up` | `ReadOnly` |
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Health {
    #[default]
    Down,
    Up,
    /// With the error, as is the next.
    WriteFailed(String),
    ReadOnly(String),
}

#[derive(Clone, Copy)]
pub(super) enum Access {
    Read,
    Write,
}

impl Access {
    pub fn of(transaction: &Transaction) -> Self {
        match transaction.swap {
            Some(_) => Self::Write,
            None => Self::Read,
        }
    }
}

impl Health {
    /// Logs each change that an operator should know of.
    pub fn note(&mut self, access: Access, error: Option<&CoordinatorError>) {
        *self = match (access, error, &*self) {
            (Access::Read, Some(_), Self::Down) => return,
            (Access::Read, Some(error), _) => {
                tracing::warn!(%error, "failovers must wait");
                Self::Down
            }
            (_, None, Self::Down) => {
                tracing::info!("the coordinator is reachable");
                Self::Up
            }
            (Access::Read, None, Self::WriteFailed(cause)) => {
                tracing::error!("{}", describe_read_only(cause));
                Self::ReadOnly(cause.clone())
            }
            (Access::Write, None, Self::ReadOnly(_)) => {
                tracing::info!("the coordinator takes writes again");
                Self::Up
            }
            (Access::Write, None, _) => Self::Up,
            (Access::Write, Some(CoordinatorError::Unavailable(cause)), Self::Up) => {
                Self::WriteFailed(cause.clone())
            }
            _ => return,
        };
    }

    pub fn write_problem(&self) -> Option<String> {
        match self {
            Self::ReadOnly(cause) => Some(describe_read_only(cause)),
            _ => None,
        }
    }
}

fn describe_read_only(cause: &str) -> String {
    let remedy = match cause.contains("space exceeded") {
        true => MAKE_ROOM,
        false => "Check the coordinator's disk, quota and log",
    };
    format!(
        "the coordinator answers reads but takes no writes ({cause}). Online databases carry on, \
         but failovers must wait. {remedy}."
    )
}
