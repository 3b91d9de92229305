//! A mailbox's shared pages, against the tails and gaps that lie in them.

use std::collections::{BTreeMap, BTreeSet};

use candor_store::ReadPages;
use candor_tree::value::Value;
use candor_tree::{KeyRange, Tree};

use super::all_keys;
use crate::Address;
use crate::account::graveyard;
use crate::folder::conversion;
use crate::job::{Result, Stop};
use crate::schema::tails::{Fragment, GAPS, SHARED_PAGE_BYTES, SHARED_PAGES, STREAM, Stream};
use crate::schema::tails::{PageUsers, page_key, parse_page, users_key};
use crate::schema::{StoredMessage, keys, level, records};
use crate::tails::packing::MAX_PAGE_USERS;
use crate::tails::users_of;
use crate::tails::worklist::Worklist;

pub(super) fn check(pages: &mut dyn ReadPages, address: &Address, tree: Tree) -> Result<()> {
    let stream = records::get(pages, tree, STREAM)?.unwrap_or_else(|| Stream::of(address));
    let (mut used, mut users) = (Vec::new(), BTreeMap::<u64, BTreeSet<u64>>::new());
    for key in all_keys(pages, tree, keys::every::stored())? {
        if keys::value_of(&key).is_none()
            && let stored = records::require::<StoredMessage>(pages, tree, &key)?
            && let is_cold = stored.cold().is_some()
            && let Some(tail) = stored.tail
        {
            let id = u64::from_be_bytes(keys::parse_id(&key)?);
            // A cold message has no page that packing could take.
            let is_passed = is_cold || id <= stream.packed_through;
            ensure!(is_passed, "no tail is taken twice", id);
            for page in tail.pages() {
                users.entry(page).or_default().insert(id);
            }
            used.extend(tail.fragments);
        }
    }
    let gaps = all_keys(pages, tree, KeyRange::prefix(GAPS))?.into_iter();
    let gaps = (gaps.map(|key| records::require(pages, tree, &key))).collect::<Result<Vec<_>>>()?;
    let sum = |all: &[Fragment]| all.iter().map(|it| u64::from(it.length)).sum::<u64>();
    let sums = (sum(&used), sum(&gaps));
    let is_counted = sums == (stream.used_bytes, stream.gap_bytes) && stream.owner == *address;
    ensure!(is_counted, "a stream counts its bytes", (sums, stream));

    let mut is_listed = conversion::under_way(pages)?.is_some();
    is_listed |= !level::allows(pages, level::LOWEST_WRITTEN_LEVEL)?;
    for list in [Worklist::Soon, Worklist::Later] {
        is_listed |= graveyard::TREE.get(pages, &list.key(address))?.is_some();
    }
    ensure!(gaps.is_empty() || is_listed, "gaps will be closed", gaps);

    let mut all = [used, gaps].concat();
    all.sort_unstable();
    let overlap = all.windows(2).find(|pair| pair[0].end() > pair[1].start);
    ensure!(overlap.is_none(), "no byte has two tails", overlap);
    let mut covered = BTreeMap::<u64, u64>::new();
    for fragment in all {
        for page in fragment.pages() {
            *covered.entry(page).or_default() += u64::from(fragment.split(page)[1].length);
        }
    }

    let keys = all_keys(pages, tree, KeyRange::prefix(SHARED_PAGES))?;
    for page in BTreeSet::from_iter(keys.iter().filter_map(|key| parse_page(key))) {
        let length = Value::new(tree, &page_key(page)).length(pages)?;
        let is_whole = length == Some(SHARED_PAGE_BYTES);
        ensure!(is_whole, "a shared page is whole", page);
        let filled = stream.end.saturating_sub(page * SHARED_PAGE_BYTES);
        let is_crowded = records::require::<PageUsers>(pages, tree, &users_key(page))?
            .ids
            .len()
            == MAX_PAGE_USERS;
        let is_covered = covered.remove(&page) == Some(filled.min(SHARED_PAGE_BYTES)) || is_crowded;
        ensure!(is_covered, "each byte is of a tail or a gap", page);
        let listed = BTreeSet::from_iter(users_of(pages, tree, page)?.iter().map(|it| it.0.0));
        let is_right = users.remove(&page).unwrap_or_default() == listed;
        ensure!(is_right, "a shared page lists its users", (page, listed));
    }
    ensure!(covered.is_empty(), "a tail's or gap's page exists", covered);
    Ok(())
}
