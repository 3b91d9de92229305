//! Reads the records of level 1, whose fields have no tags. This layout never changes. A field
//! that a type has gained since gets the value that stands for "not known" here.

use bytes::Bytes;
use candor_replica::NodeId;
use candor_store::{Epoch, PageId};

use super::records::Record;
use super::rows::Reader;
use super::tagged::{Decoded, Raw, Unreadable, Value};
use super::*;
use crate::{Access, Account, AppPassword, Era, FlagEdit, FolderId, ModSeq, Owner, Phase, Scripts};
use crate::{TransferId, Uid, UidSet, UidValidity, UploadId, Uses};

/// Holds the place of a folder's origin, or of its source, if more follows. Neither starts like this.
const ABSENT: &[u8] = &[0, 2];
/// Comes before a listing's access.
const ACCESS_MARK: u8 = 1;
/// From this id on, an account's UIDVALIDITYs were shown with the whole lift of the timeline.
const FIRST_LIFTED_ID: u32 = (3 << 30) + (1 << 28);

impl Reader<'_> {
    /// A field at the end of a record, which takes no bytes if it is absent.
    fn last<T>(&mut self, read: impl FnOnce(&mut Self) -> Decoded<T>) -> Decoded<Option<T>> {
        (!self.0.is_empty()).then(|| read(self)).transpose()
    }

    /// The same, but [`ABSENT`] may stand for it.
    fn held<T>(&mut self, read: impl FnOnce(&mut Self) -> Decoded<T>) -> Decoded<Option<T>> {
        let Some(rest) = self.0.strip_prefix(ABSENT) else {
            return self.last(read);
        };
        self.0 = rest;
        Ok(None)
    }

    fn bytes<T: Value>(&mut self) -> Decoded<T> {
        T::read(Raw::Bytes(self.take()?))
    }

    fn variant<T>(&mut self, all: impl IntoIterator<Item = T>) -> Decoded<T> {
        let index = self.take::<u32>()? as usize;
        all.into_iter().nth(index).ok_or(Unreadable::Malformed)
    }

    fn tally(&mut self) -> Decoded<Tally> {
        let (names, bytes) = self.take()?;
        Ok(Tally { names, bytes })
    }

    fn account(&mut self) -> Decoded<Account> {
        Ok(Account {
            password_hash: self.take()?,
            quota_bytes: self.take()?,
        })
    }

    fn access(&mut self) -> Decoded<Access> {
        Ok(Access {
            is_suspended: self.take()?,
            app_passwords: self.list(|from| {
                Ok(AppPassword {
                    name: from.take()?,
                    digest: from.take()?,
                    created_unix_seconds: from.take()?,
                })
            })?,
            has_active_script: self.take()?,
        })
    }

    fn spent(&mut self) -> Decoded<Spent> {
        Ok(Spent {
            listed: self.list(|from| from.take().map(UidValidity))?,
            is_all: self.take()?,
            is_doubtful: self.take()?,
            samples: Vec::new(),
            lacks_samples: false,
            modseqs: Vec::new(),
            keys: 0,
        })
    }

    fn origin(&mut self) -> Decoded<Origin> {
        Ok(Origin {
            has_own_modseqs: false,
            has_source_modseqs: false,
            validity: UidValidity(self.take()?),
            is_validity_shared: self.take()?,
            transfer: TransferId(self.take()?),
            phase: self.variant([Phase::Discarded, Phase::Filling, Phase::Whole])?,
            uid_next: Uid(self.take()?),
            modseq: ModSeq(self.take()?),
            is_renamed: self.take()?,
            source: self.held(|from| {
                Ok(SourceValidity {
                    validity: UidValidity(from.take()?),
                    is_kept: from.take()?,
                })
            })?,
        })
    }

    fn skips(&mut self) -> Decoded<Skips> {
        Ok(Skips {
            modseqs: self.take()?,
            uids: self.take()?,
            left_at: ModSeq(self.take()?),
        })
    }

    fn plan(&mut self) -> Decoded<Plan> {
        Ok(Plan {
            folder: FolderId(self.take()?),
            uids: self.bytes::<UidSet>()?,
            modseq: ModSeq(self.take()?),
            action: match self.take::<u32>()? {
                0 => Action::Store {
                    edit: Edit {
                        kind: self.variant([FlagEdit::Add, FlagEdit::Remove, FlagEdit::Replace])?,
                        flags: self.flags()?,
                    },
                    unchanged_since: self.take::<Option<_>>()?.map(ModSeq),
                },
                1 => Action::Copy {
                    to: FolderId(self.take()?),
                    modseq: ModSeq(self.take()?),
                    first: Uid(self.take()?),
                    remove: self.take()?,
                },
                2 => Action::Expunge,
                _ => return Err(Unreadable::Malformed),
            },
            needs_survey: self.take()?,
        })
    }
}

macro_rules! layouts {
    ($($type:ty = |$from:ident| $read:expr;)*) => {$(
        impl Record for $type {
            fn read_untagged($from: &mut Reader) -> Decoded<Self> {
                Ok($read)
            }
        }
    )*};
}

// Receipts are not among these. Only the process that sent a change asks for its receipt, and all
// processes stop on the way to level 2.
layouts! {
    Single<u64> = |from| Self(from.take()?);
    Single<Era> = |from| Self(Era(from.take()?));
    Single<FolderId> = |from| Self(FolderId(from.take()?));
    Single<Bytes> = |from| Self(from.bytes()?);
    Single<Vec<String>> = |from| Self(from.take()?);
    Single<Vec<(u32, u32)>> = |from| Self(from.take()?);
    Single<Vec<Run>> = |from| Self(from.list(|from| {
        let (run, settled_below) = from.take()?;
        Ok(Run { run, settled_below })
    })?);
    (Epoch, FolderId) = |from| (Epoch(from.take()?), FolderId(from.take()?));
    Listing = |from| {
        let (account, inbox) = (from.account()?, from.take()?);
        Self {
            account,
            inbox: FolderId(inbox),
            summaries: None,
            legal_hold: None,
            oldest_arrivals: None, first_skips: 0, salts_first_folders: false,
            root: from.take::<Option<_>>()?.map(PageId),
            password_changes: from.take()?,
            suspensions: 0, kicks: 0, outbox_stops: 0, is_suspended_by_domain: false,
            scripts_off: 0, withdrawals: 0, scripts_allowed_in: Epoch(0),
            timeline: Epoch(from.take()?),
            access: from.last(|from| match from.take()? {
                ACCESS_MARK => from.access(),
                _ => Err(Unreadable::Malformed),
            })?.unwrap_or_default(),
            validity_shift: 0,
            keeps_up_with_epochs: false,
            floor: None,
            arrival: Default::default(),
            is_partial: false,
            alias: None,
            default_folders: Vec::new(),
            naming: Default::default(),
            validity_stamp: (inbox >= FIRST_LIFTED_ID).then_some(Epoch(0)),
            namespace: crate::Namespace::PLAIN,
        }
    };
    Highest = |from| {
        let folder = FolderId(from.take()?);
        let forgotten = from.last(|from| from.take().map(FolderId))?;
        // The timeline that buried it.
        from.last(Reader::take::<u32>)?;
        Self { folder, forgotten }
    };
    Former = |from| Self {
        last_validity: None,
        had_aliases: false,
        earlier_lines: Vec::new(),
        is_marked: false,
        line: from.list(|from| {
            let (inbox, created_in, _until): (_, _, u32) = from.take()?;
            Ok(crate::AccountId { inbox: FolderId(inbox), created_in: Epoch(created_in) })
        })?,
        account: from.account()?,
        access: from.access()?,
        spent: from.spent()?,
        keeps_up_with_epochs: false,
    };
    Owner = |from| match from.take::<u32>()? {
        0 => Self::Mailbox { address: from.bytes()?, root: PageId(from.take()?) },
        1 => Self::Directory { from: from.take()?, before: from.take()? },
        2 => Self::Receipts,
        3 => Self::Drafts,
        4 => Self::Graveyard,
        5 => Self::QuarantineList,
        6 => Self::SpaceSummary,
        7 => Self::SpaceBitmap,
        8 => Self::DeletedMail,
        9 => Self::Hidden,
        _ => return Err(Unreadable::Malformed),
    };
    Header = |from| Self {
        messages: from.take()?,
        bytes: from.take()?,
        overhead_bytes: from.take()?,
        hint_bytes: from.take()?,
        folders: from.tally()?,
        subscriptions: from.tally()?,
        last_folder: FolderId(from.take()?),
        last_stored: StoredId(from.take()?),
        has_long_change: from.take()?,
        last_login_day: 0, folder_skips: 0, timeline: Epoch(0), numbering: None,
        folder_limit: None, reserved_folder: None, script_edits: 0,
    };
    Named = |from| Self::new(FolderId(from.take()?), Uses(from.take()?), 0);
    FolderState = |from| Self {
        id: FolderId(from.take()?),
        uid_next: Uid(from.take()?),
        highest_modseq: ModSeq(from.take()?),
        messages: from.take()?,
        unseen: from.take()?,
        deleted: from.take()?,
        bytes: from.take()?,
        overhead_bytes: from.take()?,
        listed_keyword_bytes: from.take()?,
        last_expunge: ModSeq(from.take()?),
        forgotten_expunge: ModSeq(from.take()?),
        expunged_runs: from.take()?,
        first_recent: Uid(from.take()?),
        recent: from.take()?,
        origin: from.held(Reader::origin)?,
        skips: from.last(Reader::skips)?.unwrap_or_default(),
        raised_validity: from.last(|from| from.take().map(UidValidity))?,
        has_runs: false,
        converted_chunks: 0,
        timeline_start: None,
    };
    StoredMessage = |from| Self {
        references: from.take()?,
        prefix: from.bytes()?,
        uploaded: from.uploaded()?,
        blocks: from.blocks()?,
        tail: None,
        cooling: None,
    };
    Scripts = |from| Self { names: from.take()?, active: from.take()? };
    Note = |from| Self { until_unix_seconds: from.take()?, cause: from.take()?, is_repeated: false };
    Past = |from| Self {
        trusted_transfer: None,
        is_cut_over: from.take()?,
        spent: from.spent()?,
        timeline: from.take::<Option<_>>()?.map(Epoch),
        has_parted: from.take()?,
        restorer: from.take::<Option<_>>()?.map(TransferId),
        vacated: {
            let keyed = from.take()?;
            // Of each name without a key: its hash, that of its new name, and its highest value.
            let departures: Vec<(u32, Option<u32>, u32)> = from.take()?;
            let highest = departures.into_iter().map(|it| it.2).max();
            Vacated { keyed, floor: highest.max(from.take()?) }
        },
    };
    Left = |from| Self {
        highest: from.take()?,
        last: from.last(|from| Ok((FolderId(from.take()?), UidValidity(from.take()?))))?,
    };
    Intent = |from| {
        let (origin, run, number) = from.take()?;
        // The rest of the call's id: its floor, whether it is a retry, its era, what it saw, its hold.
        from.take::<(u64, bool, u64, (u32, u64), Option<u64>)>()?;
        let task = match from.take::<u32>()? {
            0 => Task::Messages(from.plan()?),
            1 => Task::EmptyInbox(from.plan()?),
            2 => Task::Rename(Renaming { from: from.take()?, to: from.take()? }),
            3 => Task::Remove(FolderId(from.take()?)),
            4 => Task::Append(Batch {
                folder: FolderId(from.take()?),
                modseq: ModSeq(from.take()?),
                first: Uid(from.take()?),
                spool: UploadId(from.take()?),
                messages: from.list(Reader::batch_message)?,
            }),
            _ => return Err(Unreadable::Malformed),
        };
        Self { receipt: ReceiptId { origin: NodeId(origin), run, number }, task }
    };
    Advance = |from| Self {
        kept_from: None,
        saved_unix_seconds: 0,
        is_applying: from.take()?,
        next: Uid(from.take()?),
        surveyed: Charge { mail_bytes: from.take()?, overhead_bytes: from.take()? },
        disk_bytes: from.take()?,
        conflicts: from.bytes()?,
        has_changed: false,
    };
}
