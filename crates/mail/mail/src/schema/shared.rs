//! The records of the directory, the graveyard and the ledger, which all accounts share.

use candor_store::{Epoch, PageId};

use super::Spent;
use super::records::{MAX_INLINE_BYTES, Record, Stored};
use super::tagged::{fields, record, variants};
use crate::{Access, Account, Address, AppPassword, FolderId, Namespace, Owner};
use crate::{AccountId, Alias, DefaultFolder, Naming, UidValidity};

record! {
    /// An account or an alias, in the directory.
    struct Listing {
        1 => account: Account,
        /// Fixed at creation, so that an account shows the same INBOX before and after it has a tree.
        2 => inbox: FolderId,
        3 => root: Option<PageId>,
        4 => password_changes: u32,
        /// Level 6. So many of the last that `password_changes` counts were suspensions or kicks.
        60 => suspensions: u32,
        /// Level 7. So many of the last were kicks.
        66 => kicks: u32,
        /// Level 7. How often its outbox has been stopped. See `outbox::stopping`.
        67 => outbox_stops: u32,
        /// Level 7. How often an operator has switched its script off. Only a restore reads this and the next.
        88 => scripts_off: u32,
        /// Level 7. A digest of its withdrawals so far.
        89 => withdrawals: u32,
        /// Level 7. Only a token for its domain has suspended it, so such a token may resume it.
        87 => is_suspended_by_domain: bool,
        /// The one in which the account was created.
        5 => timeline: Epoch,
        6 => access: Access,
        /// The timeline in which its UIDVALIDITYs are not lifted. See `validity`.
        7 => validity_stamp: Option<Epoch>,
        /// What is added to them there. It and the next two are of level 3.
        30 => validity_shift: u32,
        31 => arrival: super::Arrival,
        /// A mover has copied only some of its tree. Nothing else of this listing counts.
        32 => is_partial: bool,
        /// Level 3. Its address has had an account of level 1. See `validity`.
        33 => keeps_up_with_epochs: bool,
        /// Level 4. Then the address has no account, and nothing else of this listing counts.
        50 => alias: Option<Alias>,
        /// Level 4.
        51 => naming: Naming,
        /// Level 4. Only until it has a tree. Their ids follow that of INBOX.
        52 => default_folders: Vec<DefaultFolder>,
        10 => namespace: Namespace,
        /// The root of its second tree, from level 3 on. See `summaries`.
        20 => summaries: Option<PageId>,
        /// These two are of level 4. See `retention`.
        40 => legal_hold: Option<super::LegalHold>,
        41 => oldest_arrivals: Option<super::OldestArrivals>,
        /// Level 4. The count of skips when it was created.
        42 => first_skips: u64,
        /// Level 5. That count is the salt of its first folders.
        11 => salts_first_folders: bool,
        /// Level 6. See `folder::floor`.
        12 => floor: Option<Floor>,
        /// Level 7. The account's own timeline in which its scripts may drop and send mail. See `restraint`.
        13 => scripts_allowed_in: Epoch,
    }

    /// A timeline's floor of UIDVALIDITYs, as one account sees it.
    #[derive(Clone, Copy, Debug, PartialEq)]
    struct Floor {
        1 => highest: UidValidity,
        /// What that timeline adds to the account's stored values.
        2 => shift: u32,
    }

    /// Level 6. See `account::timeline`.
    #[derive(Clone, Copy)]
    struct TimelineRecord {
        1 => timeline: Epoch,
        2 => floor: Option<UidValidity>,
        3 => order_bytes: Option<u64>,
    }

    /// Level 3. How far the conversion of the mailboxes has got.
    #[derive(Default)]
    struct Conversion {
        /// The last account that it has passed.
        1 => after: Option<Address>,
        /// The account that it has begun, with the next folder.
        2 => within: Option<(Address, FolderId)>,
        3 => has_skipped: bool,
    }

    /// Of all deleted accounts.
    struct Highest {
        /// With any later timeline's lift, it is no lower than their ids and UIDVALIDITYs.
        1 => folder: FolderId,
        /// Absent if an earlier release wrote this, which remembered nothing else of an account.
        2 => forgotten: Option<FolderId>,
    }

    /// What an address remembers of the account that was last deleted there.
    struct Former {
        /// That account, and those that restores made of it. They had one owner.
        1 => line: Vec<AccountId>,
        2 => account: Account,
        3 => access: Access,
        /// By any account of this address.
        4 => spent: Spent,
        /// Level 3. The next account inherits it.
        33 => keeps_up_with_epochs: bool,
        /// Level 4. Only while an address that has moved has no account.
        34 => last_validity: Option<LastValidity>,
        /// Level 4. They lead again to an account that a restore makes of it.
        50 => had_aliases: bool,
        /// Level 5. Those of earlier owners, oldest first. Their aliases need them after a restore.
        60 => earlier_lines: Vec<Line>,
        /// Level 5. The next [`PasswordWalk`] takes the hashes out.
        61 => is_marked: bool,
    }

    struct Line {
        1 => accounts: Vec<AccountId>,
    }

    /// Level 5. See `former_passwords`.
    struct PasswordWalk {
        /// Until the next, as of `stamp`. Zero while one is under way.
        1 => seconds_left: u64,
        2 => stamp: u64,
        /// The last address that it has passed.
        3 => after: bytes::Bytes,
    }

    /// The next account goes on from this. Its database's own count follows other timelines.
    #[derive(Clone, Copy)]
    struct LastValidity {
        1 => shown: u32,
        /// The database's timeline then, and the address's: see `Arrival`.
        2 => stamp: Epoch,
        3 => own_timeline: Epoch,
    }
}

fields!(Account { 1 => password_hash, 2 => quota_bytes });
fields!(AccountId { 1 => inbox, 2 => created_in });
fields!(Alias { 1 => account, 2 => id, 3 => claimed_at });
fields!(DefaultFolder { 1 => name, 2 => uses, 3 => is_subscribed });
fields!(Naming { 1 => has_aliases, 2 => name, 3 => version });
fields!(Access { 1 => is_suspended, 2 => app_passwords, 3 => has_active_script });
fields!(AppPassword { 1 => name, 2 => digest, 3 => created_unix_seconds });

variants!(Owner {
    1 => Mailbox { 1 => address, 2 => root },
    2 => Directory { 1 => from, 2 => before },
    3 => Receipts,
    4 => Drafts,
    5 => Graveyard,
    6 => QuarantineList,
    7 => SpaceSummary,
    8 => SpaceBitmap,
    9 => DeletedMail,
    10 => Hidden,
});

impl Record for Conversion {}
impl Record for PasswordWalk {}
impl Record for TimelineRecord {}

impl Former {
    /// Drops the oldest samples, and then lines, that would make it spill, even once it is marked.
    pub(crate) fn trim(&mut self) {
        const MARK_BYTES: usize = 3;
        while !(self.spent.samples.is_empty() && self.earlier_lines.is_empty()) {
            let mut bytes = Vec::new();
            self.encode(&mut bytes);
            if bytes.len() + MARK_BYTES <= MAX_INLINE_BYTES {
                break;
            }
            match self.spent.samples.is_empty() {
                true => _ = self.earlier_lines.remove(0),
                false => {
                    self.spent.samples.remove(0);
                    self.spent.lacks_samples = true;
                }
            }
        }
    }
}
