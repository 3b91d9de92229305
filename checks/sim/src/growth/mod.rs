//! A cluster that grows from one database to three and then four, while its users work.
//!
//! The real mover hands real databases' slots over, through the real router. Copies and movers are
//! killed, a second mover gets in the way, replies are lost, and one disk of each database loses
//! writes. No user may notice. In the end some databases are set back, each to a moment of its own,
//! and every account must still be in exactly one.

mod group;
mod setting_back;
mod user;
mod world;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use candor_disk::{DatabaseId, MemoryDisk};
use candor_mail::*;
use candor_mover::{Databases, Mover, OWNERLESS_LOOK_INTERVAL, SlotPlan};
use candor_store::Epoch;
use futures_util::future::{join, join_all, join3, select};
use rand::SeedableRng;

use crate::Simulation;
use crate::chance::Random;
use group::{Group, NODES};
use user::{CONTROL, User, request};
use world::World;

pub const GROWTH: Simulation<Counts> = Simulation {
    example: "growth",
    body: |seed| run(seed, Variant::Plain),
};

/// It ends in mid-growth, when all the disks of some databases forget their last writes.
pub const FORGETFUL_GROWTH: Simulation<Counts> = Simulation {
    example: "growth",
    body: |seed| run(seed, Variant::DisksForget),
};

/// A few passes over closed accounts take longer than a call waits.
pub const SLOW_GROWTH: Simulation<Counts> = Simulation {
    example: "growth",
    body: |seed| run(seed, Variant::SlowPasses),
};

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Plain,
    DisksForget,
    SlowPasses,
}

const USERS: usize = 8;
/// These have no mail, and are deleted before the cluster grows.
const DELETED_USERS: usize = 4;
const MAX_SECONDS: u64 = 600;

/// What a run has come across.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub forwarded_calls: u64,
    pub mover_deaths: u64,
    pub set_back_while_moving: u64,
    pub settled_without_all: u64,
    pub raised_validities: u64,
}

struct Run {
    world: World,
    has_grown: HasGrown,
    stride: Stride,
    disks_forget: bool,
    last_timeline: Cell<Epoch>,
    /// Of each database, one from a drawn moment.
    backups: RefCell<BTreeMap<DatabaseId, MemoryDisk>>,
    /// Sources may have deleted what they had kept.
    has_cleared_up: Cell<bool>,
    counts: RefCell<Counts>,
}

fn run(seed: u64, variant: Variant) -> Counts {
    let world = World::new(Random::seed_from_u64(seed));
    // The other clusters grew before there were plans.
    world.state().slot_plan =
        (!seed.is_multiple_of(4)).then(|| SlotPlan(vec![vec![SlotRange::ALL]]));
    world.state().crosses_release = seed % 5 == 1;
    world.state().slow_passes = 3 * u32::from(variant == Variant::SlowPasses);
    let run = Run {
        stride: [Stride::USUAL, Stride::SHORTEST][world.draw(2) as usize],
        world,
        disks_forget: variant == Variant::DisksForget,
        has_grown: HasGrown::default(),
        last_timeline: Cell::new(Epoch(0)),
        backups: RefCell::default(),
        has_cleared_up: Cell::new(false),
        counts: RefCell::default(),
    };
    let (mut story, mut context) = (pin!(run.story()), Context::from_waker(Waker::noop()));
    while story.as_mut().poll(&mut context) == Poll::Pending {
        let mut state = run.world.state();
        assert!(state.now.as_secs() < MAX_SECONDS, "the run does not end");
        state.run_round();
    }
    let forwarded_calls = run.world.state().forwarded;
    Counts {
        forwarded_calls,
        ..run.counts.take()
    }
}

fn address(number: usize) -> Address {
    format!("user{number}@example.org")
        .parse()
        .expect("it is one")
}

fn account(password_hash: &str) -> Account {
    let (password_hash, quota_bytes) = (password_hash.into(), None);
    Account {
        password_hash,
        quota_bytes,
    }
}

/// Ends with the first of the two.
async fn race(one: impl Future, other: impl Future) {
    select(pin!(one), pin!(other)).await;
}

impl Run {
    async fn story(&self) {
        let world = &self.world;
        self.found().await;
        let users = join_all((0..USERS).map(|it| User::log_in(world, address(it)))).await;
        let crosses_release = world.state().crosses_release;
        let is_over = Cell::new(false);
        let ends_early = world.draw(2) == 0 || crosses_release || self.disks_forget;
        let early_end = async {
            match crosses_release {
                true => world.until(|it| (!it.crosses_release).then_some(())).await,
                false => world.pause_up_to(8000).await,
            }
        };
        let work = async |user: &User| {
            while !is_over.get() {
                user.act().await;
                world
                    .pause_up_to(if self.has_cleared_up.get() { 5000 } else { 200 })
                    .await;
            }
        };
        // If it ends early it stands still, and goes on after the databases have been set back.
        let mut growing = pin!(self.grow_twice(ends_early));
        let troubled = async {
            let troubles = join3(self.kill_copies(), self.take_backups(), self.be_a_rival());
            match ends_early {
                true => race(race(&mut growing, early_end), troubles).await,
                false => race(&mut growing, troubles).await,
            }
            (world.state().groups.values_mut()).for_each(|it| it.0.start_dead_copies());
            is_over.set(true);
        };
        let checked = async {
            join(troubled, join_all(users.iter().map(work))).await;
            join_all(users.iter().map(User::compare_all)).await;
        };
        let duties = join(
            self.open_what_is_released(),
            self.repair_what_is_ownerless(),
        );
        race(checked, duties).await;
        if !ends_early {
            self.check_whole_databases().await;
        }
        self.set_back();
        match ends_early {
            true => race(self.settle_each(), growing).await,
            false => self.settle_each().await,
        }
        self.counts.borrow_mut().set_back_while_moving += u64::from(ends_early);
        self.check_owners().await;
    }

    fn ids(&self) -> impl Iterator<Item = DatabaseId> + use<> {
        (0..self.world.state().databases).map(DatabaseId)
    }

    fn start(&self, id: DatabaseId, disk: &MemoryDisk, skips: u32) {
        let (of, has_grown) = match id {
            CONTROL => (DatabaseId(0), HasGrown::default()),
            _ => (id, self.has_grown.clone()),
        };
        let seed = self.world.draw(u32::MAX).into();
        let mut group = Group::new(group::config(of), disk, has_grown, self.stride, seed);
        group.assignment.skips = skips.into();
        self.world.state().install(id, group);
    }

    fn begin_timeline(&self, id: DatabaseId, disk: &MemoryDisk) {
        let far_above = Epoch(self.last_timeline.get().0 + 1000);
        (self.last_timeline).set(
            far_above
                .next_timeline(1_700_000_000)
                .expect("there are more"),
        );
        group::begin_timeline(group::config(id), disk, self.last_timeline.get());
    }

    /// Each database may be in a timeline of its own, and has its own count of skips.
    fn start_new(&self, id: DatabaseId) {
        let disk = MemoryDisk::new();
        if self.world.draw(2) == 0 {
            self.begin_timeline(id, &disk);
        }
        self.start(id, &disk, self.world.draw(8));
        self.backups.borrow_mut().insert(id, disk);
    }

    async fn ask(
        &self,
        id: DatabaseId,
        account: &Address,
        query: Query,
    ) -> Result<Answer, Refusal> {
        (&self.world)
            .call(id, request(account, Operation::Query(query)))
            .await
    }

    async fn must(&self, id: DatabaseId, account: &Address, change: Change) {
        let request = request(account, Operation::Change(change));
        (&self.world)
            .call(id, request)
            .await
            .expect("nothing is in its way");
    }

    async fn found(&self) {
        let (world, first) = (&self.world, DatabaseId(0));
        self.start_new(first);
        let accounts = (0..USERS + DELETED_USERS).map(|it| (address(it), account("secret")));
        self.must(
            first,
            &address(0),
            Change::CreateAccounts(accounts.collect()),
        )
        .await;
        self.must(first, &Address::anyone(), Change::ConfirmAccounts)
            .await;
        for number in USERS..USERS + DELETED_USERS {
            self.must(first, &address(number), Change::DeleteAccount)
                .await;
        }
        world.sleep(std::time::Duration::from_secs(1)).await;
        let (skips, disk) = (world.draw(8), world.state().group(first).honest_disk());
        self.start(first, &disk, skips);
        self.start(CONTROL, &disk, skips);
        self.backups.borrow_mut().insert(first, disk);
    }

    async fn grow_twice(&self, never_ends: bool) {
        let (world, mover) = (&self.world, Mover(&self.world));
        for databases in [3, 4] {
            for id in (world.count()..databases).map(DatabaseId) {
                self.start_new(id);
                self.must(id, &Address::anyone(), Change::ConfirmAccounts)
                    .await;
            }
            while !self.has_grown.get() {
                if async { mover.prepare(&mover.reports().await?).await }
                    .await
                    .is_ok()
                {
                    self.has_grown.set();
                }
            }
            if let (added, Some(plan)) = (DatabaseId(world.count()), &mut world.state().slot_plan) {
                plan.share_out(added, databases);
            }
            world.state().databases = databases;
            for _ in 0..world.draw(3) {
                race(mover.even_out(), world.pause_up_to(1500)).await;
                self.counts.borrow_mut().mover_deaths += 1;
            }
            while mover.even_out().await.is_err() {
                world.pause_up_to(500).await;
            }
        }
        if never_ends {
            return std::future::pending().await;
        }
        self.has_cleared_up.set(true);
        while mover.clear_up(None).await.is_err() {}
    }

    async fn be_a_rival(&self) {
        let world = &self.world;
        world.until(|_| self.has_grown.get().then_some(())).await;
        for _ in 0..world.draw(3) {
            world.pause_up_to(2000).await;
            _ = Mover(world).even_out().await;
        }
    }

    /// As each node does for its actives.
    async fn open_what_is_released(&self) {
        let mover = Mover(&self.world);
        loop {
            self.world.pause_up_to(1000).await;
            for id in self.ids() {
                _ = async { mover.open_if_released(id, &mover.report(id).await?).await }.await;
            }
        }
    }

    async fn repair_what_is_ownerless(&self) {
        let mover = Mover(&self.world);
        loop {
            mover.0.sleep(OWNERLESS_LOOK_INTERVAL).await;
            let look = async |id| mover.repair_if_ownerless(&mover.report(id).await?).await;
            join_all(self.ids().map(look)).await;
        }
    }

    /// One at a time, so that no activation skips UIDs.
    async fn kill_copies(&self) {
        let world = &self.world;
        loop {
            world.pause_up_to(1500).await;
            let (id, node) = (
                DatabaseId(world.draw(world.count())),
                NODES[world.draw(3) as usize],
            );
            _ = world.secure(id).await;
            world.state().group(id).checkpoint();
            world.pause_up_to(200).await;
            world.state().group(id).kill(node);
            world.pause_up_to(1000).await;
            world.state().group(id).start_dead_copies();
        }
    }

    async fn take_backups(&self) {
        for turn in 1.. {
            self.world.pause_up_to(600).await;
            for id in self.ids().filter(|_| self.world.draw(turn) < 2) {
                let disk = self.world.state().group(id).honest_disk();
                self.backups.borrow_mut().insert(id, disk);
            }
        }
    }

    /// What lies outside the accounts' trees has moved too, and nothing is left behind.
    async fn check_whole_databases(&self) {
        let anyone = &Address::anyone();
        let redirects = async |id| {
            let mut all = Vec::new();
            loop {
                let (unix_seconds, after) = (u64::MAX, all.last().cloned());
                match self
                    .ask(
                        id,
                        anyone,
                        Query::DueRedirects {
                            unix_seconds,
                            after,
                        },
                    )
                    .await
                {
                    Ok(Answer::DueRedirects(due)) if due.is_empty() => return all,
                    Ok(Answer::DueRedirects(due)) => all.extend(due),
                    other => panic!("{other:?}"),
                }
            }
        };
        let (found, expected) = (
            join_all(self.ids().map(redirects)).await.concat(),
            redirects(CONTROL).await,
        );
        assert!(
            found.len() == expected.len() && expected.iter().all(|it| found.contains(it)),
            "redirects differ"
        );
        for (of_deleted, expected) in [(false, USERS), (true, DELETED_USERS)] {
            let mut stored = 0;
            for id in self.ids() {
                let (slots, after) = (vec![SlotRange::ALL], None);
                match self
                    .ask(
                        id,
                        anyone,
                        Query::Export(Export::Addresses {
                            slots,
                            of_deleted,
                            after,
                        }),
                    )
                    .await
                {
                    Ok(Answer::Exported(Exported::Addresses { found, .. })) => {
                        stored += found.len()
                    }
                    other => panic!("{other:?}"),
                }
            }
            assert_eq!(
                stored, expected,
                "an address is stored twice, or not at all"
            );
        }
    }
}
