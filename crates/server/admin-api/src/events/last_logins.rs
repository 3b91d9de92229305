//! The day of each account's last login. A login itself writes nothing: its node remembers it, and
//! later saves it with the account, unless that has the day already.

use std::time::Duration;

use candor_mail::{Address, Answer, Change, Operation, Query, Refusal};
use candor_protocol::MailService;
use candor_replica::NodeId;
use candor_service::HostService;
use futures_util::stream::{self, StreamExt};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Events, QUICK_ANSWER_TIMEOUT, Question};

const DAY_SECONDS: i64 = 24 * 60 * 60;
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SAVES_AT_ONCE: usize = 32;

fn day_of(time: Timestamp) -> u32 {
    (time.as_second() / DAY_SECONDS).try_into().unwrap_or(0)
}

/// Zero if there is none.
async fn saved_day(service: &HostService, account: &Address) -> Result<u32, Refusal> {
    match service
        .ask(account, Operation::Query(Query::LastLogin))
        .await?
    {
        Answer::LastLogin { unix_day } => Ok(unix_day),
        _ => Err(Refusal::Unavailable),
    }
}

impl Events {
    /// For each account the latest day that some node has yet to save, and the nodes that did not tell.
    /// Ask this before the databases, or a day that is just being saved is missed.
    pub(crate) async fn unsaved_logins(&self, accounts: &[Address]) -> (Vec<u32>, Vec<NodeId>) {
        let question = Question::UnsavedLogins(accounts.iter().map(Address::to_string).collect());
        let nodes = self.host.node().nodes();
        let (answers, unanswered) = self
            .ask_each::<Vec<Option<Timestamp>>>(&nodes, question, QUICK_ANSWER_TIMEOUT)
            .await;
        let latest = |place: usize| {
            answers
                .iter()
                .filter_map(|it| *it.1.get(place)?)
                .max()
                .map_or(0, day_of)
        };
        ((0..accounts.len()).map(latest).collect(), unanswered)
    }

    pub(crate) async fn last_login(
        service: &HostService,
        account: &Address,
        unsaved_day: u32,
    ) -> Result<Option<Date>, Refusal> {
        let day = saved_day(service, account).await?.max(unsaved_day);
        let start = Timestamp::from_second(i64::from(day) * DAY_SECONDS)
            .ok()
            .filter(|_| day > 0);
        Ok(start.map(|it| Offset::UTC.to_datetime(it).date()))
    }

    pub(super) async fn keep_saving_logins(self, service: HostService) {
        let (logins, service) = (&self.recorder.logins, &service);
        let mut next_round = Instant::now() + logins.save_interval;
        loop {
            sleep_until(next_round).await;
            next_round = Instant::now() + logins.save_interval;
            let unsaved = logins.all();
            if unsaved.is_empty() {
                continue;
            }
            // A saved day never goes back, so one wrong clock must not choose it.
            let Some(today) = service
                .unix_seconds()
                .await
                .map(|it| (it / DAY_SECONDS as u64) as u32)
            else {
                continue;
            };
            // They are spread over half of the interval.
            let pause = logins.save_interval / 2 / unsaved.len().div_ceil(MAX_SAVES_AT_ONCE) as u32;
            let save_one = |(account, time): (String, Timestamp)| async move {
                let saved = timeout(
                    SAVE_TIMEOUT,
                    save(service, &account, day_of(time).min(today)),
                )
                .await;
                if saved.is_ok_and(|it| !it.is_err_and(|it| it.is_temporary())) {
                    logins.forget(&[(account, time)]);
                }
                sleep(pause).await;
            };
            stream::iter(unsaved)
                .for_each_concurrent(MAX_SAVES_AT_ONCE, save_one)
                .await;
        }
    }
}

async fn save(service: &HostService, account: &str, unix_day: u32) -> Result<(), Refusal> {
    let account = account.parse().or(Err(Refusal::NoSuchAccount))?;
    if saved_day(service, &account).await? < unix_day {
        service
            .ask(&account, Operation::Change(Change::NoteLogin { unix_day }))
            .await?;
    }
    Ok(())
}
