//! Messages whose bytes are packed.

use bytes::Bytes;

use super::support::*;
use crate::*;

fn prose(bytes: usize) -> Vec<u8> {
    let lines = (0..).flat_map(|it| format!("This is line {it}.\r\n").into_bytes());
    lines.take(bytes).collect()
}

fn packed(text: &[u8]) -> NewMessage {
    let Packed { blocks, bytes, .. } = candor_pack::pack(text);
    NewMessage {
        last_piece: bytes,
        blocks,
        ..message(0)
    }
}

#[test]
fn any_part_can_be_read_across_prefix_upload_and_last_piece() {
    let (mut lone, inbox) = Lone::with_accounts(64 << 20);
    let (text, prefix) = (prose(3 * PIECE_BYTES), Bytes::from("Received: here\r\n"));
    let mut new = NewMessage {
        prefix,
        ..packed(&text)
    };
    let (upload, piece) = (UPLOAD, new.last_piece.split_to(30_001));
    lone.must(
        ANN,
        Change::Upload {
            upload,
            offset: 0,
            piece,
            mail_bytes: 0,
        },
    );
    new.uploaded = Some((upload, 30_001));
    let whole = [&new.prefix[..], &text].concat();
    lone.must(ANN, append(new));
    for from in [
        0,
        5,
        16,
        17,
        16_400,
        1_000_000,
        whole.len() - 1,
        whole.len(),
    ] {
        assert!(lone.content(ANN, inbox, 1, from as u64) == whole[from..]);
    }
    let query = Query::Content {
        folder: inbox,
        uid: Uid(1),
        offset: 2_000_000,
        length: 10,
    };
    let Ok(Answer::Content(found)) = lone.ask(ANN, query) else {
        panic!("no content");
    };
    assert_eq!(found.blocks.len(), 1);
}

#[test]
fn a_listing_has_no_more_bytes_than_were_asked_for() {
    let (mut lone, inbox) = Lone::with_accounts(64 << 20);
    lone.must(ANN, append(packed(&prose(100_000))));
    for (asked, held) in [(100, 0), (12_000, 16_384), (100_000, 100_000)] {
        let listed = lone.fetch(ANN, list(inbox, set(1..=1), ModSeq(0), asked));
        assert!(listed[0].content.unpack_from(0).unwrap() == prose(held));
    }
}

#[test]
fn sizes_and_quota_count_unpacked_bytes() {
    let (mut lone, inbox) = Lone::with_accounts(64 << 20);
    let new = packed(&prose(100_000));
    lone.must(
        ANN,
        Change::SetQuota {
            bytes: Some(399_999),
        },
    );
    lone.must(ANN, append(new.clone()));
    let batch = lone.spool(ANN, INBOX, &[new.clone(), new.clone()]);
    lone.must(ANN, batch);
    assert_eq!(lone.open(ANN, INBOX).folder.bytes, 300_000);
    assert!(lone.content(ANN, inbox, 3, 0) == prose(100_000));
    let batch = lone.spool(ANN, INBOX, std::slice::from_ref(&new));
    for change in [append(new), batch] {
        assert_eq!(lone.change(ANN, change), Err(Refusal::OverQuota));
    }
}

#[test]
fn blocks_that_do_not_fit_their_message_are_refused() {
    let (mut lone, _) = Lone::with_accounts(64 << 20);
    for blocks in [
        vec![Block::plain(10_001)],
        vec![Block::plain(1); MAX_BLOCKS + 1],
    ] {
        let new = NewMessage {
            blocks,
            ..message(10_000)
        };
        let batch = lone.spool(ANN, INBOX, std::slice::from_ref(&new));
        for change in [append(new), batch] {
            assert!(lone.change(ANN, change).is_err_and(|it| !it.is_temporary()));
        }
    }
    assert_eq!(lone.open(ANN, INBOX).folder.messages, 0);
}
