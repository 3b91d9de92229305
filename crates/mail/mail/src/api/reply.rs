use bytes::Bytes;
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub answer: Answer,
    /// Present if the request had a watch, unless a change was made and that folder is closed.
    pub news: Option<News>,
    /// When the reply was given. It is the default until then.
    pub committed: CommitPoint,
}

impl Reply {
    pub fn new(answer: Answer, news: Option<News>) -> Self {
        Self {
            answer,
            news,
            committed: CommitPoint::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Account(Account, Incarnation),
    Access(Account, Access, Incarnation),
    Usage {
        messages: u64,
        bytes: u64,
    },
    Quota(Option<Quota>),
    Accounts(Vec<Address>),
    Created(u32),
    Names(Vec<ListedName>),
    ManyNames,
    FolderDeleted(FolderId),
    Folders(Vec<Folder>),
    Folder(Folder),
    Opened(Opened),
    Marked {
        unseen: UidSet,
        deleted: UidSet,
    },
    /// If the reply is full, ask again for the UIDs from `next` on. With `changed_since`, a
    /// reply may have a `next` and yet no message.
    Messages {
        messages: Vec<Message>,
        next: Option<Uid>,
    },
    Content(Packed),
    Appended {
        uid_validity: UidValidity,
        uid: Uid,
    },
    /// The messages that really changed got `modseq`, if any did.
    /// `conflicts` changed after `unchanged_since`.
    Stored {
        modseq: Option<ModSeq>,
        conflicts: UidSet,
    },
    /// The copies of `source` have adjacent UIDs, from `first` on.
    Copied {
        uid_validity: UidValidity,
        source: UidSet,
        first: Uid,
    },
    Quarantined(bool),
    /// `None` if the record of expunges does not go back that far.
    Expunges(Option<UidSet>),
    Origins(Vec<FolderOrigin>),
    /// With the account's active script.
    Recipient {
        quota: Option<Quota>,
        script: Option<Bytes>,
        namespace: Namespace,
    },
    /// Each folder that is gone, with the one that a restore has made for it.
    StandIns(Vec<(FolderId, FolderId)>),
    Scripts(Scripts),
    Script(Result<Bytes, ScriptRefusal>),
    Sending(Sending),
    Revival(Revival),
    Redirects(Vec<QueuedRedirect>),
    DueRedirects(Vec<DueRedirect>),
    Namespace(Namespace),
    Hidden(Vec<HiddenMessage>),
    Level(u64),
    Slots(Box<SlotReport>),
    Exported(Exported),
    Summaries(Summaries),
    /// Ask again for the UIDs from `next` on.
    Matching {
        uids: UidSet,
        next: Option<Uid>,
    },
    Converting(bool),
    /// The message's UID in each of its folders.
    Filed(Vec<Uid>),
    Expunged(UidSet),
    /// Zero if none is known.
    LastLogin {
        unix_day: u32,
    },
    Seen(bool),
    Uidls(Bytes),
    /// In Unix seconds, or zero for what was saved below level 3. Ask again for the UIDs from `next` on.
    SaveDates {
        dates: Vec<(Uid, u64)>,
        next: Option<Uid>,
    },
    Retention(RetentionAnswer),
    Alias(Alias),
    Profile(Box<Profile>),
    /// Like `Recipient`, of an account that may have aliases.
    NamedRecipient {
        quota: Option<Quota>,
        script: Option<Bytes>,
        namespace: Namespace,
        /// With its name, if it has been renamed.
        identity: Box<(Incarnation, Option<Address>)>,
    },
    /// Ask again for the UIDs from `next` on.
    EmailIds {
        ids: Vec<(Uid, ObjectId)>,
        next: Option<Uid>,
    },
    UidHistory(UidHistory),
    ShownValidities(ShownValidities),
    ValiditySurvey(super::ValiditySurvey),
    MissingCommits(Vec<CommitPoint>),
    /// These three have each folder's salt.
    FolderCreated(FolderId, u64),
    FoldersWithSalts(Vec<Folder>, Vec<u64>),
    OpenedWithSalt(Opened, u64),
    IdsGiven(Vec<IdsGiven>),
    StoredIds {
        ids: Vec<(Uid, u64)>,
        next: Option<Uid>,
    },
    /// Ask again for the UIDs from `next` on.
    Sizes {
        sizes: Vec<MessageSize>,
        next: Option<Uid>,
    },
    PastEvents(Vec<(super::PastEvent, super::EventNote)>),
    /// `None` if only the end of a long change can tell.
    Fits(Option<bool>),
    Delivered(super::Delivered),
    Timeline(super::TimelineReport),
    Cold(Box<ColdAnswer>),
    Scanned(Box<Scanned>),
    ScriptEdits(u32),
    RunningScript {
        /// That of the active script, unless the account is suspended.
        source: Option<Bytes>,
        outbox_stops: u32,
    },
    Withdrawal(Box<WithdrawalAnswer>),
    Indexed(u32),
    /// Whether the account's scripts are from before a forcing or a restore, and must drop and send nothing.
    Restraint(bool),
    /// A `Recipient` or `NamedRecipient` with such a script.
    RestrainedRecipient(Box<Answer>),
}

/// All that POP3 lists of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageSize {
    pub uid: Uid,
    pub bytes: u64,
    pub is_seen: bool,
    pub has_keywords: bool,
}

/// What has become of an account that existed at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revival {
    NeverDeleted,
    Made,
    /// Its last access is not known, so nobody can log in.
    MadeLocked,
    /// By an earlier restore.
    MadeBefore,
    /// The address has another account now, which may be another person's. Nothing was changed.
    Taken,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub password_hash: String,
    pub quota_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folder {
    pub id: FolderId,
    /// In UTF-8.
    pub name: String,
    pub uid_validity: UidValidity,
    pub uid_next: Uid,
    pub highest_modseq: ModSeq,
    pub messages: u32,
    pub unseen: u32,
    pub deleted: u32,
    /// The messages that no session has claimed.
    pub recent: u32,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opened {
    pub folder: Folder,
    pub uids: UidSet,
    pub first_unseen: Option<Uid>,
    /// The caller may show the UIDs from here on as recent.
    pub first_recent: Uid,
    pub last_expunge: ModSeq,
    /// What the next arrival will get. It is above UIDNEXT while a skip is still to be made.
    pub next_uid: Uid,
    /// The highest MODSEQ before the last skip, made or due. Zero if there is none.
    pub before_skip: ModSeq,
    /// Keywords used in the folder since it was last empty. Of very many, some are left out.
    pub keywords: Vec<String>,
    /// For asking what has happened since.
    pub watch: Watch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub uid: Uid,
    pub modseq: ModSeq,
    pub flags: Flags,
    pub date: InternalDate,
    pub bytes: u64,
    /// Empty unless asked for.
    pub structure: Bytes,
    /// The start of the message, as far as was asked for or less.
    pub content: Packed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum News {
    FolderGone,
    Changes(Changes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// Every message that exists and has a UID of at least the watch's `uid_next`.
    pub added: UidSet,
    /// The caller may show the added UIDs from here on as recent.
    pub first_recent: Uid,
    pub expunged: Expunged,
    /// The present flags of older messages that have changed.
    pub flags: Vec<(Uid, ModSeq, Flags)>,
    /// False if there was too much to tell at once. Ask again with `watch`.
    pub complete: bool,
    pub watch: Watch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expunged {
    /// May include UIDs that the session never knew.
    These(UidSet),
    /// The record of expunges does not go back that far. These are the messages that exist.
    AllBut(UidSet),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Never reaches a session: the node sends the call again, while its client has patience.
    #[error("this copy is not the active one")]
    NotActive {
        try_instead: Option<NodeId>,
        /// This copy of a change was run, and may yet be committed.
        has_run: bool,
    },
    #[error("the mailbox is not available just now; try again")]
    Unavailable,
    #[error("the server is short of disk space; try again")]
    NoRoom,
    #[error("no such account")]
    NoSuchAccount,
    #[error("the password has been changed")]
    PasswordChanged,
    #[error("the account has been suspended")]
    Suspended,
    #[error("the database was forced to activate, and may have lost changes; log in again")]
    NewTimeline,
    #[error("no such folder")]
    NoSuchFolder,
    #[error("the folder exists already")]
    FolderExists,
    #[error("the name is only the parent of other folders")]
    OnlyParent,
    #[error("the message has been expunged")]
    NoSuchMessage,
    #[error("the mailbox is over its quota")]
    OverQuota,
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    OverLimit(String),
    /// Never reaches a session. This copy of the call changed nothing. If no other was sent, it may
    /// go again in this era.
    #[error("the database has lost its record of earlier changes")]
    NewEra(Era),
    /// Never reaches a session. This copy of the call changed nothing, because the mailbox has
    /// changed since [`CallId::seen`]. While its client waits, it may go again with these.
    #[error("the mailbox has changed since the request was sent")]
    Overtaken(CommitPoint, HoldId),
    /// From the client's own node, which has sent nothing.
    #[error("the server is too busy; try again")]
    Busy,
    /// Stands for `NoSuchAccount` after a forced activation or a restore, for a recipient.
    #[error("the database may have lost accounts; try again")]
    AccountsInDoubt,
    /// The change has been made, or will be, or never. After any other refusal that reaches a
    /// session, and does not end it, the change has not been made and never will be.
    #[error("it is not known whether the change was made; look, and if need be try again")]
    InDoubt,
    /// Never reaches a session. The change is a long one, and has got further. Send it again.
    #[error("the change is under way")]
    Advancing,
    /// Never reaches a session. This copy of the change will not be run: it has waited long, or nothing could confirm it.
    #[error("the change has not been begun")]
    NotBegun,
    /// Never reaches a session. `NoRoom` from a long change's receipt, so it holds for every sending.
    #[error("the change has ended for lack of disk space")]
    FoundNoRoom,
    /// Never reaches a session. This copy of the call will not be run. It has waited for another's long
    /// change, which has got further meanwhile. Send it again.
    #[error("the mailbox is busy with a long change")]
    Behind,
    /// Never reaches a session. No sending of the call has run in this database, or ever will.
    #[error("the account is in another database")]
    Moved {
        slots: SlotRange,
        /// Absent if this database has never heard whose they are.
        to: Option<candor_disk::DatabaseId>,
    },
    /// Only for a mover, which must look again at how things stand.
    #[error("the handover has been overtaken")]
    StaleHandover,
    /// Never reaches a session. The query needs a page that is being repaired. Send it again as a
    /// retry, which waits for that.
    #[error("the mail is being repaired")]
    Repairing,
    /// Never reaches a session. The change waited too long in its account's queue. This is from its
    /// receipt, so it holds for every sending.
    #[error("the mailbox was too busy to begin the change")]
    FoundBusy,
    /// From the client's own node. Every holder has answered, and none has the right bytes.
    #[error("no object store can supply a message just now; try again")]
    ObjectLost,
    /// From level 7 on.
    #[error("an administrator has ended the session; log in again")]
    Kicked,
}

impl Refusal {
    pub fn is_temporary(&self) -> bool {
        matches!(
            self,
            Self::NotActive { .. }
                | Self::Unavailable
                | Self::NoRoom
                | Self::Busy
                | Self::AccountsInDoubt
                | Self::InDoubt
                | Self::Advancing
                | Self::NotBegun
                | Self::FoundNoRoom
                | Self::FoundBusy
                | Self::ObjectLost
                | Self::Behind
                | Self::Repairing
                | Self::Moved { .. }
                | Self::StaleHandover
                | Self::NewEra(_)
                | Self::NewTimeline
                | Self::Overtaken(..)
        )
    }
}
