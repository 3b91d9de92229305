//! Legal holds come and go, and Trash expires, among all the other calls.

use super::*;
use crate::tests::retention::{expire, hold, note, release};

const PERIOD_SECONDS: u64 = 20;

#[derive(Clone, Default)]
pub struct PlainRetention {
    pub is_held: bool,
    pub is_other_trash: bool,
    /// Each with the name of its folder.
    kept: Vec<(String, Message)>,
    served_seconds: u64,
    /// When a sweep first saw each UID of Trash: by the wall clock, and in seconds served.
    first_seen: BTreeMap<u32, (u64, u64)>,
}

impl PlainAccount {
    pub fn keep(&mut self, name: &str, uids: &UidSet) {
        let messages = self
            .folders
            .get(name)
            .into_iter()
            .flat_map(|it| it.messages.values());
        let kept = messages.filter(|it| self.retention.is_held && uids.contains(it.uid.0));
        (self.retention.kept).extend(kept.map(|it| (name.to_owned(), it.clone())));
    }

    pub fn apply_retention(&mut self, change: &RetentionChange) -> Answer {
        let served = self.retention.served_seconds;
        match change {
            RetentionChange::PlaceHold => self.retention.is_held = true,
            RetentionChange::ReleaseHold => self.retention.is_held = false,
            RetentionChange::NoteArrivals(sweep) => {
                for &uid in self.folders[FOLDERS[1]].messages.keys() {
                    (self.retention.first_seen.entry(uid)).or_insert((sweep.unix_seconds, served));
                }
            }
            RetentionChange::Expire { folder, sweep } => {
                let is_due = |&(unix, then): &(u64, u64)| {
                    unix + PERIOD_SECONDS < sweep.unix_seconds && then + PERIOD_SECONDS < served
                };
                let gone = self.folders[folder].uids(|it| {
                    folder != INBOX && self.retention.first_seen.get(&it.uid.0).is_some_and(is_due)
                });
                self.keep(folder, &gone);
                self.folders.get_mut(folder).unwrap().remove(&gone);
                return Answer::Expunged(gone);
            }
            other => panic!("not modelled: {other:?}"),
        }
        Answer::Done
    }
}

impl World<'_> {
    /// Returns how many messages have expired.
    fn step_and_retain(&mut self, agreed_unix_seconds: &mut u64) -> usize {
        let (person, name) = (self.below(2), FOLDERS[self.below(4).min(1)]);
        let rule = ExpiryRule {
            trash_seconds: Some(PERIOD_SECONDS),
            junk_seconds: Some(1),
        };
        let unix_seconds = *agreed_unix_seconds;
        let sweep = ExpirySweep { rule, unix_seconds };
        match self.below(40) {
            0 => self.make(person, hold(), &[]),
            1 if self.below(2) == 0 => self.make(person, release(), &[]),
            // Only the model hears of a sweep that the listing calls needless.
            2..6 if self
                .lone
                .accounts_to_sweep(sweep)
                .contains(&address(PEOPLE[person])) =>
            {
                self.make(person, note(sweep), &[]);
            }
            2..6 => _ = self.accounts[person].apply(&note(sweep), &[]),
            6..9 => {
                let count = |it: &Self| it.accounts[person].folders[name].messages.len();
                let before = count(self);
                let is_listed = self
                    .lone
                    .accounts_to_sweep(sweep)
                    .contains(&address(PEOPLE[person]));
                self.lone.stride = [Stride::SHORTEST, Stride::USUAL][self.below(2)];
                self.make(person, expire(name, sweep), &[]);
                self.lone.stride = Stride::USUAL;
                assert!(is_listed || count(self) == before);
                return before - count(self);
            }
            9..12 => {
                let served = 1 + self.below(12) as u64;
                *agreed_unix_seconds += self.below(13) as u64;
                self.lone.unix_seconds = self.random.random_range(0..2_000_000_000);
                self.lone.served_seconds += served;
                (self.lone).must(ANN, Change::Retention(RetentionChange::CountTimeServed));
                (self.accounts.iter_mut()).for_each(|it| it.retention.served_seconds += served);
            }
            _ => self.step(120),
        }
        0
    }

    fn compare_kept(&mut self, person: usize) -> usize {
        while self.lone.resume(PEOPLE[person]) == Progress::More {}
        let mut expected = self.accounts[person].retention.kept.clone();
        let found = self.lone.all_hidden(PEOPLE[person]);
        for it in &found {
            let content = self.lone.hidden_content(PEOPLE[person], it);
            let is_it = |(folder, kept): &(String, Message)| {
                (folder, kept.uid, &kept.flags) == (&it.folder, it.id.uid(), &it.flags)
                    && kept.content.bytes == content
            };
            expected.swap_remove(expected.iter().position(is_it).expect("it was kept"));
        }
        assert_eq!(expected.len(), 0);
        found.len()
    }
}

#[test]
fn the_pages_agree_with_the_model_under_legal_holds_and_expiry() {
    let (mut reached, mut expired, mut kept) = (Reached::default(), 0, 0);
    for seed in 0..8 {
        println!("seed {seed}");
        let (mut world, mut agreed_unix_seconds) = (World::new(seed, &mut reached), 0);
        for (person, who) in PEOPLE.into_iter().enumerate() {
            let (name, uses) = (FOLDERS[1].into(), Uses::TRASH);
            world.lone.must(who, Change::SetUses { name, uses });
            world.accounts[person].retention.is_other_trash = true;
        }
        (0..700).for_each(|_| expired += world.step_and_retain(&mut agreed_unix_seconds));
        world.check_invariants();
        for person in 0..2 {
            world.delete_extra_folders(person);
            kept += world.compare_kept(person);
            world.make(person, release(), &[]);
        }
        world.lone.served_seconds += (HIDDEN_DAYS + 1) * 24 * 3600;
        world.finish();
    }
    assert!(expired > 200 && kept > 200, "{expired} {kept}");
}
