//! Creating, changing and deleting accounts.

use candor_store::{Epoch, ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::directory;
use crate::account::mailbox::Mailbox;
use crate::account::{access, disk_space, former, graveyard};
use crate::folder::folders::id_after;
use crate::folder::{floor, skips, validity};
use crate::job::misses::{Misses, unless_missed};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop, Time};
use crate::schema::Listing;
use crate::{Access, AccessEdit, Account, Address, FolderId, MAX_NEW_ACCOUNTS, Quota, UidValidity};

/// With this limit a listing never spills, and a full batch of them fits in one transaction.
pub(crate) const MAX_HASH_BYTES: usize = 512;
/// Neither a clock that is far ahead nor a transfer may use up the UIDVALIDITYs.
pub(crate) const MAX_SEED: u64 = 3 << 30;
/// So many ids are skipped if the count of the folders that an account has ever had is lost.
pub(crate) const FOLDERS_OF_A_LOST_HEADER: u32 = 1 << 20;

/// Returns how many addresses had neither an account nor an alias.
pub(crate) fn create(
    pages: &mut dyn WritePages,
    new: &[(Address, Account)],
    folders: &[crate::DefaultFolder],
    now: Time,
) -> Result<u32> {
    if new.len() > MAX_NEW_ACCOUNTS {
        let why = format!("at most {MAX_NEW_ACCOUNTS} accounts can be created at once");
        return Err(Stop::over_limit(why));
    }
    crate::check_default_folders(folders).map_err(|why| Stop::invalid(why.to_string()))?;
    disk_space::require(pages, new.len() as u64 * MAX_HASH_BYTES as u64)?;
    let mut misses = Misses::new(pages);
    for (address, account) in new {
        check(account)?;
        unless_missed(directory::find(&mut misses, address))?;
        unless_missed(former::keeps_up_with_epochs(&mut misses, address))?;
    }
    misses.wait()?;

    graveyard::back_up(pages)?;
    let inbox = next_inbox(pages, now)?;
    let mut created = 0;
    for (address, account) in new {
        if directory::find_any(pages, address)?.is_none() {
            let mut listing = Listing {
                namespace: Default::default(),
                account: account.clone(),
                inbox,
                root: None,
                summaries: None,
                legal_hold: None,
                oldest_arrivals: None,
                first_skips: now.skips,
                salts_first_folders: true,
                password_changes: 0,
                suspensions: 0,
                kicks: 0,
                outbox_stops: 0,
                scripts_off: 0,
                scripts_allowed_in: Epoch(0),
                withdrawals: 0,
                is_suspended_by_domain: false,
                timeline: now.timeline,
                access: Access::default(),
                validity_shift: 0,
                floor: None,
                keeps_up_with_epochs: former::keeps_up_with_epochs(pages, address)?,
                arrival: Default::default(),
                is_partial: false,
                alias: None,
                default_folders: folders.to_vec(),
                naming: Default::default(),
                validity_stamp: Some(now.timeline),
            };
            if let Some(last) = former::take_last_validity(pages, address)? {
                listing.go_on_from(last);
            }
            directory::put(pages, address, &listing)?;
            created += 1;
        }
    }
    Ok(created)
}

/// Above the ids and UIDVALIDITYs that any address has had, in this timeline or an earlier one.
pub(crate) fn next_inbox(pages: &mut dyn WritePages, now: Time) -> Result<FolderId> {
    let is_first = graveyard::highest_folder(pages)? == FolderId(0);
    if is_first {
        // Any start would do. This one makes it unlikely that another server has used the numbers.
        let start = now.unix_seconds.clamp(2, MAX_SEED) as u32;
        graveyard::bury(pages, None, FolderId(start - 1), Epoch(0))?;
    }
    graveyard::skip_ids(pages, now.skips, is_first)?;
    let highest = graveyard::highest_folder(pages)?.0;
    id_after(FolderId(
        highest.saturating_add(validity::lift(now.timeline)),
    ))
}

pub(crate) fn set_password(
    pages: &mut dyn WritePages,
    address: &Address,
    hash: &str,
) -> Result<()> {
    edit(pages, address, |listing| {
        hash.clone_into(&mut listing.account.password_hash);
        // Whoever knew the old password may have had one made.
        listing.access.app_passwords.clear();
        listing.end_sessions();
    })
}

pub(crate) fn rehash(
    pages: &mut dyn WritePages,
    address: &Address,
    from: &str,
    to: &str,
) -> Result<()> {
    edit(pages, address, |listing| {
        if listing.account.password_hash == from {
            to.clone_into(&mut listing.account.password_hash);
        }
    })
}

pub(crate) fn set_namespace(
    pages: &mut dyn WritePages,
    address: &Address,
    namespace: &crate::Namespace,
) -> Result<()> {
    let mut listing = directory::require(pages, address)?;
    if listing.namespace == *namespace {
        return Ok(());
    }
    listing.namespace = namespace.clone();
    listing.end_sessions();
    directory::put(pages, address, &listing)
}

pub(crate) fn set_quota(
    pages: &mut dyn WritePages,
    address: &Address,
    bytes: Option<u64>,
) -> Result<()> {
    // A long copy may still be weighing itself against the quota.
    Mailbox::open(pages, address)?;
    edit(pages, address, |it| it.account.quota_bytes = bytes)
}

pub(crate) fn edit_access(
    pages: &mut dyn WritePages,
    address: &Address,
    edit: &AccessEdit,
) -> Result<()> {
    let level = crate::schema::level::of(pages)?;
    try_edit(pages, address, |listing| access::edit(listing, edit, level))
}

pub(crate) fn quota(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Quota>> {
    let Some(limit_bytes) = directory::require(pages, address)?.account.quota_bytes else {
        return Ok(None);
    };
    Ok(Some(Quota {
        used_bytes: Mailbox::open(pages, address)?.header.bytes,
        limit_bytes,
    }))
}

/// As a delivery would find it.
pub(crate) fn fits(
    pages: &mut dyn ReadPages,
    address: &Address,
    mail_bytes: u64,
) -> Result<Option<bool>> {
    let listing = directory::require(pages, address)?;
    if listing.account.quota_bytes.is_none() {
        return Ok(Some(true));
    }
    let charge = crate::schema::Charge {
        mail_bytes,
        overhead_bytes: 0,
    };
    match Mailbox::open_for_delivery(pages, address, Some(&listing))?.require_room(charge) {
        Ok(()) => Ok(Some(true)),
        Err(Stop::Unfinished) => Ok(None),
        Err(Stop::Refused(_)) => Ok(Some(false)),
        Err(other) => Err(other),
    }
}

fn edit(
    pages: &mut dyn WritePages,
    address: &Address,
    edit: impl FnOnce(&mut Listing),
) -> Result<()> {
    try_edit(pages, address, |listing| {
        edit(listing);
        Ok(())
    })
}

fn try_edit(
    pages: &mut dyn WritePages,
    address: &Address,
    edit: impl FnOnce(&mut Listing) -> Result<()>,
) -> Result<()> {
    let mut listing = directory::require(pages, address)?;
    edit(&mut listing)?;
    check(&listing.account)?;
    directory::put(pages, address, &listing)
}

/// A long change that is under way goes with the rest.
pub(crate) fn delete(
    pages: &mut dyn WritePages,
    address: &Address,
    now: Time,
    is_quarantined: bool,
) -> Result<()> {
    floor::save_in_listing(pages, address, now.timeline)?;
    let listing = directory::require(pages, address)?;
    listing.require_no_hold()?;
    let mailbox = match is_quarantined {
        true => unless_damaged(Mailbox::find(pages, address))?.flatten(),
        false => Mailbox::find(pages, address)?,
    };
    crate::summaries::discard(pages, address)?;
    let beyond_lost_header = (listing.inbox.0.saturating_add(FOLDERS_OF_A_LOST_HEADER))
        .max(now.unix_seconds.min(MAX_SEED) as u32);
    let last = mailbox.map_or(beyond_lost_header, |it| it.header.last_folder.0);
    // The next account of this name starts above this one's ids and its UIDVALIDITYs.
    let last = listing.count_above_floor(FolderId(last)).0;
    // It must also pass a forgotten successor, so the skip that is due here outlasts the account.
    // The count for new accounts adds those steps later that it has not heeded either.
    let due = mailbox.map_or(0, |it| {
        (it.arrival.skips(now.skips)).saturating_sub(it.header.folder_skips)
    });
    let added_later = (now.skips).saturating_sub(graveyard::heeded_skips(pages)?.unwrap_or(0));
    let skipped = |steps| {
        let id = skips::skipped_to(FolderId(last), steps).0;
        (id, listing.validity(UidValidity(id), now.timeline))
    };
    let (id, validity) = skipped(due.saturating_sub(added_later));
    let tree = listing.root.map(Tree::at);
    if let Some(tree) = tree {
        disk_space::release_all(pages, tree)?;
    }
    graveyard::bury(pages, tree, FolderId(id.max(validity.0)), now.timeline)?;
    former::remember(pages, address, skipped(due).1, now.timeline)?;
    directory::delete(pages, address)
}

fn check(account: &Account) -> Result<()> {
    if account.password_hash.len() > MAX_HASH_BYTES {
        let why = format!("a password hash has at most {MAX_HASH_BYTES} bytes");
        return Err(Stop::over_limit(why));
    }
    Ok(())
}
