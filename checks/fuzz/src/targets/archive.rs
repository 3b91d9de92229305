//! The names and objects of an archive, as one who has the key could forge them.

use candor_archive::fuzzing;
use candor_disk::{DatabaseId, MemoryDisk};
use candor_store::{Config, Epoch, Identity, Interrupt, JobId, OpenMode, PageCache, PageId};
use candor_store::{Position, Store};

const IDENTITY: Identity = Identity([1; 16]);

pub fn run(input: &[u8]) {
    fuzzing::decode(input, IDENTITY);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (config, disk) = (Config::new(DatabaseId(0), IDENTITY), MemoryDisk::new());
    let opening = Store::open(config, PageCache::new(1 << 20), OpenMode::Create);
    let mut store = opening.finish(&disk).expect("memory does not fail");
    store.lead(Epoch(1)).expect("the epoch is new");
    for byte in 0..3 {
        store.commit(store.end().position);
        store.settle(&disk);
        _ = store.write(JobId(1), |pages| {
            pages.edit(PageId(3))?[usize::from(byte)] = byte;
            Ok::<_, Interrupt>(())
        });
    }
    fuzzing::samples(&store.export_log(Position::START, 1 << 20).finish(&disk))
}
