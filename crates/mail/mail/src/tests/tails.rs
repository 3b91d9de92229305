//! The room that mail takes once its tails share pages. `--nocapture` prints it.

use std::collections::BTreeMap;
use std::ops::Range;

use candor_store::{PAGE_BYTES, PAYLOAD_BYTES};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::*;
use crate::schema::keys::{self, Part};
use crate::schema::{StoredId, StoredMessage, records};
use crate::*;

/// Ann's INBOX, with the length of each UID's body.
pub(super) struct Inbox {
    pub lone: Lone,
    id: FolderId,
    lengths: BTreeMap<u32, usize>,
    last_uid: u32,
    random: ChaCha8Rng,
}

impl Inbox {
    pub fn new() -> Self {
        let (lone, id) = Lone::with_accounts(CACHE_BYTES);
        Self {
            lone,
            id,
            lengths: BTreeMap::new(),
            last_uid: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    pub fn deliver(&mut self, count: usize, lengths: Range<usize>) {
        for _ in 0..count {
            let length = self.random.random_range(lengths.clone());
            self.last_uid += 1;
            let message = NewMessage {
                last_piece: text(self.last_uid as u8, length),
                structure: text(2, 500),
                ..message(0)
            };
            self.lone.must(ANN, append(message));
            self.lengths.insert(self.last_uid, length);
            self.lone.tidy();
        }
    }

    pub fn expunge(&mut self, uids: impl IntoIterator<Item = u32>) {
        let uids = UidSet::from_iter(uids);
        self.lengths.retain(|&uid, _| !uids.contains(uid));
        self.lone.expunge(ANN, self.id, uids);
    }

    pub fn assert_whole(&mut self) {
        (self.lone.read(|it| invariants::check(it, Leaks::Forbidden))).unwrap();
        for (&uid, &length) in &self.lengths {
            for from in [0, self.random.random_range(0..length)] {
                let found = self.lone.content(ANN, self.id, uid, from as u64);
                assert!(found == text(uid as u8, length)[from..], "UID {uid}");
            }
        }
    }

    /// What so many pages hold for each message beside its body.
    fn overhead_bytes(&self, pages: u32) -> usize {
        (pages as usize * PAGE_BYTES - self.lengths.values().sum::<usize>()) / self.lengths.len()
    }
}

#[test]
fn the_file_takes_about_a_kilobyte_more_than_each_body() {
    for lengths in [2100..4800, 20_000..70_000] {
        let mut inbox = Inbox::new();
        inbox.deliver(2000, lengths.clone());
        inbox.assert_whole();
        let bytes = inbox.overhead_bytes(inbox.lone.store.page_count());
        assert!(
            bytes < 1200,
            "bodies of {lengths:?} take {bytes} bytes more"
        );
    }
}

#[test]
fn scattered_expunges_leave_no_room_unused() {
    let mut inbox = Inbox::new();
    inbox.deliver(1600, 2100..14_000);
    inbox.expunge((1..=1600).filter(|uid| uid % 4 > 0));
    inbox.assert_whole();
    inbox.lone.tidy();
    inbox.assert_whole();
    let allocated = inbox.lone.allocated();
    assert!(inbox.overhead_bytes(allocated) < 2000);
}

#[test]
fn thousands_of_tails_of_one_byte_take_no_long_step() {
    let mut inbox = Inbox::new();
    inbox.deliver(2000, PAYLOAD_BYTES + 1..PAYLOAD_BYTES + 2);
    inbox.expunge([1000]);
    let start = inbox.lone.store.end().position;
    inbox.lone.tidy();
    assert!(inbox.lone.store.end().position - start < 2 * PAGE_BYTES as u64);
    inbox.assert_whole();
}

#[test]
fn a_tail_that_outlives_many_neighbours_stays_in_a_few_fragments() {
    let mut inbox = Inbox::new();
    inbox.deliver(2, 14_000..14_001);
    let tree = inbox.lone.tree(ANN).unwrap();
    for _ in 0..100 {
        inbox.deliver(16, 2100..14_000);
        while inbox.lengths.len() > 20 {
            let place = inbox.random.random_range(2..inbox.lengths.len());
            inbox.expunge(inbox.lengths.keys().nth(place).copied());
            inbox.lone.tidy();
        }
        let key = keys::stored(StoredId(2), Part::Record);
        let stored =
            (inbox.lone).read(|pages| records::require::<StoredMessage>(pages, tree, &key));
        assert!(stored.unwrap().tail.unwrap().fragments.len() <= 6);
        inbox.assert_whole();
    }
}

#[test]
fn an_expunge_of_neighbours_leaves_no_gap_in_a_page_that_it_has_freed() {
    let mut inbox = Inbox::new();
    // With this seed, closing gaps shuffles the tails so that the last expunge comes to a page twice.
    inbox.random = ChaCha8Rng::seed_from_u64(1660);
    inbox.deliver(48, 2100..9000);
    let mut uids = 1..49;
    while uids.len() > 6 {
        let uid = match inbox.random.random() {
            true => uids.next(),
            false => uids.next_back(),
        };
        inbox.expunge(uid);
        inbox.lone.tidy();
    }
    inbox.expunge(uids.take(5));
    inbox.assert_whole();
}
