//! Fills a history with deliveries to 200,000 accounts, and times searches and an erasure.
//!
//!     cargo run --release -p candor-recorder --example measure -- EMPTY-FOLDER EVENTS

use std::time::{Duration, Instant};

use anyhow::Context;
use candor_events::{Client, Event, EventId, Kind, Outcome, Place};
use candor_recorder::history::Search;
use candor_recorder::{Recorder, Settings};

/// Fewer than a queue holds.
const MAX_WAITING: u64 = 8000;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let folder = std::env::args().nth(1).context("name a folder")?;
    let count: u64 = std::env::args().nth(2).context("give a count")?.parse()?;
    let settings = Settings {
        log: false,
        ..Settings::default()
    };
    let recorder = Recorder::start(1, folder.as_ref(), &settings)?;
    let queue = &recorder.queues[0].1;
    let client = Client {
        protocol: "lmtp",
        address: Some([10, 0, 0, 9].into()),
        app: Some("mx1.example.test".into()),
        ..Client::default()
    };
    for number in 0..count {
        let random = twox_hash::XxHash3_64::oneshot(&number.to_le_bytes());
        // The user of rank n gets mail in proportion to 1 / n^0.8.
        let rank = ((random as u32 as f64 / u32::MAX as f64).powi(5) * 200_000.0) as u32;
        let account = &format!("user{rank}@example.test");
        candor_events::record(Event {
            id: EventId::draw(),
            account: Some(account),
            client: &client,
            outcome: Outcome::Ok,
            reason: None,
            kind: Kind::Delivery {
                sender: &format!("sender{}@host{}.test", random % 99_991, random % 997),
                recipient: account,
                message_id: Some(&format!("<{random:x}.{number}@host{}.test>", random % 997)),
                bytes: random >> 47,
                sieve: None,
                redirects: &[],
                saved: &[Place {
                    folder: "INBOX".into(),
                    uid: Some(number as u32 / 1000),
                }],
            },
        });
        while number % 100 == 0 && number > queue.passed_on() + queue.dropped() + MAX_WAITING {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    let search = |account: &str| {
        let search = Search {
            account: Some(account.into()),
            limit: 100,
            ..Search::default()
        };
        let began = Instant::now();
        let found = recorder.history.search(&search)?.lines.len();
        println!("{account}: {found} events in {:?}", began.elapsed());
        anyhow::Ok(())
    };
    let quiet = "user199999@example.test";
    ["user0@example.test", quiet, "nobody@example.test"]
        .into_iter()
        .try_for_each(search)?;
    let began = Instant::now();
    recorder
        .history
        .erase(&[(quiet.into(), jiff::Timestamp::now())])?;
    println!(
        "erased in {:?}; {} dropped",
        began.elapsed(),
        queue.dropped()
    );
    search(quiet)
}
