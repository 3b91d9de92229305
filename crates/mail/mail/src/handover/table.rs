//! Where the table of slots lies: among the receipts, and once more in the graveyard. Either tree
//! may be made anew if a page is lost.

use candor_store::{Interrupt, ReadPages, WritePages};

use crate::account::graveyard;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::request::receipts;
use crate::schema::records;
use crate::{Address, SlotTable};

/// In both trees.
const KEY: &[u8] = &[16];

pub(crate) fn read(pages: &mut dyn ReadPages) -> Result<Option<SlotTable>> {
    match records::get(pages, receipts::TREE, KEY) {
        first @ (Ok(None) | Err(Stop::Interrupted(Interrupt::Damaged(_)))) => {
            records::get(pages, graveyard::TREE, KEY)?.map_or(first, |it| Ok(Some(it)))
        }
        first => first,
    }
}

/// For a database that probably has none, and must not stop for a lost page.
pub(crate) fn read_first(pages: &mut dyn ReadPages) -> Result<Option<SlotTable>> {
    Ok(unless_damaged(records::get(pages, receipts::TREE, KEY))?.flatten())
}

pub(super) fn save(pages: &mut dyn WritePages, table: &SlotTable) -> Result<()> {
    records::put(pages, receipts::TREE, KEY, table)?;
    records::put(pages, graveyard::TREE, KEY, table)
}

/// For lists of a whole database: tells its own accounts from those that are arriving or have left.
pub(crate) fn own_accounts(pages: &mut dyn ReadPages) -> Result<impl Fn(&Address) -> bool + use<>> {
    let table = unless_damaged(read(pages))?.flatten();
    Ok(move |address: &Address| {
        (table.as_ref()).is_none_or(|it| it.find(address.slot()).1.is_own())
    })
}
