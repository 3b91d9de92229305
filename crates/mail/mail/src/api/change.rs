//! What can be changed in a database.

use std::time::Duration;

use bytes::Bytes;
use candor_store::{Epoch, PageId};
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// `Created`, with the number that did not exist. The others are left as they are.
    /// At most [`MAX_NEW_ACCOUNTS`], all of this database.
    CreateAccounts(Vec<(Address, Account)>),
    /// `Done`. The operator's word that the database lacks no account, in this timeline.
    ConfirmAccounts,
    /// `Done`. Begins a new [`Incarnation`], and revokes the app passwords.
    SetPassword {
        hash: String,
    },
    /// `Done`. Another hash of the same password. Does nothing unless `from` is still the hash.
    Rehash {
        from: String,
        to: String,
    },
    /// `Done`.
    EditAccess(AccessEdit),
    /// `Done`.
    SetQuota {
        bytes: Option<u64>,
    },
    /// `Done`. Its mail goes too.
    DeleteAccount,
    /// `FolderCreated`. Missing parents are created too.
    CreateFolder {
        name: String,
        uses: Uses,
    },
    /// `FolderDeleted`. Its mail goes too, but the folders under it stay.
    DeleteFolder {
        name: String,
    },
    /// `Done`. The folders under it go along, and missing parents are created. INBOX and its
    /// children stay: only its messages go, to a new folder.
    RenameFolder {
        from: String,
        to: String,
    },
    /// `Done`. No folder need have the name.
    Subscribe {
        name: String,
    },
    /// `Done`, even if it was not subscribed.
    Unsubscribe {
        name: String,
    },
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
    RenewUpload {
        upload: UploadId,
    },
    /// `Done`.
    AbandonUpload {
        upload: UploadId,
    },
    /// `Appended`.
    Append {
        folder: String,
        message: NewMessage,
    },
    /// `Appended`, for the first message. The others have the UIDs that follow.
    AppendBatch {
        folder: String,
        batch: NewBatch,
    },
    /// `Stored`. UIDs that do not exist are passed over. With `unchanged_since` they are conflicts, if
    /// they are below the `uid_next` of the request's watch.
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
    /// `Expunged`. Removes the messages that are flagged deleted, or only
    /// those of them in `uids`.
    Expunge {
        folder: FolderId,
        uids: Option<UidSet>,
    },
    /// `Done`. Replaces the folder's special uses.
    SetUses {
        name: String,
        uses: Uses,
    },
    /// Each step names its answer.
    Transfer {
        transfer: TransferId,
        step: Step,
    },
    /// `Filed`. The message goes to all the folders, each named once, and
    /// to the outbox, or nowhere.
    File {
        filings: Vec<Filing>,
        redirects: Vec<Redirect>,
        message: NewMessage,
    },
    /// `Script`, with no bytes.
    EditScripts(ScriptEdit),
    /// Each step names its answer.
    NoteSending {
        id: SendingId,
        step: SendingStep,
    },
    /// `Revival`. Makes a deleted account again, empty, with the access that it had last.
    ReviveAccount {
        /// From [`Query::FirstIncarnation`].
        was: Incarnation,
        /// What it gets, suspended, if that is not known.
        locked: Account,
    },
    /// Answered like `Expunge`, even if the message is gone. Expunges it from a quarantined mailbox,
    /// unless it needs no lost page. It is the operator's word that no source will return.
    GiveUp {
        folder: String,
        uid: Uid,
    },
    /// `Done`. The same for all the accounts that a lost page of the directory lists, as a report
    /// names it. Refused unless the page is still damaged.
    GiveUpAccounts {
        page: PageId,
        from: String,
    },
    /// `Done`. The same for a message in the outbox.
    GiveUpRedirect {
        id: SendingId,
    },
    /// `Done`.
    EditOutbox {
        id: SendingId,
        step: OutboxStep,
    },
    /// `Done`. The same for a hidden message.
    GiveUpHidden(HiddenId),
    /// `Done`. If that changes it, a new [`Incarnation`] begins.
    SetNamespace(Namespace),
    /// `Done`. Raises the database's format level, unless it is that high already.
    RaiseLevel {
        to: u64,
    },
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
    /// `Done`. A later day that is saved already stays.
    NoteLogin {
        unix_day: u32,
    },
    /// `Done`. For Sieve's `duplicate`.
    NoteSeen {
        id: SendingId,
        unix_seconds: u64,
        kept_seconds: u64,
    },
    /// `Done`. A part of the names that a former POP3 server gave to messages. They are only bytes
    /// here, at most [`MAX_UIDL_PART_BYTES`].
    KeepUidls {
        part: u32,
        uidls: Bytes,
    },
    /// `Appended`, with the first of adjacent UIDs. Like so many `Append` in turn, but in one
    /// transaction, or else `OverLimit`.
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
    /// Each names its answer.
    Retention(RetentionChange),
    EditNames(NameEdit),
    /// Like `CreateAccounts`. Each gets these folders.
    CreateAccountsWith(Vec<(Address, Account)>, Vec<DefaultFolder>),
    /// `Expunged`. Removes those of the messages that exist, whatever their flags.
    Remove {
        folder: FolderId,
        uids: UidSet,
    },
    /// Like `Copy`, but refused with `NoSuchMessage` unless all of them exist.
    CopyAll {
        folder: FolderId,
        uids: UidSet,
        to: String,
        remove: bool,
    },
    /// Like `Expunge`. But if one of the messages may have come or changed after `known`, it removes
    /// none and answers `Done`.
    ExpungeKnown {
        folder: FolderId,
        uids: Option<UidSet>,
        known: ModSeq,
    },
    /// Like `ReviveAccount`. An account that it makes has this name and namespace from the start.
    ReviveAs {
        was: Incarnation,
        locked: Account,
        name: Option<Address>,
        namespace: Namespace,
    },
    /// Like `Store`, or with several changes like `StoreEach`. But if it may change a message that has come
    /// or changed after `known`, it changes none and answers `Done`.
    StoreKnown {
        folder: FolderId,
        changes: Vec<FlagChange>,
        known: ModSeq,
    },
    /// `Deliver` as release 0.5.0 has it. It exists only on a link to such a node.
    DeliverAtLevelSix(Box<Delivery<()>>),
    /// For the database, if it is still in that timeline. From level 6 on.
    Timeline(candor_store::Epoch, super::TimelineStep),
    /// `Done`. From level 7 on.
    Cold(Box<ColdChange>),
    /// Each names its answer. From level 7 on.
    Withdrawal(Box<WithdrawalChange>),
    /// Like `EditScripts`, but `Unavailable` unless [`Query::ScriptEdits`] would give `known`. From level 7 on.
    EditKnownScripts {
        edit: ScriptEdit,
        known: u32,
    },
    /// Like `Append` to INBOX, for a sender that has not looked the address up. Refused with `NoSuchAccount`
    /// unless it is that of an account with no active script and no other name. From level 7 on.
    AppendIfPlain {
        message: NewMessage,
    },
    /// `Delivered`.
    Deliver(Box<Delivery>),
    /// `Done`. From level 7 on.
    OperatorsWord(super::Word),
}

pub const MAX_UIDL_PART_BYTES: usize = 128 << 10;
pub const MAX_FLAG_CHANGES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlagChange {
    pub uids: UidSet,
    pub edit: FlagEdit,
    pub flags: Flags,
}

impl Change {
    /// `None` unless it creates accounts.
    pub fn new_accounts(&self) -> Option<&[(Address, Account)]> {
        match self {
            Self::CreateAccounts(new) | Self::CreateAccountsWith(new, _) => Some(new),
            _ => None,
        }
    }

    /// Whether it can remove or overwrite what another change has saved.
    pub fn is_destructive(&self) -> bool {
        match self {
            Self::SetPassword { .. }
            | Self::EditAccess(_)
            | Self::SetQuota { .. }
            | Self::DeleteAccount
            | Self::DeleteFolder { .. }
            | Self::Remove { .. }
            | Self::ExpungeKnown { .. }
            | Self::RenameFolder { .. }
            | Self::Subscribe { .. }
            | Self::Unsubscribe { .. }
            | Self::Store { .. }
            | Self::StoreEach { .. }
            | Self::StoreKnown { .. }
            | Self::SetUses { .. }
            | Self::EditScripts(_)
            | Self::EditKnownScripts { .. }
            | Self::KeepUidls { .. }
            | Self::GiveUp { .. }
            | Self::GiveUpHidden(_)
            | Self::SetNamespace(_)
            | Self::EditNames(NameEdit::SwapAlias { .. } | NameEdit::SetName { .. })
            | Self::EditNames(NameEdit::SetNameWithQuota { .. })
            | Self::Expunge { .. } => true,
            // The other steps touch only a closed folder, in which nobody else can save anything.
            Self::Transfer { step, .. } => {
                matches!(step, Step::Begin { .. } | Step::Discard { .. })
            }
            Self::Copy { remove, .. }
            | Self::CopyAll { remove, .. }
            | Self::CopyEach { remove, .. } => *remove,
            Self::Retention(change) => change.is_destructive(),
            Self::NoteSending { step, .. } => matches!(step, SendingStep::Withdraw),
            // A rehash names the hash that it replaces, and a claimed upload can't be abandoned.
            // Nothing is saved under a lost page. A redirect's id names its message.
            // A withdrawal destroys nothing, and is kept in order by `WithdrawalChange::Fence`.
            Self::Rehash { .. }
            | Self::AbandonUpload { .. }
            | Self::CreateAccounts(_)
            | Self::CreateAccountsWith(..)
            | Self::Handover(..)
            | Self::EditNames(NameEdit::ExpectAliases)
            | Self::EditNames(NameEdit::Retire { .. } | NameEdit::Renumber { .. })
            | Self::EditNames(NameEdit::RaiseAbove { .. })
            | Self::ConfirmAccounts
            | Self::OperatorsWord(_)
            | Self::Timeline(..)
            | Self::Cold(_)
            | Self::Withdrawal(_)
            | Self::RaiseLevel { .. }
            | Self::GiveUpAccounts { .. }
            | Self::GiveUpRedirect { .. }
            | Self::EditOutbox { .. }
            | Self::ReviveAccount { .. }
            | Self::ReviveAs { .. }
            | Self::CreateFolder { .. }
            | Self::Upload { .. }
            | Self::RenewUpload { .. }
            | Self::Append { .. }
            | Self::AppendIfPlain { .. }
            | Self::AppendEach { .. }
            | Self::File { .. }
            | Self::Deliver(_)
            | Self::DeliverAtLevelSix(_)
            | Self::NoteStandIn { .. }
            | Self::NoteLogin { .. }
            | Self::NoteSeen { .. }
            | Self::SaveSummary { .. }
            | Self::AppendBatch { .. } => false,
        }
    }

    /// Whether it decides who may log in, or a legal hold. Nothing that the account does or suffers
    /// may hold that up: not its share, a long change or a quarantine.
    pub fn controls_access(&self) -> bool {
        matches!(
            self,
            Self::SetPassword { .. } | Self::EditAccess(_) | Self::DeleteAccount
        ) || self.sets_legal_hold()
    }

    /// Raising UIDVALIDITYs touches no message. It is refused like any other if it needs the lost page.
    pub(crate) fn passes_quarantine(&self) -> bool {
        self.controls_access() || matches!(self, Self::EditNames(NameEdit::RaiseAbove { .. }))
    }

    pub(crate) fn sets_legal_hold(&self) -> bool {
        matches!(self, Self::Retention(change) if change.sets_hold())
    }

    /// Whether it is a way out of quarantine.
    pub fn gives_up_message(&self) -> bool {
        matches!(
            self,
            Self::GiveUp { .. } | Self::GiveUpRedirect { .. } | Self::GiveUpHidden(_)
        )
    }

    /// Whether it has a message from outside, whose sender may keep no copy once it is confirmed.
    pub(crate) fn brings_mail(&self) -> bool {
        matches!(
            self,
            Self::Upload { .. }
                | Self::Append { .. }
                | Self::AppendBatch { .. }
                | Self::AppendEach { .. }
                | Self::AppendIfPlain { .. }
                | Self::File { .. }
                | Self::Deliver(_)
                | Self::Transfer {
                    step: Step::Add { .. }
                        | Step::Hide { .. }
                        | Step::PutBack { .. }
                        | Step::PutBackAndNote { .. }
                        | Step::KeepAgain { .. },
                    ..
                }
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
