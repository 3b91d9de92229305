//! Mail on pages that pass every check, and hold anything. Each request must still get its reply.
//! Pages may be lost on all copies too, which sets quarantine to walk the forged trees.

use std::sync::{Arc, LazyLock};

use candor_disk::FileKind;
use candor_mail::Request;
use candor_replica::RepairSettings;
use candor_store::{PAGE_BYTES, PAYLOAD_BYTES, PageId, WritePages};
use candor_tree::{KeyRange, Tree, TreeError};
use serde::{Deserialize, Serialize};

use crate::edit::Edit;
use crate::rigs::pages::Pages;
use crate::rigs::trio::{Trio, WITH_MAIL, config};
use crate::rigs::{files, sealed, things};
use crate::samples::{call, every_request};
use crate::script::{script, steps};

#[derive(Serialize, Deserialize)]
enum Step {
    Forge {
        page: u8,
        edit: Edit,
    },
    /// These leave the tree itself sound, and so reach the code that reads its records.
    EditValue {
        record: u8,
        edit: Edit,
    },
    EditKey {
        record: u8,
        edit: Edit,
    },
    Delete {
        record: u8,
    },
    Lose {
        page: u8,
    },
    /// Goes ahead of the round of every request.
    Request(u8),
}

/// All that were written, but for those of long bodies, which are one letter over and over.
static PAGES: LazyLock<Pages> = LazyLock::new(|| {
    let file = files::contents(&WITH_MAIL.0[0], config().file(FileKind::Pages));
    let mut pages = Pages::default();
    for (page, image) in (0..).map(PageId).zip(file.chunks(PAGE_BYTES)) {
        if !sealed::find_all(image).is_empty()
            && !image[1000..2000].iter().all(u8::is_ascii_lowercase)
        {
            pages
                .payloads
                .insert(page, Arc::new(*image.last_chunk().unwrap()));
        }
    }
    pages
});

/// Its tree, key and value.
type Record = (Tree, Vec<u8>, Vec<u8>);

/// The first few records of each kind, in every page that is the root of a tree.
pub(super) static RECORDS: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let (mut pages, mut records) = (PAGES.clone(), Vec::<Record>::new());
    for tree in PAGES.payloads.keys().copied().map(Tree::at) {
        let mut cursor = tree.forward(KeyRange::all());
        while let Ok(Some((key, value))) = cursor.next(&mut pages) {
            let alike = records
                .iter()
                .filter(|it| (it.0, it.1.first(), it.1.len()) == (tree, key.first(), key.len()));
            if alike.count() < 3 {
                records.push((tree, key.to_vec(), value.to_vec()));
            }
        }
    }
    records
});
static REQUESTS: LazyLock<Vec<Request>> = LazyLock::new(every_request);

pub fn run(input: &[u8]) {
    let (mut pages, mut lost, mut requests) = (PAGES.clone(), Vec::new(), Vec::new());
    for step in steps(input, 10) {
        match step {
            Step::Request(number) => requests.push(&REQUESTS[usize::from(number) % REQUESTS.len()]),
            Step::Lose { page } => lost.push(pages.nth(page)),
            // An earlier forgery may rightly stand in its way.
            forgery => _ = forge(&mut pages, forgery),
        }
    }
    let (disks, assignment) = WITH_MAIL.clone();
    let file = config().file(FileKind::Pages);
    let mut fingerprints = Vec::new();
    for (page, payload) in pages.payloads {
        let mut image = files::read(&disks[0], file, page.offset(), PAGE_BYTES);
        fingerprints.push(*image.first_chunk().unwrap());
        image[PAGE_BYTES - PAYLOAD_BYTES..].copy_from_slice(&*payload);
        match lost.contains(&page) {
            true => image.fill(0),
            false => sealed::reseal(&mut image),
        }
        for disk in &disks {
            files::write(disk, file, page.offset(), &image);
        }
    }
    for disk in &disks {
        things::forget_fingerprints(disk, &config(), &fingerprints);
    }
    let mut trio = Trio::start(disks, assignment);
    for pacer in &trio.pacers {
        // Or the log would bring the lost pages back.
        pacer.set(RepairSettings {
            log_rebuilds: false,
            ..pacer.settings()
        });
    }
    for (number, request) in (1000..).zip(requests.into_iter().chain(&*REQUESTS)) {
        assert!(
            trio.call(call(number, request.clone())).is_some(),
            "a call has no reply"
        );
    }
    trio.rest();
}

fn forge(pages: &mut Pages, step: Step) -> Result<(), TreeError> {
    let nth = |record: u8| RECORDS[usize::from(record) % RECORDS.len()].clone();
    match step {
        Step::Forge { page, edit } => edit.apply_within(pages.edit(pages.nth(page))?),
        Step::EditValue { record, edit } => {
            let (tree, key, mut value) = nth(record);
            edit.apply(&mut value);
            tree.put(pages, &key, &value)?;
        }
        Step::EditKey { record, edit } => {
            let (tree, mut key, value) = nth(record);
            edit.apply(&mut key);
            tree.put(pages, &key, &value)?;
        }
        Step::Delete { record } => {
            let (tree, key, _) = nth(record);
            tree.delete(pages, &key)?;
        }
        Step::Lose { .. } | Step::Request(_) => {}
    }
    Ok(())
}

/// Puts a leaf's keys out of order, which once made deleting a folder spin.
const DISORDER: &[u8] = b"\x02\xff\xff\xff\xff\xff\xff\xff\xff\x7f\x04\x60\x05\x9e\x05\xaa\x00\x00\
    \x00\xff\xff\xff\xff\xff\xff\x04\x00\x00\x04\x32\x01\x00\x00\x4f\x02\x31\x31";

pub fn seeds() -> Vec<Vec<u8>> {
    let mut firsts = Vec::new();
    for (number, edit) in (0..).zip([0, 1, 2, -1].into_iter().flat_map(Edit::examples)) {
        firsts.extend([
            Step::Forge {
                page: number,
                edit: edit.clone(),
            },
            Step::EditValue {
                record: number,
                edit: edit.clone(),
            },
            Step::EditKey {
                record: number,
                edit,
            },
            Step::Delete { record: number },
        ]);
    }
    firsts.extend((0..PAGES.payloads.len() as u8).map(|page| Step::Lose { page }));
    for (record, (.., value)) in (0..=u8::MAX).zip(&*RECORDS) {
        let starts = (0..value.len().min(20)).filter(|&at| at == 0 || value[at - 1] < 0x80);
        let edits = Edit::extremes(starts.map(|at| at as i16));
        firsts.extend(edits.map(|edit| Step::EditValue { record, edit }));
    }
    let scripts = firsts.iter().map(|first| script([first]));
    scripts.chain([DISORDER.to_vec()]).collect()
}
