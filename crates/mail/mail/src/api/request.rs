use std::time::Duration;

use bytes::Bytes;
use candor_replica::NodeId;
use candor_store::{Epoch, PageId, Position};
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// For requests about a whole database, [`Address::anyone`].
    pub account: Address,
    /// If present and no longer current, the answer is `NoSuchAccount`, `PasswordChanged`,
    /// `Suspended` or `NewTimeline`.
    pub incarnation: Option<Incarnation>,
    pub operation: Operation,
    /// Asks for the news of one folder as well, as it is just after the operation.
    pub watch: Option<Watch>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Query(Query),
    /// All or nothing, as any other request sees it, however many messages it touches.
    Change(Change),
}

impl Operation {
    pub fn controls_access(&self) -> bool {
        matches!(self, Self::Change(change) if change.controls_access())
    }
}

/// What a session already knows of its selected folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    pub folder: FolderId,
    pub uid_next: Uid,
    /// It knows every change up to this one. Changes are ordered by MODSEQ, then by UID.
    pub known: (ModSeq, Uid),
    /// The new messages that no session has claimed become recent for this caller alone.
    pub claims_recent: bool,
    /// It also knows the changes up to this MODSEQ of the messages below this UID.
    pub round: Option<(ModSeq, Uid)>,
}

/// Each names the [`Answer`] that it gets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// `Done`. Useful with a watch.
    Nothing,
    /// `Account`. It reads nothing of the mailbox.
    Account,
    /// `Access`: all that a login needs. It reads nothing of the mailbox either.
    Access,
    /// `Usage`.
    Usage,
    /// `Quota`. Of an account that has none, it reads nothing of the mailbox.
    Quota,
    /// `Accounts`: the next few of the database, in order. None means the end.
    Accounts { after: Option<Address> },
    /// `Done`, or the refusal `AccountsInDoubt`.
    AccountsConfirmed,
    /// `Names`: all of them as they are at one moment, each followed by those under it. Or
    /// `ManyNames`, which costs nothing, and lets the asker limit how often it asks for so much.
    Names {
        with_subscriptions: bool,
        even_if_many: bool,
    },
    /// `Folders`: those that exist, in the same order. At most [`MAX_DESCRIBED`].
    Folders { names: Vec<String> },
    /// `Folder`.
    Folder { name: String },
    /// `Opened`.
    Open { name: String },
    /// `Opened`. The messages that no session has claimed become recent for this caller alone.
    Select { name: String },
    /// `Marked`.
    Marked { folder: FolderId },
    /// `Messages`: the first of `uids` that exist and changed after `changed_since`, in order.
    Messages {
        folder: FolderId,
        uids: UidSet,
        changed_since: ModSeq,
        with_structure: bool,
        /// How much of the start of each message to include. At most [`PIECE_BYTES`] are, and
        /// a packed block that would take more room than this is left out.
        content_bytes: u64,
    },
    /// `Content`: the bytes from `offset` on, at most [`PIECE_BYTES`]. None means the end.
    /// Packed blocks come whole, so it may start earlier, and end later or sooner.
    Content {
        folder: FolderId,
        uid: Uid,
        offset: u64,
        length: u64,
    },
    /// `Quarantined`: whether the mailbox is read-only because it needs a page that is lost.
    Quarantined,
    /// `Expunges`: the UIDs that went after that change.
    Expunges { folder: FolderId, after: ModSeq },
    /// `Origins`: those that exist, closed or not, in the same order. At most [`MAX_DESCRIBED`].
    Origins { names: Vec<String> },
    /// `Messages`, from that UID on and without structure or content, even of a closed folder.
    Inventory { folder: FolderId, from: Uid },
    /// `Recipient`. Of an account with no quota and no active script, it reads nothing of the mailbox.
    Recipient,
    /// `StandIns`, for the folders of that timeline.
    StandIns { timeline: candor_store::Epoch },
    /// `Scripts`.
    Scripts,
    /// `Script`.
    Script { name: String },
    /// As that query, even of a closed folder, or of a long change that a quarantine has stopped half way.
    Salvage(Salvaging),
    /// `Account`, with the incarnation of the timeline in which it was created.
    FirstIncarnation,
    /// `DueRedirects`: the database's next few that are due by then, in order. None means the end.
    DueRedirects {
        unix_seconds: u64,
        after: Option<DueRedirect>,
    },
    /// `Redirects`: those in the account's outbox, or only this one.
    Outbox { only: Option<SendingId> },
    /// Like `Content`, of a message in the outbox.
    OutboxContent { id: SendingId, offset: u64 },
    /// `Namespace`. It reads nothing of the mailbox.
    Namespace,
    /// `Hidden`: the next few, in the order of their ids. None means the end.
    Hidden { after: Option<HiddenId> },
    /// `Content`, as for a message in a folder.
    HiddenContent { id: HiddenId, offset: u64 },
    /// `Level`: the database's format level.
    Level,
    /// `Slots`.
    Slots,
    /// `Exported`.
    Export(Export),
    /// `Summaries`: those of that kind which cover any of `uids`.
    Summaries {
        folder: FolderId,
        kind: Bytes,
        uids: UidSet,
        part: SummaryPart,
    },
    /// `Matching`: those of the first of `uids` that exist and pass the test.
    Matching {
        folder: FolderId,
        uids: UidSet,
        test: FlagTest,
    },
    /// `Converting`: whether the database's mailboxes are being converted to its level.
    Converting,
    /// `LastLogin`. From level 4 on.
    LastLogin,
    /// `Seen`: whether a [`Change::NoteSeen`] still holds at that time. From level 4 on.
    Seen { id: SendingId, unix_seconds: u64 },
    /// `Uidls`. An empty part is the end. From level 4 on.
    Uidls { part: u32 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// `Created`, with the number that did not exist. The others are left as they are.
    /// At most [`MAX_NEW_ACCOUNTS`], all of this database.
    CreateAccounts(Vec<(Address, Account)>),
    /// `Done`. The operator's word that the database lacks no account, in this timeline.
    ConfirmAccounts,
    /// `Done`. Begins a new [`Incarnation`], and revokes the app passwords.
    SetPassword { hash: String },
    /// `Done`. Another hash of the same password. Does nothing unless `from` is still the hash.
    Rehash { from: String, to: String },
    /// `Done`.
    EditAccess(AccessEdit),
    /// `Done`.
    SetQuota { bytes: Option<u64> },
    /// `Done`. Its mail goes too.
    DeleteAccount,
    /// `Done`. Missing parents are created too.
    CreateFolder { name: String, uses: Uses },
    /// `FolderDeleted`. Its mail goes too, but the folders under it stay.
    DeleteFolder { name: String },
    /// `Done`. The folders under it go along, and missing parents are created. INBOX and its
    /// children stay: only its messages go, to a new folder.
    RenameFolder { from: String, to: String },
    /// `Done`. No folder need have the name.
    Subscribe { name: String },
    /// `Done`, even if it was not subscribed.
    Unsubscribe { name: String },
    /// `Done`. A restore has made the folder `name` for one that is `gone`, of that timeline.
    NoteStandIn {
        gone: (candor_store::Epoch, FolderId),
        name: String,
    },
    /// `Done`. At most one piece of a long or slow message. Pieces go in order.
    Upload {
        upload: UploadId,
        offset: u64,
        piece: Bytes,
        /// The change that this piece is for will add at least so much to the account's usage.
        mail_bytes: u64,
    },
    /// `Done`. An upload is reclaimed after [`UPLOAD_LEASE`] without a piece or a renewal.
    RenewUpload { upload: UploadId },
    /// `Done`.
    AbandonUpload { upload: UploadId },
    /// `Appended`.
    Append { folder: String, message: NewMessage },
    /// `Appended`, for the first message. The others have the UIDs that follow.
    AppendBatch { folder: String, batch: NewBatch },
    /// `Stored`. UIDs that do not exist are passed over.
    Store {
        folder: FolderId,
        uids: UidSet,
        edit: FlagEdit,
        flags: Flags,
        unchanged_since: Option<ModSeq>,
    },
    /// `Copied`. UIDs that do not exist are passed over.
    Copy {
        folder: FolderId,
        uids: UidSet,
        to: String,
        remove: bool,
    },
    /// `Expunged`, or `Done` below level 4. Removes the messages that are flagged deleted, or only
    /// those of them in `uids`.
    Expunge {
        folder: FolderId,
        uids: Option<UidSet>,
    },
    /// `Done`. Replaces the folder's special uses.
    SetUses { name: String, uses: Uses },
    /// Each step names its answer.
    Transfer { transfer: TransferId, step: Step },
    /// `Filed`, or `Done` below level 4. The message goes to all the folders, each named once, and
    /// to the outbox, or nowhere.
    File {
        filings: Vec<Filing>,
        redirects: Vec<Redirect>,
        message: NewMessage,
    },
    /// `Script`, with no bytes.
    EditScripts(ScriptEdit),
    /// Each step names its answer.
    NoteSending { id: SendingId, step: SendingStep },
    /// `Revival`. Makes a deleted account again, empty, with the access that it had last.
    ReviveAccount {
        /// From [`Query::FirstIncarnation`].
        was: Incarnation,
        /// What it gets, suspended, if that is not known.
        locked: Account,
    },
    /// Answered like `Expunge`, even if the message is gone. Expunges it from a quarantined mailbox,
    /// unless it needs no lost page. It is the operator's word that no source will return.
    GiveUp { folder: String, uid: Uid },
    /// `Done`. The same for all the accounts that a lost page of the directory lists, as a report
    /// names it. Refused unless the page is still damaged.
    GiveUpAccounts { page: PageId, from: String },
    /// `Done`. The same for a message in the outbox.
    GiveUpRedirect { id: SendingId },
    /// `Done`.
    EditOutbox { id: SendingId, step: OutboxStep },
    /// `Done`. The same for a hidden message.
    GiveUpHidden(HiddenId),
    /// `Done`. If that changes it, a new [`Incarnation`] begins.
    SetNamespace(Namespace),
    /// `Done`. Raises the database's format level, unless it is that high already.
    RaiseLevel { to: u64 },
    /// `Done`, or the refusal `StaleHandover`. It holds only in that timeline of the database.
    Handover(Epoch, HandoverStep),
    /// `Stored`. Like so many `Store` in turn, but in one transaction, or else `OverLimit`. Those that
    /// change anything get adjacent MODSEQs, up to `modseq`. `conflicts` has the others' places in the list.
    StoreEach {
        folder: FolderId,
        changes: Vec<FlagChange>,
    },
    /// `Done`, even if the summary is not kept.
    SaveSummary {
        folder: FolderId,
        filling: Filling,
        kind: Bytes,
        summary: Summary,
    },
    /// `Done`. From level 4 on. A later day that is saved already stays.
    NoteLogin { unix_day: u32 },
    /// `Done`. For Sieve's `duplicate`. From level 4 on.
    NoteSeen {
        id: SendingId,
        unix_seconds: u64,
        kept_seconds: u64,
    },
    /// `Done`. A part of the names that a former POP3 server gave to messages. They are only bytes
    /// here, at most [`MAX_UIDL_PART_BYTES`]. From level 4 on.
    KeepUidls { part: u32, uidls: Bytes },
    /// `Appended`, with the first of adjacent UIDs. Like so many `Append` in turn, but in one
    /// transaction, or else `OverLimit`. From level 4 on.
    AppendEach {
        folder: String,
        messages: Vec<NewMessage>,
    },
    /// `Copied`, for all together. The same for `Copy`. Each set lies above the one before.
    CopyEach {
        folder: FolderId,
        sets: Vec<UidSet>,
        to: String,
        remove: bool,
    },
}

pub const MAX_UIDL_PART_BYTES: usize = 128 << 10;
const LEVEL_OF_SHARED_COMMITS: u64 = 4;
pub const MAX_FLAG_CHANGES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlagChange {
    pub uids: UidSet,
    pub edit: FlagEdit,
    pub flags: Flags,
}

impl Change {
    /// Whether it can remove or overwrite what another change has saved.
    pub fn is_destructive(&self) -> bool {
        match self {
            Self::SetPassword { .. }
            | Self::EditAccess(_)
            | Self::SetQuota { .. }
            | Self::DeleteAccount
            | Self::DeleteFolder { .. }
            | Self::RenameFolder { .. }
            | Self::Subscribe { .. }
            | Self::Unsubscribe { .. }
            | Self::Store { .. }
            | Self::StoreEach { .. }
            | Self::SetUses { .. }
            | Self::EditScripts(_)
            | Self::KeepUidls { .. }
            | Self::GiveUp { .. }
            | Self::GiveUpHidden(_)
            | Self::SetNamespace(_)
            | Self::Expunge { .. } => true,
            // The other steps touch only a closed folder, in which nobody else can save anything.
            Self::Transfer { step, .. } => {
                matches!(step, Step::Begin { .. } | Step::Discard { .. })
            }
            Self::Copy { remove, .. } | Self::CopyEach { remove, .. } => *remove,
            Self::NoteSending { step, .. } => matches!(step, SendingStep::Withdraw),
            // A rehash names the hash that it replaces, and a claimed upload can't be abandoned.
            // Nothing is saved under a lost page. A redirect's id names its message.
            Self::Rehash { .. }
            | Self::AbandonUpload { .. }
            | Self::CreateAccounts(_)
            | Self::Handover(..)
            | Self::ConfirmAccounts
            | Self::RaiseLevel { .. }
            | Self::GiveUpAccounts { .. }
            | Self::GiveUpRedirect { .. }
            | Self::EditOutbox { .. }
            | Self::ReviveAccount { .. }
            | Self::CreateFolder { .. }
            | Self::Upload { .. }
            | Self::RenewUpload { .. }
            | Self::Append { .. }
            | Self::AppendEach { .. }
            | Self::File { .. }
            | Self::NoteStandIn { .. }
            | Self::NoteLogin { .. }
            | Self::NoteSeen { .. }
            | Self::SaveSummary { .. }
            | Self::AppendBatch { .. } => false,
        }
    }

    /// Whether it decides who may log in. Nothing that the account does or suffers may hold that
    /// up: not its share, a long change or a quarantine.
    pub fn controls_access(&self) -> bool {
        matches!(
            self,
            Self::SetPassword { .. } | Self::EditAccess(_) | Self::DeleteAccount
        )
    }

    /// For a change that sessions try whatever the level, and can do without. Below this it must not be sent.
    pub fn level_of_shortcut(&self) -> Option<u64> {
        matches!(self, Self::AppendEach { .. } | Self::CopyEach { .. })
            .then_some(LEVEL_OF_SHARED_COMMITS)
    }

    /// Whether it is a way out of quarantine.
    pub fn gives_up_message(&self) -> bool {
        matches!(
            self,
            Self::GiveUp { .. } | Self::GiveUpRedirect { .. } | Self::GiveUpHidden(_)
        )
    }

    /// No client can see the effect of such a change.
    pub fn is_about_upload(&self) -> bool {
        matches!(
            self,
            Self::Upload { .. } | Self::RenewUpload { .. } | Self::AbandonUpload { .. }
        )
    }
}

pub const MAX_NEW_ACCOUNTS: usize = 500;
/// Short, because the uploads of a node that has died count against their accounts until it ends.
pub const UPLOAD_LEASE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlagEdit {
    Add,
    Remove,
    Replace,
}

/// The message is `prefix`, then what was uploaded, then `last_piece`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewMessage {
    /// Trace headers. They are all that differs between the recipients of one message.
    pub prefix: Bytes,
    /// With the number of bytes uploaded.
    pub uploaded: Option<(UploadId, u64)>,
    pub last_piece: Bytes,
    /// How the bytes after the prefix are packed. Sizes and quota count them as unpacked.
    pub blocks: Vec<Block>,
    /// Envelope and MIME structure. It is stored and returned, but means nothing here.
    pub structure: Bytes,
    pub flags: Flags,
    pub date: InternalDate,
}

/// A request on its way to a database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub id: CallId,
    pub request: Request,
}

/// Lets a change be sent again after a failover, and still happen only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId {
    pub origin: NodeId,
    /// Random for each run of the origin's process.
    pub run: u64,
    /// Rises with each change that the run sends to this database. A retry keeps its number.
    pub number: u64,
    /// The origin has had its answer to every change below this number, or has given up on it.
    /// So their receipts can go, and a late copy of one must not be applied.
    pub settled_below: u64,
    /// An earlier copy of the call may still be on its way.
    pub is_retry: bool,
    /// The database's era as the origin knew it when it first sent the change. A retry keeps it.
    pub era: Era,
    /// The latest that the origin had seen while its client still waited. A destructive change
    /// touches nothing that was saved after this.
    pub seen: CommitPoint,
    /// If this sending follows [`Refusal::Overtaken`] directly, the hold that it named.
    pub hold: Option<HoldId>,
}

/// Names one time that an active kept other changes out of a mailbox. It is unique in its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldId(pub u64);

/// How far an active had committed its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitPoint {
    pub epoch: Epoch,
    pub position: Position,
}

/// A database starts a later era whenever it has lost its receipts. It takes no change of another
/// era, since it may have made that change already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);
