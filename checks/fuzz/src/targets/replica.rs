//! A peer that says anything, to live copies in every role. The input steers three copies through
//! elections, restarts, seeding and repair, and on the way alters, replays and invents messages.
//! Records and pages inside them are sealed again.

use std::collections::BTreeSet;

use candor_disk::{FileKind, MemoryDisk};
use candor_mail::Operation;
use candor_replica::{Input, Message, NodeId, TICK};
use serde::{Deserialize, Serialize};

use crate::edit::Edit;
use crate::rigs::trio::{NODES, Trio, WITH_MAIL, config};
use crate::rigs::{files, sealed};
use crate::samples::{ANN, append, call, request};
use crate::script::{encode, script, steps};

#[derive(Clone, Serialize, Deserialize)]
enum Step {
    Deliver(u8),
    Lose,
    /// Alters the next message that is to be delivered.
    Alter(Edit),
    /// Delivers until the next message is of this kind, by its place in the enum.
    Await(u8),
    /// Makes an earlier message the next to be delivered, between any two copies.
    Replay {
        back: u8,
        from: u8,
        to: u8,
    },
    Invent {
        from: u8,
        to: u8,
        message: Box<Message>,
    },
    Tick(u8),
    Wait(u8),
    Mail,
    Stop(u8),
    Restart(u8),
    Wipe(u8),
    /// Zeros one block of a log or of a page file.
    Spoil {
        node: u8,
        is_log: bool,
        block: u16,
    },
    Verify(u8),
    Switchover(u8),
}

fn node(number: u8) -> NodeId {
    NODES[usize::from(number) % NODES.len()]
}

pub fn run(input: &[u8]) {
    play(steps(input, 40), 8);
}

fn play(steps: Vec<Step>, last_ticks: usize) -> Trio {
    let (disks, assignment) = WITH_MAIL.clone();
    let mut trio = Trio::start(disks, assignment);
    for (number, step) in (1000..).zip(steps) {
        take(&mut trio, number, step);
        trio.inspect();
    }
    trio.tick(last_ticks);
    trio
}

fn take(trio: &mut Trio, number: u64, step: Step) {
    match step {
        Step::Deliver(count) => trio.deliver(count.into()),
        Step::Lose => drop(trio.in_flight.pop_front()),
        Step::Alter(edit) => {
            if let Some((.., message)) = trio.in_flight.front_mut() {
                let mut bytes = encode(message);
                edit.apply(&mut bytes);
                sealed::reseal_all(&mut bytes);
                if let Ok(altered) = postcard::from_bytes(&bytes) {
                    *message = altered;
                }
            }
        }
        Step::Await(wanted) => {
            for _ in 0..100 {
                match trio.in_flight.front() {
                    Some((.., message)) if kind(message) == wanted => break,
                    Some(_) => trio.deliver(1),
                    None => trio.wait(TICK),
                }
            }
        }
        Step::Replay { back, from, to } => {
            if let Some(message) = trio.sent.iter().nth_back(back.into()) {
                trio.in_flight
                    .push_front((node(from), node(to), message.clone()));
            }
        }
        Step::Invent { from, to, message } => {
            trio.give(node(to), Input::Message(node(from), *message))
        }
        Step::Tick(ticks) => trio.tick(usize::from(ticks % 32)),
        Step::Wait(ticks) => trio.wait(TICK * ticks.into()),
        Step::Mail => trio.submit(call(
            number,
            request(ANN, Operation::Change(append(b"x", 0))),
        )),
        Step::Stop(number) => trio.stop(node(number)),
        Step::Restart(number) => trio.restart(node(number)),
        Step::Wipe(number) => {
            trio.disks[node(number).0 as usize] = MemoryDisk::new();
            trio.restart(node(number));
        }
        Step::Spoil {
            node: number,
            is_log,
            block,
        } => {
            let file = config().file(if is_log {
                FileKind::Log
            } else {
                FileKind::Pages
            });
            files::zero_block(&trio.disks[node(number).0 as usize], file, block.into());
        }
        Step::Verify(number) => trio.chore(node(number), true),
        Step::Switchover(number) => {
            for at in NODES {
                trio.give(at, Input::Switchover { to: node(number) });
            }
        }
    }
}

fn kind(message: &Message) -> u8 {
    encode(message)[0]
}

/// For each kind of message that a story has, the story up to that message, which is then altered.
pub fn seeds() -> Vec<Vec<u8>> {
    use Step::*;
    let spoil = |node, is_log, block| Spoil {
        node,
        is_log,
        block,
    };
    let stories = [
        vec![],
        vec![Tick(2), Mail],
        vec![Tick(2), Switchover(1)],
        vec![Tick(2), Stop(1), Mail, Mail, Tick(2), Stop(0), Restart(1)],
        vec![Tick(2), Mail, Deliver(1), Lose, Mail],
        vec![Tick(2), spoil(0, true, 1), Wipe(2)],
        vec![Tick(2), spoil(1, false, 0), spoil(1, true, 2), Verify(1)],
    ];
    let (mut seeds, mut seen) = (Vec::new(), BTreeSet::new());
    for story in stories {
        for message in play(story.clone(), 30).sent {
            let bytes = encode(&message);
            if !seen.insert((kind(&message), bytes.len() > 100)) {
                continue;
            }
            let then =
                |steps: &[Step]| script(story.iter().chain([&Await(kind(&message))]).chain(steps));
            let starts = (1..bytes.len().min(30)).filter(|&at| bytes[at - 1] < 0x80);
            let edits = Edit::extremes(starts.map(|at| at as i16)).chain(Edit::examples(-9));
            seeds.extend(edits.map(|edit| then(&[Alter(edit)])));
            seeds.push(then(&[Replay {
                back: 1,
                from: 0,
                to: 1,
            }]));
            if bytes.len() < 100 {
                seeds.push(then(&[Invent {
                    from: 1,
                    to: 0,
                    message: Box::new(message.clone()),
                }]));
            }
        }
    }
    seeds
}
