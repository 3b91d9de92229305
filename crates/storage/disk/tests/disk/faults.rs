use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::*;

use crate::support::*;

#[test]
fn a_dropped_write_is_damage_until_it_is_overwritten() {
    on_both_disks(|disk| {
        put(disk, PAGES, 1, 1);
        disk.script(Rule::new(Fault::Drop, PAGES).times(2));
        put(disk, PAGES, 1, 1);
        assert_eq!(
            disk.ledger().damaged_blocks(),
            0,
            "the content was the same"
        );
        put(disk, PAGES, 1, 2);
        assert_eq!(get(disk, PAGES, 1), page(1));
        assert_eq!(disk.ledger().damaged(PAGES), whole_page(1, Fault::Drop));
        assert_eq!(disk.ledger().count(Fault::Drop), counted(2, 1));
        put(disk, PAGES, 1, 3);
        assert_eq!(disk.ledger().damaged_blocks(), 0);
    });
}

#[test]
fn a_rule_strikes_only_its_file_and_bytes() {
    on_both_disks(|disk| {
        disk.script(
            Rule::new(Fault::Drop, PAGES)
                .touching(PAGE..2 * PAGE)
                .times(9),
        );
        for number in 0..3 {
            put(disk, LOG, number, 1);
            put(disk, PAGES, number, 1);
        }
        disk.clear_script();
        assert_eq!(disk.ledger().damaged_files(), [PAGES]);
        assert_eq!(disk.ledger().damaged(PAGES), whole_page(1, Fault::Drop));
        put(disk, PAGES, 1, 1);
        assert_eq!(disk.ledger().damaged_files(), []);
    });
}

#[test]
fn a_misdirected_write_has_two_victims() {
    on_both_disks(|disk| {
        put(disk, FOREIGN, 2, 1);
        disk.script(Rule::misdirect(PAGES, FOREIGN, 2 * PAGE));
        put(disk, PAGES, 0, 2);
        assert_eq!(
            (get(disk, PAGES, 0), get(disk, FOREIGN, 2)),
            (page(0), page(2))
        );
        assert_eq!(
            disk.ledger().damaged(PAGES),
            whole_page(0, Fault::Misdirect)
        );
        assert_eq!(
            disk.ledger().damaged(FOREIGN),
            whole_page(2, Fault::Misdirect)
        );
    });
}

#[test]
fn random_misdirection_reaches_the_allowed_files_and_no_others() {
    on_both_disks(|disk| {
        for file in [PAGES, LOG, FOREIGN] {
            put(disk, file, 20, 1);
        }
        let rates = FaultRates::default()
            .with(Fault::Misdirect, 1.0)
            .only(Filter::kinds([FileKind::Pages]));
        let victims = Some(Filter {
            databases: vec![FOREIGN.database],
            ..Filter::default()
        });
        disk.set_rates(FaultRates { victims, ..rates }).unwrap();
        for _ in 0..50 {
            put(disk, LOG, 0, 2);
            put(disk, PAGES, 0, 2);
        }
        assert_eq!(disk.ledger().damaged_files(), [PAGES, FOREIGN]);
        assert!(disk.ledger().damaged(PAGES).len() > 4);
    });
}

#[test]
fn a_reordered_write_ignores_syncs_and_lands_over_newer_data() {
    on_both_disks(|disk| {
        disk.script(Rule::new(Fault::Reorder, PAGES).times(2));
        put(disk, PAGES, 0, 1);
        put(disk, PAGES, 1, 1);
        put(disk, PAGES, 1, 2);
        disk.sync(PAGES).unwrap();
        assert_eq!(disk.ledger().damaged(PAGES), whole_page(0, Fault::Reorder));
        disk.settle().unwrap();
        assert_eq!(
            (get(disk, PAGES, 0), get(disk, PAGES, 1)),
            (page(1), page(1))
        );
        assert_eq!(disk.ledger().damaged(PAGES), whole_page(1, Fault::Reorder));
        assert_eq!(disk.ledger().count(Fault::Reorder), counted(2, 2));
    });
}

#[test]
fn a_randomly_reordered_write_lands_by_itself_after_newer_ones() {
    on_both_disks(|disk| {
        disk.set_rates(FaultRates::default().with(Fault::Reorder, 1.0))
            .unwrap();
        put(disk, PAGES, 0, 1);
        disk.set_rates(FaultRates::default()).unwrap();
        put(disk, LOG, 0, 1);
        assert_eq!(get(disk, PAGES, 0), page(0));
        (0..32).for_each(|_| put(disk, LOG, 0, 1));
        assert_eq!(get(disk, PAGES, 0), page(1));
    });
}

#[test]
fn only_so_many_writes_are_held_back() {
    let disk = Rig::in_memory(untracked(1));
    disk.script(Rule::new(Fault::Reorder, PAGES).times(1000));
    (0..1000).for_each(|number| put(&*disk, PAGES, number, 1));
    assert_eq!(disk.ledger().damaged_blocks(), 65 * 4);
}

#[test]
fn a_torn_write_lands_some_whole_sectors() {
    on_both_disks(|disk| {
        disk.script(Rule::new(Fault::Tear, PAGES).times(50));
        for number in 0..50 {
            put(disk, PAGES, number, 1);
            let content = get(disk, PAGES, number);
            let sectors: BTreeSet<_> = content.chunks(SECTOR_BYTES).collect();
            assert_eq!(sectors, [&[0; SECTOR_BYTES][..], &[1; SECTOR_BYTES]].into());
        }
        assert_eq!(disk.ledger().count(Fault::Tear), counted(50, 50));
    });
}

#[test]
fn a_flipped_write_differs_in_one_bit() {
    on_both_disks(|disk| {
        disk.script(Rule::new(Fault::FlipBit, PAGES));
        put(disk, PAGES, 0, 0);
        assert_eq!(
            get(disk, PAGES, 0)
                .iter()
                .map(|byte| byte.count_ones())
                .sum::<u32>(),
            1
        );
        assert_eq!(disk.ledger().damaged_blocks(), 1);
    });
}

#[test]
fn rot_outlasts_a_power_cut_and_a_second_flip_mends_it() {
    on_both_disks(|disk| {
        put(disk, PAGES, 0, 2);
        disk.sync(PAGES).unwrap();
        disk.flip_bit_at(PAGES, 5000).unwrap();
        disk.power_cut().unwrap();
        assert_eq!(get(disk, PAGES, 0)[4999..5002], [2, 3, 2]);
        assert_eq!(
            disk.ledger().damaged(PAGES),
            [Damage {
                offset: BLOCK,
                fault: Fault::FlipBit
            }]
        );
        disk.flip_bit_at(PAGES, 5000).unwrap();
        assert_eq!(disk.ledger().damaged_blocks(), 0);
    });
}

fn device_error(file: FileId, operation: Operation) -> DiskError {
    DiskError {
        file,
        operation,
        cause: Cause::Device,
    }
}

#[test]
fn a_failed_read_harms_nothing() {
    on_both_disks(|disk| {
        disk.script(Rule::new(Fault::ReadError, PAGES));
        put(disk, PAGES, 0, 1);
        assert_eq!(
            disk.read(PAGES, 0, &mut [Buffer::zeroed(1)]),
            Err(device_error(PAGES, Operation::Read))
        );
        assert_eq!(get(disk, PAGES, 0), page(1));
    });
}

#[test]
fn a_failed_write_may_land_in_part_and_is_not_damage() {
    on_both_disks(|disk| {
        disk.script(Rule::new(Fault::WriteError, PAGES).times(60));
        let landed = (0..60).map(|number| {
            assert_eq!(
                write(disk, PAGES, number * PAGE, &page(1)),
                Err(device_error(PAGES, Operation::Write))
            );
            get(disk, PAGES, number)
                .iter()
                .filter(|byte| **byte == 1)
                .count()
                / BLOCK_BYTES
        });
        assert_eq!(landed.collect::<BTreeSet<_>>(), (0..=4).collect());
        assert_eq!(disk.ledger().damaged_blocks(), 0);
    });
}

#[test]
fn a_failed_sync_loses_the_unsynced_writes_of_that_file_only() {
    on_both_disks(|disk| {
        put(disk, PAGES, 0, 1);
        disk.sync(PAGES).unwrap();
        put(disk, PAGES, 0, 2);
        put(disk, LOG, 0, 2);
        disk.script(Rule::new(Fault::SyncError, PAGES));
        assert_eq!(disk.sync(PAGES), Err(device_error(PAGES, Operation::Sync)));
        disk.sync(PAGES).unwrap();
        assert_eq!((get(disk, PAGES, 0), get(disk, LOG, 0)), (page(1), page(2)));
        assert_eq!(disk.ledger().damaged_blocks(), 0);
    });
}

#[test]
fn a_full_disk_refuses_writes_until_it_has_room() {
    on_both_disks(|disk| {
        let refused =
            || write(disk, PAGES, 0, &page(1)).is_err_and(|error| error.cause == Cause::NoSpace);
        disk.script(Rule::new(Fault::NoSpace, PAGES));
        assert!(refused());
        disk.full(true);
        assert!(refused() && refused());
        assert_eq!(disk.length(PAGES), Ok(0));
        disk.full(false);
        put(disk, PAGES, 0, 1);
    });
}

#[test]
fn simulated_stalls_add_up_instead_of_sleeping() {
    on_both_disks(|disk| {
        let hour = Duration::from_secs(3600);
        disk.script(Rule::stall(LOG, Operation::Sync, hour).times(2));
        put(disk, LOG, 0, 1);
        assert_eq!(disk.take_stall(), Duration::ZERO);
        (0..3).for_each(|_| disk.sync(LOG).unwrap());
        assert_eq!(disk.take_stall(), 2 * hour);
        disk.set_rates(FaultRates {
            longest_stall: hour,
            ..FaultRates::default().with(Fault::Stall, 1.0)
        })
        .unwrap();
        get(disk, LOG, 0);
        assert!((hour / 2..=hour).contains(&disk.take_stall()));
    });
}

#[test]
fn cached_writes_read_back_fine_and_then_all_vanish() {
    let by_power_cut = |disk: &FaultyDisk<_>| drop(disk.power_cut().unwrap());
    for lose in [FaultyDisk::lose_cache, by_power_cut] {
        on_both_disks(|disk| {
            put(disk, PAGES, 0, 1);
            disk.start_cache_fault(Filter::kinds([FileKind::Pages]));
            for (file, number) in [(PAGES, 0), (PAGES, 0), (PAGES, 1), (LOG, 0)] {
                put(disk, file, number, 2);
                disk.sync(file).unwrap();
                assert_eq!(
                    read(disk, file, number * PAGE, PAGE_BYTES),
                    (page(2), PAGE_BYTES)
                );
            }
            let ledger = disk.ledger();
            assert_eq!(disk.length(PAGES), Ok(2 * PAGE));
            assert_eq!((ledger.blocks_at_stake(), ledger.damaged_blocks()), (8, 0));
            assert_eq!(ledger.count(Fault::LostCache), counted(3, 0));

            lose(disk);
            assert_eq!((get(disk, PAGES, 0), get(disk, LOG, 0)), (page(1), page(2)));
            assert_eq!(disk.length(PAGES), Ok(PAGE));
            assert_eq!(
                ledger.damaged(PAGES),
                [0, 1]
                    .map(|number| whole_page(number, Fault::LostCache))
                    .concat()
            );
            assert_eq!(ledger.count(Fault::LostCache), counted(3, 3));
            put(disk, PAGES, 0, 3);
            assert_eq!((ledger.blocks_at_stake(), ledger.damaged_blocks()), (0, 4));
        });
    }
}

#[test]
fn a_power_cut_keeps_loses_or_tears_each_unsynced_write() {
    on_both_disks(|disk| {
        (0..31).for_each(|number| put(disk, PAGES, number, 1));
        disk.sync(PAGES).unwrap();
        (0..30).for_each(|number| put(disk, PAGES, number, 2));
        disk.power_cut().unwrap();
        let outcomes: BTreeSet<BTreeSet<u8>> = (0..30)
            .map(|number| get(disk, PAGES, number).into_iter().collect())
            .collect();
        assert_eq!(outcomes, [[1].into(), [2].into(), [1, 2].into()].into());
        assert_eq!(get(disk, PAGES, 30), page(1));
        assert_eq!(disk.ledger().damaged_blocks(), 0);
        assert_eq!(disk.power_cut(), Ok(Vec::new()));
    });
}

#[test]
fn a_power_cut_that_undoes_a_healing_write_brings_the_damage_back() {
    on_both_disks(|disk| {
        disk.script(Rule::new(Fault::Drop, PAGES).times(30));
        (0..30).for_each(|number| put(disk, PAGES, number, 1));
        disk.sync(PAGES).unwrap();
        (0..30).for_each(|number| put(disk, PAGES, number, 2));
        assert_eq!(disk.ledger().damaged_blocks(), 0);
        disk.power_cut().unwrap();
        let offsets = (0..120).map(|block| block * BLOCK);
        let unhealed =
            offsets.filter(|offset| read(disk, PAGES, *offset, BLOCK_BYTES).0.contains(&0));
        let expected: Vec<_> = unhealed
            .map(|offset| Damage {
                offset,
                fault: Fault::Drop,
            })
            .collect();
        assert!(!expected.is_empty());
        assert_eq!(disk.ledger().damaged(PAGES), expected);
    });
}

#[test]
fn faults_come_at_their_rates() {
    let disk = Rig::in_memory(untracked(1));
    disk.set_rates(
        FaultRates::default()
            .with(Fault::Drop, 0.5)
            .with(Fault::Tear, 0.1),
    )
    .unwrap();
    (0..5000).for_each(|_| put(&*disk, PAGES, 0, 1));
    assert!((2350..2650).contains(&disk.ledger().count(Fault::Drop).injected));
    assert!((400..600).contains(&disk.ledger().count(Fault::Tear).injected));
}

#[test]
fn impossible_rates_are_refused() {
    let disk = Rig::in_memory(untracked(1));
    let rates = |fault, probability| FaultRates::default().with(fault, probability);
    for bad in [-0.1, 1.1, f64::NAN] {
        assert!(matches!(
            disk.set_rates(rates(Fault::Drop, bad)),
            Err(PlanError::BadProbability(..))
        ));
    }
    assert_eq!(
        disk.set_rates(rates(Fault::Drop, 1.0).with(Fault::Tear, 0.5)),
        Err(PlanError::TooLikely(1.5))
    );
    assert_eq!(
        disk.set_rates(rates(Fault::LostCache, 0.1)),
        Err(PlanError::CacheFaultHasNoRate)
    );
}

#[test]
fn names_and_rates_survive_a_round_trip() {
    for fault in Fault::ALL {
        assert_eq!(fault.to_string().parse(), Ok(fault));
    }
    assert!(
        "melt"
            .parse::<Fault>()
            .unwrap_err()
            .to_string()
            .contains("flip-bit")
    );
    let rates = FaultRates::default()
        .with(Fault::Tear, 0.25)
        .only(Filter::kinds([FileKind::Log]));
    assert_eq!(
        postcard::from_bytes(&postcard::to_stdvec(&rates).unwrap()),
        Ok(rates)
    );
}
