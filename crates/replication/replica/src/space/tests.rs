use std::ops::Range;

use candor_disk::{Buffer, DiskError, MemoryDisk, SegmentName};

use super::*;

const GIB: u64 = 1 << 30;

/// A disk of any size that cannot reserve, and whose files are as long as it is told.
struct Unreserving {
    space: DiskSpace,
    footprint: Footprint,
}

impl Unreserving {
    fn assess(&self, gauge: &SpaceGauge, copies: u32) -> Fullness {
        let mut state = gauge.state.lock();
        for database in (0..copies).map(DatabaseId) {
            state.copies.insert(database, self.footprint);
            for kind in FileKind::ALL {
                let holding = state.files.entry(FileId { database, kind }).or_default();
                holding.held_bytes = self.footprint.wanted_bytes(kind, Reserve::default());
            }
        }
        state.disk = Some(self.space);
        state.assess();
        state.report.unwrap().fullness
    }
}

fn new_copy(ring_bytes: u64) -> Footprint {
    Footprint {
        ring_bytes,
        ..Footprint::default()
    }
}

#[test]
fn a_large_disk_takes_mail_until_a_hundredth_is_left_and_recovers_without_flapping() {
    let (gauge, ring_bytes) = (SpaceGauge::default(), 256 * MIB);
    let fullness_at = |free_gib| {
        let disk = Unreserving {
            space: DiskSpace {
                total_bytes: 10_000 * GIB,
                free_bytes: free_gib * GIB,
            },
            footprint: Footprint {
                page_bytes: 200 * GIB,
                log_bytes: ring_bytes,
                ..new_copy(ring_bytes)
            },
        };
        disk.assess(&gauge, 48)
    };
    use Fullness::*;
    assert_eq!(
        [105, 95, 105, 52, 47, 52, 70, 120].map(fullness_at),
        [
            Normal, NearlyFull, NearlyFull, NearlyFull, Full, Full, NearlyFull, Normal
        ]
    );
}

#[test]
fn rings_that_have_yet_to_grow_count_in_full() {
    for (total_mib, copies, spare_mib) in [(300, 1, 200..216), (400, 6, 0..1), (64, 3, 0..1)] {
        let (gauge, disk) = (SpaceGauge::default(), MemoryDisk::new());
        disk.set_capacity(Some(total_mib * MIB));
        for database in (0..copies).map(DatabaseId) {
            gauge.note_footprint(database, new_copy(64 * MIB));
        }
        gauge.sample(&disk);
        let spare = gauge.spare_bytes().unwrap() / MIB;
        assert!(spare_mib.contains(&spare), "{spare} of {total_mib} MiB");
    }
}

#[test]
fn a_large_disk_that_another_program_has_mostly_filled_takes_mail() {
    let disk = Unreserving {
        space: DiskSpace {
            total_bytes: 10_000 * GIB,
            free_bytes: GIB,
        },
        footprint: new_copy(64 * MIB),
    };
    assert_eq!(disk.assess(&SpaceGauge::default(), 6), Fullness::Normal);
}

#[test]
fn opening_a_large_copy_does_not_make_its_disk_look_full() {
    let (gauge, disk) = (SpaceGauge::default(), MemoryDisk::new());
    disk.set_capacity(Some(GIB));
    gauge.sample(&disk);
    let footprint = Footprint {
        page_bytes: 2 * GIB,
        ..new_copy(64 * MIB)
    };
    assert!(gauge.note_footprint(DatabaseId(0), footprint));
    assert!(is_ample(gauge.room(DatabaseId(0))));
}

#[test]
fn pages_count_before_they_are_written_and_before_the_next_sample() {
    let (gauge, disk) = (SpaceGauge::default(), MemoryDisk::new());
    disk.set_capacity(Some(64 * MIB));
    let mut footprint = new_copy(8 * MIB);
    gauge.note_footprint(DatabaseId(0), footprint);
    gauge.sample(&disk);
    assert_eq!(gauge.room(DatabaseId(0)), Ok(32 * MIB));
    footprint.page_bytes = gauge.spare_bytes().unwrap();
    gauge.note_footprint(DatabaseId(0), footprint);
    assert_eq!(gauge.room(DatabaseId(0)), Ok(0));
}

#[test]
fn every_file_can_be_written_after_another_program_has_filled_the_disk() {
    let (gauge, disk, database) = (SpaceGauge::default(), MemoryDisk::new(), DatabaseId(0));
    disk.set_capacity(Some(64 * MIB));
    gauge.note_footprint(database, new_copy(8 * MIB));
    gauge.sample(&disk);
    disk.set_capacity(Some(disk.used_bytes()));
    gauge.sample(&disk);
    assert_eq!(gauge.room(DatabaseId(0)), Err(NoRoom::DiskFull));
    for kind in FileKind::ALL {
        let (file, data) = (FileId { database, kind }, [Buffer::zeroed(64 << 10).into()]);
        assert_eq!(disk.length(file), Ok(0));
        assert_eq!(disk.write(file, 0, &data), Ok(()));
        assert!(disk.write(file, 8 * MIB, &data).is_err());
    }
}

/// Its log is truncated, and the gauge told so, just after each reserve for that log.
struct Truncating(MemoryDisk, SpaceGauge);

impl Disk for Truncating {
    fn reserve(&self, file: FileId, bytes: Range<u64>) -> Result<(), DiskError> {
        self.0.reserve(file, bytes)?;
        if file.kind == FileKind::Log {
            self.0.truncate(file, 0);
            self.1.forget_files(file.database);
        }
        Ok(())
    }

    fn space(&self) -> Option<DiskSpace> {
        self.0.space()
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        self.0.length(file)
    }

    fn read(&self, _: FileId, _: u64, _: &mut [Buffer]) -> Result<usize, DiskError> {
        unreachable!()
    }

    fn write(&self, _: FileId, _: u64, _: &[Arc<Buffer>]) -> Result<(), DiskError> {
        unreachable!()
    }

    fn sync(&self, _: FileId) -> Result<(), DiskError> {
        unreachable!()
    }

    fn segments(&self, _: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        unreachable!()
    }

    fn remove(&self, _: FileId) -> Result<(), DiskError> {
        unreachable!()
    }
}

#[test]
fn a_log_that_is_truncated_during_a_sample_gets_its_reserve_at_the_next() {
    let (gauge, database, kind) = (SpaceGauge::default(), DatabaseId(0), FileKind::Log);
    let truncating = Truncating(MemoryDisk::new(), gauge.clone());
    let disk = &truncating.0;
    disk.set_capacity(Some(64 * MIB));
    gauge.note_footprint(database, new_copy(8 * MIB));
    gauge.sample(&truncating);
    gauge.sample(disk);
    disk.set_capacity(Some(disk.used_bytes()));
    let data = [Buffer::zeroed(64 << 10).into()];
    assert_eq!(disk.write(FileId { database, kind }, 0, &data), Ok(()));
}

#[test]
fn a_disk_with_little_to_spare_keeps_a_whole_ring_and_room_for_flags() {
    let (gauge, disk, database) = (SpaceGauge::default(), MemoryDisk::new(), DatabaseId(0));
    disk.set_capacity(Some(128 * MIB));
    let footprint = Footprint {
        page_bytes: 8 * MIB,
        ..new_copy(64 * MIB)
    };
    gauge.note_footprint(database, footprint);
    (0..3).for_each(|_| gauge.sample(&disk));
    disk.set_capacity(Some(disk.used_bytes()));
    // The fixed part of each reserve is 4 MiB.
    for (kind, offset) in [(FileKind::Log, 63 * MIB), (FileKind::Pages, 13 * MIB)] {
        let data = [Buffer::zeroed(MIB as usize).into()];
        assert_eq!(disk.write(FileId { database, kind }, offset, &data), Ok(()));
    }
}

fn assert_ring_outlasts_a_disk_that_is_filled_at_once(footprint: Footprint) {
    let (gauge, disk, database) = (SpaceGauge::default(), MemoryDisk::new(), DatabaseId(0));
    disk.set_capacity(Some(100 * GIB));
    gauge.note_footprint(database, footprint);
    (0..3).for_each(|_| gauge.sample(&disk));
    disk.set_capacity(Some(disk.used_bytes()));
    let (kind, data) = (FileKind::Log, [Buffer::zeroed(MIB as usize).into()]);
    let written = disk.write(FileId { database, kind }, footprint.ring_bytes - MIB, &data);
    assert!(written.is_ok(), "the ring lacks its blocks");
}

#[test]
fn an_established_copy_has_its_ring_on_a_disk_that_is_filled_at_once() {
    assert_ring_outlasts_a_disk_that_is_filled_at_once(Footprint {
        is_established: true,
        ..new_copy(64 * MIB)
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "the ring lacks its blocks")]
fn so_has_a_copy_in_its_first_hour() {
    assert_ring_outlasts_a_disk_that_is_filled_at_once(new_copy(64 * MIB));
}
