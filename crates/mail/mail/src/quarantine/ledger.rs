//! The lost pages and their owners, kept so that the next active knows them from its first moment.
//!
//! ```text
//! key           value
//! 0, page u32   Owner
//! ```

use candor_store::{Interrupt, PageId, Payload, ReadPages, WritePages};
use candor_tree::{Tree, space};

use crate::Owner;
use crate::account::{directory, returned_pages};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::quarantine::owners::is_damaged;
use crate::schema::records;

pub(crate) const TREE: Tree = Tree::fixed(3);

/// One leaf's worth, and where to go on.
pub(crate) struct Part {
    pub entries: Vec<(PageId, Owner)>,
    pub next: Option<Vec<u8>>,
}

/// Waits for a damaged node of the ledger, unless it is the `lost` one.
pub(crate) fn load(pages: &mut dyn ReadPages, from: &[u8], lost: Option<PageId>) -> Result<Part> {
    let mut entries = Vec::new();
    let stretch = TREE.survey(pages, from, |(key, value)| entries.push(parse(key, value)))?;
    match stretch.path.last() {
        Some(&page) if stretch.is_damaged && lost != Some(page) => {
            Err(Interrupt::Damaged(page).into())
        }
        _ => Ok(Part {
            entries: entries.into_iter().collect::<Result<_>>()?,
            next: stretch.end,
        }),
    }
}

/// Whether the owner is the mailbox of an account that has been deleted since.
pub(crate) fn is_deleted(pages: &mut dyn ReadPages, owner: &Owner) -> Result<bool> {
    let Owner::Mailbox { address, root } = owner else {
        return Ok(false);
    };
    let listing = unless_damaged(directory::find(pages, address))?;
    Ok(listing.is_some_and(|it| it.and_then(|it| it.root) != Some(*root)))
}

fn parse(key: &[u8], value: &[u8]) -> Result<(PageId, Owner)> {
    let page = key.get(1..).and_then(|page| page.try_into().ok());
    let page = page.ok_or_else(|| Stop::broken("the quarantine list has a key that is no page"))?;
    let owner = records::decode(key, value)?;
    Ok((PageId(u32::from_be_bytes(page)), owner))
}

/// `None` takes the page off the ledger.
pub(crate) fn save(pages: &mut dyn WritePages, page: PageId, owner: Option<&Owner>) -> Result<()> {
    let key = [&[0][..], &page.0.to_be_bytes()].concat();
    match owner {
        Some(owner) => records::put(pages, TREE, &key, owner),
        None => records::delete(pages, TREE, &key),
    }
}

/// Returns those of the `lost` pages that are sound now. A page that holds nothing of value is made
/// so: a free or returned one, and the ledger's own root, whose entries can be written again.
pub(crate) fn recheck(pages: &mut dyn WritePages, lost: &[PageId]) -> Result<Vec<PageId>> {
    lost.iter().for_each(|&page| pages.prefetch(page));
    let mut sound = Vec::new();
    for &page in lost {
        if is_damaged(pages, page)? {
            let is_allocated = space::is_allocated(pages, page).map_err(Stop::from);
            let is_free = !space::is_reserved(page) && unless_damaged(is_allocated)? == Some(false);
            let is_returned = unless_damaged(returned_pages::contains(pages, page))? == Some(true);
            if !is_free && !is_returned && page != TREE.root() {
                continue;
            }
            pages.overwrite(page)?;
        }
        sound.push(page);
    }
    Ok(sound)
}

/// Shows some trees as damaged from the root down, so that tidying passes them over.
pub(crate) struct Fenced<'p> {
    pub pages: &'p mut dyn WritePages,
    pub is_fenced: &'p dyn Fn(PageId) -> bool,
}

impl ReadPages for Fenced<'_> {
    fn read(&mut self, page: PageId) -> std::result::Result<&Payload, Interrupt> {
        match (self.is_fenced)(page) {
            true => Err(Interrupt::Damaged(page)),
            false => self.pages.read(page),
        }
    }

    fn prefetch(&mut self, page: PageId) {
        self.pages.prefetch(page);
    }
}

impl WritePages for Fenced<'_> {
    fn edit(&mut self, page: PageId) -> std::result::Result<&mut Payload, Interrupt> {
        self.pages.edit(page)
    }

    fn overwrite(&mut self, page: PageId) -> std::result::Result<&mut Payload, Interrupt> {
        self.pages.overwrite(page)
    }

    fn may_refill(&self) -> bool {
        self.pages.may_refill()
    }

    fn growth_limit(&self) -> Option<u64> {
        self.pages.growth_limit()
    }

    fn is_pending(&self, page: PageId) -> bool {
        self.pages.is_pending(page)
    }
}
