//! The events and timings of a session's commands.

use candor_events::timings::Operation;
use candor_events::{Event, EventId, Kind, Uids};
use candor_mail::{Answer, Change, FlagEdit, Flags, Refusal, UidSet};

use super::outcome::{Failure, Outcome};
use super::syntax::Command;
use super::user::User;
use crate::outcome_of;

/// What an event needs of a change, which is gone by the time of its answer.
pub enum Recorded {
    Copy {
        uids: UidSet,
        to: String,
        is_move: bool,
    },
    MarkDeleted(UidSet),
    Expunge,
    ExpungeKnown,
    FolderCreate(String),
    FolderDelete(String),
    FolderRename(String, String),
}

fn spell(uids: &UidSet) -> Uids {
    Uids::new(uids, uids.len())
}

impl Recorded {
    /// `None` if the change leaves no event. Boxed, because an idle session is as large as its largest future.
    pub fn of(change: &Change) -> Option<Box<Self>> {
        let marks =
            |edit, flags: &Flags| edit != FlagEdit::Remove && flags.system & Flags::DELETED != 0;
        Some(Box::new(match change {
            Change::Copy {
                uids, to, remove, ..
            }
            | Change::CopyAll {
                uids, to, remove, ..
            } => Self::Copy {
                uids: uids.clone(),
                to: to.clone(),
                is_move: *remove,
            },
            Change::CopyEach {
                sets, to, remove, ..
            } => Self::Copy {
                uids: sets.iter().flatten().collect(),
                to: to.clone(),
                is_move: *remove,
            },
            Change::Store {
                uids, edit, flags, ..
            } if marks(*edit, flags) => Self::MarkDeleted(uids.clone()),
            Change::StoreEach { changes, .. } | Change::StoreKnown { changes, .. } => {
                let marked = changes.iter().filter(|it| marks(it.edit, &it.flags));
                Self::MarkDeleted(marked.map(|it| it.uids.clone()).reduce(|a, b| a | b)?)
            }
            Change::Expunge { .. } => Self::Expunge,
            Change::ExpungeKnown { .. } => Self::ExpungeKnown,
            Change::CreateFolder { name, .. } => Self::FolderCreate(name.clone()),
            Change::DeleteFolder { name } => Self::FolderDelete(name.clone()),
            Change::RenameFolder { from, to } => Self::FolderRename(from.clone(), to.clone()),
            _ => return None,
        }))
    }

    /// `None` if the answer shows that nothing has changed.
    pub fn kind<'a>(&'a self, folder: &'a str, answer: Option<&Answer>) -> Option<Kind<'a>> {
        Some(match (self, answer) {
            (_, Some(Answer::Copied { source: uids, .. } | Answer::Expunged(uids)))
                if uids.is_empty() =>
            {
                return None;
            }
            (_, Some(Answer::Stored { modseq: None, .. })) => return None,
            (Self::ExpungeKnown | Self::MarkDeleted(_), Some(Answer::Done)) => return None,
            (Self::Copy { uids, to, is_move }, _) => {
                let (uids, to_uids) = match answer {
                    Some(Answer::Copied { source, first, .. }) => {
                        (source, Some(Uids::adjacent(first.0, source.len()).uids))
                    }
                    _ => (uids, None),
                };
                Kind::Copy {
                    folder,
                    uids: spell(uids),
                    to,
                    to_uids,
                    is_move: *is_move,
                }
            }
            (Self::MarkDeleted(uids), _) => Kind::MarkDeleted {
                folder,
                uids: spell(uids),
            },
            (Self::Expunge | Self::ExpungeKnown, Some(Answer::Expunged(uids))) => Kind::Expunge {
                folder,
                uids: Some(spell(uids)),
            },
            (Self::Expunge | Self::ExpungeKnown, _) => Kind::Expunge { folder, uids: None },
            (Self::FolderCreate(folder), _) => Kind::FolderCreate { folder },
            (Self::FolderDelete(folder), _) => Kind::FolderDelete { folder },
            (Self::FolderRename(folder, to), _) => Kind::FolderRename { folder, to },
        })
    }
}

impl<S> User<S> {
    /// A change that has surely not happened leaves no event.
    pub fn record(&self, kind: Kind, refusal: Option<&Refusal>) {
        if refusal.is_none_or(|it| *it == Refusal::InDoubt) {
            candor_events::record(Event {
                id: EventId::draw(),
                account: Some(self.account.as_str()),
                client: &self.client,
                outcome: refusal.map_or(candor_events::Outcome::Ok, outcome_of),
                reason: None,
                kind,
            });
        }
    }
}

/// `None` if it needs no database, or lasts as long as its client likes. The gate times logins.
pub fn operation_of(command: &Command, has_selected: bool) -> Option<Operation> {
    use Command::*;
    Some(match command {
        Noop | Check if has_selected => Operation::Noop,
        Select(_) => Operation::Select,
        Fetch(_) => Operation::Fetch,
        Store(_) => Operation::Store,
        Search(_) => Operation::Search,
        Append(_) => Operation::Append,
        Copy(..) => Operation::Copy,
        Move(..) => Operation::Move,
        Expunge(_) | Close => Operation::Expunge,
        List(_) => Operation::List,
        Status(..) | Quota(_) => Operation::Status,
        Folder(_) => Operation::Folder,
        _ => return None,
    })
}

pub fn classify(outcome: &Outcome) -> candor_events::Outcome {
    use candor_events::Outcome as Class;
    match outcome {
        Ok(_) => Class::Ok,
        Err(Failure::Refused(refusal)) => outcome_of(refusal),
        Err(Failure::Bye(Failure::IN_DOUBT)) => Class::InDoubt,
        Err(Failure::No("UNAVAILABLE", _)) => Class::TryAgain,
        Err(Failure::Bye(text)) if text.starts_with("[UNAVAILABLE]") => Class::TryAgain,
        Err(_) => Class::Refused,
    }
}
