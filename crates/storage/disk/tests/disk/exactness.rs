//! The ledger against a plain, full copy of what an honest disk would hold.

use std::collections::BTreeMap;

use candor_disk::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const FILES: [FileId; 3] = [PAGES, LOG, FOREIGN];

#[derive(Default)]
struct HonestFile {
    current: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(u64, Vec<u8>)>,
}

fn overwrite(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl HonestFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        if !bytes.is_empty() {
            overwrite(&mut self.current, offset as usize, bytes);
            self.unsynced.push((offset, bytes.to_vec()));
        }
    }

    fn sync(&mut self) {
        self.durable = self.current.clone();
        self.unsynced.clear();
    }

    fn lose_unsynced(&mut self) {
        self.current = self.durable.clone();
        self.unsynced.clear();
    }

    fn cut(&mut self, choices: &[&CutWrite]) {
        assert_eq!(choices.len(), self.unsynced.len());
        for ((offset, bytes), choice) in self.unsynced.iter().zip(choices) {
            assert_eq!(*offset, choice.offset);
            for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                if choice.survived[index] {
                    overwrite(
                        &mut self.durable,
                        *offset as usize + index * SECTOR_BYTES,
                        sector,
                    );
                }
            }
        }
        self.lose_unsynced();
    }
}

struct Trial {
    rig: Rig,
    tracked: bool,
    random: ChaCha8Rng,
    honest: BTreeMap<FileId, HonestFile>,
}

impl Trial {
    fn new(rig: fn(FaultOptions) -> Rig, options: FaultOptions, workload: u64) -> Self {
        let tracked = options.track_unsynced;
        let rig = rig(options);
        let rates = Fault::LIES
            .into_iter()
            .fold(FaultRates::default(), |rates, lie| rates.with(lie, 0.08));
        rig.set_rates(
            rates
                .with(Fault::SyncError, 0.2)
                .with(Fault::NoSpace, 0.02)
                .with(Fault::Stall, 0.1),
        )
        .unwrap();
        let honest = FILES.map(|file| (file, HonestFile::default())).into();
        Self {
            rig,
            tracked,
            random: ChaCha8Rng::seed_from_u64(workload),
            honest,
        }
    }

    fn step(&mut self) {
        let (disk, random) = (&*self.rig, &mut self.random);
        let file = FILES[random.random_range(0..FILES.len())];
        let honest = self.honest.get_mut(&file).unwrap();
        let offset = random.random_range(0..8) * BLOCK;
        let blocks = random.random_range(1..=4);
        match random.random_range(0..100) {
            0..65 => {
                // Few distinct contents, so that faults often change nothing, or mend by luck.
                let halves =
                    (0..2 * blocks).map(|_| vec![random.random_range(0..2); BLOCK_BYTES / 2]);
                let bytes = halves.collect::<Vec<_>>().concat();
                match write(disk, file, offset, &bytes) {
                    Ok(()) => honest.write(offset, &bytes),
                    Err(error) => assert_eq!(error.cause, Cause::NoSpace),
                }
            }
            65..69 => {
                // Unique content, so that a read shows how much of the failed write landed.
                let bytes: Vec<u8> = (0..blocks * BLOCK_BYTES).map(|_| random.random()).collect();
                disk.script(Rule::new(Fault::WriteError, file));
                write(disk, file, offset, &bytes).unwrap_err();
                let (found, _) = read(disk, file, offset, bytes.len());
                let pairs = found.chunks(BLOCK_BYTES).zip(bytes.chunks(BLOCK_BYTES));
                let landed = pairs
                    .take_while(|(found, written)| found == written)
                    .count();
                honest.write(offset, &bytes[..landed * BLOCK_BYTES]);
            }
            69..85 => match disk.sync(file) {
                Err(_) if self.tracked => honest.lose_unsynced(),
                _ => honest.sync(),
            },
            85..88 => disk
                .flip_bit_at(file, offset + random.random_range(0..2) * 3000)
                .unwrap(),
            88..90 => disk.settle().unwrap(),
            90..93 => disk.start_cache_fault(Filter::kinds([file.kind])),
            93..96 => disk.lose_cache(),
            _ => {
                let choices = disk.power_cut().unwrap();
                for (file, honest) in &mut self.honest {
                    if self.tracked {
                        honest.cut(
                            &choices
                                .iter()
                                .filter(|choice| choice.file == *file)
                                .collect::<Vec<_>>(),
                        );
                    }
                }
            }
        }
    }

    fn content(&self, file: FileId) -> Vec<u8> {
        let length = self.rig.length(file).unwrap() as usize;
        let bytes = length.max(self.honest[&file].current.len()) + BLOCK_BYTES;
        read(&*self.rig, file, 0, bytes).0
    }

    fn check(&self, context: &str) {
        let mut total = 0;
        for file in FILES {
            let found = self.content(file);
            let mut honest = self.honest[&file].current.clone();
            honest.resize(found.len(), 0);
            let pairs = found
                .chunks(BLOCK_BYTES)
                .zip(honest.chunks(BLOCK_BYTES))
                .zip(0..);
            let wrong: Vec<_> = pairs
                .filter(|((found, honest), _)| found != honest)
                .map(|(_, block)| block * BLOCK)
                .collect();
            let listed: Vec<_> = self
                .rig
                .ledger()
                .damaged(file)
                .iter()
                .map(|damage| damage.offset)
                .collect();
            assert_eq!(listed, wrong, "{file}, {context}");
            total += wrong.len() as u64;
        }
        assert_eq!(self.rig.ledger().damaged_blocks(), total, "{context}");
    }
}

fn check_ledger(rig: fn(FaultOptions) -> Rig, seeds: u64) {
    for options in [FaultOptions::simulation, untracked] {
        let mut unseen: Vec<_> = Fault::ALL
            .into_iter()
            .filter(|fault| *fault != Fault::ReadError)
            .collect();
        for seed in 0..seeds {
            let mut trial = Trial::new(rig, options(seed), !seed);
            for step in 0..400 {
                trial.step();
                trial.check(&format!(
                    "seed {seed}, step {step}, tracked: {}",
                    trial.tracked
                ));
            }
            unseen.retain(|fault| trial.rig.ledger().count(*fault).effective == 0);
        }
        assert_eq!(unseen, []);
    }
}

#[test]
fn the_ledger_lists_exactly_the_wrong_blocks_in_memory() {
    check_ledger(Rig::in_memory, 40);
}

#[test]
fn the_ledger_lists_exactly_the_wrong_blocks_of_real_files() {
    check_ledger(Rig::on_files, 2);
}

#[test]
fn the_seed_alone_decides_the_faults() {
    let run = |rig, seed| {
        let mut trial = Trial::new(rig, FaultOptions::simulation(seed), 0);
        (0..500).for_each(|_| trial.step());
        let ledger = trial.rig.ledger();
        let files = FILES.map(|file| (trial.content(file), ledger.damaged(file)));
        (
            files,
            Fault::ALL.map(|fault| ledger.count(fault)),
            trial.rig.take_stall(),
        )
    };
    let first = run(Rig::in_memory, 1);
    assert!(first == run(Rig::in_memory, 1));
    assert!(first == run(Rig::on_files, 1));
    assert!(first != run(Rig::in_memory, 2));
}
