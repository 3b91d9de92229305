//! Filling a folder with mail that already has UIDs, as a transfer from elsewhere does.

use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{
    Flags, Folder, FolderId, HiddenId, InternalDate, ModSeq, NewMessage, PIECE_BYTES, Uid,
    UidValidity,
};

/// The most messages that one [`Step`] names.
pub const MAX_STEP_MESSAGES: usize = 64;
/// The most that the messages of one step weigh together, unless there is only one.
pub const MAX_STEP_BYTES: usize = PIECE_BYTES;
/// Leaves room for every later change within IMAP's 63 bits.
pub const MAX_KEPT_MODSEQ: ModSeq = ModSeq((1 << 63) - (1 << 48));

/// Random, and chosen for each pass over an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferId(pub u64);

/// Each step may be repeated. It is refused once another transfer has taken the folder, so one
/// that arrives late destroys nothing (I11).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// `Origins`, of this folder. Creates it if need be, without its parents, and closes it to
    /// sessions. The folder must be empty, or as a transfer with this UIDVALIDITY left it.
    /// If it is filled afresh, and UIDs under this UIDVALIDITY have named other mail here, it gets another.
    Begin {
        name: String,
        /// The transfer that had the folder when the sender looked.
        seen: Option<TransferId>,
        uid_validity: UidValidity,
        /// Another of the account's folders has the same UIDVALIDITY.
        is_validity_shared: bool,
        /// An operator says that this cluster has given out no UIDs under it, where no record can tell.
        is_vouched_for: bool,
    },
    /// `Done`. Closes a folder that a transfer filled, so that it can be emptied and begun afresh.
    /// Refused while it holds mail of its own.
    Discard {
        folder: FolderId,
        seen: TransferId,
        /// The source no longer means the same by its UIDs.
        is_diverged: bool,
    },
    /// `Done`. UIDs that exist are passed over. None may be below the UIDNEXT that sessions saw.
    Add {
        folder: FolderId,
        messages: Vec<(Uid, ModSeq, NewMessage)>,
    },
    /// `Done`. UIDs that do not exist are passed over.
    Update {
        folder: FolderId,
        messages: Vec<Update>,
    },
    /// `Done`. Takes messages out of the folder of that `name`, and keeps them for at least
    /// [`super::HIDDEN_DAYS`]. UIDs that do not exist are passed over.
    Hide {
        folder: FolderId,
        name: String,
        uids: Vec<Uid>,
    },
    /// `Done`. Opens the folder to sessions, with at least these counters.
    Finish {
        folder: FolderId,
        uid_next: Uid,
        highest_modseq: ModSeq,
        /// The source told none, so they were all raised above any that it can have given.
        has_own_modseqs: bool,
    },
    /// `FolderDeleted`, or `Done` if there is no such folder. It must have been discarded, and emptied.
    Delete { name: String },
    /// `Done`. Notes that the account is served from here now, so its source may be cleared.
    CutOver,
    /// `Done`. From now on no other restore can put anything back.
    BeginRestore,
    /// `Appended`, to an open folder and under a new UID. Unlike the others, it adds again if repeated.
    PutBack { folder: String, message: NewMessage },
    /// `Done`. Returns hidden messages to their folders, which are made if need be, under new UIDs.
    /// Those that are not hidden, or that a legal hold has kept, are passed over.
    Unhide(Vec<HiddenId>),
    /// `Done`. An operator's word destroys those of these hidden
    /// messages whose time is up. Those that a legal hold has kept are passed over.
    DestroyHidden(Vec<HiddenId>),
    /// Like `PutBack`, and notes that event under both ids in the same transaction.
    PutBackAndNote {
        folder: String,
        message: NewMessage,
        ids: PutBackIds,
    },
    /// Like `PutBack`, but it does what [`super::RetentionChange::KeepAgain`] does.
    KeepAgain { folder: String, message: NewMessage },
    /// Like `KeepAgain`, for a message that had been withdrawn from that folder. From level 7 on.
    WithdrawAgain { folder: String, message: NewMessage },
}

pub const PAST_EVENTS_LEVEL: u64 = 5;
pub const MAX_PAST_EVENTS: usize = 64;

/// A hash of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PutBackId(pub [u8; 16]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PutBackIds {
    /// It also covers the message's place in a set-aside copy.
    pub of_place: PutBackId,
    /// Equal messages share it. Its note tells of the first that was put back in a timeline.
    pub of_content: PutBackId,
}

/// Where and when something has happened. Both are zero in the notes of early builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventNote {
    pub folder: FolderId,
    /// The account's.
    pub timeline: Epoch,
}

/// An account keeps a note of each, for as long as it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PastEvent {
    PutBack(PutBackId),
    /// Mail has expired from that folder.
    Expiry(FolderId),
}

/// All of a message that can change. Servers do correct their dates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub uid: Uid,
    pub modseq: ModSeq,
    pub flags: Flags,
    pub date: InternalDate,
}

/// A folder, even a closed one, and what transfers have done to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderOrigin {
    pub folder: Folder,
    /// Absent if no transfer has had the folder.
    pub transfer: Option<Transferred>,
    /// The UIDNEXT and the highest MODSEQ from which it will go on. They are above the folder's if
    /// clients may have seen changes that every disk has forgotten.
    pub resumes_at: (Uid, ModSeq),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transferred {
    pub id: TransferId,
    pub phase: Phase,
    pub is_validity_shared: bool,
    /// The source's UIDVALIDITY, if the folder could not keep it.
    pub renumbered_from: Option<UidValidity>,
    /// Of the whole account: see [`Step::CutOver`].
    pub is_cut_over: bool,
    /// The folder's UIDNEXT when a transfer last opened it to sessions.
    pub uid_next: Uid,
    /// See [`Step::Finish`].
    pub has_own_modseqs: bool,
    /// Since then, a session has changed or renamed it, or mail was delivered to it.
    pub is_changed: bool,
    /// It holds messages that no transfer brought.
    pub has_own_mail: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Closed, and to be emptied.
    Discarded,
    /// Closed.
    Filling,
    Whole,
}

impl NewMessage {
    /// What it counts for against [`MAX_STEP_BYTES`].
    pub fn step_bytes(&self) -> usize {
        let bodies = self.prefix.len() + self.last_piece.len() + self.structure.len();
        bodies + size_of_val(&self.blocks[..]) + self.flags.keyword_bytes()
    }
}

impl Step {
    /// How many messages it names, and what they weigh.
    pub(crate) fn size(&self) -> (usize, usize) {
        match self {
            Self::Add { messages, .. } => {
                let bytes = messages.iter().map(|(.., it)| it.step_bytes());
                (messages.len(), bytes.sum())
            }
            Self::Update { messages, .. } => {
                let bytes = messages.iter().map(|it| it.flags.keyword_bytes());
                (messages.len(), bytes.sum())
            }
            Self::Hide { uids, .. } => (uids.len(), 0),
            Self::Unhide(ids) | Self::DestroyHidden(ids) => (ids.len(), 0),
            Self::PutBack { message, .. }
            | Self::PutBackAndNote { message, .. }
            | Self::WithdrawAgain { message, .. }
            | Self::KeepAgain { message, .. } => (1, message.step_bytes()),
            _ => (0, 0),
        }
    }
}
