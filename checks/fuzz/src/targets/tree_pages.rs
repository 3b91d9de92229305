//! Trees, large values and free space on pages that hold anything. Every operation must come back.
//! Until a page has been forged, the tree must also agree with a plain map.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use candor_store::WritePages;
use candor_tree::value::{self, CHUNK_BYTES, Value};
use candor_tree::{KeyRange, MAX_KEY_BYTES, Tree, TreeError, space};
use serde::{Deserialize, Serialize};

use crate::edit::Edit;
use crate::rigs::pages::Pages;
use crate::script::{script, steps};

const KEYS: Tree = Tree::fixed(0);
const BODIES: Tree = Tree::fixed(1);

#[derive(Clone, Serialize, Deserialize)]
enum Step {
    Forge { page: u8, edit: Edit },
    Misdirect { page: u8, source: u8 },
    Get(u8),
    Put(u8, u16),
    Delete(u8),
    DeleteFrom(u8, u8),
    Scan(u8),
    Check(u8),
    Destroy(u8),
    ReadBody(u8),
    PutBody(u8, u16),
    ExtendBody(u8),
    FinishBody(u8),
    DiscardBody(u8),
    DeleteBody(u8),
    Reclaim,
    Allocate(u8),
}

/// Three levels of keys, and bodies that are whole, unfinished and discarded.
static ORIGINAL: LazyLock<Pages> = LazyLock::new(|| {
    let mut pages = Pages::default();
    let bodies = [
        Step::PutBody(0, 100),
        Step::PutBody(1, 40_000),
        Step::ExtendBody(2),
        Step::PutBody(3, 20_000),
        Step::DiscardBody(3),
    ];
    for step in bodies
        .into_iter()
        .chain((0..=255).map(|key| Step::Put(key, 300)))
    {
        pages.take(step).unwrap();
    }
    pages
});

pub fn run(input: &[u8]) {
    let (mut pages, mut is_forged) = (ORIGINAL.clone(), false);
    let mut model = BTreeSet::from_iter(0..=255);
    for step in steps::<Step>(input, 24) {
        let before = pages.clone();
        pages.touched.clear();
        match (pages.take(step.clone()), step) {
            (Err(error), _) => {
                assert!(
                    is_forged || !matches!(error, TreeError::Malformed { .. }),
                    "{error}"
                );
                pages = before;
            }
            (_, Step::Put(key, _)) => drop(model.insert(key)),
            (_, Step::Delete(key)) => drop(model.remove(&key)),
            (_, Step::Forge { .. } | Step::Misdirect { .. }) => is_forged = true,
            // How far these get is the tree's own affair.
            (_, Step::DeleteFrom(first, _)) => model.retain(|&it| it < first || pages.has(it)),
            (_, Step::Destroy(_)) => return,
            _ => {}
        }
    }
    if !is_forged {
        KEYS.check(&mut pages, |_| {}).unwrap();
        assert!((0..=255).all(|key| pages.has(key) == model.contains(&key)));
    }
}

/// Long, and alike up to their last byte, so that branches fill up quickly.
fn key(last: u8) -> [u8; MAX_KEY_BYTES] {
    let mut key = [b'k'; MAX_KEY_BYTES];
    key[MAX_KEY_BYTES - 1] = last;
    key
}

impl Pages {
    fn has(&mut self, last: u8) -> bool {
        matches!(KEYS.get(self, &key(last)), Ok(Some(_)))
    }

    fn take(&mut self, step: Step) -> Result<(), TreeError> {
        let body = |number: u8| Value::new(BODIES, &b"01234567"[usize::from(number % 8)..][..1]);
        let from = |first| KeyRange::new(&key(first)[..]..);
        match step {
            Step::Forge { page, edit } => edit.apply_within(self.edit(self.nth(page))?),
            Step::Misdirect { page, source } => {
                *self.edit(self.nth(page))? = *self.payloads[&self.nth(source)];
            }
            Step::Get(last) => _ = KEYS.get(self, &key(last))?,
            Step::Put(last, bytes) => KEYS.put(self, &key(last), &vec![1; bytes.into()])?,
            Step::Delete(last) => _ = KEYS.delete(self, &key(last))?,
            Step::DeleteFrom(first, limit) => {
                _ = KEYS.delete_range(self, from(first), limit.into())?
            }
            Step::Scan(first) => {
                for mut cursor in [KEYS.forward(from(first)), KEYS.backward(from(first))] {
                    while cursor.next(self)?.is_some() {}
                }
            }
            Step::Check(first) => {
                KEYS.survey(self, &key(first), |_| {})?;
                KEYS.check_step(self, &key(first), 3, |_| {})?;
                BODIES.check(self, |_| {})?;
                space::usage(self)?;
            }
            Step::Destroy(limit) => {
                _ = KEYS.destroy(self, limit.into())?;
                _ = BODIES.destroy(self, limit.into())?;
            }
            Step::ReadBody(number) => {
                body(number).read(self, 5..u64::MAX, &mut Vec::new())?;
                body(number).visit_pages(self, |_| {})?;
            }
            Step::PutBody(number, bytes) => body(number).put(self, &vec![1; bytes.into()])?,
            Step::ExtendBody(number) => {
                let length = body(number).length(self)?.unwrap_or(0);
                body(number).write_chunk(self, length, &vec![1; CHUNK_BYTES], 3)?;
            }
            Step::FinishBody(number) => body(number).finish(self, CHUNK_BYTES as u64)?,
            Step::DiscardBody(number) => body(number).discard(self)?,
            Step::DeleteBody(number) => _ = body(number).delete(self, 2)?,
            Step::Reclaim => _ = value::reclaim_drafts(self, 9, 2)?,
            Step::Allocate(pages) => _ = space::allocate_run(self, pages.into())?,
        }
        Ok(())
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    use Step::*;
    let work = [
        Get(1),
        Put(2, 4000),
        Delete(3),
        DeleteFrom(9, 40),
        Scan(200),
        Check(0),
        ReadBody(1),
        PutBody(4, 30_000),
        ExtendBody(5),
        FinishBody(2),
        DiscardBody(1),
        DeleteBody(0),
        Reclaim,
        Allocate(20),
    ];
    let forgeries = (0..).zip([0, 1, 9, -4].into_iter().flat_map(Edit::examples));
    let forgeries = forgeries.map(|(page, edit)| Forge {
        page: page % 7,
        edit,
    });
    let firsts = forgeries.chain([
        Misdirect {
            page: 3,
            source: 40,
        },
        Get(0),
        Destroy(3),
    ]);
    firsts
        .map(|first| script([first].iter().chain(&work)))
        .collect()
}
