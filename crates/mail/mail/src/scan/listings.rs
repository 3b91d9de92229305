//! Goes through the directory, and picks accounts by their present names: journal/domains.md.
//!
//! The directory is in the order of first addresses, so a domain's accounts lie anywhere in it. The
//! active remembers which domains each leaf has, and reads only the leaves that have the one that is
//! sought, or have changed since.

use candor_store::{Lsn, PageId, ReadPages};
use candor_tree::Leaf;
use memchr::memmem::Finder;
use rustc_hash::FxHashMap;

use crate::account::directory;
use crate::job::Result;
use crate::schema::Listing;
use crate::{Address, ScanPlace};

/// A leaf is finished, so there may be a few hundred more.
const MAX_LISTINGS: usize = 1024;
/// They have some 10,000 addresses, and take about a millisecond.
const MAX_LEAVES_READ: usize = 128;
const MAX_LEAVES_PASSED: usize = 4096;
const LEAVES_AHEAD: usize = 16;

/// Hashes of the domains in each leaf of the directory, with the version of the leaf that had them.
/// They take four bytes an account at most.
#[derive(Default)]
pub(crate) struct LeafDomains(FxHashMap<PageId, (Lsn, Box<[u32]>)>);

impl LeafDomains {
    fn get(&self, pages: &dyn ReadPages, leaf: &Leaf) -> Option<&[u32]> {
        let (version, domains) = self.0.get(&leaf.page)?;
        (pages.version(leaf.page) == Some(*version)).then_some(domains)
    }

    fn learn(&mut self, pages: &mut dyn ReadPages, leaf: &Leaf) -> Result<()> {
        let version = pages.version(leaf.page);
        let Some(version) = version.filter(|_| self.get(pages, leaf).is_none()) else {
            return Ok(());
        };
        let mut domains = Vec::new();
        for entry in leaf.entries(pages)? {
            let (key, value) = entry?;
            // Only such a listing can have another name.
            if memchr::memchr(b'@', value).is_some()
                && let Some(name) = directory::parse(key, value)?.1.naming.name
            {
                domains.push(hash(name.domain().as_bytes()));
            } else {
                domains.extend(key.rsplit(|&it| it == b'@').next().map(hash));
            }
        }
        domains.sort_unstable();
        domains.dedup();
        self.0.insert(leaf.page, (version, domains.into()));
        Ok(())
    }
}

fn hash(domain: &[u8]) -> u32 {
    twox_hash::XxHash3_64::oneshot(domain) as u32
}

pub(crate) struct Filter<'a> {
    pub domain: Option<&'a str>,
    pub containing: &'a str,
}

/// Some accounts, and the place to go on from, unless they are the last.
type Listings = (Vec<(Address, Listing)>, Option<ScanPlace>);

impl Filter<'_> {
    pub const ALL: Self = Self {
        domain: None,
        containing: "",
    };

    /// Also aliases, and those of slots that are arriving or have left.
    pub fn next_listings(
        &self,
        pages: &mut dyn ReadPages,
        from: &[u8],
        known: &mut LeafDomains,
    ) -> Result<Listings> {
        let (leaves, mut end) = self.leaves_to_read(pages, from, known)?;
        let suffix = self.domain.map(|it| format!("@{it}")).unwrap_or_default();
        let finders = [self.containing, &suffix].map(Finder::new);
        // A name is stored as it is spelled, so most listings need not be decoded.
        let may_match = |bytes: &[u8]| finders.iter().all(|it| it.find(bytes).is_some());
        let is_sparse = self.domain.is_some() || !self.containing.is_empty();
        let ahead = if is_sparse {
            leaves.len()
        } else {
            LEAVES_AHEAD
        };
        (leaves.iter().take(ahead)).for_each(|it| pages.prefetch(it.page));
        let mut found = Vec::new();
        for leaf in leaves {
            if self.domain.is_some() {
                known.learn(pages, &leaf)?;
            }
            for entry in leaf.entries(pages)? {
                let (key, value) = entry?;
                if (may_match(key) || may_match(value)) && key >= from {
                    found.extend(Some(directory::parse(key, value)?).filter(|it| self.takes(it)));
                }
            }
            if found.len() >= MAX_LISTINGS {
                end = leaf.end;
                break;
            }
        }
        Ok((found, end.map(|it| ScanPlace(it.into()))))
    }

    fn takes(&self, (address, listing): &(Address, Listing)) -> bool {
        let name = listing.naming.name.as_ref().unwrap_or(address);
        name.as_str().contains(self.containing) && self.domain.is_none_or(|it| it == name.domain())
    }

    /// The next leaves that may have such an account, and the key after the last that it has passed.
    fn leaves_to_read(
        &self,
        pages: &mut dyn ReadPages,
        from: &[u8],
        known: &LeafDomains,
    ) -> Result<(Vec<Leaf>, Option<Vec<u8>>)> {
        let sought = self.domain.map(|it| hash(it.as_bytes()));
        let (mut chosen, mut passed, mut end) = (Vec::new(), 0, Some(from.to_vec()));
        while passed < MAX_LEAVES_PASSED
            && let Some(from) = &end
        {
            for leaf in directory::TREE.leaves_from(pages, from)? {
                passed += 1;
                end.clone_from(&leaf.end);
                let lacks_domain = |sought| {
                    (known.get(pages, &leaf)).is_some_and(|it| it.binary_search(&sought).is_err())
                };
                if !sought.is_some_and(lacks_domain) {
                    chosen.push(leaf);
                }
                if chosen.len() == MAX_LEAVES_READ {
                    return Ok((chosen, end));
                }
            }
        }
        Ok((chosen, end))
    }
}
