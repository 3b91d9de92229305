//! What an address remembers of the account that was last deleted there.

use std::mem::replace;

use candor_store::{Epoch, ReadPages, WritePages};
use serde::{Deserialize, Serialize};

use super::directory::{self, Listing};
use super::past_transfers::Spent;
use super::{Result, Time, accounts, graveyard, records};
use crate::{Access, Account, Address, FolderId, Incarnation, Revival};

/// With this limit the record never spills.
const MAX_LINE: usize = 16;

#[derive(Serialize, Deserialize)]
struct Former {
    /// The INBOX ids of that account, and of those that restores made of it. They had one owner.
    line: Vec<FolderId>,
    account: Account,
    access: Access,
    /// By any account of this address.
    spent: Spent,
}

fn find(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Former>> {
    records::get(pages, graveyard::TREE, &graveyard::former_key(address))
}

fn put(pages: &mut dyn WritePages, address: &Address, former: &Former) -> Result<()> {
    records::put(
        pages,
        graveyard::TREE,
        &graveyard::former_key(address),
        former,
    )
}

pub(super) fn spent(pages: &mut dyn ReadPages, address: &Address) -> Result<Spent> {
    Ok(find(pages, address)?.map(|it| it.spent).unwrap_or_default())
}

/// Before the account is deleted.
pub(super) fn remember(
    pages: &mut dyn WritePages,
    address: &Address,
    timeline: Epoch,
) -> Result<()> {
    let listing = directory::require(pages, address)?;
    let (mut line, mut spent) = find(pages, address)?
        .map(|it| (it.line, it.spent))
        .unwrap_or_default();
    if !line.contains(&listing.inbox) {
        line = vec![listing.inbox];
    }
    spent.inherit(pages, &listing, timeline)?;
    let former = Former {
        line,
        account: listing.account,
        access: listing.access,
        spent,
    };
    put(pages, address, &former)
}

/// `locked` stands in for an account whose last passwords are not known.
pub(super) fn revive(
    pages: &mut dyn WritePages,
    address: &Address,
    (was, locked): (Incarnation, &Account),
    now: Time,
) -> Result<Revival> {
    let (present, former) = (directory::find(pages, address)?, find(pages, address)?);
    let is_in_line = |inbox| former.as_ref().is_some_and(|it| it.line.contains(&inbox));
    match present.map(|it| it.inbox) {
        Some(inbox) if inbox == was.inbox => return Ok(Revival::NeverDeleted),
        Some(inbox) if is_in_line(inbox) && is_in_line(was.inbox) => {
            return Ok(Revival::MadeBefore);
        }
        Some(_) => return Ok(Revival::Taken),
        None => {}
    }
    let suspended = Access {
        is_suspended: true,
        ..Access::default()
    };
    let mut former = match former {
        Some(former) if former.line.contains(&was.inbox) => former,
        other => Former {
            line: vec![was.inbox],
            account: locked.clone(),
            access: suspended.clone(),
            spent: other.map(|it| it.spent).unwrap_or_default(),
        },
    };
    // They serve once. If the new account is lost and not deleted, they may be out of date.
    let account = replace(&mut former.account, locked.clone());
    let access = replace(&mut former.access, suspended);
    let revival = match account.password_hash == locked.password_hash && access == former.access {
        true => Revival::MadeLocked,
        false => Revival::Made,
    };
    accounts::create(pages, &[(address.clone(), account)], now)?;
    let listing = Listing {
        access: Access {
            has_active_script: false,
            ..access
        },
        ..directory::require(pages, address)?
    };
    directory::put(pages, address, &listing)?;
    if former.line.len() >= MAX_LINE {
        former.line.remove(1);
    }
    former.line.push(listing.inbox);
    put(pages, address, &former).map(|()| revival)
}
