//! A database's part in cold mail.

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::*;
use crate::*;

const CACHE_BYTES: usize = 64 << 20;

impl Lone {
    pub fn ask_cold(&mut self, who: &str, query: ColdQuery) -> Result<ColdAnswer, Refusal> {
        match self.ask(who, Query::Cold(query))? {
            Answer::Cold(answer) => Ok(*answer),
            other => panic!("{other:?}"),
        }
    }

    pub fn bodies(&mut self, who: &str, saved_by_unix_seconds: u64) -> Vec<Body> {
        let (mut all, mut start) = (Vec::new(), Some(Bytes::new()));
        while let Some(from) = start {
            let query = ColdQuery::Bodies {
                from,
                saved_by_unix_seconds,
            };
            let Ok(ColdAnswer::Bodies { bodies, next, .. }) = self.ask_cold(who, query) else {
                panic!("no bodies");
            };
            all.extend(bodies);
            start = next;
        }
        all
    }

    /// The change that uploads a hot message, or frees the pages of one that is uploaded.
    fn next_change(&mut self, who: &str, body: Body) -> ColdChange {
        let (id, object, mut bytes) = (
            body.id,
            body.temperature.object().map(|it| it.name),
            Vec::new(),
        );
        loop {
            let offset = bytes.len() as u64;
            match self.ask_cold(who, ColdQuery::Movable { id, object, offset }) {
                Ok(ColdAnswer::Movable { total_bytes, .. }) if total_bytes == offset => break,
                Ok(ColdAnswer::Movable { piece, .. }) if !piece.is_empty() => bytes.extend(piece),
                other => panic!("{other:?}"),
            }
        }
        let step = match body.temperature {
            Temperature::Uploaded(object, uploaded) => {
                assert!(self.objects[&object.name] == bytes);
                ColdStep::FreePages(uploaded)
            }
            _ => {
                let object = ColdObject {
                    cluster: [1; 16],
                    name: ObjectName((self.objects.len() as u128).to_be_bytes()),
                    key: [2; 32],
                    bytes: bytes.len() as u64,
                };
                self.objects.insert(object.name, bytes.into());
                ColdStep::NoteUpload(object, self.unix_seconds)
            }
        };
        let epoch = self.time().epoch;
        ColdChange {
            id,
            epoch,
            object,
            step,
        }
    }

    pub fn cool_further(&mut self, who: &str, body: Body) -> Result<Answer, Refusal> {
        let change = self.next_change(who, body);
        self.change(who, Change::Cold(change.into()))
    }

    pub fn cool_all(&mut self, who: &str) {
        let is_warm = |it: &Body| !matches!(it.temperature, Temperature::Cold(_));
        while let Some(body) = self.bodies(who, u64::MAX).into_iter().find(is_warm) {
            self.cool_further(who, body).unwrap();
        }
    }

    /// As the asker's node completes it.
    pub fn with_objects(&self, answer: Answer) -> Answer {
        match answer {
            Answer::Cold(cold) => {
                let ColdAnswer::Piece(piece) = *cold else {
                    panic!("{cold:?}");
                };
                let ObjectRange { object, range } = piece.needs.clone();
                let bytes =
                    self.objects[&object.name].slice(range.start as usize..range.end as usize);
                Answer::Content(piece.fill(bytes))
            }
            other => other,
        }
    }
}

/// Some of its blocks pack, and some do not. Returns it with all its bytes.
fn packed_message(random: &mut ChaCha8Rng, bytes: usize) -> (NewMessage, Vec<u8>) {
    let mut content = Vec::new();
    while content.len() < bytes {
        let (mut run, is_noise) = (vec![b'a'; random.random_range(1..70_000)], random.random());
        if is_noise {
            random.fill(&mut run[..]);
        }
        content.extend(run);
    }
    content.truncate(bytes);
    let (packed, prefix) = (
        candor_pack::pack(&content),
        text(1, random.random_range(0..300)),
    );
    let all = [&prefix[..], &content].concat();
    let message = NewMessage {
        prefix,
        last_piece: packed.bytes,
        blocks: packed.blocks,
        ..message(0)
    };
    (message, all)
}

#[test]
fn a_database_remembers_that_it_has_freed_pages_though_either_shared_tree_is_made_anew() {
    for tree in [1, 2].map(candor_tree::Tree::fixed) {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        let has_cooled = |lone: &mut Lone| lone.ask_cold(ANN, ColdQuery::HasCooled);
        let mut random = ChaCha8Rng::seed_from_u64(1);
        lone.must(ANN, append(packed_message(&mut random, 300_000).0));
        assert_eq!(has_cooled(&mut lone), Ok(ColdAnswer::HasCooled(false)));
        lone.cool_all(ANN);
        (lone.write(|pages| crate::schema::records::delete(pages, tree, &[70]))).unwrap();
        assert_eq!(has_cooled(&mut lone), Ok(ColdAnswer::HasCooled(true)));
    }
}

#[test]
fn every_range_of_a_cold_message_reads_as_before_and_is_secured_first() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for uid in (1..=30).map(Uid) {
        let bytes = random.random_range(50_000..400_000);
        let (message, all) = packed_message(&mut random, bytes);
        lone.must(ANN, append(message));
        let listing = || list(folder, set(uid.0..=uid.0), ModSeq(0), 4096);
        let before = lone.fetch(ANN, listing());
        lone.cool_all(ANN);
        assert_eq!(lone.fetch(ANN, listing()), before);
        assert!(lone.content(ANN, folder, uid.0, 0) == all);
        for _ in 0..40 {
            let offset = random.random_range(0..[20_000, all.len() as u64][uid.0 as usize % 2]);
            let length = random.random_range(1..100_000);
            let answer = lone
                .ask(
                    ANN,
                    Query::Content {
                        folder,
                        uid,
                        offset,
                        length,
                    },
                )
                .unwrap();
            let range = offset..offset + length;
            let secured = lone
                .ask(ANN, Query::Cold(ColdQuery::Secure { folder, uid, range }))
                .unwrap();
            if let Answer::Cold(cold) = &answer {
                let ColdAnswer::Piece(piece) = &**cold else {
                    panic!()
                };
                assert!(offset >= HOT_START_BYTES);
                assert_eq!(
                    secured,
                    Answer::Cold(ColdAnswer::Needs(piece.needs.clone()).into())
                );
            }
            let Answer::Content(piece) = lone.with_objects(answer) else {
                panic!()
            };
            let found = piece.unpack_from(offset).unwrap();
            assert!(!found.is_empty() && all[offset as usize..].starts_with(&found));
        }
    }
}

#[test]
fn only_large_mail_that_is_old_enough_is_listed_and_its_copies_once() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let (old, large) = (lone.unix_seconds, MAX_UNCOOLED_BYTES as usize + 1);
    for bytes in [100, large, large - 3000] {
        lone.must(ANN, append(message(bytes)));
    }
    lone.must(ANN, copy(inbox, set(EVERY), INBOX, false));
    lone.unix_seconds += 10;
    lone.must(ANN, append(message(large)));
    let counts = [old - 1, old, old + 10].map(|it| lone.bodies(ANN, it).len());
    assert_eq!(counts, [0, 1, 2]);
}

#[test]
fn a_change_holds_only_for_the_message_that_was_read() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let next = |lone: &mut Lone| {
        let body = lone.bodies(ANN, u64::MAX)[0];
        lone.next_change(ANN, body)
    };
    let make = |lone: &mut Lone, change: ColdChange| lone.change(ANN, Change::Cold(change.into()));
    const STALE: Result<Answer, Refusal> = Err(Refusal::NoSuchMessage);
    lone.must(ANN, append(message(100_000)));
    let of_deleted_account = next(&mut lone);
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    lone.must(ANN, append(message(100_000)));
    assert_eq!(make(&mut lone, of_deleted_account), STALE);

    let of_last_epoch = next(&mut lone);
    lone.lead();
    assert_eq!(make(&mut lone, of_last_epoch), STALE);

    let [first, rival] = [(); 2].map(|()| next(&mut lone));
    assert_eq!(make(&mut lone, first), Ok(Answer::Done));
    assert_eq!(make(&mut lone, rival), STALE);

    // Another task has mended the object, and so begun the wait again.
    let (early, ColdStep::NoteUpload(object, uploaded)) = (next(&mut lone), first.step) else {
        panic!();
    };
    let step = ColdStep::NoteUpload(object, uploaded + 1);
    assert_eq!(
        make(&mut lone, ColdChange { step, ..early }),
        Ok(Answer::Done)
    );
    assert_eq!(make(&mut lone, early), STALE);

    let free = next(&mut lone);
    assert_eq!(make(&mut lone, free), Ok(Answer::Done));
    assert_eq!(make(&mut lone, free), STALE);
    assert_eq!(make(&mut lone, ColdChange { step, ..free }), STALE);
}

#[test]
fn nothing_is_cooled_below_its_level() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, append(message(100_000)));
    lone.cluster_level = Some(COLD_LEVEL - 1);
    lone.write(|pages| crate::schema::level::set(pages, COLD_LEVEL - 1))
        .unwrap();
    let body = lone.bodies(ANN, u64::MAX)[0];
    assert!(matches!(
        lone.cool_further(ANN, body),
        Err(Refusal::Invalid(_))
    ));
}

#[test]
fn cold_mail_keeps_little_more_than_its_hot_start() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    (0..20).for_each(|_| _ = lone.must(ANN, append(message(500_000))));
    (0..3).for_each(|index| _ = lone.must(ANN, upload(index)));
    lone.must(ANN, append_uploaded(3));
    let (hot, last) = (lone.allocated(), lone.content(ANN, inbox, 21, 0));
    lone.cool_all(ANN);
    lone.tidy();
    assert!(
        hot > 800 && lone.allocated() < 30,
        "{hot} {}",
        lone.allocated()
    );
    assert!(lone.content(ANN, inbox, 21, 0) == last);
}
