//! What an operator says must be kept, and what must go: journal/legal-holds.md and journal/expiry.md.

pub(crate) mod expiry;
pub(crate) mod legal_hold;
pub(crate) mod undone_holds;

use std::ops::Bound;

use candor_store::ReadPages;
use candor_tree::KeyRange;

use crate::account::directory;
use crate::handover::table;
use crate::job::Result;
use crate::schema::Listing;
use crate::{Address, RetentionAnswer, RetentionQuery};

const MAX_SCANNED_ACCOUNTS: usize = 1024;

pub(crate) fn query(
    pages: &mut dyn ReadPages,
    address: &Address,
    query: &RetentionQuery,
) -> Result<RetentionAnswer> {
    Ok(match query {
        RetentionQuery::HeldSince => {
            RetentionAnswer::HeldSince(directory::require(pages, address)?.held_since())
        }
        RetentionQuery::Held { after } => {
            let (accounts, next) = scan(pages, after.as_ref(), Listing::held_since)?;
            RetentionAnswer::Held { accounts, next }
        }
        RetentionQuery::ToSweep { sweep, after } => {
            let (accounts, next) = scan(pages, after.as_ref(), |it| {
                it.needs_sweep(*sweep).then_some(())
            })?;
            let accounts = accounts.into_iter().map(|it| it.0).collect();
            RetentionAnswer::ToSweep { accounts, next }
        }
    })
}

/// What was picked, and the address to go on after.
type Scanned<T> = (Vec<(Address, T)>, Option<Address>);

/// Looks at the next few listings of the database's own accounts.
fn scan<T>(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
    pick: impl Fn(&Listing) -> Option<T>,
) -> Result<Scanned<T>> {
    let is_own = table::own_accounts(pages)?;
    let start = after.map_or(Bound::Unbounded, |it| {
        Bound::Excluded(it.as_str().as_bytes())
    });
    let mut cursor = directory::TREE.forward(KeyRange::new((start, Bound::Unbounded)));
    let (mut found, mut last) = (Vec::new(), None);
    for _ in 0..MAX_SCANNED_ACCOUNTS {
        let Some((key, value)) = cursor.next(pages)? else {
            return Ok((found, None));
        };
        let (address, listing) = directory::parse(key, value)?;
        if let Some(picked) = pick(&listing).filter(|_| is_own(&address)) {
            found.push((address.clone(), picked));
        }
        last = Some(address);
    }
    Ok((found, last))
}
