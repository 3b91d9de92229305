//! What changes of a whole folder cost, with no page in the cache. `--nocapture`
//! prints the table, and `MESSAGES` sets the folder's size.

use std::time::Instant;

use candor_store::WritePages;
use candor_tree::Progress;

use super::support::*;
use crate::*;

#[derive(Debug, Default)]
struct Cost {
    steps: u64,
    attempts: u64,
    log_kilobytes: u64,
    /// Inside the jobs. It is only printed.
    micros: u128,
}

fn cost(lone: &mut Lone, change: Change) -> Cost {
    lone.restart(CACHE_BYTES);
    let (now, start) = (lone.time(), lone.store.end().position);
    let call = lone.new_call(ANN, Operation::Change(change.clone()));
    let (mut cost, mut is_done) = (Cost::default(), false);
    while !is_done {
        let step = |pages: &mut dyn WritePages| {
            let began = Instant::now();
            let is_done = match cost.steps {
                0 => request::change(pages, &call, &change, now, Stride::USUAL, false)
                    .map(|reply| reply.is_some()),
                _ => request::resume(pages, &call.request.account, Stride::USUAL)
                    .map(|progress| progress == Progress::Done),
            };
            cost.attempts += 1;
            cost.micros += began.elapsed().as_micros();
            is_done
        };
        is_done = lone.write(step).unwrap();
        cost.steps += 1;
    }
    cost.log_kilobytes = (lone.store.end().position - start) / 1000;
    cost
}

fn costs(messages: u32) -> [Cost; 7] {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let mail = append(NewMessage {
        prefix: text(1, 150),
        structure: text(2, 400),
        ..message(20)
    });
    (0..messages).for_each(|_| _ = lone.must(ANN, mail.clone()));
    lone.must(ANN, create_folder("Copies"));
    lone.must(ANN, create_folder("Trash"));
    let (folder, all) = (lone.open(ANN, "Trash").folder.id, || set(EVERY));
    let junk = flags(0, &["$Junk"]);
    [
        ("STORE a flag", add(inbox, all(), Flags::SEEN)),
        ("STORE a keyword", store(inbox, all(), FlagEdit::Add, junk)),
        ("COPY", copy(inbox, all(), "Copies", false)),
        ("DELETE the copies", delete_folder("Copies")),
        ("MOVE", copy(inbox, all(), "Trash", true)),
        ("STORE again", add(folder, all(), Flags::DELETED)),
        ("EXPUNGE", Change::Expunge { folder, uids: None }),
    ]
    .map(|(name, change)| {
        let cost = cost(&mut lone, change);
        println!("{name:18} {cost:?}");
        cost
    })
}

#[test]
fn a_store_of_a_whole_folder_is_one_step_and_other_steps_gather_their_misses() {
    let messages = std::env::var("MESSAGES").map_or(20_000, |it| it.parse().unwrap());
    let all = costs(messages);
    for cost in &all[2..] {
        assert!(cost.attempts <= 3 * cost.steps + 20, "{cost:?}");
    }
    for cost in &all[2..4] {
        assert!(cost.steps <= u64::from(messages / 1500 + 2), "{cost:?}");
    }
    let flag = &all[0];
    assert!(
        flag.steps <= u64::from(messages.div_ceil(60_000)),
        "{flag:?}"
    );
}

#[test]
fn a_sweep_costs_the_same_at_any_size_and_a_hold_at_most_triples_the_steps_of_an_expiry() {
    use super::retention::{expire, hold, note, release};
    for messages in [10, 10_000] {
        let steps = [("free", release()), ("held", hold())].map(|(name, holding)| {
            let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
            (0..messages).for_each(|_| _ = lone.must(ANN, append(message(600))));
            lone.must(ANN, rename(INBOX, "Trash"));
            lone.must(ANN, holding);
            let noting = note(lone.sweep_now());
            let noting = cost(&mut lone, noting);
            assert!(noting.steps == 1 && noting.log_kilobytes <= 2, "{noting:?}");
            lone.pass_days(11);
            lone.must(ANN, Change::Retention(RetentionChange::CountTimeServed));
            let expiring = expire("Trash", lone.sweep_now());
            let expiring = cost(&mut lone, expiring);
            assert_eq!(lone.open(ANN, "Trash").folder.messages, 0);
            println!("{messages} messages, {name}: note {noting:?}, expire {expiring:?}");
            expiring.steps
        });
        assert!(steps[1] <= 3 * steps[0], "{steps:?}");
    }
}
