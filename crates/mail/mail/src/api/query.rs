//! What can be asked of a database without changing it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::*;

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
    /// `Accounts`: the next few of the database, and its aliases, in order. None means the end.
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
    /// Of cold mail a database answers `Cold`, and the asker's node makes that `Content`.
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
    /// `Recipient`, `NamedRecipient` or `Alias`. Of an account with no quota and no
    /// active script, it reads nothing of the mailbox.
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
    /// `LastLogin`.
    LastLogin,
    /// `Seen`: whether a [`Change::NoteSeen`] still holds at that time.
    Seen { id: SendingId, unix_seconds: u64 },
    /// `Uidls`. An empty part is the end.
    Uidls { part: u32 },
    /// `Names`: only those that are subscribed. Or else `ManyNames`.
    Subscribed,
    /// `SaveDates`, of the first of `uids` that exist.
    SaveDates { folder: FolderId, uids: UidSet },
    /// `Retention`.
    Retention(RetentionQuery),
    /// `Profile` or `Alias`. With an id, only the `Profile` of the account to which an alias with
    /// that id leads. It reads nothing of the mailbox.
    Profile(Option<AccountId>),
    /// `NamedRecipient`, of the account to which an alias with that id leads.
    RecipientOfAlias(AccountId),
    /// `EmailIds`, of the first of `uids` that exist.
    EmailIds { folder: FolderId, uids: UidSet },
    /// `UidHistory`, even of a closed folder.
    UidHistory { folder: FolderId },
    /// `ShownValidities`. The address need have no account.
    ShownValidities,
    /// `ValiditySurvey`, of the next accounts.
    ValiditySurvey { after: Option<Address> },
    /// `MissingCommits`: those of them that the database's log has given up.
    MissingCommits(Vec<CommitPoint>),
    /// `FoldersWithSalts`. Otherwise like `Folders`.
    FoldersWithSalts { names: Vec<String> },
    /// `OpenedWithSalt`. Otherwise like `Open`, or like `Select` if it claims.
    OpenWithSalt { name: String, claims_recent: bool },
    /// `Done`, or the refusal `NoSuchFolder`. It does not wait for a long change that holds the folder.
    HasFolder { name: String },
    /// `IdsGiven`.
    IdsGiven,
    /// `StoredIds`, of the first of `uids` that exist.
    StoredIds { folder: FolderId, uids: UidSet },
    /// `Sizes`, of the first of `uids` that exist.
    Sizes { folder: FolderId, uids: UidSet },
    /// `PastEvents`: those of them that have happened. At most [`super::MAX_PAST_EVENTS`].
    PastEvents(Vec<super::PastEvent>),
    /// `Fits`: whether a new message of that size fits the quota.
    Fits { bytes: u64 },
    /// `Timeline`, with that piece of the undone orders. From level 6 on.
    Timeline { piece: Option<u32> },
    /// `Names`: at least those that start with this text. Or else `ManyNames`.
    /// From [`super::NAMES_STARTING_LEVEL`] on.
    NamesStarting {
        start: String,
        with_subscriptions: bool,
    },
    /// `Cold`. From level 7 on.
    Cold(ColdQuery),
    /// `Scanned`. From level 7 on.
    Scan(Box<Scan>),
    /// `RunningScript`. From [`super::INCIDENTS_LEVEL`] on.
    RunningScript,
    /// `ScriptEdits`. From [`super::SCRIPT_EDITS_LEVEL`] on.
    ScriptEdits,
    /// `Withdrawal`. From level 7 on.
    Withdrawal(Box<WithdrawalQuery>),
    /// `Quota`, with nothing used: the one that this deleted account had last, which a revival gives it.
    /// The refusal is `NoSuchAccount` if the address has forgotten it. From level 7 on.
    LastQuota(super::Incarnation),
    /// `Done`, or the refusal `AccountsInDoubt` while all mail and logins wait. From level 7 on.
    AccountsOpen,
    /// `Restraint`. From level 7 on.
    Restraint,
}
