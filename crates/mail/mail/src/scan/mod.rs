//! Answers a [`Scan`], a bounded number of accounts at a time.

mod listings;

use candor_store::ReadPages;
use candor_tree::Tree;

use crate::handover::export;
use crate::job::Result;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::job::stop::unless_damaged;
use crate::schema::{Header, Listing, keys, records};
use crate::withdrawal::index::Index;
use crate::{AccountUsage, Allotment, Finding, MailUsage};
use crate::{Scan, ScanPlace, Scanned, ScannedAccount, Sought};
pub(crate) use listings::{Filter, LeafDomains};

pub(crate) fn answer(
    pages: &mut dyn ReadPages,
    scan: &Scan,
    known: &mut LeafDomains,
) -> Result<Scanned> {
    let slots = export::served(pages, scan.slots)?;
    let filter = Filter {
        domain: scan.domain.as_deref(),
        containing: match &scan.sought {
            Sought::Names { containing } => containing,
            _ => "",
        },
    };
    let (mut listings, mut next) = filter.next_listings(pages, &scan.from.0, known)?;
    let seeks_aliases = matches!(scan.sought, Sought::Aliases);
    listings.retain(|(address, listing)| {
        listing.alias.is_some() == seeks_aliases && slots.contains(address.slot())
    });
    let index = match scan.sought {
        Sought::Message(_) => Index::open(pages)?,
        _ => Index::default(),
    };
    let (mut misses, mut found, mut others) =
        (Misses::new(pages), Vec::new(), Allotment::default());
    let pages = &mut Meter::new(&mut misses);
    for (address, listing) in listings {
        let quota_bytes = listing.account.quota_bytes;
        let finding = match &scan.sought {
            &Sought::Message(key) => {
                let lead = unless_missed(index.lead(pages, &address, &listing, key))?;
                lead.flatten().map(Finding::Lead)
            }
            Sought::Names { .. } => Some(Finding::Name),
            Sought::Aliases => listing.alias.map(|it| Finding::AliasOf(it.account)),
            Sought::Usage => unless_missed(usage(pages, &listing))?.map(Finding::Usage),
            Sought::Allotment { apart } if apart.binary_search(&address.key()).is_ok() => {
                Some(Finding::Quota(quota_bytes))
            }
            Sought::Allotment { .. } => {
                others.add(Allotment::of_account(quota_bytes));
                None
            }
        };
        let is_last = pages.is_spent();
        if is_last {
            next = Some(ScanPlace::after(&address));
        }
        found.extend(finding.map(|finding| ScannedAccount {
            first_address: address,
            name: listing.naming.name,
            finding,
        }));
        if is_last {
            break;
        }
    }
    misses.wait()?;
    Ok(Scanned {
        found,
        others,
        last_slot: slots.last,
        next,
    })
}

fn usage(pages: &mut dyn ReadPages, listing: &Listing) -> Result<AccountUsage> {
    let mail = match listing.root.map(Tree::at) {
        None => Some(MailUsage::default()),
        Some(tree) => {
            let header = unless_damaged(records::require::<Header>(pages, tree, keys::HEADER))?;
            (header.filter(|it| !it.has_long_change)).map(|it| MailUsage {
                messages: it.messages,
                bytes: it.bytes,
            })
        }
    };
    Ok(AccountUsage {
        quota_bytes: listing.account.quota_bytes,
        is_suspended: listing.access.is_suspended,
        mail,
    })
}
