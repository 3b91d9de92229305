//! Lists the accounts whose long change is unfinished. So an active can finish one
//! whose sender has died, though nobody asks for that account.

use candor_store::{ReadPages, WritePages};
use candor_tree::{Key, KeyRange, join};

use crate::Address;
use crate::job::{Result, Stop};
use crate::request::receipts::{LONG_CHANGE, TREE};
use crate::schema::records;

/// The others come up as these end.
const MAX_READ_AT_ONCE: usize = 1024;

pub(crate) fn add(pages: &mut dyn WritePages, account: &Address) -> Result<()> {
    TREE.put(pages, &key(account), &[])?;
    Ok(())
}

pub(crate) fn remove(pages: &mut dyn WritePages, account: &Address) -> Result<()> {
    TREE.delete(pages, &key(account))?;
    Ok(())
}

/// An account may have been deleted since.
pub(crate) fn accounts(pages: &mut dyn ReadPages) -> Result<Vec<Address>> {
    let keys = records::keys(
        pages,
        TREE,
        KeyRange::prefix(&[LONG_CHANGE]),
        MAX_READ_AT_ONCE,
    )?;
    let parse = |key: &Vec<u8>| str::from_utf8(&key[1..]).ok()?.parse().ok();
    let accounts: Option<_> = keys.iter().map(parse).collect();
    accounts.ok_or_else(|| Stop::broken("a long change is listed under no address"))
}

fn key(account: &Address) -> Key {
    join(&[&[LONG_CHANGE], account.as_str().as_bytes()])
}
