//! The records of a long change: what it is to do, and how far it has got.

use super::ReceiptId;
use super::records::Record;
use super::tagged::{record, variants};
use crate::{BatchMessage, FlagEdit, Flags, FolderId, ModSeq, Uid, UidSet, UploadId};

pub(crate) enum Task {
    Messages(Plan),
    /// What renaming INBOX comes to.
    EmptyInbox(Plan),
    Rename(Renaming),
    Remove(FolderId),
    Append(Batch),
}

variants!(Task {
    1 => Messages(1 => plan),
    2 => EmptyInbox(1 => plan),
    3 => Rename(1 => renaming),
    4 => Remove(1 => folder),
    5 => Append(1 => batch),
});

pub(crate) enum Action {
    Store {
        edit: Edit,
        unchanged_since: Option<ModSeq>,
    },
    Copy {
        to: FolderId,
        modseq: ModSeq,
        first: Uid,
        remove: bool,
    },
    Expunge,
}

variants!(Action {
    1 => Store { 1 => edit, 2 => unchanged_since },
    2 => Copy { 1 => to, 2 => modseq, 3 => first, 4 => remove },
    3 => Expunge,
});

variants!(FlagEdit { 1 => Add, 2 => Remove, 3 => Replace });

record! {
    struct Intent {
        1 => receipt: ReceiptId,
        2 => task: Task,
    }

    struct Plan {
        1 => folder: FolderId,
        /// They all exist.
        2 => uids: UidSet,
        /// What the folder's MODSEQ becomes, if it changes.
        3 => modseq: ModSeq,
        4 => action: Action,
        5 => needs_survey: bool,
    }

    struct Edit {
        1 => kind: FlagEdit,
        2 => flags: Flags,
    }

    /// Neither name lies under the other, so what is left to do is what is left under `from`.
    struct Renaming {
        1 => from: String,
        2 => to: String,
    }

    struct Batch {
        1 => folder: FolderId,
        2 => modseq: ModSeq,
        /// The folder is held meanwhile, so its UIDs from here on tell how far the batch has got.
        3 => first: Uid,
        4 => spool: UploadId,
        5 => messages: Vec<BatchMessage>,
    }

    /// How far a plan has got.
    #[derive(Default)]
    struct Advance {
        1 => is_applying: bool,
        2 => next: Uid,
        3 => surveyed: Charge,
        /// What the change adds to the disk at most.
        4 => disk_bytes: u64,
        5 => conflicts: UidSet,
        /// Level 3. A STORE has changed some message. The folder's MODSEQ can't tell once mail has come.
        6 => has_changed: bool,
        /// For the entries that it adds.
        20 => saved_unix_seconds: u64,
        /// Level 4. Under a legal hold, the name of the folder whose entries it removes.
        21 => kept_from: Option<String>,
    }

    /// Level 3. Without this record, a long change holds its whole mailbox.
    #[derive(Clone, Copy, Default)]
    struct Holding {
        1 => source: Option<HeldFolder>,
        2 => target: Option<HeldFolder>,
        /// The change's further steps will add no more than this, unless it can still be refused.
        3 => charge: Charge,
        /// Level 5. The same two, of a batch that goes on beside it.
        4 => second_target: Option<HeldFolder>,
        5 => second_charge: Charge,
    }

    #[derive(Clone, Copy)]
    struct HeldFolder {
        1 => id: FolderId,
        /// The change's own.
        2 => modseq: ModSeq,
        /// The change gives out UIDs only below this.
        3 => uid_next: Uid,
        /// How many messages it adds.
        4 => arrivals: u64,
    }

    /// What messages add to an account.
    #[derive(Clone, Copy, Default)]
    struct Charge {
        1 => mail_bytes: u64,
        2 => overhead_bytes: u64,
    }
}

impl Record for Holding {}
