use bytes::Bytes;
use candor_replica::NodeId;
use candor_store::{Epoch, PageId};
use candor_tree::Tree;
use candor_tree::value::CHUNK_BYTES;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::records::{MAX_INLINE_BYTES, Stored};
use super::tagged::Unreadable;
use super::*;
use crate::job::Stop;
use crate::tests::support::*;
use crate::*;

const DATE: InternalDate = InternalDate {
    unix_seconds: 253_402_300_799,
    zone_minutes: -720,
};

/// A change's id, as level 1 kept it: origin, run, number, and what no task needs.
fn call() -> impl Serialize {
    let rest = (4_u64, true, 5_u64, (6_u32, 7_u64), Some(8_u64));
    (1_u32, 2_u64, 3_u64, rest)
}

fn bytes_of(record: &impl Stored) -> Vec<u8> {
    let mut bytes = Vec::new();
    record.encode(&mut bytes);
    bytes
}

fn untagged(fields: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&fields).unwrap()
}

/// Reads a record of level 1, and again once it has been written with tags.
fn upgraded<T: Stored>(fields: impl Serialize) -> T {
    T::decode(&bytes_of(&T::decode(&untagged(fields)).unwrap())).unwrap()
}

fn entry() -> Entry {
    Entry {
        modseq: ModSeq(128),
        flags: flags(Flags::SEEN, &["$Work"]),
        date: DATE,
        bytes: 5000,
        structure_bytes: 300,
        stored: StoredId(9),
        saved_unix_seconds: 0,
        id_salt: 0,
    }
}

#[test]
fn a_record_with_an_unknown_field_or_variant_is_refused() {
    let (id, uses) = (FolderId(7), Uses::SENT);
    let field_15 = [15 << 3, 1];
    let with_field = |known: Vec<u8>| [&known[..], &field_15].concat();
    let refusals = [
        Named::decode(&with_field(bytes_of(&Named::new(id, uses, 0)))).err(),
        Entry::decode(&with_field(bytes_of(&entry()))).err(),
        u64::decode(&with_field(bytes_of(&5_u64))).err(),
        // Within the tally of a header, and as a kind of owner.
        Header::decode(&[0x80, 0, 5 << 3 | 2, 2, 15 << 3, 1]).err(),
        Owner::decode(&[0x80, 0, 15 << 3 | 2, 0]).err(),
    ];
    assert_eq!(
        refusals,
        [(); 5].map(|()| Some(Unreadable::UnknownField(15)))
    );
}

#[test]
fn the_fields_are_those_of_protocol_buffers() {
    #[derive(PartialEq, prost::Message)]
    struct Same {
        #[prost(uint64, tag = "1")]
        references: u64,
        #[prost(bytes = "vec", tag = "2")]
        prefix: Vec<u8>,
        #[prost(uint32, repeated, packed = "false", tag = "4")]
        blocks: Vec<u32>,
    }
    let ours = StoredMessage {
        cooling: None,
        references: 300,
        prefix: text(1, 200),
        uploaded: None,
        blocks: vec![Block::plain(1), Block::plain(0)],
        tail: None,
    };
    let theirs = Same {
        references: 300,
        prefix: ours.prefix.to_vec(),
        blocks: vec![1 << 16 | 1, 0],
    };
    assert_eq!(bytes_of(&ours)[2..], prost::Message::encode_to_vec(&theirs));
}

#[test]
fn an_entry_has_the_bytes_of_level_1() {
    let date = (DATE.unix_seconds, DATE.zone_minutes);
    let flags = (Flags::SEEN, vec!["$Work"]);
    let old = (128_u64.to_le_bytes(), flags, date, 5000_u64, 300_u32, 9_u64);
    assert_eq!(bytes_of(&entry()), untagged(&old));
    assert_eq!(bytes_of(&upgraded::<Entry>(&old)), untagged(&old));
}

#[test]
fn a_listing_of_level_1_may_end_before_its_access_but_not_within_it() {
    let short = (("hash", Some(5_u64)), 7_u32, None::<u32>, 2_u32, 1_u32);
    let listing: Listing = upgraded(short);
    assert_eq!(listing.account.quota_bytes, Some(5));
    assert_eq!((listing.inbox, listing.timeline), (FolderId(7), Epoch(1)));
    assert_eq!(listing.access, Access::default());
    let long = (short, 1_u8, true, vec![("phone", [3_u8; 32], 4_u64)], false);
    let access = upgraded::<Listing>(&long).access;
    assert!(access.is_suspended && access.app_passwords[0].digest == [3; 32]);
    let (start, long) = (untagged(short).len() + 1, untagged(long));
    assert!((start..long.len()).all(|end| Listing::decode(&long[..end]).is_err()));
}

#[test]
fn a_folder_of_level_1_has_any_of_its_last_fields() {
    let counts: [u64; 14] = std::array::from_fn(|index| index as u64 + 1);
    let origin = (7_u32, true, 8_u64, 1_u32, 9_u32, 10_u64, false);
    let (source, absent, skips) = ((11_u32, true), [0_u8, 2], (3_u64, 2_u64, 1_u64));
    let summary = |folder: FolderState| {
        assert_eq!((folder.id, folder.recent), (FolderId(1), 14));
        let source = folder.origin.and_then(|it| it.source);
        let origin = folder.origin.map(|it| it.phase);
        (origin, source.map(|it| it.validity.0), folder.skips.modseqs)
    };
    let filling = Some(Phase::Filling);
    assert_eq!(summary(upgraded(counts)), (None, None, 0));
    assert_eq!(summary(upgraded((counts, absent, skips))), (None, None, 3));
    assert_eq!(summary(upgraded((counts, origin))), (filling, None, 0));
    let found = summary(upgraded((counts, origin, absent, skips)));
    assert_eq!(found, (filling, None, 3));
    let found = summary(upgraded((counts, origin, source, skips)));
    assert_eq!(found, (filling, Some(11), 3));
    let raised: FolderState = upgraded((counts, absent, skips, 12_u32));
    assert_eq!(raised.raised_validity, Some(UidValidity(12)));
}

/// The fixtures hold the other kinds of task.
#[test]
fn tasks_and_owners_of_level_1_keep_their_meaning() {
    let Intent { receipt, task } = upgraded((call(), 2_u32, "old", "new"));
    assert_eq!((receipt.origin.0, receipt.run, receipt.number), (1, 2, 3));
    assert!(matches!(task, Task::Rename(it) if it.from == "old" && it.to == "new"));
    let task = upgraded::<Intent>((call(), 3_u32, 9_u32)).task;
    assert!(matches!(task, Task::Remove(FolderId(9))));
    let (blocks, date) = (vec![(9_u16, 8_u16)], (-1_i64, 60_i16));
    let uploaded = Some(([1_u8; 16], 2_u64));
    let message = (uploaded, 3_u32, 4_u32, blocks, (1_u8, vec!["k"]), date);
    let batch = (9_u32, 10_u64, 11_u32, [7_u8; 16], vec![message]);
    let Task::Append(batch) = upgraded::<Intent>((call(), 4_u32, batch)).task else {
        panic!("it is no batch");
    };
    let message = &batch.messages[0];
    assert_eq!((batch.first, batch.spool), (Uid(11), UPLOAD));
    assert_eq!((message.structure_bytes, message.last_piece_bytes), (3, 4));
    assert_eq!(message.blocks[0].packed_bytes, 8);
    assert_eq!(
        (message.date.unix_seconds, &message.flags),
        (-1, &flags(1, &["k"]))
    );

    let (address, root) = (address(ANN), PageId(5));
    let owner: Owner = upgraded((0_u32, ANN, 5_u32));
    assert_eq!(owner, Owner::Mailbox { address, root });
    assert_eq!(upgraded::<Owner>(8_u32), Owner::DeletedMail);
}

#[test]
fn a_receipt_gives_back_the_answer_or_refusal() {
    let read_back = |receipt: Receipt| Receipt::decode(&bytes_of(&receipt)).unwrap();
    let (uid_validity, uid) = (UidValidity(7), Uid(3));
    let (modseq, conflicts) = (Some(ModSeq(0)), set(2..=9));
    for answer in [
        Answer::Done,
        Answer::Filed(vec![Uid(1), Uid(70_000)]),
        Answer::Filed(Vec::new()),
        Answer::Expunged([1, 9].into()),
        Answer::Expunged(Default::default()),
        Answer::Created(0),
        Answer::FolderDeleted(FolderId(4)),
        Answer::Appended { uid_validity, uid },
        Answer::Stored { modseq, conflicts },
        Answer::Script(Ok(Bytes::new())),
        Answer::Script(Err(ScriptRefusal::IsActive)),
        Answer::Sending(Sending::InDoubt),
        Answer::Revival(Revival::Taken),
    ] {
        let found = read_back(Receipt::of_answer(answer.clone()).unwrap());
        assert!(matches!(found, Receipt::Answered(_)));
        assert_eq!(found, Receipt::of_answer(answer).unwrap());
    }
    for refusal in [Refusal::OverQuota, Refusal::Invalid("why".into())] {
        let Receipt::Refused(reason) = read_back(Receipt::of_refusal(refusal.clone()).unwrap())
        else {
            panic!("it is no refusal");
        };
        assert_eq!(Refusal::from(reason), refusal);
    }
}

/// A page of the directory or the graveyard must hold all that it says of an address.
#[test]
fn the_largest_record_of_an_address_does_not_spill() {
    let password = AppPassword {
        name: "n".repeat(MAX_APP_NAME_BYTES),
        digest: [0xff; 32],
        created_unix_seconds: u64::MAX,
    };
    let life = AccountId {
        inbox: FolderId(u32::MAX),
        created_in: Epoch(u32::MAX),
    };
    let mut spent = Spent::default();
    (0..1000).for_each(|it| spent.insert(UidValidity(u32::MAX - it)));
    spent.shorten_lists();
    let mut former = Former {
        last_validity: None,
        had_aliases: true,
        earlier_lines: Vec::from_iter((0..100).map(|_| Line {
            accounts: vec![life; 2],
        })),
        is_marked: true,
        keeps_up_with_epochs: true,
        line: vec![life; crate::account::former::MAX_LINE],
        account: Account {
            password_hash: "h".repeat(crate::account::accounts::MAX_HASH_BYTES),
            quota_bytes: Some(u64::MAX),
        },
        access: Access {
            is_suspended: true,
            app_passwords: vec![password; MAX_APP_PASSWORDS],
            has_active_script: true,
        },
        spent,
    };
    former.trim();
    assert!(bytes_of(&former).len() <= MAX_INLINE_BYTES);
}

#[test]
fn the_largest_batch_fits_in_a_record() {
    let message = |index: usize| BatchMessage {
        uploaded: (index < 513).then_some((UPLOAD, 1 << 20)),
        structure_bytes: 50_000,
        last_piece_bytes: 50_000,
        blocks: vec![Block::plain(u16::MAX); usize::from(index < MAX_BLOCKS)],
        flags: flags(31, &["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"]),
        date: DATE,
    };
    let intent = Intent {
        receipt: ReceiptId {
            origin: NodeId(u32::MAX),
            run: u64::MAX,
            number: u64::MAX,
        },
        task: Task::Append(Batch {
            folder: FolderId(u32::MAX),
            modseq: ModSeq(u64::MAX),
            first: Uid(u32::MAX),
            spool: UPLOAD,
            messages: (0..MAX_BATCH_MESSAGES).map(message).collect(),
        }),
    };
    assert!(bytes_of(&intent).len() <= CHUNK_BYTES);
}

#[test]
fn whatever_is_read_from_garbled_bytes_can_be_written_and_read_again() {
    fn garble<T: Stored>(fields: impl Serialize, random: &mut ChaCha8Rng) {
        let old = untagged(fields);
        let samples = [bytes_of(&T::decode(&old).unwrap()), old];
        for mut bytes in samples.into_iter().cycle().take(20_000) {
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..bytes.len());
                bytes[at] = random.random::<u8>() >> random.random_range(0..8);
            }
            bytes.truncate(random.random_range(0..4 * bytes.len()));
            if let Ok(record) = T::decode(&bytes) {
                let written = bytes_of(&record);
                assert_eq!(bytes_of(&T::decode(&written).unwrap()), written);
            }
        }
    }
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let plan = (
        1_u32,
        set(1..=99),
        2_u64,
        0_u32,
        2_u32,
        (1_u8, vec!["k"]),
        Some(3_u64),
        true,
    );
    garble::<Intent>((call(), 0_u32, plan), random);
    let origin = (7_u32, true, 8_u64, 1_u32, 9_u32, 10_u64, false);
    garble::<FolderState>(([300_u64; 14], origin, 11_u32, true, [1_u64; 3]), random);
    garble::<StoredMessage>((1_u64, "trace", None::<u8>, vec![(9_u16, 8_u16)]), random);
    garble::<Owner>((0_u32, ANN, 5_u32), random);
}

#[test]
fn a_change_records_the_level_and_a_higher_one_refuses_changes() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let (tree, key) = (Tree::fixed(1), &[7]);
    let found = lone.read(|pages| records::require::<u64>(pages, tree, key));
    assert_eq!(found.unwrap(), LEVEL);
    (lone.write(|pages| records::put(pages, tree, key, &(LEVEL + 1)))).unwrap();
    let call = lone.new_call(ANN, Operation::Change(create_folder("a")));
    assert!(matches!(lone.attempt(&call), Err(Stop::Broken(why)) if why.contains("upgrade")));
}

#[test]
fn a_database_with_no_level_is_written_at_the_lowest_served_one_until_a_change_raises_it() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    (lone.write(|pages| records::delete(pages, Tree::fixed(1), &[7]))).unwrap();
    lone.must(ANN, create_folder("a"));
    assert_eq!(
        lone.read(super::level::of).unwrap(),
        crate::LOWEST_WRITTEN_LEVEL
    );
    for to in [LEVEL, LEVEL, 2] {
        lone.must(ANN, crate::Change::RaiseLevel { to });
        assert_eq!(lone.read(super::level::of).unwrap(), LEVEL);
    }
    let beyond = crate::Change::RaiseLevel { to: LEVEL + 1 };
    let call = lone.new_call(ANN, Operation::Change(beyond));
    assert!(matches!(lone.attempt(&call), Err(Stop::Broken(_))));
}
