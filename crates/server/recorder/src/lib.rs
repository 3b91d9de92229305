//! Takes a node's events to its log, its history and a webhook.
//!
//! Each has a queue and a thread of its own, so one that stalls holds up neither mail nor the others.

mod deletions;
pub mod history;
mod logins;
mod settings;
mod webhook;

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use candor_events::{Queue, Subscriber};

pub use deletions::EventTimes;
use history::{Bounds, EventHistory};
pub use logins::UnsavedLogins;
pub use settings::{Settings, WebhookSettings};
use webhook::Webhook;

/// About 14,000 events.
const QUEUE_BYTES: usize = 4 << 20;
/// A kill loses the events of so long.
const GATHERING_TIME: Duration = Duration::from_millis(100);
const IDLE_WAKE_INTERVAL: Duration = Duration::from_secs(600);
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
const HISTORY_FOLDER: &str = "events";

#[derive(Clone)]
pub struct Recorder {
    /// By the name of what they feed.
    pub queues: Vec<(&'static str, Arc<Queue>)>,
    pub history: Arc<EventHistory>,
    pub logins: Arc<UnsavedLogins>,
}

impl Recorder {
    /// Call it once, inside the runtime.
    pub fn start(node: u32, data_folder: &Path, settings: &Settings) -> anyhow::Result<Self> {
        let new_queue = || Arc::new(Queue::new(QUEUE_BYTES));
        let (mut queues, mut subscribers) = (Vec::new(), Vec::new());
        let mut subscribe = |name, queue: &Arc<Queue>, kinds| {
            queues.push((name, queue.clone()));
            subscribers.push(Subscriber {
                queue: queue.clone(),
                kinds,
            });
        };
        if settings.log {
            let queue = new_queue();
            subscribe("log", &queue, None);
            repeat("events-log", move || write_to_log(&queue))?;
        }
        if let Some(settings) = &settings.webhook {
            let (webhook, queue) = (
                Webhook::new(settings).context("[events.webhook]")?,
                new_queue(),
            );
            subscribe("webhook", &queue, settings.events.clone());
            repeat("events-webhook", move || webhook.send_from(&queue))?;
        }
        // Even one that is switched off runs, to delete what it has from before.
        let (queue, folder) = (new_queue(), data_folder.join(HISTORY_FOLDER));
        if settings.history_mib > 0 {
            subscribe("history", &queue, None);
        }
        let bounds = Bounds {
            bytes: settings.history_mib << 20,
            age: Duration::from_hours(24 * settings.history_days),
        };
        let history = Arc::new(EventHistory::new(folder, bounds, queue));
        let writer = history.clone();
        repeat("events-history", move || writer.work())?;
        let save_interval = Duration::from_secs(settings.save_logins_every_seconds);
        let queue = new_queue();
        let logins = Arc::new(UnsavedLogins::new(
            queue.clone(),
            history.deletions.clone(),
            save_interval,
        ));
        subscribe("last_login", &queue, Some(vec!["login".into()]));
        follow_logins(queue, logins.clone(), history.clone())?;
        candor_events::subscribe(node, subscribers);
        Ok(Self {
            queues,
            history,
            logins,
        })
    }

    /// From now on, what their sessions do counts for nobody. [`EventHistory::erase`] does the rest.
    pub fn note_deletions(&self, accounts: &[(String, jiff::Timestamp)]) {
        self.history.deletions.lock().add(accounts);
        self.logins.forget(accounts);
    }

    /// Call it before the runtime ends.
    pub fn drain(&self) {
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        (self.queues.iter()).for_each(|(_, queue)| queue.drain(deadline));
    }
}

fn repeat(name: &str, work: impl Fn() + Send + 'static) -> std::io::Result<()> {
    let thread = std::thread::Builder::new().name(name.into());
    thread
        .spawn(move || {
            loop {
                work()
            }
        })
        .map(drop)
}

/// It begins with those that the last process may not have saved.
fn follow_logins(
    queue: Arc<Queue>,
    logins: Arc<UnsavedLogins>,
    history: Arc<EventHistory>,
) -> std::io::Result<()> {
    let earlier = logins.clone();
    tokio::task::spawn_blocking(move || {
        history.visit_latest("login", |event| _ = earlier.note(event))
    });
    repeat("events-logins", move || {
        queue.wait(IDLE_WAKE_INTERVAL, GATHERING_TIME);
        logins.absorb();
    })
}

fn write_to_log(queue: &Queue) {
    queue.wait(IDLE_WAKE_INTERVAL, GATHERING_TIME);
    let batch = queue.take();
    let written = std::io::stderr().lock().write_all(&batch.text);
    queue.settle(batch.events, written.is_ok());
}
