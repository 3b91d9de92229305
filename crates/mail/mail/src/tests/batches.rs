use candor_tree::Progress;

use super::support::*;
use crate::job::Stop;
use crate::message::uploads::KEPT_SECONDS;
use crate::*;

fn messages(count: usize, bytes: usize) -> Vec<NewMessage> {
    let numbered = |number: usize| NewMessage {
        last_piece: text(number as u8, bytes),
        structure: text(!(number as u8), 30),
        ..message(0)
    };
    (0..count).map(numbered).collect()
}

#[test]
fn the_largest_batch_is_hidden_until_a_later_active_has_finished_it() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let mut sent = messages(MAX_BATCH_MESSAGES, 3000);
    for message in &mut sent {
        message.flags = flags(Flags::SEEN, &["nineteen-bytes-long"]);
        (message.date.unix_seconds, message.date.zone_minutes) = (i64::MIN, i16::MIN);
    }
    for message in &mut sent[..MAX_BLOCKS] {
        message.blocks = vec![Block::plain(3000)];
    }
    (0..2).for_each(|index| _ = lone.must(ANN, upload(index)));
    sent[4000].uploaded = Some((UPLOAD, 2 * PIECE_BYTES as u64));
    sent[4000].last_piece = text(9, PIECE_BYTES);
    let change = lone.spool(ANN, INBOX, &sent);
    let call = lone.new_call(ANN, Operation::Change(change));
    assert_eq!(lone.attempt(&call).unwrap(), None);
    assert_eq!(lone.resume(ANN), Progress::More);

    // Neither its sender nor its age can take an upload from a batch that has begun.
    lone.must(ANN, Change::AbandonUpload { upload: UPLOAD });
    lone.restart(CACHE_BYTES);
    lone.served_seconds += 2 * KEPT_SECONDS;
    lone.tidy();
    let look = lone.new_call(ANN, Operation::Query(Query::Usage));
    let mut progress = Progress::More;
    while progress == Progress::More {
        assert!(matches!(lone.attempt(&look), Err(Stop::Unfinished)));
        let start = lone.store.end().position;
        progress = lone.resume(ANN);
        assert!(lone.store.end().position - start < 5 * PIECE_BYTES as u64 / 4);
    }
    for _ in 0..2 {
        let answer = lone.call(&call).unwrap().answer;
        assert!(matches!(answer, Answer::Appended { uid: Uid(1), .. }));
    }
    let saved = lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), 3000));
    assert_eq!(saved.len(), sent.len());
    for (saved, sent) in saved.iter().zip(&sent) {
        assert!(saved.structure == sent.structure && saved.flags == sent.flags);
        assert!(sent.uploaded.is_some() || saved.content.bytes == sent.last_piece);
    }
    let long = [0, 1, 9].map(|seed| text(seed, PIECE_BYTES)).concat();
    assert!(lone.content(ANN, inbox, 4001, 0) == long);
    lone.expunge(ANN, inbox, set(EVERY));
    lone.tidy();
    assert_eq!(lone.allocated(), 1);
}

#[test]
fn a_brief_batch_takes_one_transaction_that_logs_little_more_than_its_mail() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let mut sent = messages(128, 8000);
    for (number, message) in sent.iter_mut().step_by(4).enumerate() {
        message.flags = flags(Flags::SEEN, &[&format!("keyword{number}")]);
    }
    // The second time its pages have held other mail.
    for _ in 0..2 {
        let change = lone.spool(ANN, INBOX, &sent);
        let call = lone.new_call(ANN, Operation::Change(change));
        let start = lone.store.end().position;
        assert!(lone.attempt(&call).unwrap().is_some());
        assert!(lone.store.end().position - start < 5 * PIECE_BYTES as u64 / 4);
        let saved = lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), 8000));
        assert_eq!(saved.len(), sent.len());
        for (saved, sent) in saved.iter().zip(&sent) {
            assert!(saved.content.bytes == sent.last_piece && saved.flags == sent.flags);
        }
        lone.expunge(ANN, inbox, set(EVERY));
        lone.tidy();
        assert_eq!(lone.allocated(), 1);
        sent.reverse();
    }
}

#[test]
fn a_batch_can_claim_an_upload_for_every_message_too_long_for_its_spool() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let count = 1 + (MAX_BATCH_BYTES / MAX_SPOOLED_MESSAGE_BYTES) as usize;
    let mut sent = messages(count, 0);
    for (number, message) in sent.iter_mut().enumerate() {
        let upload = UploadId((u128::MAX - number as u128).to_be_bytes());
        let (offset, piece) = (0, text(number as u8, 20_000));
        lone.must(
            ANN,
            Change::Upload {
                upload,
                offset,
                piece,
                mail_bytes: 0,
            },
        );
        message.uploaded = Some((upload, 20_000));
    }
    let change = lone.spool(ANN, INBOX, &sent);
    lone.must(ANN, change);
    assert!(lone.content(ANN, inbox, count as u32, 0) == text((count - 1) as u8, 20_000));
}

#[test]
fn a_refused_batch_adds_nothing_and_its_spool_is_reclaimed() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let bytes = Some(2_999_999);
    lone.must(ANN, Change::SetQuota { bytes });
    let mut lacking = messages(2, 10);
    lacking[1].uploaded = Some((UPLOAD, 5));
    for (folder, sent, refusal) in [
        (INBOX, messages(30, 100_000), Refusal::OverQuota),
        ("Missing", messages(2, 10), Refusal::NoSuchFolder),
        (INBOX, lacking, Refusal::Unavailable),
    ] {
        let change = lone.spool(ANN, folder, &sent);
        assert_eq!(lone.change(ANN, change), Err(refusal));
    }
    let change = lone.spool(ANN, INBOX, &messages(MAX_BATCH_MESSAGES + 1, 1));
    assert!(is_over_limit(lone.change(ANN, change)));
    let Change::AppendBatch { folder, mut batch } = lone.spool(ANN, INBOX, &messages(2, 10)) else {
        panic!("no batch");
    };
    batch.messages[1].last_piece_bytes += 1;
    let forged = lone.change(ANN, Change::AppendBatch { folder, batch });
    assert!(matches!(forged, Err(Refusal::Invalid(_))));
    assert_eq!(lone.open(ANN, INBOX).folder.uid_next, Uid(1));
    lone.served_seconds += 2 * KEPT_SECONDS;
    lone.tidy();
    assert_eq!(lone.allocated(), 1);
}
