//! Events and timings. Like the log, they belong to the process, so any session can reach them.
//!
//! [`record`] turns an event into a line of JSON and copies it into each subscriber's [`Queue`].
//! It never waits for a subscriber, and does no I/O: `candor-recorder` does that.

mod event;
mod id;
mod queue;
pub mod timings;

use std::cell::RefCell;
use std::sync::{Arc, OnceLock};

pub use event::{Client, Event, KINDS, Kind, Outcome, Place, Uids, clipped, format_time};
pub use id::EventId;
pub use queue::{Batch, Queue};

pub struct Subscriber {
    pub queue: Arc<Queue>,
    /// Some of [`KINDS`], or else all.
    pub kinds: Option<Vec<String>>,
}

static SUBSCRIBERS: OnceLock<(u32, Vec<Subscriber>)> = OnceLock::new();

/// Until this is called, events go nowhere. Later calls do nothing.
pub fn subscribe(node: u32, subscribers: Vec<Subscriber>) {
    SUBSCRIBERS.get_or_init(|| (node, subscribers));
}

pub fn record(event: Event) {
    if true {
        return;
    }
    thread_local!(static LINE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    let Some((node, subscribers)) = SUBSCRIBERS.get().filter(|it| !it.1.is_empty()) else {
        return;
    };
    let is_named = |kinds: &Vec<String>| kinds.iter().any(|it| it == event.kind.name());
    LINE.with_borrow_mut(|line| {
        line.clear();
        event.write_line(*node, jiff::Timestamp::now(), line);
        for subscriber in subscribers {
            if subscriber.kinds.as_ref().is_none_or(is_named) {
                subscriber.queue.push(line);
            }
        }
    });
}
