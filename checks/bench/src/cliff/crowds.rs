//! Many people do the same thing at the same moment, while others get on with their mail.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use candor_client::imap::Imap;
use candor_client::message::{Corpus, MessageId};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Figures, judge};
use crate::cluster::user_address;
use crate::pressure::people::{DeliveryPercent, People};
use crate::pressure::target::{self, Target, unless_turned_away};

const OTHER_USERS: usize = 200;
const OTHERS_A_SECOND: f64 = 400.0;
const CONTROL: Duration = Duration::from_secs(3);
const SLICE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const SESSIONS_A_USER: usize = 4;
/// The number that matters, for a control that is far below it.
const AIM_MS: f64 = 50.0;
/// Each inbox has a few messages, and then doubles so often.
const FIRST_MESSAGES: u32 = 8;
const DOUBLINGS: u32 = 8;
const MESSAGES: u32 = FIRST_MESSAGES << DOUBLINGS;
const MESSAGE_BYTES: std::ops::Range<usize> = 3000..6000;

#[derive(clap::Args)]
pub struct ReconnectOptions {
    /// They all connect to one node, with TLS, log in and select their inbox
    #[arg(long, default_value_t = 12_000)]
    clients: usize,
    #[command(flatten)]
    target: target::Options,
}

#[derive(clap::Args)]
pub struct CommandOptions {
    /// Each has 2,048 messages
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    users: u16,
    #[command(flatten)]
    target: target::Options,
}

pub async fn reconnect(options: ReconnectOptions) -> anyhow::Result<bool> {
    let users = options.clients.div_ceil(SESSIONS_A_USER);
    let target = Target::start_with(&options.target, users + OTHER_USERS, "--tls").await?;
    let target = Arc::new(target);
    let others = Others::gather(&target, users).await?;
    let connect = |client: usize| {
        let (target, address) = (target.clone(), user_address(client % users));
        async move {
            loop {
                match unless_turned_away(target.session(0, &address).await)? {
                    Some(session) => return anyhow::Ok(session),
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        }
    };
    let crowd = JoinSet::from_iter((0..options.clients).map(connect));
    let crowd = async { crowd.join_all().await.into_iter().collect() };
    let (is_quick, sessions): (_, Vec<Imap>) = others.beside("reconnecting", crowd).await?;
    ensure!(sessions.iter().all(|it| it.exists() == 0), "WRONG COUNT");
    let suspicions = target
        .admin()
        .metric("candor_node_suspicions_total")
        .await?;
    println!("its node was suspected {suspicions} times");
    others.people.audit().await?;
    Ok(is_quick && suspicions == 0)
}

pub async fn large_commands(options: CommandOptions) -> anyhow::Result<bool> {
    let users = usize::from(options.users);
    let target = Arc::new(Target::start(&options.target, users + OTHER_USERS).await?);
    let filling = stream::iter(0..users).map(|user| fill(&target, user));
    let mut sessions: Vec<Imap> = filling.buffered(8).try_collect().await?;
    let others = Others::gather(&target, users).await?;
    let mut is_quick = true;
    for (label, command, marker) in [
        ("searching", "SEARCH NOT BODY zebra", " "),
        ("syncing", "FETCH 1:* (UID FLAGS BODY.PEEK[])", " FETCH "),
        ("flagging", "STORE 1:* +FLAGS (\\Deleted)", " FETCH "),
        ("expunging", "EXPUNGE", " EXPUNGE"),
    ] {
        let run = async |session: &mut Imap| {
            let responses = session.exchange(command).await?;
            let texts = responses
                .iter()
                .map(|it| it.text.trim_start_matches("* SEARCH"));
            let found: usize = texts.map(|it| it.matches(marker).count()).sum();
            ensure!(found == MESSAGES as usize, "{command}: WRONG COUNT {found}");
            Ok(())
        };
        let crowd = try_join_all(sessions.iter_mut().map(run));
        is_quick &= others.beside(label, crowd).await?.0;
    }
    others.people.audit().await?;
    Ok(is_quick)
}

async fn fill(target: &Target, user: usize) -> anyhow::Result<Imap> {
    let (address, mut sender) = (user_address(user), target.sender(user).await?);
    let all = (0..).map(|id| Corpus { seed: user as u64 }.message(MessageId(id), &address));
    for message in
        (all.filter(|it| MESSAGE_BYTES.contains(&it.len()))).take(FIRST_MESSAGES as usize)
    {
        sender.deliver(&address, &message).await?;
    }
    let mut session = target.session(user, &address).await?;
    for _ in 0..DOUBLINGS {
        session.exchange("COPY 1:* INBOX").await?;
    }
    ensure!(session.poll().await? == MESSAGES, "{address}: WRONG COUNT");
    Ok(session)
}

struct Others {
    people: Arc<People>,
    control_ms: f64,
}

impl Others {
    async fn gather(target: &Arc<Target>, first: usize) -> anyhow::Result<Self> {
        let addresses = (first..first + OTHER_USERS).map(user_address).collect();
        let people = People::gather(target, addresses, DeliveryPercent(30), 3).await?;
        let control = people.open_loop(OTHERS_A_SECOND, CONTROL, usize::from(u16::MAX));
        let control_ms = Figures::print("other users, alone", &control.await?, CONTROL).p99_ms;
        Ok(Self { people, control_ms })
    }

    /// Gives whether their p99 was within 50 ms, or twice the control's, for as long as that took.
    async fn beside<T>(
        &self,
        label: &str,
        crowd: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(bool, T)> {
        let (began, mut slices) = (Instant::now(), JoinSet::new());
        let keep_going = async {
            loop {
                let people = self.people.clone();
                slices.spawn(async move {
                    (people.open_loop(OTHERS_A_SECOND, SLICE, usize::from(u16::MAX))).await
                });
                sleep(SLICE).await;
            }
        };
        let result = tokio::select! {
            result = crowd => result?,
            never = keep_going => never,
        };
        let (took, length, mut samples) =
            (began.elapsed(), SLICE * slices.len() as u32, Vec::new());
        for slice in slices.join_all().await {
            samples.extend(slice?);
        }
        let case = Figures::print(&format!("{label}, for {took:.1?}"), &samples, length);
        let aim = ..=(AIM_MS / self.control_ms).max(2.0).round();
        let is_quick = judge("others' p99", [self.control_ms, case.p99_ms], aim);
        Ok((is_quick && case.failed == 0, result))
    }
}
