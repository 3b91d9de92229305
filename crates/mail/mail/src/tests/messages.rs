use super::support::*;
use crate::folder::expunges::MAX_RUNS;
use crate::folder::folders::MAX_FOLDER_MESSAGES;
use crate::schema::{FolderState, keys, records};
use crate::*;

fn tamper(lone: &mut Lone, folder: FolderId, edit: impl Fn(&mut FolderState)) {
    let tree = lone.tree(ANN).unwrap();
    let result = lone.write(|pages| {
        let mut state = records::require(pages, tree, &keys::folder(folder))?;
        edit(&mut state);
        state.save(pages, tree)
    });
    result.unwrap();
}

#[test]
fn the_largest_append_reads_back_from_any_offset() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, upload(0));
    lone.must(ANN, upload(1));
    let new = NewMessage {
        prefix: text(8, MAX_PREFIX_BYTES),
        uploaded: Some((UPLOAD, 2 * PIECE_BYTES as u64)),
        structure: text(9, MAX_STRUCTURE_BYTES),
        flags: flags(Flags::DRAFT, &[&"k".repeat(32_000)]),
        ..message(PIECE_BYTES)
    };
    lone.must(ANN, append(new.clone()));
    let pieces = [0, 1].map(|seed| text(seed, PIECE_BYTES)).concat();
    let whole = [&new.prefix[..], &pieces, &new.last_piece].concat();
    for from in [0, 2047, 2048, 2 * PIECE_BYTES, whole.len() - 1, whole.len()] {
        assert!(lone.content(ANN, inbox, 1, from as u64) == whole[from..]);
    }
    assert_eq!(lone.content(ANN, inbox, 1, u64::MAX), []);
    let expected = Message {
        uid: Uid(1),
        modseq: ModSeq(2),
        flags: new.flags,
        date: new.date,
        bytes: whole.len() as u64,
        structure: new.structure,
        content: Packed::plain(whole[..PIECE_BYTES].to_vec()),
    };
    assert!(lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), u64::MAX)) == [expected]);
    assert!(is_over_limit(
        lone.change(ANN, append(message(PIECE_BYTES + 1)))
    ));
}

#[test]
fn a_store_that_changes_nothing_writes_nothing_to_the_mailbox() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 3);
    let edit = |edit, flags| store(inbox, set(EVERY), edit, flags);
    let first = lone.must(
        ANN,
        edit(FlagEdit::Add, flags(Flags::SEEN, &["a", "B", "A"])),
    );
    let stored = |modseq| Answer::Stored {
        modseq,
        conflicts: UidSet::new(),
    };
    assert_eq!(first, stored(Some(ModSeq(5))));
    let root = lone.tree(ANN).unwrap().root();
    let version = lone.store.version(root);
    for change in [
        edit(FlagEdit::Add, flags(Flags::SEEN, &["b"])),
        edit(FlagEdit::Remove, flags(Flags::DRAFT, &["c"])),
        edit(FlagEdit::Replace, flags(Flags::SEEN, &["b", "A"])),
    ] {
        assert_eq!(lone.must(ANN, change), stored(None));
    }
    assert_eq!(lone.store.version(root), version);
    assert_eq!(lone.open(ANN, INBOX).keywords, ["B", "a"]);
}

#[test]
fn keywords_are_limited_for_each_message_but_not_for_the_folder() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 40);
    let many = |uid: u32| Flags {
        system: 0,
        keywords: (0..3000).map(|n| format!("k{uid:02}-{n:04}")).collect(),
    };
    let watch = lone.open(ANN, INBOX).watch;
    for uid in 1..=40 {
        lone.must(ANN, store(inbox, set(uid..=uid), FlagEdit::Add, many(uid)));
    }
    let more = store(inbox, set(1..=1), FlagEdit::Add, many(2));
    assert!(is_over_limit(lone.change(ANN, more)));
    let bad = store(inbox, set(1..=1), FlagEdit::Add, flags(0, &["a b"]));
    assert!(matches!(lone.change(ANN, bad), Err(Refusal::Invalid(_))));
    let listed = lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), 0));
    assert!(listed.into_iter().map(|it| it.flags).eq((1..=40).map(many)));
    assert!(!lone.changes(ANN, watch).complete);
}

#[test]
fn the_quota_counts_copies_but_lets_mail_move() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, Change::SetQuota { bytes: Some(30) });
    lone.fill(inbox, 2);
    let over = Err(Refusal::OverQuota);
    assert_eq!(
        lone.change(ANN, copy(inbox, set(EVERY), INBOX, false)),
        over
    );
    assert_eq!(lone.change(ANN, append(message(11))), over);
    assert_eq!(lone.change(ANN, upload(0)), over);
    lone.must(ANN, append(message(10)));
    lone.must(ANN, copy(inbox, set(EVERY), INBOX, true));
    lone.expunge(ANN, inbox, set(4..=4));
    lone.must(ANN, append(message(9)));
    let (messages, bytes) = (3, 29);
    assert_eq!(
        lone.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
}

#[test]
fn the_last_uid_is_given_out_and_the_next_is_refused() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 2);
    tamper(&mut lone, inbox, |it| it.uid_next = Uid(u32::MAX - 1));
    assert!(is_over_limit(
        lone.change(ANN, copy(inbox, set(EVERY), INBOX, true))
    ));
    lone.must(ANN, append(message(1)));
    assert!(is_over_limit(lone.change(ANN, append(message(1)))));
    let opened = lone.open(ANN, INBOX);
    assert!(opened.uids.iter().eq([1, 2, u32::MAX - 1]));
    lone.expunge(ANN, inbox, set(EVERY));
    let expunged = lone.changes(ANN, opened.watch).expunged;
    assert_eq!(expunged, Expunged::These(opened.uids));
}

#[test]
fn a_full_folder_takes_no_more() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 1);
    tamper(&mut lone, inbox, |it| it.messages = MAX_FOLDER_MESSAGES);
    assert!(is_over_limit(lone.change(ANN, append(message(1)))));
}

#[test]
fn a_session_that_missed_too_many_expunges_is_told_what_is_left() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 1000);
    let early = lone.open(ANN, INBOX).watch;
    lone.expunge(ANN, inbox, set(1..=1));
    let later = lone.open(ANN, INBOX).watch;
    let gone: UidSet = (1..=MAX_RUNS as u32).map(|n| 2 * n + 1).collect();
    lone.expunge(ANN, inbox, gone.clone());
    let left = set(2..=1000) - &gone;
    assert_eq!(lone.changes(ANN, early).expunged, Expunged::AllBut(left));
    assert_eq!(lone.changes(ANN, later).expunged, Expunged::These(gone));
}

#[test]
fn sets_of_every_shape_survive_their_pages_and_the_wire() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(folder, 80_000);
    // The first two have exactly 4,096 members, where a set changes its form.
    let shapes: [UidSet; 6] = [
        (1..8192).step_by(2).collect(),
        (8192..24_576).step_by(4).collect(),
        // Bitmaps with a run and a gap between them, and on both sides of 65,536.
        ((9000..16_000).step_by(3).chain(17_000..17_100))
            .chain((50_000..80_000).step_by(9))
            .collect(),
        set(8191..=16_383),
        (8192..20_000).step_by(64).collect(),
        (1..=20_000).filter(|uid| uid % 7 < 3).collect(),
    ];
    for deleted in shapes {
        lone.must(ANN, add(folder, deleted.clone(), Flags::DELETED));
        let answer = lone.ask(ANN, Query::Marked { folder }).unwrap();
        let sent: Answer = postcard::from_bytes(&postcard::to_stdvec(&answer).unwrap()).unwrap();
        let unseen = set(1..=80_000);
        assert_eq!(sent, Answer::Marked { unseen, deleted });
        lone.must(
            ANN,
            store(folder, set(EVERY), FlagEdit::Replace, flags(0, &[])),
        );
    }
}

#[test]
fn scattered_uids_are_read_rightly_across_chunks_and_containers() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 10 * 8192);
    let is_kept = |uid: &u32| match uid / 8192 {
        // Exactly 4,096 in two adjacent chunks.
        1 | 2 => uid.is_multiple_of(4),
        0 | 4 => false,
        3 | 6 => true,
        _ => uid.is_multiple_of(3),
    };
    let kept: UidSet = (1..=10 * 8192).filter(is_kept).collect();
    lone.expunge(ANN, inbox, set(1..=10 * 8192) - &kept);
    for left in [kept.clone(), &kept & set(0..=3 * 8192 - 1)] {
        lone.expunge(ANN, inbox, &kept - &left);
        let sent = postcard::to_stdvec(&lone.open(ANN, INBOX).uids).unwrap();
        assert_eq!(postcard::from_bytes::<UidSet>(&sent).unwrap(), left);
    }
}
