//! Sharing and releasing many stored messages. Those whose ids follow each other lie side by side,
//! so one scan reads them, and they are deleted leaf by leaf.

use candor_store::{PageId, WritePages};
use candor_tree::Tree;
use candor_tree::value::{self, Value};

use crate::job::meter::WriteMeter;
use crate::job::stop::increase;
use crate::job::{Result, Stop};
use crate::message::copies::{self, Counted};
use crate::message::stored;
use crate::schema::keys::{self, Part};
use crate::schema::{StoredId, StoredMessage, records};
use crate::tails;

/// They may fill ten leaves.
const MAX_SCANNED: usize = 32;

/// A stored message that a scan has met.
struct Met {
    id: StoredId,
    /// Absent unless its keys, its tail and `body` are all that it has.
    record: Option<StoredMessage>,
    body: Vec<PageId>,
}

impl Met {
    fn is_last_reference(&self) -> bool {
        self.record.as_ref().is_some_and(|it| it.references == 1)
    }
}

/// Like [`stored::share`], as far as the meter allows. Returns for how many, which is not none.
pub(crate) fn share(pages: &mut WriteMeter, tree: Tree, ids: &[StoredId]) -> Result<usize> {
    each_scan(pages, tree, ids, copies::add, |pages, scanned| {
        scanned.into_iter().try_for_each(|met| match met.record {
            Some(mut record) => {
                record.references = increase(record.references, 1)?;
                rewrite(pages, tree, met.id, &record)
            }
            None => stored::share(pages, tree, met.id),
        })
    })
}

/// The same for [`stored::release`].
pub(crate) fn release(pages: &mut WriteMeter, tree: Tree, ids: &[StoredId]) -> Result<usize> {
    each_scan(pages, tree, ids, copies::take, |pages, mut scanned| {
        let go_together = |a: &Met, b: &Met| a.is_last_reference() && b.is_last_reference();
        for alike in scanned.chunk_by_mut(go_together) {
            let (first, last) = (alike[0].id, alike[alike.len() - 1].id);
            match &mut alike[0].record {
                Some(StoredMessage { references: 1, .. }) => {
                    let bodies = Vec::from_iter(alike.iter().flat_map(|it| &it.body).copied());
                    value::free_body_pages(pages, &bodies)?;
                    _ = tree.delete_range(pages, keys::stored_range(first, last), usize::MAX)?;
                    let records = alike.iter().flat_map(|it| &it.record);
                    tails::release(pages, tree, records.flat_map(|it| &it.tail))?;
                }
                Some(record) if record.references > 1 => {
                    record.references -= 1;
                    rewrite(pages, tree, first, record)?;
                }
                _ => stored::release_in_record(pages, tree, first)?,
            }
        }
        Ok(())
    })
}

fn each_scan(
    pages: &mut WriteMeter,
    tree: Tree,
    ids: &[StoredId],
    count: fn(&mut dyn WritePages, Tree, &[StoredId]) -> Result<Counted>,
    change: impl Fn(&mut dyn WritePages, Vec<Met>) -> Result<()>,
) -> Result<usize> {
    let (mut done, mut left_to_records) = (0, 0);
    while done < ids.len() {
        if done < left_to_records {
            let next = &ids[done..left_to_records.min(done + MAX_SCANNED)];
            let mut runs = next.chunk_by(|a, b| a.0.checked_add(1) == Some(b.0));
            let scanned = scan(pages, tree, runs.next().expect("an id is left"))?;
            done += scanned.len();
            change(pages, scanned)?;
        } else {
            match count(pages, tree, &ids[done..])? {
                Counted::Here(counted) => done += counted,
                Counted::InRecords(others) => {
                    left_to_records = done + others;
                    continue;
                }
            }
        }
        if pages.is_spent() {
            break;
        }
    }
    Ok(done)
}

fn scan(pages: &mut dyn WritePages, tree: Tree, ids: &[StoredId]) -> Result<Vec<Met>> {
    let mut scanned = Vec::from_iter(ids.iter().map(|&id| Met {
        id,
        record: None,
        body: Vec::new(),
    }));
    let mut cursor = tree.forward(keys::stored_range(ids[0], ids[ids.len() - 1]));
    while let Some(entry @ (key, bytes)) = cursor.next(pages)? {
        let place = u64::from_be_bytes(keys::parse_id(key)?).wrapping_sub(ids[0].0);
        let met = scanned.get_mut(place as usize);
        let met = met.ok_or_else(|| Stop::broken("a key is out of order"))?;
        match keys::value_of(key) {
            Some(value) if key.ends_with(&0u64.to_be_bytes()) => {
                met.body
                    .extend(Value::new(tree, value).pages_of_chunk(entry));
            }
            None if *key == *keys::stored(met.id, Part::Record) && !bytes.is_empty() => {
                let record: StoredMessage = records::decode(key, bytes)?;
                met.record = Some(record).filter(|it| it.uploaded.is_none());
            }
            _ => met.record = None,
        }
    }
    Ok(scanned)
}

fn rewrite(
    pages: &mut dyn WritePages,
    tree: Tree,
    id: StoredId,
    record: &StoredMessage,
) -> Result<()> {
    records::insert(pages, tree, &keys::stored(id, Part::Record), record)
}
