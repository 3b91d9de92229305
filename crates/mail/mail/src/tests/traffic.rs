//! The bytes that a change moves over three disks, if its mailbox is in no cache. They are the same
//! on every run. `--nocapture` prints the table.

use std::collections::BTreeSet;

use candor_store::{Interrupt, PAGE_BYTES, PageId, Payload, ReadPages, WritePages};
use candor_tree::space;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::*;
use crate::job::meter::Meter;
use crate::tails::worklist::Worklist;
use crate::*;

/// What a message of 75 kB is packed to.
const PACKED_BYTES: usize = 45_000;
const ROUNDS: u32 = 300;

struct Watched<'p> {
    pages: &'p mut dyn WritePages,
    read: BTreeSet<PageId>,
    fresh: BTreeSet<PageId>,
}

impl Watched<'_> {
    fn note_read(&mut self, page: PageId) {
        // The shared pages are always in the cache, and are written once for many changes.
        if !self.fresh.contains(&page) && !space::is_reserved(page) {
            self.read.insert(page);
        }
    }
}

impl ReadPages for Watched<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.note_read(page);
        self.pages.read(page)
    }

    fn prefetch(&mut self, page: PageId) {
        self.pages.prefetch(page);
    }
}

impl WritePages for Watched<'_> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.note_read(page);
        self.pages.edit(page)
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.fresh.insert(page);
        self.pages.overwrite(page)
    }
}

/// Sums over all rounds.
#[derive(Default)]
struct Traffic {
    pages_read: usize,
    pages_written: usize,
    log_bytes: u64,
    disk_bytes: u64,
}

impl Traffic {
    fn add(&mut self, lone: &mut Lone, change: Change) {
        let now = lone.time();
        let call = lone.new_call(ANN, Operation::Change(change.clone()));
        self.add_job(lone, |pages| {
            request::change(pages, &call, &change, now, Stride::USUAL, false)
                .map(|it| _ = it.unwrap())
        });
    }

    fn add_packing(&mut self, lone: &mut Lone) {
        while let Some(address) = lone.read(|it| Worklist::Soon.next(it, None)).unwrap() {
            self.add_job(lone, |pages| {
                Worklist::Soon
                    .step(&mut Meter::new(pages), &address)
                    .map(drop)
            });
        }
    }

    fn add_job(&mut self, lone: &mut Lone, job: impl Fn(&mut dyn WritePages) -> job::Result<()>) {
        let start = lone.store.end().position;
        let watched = lone.write(|pages| {
            let (read, fresh) = Default::default();
            let mut pages = Watched { pages, read, fresh };
            job(&mut pages)?;
            Ok((pages.read, pages.fresh))
        });
        let (read, fresh) = watched.unwrap();
        let is_changed = |page: &&PageId| lone.store.version(**page).position >= start;
        let edited = read.iter().filter(is_changed).count();
        let mut written = Vec::from_iter(read.union(&fresh).filter(is_changed).copied());
        // On a busy database, a page that is freed gets new mail before it is written.
        written.retain(|&page| lone.read(|it| Ok(space::is_allocated(it, page)?)).unwrap());
        let written = written.len();
        let log_bytes = lone.store.end().position - start;
        self.pages_read += read.len();
        self.pages_written += written;
        self.log_bytes += log_bytes;
        // The passives read what was edited. Each copy writes a page, and reads it back.
        let pages = read.len() + 2 * edited + 3 * 2 * written;
        self.disk_bytes += (pages * PAGE_BYTES) as u64 + 3 * log_bytes;
    }

    fn mean_kilobytes(&self, name: &str) -> u64 {
        let mean = |sum| sum as f64 / f64::from(ROUNDS);
        let kilobytes = self.disk_bytes / u64::from(ROUNDS) / 1000;
        println!(
            "{name:16} {:.2} pages read, {:.2} written, {:6.0} bytes of log, {kilobytes} kB in all",
            mean(self.pages_read),
            mean(self.pages_written),
            mean(self.log_bytes as usize),
        );
        kilobytes
    }
}

fn mail(bytes: usize) -> Change {
    append(NewMessage {
        prefix: text(1, 150),
        structure: text(2, 500),
        ..message(bytes)
    })
}

/// Of a delivery, of marking that message as read, and of flagging any older one.
fn kilobytes(count: u32) -> [u64; 3] {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for uid in 1..=count {
        lone.must(ANN, mail(20));
        lone.must(ANN, add(inbox, set(uid..=uid), Flags::SEEN));
    }
    let [mut delivery, mut new, mut old] = <[Traffic; 3]>::default();
    for uid in count + 1..=count + ROUNDS {
        delivery.add(&mut lone, mail(PACKED_BYTES));
        new.add(&mut lone, add(inbox, set(uid..=uid), Flags::SEEN));
    }
    for _ in 0..ROUNDS {
        let uid = random.random_range(1..=count);
        old.add(&mut lone, add(inbox, set(uid..=uid), Flags::FLAGGED));
    }
    println!("with {count} messages:");
    [
        delivery.mean_kilobytes("deliver 75 kB"),
        new.mean_kilobytes("flag the newest"),
        old.mean_kilobytes("flag any"),
    ]
}

#[test]
fn a_delivery_and_a_flag_change_little_more_than_one_page_of_the_index() {
    for count in [2000, 30_000] {
        let [delivery, new, old] = kilobytes(count);
        assert!(delivery <= 650 && new <= 160 && old <= 240);
    }
}

/// Of a delivery, and of packing its tail later. The bodies' lengths differ by up to `spread_bytes`.
fn kilobytes_with_packing(packs: bool, spread_bytes: usize) -> [u64; 2] {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    (0..2000).for_each(|_| _ = lone.must(ANN, mail(3000)));
    if packs {
        lone.tidy();
    }
    let [mut delivery, mut packing] = <[Traffic; 2]>::default();
    for _ in 0..ROUNDS {
        let bytes = PACKED_BYTES - spread_bytes / 2 + random.random_range(0..=spread_bytes);
        delivery.add(&mut lone, mail(bytes));
        if packs {
            packing.add_packing(&mut lone);
        }
    }
    println!("packing: {packs}, with lengths {spread_bytes} apart:");
    [
        delivery.mean_kilobytes("deliver 75 kB"),
        packing.mean_kilobytes("pack its tail"),
    ]
}

#[test]
fn packing_leaves_a_delivery_as_it_was_and_costs_a_quarter_of_one() {
    assert!(kilobytes_with_packing(true, 0)[0] <= 650);
    let [[before, _], [after, packing]] =
        [false, true].map(|it| kilobytes_with_packing(it, PAGE_BYTES));
    assert!(after <= before + 5 && packing <= after / 4 + 10);
}
