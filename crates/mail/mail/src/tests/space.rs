use std::sync::Arc;

use candor_disk::{Buffer, Disk, FileKind};
use candor_store::{PAGE_BYTES, PageId};

use super::support::*;
use crate::job::meter::Meter;
use crate::request;
use crate::*;

/// Messages with every kind of large value, the last of them discarded but not yet freed.
fn deliver_some_of_everything(lone: &mut Lone, who: &str, inbox: FolderId) {
    for size in (0..300).map(|n| n * n) {
        let new = NewMessage {
            structure: text(1, size / 20),
            flags: flags(0, &[&"k".repeat(1 + size / 10)]),
            ..message(size)
        };
        lone.must(who, append(new));
    }
    lone.must(who, upload(0));
    lone.must(who, append_uploaded(1));
    lone.must(who, append(message(PIECE_BYTES)));
    lone.expunge(who, inbox, set(302..=302));
}

#[test]
fn a_body_is_stored_once_and_freed_with_its_last_copy() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, append(message(100_000)));
    let allocated = lone.allocated();
    lone.must(ANN, copy(inbox, set(1..=1), INBOX, false));
    lone.must(ANN, copy(inbox, set(2..=2), INBOX, true));
    lone.expunge(ANN, inbox, set(1..=1));
    assert_eq!(lone.allocated(), allocated);
    assert!(lone.content(ANN, inbox, 3, 0) == text(0, 100_000));
    lone.expunge(ANN, inbox, set(3..=3));
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn a_deleted_account_gives_back_every_page() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    deliver_some_of_everything(&mut lone, ANN, inbox);
    let (upload, offset, piece) = (UploadId([1; 16]), 0, text(0, PIECE_BYTES));
    lone.must(
        ANN,
        Change::Upload {
            upload,
            offset,
            piece,
            mail_bytes: 0,
        },
    );
    lone.must(ANN, Change::DeleteAccount);
    assert_eq!(lone.ask(ANN, Query::Usage), Err(Refusal::NoSuchAccount));
    lone.restart(CACHE_BYTES);
    lone.tidy();
    assert_eq!(lone.allocated(), 0);
}

#[test]
fn tidying_with_nothing_to_do_reads_two_pages() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, upload(0));
    let now = lone.time();
    let counts = lone.write(|pages| {
        let meter = &mut Meter::new(pages);
        request::Tidying::default()
            .step(meter, now, &|_| false)
            .map(|_| meter.touched_and_written())
    });
    assert_eq!(counts.unwrap(), (2, 0));
}

#[test]
fn a_damaged_mailbox_does_not_keep_the_space_of_others() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    deliver_some_of_everything(&mut lone, ANN, inbox);
    let only_ann = lone.allocated();
    deliver_some_of_everything(&mut lone, BOB, inbox);
    let root: PageId = lone.tree(ANN).unwrap().root();
    lone.must(ANN, Change::DeleteAccount);
    lone.must(BOB, Change::DeleteAccount);

    lone.restart(CACHE_BYTES);
    let file = lone.store.config().file(FileKind::Pages);
    let mut image = [Buffer::zeroed(PAGE_BYTES)];
    lone.disk.read(file, root.offset(), &mut image).unwrap();
    let zeros = [Arc::new(Buffer::zeroed(PAGE_BYTES))];
    lone.disk.write(file, root.offset(), &zeros).unwrap();
    lone.tidy();
    assert!(lone.store.damage(root).is_some());
    assert_eq!(lone.allocated(), only_ann);

    lone.store.patch(root, &image[0]);
    lone.tidy();
    assert_eq!(lone.allocated(), 0);
}
