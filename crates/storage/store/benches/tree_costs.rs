//! What the store's choices cost on real trees, and what the alternatives would cost.
//!
//! The trees and the store are real, on a disk in memory. The alternatives are not built: their
//! costs are counted from the pages that each transaction really touches.

mod support;

use std::collections::BTreeSet;

use candor_disk::{CountingDisk, FileKind, MemoryDisk};
use candor_store::{Interrupt, PAGE_BYTES, PageId, Payload, ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{Tree, TreeError, space};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::Driver;

const CACHE_BYTES: usize = 1 << 30;
const ENTRY_BYTES: usize = 200;
const BODY_BYTES: usize = 75_000;
const CHECKSUM_BYTES: u64 = 16;
/// One database of 200 GB: 12,500 mailboxes of 213 messages.
const MAILBOXES: u32 = 12_500;
const AVERAGE_MESSAGES: u32 = 213;

#[derive(Default)]
struct Touched {
    read: BTreeSet<PageId>,
    edited: BTreeSet<PageId>,
    fresh: BTreeSet<PageId>,
}

struct Traced<'a> {
    pages: &'a mut dyn WritePages,
    touched: Touched,
}

impl ReadPages for Traced<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        self.touched.read.insert(page);
        self.pages.read(page)
    }

    fn prefetch(&mut self, page: PageId) {
        self.pages.prefetch(page);
    }
}

impl WritePages for Traced<'_> {
    fn edit(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.touched.edited.insert(page);
        self.pages.edit(page)
    }

    fn overwrite(&mut self, page: PageId) -> Result<&mut Payload, Interrupt> {
        self.touched.fresh.insert(page);
        self.pages.overwrite(page)
    }
}

#[derive(Default)]
struct Costs {
    log_bytes: u64,
    changes: u64,
    page_writes: u64,
    /// Branches that were passed through, but not changed, between two checkpoints.
    clean_ancestors: u64,
    /// Pages whose first change after a checkpoint builds on their old image.
    first_edits: u64,
}

struct Database {
    driver: Driver<CountingDisk<MemoryDisk>>,
    index: Tree,
    random: ChaCha8Rng,
    since_checkpoint: Touched,
    costs: Costs,
}

fn message_key(mailbox: u32, uid: u32) -> Vec<u8> {
    [mailbox.to_be_bytes(), uid.to_be_bytes()].concat()
}

fn entry(mailbox: u32, uid: u32) -> Vec<u8> {
    let mut entry = vec![0; ENTRY_BYTES];
    ChaCha8Rng::seed_from_u64(u64::from(mailbox) << 32 | u64::from(uid)).fill_bytes(&mut entry);
    entry
}

impl Database {
    fn with_messages(mailboxes: u32, messages: u32) -> Self {
        let mut driver = Driver::create(CountingDisk::new(MemoryDisk::new()), CACHE_BYTES);
        let index = driver.write(|pages| Tree::create(pages));
        for mailbox in 0..mailboxes {
            for first in (0..messages).step_by(1000) {
                driver.write(|pages| {
                    (first..messages.min(first + 1000)).try_for_each(|uid| {
                        index.put(pages, &message_key(mailbox, uid), &entry(mailbox, uid))
                    })
                });
            }
        }
        driver.checkpoint();
        driver.disk.reset();
        Self {
            driver,
            index,
            random: ChaCha8Rng::seed_from_u64(1),
            since_checkpoint: Touched::default(),
            costs: Costs::default(),
        }
    }

    /// Returns the transaction's log bytes, and whether it started a page afresh.
    fn transact(&mut self, body: impl Fn(&mut Traced) -> Result<(), TreeError>) -> (u64, bool) {
        let start = self.driver.store.end().position;
        let touched = self.driver.write(|pages| {
            let touched = Touched::default();
            let mut traced = Traced { pages, touched };
            body(&mut traced).map(|()| traced.touched)
        });
        let records = self.driver.store.recent_records(start);
        let changed = records.into_iter().flatten().flat_map(|r| r.pages());
        self.costs.changes += changed.count() as u64;
        let log_bytes = self.driver.store.end().position - start;
        self.costs.log_bytes += log_bytes;

        let all = &mut self.since_checkpoint;
        all.read.extend(&touched.read);
        all.fresh.extend(&touched.fresh);
        all.edited.extend(&(&touched.edited - &all.fresh));
        self.driver.settle();
        (log_bytes, !touched.fresh.is_empty())
    }

    fn checkpoint(&mut self) {
        self.driver.checkpoint();
        let all = std::mem::take(&mut self.since_checkpoint);
        let clean = &(&all.read - &all.edited) - &all.fresh;
        let ancestors = clean.iter().filter(|&&page| !space::is_reserved(page));
        self.costs.clean_ancestors += ancestors.count() as u64;
        self.costs.first_edits += all.edited.len() as u64;
        let written = self.driver.disk.counts(FileKind::Pages).bytes_written;
        self.costs.page_writes = written / PAGE_BYTES as u64;
    }

    fn change_flags(&mut self, mailboxes: u32, messages: u32) {
        let mailbox = self.random.random_range(0..mailboxes);
        let uid = self.random.random_range(0..messages);
        let (index, mut entry) = (self.index, entry(mailbox, uid));
        self.random.fill_bytes(&mut entry[..8]);
        self.transact(|pages| index.put(pages, &message_key(mailbox, uid), &entry));
    }

    fn report_parent_checksums(&self, name: &str) {
        let (extra, writes) = (self.costs.clean_ancestors, self.costs.page_writes);
        let share = 100.0 * extra as f64 / writes as f64;
        println!("  {name:<50} {extra:>5} on top of {writes:>5} ({share:.2}%)");
    }
}

/// Flag changes split nothing, so no ancestor would have been written anyway.
fn flag_changes(mailboxes: u32, messages: u32, changes_per_checkpoint: u32) {
    let mut database = Database::with_messages(mailboxes, messages);
    for _ in 0..20 {
        (0..changes_per_checkpoint).for_each(|_| database.change_flags(mailboxes, messages));
        database.checkpoint();
    }
    let name = format!("{mailboxes} x {messages} messages, {changes_per_checkpoint} a checkpoint");
    database.report_parent_checksums(&name);
}

/// Ten minutes of one database at peak: about 62 page writes a second, half of them bodies.
fn busy_database() -> Database {
    let mut database = Database::with_messages(MAILBOXES, AVERAGE_MESSAGES);
    let (index, bodies) = (database.index, Tree::fixed(0));
    let mut body = vec![0; BODY_BYTES];
    let mut uid = AVERAGE_MESSAGES;
    for _minute in 0..10 {
        let checkpoint = database.driver.store.checkpoint();
        for _delivery in 0..375 {
            let mailbox = database.random.random_range(0..MAILBOXES);
            database.random.fill_bytes(&mut body);
            database.transact(|pages| {
                Value::new(bodies, &uid.to_be_bytes()).put(pages, &body)?;
                index.put(pages, &message_key(mailbox, uid), &entry(mailbox, uid))
            });
            uid += 1;
            (0..3).for_each(|_| database.change_flags(MAILBOXES, AVERAGE_MESSAGES));
        }
        let unchanged = database.driver.store.checkpoint() == checkpoint;
        assert!(unchanged, "the counts assume one checkpoint a minute");
        database.checkpoint();
    }
    database
}

fn report_torn_pages(costs: &Costs) {
    let (log, pages) = (costs.log_bytes, costs.page_writes * PAGE_BYTES as u64);
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    println!(
        "\nSurviving torn pages, in the shared tree: {} changes, {:.1} MB of log, {:.1} MB of pages",
        costs.changes,
        megabytes(log),
        megabytes(pages),
    );
    for (name, count, bytes) in [
        ("a checksum in each change", costs.changes, CHECKSUM_BYTES),
        ("full-page images", costs.first_edits, PAGE_BYTES as u64),
        ("a double-write file", costs.page_writes, PAGE_BYTES as u64),
    ] {
        let without = log + pages - costs.changes * CHECKSUM_BYTES;
        let share = 100.0 * (count * bytes) as f64 / without as f64;
        let extra = megabytes(count * bytes);
        println!("  {name:<28} {extra:>7.2} MB, {share:.2}% of log and pages");
    }
}

/// A split's cost is all that its insert logs beyond a plain one, so it is an upper bound.
fn splits(name: &str, mut next: impl FnMut(u32, &mut ChaCha8Rng) -> (Vec<u8>, Vec<u8>)) {
    const INSERTS: u32 = 100_000;
    let mut database = Database::with_messages(0, 0);
    let (index, mut splits, mut split_bytes) = (database.index, 0, 0.0);
    for number in 0..INSERTS {
        let (key, value) = next(number, &mut database.random);
        if let (bytes, true) = database.transact(|pages| index.put(pages, &key, &value)) {
            splits += 1;
            split_bytes += bytes as f64;
        }
    }
    let plain = (database.costs.log_bytes as f64 - split_bytes) / f64::from(INSERTS - splits);
    let extra = split_bytes / f64::from(splits) - plain;
    let spread = extra * f64::from(splits) / f64::from(INSERTS);
    println!("  {name:<34} {plain:>12.0} {splits:>7} {extra:>13.0} {spread:>14.1}");
}

fn main() {
    if !support::is_benchmarking() {
        return;
    }
    println!("Extra page writes with checksums in parents, for flag changes in one tree");
    flag_changes(1, AVERAGE_MESSAGES, 1);
    flag_changes(1, 100_000, 1);
    flag_changes(1, 100_000, 100);
    flag_changes(MAILBOXES, AVERAGE_MESSAGES, 1860);
    let database = busy_database();
    database.report_parent_checksums("the same tree, with deliveries and their bodies");
    report_torn_pages(&database.costs);

    let heading = "Log bytes, over 100,000 inserts";
    println!("\n{heading:<36} plain insert  splits extra a split extra an insert");
    splits("one mailbox, rising UIDs", |uid, _| {
        (message_key(0, uid), entry(0, uid))
    });
    splits("12,500 mailboxes in one tree", |uid, random| {
        let mailbox = random.random_range(0..MAILBOXES);
        (message_key(mailbox, uid), entry(mailbox, uid))
    });
    splits("random 16-byte keys, 8-byte values", |uid, random| {
        (random.random::<[u8; 16]>().to_vec(), message_key(0, uid))
    });
}
