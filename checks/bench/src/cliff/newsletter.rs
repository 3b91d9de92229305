//! One message to many recipients is as much work as many messages.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use candor_client::message::{Corpus, MessageId};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Figures, judge};
use crate::cluster::user_address;
use crate::pressure::people::{DeliveryPercent, People};
use crate::pressure::target::{self, Target, unless_refused};

const OTHER_USERS: usize = 200;
const OTHERS_A_SECOND: f64 = 200.0;
const CONNECTIONS: usize = 60;
const LETTER_BYTES: std::ops::Range<usize> = 18_000..22_000;
const AUDITED_READERS: usize = 500;
const WARM_UP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// The length of the control and of the case
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The accounts on the newsletter's list
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1000..))]
    readers: u32,
    /// Of each message. The control has one
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=1000))]
    recipients: u16,
    #[command(flatten)]
    target: target::Options,
}

struct Newsletter {
    target: Arc<Target>,
    letter: Vec<u8>,
    readers: usize,
    next_reader: AtomicUsize,
    /// For each reader, how many copies it has at least and at most.
    copies: Mutex<BTreeMap<usize, [u32; 2]>>,
    saved: AtomicUsize,
    has_ended: AtomicBool,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let readers = options.readers as usize;
    let target = Arc::new(Target::start(&options.target, readers + OTHER_USERS).await?);
    let others = (readers..readers + OTHER_USERS).map(user_address).collect();
    let others = People::gather(&target, others, DeliveryPercent(30), 2).await?;
    let corpus = Corpus {
        seed: getrandom::u64()?,
    };
    let mut letters = (0..).map(|id| corpus.message(MessageId(id), "list@example.test"));
    let newsletter = Arc::new(Newsletter {
        target,
        letter: (letters.find(|it| LETTER_BYTES.contains(&it.len()))).expect("they never end"),
        readers,
        next_reader: AtomicUsize::new(0),
        copies: Mutex::default(),
        saved: AtomicUsize::new(0),
        has_ended: AtomicBool::new(false),
    });
    let length = Duration::from_secs(options.seconds);
    let calm = others.open_loop(OTHERS_A_SECOND, WARM_UP, usize::from(u16::MAX));
    Figures::print("other users, alone", &calm.await?, WARM_UP);
    let control = newsletter.beside(&others, 1, length).await?;
    let case = (newsletter.beside(&others, options.recipients.into(), length)).await?;
    others.audit().await?;
    newsletter.audit().await?;
    let is_quick = judge("others' p99", [control.0.p99_ms, case.0.p99_ms], ..=2.0);
    let keeps_rate = judge("the newsletter's rate", [control.1, case.1], 0.5..);
    Ok(is_quick && keeps_rate && case.0.failed == 0)
}

impl Newsletter {
    /// Gives the other users' figures, and the copies that were saved a second.
    async fn beside(
        self: &Arc<Self>,
        others: &Arc<People>,
        recipients: usize,
        length: Duration,
    ) -> anyhow::Result<(Figures, f64)> {
        self.has_ended.store(false, Relaxed);
        let send = |node| tokio::spawn(self.clone().send(node, recipients));
        let senders = Vec::from_iter((0..CONNECTIONS).map(send));
        let (began, saved_before) = (Instant::now(), self.saved.load(Relaxed));
        sleep(WARM_UP).await;
        let samples = others.open_loop(OTHERS_A_SECOND, length, usize::from(u16::MAX));
        let samples = samples.await?;
        self.has_ended.store(true, Relaxed);
        (try_join_all(senders).await?.into_iter()).collect::<anyhow::Result<()>>()?;
        let rate = (self.saved.load(Relaxed) - saved_before) as f64 / began.elapsed().as_secs_f64();
        let label = format!("beside {recipients} a message");
        let figures = Figures::print(&label, &samples, length);
        println!("{:28} {rate:6.0} copies a second", "  the newsletter");
        Ok((figures, rate))
    }

    async fn send(self: Arc<Self>, node: usize, recipients: usize) -> anyhow::Result<()> {
        let mut sender = self.target.sender(node).await?;
        while !self.has_ended.load(Relaxed) {
            let first = self.next_reader.fetch_add(recipients, Relaxed);
            let readers = (first..first + recipients).map(|it| it % self.readers);
            let addresses = Vec::from_iter(readers.clone().map(user_address));
            let addresses = Vec::from_iter(addresses.iter().map(String::as_str));
            let sent = sender.deliver_to_all(&addresses, &self.letter).await;
            let is_saved = unless_refused(sent)?.is_some();
            for reader in readers {
                let mut copies = self.copies.lock();
                let [least, most] = copies.entry(reader).or_default();
                (*least, *most) = (*least + u32::from(is_saved), *most + 1);
            }
            match is_saved {
                true => _ = self.saved.fetch_add(recipients, Relaxed),
                false => sender = self.target.sender(node).await?,
            }
        }
        Ok(())
    }

    /// Of readers from all over the list.
    async fn audit(&self) -> anyhow::Result<()> {
        let copies = std::mem::take(&mut *self.copies.lock());
        let step = copies.len().div_ceil(AUDITED_READERS).max(1);
        let audit = async |(reader, [least, most]): (usize, [u32; 2])| {
            let address = user_address(reader);
            let mut session = self.target.session(reader, &address).await?;
            let count = session.exists();
            ensure!(
                (least..=most).contains(&count),
                "{address} has {count} copies, not {least} to {most}: LOST or DOUBLED"
            );
            for number in 1..=count {
                let stored = session.fetch(number).await?;
                let is_right = stored.is_some_and(|it| it.ends_with(&self.letter));
                ensure!(is_right, "{address}: message {number} has WRONG BYTES");
            }
            Ok(())
        };
        let some = stream::iter(copies.into_iter().step_by(step)).map(Ok);
        some.try_for_each_concurrent(16, &audit).await
    }
}
