//! Random calls, repeated and interleaved, on a store whose tiny cache interrupts every job.

mod converting;
mod cooling;
mod delivering;
mod looking;
mod packing;
mod reshaping;
pub(super) mod retention;

use std::collections::BTreeMap;

use candor_replica::NodeId;
use candor_tree::Progress;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plain::{PlainAccount, PlainFolder};
use super::support::*;
use crate::folder::expunges::MAX_RUNS;
use crate::job::Stop;
use crate::message::uploads::KEPT_SECONDS;
use crate::request;
use crate::*;

const TINY_CACHE_BYTES: usize = 64 << 10;
const PEOPLE: [&str; 2] = [ANN, BOB];
const FOLDERS: [&str; 2] = [INBOX, "Other"];

struct Session {
    person: usize,
    watch: Watch,
    /// The flags of a message are unknown until it changes, or is fetched.
    view: BTreeMap<u32, Option<Flags>>,
}

/// What the runs have reached, so that none of it is lost to a change in the odds.
#[derive(Debug, Default)]
struct Reached {
    long_changes: u32,
    long_reshapings: u32,
    interleavings: u32,
    repeats: u32,
    given_up: u32,
    refusals: u32,
    all_but: u32,
    partial_news: u32,
    passings: u32,
    half_converted: u32,
    packing_steps: u32,
    freed: u32,
}

struct World<'r> {
    random: ChaCha8Rng,
    lone: Lone,
    accounts: [PlainAccount; 2],
    sessions: Vec<Session>,
    sent: Vec<(Call, Result<Answer, Refusal>)>,
    /// Each person's latest long change, which may have ended, unless it is a STORE that changes something.
    long_changes: [Option<Change>; 2],
    settled_below: u64,
    reached: &'r mut Reached,
}

#[test]
fn the_pages_agree_with_a_plain_model() {
    compare(false);
}

#[test]
fn those_of_unconverted_folders_do_too() {
    compare(true);
}

#[test]
fn they_do_while_they_are_converted_and_while_mail_passes_long_changes() {
    let mut reached = Reached::default();
    for seed in 0..6 {
        println!("seed {seed}");
        let mut world = World::new(seed, &mut reached);
        world.grow();
        (0..100).for_each(|_| world.step(100));
        world.age();
        while world.convert() == Progress::More {
            (0..2).for_each(|_| world.step_and_deliver());
        }
        (0..100).for_each(|_| world.step_and_deliver());
        world.assert_converted();
        world.finish();
    }
    assert!(
        reached.passings > 20 && reached.half_converted > 100,
        "{reached:?}"
    );
}

fn compare(is_unconverted: bool) {
    let mut reached = Reached::default();
    // Reshaping empties the two folders that the sessions watch, so each seed also runs without it.
    for (seed, reshapes) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("seed {seed}, reshapes: {reshapes}");
        let mut world = World::new(seed, &mut reached);
        if seed >= 8 {
            world.grow();
        }
        let choices = if reshapes { 120 } else { 100 };
        for _ in 0..4 {
            if is_unconverted {
                world.age();
            }
            (0..choices).for_each(|_| world.step(choices));
            world.check_invariants();
        }
        world.finish();
    }
    println!("{reached:?}");
    let counts = [
        reached.long_changes,
        reached.long_reshapings,
        reached.interleavings,
        reached.repeats,
        reached.given_up,
        reached.refusals,
        reached.all_but,
        reached.partial_news,
    ];
    assert!(counts.iter().all(|&count| count > 0), "{reached:?}");
}

impl<'r> World<'r> {
    fn new(seed: u64, reached: &'r mut Reached) -> Self {
        let (mut lone, _) = Lone::with_accounts(TINY_CACHE_BYTES);
        let (mut accounts, mut sessions) = (<[PlainAccount; 2]>::default(), Vec::new());
        for (person, who) in PEOPLE.into_iter().enumerate() {
            lone.must(who, create_folder(FOLDERS[1]));
            for name in FOLDERS {
                let (watch, view) = (lone.open(who, name).watch, BTreeMap::new());
                (accounts[person].folders).insert(name.into(), PlainFolder::new(watch.folder));
                accounts[person].last_folder = watch.folder.0;
                sessions.push(Session {
                    person,
                    watch,
                    view,
                });
            }
        }
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            lone,
            accounts,
            sessions,
            sent: Vec::new(),
            long_changes: [None, None],
            settled_below: 0,
            reached,
        }
    }

    fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    /// The choices from 100 on reshape.
    fn step(&mut self, choices: usize) {
        let (person, name) = (self.below(2), FOLDERS[self.below(2)]);
        match self.below(choices) {
            100.. => self.reshape(person),
            0..65 => self.change(person, name),
            65..77 if !self.sent.is_empty() => {
                let back = self.below(self.sent.len().min(30));
                self.repeat(self.sent.len() - 1 - back);
            }
            77..89 => {
                let session = self.below(self.sessions.len());
                self.follow(session);
            }
            89..95 => {
                self.compare(person, name);
                self.claim(person, name);
            }
            95..97 => self.lone.tidy(),
            97 => self.lone.restart(TINY_CACHE_BYTES),
            _ => self.settled_below = self.sent.len().saturating_sub(5) as u64,
        }
    }

    fn uids(&mut self, folder: &PlainFolder) -> UidSet {
        let first = folder.messages.keys().next().map_or(1, |&uid| uid);
        let [a, b] = [(); 2].map(|()| self.random.random_range(first..=folder.uid_next));
        match self.below(5) {
            0 => set(a..=a),
            1 => set(a.min(b)..=a.max(b)),
            2 => (first..=a).filter(|_| self.below(3) == 0).collect(),
            _ => set(EVERY),
        }
    }

    fn flags(&mut self) -> Flags {
        let words = ["$Junk", ["work", "WORK"][self.below(2)], "é"];
        let words: Vec<_> = words.into_iter().filter(|_| self.below(3) == 0).collect();
        flags(self.below(32) as u8 & self.below(32) as u8, &words)
    }

    /// Also returns what it has uploaded.
    fn append(&mut self, person: usize, folder: &str) -> (Change, Vec<u8>) {
        let limit = [3, 3000, 3000, 40_000, 400_000][self.below(5)];
        let mut message = NewMessage {
            prefix: text(1, self.below(200)),
            structure: text(2, self.below(3000)),
            flags: self.flags(),
            last_piece: text(self.random.random(), self.below(limit)),
            ..message(0)
        };
        if self.below(30) == 0 {
            message.flags.keywords.push("long".repeat(1000));
        }
        let mut uploaded = Vec::new();
        if self.below(20) == 0 && self.accounts[person].quota.is_none() {
            let (upload, offset) = (UploadId(self.random.random()), 0);
            let piece = text(self.random.random(), PIECE_BYTES);
            uploaded.extend(&piece);
            (self.lone).must(
                PEOPLE[person],
                Change::Upload {
                    upload,
                    offset,
                    piece,
                    mail_bytes: 0,
                },
            );
            message.uploaded = Some((upload, PIECE_BYTES as u64));
        }
        let folder = folder.into();
        (Change::Append { folder, message }, uploaded)
    }

    /// Also returns what it has uploaded.
    fn batch(&mut self, person: usize, folder: &str) -> (Change, Vec<u8>) {
        let limit =
            [3000, 300_000][self.below(1 + usize::from(self.accounts[person].quota.is_none()))];
        let messages = Vec::from_iter((0..2 + self.below(12)).map(|_| NewMessage {
            structure: text(3, 1 + self.below(300)),
            flags: self.flags(),
            last_piece: text(self.random.random(), self.below(limit)),
            ..message(0)
        }));
        let spooled = messages
            .iter()
            .flat_map(|it| [&it.last_piece[..], &it.structure]);
        let mut uploaded = Vec::from_iter(spooled).concat();
        uploaded.truncate((uploaded.len() - 1) / PIECE_BYTES * PIECE_BYTES);
        (self.lone.spool(PEOPLE[person], folder, &messages), uploaded)
    }

    fn change(&mut self, person: usize, name: &str) {
        let plain = self.accounts[person].folders[name].clone();
        let (folder, uids, mut uploaded) = (plain.id, self.uids(&plain), Vec::new());
        let to = [INBOX, "Other", INBOX, "Other", "Missing"][self.below(5)];
        let change = match self.below(100) {
            0..4 => {
                let change;
                (change, uploaded) = self.batch(person, to);
                change
            }
            4..15 => {
                let change;
                (change, uploaded) = self.append(person, to);
                change
            }
            15..22 if self.level() >= DELIVERY_LEVEL => self.delivery(person),
            15..62 => copy(
                folder,
                uids,
                to,
                plain.messages.len() > 4000 || self.below(5) == 0,
            ),
            62..90 => Change::Store {
                folder,
                uids,
                edit: [FlagEdit::Add, FlagEdit::Remove, FlagEdit::Replace][self.below(3)],
                flags: self.flags(),
                unchanged_since: (self.below(4) == 0).then(|| ModSeq(plain.modseq - 1)),
            },
            90..96 => {
                let uids = (self.below(3) > 0).then_some(uids);
                Change::Expunge { folder, uids }
            }
            _ => {
                self.rehash(person);
                let bytes = (self.below(4) == 0).then(|| self.accounts[person].bytes() * 3 / 2);
                Change::SetQuota { bytes }
            }
        };
        self.make(person, change, &uploaded);
    }

    fn claim(&mut self, person: usize, name: &str) {
        let plain = self.accounts[person].folders.get_mut(name).unwrap();
        let select = Query::Select { name: name.into() };
        let Ok(Answer::Opened(opened)) = self.lone.ask(PEOPLE[person], select) else {
            panic!("no folder");
        };
        assert_eq!(opened.first_recent, plain.first_recent);
        if let Some(&last) = plain.messages.keys().next_back() {
            plain.first_recent = plain.first_recent.max(Uid(last + 1));
        }
    }

    /// Of two that start from one hash the first holds, and the mail is none the worse.
    fn rehash(&mut self, person: usize) {
        let who = PEOPLE[person];
        let Ok(Answer::Account(mut account, login)) = self.lone.ask(who, Query::Account) else {
            panic!("no account");
        };
        let from = account.password_hash;
        account.password_hash = "r".repeat(from.len() % 200 + 1);
        for to in [account.password_hash.clone(), "late".into()] {
            let from = from.clone();
            self.lone.must(who, Change::Rehash { from, to });
        }
        let found = self.lone.ask(who, Query::Account);
        assert_eq!(found, Ok(Answer::Account(account, login)));
    }

    /// Gives Ann's INBOX more messages than one round of news can tell of.
    fn grow(&mut self) {
        let inbox = self.accounts[0].folders[INBOX].id;
        self.make(0, append(message(10)), &[]);
        (0..13).for_each(|_| self.make(0, copy(inbox, set(EVERY), INBOX, false), &[]));
        self.follow(0);
        self.make(0, add(inbox, set(EVERY), Flags::SEEN), &[]);
        self.follow(0);
    }

    fn make(&mut self, person: usize, change: Change, uploaded: &[u8]) {
        let folders = self.accounts[person].folders.iter();
        let next_uids = Vec::from_iter(folders.map(|(name, it)| (name.clone(), it.uid_next)));
        let expected = match self.accounts[person].apply(&change, uploaded) {
            Ok(Answer::Done) if let Change::CreateFolder { name, .. } = &change => Ok(
                Answer::FolderCreated(self.accounts[person].folders[name].id, 0),
            ),
            expected => expected,
        };
        let mut call = (self.lone).new_call(PEOPLE[person], Operation::Change(change));
        call.id.origin = NodeId(1);
        (call.id.number, call.id.settled_below) = (self.sent.len() as u64, self.settled_below);
        self.send(person, &call, &expected);
        if let Operation::Change(Change::Append { .. } | Change::Deliver(_)) =
            &call.request.operation
        {
            for (folder, uid) in next_uids {
                self.skip_held_modseq(person, &folder, Uid(uid));
            }
        }
        self.sent.push((call, expected));
    }

    /// A long change is left part done, for whatever comes next to run into.
    fn send(&mut self, person: usize, call: &Call, expected: &Result<Answer, Refusal>) {
        loop {
            match self.lone.attempt(call) {
                Ok(Some(reply)) => return assert_eq!(Ok(reply.answer), *expected),
                Ok(None) => {
                    self.reached.long_changes += 1;
                    if let Operation::Change(change) = &call.request.operation {
                        let stores = matches!(
                            expected,
                            Ok(Answer::Stored {
                                modseq: Some(_),
                                ..
                            })
                        );
                        self.long_changes[person] = (!stores).then(|| change.clone());
                    }
                    return (0..self.below(3)).for_each(|_| _ = self.lone.resume(PEOPLE[person]));
                }
                Err(Stop::Unfinished) => {
                    self.reached.interleavings += 1;
                    _ = self.lone.resume(PEOPLE[person]);
                }
                Err(Stop::Refused(refusal)) => {
                    self.reached.refusals += 1;
                    let recorded = self
                        .lone
                        .write(|pages| request::refuse(pages, call, &refusal));
                    recorded.unwrap();
                    return assert_eq!(Err(refusal), *expected);
                }
                Err(stop) => panic!("{stop}"),
            }
        }
    }

    fn repeat(&mut self, index: usize) {
        let (call, expected) = &self.sent[index];
        let result = self.lone.call(call).map(|reply| reply.answer);
        if call.id.number < self.sent[self.sent.len() - 1].0.id.settled_below {
            self.reached.given_up += 1;
            assert_eq!(result, Err(Refusal::Unavailable));
        } else {
            self.reached.repeats += 1;
            assert_eq!(result, *expected);
        }
    }

    fn check_invariants(&mut self) {
        let checked = (self.lone).read(|pages| crate::invariants::check(pages, Leaks::Forbidden));
        checked.unwrap();
    }

    /// Ann expunges everything, and Bob is deleted.
    fn finish(mut self) {
        (0..2).for_each(|person| self.delete_extra_folders(person));
        for session in 0..self.sessions.len() {
            while !self.follow(session) {}
        }
        for name in FOLDERS {
            (0..2).for_each(|person| self.compare(person, name));
        }
        for name in FOLDERS {
            (self.lone).expunge(ANN, self.accounts[0].folders[name].id, set(EVERY));
        }
        self.lone.must(BOB, Change::DeleteAccount);
        self.check_invariants();
        for number in (self.sent.len() as u64..).take(20) {
            let change = Operation::Change(Change::SetQuota { bytes: None });
            let mut call = self.lone.new_call(ANN, change);
            (call.id.origin, call.id.number, call.id.settled_below) = (NodeId(1), number, number);
            self.lone.call(&call).unwrap();
        }
        self.lone.served_seconds += 2 * KEPT_SECONDS;
        self.lone.tidy();
        assert_eq!(self.lone.allocated(), 1);
    }
}
