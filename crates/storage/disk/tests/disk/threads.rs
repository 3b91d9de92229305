use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use candor_disk::*;
use parking_lot::{Condvar, Mutex};

use crate::support::*;

/// Only a failing test waits this long.
const THREAD_WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A disk on which a write finishes only once a second one has begun.
#[derive(Default)]
struct Rendezvous {
    arrived: Mutex<u32>,
    changed: Condvar,
}

impl Disk for Rendezvous {
    fn read(&self, _: FileId, _: u64, _: &mut [Buffer]) -> Result<usize, DiskError> {
        panic!("an honest, untracked write needs no read")
    }

    fn write(&self, _: FileId, _: u64, _: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let mut arrived = self.arrived.lock();
        *arrived += 1;
        self.changed.notify_all();
        let wait =
            self.changed
                .wait_while_for(&mut arrived, |arrived| *arrived < 2, THREAD_WAIT_TIMEOUT);
        assert!(!wait.timed_out(), "the writes took turns");
        Ok(())
    }

    fn sync(&self, _: FileId) -> Result<(), DiskError> {
        Ok(())
    }

    fn segments(&self, _: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        Ok(Vec::new())
    }

    fn remove(&self, _: FileId) -> Result<(), DiskError> {
        Ok(())
    }

    fn length(&self, _: FileId) -> Result<u64, DiskError> {
        Ok(0)
    }
}

#[test]
fn writes_to_one_file_run_side_by_side() {
    let disk = FaultyDisk::new(Rendezvous::default(), untracked(1));
    thread::scope(|scope| {
        scope.spawn(|| put(&disk, PAGES, 0, 1));
        put(&disk, PAGES, 1, 1);
    });
}

#[test]
fn a_sleeping_write_holds_up_nothing_else() {
    let options = FaultOptions {
        stalls: StallMode::Sleep,
        ..untracked(1)
    };
    let disk = Arc::new(FaultyDisk::new(MemoryDisk::new(), options));
    disk.script(Rule::stall(
        PAGES,
        Operation::Write,
        10 * THREAD_WAIT_TIMEOUT,
    ));
    let stalled = disk.clone();
    let sleeper = thread::spawn(move || put(&stalled, PAGES, 0, 1));
    let (done, finished) = mpsc::channel();
    thread::spawn(move || {
        while disk.ledger().count(Fault::Stall).injected == 0 {
            thread::yield_now();
        }
        put(&disk, PAGES, 0, 2);
        disk.lose_cache();
        done.send(get(&disk, PAGES, 0)).unwrap();
    });
    assert_eq!(finished.recv_timeout(THREAD_WAIT_TIMEOUT), Ok(page(2)));
    assert!(!sleeper.is_finished());
}

#[test]
fn the_ledger_stays_exact_under_concurrent_writers() {
    const WRITERS: u64 = 8;
    for round in 0..30 {
        let rig = if round < 2 {
            Rig::on_files
        } else {
            Rig::in_memory
        }(untracked(round));
        let (disk, honest) = (&*rig, &MemoryDisk::new());
        disk.set_rates(
            Fault::LIES
                .into_iter()
                .fold(FaultRates::default(), |rates, lie| rates.with(lie, 0.1)),
        )
        .unwrap();
        thread::scope(|scope| {
            for writer in 0..WRITERS {
                scope.spawn(move || {
                    for fill in 0..200 {
                        match (writer, fill % 40) {
                            (0, 10) => disk.start_cache_fault(Filter::default()),
                            (0, 20) => disk.lose_cache(),
                            _ => {}
                        }
                        put(disk, PAGES, writer, fill);
                        put(honest, PAGES, writer, fill);
                    }
                });
            }
        });
        let length = disk.length(PAGES).unwrap().max(WRITERS * PAGE);
        let differs = |offset: &u64| {
            read(disk, PAGES, *offset, BLOCK_BYTES).0 != read(honest, PAGES, *offset, BLOCK_BYTES).0
        };
        let wrong: Vec<_> = (0..length).step_by(BLOCK_BYTES).filter(differs).collect();
        let listed: Vec<_> = disk
            .ledger()
            .damaged(PAGES)
            .iter()
            .map(|damage| damage.offset)
            .collect();
        assert_eq!(listed, wrong, "round {round}");
    }
}
