//! Tasks and readings against stores that lie, with failovers and crashes between any two steps.
//!
//! A store drops, swaps, truncates, alters and goes stale. Its cache serves an object for a while
//! after its disk has forgotten it. Only one store at a time harms mail whose pages are freed, since
//! nothing survives the loss of both. While a message has its pages, both do.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{ColdObject, ColdStep, ObjectName, Temperature};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::object::{self, BLOCK_BYTES};
use crate::reading::{HEDGE_DELAY, Move, READ_TIMEOUT, Reading, Unread};
use crate::task::{HOLDERS, Input, Outcome, Step, Task, Verdict};
use crate::{Fault, Place};

const SETTLE_SECONDS: u64 = 100;
/// A task's steps take less than the difference.
const CACHED_SECONDS: u64 = 30;
const MAX_TASK_SECONDS: u64 = 60;
const MESSAGES: usize = 4;

#[derive(Clone, Default)]
struct Store {
    disk: BTreeMap<ObjectName, Bytes>,
    /// With the time of the write.
    cache: BTreeMap<ObjectName, (u64, Bytes)>,
    is_down: bool,
}

struct Message {
    content: Bytes,
    temperature: Temperature,
}

struct Worker {
    task: Task,
    step: Step,
    message: usize,
    /// As it was listed.
    epoch: u32,
    listed: Temperature,
    began: u64,
}

struct World {
    random: ChaCha8Rng,
    now: u64,
    epoch: u32,
    stores: [Store; HOLDERS],
    messages: Vec<Message>,
    workers: Vec<Worker>,
    /// Everything that any name has been given.
    written: BTreeMap<ObjectName, Bytes>,
    /// One write in so many is lost or spoiled. Zero for none.
    lie_odds: u32,
    reached: BTreeMap<&'static str, u32>,
}

impl Store {
    fn get(&self, name: ObjectName, now: u64) -> Result<Bytes, Fault> {
        let cached = (self.cache.get(&name)).filter(|it| now < it.0 + CACHED_SECONDS);
        match cached.map(|it| &it.1).or(self.disk.get(&name)) {
            _ if self.is_down => Err(Fault::Unreachable("down".into())),
            found => found.cloned().ok_or(Fault::Missing),
        }
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            now: 1000,
            epoch: 1,
            stores: Default::default(),
            messages: Vec::new(),
            workers: Vec::new(),
            written: BTreeMap::new(),
            lie_odds: 0,
            reached: BTreeMap::new(),
        };
        world.messages = Vec::from_iter((0..MESSAGES).map(|_| world.new_message()));
        world
    }

    /// Few lengths, so that a swapped object often has the right one.
    fn new_message(&mut self) -> Message {
        let length = [100, 100, 100, BLOCK_BYTES + 1][self.below(4)];
        let mut content = vec![0; length as usize];
        self.random.fill(&mut content[..]);
        Message {
            content: content.into(),
            temperature: Temperature::Hot,
        }
    }

    fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    fn reach(&mut self, what: &'static str) {
        *self.reached.entry(what).or_default() += 1;
    }

    fn begin(&mut self, message: usize) {
        let listed = self.messages[message].temperature;
        let has_settled =
            matches!(listed, Temperature::Uploaded(_, then) if self.now >= then + SETTLE_SECONDS);
        let fresh = ColdObject {
            cluster: [0; 16],
            name: ObjectName(self.random.random()),
            key: self.random.random(),
            bytes: 0,
        };
        let (task, step) = Task::begin(listed, has_settled, fresh, (HOLDERS, HOLDERS));
        self.workers.push(Worker {
            task,
            step,
            message,
            epoch: self.epoch,
            listed,
            began: self.now,
        });
    }

    /// Takes one step of one worker. Gives the outcome if that ends it.
    fn work(&mut self, index: usize) -> Option<Outcome> {
        let mut worker = self.workers.swap_remove(index);
        let input = match std::mem::replace(&mut worker.step, Step::ReadPages) {
            Step::ReadPages => Input::Pages(self.record_of(&worker)?.content.clone()),
            Step::Get(object, places) => {
                let get = |&it: &Place| self.stores[it].get(object.name, self.now);
                Input::Objects(places.iter().map(get).collect())
            }
            Step::Put(object, places, sealed) => {
                (places.iter()).try_for_each(|&it| self.put(it, object.name, &sealed))?;
                Input::Done
            }
            Step::ConfirmHolders => self
                .stores
                .iter()
                .all(|it| !it.is_down)
                .then_some(Input::Done)?,
            Step::Change(step) => self.change(&worker, step).map(|()| Input::Done)?,
            Step::End(outcome) => return Some(outcome),
        };
        worker.step = worker.task.next(input, self.now);
        self.workers.push(worker);
        None
    }

    /// The conditions of `candor_mail::ColdChange`.
    fn record_of(&mut self, worker: &Worker) -> Option<&mut Message> {
        let message = &mut self.messages[worker.message];
        let name = |it: Temperature| it.object().map(|it| it.name);
        let is_as_listed = name(message.temperature) == name(worker.listed)
            && !matches!(message.temperature, Temperature::Cold(_));
        (worker.epoch == self.epoch && is_as_listed).then_some(message)
    }

    fn change(&mut self, worker: &Worker, step: ColdStep) -> Option<()> {
        let message = self.record_of(worker)?;
        match (step, message.temperature) {
            (ColdStep::NoteUpload(object, at), _) => {
                message.temperature = Temperature::Uploaded(object, at)
            }
            (ColdStep::FreePages(named), Temperature::Uploaded(object, at)) if named == at => {
                message.temperature = Temperature::Cold(object);
                self.reach("freed");
            }
            _ => return None,
        }
        Some(())
    }

    fn put(&mut self, place: Place, name: ObjectName, sealed: &Bytes) -> Option<()> {
        let first = self.written.entry(name).or_insert_with(|| sealed.clone());
        assert!(first == sealed, "C2: a name has one content for ever");
        (!self.stores[place].is_down).then_some(())?;
        self.stores[place]
            .cache
            .insert(name, (self.now, sealed.clone()));
        let is_right_already = self.stores[place].disk.get(&name) == Some(sealed);
        self.stores[place].disk.insert(name, sealed.clone());
        if self.lie_odds > 0 && !is_right_already && self.random.random_ratio(1, self.lie_odds) {
            self.reach("forgot a write");
            self.spoil(place, name);
        }
        Some(())
    }

    fn spoil(&mut self, place: Place, name: ObjectName) {
        let (way, others) = (self.below(4), self.written.len());
        let other = self.below(others);
        let other = self.written.values().nth(other).cloned();
        let disk = &mut self.stores[place].disk;
        let Some(old) = disk.remove(&name).filter(|it| !it.is_empty()) else {
            return;
        };
        let at = self.random.random_range(0..old.len());
        let mut altered = old.to_vec();
        altered[at] ^= 1;
        let spoiled = [None, other, Some(old.slice(..at)), Some(altered.into())];
        disk.extend(spoiled[way].clone().map(|it| (name, it)));
    }

    fn is_on_disk(&self, place: Place, message: &Message) -> bool {
        let object = message.temperature.object().expect("it was uploaded");
        self.stores[place].disk.get(&object.name) == Some(&object::seal(&object, &message.content))
    }

    /// Whether the other holder has all that a task has read from this one, or may read.
    fn may_harm(&self, place: Place, message: usize) -> bool {
        let is_being_read = self.workers.iter().any(|it| it.message == message);
        let message = &self.messages[message];
        match message.temperature {
            Temperature::Hot => true,
            Temperature::Uploaded(..) if !is_being_read => true,
            _ => self.is_on_disk(1 - place, message),
        }
    }

    fn step(&mut self) {
        let (message, place) = (self.below(MESSAGES), self.below(HOLDERS));
        match self.below(100) {
            0..55 if !self.workers.is_empty() => {
                let index = self.below(self.workers.len());
                match self.work(index).map(|it| (it.verdict, it.bad.len())) {
                    Some((Verdict::Held, 1)) => self.reach("mended"),
                    Some((Verdict::Held, 2)) => self.reach("uploaded again"),
                    _ => {}
                }
            }
            55..70 if self.workers.len() < 4 => self.begin(message),
            70..82 => {
                self.now += self.below(40) as u64;
                (self.workers).retain(|it| self.now < it.began + MAX_TASK_SECONDS);
            }
            82..84 => self.epoch += 1,
            84..86 => {
                // A forcing: the same id is another message's now.
                self.epoch += 1;
                self.messages[message] = self.new_message();
            }
            86..88 => self.stores[place].is_down = self.below(3) == 0,
            88..92 if self.may_harm(place, message) => {
                if let Some(object) = self.messages[message].temperature.object() {
                    self.spoil(place, object.name);
                }
            }
            92 if (0..MESSAGES).all(|it| self.may_harm(place, it)) => {
                // It goes back to an older state.
                self.stores[place].disk.retain(|name, _| name.0[0] % 2 == 0);
            }
            _ => self.read(message),
        }
        for message in &self.messages {
            let is_cold = matches!(message.temperature, Temperature::Cold(_));
            let is_held = || (0..HOLDERS).any(|it| self.is_on_disk(it, message));
            assert!(!is_cold || is_held(), "mail is lost");
        }
    }

    /// One holder may hang.
    fn read(&mut self, message: usize) {
        let Temperature::Cold(object) = self.messages[message].temperature else {
            return;
        };
        let end = object::all_blocks(&object).end;
        let blocks = self.random.random_range(0..end)..end;
        let (hung, first) = (self.below(4), self.below(HOLDERS));
        let answer_of = |place: Place| {
            let whole = self.stores[place].get(object.name, self.now)?;
            let range = object::sealed_range(&object, &blocks);
            let [start, end] = [range.start, range.end].map(|it| whole.len().min(it as usize));
            Ok(whole.slice(start..end))
        };
        let mut reading = Reading::new(object, blocks.clone(), vec![first, 1 - first]);
        let mut now = Duration::ZERO;
        let outcome = loop {
            match reading.poll(now) {
                Move::Ask(place) if place != hung => reading.answer(place, answer_of(place)),
                Move::Ask(_) => {}
                Move::Wait(until) => now = until,
                Move::Done(outcome) => break outcome,
            }
        };
        let message = &self.messages[message];
        let can_answer =
            |it: Place| it != hung && !self.stores[it].is_down && self.is_on_disk(it, message);
        match outcome {
            Ok(found) => {
                let wanted = &message.content[(blocks.start * BLOCK_BYTES) as usize..];
                assert!(found.concat() == wanted, "C1: a wrong byte");
                assert!(now <= HEDGE_DELAY);
                self.reach(if now.is_zero() { "read" } else { "hedged" });
            }
            Err(why) => {
                assert!(!(0..HOLDERS).any(can_answer) && now <= READ_TIMEOUT);
                assert_eq!(why, Unread::Unreachable, "C5: one holder has it");
                self.reach("unread");
            }
        }
    }

    /// Runs one task to its end.
    fn tend(&mut self, message: usize) -> Option<Outcome> {
        self.begin(message);
        let mut outcome = None;
        while !self.workers.is_empty() {
            outcome = self.work(0);
        }
        outcome
    }

    /// Once the faults end, three walks make all mail cold, with two good holders.
    fn recover(&mut self) {
        (self.lie_odds, self.workers) = (0, Vec::new());
        self.stores.iter_mut().for_each(|it| it.is_down = false);
        for _ in 0..3 {
            self.now += SETTLE_SECONDS;
            for message in 0..MESSAGES {
                assert_eq!(self.tend(message).map(|it| it.verdict), Some(Verdict::Held));
            }
        }
        for message in &self.messages {
            assert!(matches!(message.temperature, Temperature::Cold(_)));
            assert!((0..HOLDERS).all(|it| self.is_on_disk(it, message)));
        }
    }
}

#[test]
fn no_mail_is_lost_and_no_wrong_byte_is_read() {
    let mut reached = BTreeMap::<_, u32>::new();
    let shift = std::env::var("CANDOR_SIM_SHIFT").map_or(0, |it| it.parse().unwrap());
    for seed in shift..shift + 300 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        world.lie_odds = [2, 4, 20][seed as usize % 3];
        (0..1500).for_each(|_| world.step());
        world.recover();
        (world.reached.iter())
            .for_each(|(&what, count)| *reached.entry(what).or_default() += count);
    }
    assert!(
        reached.len() == 7 && reached.values().all(|&it| it > 100),
        "{reached:?}"
    );
}

/// The deposed node's task goes on beside the next one's.
#[test]
fn a_failover_at_each_step_loses_nothing_while_each_holder_forgets_its_writes() {
    for (forgetful, failover_at) in (0..1 << HOLDERS).flat_map(|it| (0..24).map(move |at| (it, at)))
    {
        let (mut world, mut steps) = (World::new(0), 0);
        for _ in 0..4 {
            world.begin(0);
            while !world.workers.is_empty() {
                if steps == failover_at {
                    world.epoch += 1;
                    world.begin(0);
                }
                steps += 1;
                world.work(0);
                for place in (0..HOLDERS).filter(|it| forgetful >> it & 1 == 1) {
                    world.stores[place].disk.clear();
                }
            }
            world.now += SETTLE_SECONDS;
        }
        let is_cold = matches!(world.messages[0].temperature, Temperature::Cold(_));
        assert_eq!(is_cold, forgetful == 0, "{forgetful} {failover_at}");
        world.recover();
    }
}

#[test]
fn mail_that_no_holder_has_is_lost_but_not_while_one_is_silent() {
    let mut world = World::new(0);
    world.recover();
    world.now += CACHED_SECONDS;
    world.stores.iter_mut().for_each(|it| it.disk.clear());
    assert_eq!(world.tend(0).unwrap().verdict, Verdict::Lost);
    world.stores[1].is_down = true;
    assert!(matches!(
        world.tend(0).unwrap().verdict,
        Verdict::Failed(1, _)
    ));
}

#[test]
fn an_object_of_other_bytes_than_the_pages_frees_nothing() {
    let mut world = World::new(0);
    let first = world.tend(0).unwrap().temperature.object();
    let length = world.messages[0].content.len();
    (world.messages[0].content, world.now) = (vec![7; length].into(), world.now + SETTLE_SECONDS);
    let Temperature::Uploaded(second, _) = world.tend(0).unwrap().temperature else {
        panic!("the pages were freed");
    };
    assert!(first.is_some_and(|it| it.name != second.name && it.key != second.key));
    world.recover();
}

#[test]
fn the_holders_are_confirmed_between_the_read_back_and_the_freeing() {
    let (pages, mut object) = (Bytes::from(vec![7; 100]), object::draw([0; 16]));
    object.bytes = 100;
    let sealed = object::seal(&object, &pages);
    let (mut task, _) = Task::begin(Temperature::Uploaded(object, 0), true, object, (2, 2));
    task.next(Input::Pages(pages), 1);
    let after_reading = task.next(Input::Objects(vec![Ok(sealed); 2]), 1);
    assert_eq!(after_reading, Step::ConfirmHolders);
    assert_eq!(
        task.next(Input::Done, 1),
        Step::Change(ColdStep::FreePages(0))
    );
}
