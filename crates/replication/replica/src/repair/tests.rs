//! Repair between two running copies whose maps have no fingerprints, as after an upgrade.

use candor_disk::{Disk, FileKind, MemoryDisk};
use candor_store::{Epoch, Event, JobId, MapDraft, OpenMode, PageCache, Store};

use super::*;
use crate::Action;

const PAGE: PageId = PageId(0);
const OTHER: NodeId = NodeId(1);

struct OldCopy {
    cx: Context,
    repair: Repair,
    disk: MemoryDisk,
}

impl OldCopy {
    /// Whatever the content, the page has the same version.
    fn with_page_of(content: u8) -> Self {
        let (mut cx, disk) = (Context::of_new_copy(), MemoryDisk::new());
        let (store, mut draft) = (&mut cx.store, MapDraft::default());
        store.lead(Epoch(1)).unwrap();
        store.commit(store.end().position);
        store.settle(&disk);
        draft.observe(store.end().last);
        (store.write(JobId(1), |it| it.overwrite(PAGE).map(|it| it.fill(content)))).unwrap();
        let (config, end) = (*store.config(), store.end());
        store.commit(end.position);
        store.settle(&disk);
        store.request_checkpoint();
        store.settle(&disk);
        for kind in [FileKind::Log, FileKind::Root] {
            disk.remove(config.file(kind)).unwrap();
        }
        draft.raise(PAGE, end.last.position);
        let map = draft.branch(end, Epoch(1 + Epoch::TIMELINE_GAP), config.identity, &[]);
        map.unwrap().install(config).finish(&disk).unwrap();
        let opening = Store::open(config, PageCache::new(1 << 20), OpenMode::Existing);
        cx.store = opening.finish(&disk).unwrap();
        cx.up.insert(OTHER);
        cx.note_dismissed_source(OTHER);
        let repair = Repair::default();
        Self { cx, repair, disk }
    }

    fn open_epoch(&mut self, epoch: u32, nonce: u64) {
        let store = &mut self.cx.store;
        store.lead(Epoch(epoch + Epoch::TIMELINE_GAP)).unwrap();
        store.mark(1, nonce).unwrap();
        store.commit(store.end().position);
        store.settle(&self.disk);
    }

    fn next_message(&mut self) -> Message {
        for _ in 0..10 {
            self.repair.wake();
            self.repair.advance(&mut self.cx, false);
            for event in self.cx.store.settle(&self.disk) {
                if let Event::Ready(job) = event {
                    self.repair.source.ready(job);
                }
            }
            if let Some(Action::Send(_, message)) = self.cx.actions.pop_front() {
                return message;
            }
        }
        panic!("it sends nothing");
    }

    /// Whether a copy in epoch 2, with nonce 7, takes this one's page for its lost one.
    fn supplies_its_page(mut self) -> bool {
        let mut asker = Self::with_page_of(1);
        asker.open_epoch(2, 7);
        let store = &mut asker.cx.store;
        asker.disk.truncate(store.config().file(FileKind::Pages), 0);
        for _ in 0..2 {
            assert!(store.read(JobId(1), |it| it.read(PAGE).map(drop)).is_err());
            store.settle(&asker.disk);
        }
        let Message::FetchPages {
            id,
            pages,
            through,
            epochs,
        } = asker.next_message()
        else {
            panic!("it does not ask");
        };
        (self.repair.source).asked(&mut self.cx, OTHER, id, pages, through, epochs);
        let Message::Pages(answer) = self.next_message() else {
            panic!("it does not answer");
        };
        assert!(answer.images[0].is_some());
        asker.repair.peer_answered(&mut asker.cx, OTHER, answer);
        asker.cx.store.pending().is_empty()
    }
}

#[test]
fn a_running_fork_supplies_no_page_that_has_no_fingerprint() {
    assert!(!OldCopy::with_page_of(2).supplies_its_page());
    let mut went_on = OldCopy::with_page_of(2);
    went_on.open_epoch(3, 8);
    assert!(!went_on.supplies_its_page());
}

#[test]
fn a_later_epoch_id_proves_a_page_that_has_no_fingerprint() {
    let mut peer = OldCopy::with_page_of(1);
    peer.open_epoch(2, 7);
    assert!(peer.supplies_its_page());
}

#[test]
fn one_fault_that_three_copies_find_far_apart_is_one_episode() {
    let pacer = Pacer::default();
    let mut copies = [(); 3].map(|()| (Repair::default(), Context::of_new_copy()));
    copies.iter_mut().for_each(|it| it.1.pacer = pacer.clone());
    let mut now = Duration::ZERO;
    for finder in 0..copies.len() {
        now += Duration::from_secs(20);
        copies
            .iter_mut()
            .for_each(|(repair, cx)| repair.heed_blame(cx));
        let (repair, cx) = &mut copies[finder];
        cx.now = now;
        let fault = PageFault {
            file: cx.store.config().file(candor_disk::FileKind::Pages),
            page: PageId(0),
            expected: candor_store::Lsn::NEVER,
            damage: candor_store::Damage::Blank,
        };
        repair.fault_found(cx, fault);
    }
    assert_eq!(pacer.lies(now).map(|it| it.episodes), Some(1));
}
