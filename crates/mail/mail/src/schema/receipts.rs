//! The records of the tree of receipts.

use bytes::Bytes;
use candor_replica::NodeId;

use super::tagged::{record, variants};
use crate::job::{Result, Stop};
use crate::{Answer, CallId, FolderId, ModSeq, Refusal, Revival, ScriptRefusal, Sending};
use crate::{Choice, Delivered, Uid, UidSet, UidValidity};

record! {
    /// What every sending of one change has in common.
    #[derive(Clone, Copy, PartialEq)]
    struct ReceiptId {
        1 => origin: NodeId,
        2 => run: u64,
        3 => number: u64,
    }

    /// One process of a node that sends changes.
    struct Run {
        1 => run: u64,
        2 => settled_below: u64,
    }
}

impl From<CallId> for ReceiptId {
    fn from(id: CallId) -> Self {
        Self {
            origin: id.origin,
            run: id.run,
            number: id.number,
        }
    }
}

/// What became of a change.
#[derive(Debug, PartialEq)]
pub(crate) enum Receipt {
    /// A long change, whose last step will replace this.
    Begun,
    Answered(Effect),
    /// A transfer has taken a folder. The folder says the rest.
    FolderTaken,
    Refused(Reason),
}

#[derive(Debug, PartialEq)]
pub(crate) enum Effect {
    Done,
    Created(u32),
    FolderDeleted(FolderId),
    Appended(UidValidity, Uid),
    Stored(Option<ModSeq>, UidSet),
    Copied(UidValidity, UidSet, Uid),
    ScriptsEdited(Option<ScriptRefusal>),
    Sending(Sending),
    Revival(Revival),
    Filed(Vec<Uid>),
    Expunged(UidSet),
    FolderCreated(FolderId, u64),
    Delivered(Vec<Choice>, Vec<Uid>),
    Indexed(u32),
}

/// A refusal that holds for every sending of a change.
#[derive(Debug, PartialEq)]
pub(crate) enum Reason {
    NoRoom,
    Busy,
    NoSuchAccount,
    PasswordChanged,
    Suspended,
    Kicked,
    NoSuchFolder,
    FolderExists,
    OnlyParent,
    NoSuchMessage,
    OverQuota,
    Invalid(String),
    OverLimit(String),
    Moved(crate::SlotRange, Option<candor_disk::DatabaseId>),
}

variants!(Receipt {
    1 => Begun,
    2 => Answered(1 => effect),
    3 => FolderTaken,
    4 => Refused(1 => reason),
});

variants!(Effect {
    1 => Done,
    2 => Created(1 => accounts),
    3 => FolderDeleted(1 => folder),
    4 => Appended(1 => validity, 2 => uid),
    5 => Stored(1 => modseq, 2 => conflicts),
    6 => Copied(1 => validity, 2 => source, 3 => first),
    7 => ScriptsEdited(1 => refusal),
    8 => Sending(1 => sending),
    9 => Revival(1 => revival),
    20 => Filed(1 => uids),
    21 => Expunged(1 => uids),
    25 => FolderCreated(1 => folder, 2 => salt),
    31 => Delivered(1 => choices, 2 => uids),
    50 => Indexed(1 => accounts),
});

variants!(Reason {
    1 => NoRoom,
    2 => NoSuchAccount,
    3 => PasswordChanged,
    4 => Suspended,
    5 => NoSuchFolder,
    6 => FolderExists,
    7 => OnlyParent,
    8 => NoSuchMessage,
    9 => OverQuota,
    10 => Invalid(1 => why),
    11 => OverLimit(1 => why),
    30 => Moved(1 => slots, 2 => to),
    47 => Busy,
    66 => Kicked,
});

variants!(ScriptRefusal {
    1 => NoSuchScript,
    2 => Exists,
    3 => IsActive,
    4 => TooMany,
    5 => TooLong,
    6 => BadName,
});

variants!(Choice {
    1 => AsWished,
    2 => Fallback,
    3 => FallbackWithoutFlags,
    4 => OverQuota,
    5 => OverLimit,
});

variants!(Sending { 1 => New, 2 => InDoubt, 3 => Needless });

variants!(Revival {
    1 => NeverDeleted,
    2 => Made,
    3 => MadeLocked,
    4 => MadeBefore,
    5 => Taken,
});

impl Receipt {
    pub fn of_answer(answer: Answer) -> Result<Self> {
        Ok(Self::Answered(match answer {
            Answer::Origins(_) => return Ok(Self::FolderTaken),
            Answer::Done => Effect::Done,
            Answer::Created(accounts) => Effect::Created(accounts),
            Answer::FolderDeleted(folder) => Effect::FolderDeleted(folder),
            Answer::Appended { uid_validity, uid } => Effect::Appended(uid_validity, uid),
            Answer::Stored { modseq, conflicts } => Effect::Stored(modseq, conflicts),
            Answer::Copied {
                uid_validity,
                source,
                first,
            } => Effect::Copied(uid_validity, source, first),
            Answer::Script(outcome) => Effect::ScriptsEdited(outcome.err()),
            Answer::Sending(sending) => Effect::Sending(sending),
            Answer::Revival(revival) => Effect::Revival(revival),
            Answer::Delivered(it) => Effect::Delivered(it.choices, it.uids),
            Answer::Indexed(accounts) => Effect::Indexed(accounts),
            Answer::Filed(uids) => Effect::Filed(uids),
            Answer::Expunged(uids) => Effect::Expunged(uids),
            Answer::FolderCreated(folder, salt) => Effect::FolderCreated(folder, salt),
            _ => return Err(Stop::broken("no receipt can hold a change's answer")),
        }))
    }

    pub fn of_refusal(refusal: Refusal) -> Result<Self> {
        Ok(Self::Refused(match refusal {
            Refusal::Busy => Reason::Busy,
            Refusal::NoRoom => Reason::NoRoom,
            Refusal::Moved { slots, to } => Reason::Moved(slots, to),
            Refusal::NoSuchAccount => Reason::NoSuchAccount,
            Refusal::PasswordChanged => Reason::PasswordChanged,
            Refusal::Suspended => Reason::Suspended,
            Refusal::Kicked => Reason::Kicked,
            Refusal::NoSuchFolder => Reason::NoSuchFolder,
            Refusal::FolderExists => Reason::FolderExists,
            Refusal::OnlyParent => Reason::OnlyParent,
            Refusal::NoSuchMessage => Reason::NoSuchMessage,
            Refusal::OverQuota => Reason::OverQuota,
            Refusal::Invalid(why) => Reason::Invalid(why),
            Refusal::OverLimit(why) => Reason::OverLimit(why),
            _ => return Err(Stop::broken("no receipt can hold a change's refusal")),
        }))
    }
}

impl From<Effect> for Answer {
    fn from(effect: Effect) -> Self {
        match effect {
            Effect::Done => Self::Done,
            Effect::Created(accounts) => Self::Created(accounts),
            Effect::FolderDeleted(folder) => Self::FolderDeleted(folder),
            Effect::Appended(uid_validity, uid) => Self::Appended { uid_validity, uid },
            Effect::Stored(modseq, conflicts) => Self::Stored { modseq, conflicts },
            Effect::Copied(uid_validity, source, first) => Self::Copied {
                uid_validity,
                source,
                first,
            },
            Effect::ScriptsEdited(refusal) => Self::Script(refusal.map_or(Ok(Bytes::new()), Err)),
            Effect::Sending(sending) => Self::Sending(sending),
            Effect::Revival(revival) => Self::Revival(revival),
            Effect::Delivered(choices, uids) => Self::Delivered(Delivered { choices, uids }),
            Effect::Indexed(accounts) => Self::Indexed(accounts),
            Effect::Filed(uids) => Self::Filed(uids),
            Effect::Expunged(uids) => Self::Expunged(uids),
            Effect::FolderCreated(folder, salt) => Self::FolderCreated(folder, salt),
        }
    }
}

impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Busy => Self::FoundBusy,
            Reason::NoRoom => Self::FoundNoRoom,
            Reason::Moved(slots, to) => Self::Moved { slots, to },
            Reason::NoSuchAccount => Self::NoSuchAccount,
            Reason::PasswordChanged => Self::PasswordChanged,
            Reason::Suspended => Self::Suspended,
            Reason::Kicked => Self::Kicked,
            Reason::NoSuchFolder => Self::NoSuchFolder,
            Reason::FolderExists => Self::FolderExists,
            Reason::OnlyParent => Self::OnlyParent,
            Reason::NoSuchMessage => Self::NoSuchMessage,
            Reason::OverQuota => Self::OverQuota,
            Reason::Invalid(why) => Self::Invalid(why),
            Reason::OverLimit(why) => Self::OverLimit(why),
        }
    }
}
