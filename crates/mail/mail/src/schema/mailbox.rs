//! The records of an account's own tree. `keys` says where each lies.

use bytes::Bytes;
use candor_store::Epoch;

use super::tagged::{fields, record, variants};
use super::tails::Tail;
use crate::{Block, Flags, FolderId, InternalDate, ModSeq, Phase, Scripts, TransferId};
use crate::{ColdObject, IdsGiven, Uid, UidValidity, UploadId, Uses};

/// Never used twice within an account.
#[derive(Clone, Copy)]
pub(crate) struct StoredId(pub u64);

/// A message in a folder. It is all that a listing needs. `rows` has its layout.
/// Its stored MODSEQ and flags may be out of date, so read it with `folder::rows`.
#[derive(Clone)]
pub(crate) struct Entry {
    pub modseq: ModSeq,
    pub flags: Flags,
    pub date: InternalDate,
    pub bytes: u64,
    pub structure_bytes: u32,
    pub stored: StoredId,
    /// When it came into this folder. Zero if that was below level 3.
    pub saved_unix_seconds: u64,
    /// Level 4. Tells the message from one that had its stored id in commits that were forgotten.
    /// It is the count of skips when it was stored, and so most often zero. Copies keep it.
    pub id_salt: u64,
}

record! {
    #[derive(Clone, Copy)]
    struct Header {
        1 => messages: u64,
        /// Each copy of a message counts in full, as its owner sees it.
        2 => bytes: u64,
        /// These two are sums over the folders. See `limits`.
        3 => overhead_bytes: u64,
        4 => hint_bytes: u64,
        5 => folders: Tally,
        6 => subscriptions: Tally,
        7 => last_folder: FolderId,
        8 => last_stored: StoredId,
        9 => has_long_change: bool,
        /// In days since 1970.
        15 => last_login_day: u32,
        /// Level 4. The count of skips that `last_folder` has heeded.
        42 => folder_skips: u64,
        /// Level 5. The account's timeline, at its last change.
        53 => timeline: Epoch,
        /// Level 5. Absent until it changes after a forcing, a restore or a skip.
        71 => numbering: Option<Numbering>,
        /// Level 6. How far `last_folder` may go. See `reservation`.
        80 => folder_limit: Option<FolderId>,
        /// Level 6. A skip starts from here, if this is beyond `last_folder`.
        81 => reserved_folder: Option<FolderId>,
        /// Level 7. It counts the edits of its scripts, even those that change nothing.
        90 => script_edits: u32,
    }

    /// Under what an account gives out the ids of folders and stored messages. Under any other
    /// timeline or count of skips, the same ids may have gone to other ones.
    #[derive(Clone, Copy, Debug, PartialEq)]
    struct Numbering {
        1 => timeline: Epoch,
        2 => skips: u64,
        /// A batch has stored messages since, and its steps know neither.
        3 => is_unsure: bool,
        /// How far it had got under the ones before.
        4 => earlier: Option<IdsGiven>,
    }

    /// The size of a list of names.
    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    struct Tally {
        1 => names: u64,
        2 => bytes: u64,
    }

    /// What a folder's name stands for.
    #[derive(Clone, Copy)]
    struct Named {
        1 => id: FolderId,
        /// Those that it was created with, or was given since.
        2 => uses: Uses,
        /// It was told to have none, so its name gives it none. From level 5 on.
        3 => has_no_use: bool,
        /// Level 5. The count of skips when it was made, which goes into its MAILBOXID.
        4 => id_salt: u64,
    }

    #[derive(Clone, Copy, Debug, PartialEq)]
    struct FolderState {
        1 => id: FolderId,
        2 => uid_next: Uid,
        3 => highest_modseq: ModSeq,
        4 => messages: u64,
        5 => unseen: u64,
        6 => deleted: u64,
        7 => bytes: u64,
        8 => overhead_bytes: u64,
        9 => listed_keyword_bytes: u64,
        10 => last_expunge: ModSeq,
        /// Expunges up to this one may be missing from the record.
        11 => forgotten_expunge: ModSeq,
        12 => expunged_runs: u64,
        13 => first_recent: Uid,
        /// The messages from `first_recent` on.
        14 => recent: u64,
        15 => origin: Option<Origin>,
        16 => skips: Skips,
        /// What it got in place of its id, so as to be above the earlier folders of its name.
        17 => raised_validity: Option<UidValidity>,
        /// Level 3. Its flags and MODSEQs are in runs, and not in its entries and their index.
        18 => has_runs: bool,
        /// Level 3. While it is converted, so many chunks have runs as well.
        19 => converted_chunks: u32,
        /// Level 5. Absent until it changes after a forcing or a restore.
        24 => timeline_start: Option<TimelineStart>,
    }

    /// A folder's first change in a timeline.
    #[derive(Clone, Copy, Debug, PartialEq)]
    struct TimelineStart {
        1 => timeline: Epoch,
        /// That of the change before, and the UIDNEXT that it left.
        2 => earlier: Epoch,
        3 => uid_next: Uid,
        /// Likewise. It is zero if it was not noted.
        4 => highest_modseq: ModSeq,
    }

    /// How much of the count of skips a folder has heeded.
    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    struct Skips {
        1 => modseqs: u64,
        2 => uids: u64,
        /// The highest MODSEQ before the last skip, or zero.
        3 => left_at: ModSeq,
    }

    /// What a folder remembers of the transfer that filled it.
    #[derive(Clone, Copy, Debug, PartialEq)]
    struct Origin {
        /// As `validity::original` gives it.
        1 => validity: UidValidity,
        2 => is_validity_shared: bool,
        /// The only one whose steps are taken.
        3 => transfer: TransferId,
        4 => phase: Phase,
        /// These two are what sessions last saw. A transfer adds and changes only above them.
        5 => uid_next: Uid,
        6 => modseq: ModSeq,
        7 => is_renamed: bool,
        /// Absent if a build wrote this that did not keep it.
        8 => source: Option<SourceValidity>,
        /// As the last transfer that finished it said.
        9 => has_own_modseqs: bool,
        /// Level 6. Up to `modseq`, every MODSEQ that sessions have seen is the source's own.
        10 => has_source_modseqs: bool,
    }

    #[derive(Clone, Copy, Debug, PartialEq)]
    struct SourceValidity {
        1 => validity: UidValidity,
        /// Otherwise it was spent, and the folder got another.
        2 => is_kept: bool,
    }

    struct StoredMessage {
        1 => references: u64,
        2 => prefix: Bytes,
        3 => uploaded: Option<(UploadId, u64)>,
        4 => blocks: Vec<Block>,
        /// Level 4. Present once it lies in shared pages.
        5 => tail: Option<Tail>,
        /// Level 7. Present once it has an object.
        6 => cooling: Option<Cooling>,
    }

    /// The object has all the packed bytes after the hot start.
    #[derive(Clone, Copy)]
    struct Cooling {
        1 => object: ColdObject,
        2 => uploaded_unix_seconds: u64,
        /// The length of the hot start, without the prefix.
        3 => hot_bytes: u64,
        4 => hot_packed_bytes: u64,
        /// The pages are freed. The hot start is then the message's tail, and it has no other piece.
        5 => is_cold: bool,
    }

    /// What has become of a redirect or a vacation response.
    struct Note {
        1 => until_unix_seconds: u64,
        /// Absent once it has been sent.
        2 => cause: Option<[u8; 16]>,
        /// Begun more than once, so that no one try can say that it was not sent.
        3 => is_repeated: bool,
    }

    /// What an account remembers of transfers, beyond the life of any folder.
    #[derive(Default)]
    struct Past {
        /// The source may have been cleared since.
        1 => is_cut_over: bool,
        2 => spent: Spent,
        /// That of the first transfer.
        3 => timeline: Option<Epoch>,
        /// A folder that a transfer filled has given up its name.
        4 => has_parted: bool,
        /// The only restore whose messages are taken.
        5 => restorer: Option<TransferId>,
        6 => vacated: Vacated,
        /// Level 5. The transfer that need not prove its source to be an earlier one.
        7 => trusted_transfer: Option<TransferId>,
    }

    /// UIDVALIDITYs that no transfer may bring back. From level 6 on, the lists hold only what has no key.
    #[derive(Default)]
    struct Spent {
        1 => listed: Vec<UidValidity>,
        2 => is_all: bool,
        /// An account's history may have been given up, or never recorded, and its UIDs with it.
        3 => is_doubtful: bool,
        /// Level 5. These are spent only for another source. Oldest first.
        4 => samples: Vec<SourceSample>,
        /// Level 5. There was no room for some.
        5 => lacks_samples: bool,
        /// Level 6. Stored only while an address moves, and otherwise on their way into keys.
        6 => modseqs: Vec<FolderModSeqs>,
        /// Level 6. How many keys it has in `transfer::validity_keys`.
        7 => keys: u32,
    }

    /// Level 6. What was shown under one UIDVALIDITY and one name of a folder.
    #[derive(Default)]
    struct ShownFolder {
        /// Oldest first. Their UIDVALIDITY and name are in the key, and so are zero here.
        1 => samples: Vec<SourceSample>,
        2 => modseqs: ShownModSeqs,
    }

    #[derive(Clone, Copy, Default, PartialEq)]
    struct ShownModSeqs {
        1 => highest: ModSeq,
        /// Candor may have given some of them, so the source's do not name the same states.
        2 => may_be_own: bool,
    }

    #[derive(Clone, Copy)]
    struct FolderModSeqs {
        1 => validity: UidValidity,
        /// A hash of the folder's name.
        2 => name: u32,
        3 => shown: ShownModSeqs,
    }

    /// What a source's UIDVALIDITY stood for, in a folder that transfers have filled.
    #[derive(Clone, Copy, PartialEq)]
    struct SourceSample {
        1 => validity: UidValidity,
        /// The UIDs of the first and the last message, each with a hash of its start, date and size.
        2 => first: (Uid, u32),
        3 => last: (Uid, u32),
        /// A hash of the folder's name.
        4 => name: u32,
    }

    /// The names that folders have given up.
    #[derive(Default)]
    struct Vacated {
        /// How many have a key.
        1 => keyed: u32,
        /// The highest UIDVALIDITY that any other may have had.
        3 => floor: Option<u32>,
    }

    /// What the key of a name that was given up holds.
    struct Left {
        1 => highest: u32,
        /// The folder that left last, if a transfer filled it or it has no rank. `highest` does not say which it was.
        2 => last: Option<(FolderId, UidValidity)>,
    }
}

impl super::records::Record for ShownFolder {}

impl StoredMessage {
    /// Present once its pages are freed.
    pub fn cold(&self) -> Option<Cooling> {
        self.cooling.filter(|it| it.is_cold)
    }
}

fields!(ColdObject { 1 => cluster, 2 => name, 3 => key, 4 => bytes });
variants!(Phase { 1 => Discarded, 2 => Filling, 3 => Whole });
fields!(IdsGiven { 1 => timeline, 2 => skips, 3 => last_folder, 4 => last_stored });
fields!(Scripts { 1 => names, 2 => active });
